//! Joins a resend to its first copy, while that waits for its answer, and gives both the same.

use std::collections::VecDeque;
use std::hash::{BuildHasher, Hash, Hasher};

use foldhash::HashMap;
use headwater_format::{Answer, TransferId};
use headwater_mutants::mutant;
use headwater_state::{Checked, FifoMap};

use crate::outbox::Outbox;
use crate::request::Ticket;

/// With so many waiting, a resend of a `pending` transfer takes the place of that one's oldest resend,
/// whose caller has most likely gone. So resends cannot fill the member.
const MOST_JOINED: usize = 4096;

/// What a resend has in common with its first copy: the id, and a hash of who signed. A copy with
/// other signers gets its own try, as a `Rekey` can still void the first one's witnesses.
type Likeness = (TransferId, u64);

struct FirstCopy {
    likeness: Likeness,
    is_pending: bool,
    is_aside: bool,
    resends: VecDeque<Ticket>,
}

#[derive(Default)]
pub(super) struct Resends {
    /// The first copies that are in the lane and not in the log. Nearly all leave it saved, in order.
    in_lane: FifoMap<Likeness, Ticket>,
    /// All other first copies, and those of the lane that have a resend.
    by_likeness: HashMap<Likeness, Ticket>,
    first_copies: HashMap<Ticket, FirstCopy>,
    joined: usize,
    /// Those of them whose first copy has been set aside.
    aside: usize,
}

impl Resends {
    pub fn transfers(&self) -> usize {
        self.joined
    }

    pub fn aside(&self) -> usize {
        self.aside
    }

    fn likeness(&self, checked: &Checked) -> Likeness {
        let mut hasher = self.by_likeness.hasher().build_hasher();
        checked.witnesses().iter().for_each(|it| it.key.hash(&mut hasher));
        (checked.id, hasher.finish())
    }

    /// It fails for now.
    pub fn set_aside(&mut self, ticket: Ticket) {
        if let Some(first) = self.first_copies.get_mut(&ticket).filter(|it| !it.is_aside) {
            first.is_aside = true;
            self.aside += first.resends.len();
        }
    }

    pub fn prefetch(&self, checked: &Checked) {
        self.in_lane.prefetch(&self.likeness(checked));
    }

    pub fn enter_lane(&mut self, ticket: Ticket, checked: &Checked) {
        self.in_lane.push(self.likeness(checked), ticket);
    }

    /// Unless it `is_saved`, and so is about to be answered, resends can still join it.
    pub fn leave_lane(&mut self, ticket: Ticket, is_saved: bool) {
        let oldest = self.in_lane.pop().filter(|it| it.1 == ticket);
        let (likeness, _) = oldest.expect("they leave the lane in order");
        if !is_saved {
            self.keep(ticket, likeness);
        }
    }

    /// For one that is not in the lane.
    pub fn add_first_copy(&mut self, ticket: Ticket, checked: &Checked) {
        self.keep(ticket, self.likeness(checked));
    }

    fn keep(&mut self, ticket: Ticket, likeness: Likeness) {
        self.by_likeness.insert(likeness, ticket);
        let first =
            FirstCopy { likeness, is_pending: false, is_aside: false, resends: VecDeque::new() };
        self.first_copies.entry(ticket).or_insert(first);
    }

    /// Returns false if there is no first copy to join.
    pub fn join(&mut self, ticket: Ticket, checked: &Checked, out: &mut Outbox) -> bool {
        let likeness = self.likeness(checked);
        if let Some(&first) = self.in_lane.get(&likeness) {
            self.keep(first, likeness);
        }
        let first = self.by_likeness.get(&likeness);
        let Some(first) = first.and_then(|it| self.first_copies.get_mut(it)) else {
            return false;
        };
        let is_crowded =
            first.is_pending && self.joined >= MOST_JOINED && !mutant("keep-every-resend");
        match first.resends.pop_front_if(|_| is_crowded) {
            Some(oldest) => out.answer(vec![(oldest, Answer::Unknown)]),
            None => {
                self.joined += 1;
                self.aside += usize::from(first.is_aside);
            }
        }
        first.resends.push_back(ticket);
        if first.is_pending {
            out.answer(vec![(ticket, Answer::Pending)]);
        }
        true
    }

