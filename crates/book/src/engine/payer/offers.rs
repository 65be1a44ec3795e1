//! Orders whose offers may be gone.
//!
//! The head checks an offer's terms, so a wallet signs for one without asking. But a link that fails
//! wastes all that are signed behind it. So for a while after one has, the wallet asks first
//! about the offers of that address.

use std::collections::{BTreeMap, HashMap, HashSet};

use headwater_format::limits::MAX_NAMED_OFFERS;
use headwater_format::{Address, Answer, EntryId, Invalid, Offered};
use headwater_mutants::mutant;

use super::Payer;
use super::lines::{Line, Open};
use crate::blame::{Blames, TURNS_OF_A_LIAR};
use crate::engine::Engine;
use crate::flights::Purpose;
use crate::*;

const WARY_MS: u64 = 10_000;
/// Once so many addresses have had an offer fail, it asks about all. One customer cannot cause that.
const WARY_OF_ALL: usize = 3;
const MAX_QUESTIONS: usize = 64;

#[derive(Default)]
pub struct Checks {
    wary_until_ms: BTreeMap<Address, u64>,
    all_until_ms: u64,
    tickets: u64,
    asked: HashMap<u64, Vec<(IdHash, Offered)>>,
}

#[derive(Default)]
pub struct OfferWord {
    /// Who has last shown it open, and the count of the wallet's connections at that time.
    pub teller: (Teller, u64),
    pub blames: Blames,
}

impl Payer {
    pub fn offers_being_ended(&self) -> HashSet<EntryId> {
        self.open
            .values()
            .filter_map(|it| Some(it.task.order.as_ref()?.takes.as_ref()?.entry))
            .collect()
    }

    pub(super) fn doubts_offer(&self, task: &Task) -> bool {
        let Checks { wary_until_ms, all_until_ms, .. } = &self.offers;
        let is_wary =
            |of| self.now_ms < *all_until_ms || Some(&self.now_ms) < wary_until_ms.get(of);
        task.order.as_ref().is_some_and(|it| it.takes.is_some() && is_wary(&it.from))
            && !mutant("wallet-never-asks-for-offers")
    }

    fn grow_wary(&mut self, address: Address) {
        let (Checks { wary_until_ms, all_until_ms, .. }, now_ms) = (&mut self.offers, self.now_ms);
        wary_until_ms.retain(|_, until_ms| now_ms < *until_ms);
        wary_until_ms.insert(address, now_ms + WARY_MS);
        if wary_until_ms.len() >= WARY_OF_ALL || mutant("wallet-doubts-all-offers") {
            (*all_until_ms, *wary_until_ms) = (now_ms + WARY_MS, BTreeMap::new());
        }
    }

    /// The first flight has failed. Returns its id if a member had shown its offer open: that may be
    /// a liar, who must not hold up the rest.
    pub(super) fn blame_offer(&mut self) -> Option<IdHash> {
        let first = self.flights.first()?;
        let body = first.body();
        let (Purpose::Ends(key), Some(_)) = (&first.purpose, &body.link()?.takes) else {
            return None;
        };
        let key = *key;
        let needs_room = body.outputs.len() >= body.inputs.len();
        let lacks_room = [Answer::Pending, Answer::for_invalid(Invalid::TooManyEntries)];
        let is_excused = needs_room && first.answer.is_some_and(|it| lacks_room.contains(&it));
        self.grow_wary(first.from);
        let open = self.open.get_mut(&key)?;
        if let Some(word) =
            open.offer_word.as_mut().filter(|it| is_excused && it.teller.0.is_in_use)
        {
            word.blames.forgive(word.teller.0.member);
        }
        open.is_offer_seen.then_some(key)
    }
}

impl<R: Rows> Engine<R> {
    pub(crate) fn ask_offers(&mut self) {
        let room = MAX_QUESTIONS.saturating_sub(self.payer.offers.asked.len());
        let mut by_address = BTreeMap::<_, Vec<_>>::new();
        for key in self.payer.lines.offers.values().take(room * MAX_NAMED_OFFERS) {
            let Some(Order { from, takes: Some(offered), .. }) = &self.payer.open[key].task.order
            else {
                unreachable!("only what takes an offer is in this line")
            };
            by_address.entry(*from).or_default().push((*key, **offered));
            if by_address.len() > room {
                break;
            }
        }
        for (address, all) in by_address {
            for some in all.chunks(MAX_NAMED_OFFERS) {
                self.payer.offers.tickets += 1;
                let (ticket, offers) =
                    (self.payer.offers.tickets, some.iter().map(|it| it.1).collect());
                some.iter().for_each(|it| self.amend(it.0, |open| open.line = Line::Asked(ticket)));
                self.payer.offers.asked.insert(ticket, some.into());
                let asks_all = some.iter().any(|it| !self.payer.open[&it.0].liars().is_empty());
                self.payer.effects.questions.push(Question::Offers {
                    ticket,
                    address,
                    offers,
                    asks_all,
                });
            }
        }
    }

    /// If the wallet's own dropped link has taken an offer, the verdict is signed on a tip that is gone.
    pub(crate) fn on_offers(&mut self, ticket: u64, said: &[OffersSaid]) {
        let (height, connection) = (self.reader.height(), self.payer.setbacks.connections);
        for (key, offered) in self.payer.offers.asked.remove(&ticket).unwrap_or_default() {
            let Some(open) = self.payer.open.get(&key).filter(|it| it.line == Line::Asked(ticket))
            else {
                continue;
            };
            let mut liars = open.liars();
            // They count if no other member has answered.
            if said.iter().all(|it| liars.contains(&it.teller.member)) {
                liars.clear();
            }
            let counted = || said.iter().filter(|it| !liars.contains(&it.teller.member));
            if let Some(shown) = counted().rfind(|it| it.open.contains(&offered)) {
                self.amend(key, |open| {
                    open.is_offer_seen = true;
                    open.offer_word.get_or_insert_default().teller = (shown.teller, connection);
                });
            } else if open.task.valid_until.is_some_and(|it| it < height) {
                // A maker takes back what has lapsed, and `expired` then says more.
                self.amend(key, |open| open.is_offer_seen = true);
            } else {
                let is_there =
                    counted().flat_map(|it| &it.open).any(|it| it.entry == offered.entry);
                let why = if is_there { Unpaid::OtherTerms } else { Unpaid::OfferGone };
                open.pocket.into_iter().for_each(|it| self.payer.grow_wary(it.address));
                self.amend(key, |open| open.task.verdict = Some(why));
            }
            self.enqueue(key);
        }
    }
}

impl Open {
    /// The members whose word on its offer is passed over.
    fn liars(&self) -> Vec<usize> {
        self.offer_word.as_ref().map_or_else(Vec::new, |it| it.blames.after(TURNS_OF_A_LIAR))
    }
}
