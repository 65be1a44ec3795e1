//! While others could sign without this member, it vouches for no snapshot.
//!
//! That is enforced as an answer leaves. A member on an old disk takes requests before it knows that
//! it is exposed, and in a group the node that was asked may know less than the one that answers.

use headwater_format::Answer;
use headwater_mutants::mutant;

use crate::interface::Effect;
use crate::request::{Failure, Reply};

#[derive(Clone, Copy, Default)]
pub(crate) struct Exposure {
    pub is_exposed: bool,
    /// The transfers that it had taken may still be called saved in snapshots up to this one.
    pub vouched: u64,
}

impl Exposure {
    pub fn mask(self, effect: &mut Effect) {
        match effect {
            _ if !self.is_exposed => {}
            Effect::Answers(answers) if !mutant("answer-while-exposed") => {
                // It may have had an effect, so a refusal would be false.
                let hidden = answers.iter_mut().filter(|it| self.hides(it.1));
                hidden.for_each(|it| it.1 = Answer::Unknown);
            }
            Effect::Reply { reply, .. }
                if tells_of_the_present(reply) && !mutant("read-while-exposed") =>
            {
                *reply = Reply::Failed(Failure::Exposed)
            }
            _ => {}
        }
    }

    fn hides(self, answer: Answer) -> bool {
        match answer {
            Answer::Saved { snapshot } => snapshot > self.vouched,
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
