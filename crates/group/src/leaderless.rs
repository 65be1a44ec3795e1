//! Counts how long two linked nodes have had no leader while transfers wanted one.
//!
//! Any saved certificate, and any postponement, is on two of the three nodes. So two that have
//! [heard the peers](crate::replica::hearing) may close where one may not. Each counts for itself: one
//! that was away knows nothing of the leaders in between.

use headwater_head::Tip;

use crate::timing::UNCOUNTED_GAP_US;

#[derive(Debug, Clone, Copy, Default)]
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
}

impl Leaderless {
    pub fn new(limit_blocks: u64) -> Self {
        Self { limit_blocks, waited: None, counted_us: None, height: None }
    }

    pub fn waited(&self) -> Option<Waited> {
        self.waited
    }

    pub fn begin(&mut self) {
        self.waited.get_or_insert_default();
    }

    pub fn end(&mut self) {
        (self.waited, self.counted_us) = (None, None);
    }

    /// Only time with a mate counts, and none in which this node was down or held up.
    pub fn count(&mut self, has_mate: bool, tip: Option<Tip>, now_us: u64) {
        let before_us = std::mem::replace(&mut self.counted_us, has_mate.then_some(now_us));
        let highest = self.height.max(tip.map(|it| it.height));
        let before = std::mem::replace(&mut self.height, highest);
        let gap_us = before_us.map(|at_us| now_us - at_us).filter(|it| *it < UNCOUNTED_GAP_US);
        if let Some((waited, gap_us)) = self.waited.as_mut().zip(gap_us).filter(|_| has_mate) {
            waited.time_us += gap_us;
            waited.blocks += highest.zip(before).map_or(0, |(now, then)| now - then);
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
