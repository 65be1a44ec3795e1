//! Telling an endpoint that shows the present from one that is catching up on old blocks.
//!
//! Blocks carry no time, so old ones give themselves away only by coming too fast.

use headwater_format::HeadView;

use crate::Now;
use crate::lookout::lasts;

/// The longest block time. It is for a ledger whose operator makes the blocks, at any pace.
pub const BY_HAND_BLOCK_MS: u64 = 3_600_000;
/// What quick blocks gain on the clock must be made up for by timely ones, up to this many block
/// times. So an endpoint that stumbles while it catches up is not taken for one that has arrived.
const MOST_BLOCKS_GAINED: u64 = 3;

/// How one endpoint's tip has been rising.
#[derive(Clone)]
pub(crate) struct Pace {
    heard: Now,
    height: u64,
    /// When it reached `height`, if it was answering at the time.
    rose: Option<Now>,
    gained_ms: u64,
    /// It has gained more than is counted, so no single late block can make that up.
    has_raced: bool,
    block_ms: u64,
}

impl Pace {
    pub fn new(view: &HeadView, now: Now) -> Self {
        Self {
            heard: now,
            height: view.tip.height,
            rose: None,
            gained_ms: 0,
            has_raced: false,
            block_ms: view.block_ms,
        }
    }

    /// Whether `view` has a higher tip, which came about a block time after the last.
    pub fn is_kept_by(&mut self, view: &HeadView, now: Now) -> bool {
        let is_recent = |then| lasts(then, now, view.block_ms);
        let was_answering = is_recent(std::mem::replace(&mut self.heard, now));
        let before = std::mem::replace(&mut self.height, view.tip.height);
        if view.block_ms >= BY_HAND_BLOCK_MS {
            self.forgive();
            return true;
        }
        let blocks @ 1.. = view.tip.height.saturating_sub(before) else { return false };
        // The first block after a long wait may end a pause, or begin a replay.
        let rose = std::mem::replace(&mut self.rose, was_answering.then_some(now));
        let Some(rose) = rose.filter(|&rose| is_recent(rose)) else { return false };
        let (took_ms, due_ms) = (now.ms_since(rose), blocks.saturating_mul(view.block_ms));
        self.block_ms = view.block_ms;
        if took_ms < due_ms / 5 * 4 {
            let gain_ms = (due_ms - took_ms).min(view.block_ms);
            let most_ms = MOST_BLOCKS_GAINED * view.block_ms;
            self.gained_ms = (self.gained_ms + gain_ms).min(most_ms);
            self.has_raced |= self.gained_ms == most_ms;
            return false;
        }
        if self.has_raced {
            self.gained_ms = self.gained_ms.saturating_sub(took_ms.min(view.block_ms / 4 * 5));
            self.has_raced = self.gained_ms > 0;
            return false;
        }
        // A late block makes up for the quick ones before it.
        let is_even = self.gained_ms <= took_ms.saturating_sub(due_ms / 5 * 4);
        self.gained_ms = self.gained_ms.saturating_sub(took_ms);
        is_even
    }

    /// One quick block may come from a rollback, or follow one that was late.
    pub fn is_hurried(&self) -> bool {
        self.gained_ms > self.block_ms
    }

    pub fn forgive(&mut self) {
        (self.gained_ms, self.has_raced) = (0, false);
    }
}
