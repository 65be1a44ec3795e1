//! Telling an endpoint that shows the present from one that is catching up on old blocks.
//!
//! Blocks carry no time, so old ones give themselves away only by coming too fast.

use headwater_format::HeadView;

use crate::Now;
use crate::lookout::lasts;

/// The longest block time. It is for a ledger whose operator makes the blocks, at any pace.
pub const BY_HAND_BLOCK_MS: u64 = 3_600_000;
/// Each hurried block must be made up for by a timely one, up to this many. So an endpoint that
/// stumbles while it catches up is not taken for one that has arrived.
const MAX_HURRIES: u8 = 3;

/// How one endpoint's tip has been rising.
#[derive(Clone)]
pub(crate) struct Pace {
    heard: Now,
    height: u64,
    /// When it reached `height`, if it was answering at the time.
    rose: Option<Now>,
    hurries: u8,
}

impl Pace {
    pub fn new(view: &HeadView, now: Now) -> Self {
        Self { heard: now, height: view.tip.height, rose: None, hurries: 0 }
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
        if now.ms_since(rose) < blocks.saturating_mul(view.block_ms) / 5 * 4 {
            self.hurries = (self.hurries + 1).min(MAX_HURRIES);
            return false;
        }
        let was_hurried = self.hurries > 0;
        self.hurries = self.hurries.saturating_sub(1);
        !was_hurried
    }

    /// One quick block may come from a rollback, or follow one that was late.
    pub fn is_hurried(&self) -> bool {
        self.hurries > 1
    }

    pub fn forgive(&mut self) {
        self.hurries = 0;
    }
}
