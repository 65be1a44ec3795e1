//! While others could sign without this member, it vouches for no snapshot. Once a stay has left it
//! out, it vouches for nothing that the stayers could still change.
//!
//! That is enforced as an answer leaves. A member on an old disk takes requests before it knows that
//! it is exposed, and in a group the node that was asked may know less than the one that answers.

use foldhash::HashSet;
use headwater_format::{Answer, Rejection};
use headwater_mutants::mutant;

use crate::interface::Effect;
use crate::request::{Failure, Reply, Ticket};

#[derive(Default)]
pub(crate) struct Exposure {
    pub is_exposed: bool,
    pub is_left_out: bool,
    /// The transfers that it had taken may still be called saved in snapshots up to this one.
    pub vouched: u64,
    /// Those that were told `pending` are owed an outcome, so theirs waits for the exposure's end.
    pending: HashSet<Ticket>,
    held: Vec<(Ticket, Answer)>,
}

impl Exposure {
    pub fn mask(&mut self, effect: &mut Effect) {
        match effect {
            Effect::Answers(answers) => answers.retain_mut(|it| self.lets_out(it)),
            Effect::Reply { reply, .. }
                if self.is_exposed
                    && tells_of_the_present(reply)
                    && !mutant("read-while-exposed") =>
            {
                *reply = Reply::Failed(Failure::Exposed)
            }
            Effect::Reply {
                reply: Reply::Lookup(answer) | Reply::Receipt(Err(answer)), ..
            } => self.leave_to_stayers(answer),
            _ => {}
        }
    }

    /// A stayer may yet save what the settlement has left out, and all that follows from it.
    fn leave_to_stayers(&self, answer: &mut Answer) {
        if self.is_left_out
            && matches!(answer, Answer::Rejected(Rejection::Settled | Rejection::InputNeverMade))
            && !mutant("reject-when-left-out")
        {
            *answer = Answer::Unknown;
        }
    }

    fn lets_out(&mut self, (ticket, answer): &mut (Ticket, Answer)) -> bool {
        self.leave_to_stayers(answer);
        if *answer == Answer::Pending {
            self.pending.insert(*ticket);
            return true;
        }
        let was_pending = !self.pending.is_empty() && self.pending.remove(ticket);
        if self.is_exposed && self.hides(*answer) && !mutant("answer-while-exposed") {
            if was_pending && !mutant("give-up-while-exposed") {
                self.held.push((*ticket, *answer));
                return false;
            }
            // It may have had an effect, so a refusal would be false.
            *answer = Answer::Unknown;
        }
        true
    }

    /// The answers that need wait no longer. If the exposure `is_for_good`, they leave as `unknown`.
    pub fn take_held(&mut self, is_for_good: bool) -> Vec<(Ticket, Answer)> {
        if self.is_exposed && !is_for_good { Vec::new() } else { std::mem::take(&mut self.held) }
    }

    pub fn forget_tickets(&mut self) {
        (self.pending, self.held) = Default::default();
    }

    fn hides(&self, answer: Answer) -> bool {
        match answer {
            Answer::Saved { snapshot } => snapshot > self.vouched,
            // No snapshot could make it valid.
            Answer::Rejected(Rejection::Malformed(_)) => false,
            other => other.is_final(),
        }
    }
}

/// A look-up says `saved` only of what came before the agreement, as history is asked no further.
fn tells_of_the_present(reply: &Reply) -> bool {
    match reply {
        Reply::Read { .. } | Reply::Account(_) | Reply::Executed { .. } => true,
        Reply::Lookup(answer) | Reply::Receipt(Err(answer)) => {
            !matches!(answer, Answer::Saved { .. })
        }
        _ => false,
    }
}

#[test]
fn a_flaw_in_the_bytes_is_told_although_the_member_has_just_become_exposed() {
    let flawed = Answer::Rejected(Rejection::Malformed(headwater_format::Flaw::Undecodable));
    let mut effect = Effect::Answers(vec![(0, flawed), (1, Answer::Rejected(Rejection::Expired))]);
    Exposure { is_exposed: true, ..Exposure::default() }.mask(&mut effect);
    assert!(matches!(effect, Effect::Answers(all) if all == [(0, flawed), (1, Answer::Unknown)]));
}
