//! History that was gone may turn up, or a member that has it may be listed. So each start asks.

use super::Engine;
use crate::*;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum GapCheck {
    Due,
    Asked,
    Done,
}

impl<R: Rows> Engine<R> {
    /// True until the answer is in. No feed may be read meanwhile.
    pub(super) fn checks_gap(&mut self) -> bool {
        if self.gap_check == GapCheck::Due {
            self.gap_check = GapCheck::Done;
            if let Some(first) = self.accounts.first()
                && self.memory.gone_until_ms.is_some()
            {
                let (address, from) = (first.address, None);
                self.gap_check = GapCheck::Asked;
                // Only a member's feed says whether all is there, as it may have rounds below a gap.
                let depth = Depth { since: 1, ..Depth::default() };
                self.effects.questions.push(Question::Feed { account: 0, address, from, depth });
            }
        }
        self.gap_check == GapCheck::Asked
    }

    /// `until_ms` is how late the history reaches that is gone now.
    pub(super) fn on_gap_checked(&mut self, until_ms: Option<u64>) {
        self.gap_check = GapCheck::Done;
        if until_ms < self.memory.gone_until_ms {
            self.memory.gone_until_ms = None;
            // They showed only that the cache lacked nothing beside the gap.
            self.memory.rewind();
        }
    }
}