    /// Every answer about a transfer in the lane goes through here.
    pub fn answer(&mut self, mut answers: Vec<(Ticket, Answer)>, out: &mut Outbox) {
        for at in 0..answers.len() {
            let (ticket, answer) = answers[at];
            if answer != Answer::Pending {
                let Some(first) = self.first_copies.remove(&ticket) else { continue };
                self.by_likeness.remove(&first.likeness);
                self.joined -= first.resends.len();
                self.aside -= if first.is_aside { first.resends.len() } else { 0 };
                answers.extend(first.resends.into_iter().map(|resend| (resend, answer)));
            } else if let Some(first) = self.first_copies.get_mut(&ticket) {
                first.is_pending = true;
                answers.extend(first.resends.iter().map(|&resend| (resend, answer)));
            }
        }
        out.answer(answers);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::config::Now;
    use crate::interface::Effect;

    #[test]
    fn a_copy_can_be_joined_in_the_lane_and_after_it_until_it_is_answered() {
        for (joins_in_lane, is_saved) in [(true, true), (true, false), (false, false)] {
            let (mut resends, mut out) = (Resends::default(), Outbox::new(Now::default()));
            let (copy, saved) = (Checked::recall(&[]), Answer::Saved { snapshot: 3 });
            resends.enter_lane(0, &copy);
            assert!(!joins_in_lane || resends.join(1, &copy, &mut out));
            resends.leave_lane(0, is_saved);
            assert!(joins_in_lane || resends.join(1, &copy, &mut out));
            resends.answer(vec![(0, saved)], &mut out);
            let told = out.take_effects();
            assert!(matches!(&told[..], [Effect::Answers(it)] if *it == [(0, saved), (1, saved)]));
            assert!(!resends.join(2, &copy, &mut out));
        }
    }

    #[test]
    fn endless_resends_of_a_pending_transfer_take_bounded_room_and_its_first_copy_stays() {
        let waiting = || {
            let (mut resends, mut out) = (Resends::default(), Outbox::new(Now::default()));
            let (copy, saved, last) =
                (Checked::recall(&[]), Answer::Saved { snapshot: 3 }, 100_000);
            resends.add_first_copy(0, &copy);
            resends.answer(vec![(0, Answer::Pending)], &mut out);
            (1..=last).for_each(|ticket| assert!(resends.join(ticket, &copy, &mut out)));
            let waiting = resends.transfers();
            resends.answer(vec![(0, saved)], &mut out);
            let Some(Effect::Answers(told)) = out.take_effects().pop() else { panic!("no answer") };
            assert!(told.contains(&(0, saved)) && told.contains(&(last, saved)));
            (waiting, resends.transfers())
        };
        assert_eq!(waiting(), (MOST_JOINED, 0));
        assert_eq!(
            headwater_mutants::with_mutant("keep-every-resend", waiting),
            Some((100_000, 0))
        );
    }

    #[test]
    fn every_copy_hears_pending_once_and_then_the_outcome() {
        let (mut resends, mut out) = (Resends::default(), Outbox::new(Now::default()));
        let (copy, pending, saved) =
            (Checked::recall(&[]), Answer::Pending, Answer::Saved { snapshot: 3 });
        resends.add_first_copy(0, &copy);
        assert!(resends.join(1, &copy, &mut out));
        resends.answer(vec![(0, pending)], &mut out);
        assert!(resends.join(2, &copy, &mut out));
        resends.answer(vec![(0, saved)], &mut out);
        assert!(!resends.join(3, &copy, &mut out) && resends.transfers() == 0);

        let told = out.take_effects().into_iter().flat_map(|effect| match effect {
            Effect::Answers(answers) => answers,
            _ => Vec::new(),
        });
        let expected = [pending, saved].map(|answer| [0, 1, 2].map(|ticket| (ticket, answer)));
        assert_eq!(told.collect::<Vec<_>>(), expected.concat());
    }
}
