//! Counts how long two linked nodes have had no leader while transfers wanted one.
//!
//! Any saved certificate, and any postponement, is on two of the three nodes. So two that have
//! [heard the peers](crate::replica::hearing) may close where one may not. Each counts for itself: one
//! that was away knows nothing of the leaders in between. One that was restarted takes the count
//! from the mates through which it hears the peers, as nobody can have led without those.

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_head::Tip;
use headwater_mutants::mutant;

use crate::timing::UNCOUNTED_GAP_US;

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Waited {
    pub blocks: u64,
    pub time_us: u64,
}

pub(crate) struct Leaderless {
    pub limit_blocks: u64,
    /// None until a transfer has wanted a leader, and again once there is one.
    waited: Option<Waited>,
    /// When it last counted, and the highest tip that it has seen.
    counted_us: Option<u64>,
    height: Option<u64>,
    /// About how many blocks came while this node was held up, and have yet to show in a jump.
    missed_blocks: u64,
    /// The next rise may come from a reply that has waited all that time.
    has_just_woken: bool,
    /// What its mate has counted. This node may see no blocks, and must still hand those back.
    mates_blocks: u64,
}

impl Leaderless {
    pub fn new(limit_blocks: u64) -> Self {
        Self {
            limit_blocks,
            waited: None,
            counted_us: None,
            height: None,
            missed_blocks: 0,
            has_just_woken: false,
            mates_blocks: 0,
        }
    }

    pub fn waited(&self) -> Option<Waited> {
        self.waited.map(|it| Waited { blocks: it.blocks.max(self.mates_blocks), ..it })
    }

    pub fn keep_for_mate(&mut self, theirs: Waited) {
        self.mates_blocks = self.mates_blocks.max(theirs.blocks);
    }

    /// Takes the shortest of these mates' counts, which may be none.
    pub fn inherit(&mut self, counts: impl Iterator<Item = Option<Waited>>) {
        if !mutant("count-anew-after-a-restart") {
            self.waited = counts.min_by_key(|it| it.map(|it| it.time_us)).flatten().or(self.waited);
        }
    }

    pub fn begin(&mut self) {
        self.waited.get_or_insert_default();
    }

    pub fn end(&mut self) {
        *self = Self::new(self.limit_blocks);
    }

    /// Only time with a mate counts, and none in which this node was down or held up.
    pub fn count(&mut self, has_mate: bool, tip: Option<Tip>, now_us: u64) {
        let before_us = self.counted_us.replace(now_us).unwrap_or(now_us);
        let mut gap_us = now_us - before_us;
        if gap_us >= UNCOUNTED_GAP_US && !mutant("count-leaderless-gaps") {
            self.missed_blocks += tip.map_or(0, |it| gap_us.div_ceil(it.block_us.max(1)));
            (gap_us, self.has_just_woken) = (0, true);
        }
        let highest = self.height.max(tip.map(|it| it.height));
        let before = std::mem::replace(&mut self.height, highest);
        let rise = highest.zip(before).map_or(0, |(now, then)| now - then);
        let is_first = rise > 0 && std::mem::take(&mut self.has_just_woken);
        let missed = if rise > 1 || is_first { rise.min(self.missed_blocks) } else { 0 };
        self.missed_blocks -= missed;
        if let Some(waited) = self.waited.as_mut().filter(|_| has_mate) {
            waited.time_us += gap_us;
            waited.blocks += rise - missed;
        }
    }

    /// The mate may have no view of the ledger, so only its time is asked for.
    pub fn blocks_left(&self, mate_waited_us: u64, tip: Tip) -> Option<u64> {
        let Waited { blocks, time_us } = self.waited?;
        // As in any stall, a burst of blocks is not enough.
        let block_times = time_us.min(mate_waited_us) / tip.block_us.max(1);
        let by_clock = (self.limit_blocks / 2).saturating_sub(block_times);
        Some(self.limit_blocks.saturating_sub(blocks).max(by_clock))
    }
}
