//! Why a transfer that rested on a member's word was not saved.
//!
//! It is a link, so it may only have lost its tip. If the next read of the book shows no other link,
//! then another spender took an entry, or that word was false.

use headwater_format::{Answer, Body, Invalid, Refusal as Refused, Rejection, TransferId};
use headwater_mutants::mutant;

use super::Payer;
use crate::blame::Blames;
use crate::engine::Engine;
use crate::flights::Purpose;
use crate::*;

pub struct Suspicion {
    word: Word,
    /// With the count of the wallet's connections when it said that.
    teller: (Teller, u64),
    is_spent: bool,
}

#[derive(Clone, Copy)]
enum Word {
    Listing(Pocket),
    /// That this order's offer is open.
    Offer(IdHash),
}

impl Payer {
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
        if let (Purpose::Ends(key), Some(_)) =
            (&first.purpose, first.body().link().and_then(|it| it.takes.as_ref()))
        {
            let said = self.open.get(key).filter(|it| it.is_offer_seen)?.offer_word.as_ref()?;
            return Some(Suspicion { word: Word::Offer(*key), teller: said.teller, is_spent });
        }
        let (pocket, _) = first.pocket?;
        Some(Suspicion {
            word: Word::Listing(pocket),
            teller: self.lines.purses[pocket].teller,
            is_spent,
        })
    }

    fn note_other_spender(&mut self, pocket: Pocket) {
        // It may have spent from many, and each would cost a surprise.
        self.lines.purses.forget_resting();
        self.counts.conflicts += 1;
        self.effects.notices.push(Notice::OtherSpender(pocket.address));
    }
}

impl<R: Rows> Engine<R> {
    pub(crate) fn blame_teller(&mut self) {
        let has_read = self.reader.has_read_all(self.payer.setbacks.read);
        let Some(Suspicion { word, teller: (teller, connection), is_spent }) =
            self.payer.setbacks.suspicion.take_if(|_| has_read)
        else {
            return;
        };
        if let (Word::Listing(pocket), true) = (word, is_spent) {
            self.payer.note_other_spender(pocket);
        }
        if connection != self.payer.setbacks.connections || mutant("wallet-asks-a-liar-again") {
            return;
        }
        let now_ms = self.payer.now_ms;
        self.blames_for(word, teller).into_iter().for_each(|it| it.add(teller, now_ms));
        self.payer.effects.notices.extend((!teller.is_in_use).then_some(Notice::DisputedListing));
    }

    fn blames_for(&mut self, word: Word, teller: Teller) -> Option<&mut Blames> {
        let pocket = match word {
            Word::Listing(pocket) => pocket,
            Word::Offer(key) => self.payer.open.get(&key)?.pocket?,
        };
        // If the head has no room for the account's record, no teller could save its links.
        if !teller.is_in_use {
            self.reader.record(pocket.address)?.book?;
        }
        Some(match word {
            Word::Listing(_) => &mut self.payer.purse(pocket).blames,
            Word::Offer(key) => &mut self.payer.open.get_mut(&key)?.offer_word.as_mut()?.blames,
        })
    }

    /// The book has this link, which is not on its way from this wallet.
    pub(crate) fn blame_link(&mut self, id: TransferId, body: &Body) {
        if !self.payer.setbacks.dropped.contains(&id) {
            self.try_again_at_once();
        }
        let refused = self.payer.setbacks.suspicion.take().and_then(|it| match it.word {
            Word::Listing(pocket) => Some(pocket),
            Word::Offer(_) => None,
        });
        let overtaken = refused.or(self.payer.flights.first().and_then(|it| Some(it.pocket?.0)));
        if let Some(pocket) = overtaken.filter(|it| Some(*it) == pocket_split_by(body))
            && !self.payer.setbacks.dropped.contains(&id)
        {
            self.payer.note_other_spender(pocket);
        }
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
