//! Which of the state's entries are saved. They are numbered as they are made, so one number tells.

use std::collections::VecDeque;

#[derive(Default)]
pub(super) struct SavedEntries {
    /// Rounds that were read before they were known to be saved, each with its last entry's number.
    unsaved: VecDeque<(u64, u64)>,
    last: u64,
}

impl SavedEntries {
    pub fn note(&mut self, round: u64, last: u64) {
        if self.unsaved.back().is_none_or(|it| it.0 < round) {
            self.unsaved.push_back((round, last));
        }
    }

    /// No entry up to this number is from a round after `saved`.
    pub fn last(&mut self, saved: u64) -> u64 {
        while let Some((_, last)) = self.unsaved.pop_front_if(|it| it.0 <= saved) {
            self.last = last;
        }
        self.last
    }
}
