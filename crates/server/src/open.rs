//! One connection's transfers that have no answer yet, and the resends that have joined them.
//!
//! A resend that went to the member would be checked again, and mostly be judged just after its first
//! copy was saved, so that history had to answer it. Here it costs a hash.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use headwater_format::{Answer, Refusal};
use headwater_mutants::mutant;
use slab::Slab;
use xxhash_rust::xxh3::xxh3_128;

/// No client resends sooner, so a calm head's transfers never enter the index.
const LATE: Duration = Duration::from_millis(500);
const LOOK_GAP: Duration = Duration::from_millis(250);
/// A table with more room than this is freed once it is empty.
const KEPT_ROOM: usize = 4096;

#[derive(Clone, Copy)]
pub struct Open {
    pub tag: u64,
    pub arrived: Instant,
    pub saved_before: u64,
    /// To its token's credit. None for a resend that has joined its first copy.
    pub cost: Option<u64>,
}

struct Entry {
    open: Open,
    /// Of all its bytes. Only a connection's own are compared, so a forged match fools only its forger.
    hash: u128,
    stage: Stage,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Fresh,
    Late,
    /// The member itself joins resends to these.
    Pending,
}

/// The member knows each transfer by its key here, as a client's tags need not be unique.
#[derive(Default)]
pub struct OpenTransfers {
    entries: Slab<Entry>,
    late: HashMap<u128, usize>,
    looked_at: Option<Instant>,
    /// By their first copies' keys.
    resends: HashMap<usize, Vec<Open>>,
    resend_count: usize,
}

impl OpenTransfers {
    pub fn len(&self) -> usize {
        self.entries.len() + self.resend_count
    }

    /// Returns its key and its cost, unless it has joined an earlier copy.
    pub fn add(
        &mut self,
        mut open: Open,
        bytes: &[u8],
        cost_of: fn(&[u8]) -> u64,
    ) -> Option<(u64, u64)> {
        self.index_late(open.arrived);
        let hash = xxh3_128(bytes);
        if let Some(&first) = self.late.get(&hash).filter(|_| !mutant("check-every-resend")) {
            self.resends.entry(first).or_default().push(open);
            self.resend_count += 1;
            return None;
        }
        let cost = *open.cost.insert(cost_of(bytes));
        Some((self.entries.insert(Entry { open, hash, stage: Stage::Fresh }) as u64, cost))
    }

    fn index_late(&mut self, now: Instant) {
        if self.looked_at.is_some_and(|it| now < it + LOOK_GAP) {
            return;
        }
        self.looked_at = Some(now);
        for (key, entry) in &mut self.entries {
            if entry.stage == Stage::Fresh && now >= entry.open.arrived + LATE {
                entry.stage = Stage::Late;
                self.late.insert(entry.hash, key);
            }
        }
    }

    /// Has `tell` give the answer for that key to each of its copies.
    pub fn answer(&mut self, key: u64, answer: Answer, mut tell: impl FnMut(Open, Answer)) {
        let key = key as usize;
        let Some(entry) = self.entries.get_mut(key) else { return };
        let was = std::mem::replace(&mut entry.stage, Stage::Pending);
        if was == Stage::Late && self.late.get(&entry.hash) == Some(&key) {
            self.late.remove(&entry.hash);
        }
        tell(entry.open, answer);
        if was != Stage::Fresh {
            // The reason may have ceased to hold before the resend came.
            let is_judged = matches!(answer, Answer::Refused(Refusal::Invalid(_)));
            let is_stale = is_judged && was == Stage::Late;
            let told = if is_stale { Answer::Refused(Refusal::Busy) } else { answer };
            self.resends.get(&key).into_iter().flatten().for_each(|it| tell(*it, told));
            if answer != Answer::Pending {
                self.resend_count -= self.resends.remove(&key).map_or(0, |it| it.len());
            }
        }
        if answer != Answer::Pending {
            self.entries.remove(key);
            if self.entries.is_empty() && self.entries.capacity() > KEPT_ROOM {
                *self = Self::default();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use headwater_format::Invalid;
    use headwater_mutants::with_mutant;

    use super::*;

    const SAVED: Answer = Answer::Saved { snapshot: 3 };

    struct Story(OpenTransfers, Instant);

    impl Story {
        /// Returns the key, if the member is to get it.
        fn send(&mut self, tag: u64, bytes: &[u8], at_s: u64) -> Option<u64> {
            let arrived = self.1 + Duration::from_secs(at_s);
            let open = Open { tag, arrived, saved_before: 0, cost: None };
            self.0.add(open, bytes, |_| 6).map(|it| it.0)
        }

        fn answer(&mut self, key: u64, answer: Answer) -> Vec<(u64, Answer)> {
            let mut told = Vec::new();
            self.0.answer(key, answer, |open, answer| told.push((open.tag, answer)));
            told
        }
    }

    fn with_first_copy() -> (Story, u64) {
        let mut story = Story(OpenTransfers::default(), Instant::now());
        let key = story.send(1, b"a", 0).unwrap();
        (story, key)
    }

    #[test]
    fn a_resend_hears_what_its_first_copy_hears_and_never_reaches_the_member() {
        let (mut story, key) = with_first_copy();
        assert_eq!([story.send(2, b"a", 1), story.send(3, b"a", 2)], [None; 2]);
        assert_eq!(story.0.len(), 3);
        for answer in [Answer::Pending, SAVED] {
            assert_eq!(story.answer(key, answer), [1, 2, 3].map(|tag| (tag, answer)));
        }
        assert_eq!(story.0.len(), 0);
        let passes = || with_first_copy().0.send(2, b"a", 1).is_some();
        assert_eq!(with_mutant("check-every-resend", passes), Some(true));
    }

    #[test]
    fn other_bytes_and_copies_of_what_has_had_an_answer_go_to_the_member() {
        for answer in [Answer::Pending, SAVED] {
            let (mut story, key) = with_first_copy();
            assert!(story.send(1, b"b", 1).is_some());
            story.answer(key, answer);
            assert!(story.send(2, b"a", 2).is_some());
        }
    }

    #[test]
    fn a_resend_is_not_refused_for_an_input_that_only_its_first_copy_may_have_lacked() {
        let (mut story, key) = with_first_copy();
        story.send(2, b"a", 1);
        let lack = Answer::for_invalid(Invalid::InputMissing);
        assert_eq!(story.answer(key, lack), [(1, lack), (2, Answer::Refused(Refusal::Busy))]);
    }
}
