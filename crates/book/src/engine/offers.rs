//! Orders whose offers may be gone.
//!
//! The head checks an offer's terms, so a wallet signs for one without asking. But a link that fails
//! wastes all that are signed behind it. So for a while after one has, the wallet asks first
//! about the offers of that address.

use std::collections::{BTreeMap, HashMap, HashSet};

use headwater_format::limits::MAX_NAMED_OFFERS;
use headwater_format::{Address, EntryId, Offered};
use headwater_mutants::mutant;

use super::Engine;
use super::lines::Line;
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

impl<R: Rows> Engine<R> {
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
        let (Purpose::Ends(key), Some(_)) = (&first.purpose, &first.body.link()?.takes) else {
            return None;
        };
        let key = *key;
        self.grow_wary(first.from);
        self.open.get(&key)?.is_offer_seen.then_some(key)
    }

    pub(super) fn ask_offers(&mut self) {
        let room = MAX_QUESTIONS.saturating_sub(self.offers.asked.len());
        let mut by_address = BTreeMap::<_, Vec<_>>::new();
        for key in self.lines.offers.values().take(room * MAX_NAMED_OFFERS) {
            let Some(Order { from, takes: Some(offered), .. }) = &self.open[key].task.order else {
                unreachable!("only what takes an offer is in this line")
            };
            by_address.entry(*from).or_default().push((*key, **offered));
            if by_address.len() > room {
                break;
            }
        }
        for (address, all) in by_address {
            for some in all.chunks(MAX_NAMED_OFFERS) {
                self.offers.tickets += 1;
                let (ticket, offers) = (self.offers.tickets, some.iter().map(|it| it.1).collect());
                some.iter().for_each(|it| self.amend(it.0, |open| open.line = Line::Asked(ticket)));
                self.offers.asked.insert(ticket, some.into());
                self.effects.questions.push(Question::Offers { ticket, address, offers });
            }
        }
    }

    /// If the wallet's own dropped link has taken an offer, the verdict is signed on a tip that is gone.
    pub(super) fn on_offers(&mut self, ticket: u64, shown: &[Offered]) {
        let height = self.height();
        for (key, offered) in self.offers.asked.remove(&ticket).unwrap_or_default() {
            let Some(open) = self.open.get(&key).filter(|it| it.line == Line::Asked(ticket)) else {
                continue;
            };
            // A maker takes back what has lapsed, and `expired` then says more.
            if shown.contains(&offered) || open.task.valid_until.is_some_and(|it| it < height) {
                self.amend(key, |open| open.is_offer_seen = true);
            } else {
                let is_there = shown.iter().any(|it| it.entry == offered.entry);
                let why = if is_there { Unpaid::OtherTerms } else { Unpaid::OfferGone };
                open.pocket.into_iter().for_each(|it| self.grow_wary(it.address));
                self.amend(key, |open| open.task.verdict = Some(why));
            }
            self.enqueue(key);
        }
    }
}
