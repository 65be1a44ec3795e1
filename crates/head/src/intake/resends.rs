//! Joins a resend to its first copy, while that waits for its answer, and gives both the same.

use bytes::Bytes;
use foldhash::HashMap;
use headwater_format::{Answer, TransferId};

use crate::outbox::Outbox;
use crate::request::Ticket;

/// What a resend must have in common with a first copy.
pub(super) enum Likeness {
    /// Only for a copy that has passed every rule: another's answer may be about its witnesses.
    Id(TransferId),
    Bytes(Bytes),
}

struct FirstCopy {
    likeness: Likeness,
    is_pending: bool,
    is_aside: bool,
    resends: Vec<Ticket>,
}

#[derive(Default)]
pub(super) struct Resends {
    by_id: HashMap<TransferId, Ticket>,
    by_bytes: HashMap<Bytes, Ticket>,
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

    /// It fails for now, perhaps for its witnesses. So a copy with others gets its own try.
    pub fn set_aside(&mut self, ticket: Ticket, bytes: &Bytes) {
        let Some(first) = self.first_copies.get_mut(&ticket).filter(|it| !it.is_aside) else {
            return;
        };
        if let Likeness::Id(id) = first.likeness {
            self.by_id.remove(&id);
            self.by_bytes.insert(bytes.clone(), ticket);
        }
        (first.likeness, first.is_aside) = (Likeness::Bytes(bytes.clone()), true);
        self.aside += first.resends.len();
    }

    pub fn add_first_copy(&mut self, ticket: Ticket, likeness: Likeness) {
        match &likeness {
            Likeness::Id(id) => self.by_id.insert(*id, ticket),
            Likeness::Bytes(bytes) => self.by_bytes.insert(bytes.clone(), ticket),
        };
        let first = FirstCopy { likeness, is_pending: false, is_aside: false, resends: Vec::new() };
        self.first_copies.insert(ticket, first);
    }

    /// Returns false if there is no first copy to join.
    pub fn join(
        &mut self,
        ticket: Ticket,
        id: &TransferId,
        bytes: &[u8],
        out: &mut Outbox,
    ) -> bool {
        let first = self.by_id.get(id).or_else(|| self.by_bytes.get(bytes));
        let Some(first) = first.and_then(|it| self.first_copies.get_mut(it)) else {
            return false;
        };
        first.resends.push(ticket);
        self.joined += 1;
        self.aside += usize::from(first.is_aside);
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
                match &first.likeness {
                    Likeness::Id(id) => self.by_id.remove(id),
                    Likeness::Bytes(bytes) => self.by_bytes.remove(bytes),
                };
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
    fn every_copy_hears_pending_once_and_then_the_outcome() {
        let (mut resends, mut out) = (Resends::default(), Outbox::new(Now::default()));
        let (id, pending, saved) =
            (TransferId([1; 32]), Answer::Pending, Answer::Saved { snapshot: 3 });
        resends.add_first_copy(0, Likeness::Id(id));
        assert!(resends.join(1, &id, &[], &mut out));
        resends.answer(vec![(0, pending)], &mut out);
        assert!(resends.join(2, &id, &[], &mut out));
        resends.answer(vec![(0, saved)], &mut out);
        assert!(!resends.join(3, &id, &[], &mut out) && resends.transfers() == 0);

        let told = out.take_effects().into_iter().flat_map(|effect| match effect {
            Effect::Answers(answers) => answers,
            _ => Vec::new(),
        });
        let expected = [pending, saved].map(|answer| [0, 1, 2].map(|ticket| (ticket, answer)));
        assert_eq!(told.collect::<Vec<_>>(), expected.concat());
    }
}
