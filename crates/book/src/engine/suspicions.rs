//! Why a transfer that spent listed entries was not saved.
//!
//! It is a link, so it may only have lost its tip. If the next read of the book shows no other link,
//! then another spender took an entry, or the listing was false.

use headwater_format::{Answer, Body, Invalid, Refusal as Refused, Rejection, TransferId};
use headwater_mutants::mutant;

use super::Engine;
use crate::purse::Teller;
use crate::*;

pub struct Suspicion {
    pocket: Pocket,
    teller: Teller,
    is_spent: bool,
}

impl<R: Rows> Engine<R> {
    /// The first flight has failed.
    pub(super) fn suspicion(&self) -> Option<Suspicion> {
        use Invalid::*;
        let first = self.flights.first()?;
        let is_spent = match first.answer {
            // The head gives these only if all inputs are there.
            Some(
                Answer::Rejected(Rejection::Expired)
                | Answer::Refused(Refused::Invalid(
                    UnpaidListFull | TooManyEntries | TooManyRecords | NotYetValid | BadWitness
                    | OtherBook,
                )),
            ) => return None,
            answer => matches!(answer, Some(Answer::Rejected(Rejection::Spent { .. }))),
        };
        let (pocket, _) = first.pocket?;
        Some(Suspicion { pocket, teller: self.lines.purses[&pocket].teller, is_spent })
    }

    pub(super) fn blame_listing(&mut self) {
        let has_read = self.has_read_all(self.setbacks.read);
        let Some(Suspicion { pocket, teller, is_spent }) =
            self.setbacks.suspicion.take_if(|_| has_read)
        else {
            return;
        };
        if is_spent {
            self.note_other_spender(pocket);
        }
        if mutant("wallet-asks-a-liar-again") {
            return;
        }
        if teller.is_in_use && teller.connection == self.setbacks.connections {
            *self.purse(pocket).refusals.entry(teller.member).or_default() += 1;
        } else if teller.connection == self.setbacks.connections {
            self.effects.notices.push(Notice::DisputedListing);
        }
    }

    /// The book has this link, which is not on its way from this wallet.
    pub(super) fn blame_link(&mut self, id: TransferId, body: &Body) {
        if !self.setbacks.dropped.contains(&id) {
            self.try_again_at_once();
        }
        let refused = self.setbacks.suspicion.take().map(|it| it.pocket);
        let overtaken = refused.or(self.flights.first().and_then(|it| Some(it.pocket?.0)));
        if let Some(pocket) = overtaken.filter(|it| Some(*it) == pocket_split_by(body))
            && !self.setbacks.dropped.contains(&id)
        {
            self.note_other_spender(pocket);
        }
    }

    fn note_other_spender(&mut self, pocket: Pocket) {
        self.counts.conflicts += 1;
        self.effects.notices.push(Notice::OtherSpender(pocket.address));
    }
}

/// None unless it is a link that leaves all its money where it was.
pub fn pocket_split_by(body: &Body) -> Option<Pocket> {
    let link = body.link().filter(|it| it.note.is_empty() && it.takes.is_none())?;
    let mut outputs = body.outputs.iter();
    let stays =
        outputs.all(|it| it.address == link.from && !it.to_main_ledger && it.offer.is_none());
    stays.then_some(Pocket { address: link.from, asset: body.outputs.first()?.asset })
}
