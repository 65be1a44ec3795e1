//! Where each pending id waits, and the purses of the addresses that they are from.

use std::collections::{BTreeMap, VecDeque};

use headwater_format::{Address, Unproven};
use headwater_mutants::mutant;

use super::Payer;
use super::offers::OfferWord;
use super::rota::Rota;
use crate::engine::Engine;
use crate::purse::Purse;
use crate::purses::Purses;
use crate::*;

const MAX_LISTINGS: usize = 8192;
/// The same while the window is hurried, as lone orders' listings wait behind those.
const HURRIED_LISTINGS: usize = 2048;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Line {
    /// For the head's clock.
    Early,
    /// For the head's clock to reach its batch's latest date. Its own has come, so it can expire.
    Batch,
    /// For its turn at its address.
    Purse,
    Verdicts,
    /// For a question about its offer, and then for the answer with this ticket.
    Offers,
    Asked(u64),
    /// For a place on the list of unpaid withdrawals.
    Withdrawals,
    /// For such a place, and since this height for others to share it.
    List(u64),
    /// For the next block.
    Aside,
    /// For a link that pays it.
    Signed,
    /// For a link that does not.
    SignedUnpaid,
}

impl Line {
    pub fn is_signed(self) -> bool {
        matches!(self, Self::Signed | Self::SignedUnpaid)
    }
}

pub struct Open {
    pub task: Task,
    pub arrival: u64,
    /// A withdrawal's, in the [`Rota`].
    pub turn: u64,
    pub line: Line,
    /// Its order's, at the account's present address.
    pub pocket: Option<Pocket>,
    /// Since it was last dropped, a member has shown its offer open.
    pub is_offer_seen: bool,
    /// None until a member has shown it.
    pub offer_word: Option<Box<OfferWord>>,
    /// Money counts as too little only in the decisive listing of this number, or a later one.
    pub first_listing: u64,
    /// A link that pays it may have been sent, and can be saved although it was dropped.
    pub was_signed: bool,
    /// A member says that its last height has passed. Only the book can bear that out.
    pub seems_expired: bool,
    /// See [`Request::is_lone`].
    pub is_lone: bool,
}

impl Open {
    /// Whether it may take money that its purse still shows.
    pub fn is_owed(&self) -> bool {
        match self.line {
            Line::Signed => false,
            _ if self.task.verdict.is_some() => {
                self.was_signed && !mutant("wallet-frees-what-it-has-signed")
            }
            Line::Early | Line::Batch | Line::SignedUnpaid => {
                self.task.is_funded || self.was_signed
            }
            _ => true,
        }
    }

    /// Whether it waits for a time, before which nothing is linked for it.
    pub fn is_resting(&self) -> bool {
        matches!(self.line, Line::Early | Line::Aside)
            || (self.line == Line::Batch && mutant("wallet-holds-an-expiry-for-its-batch"))
    }
}

#[derive(Default)]
pub struct Lines {
    arrivals: u64,
    /// [`Line::Early`] and [`Line::Batch`], by the awaited time and arrival.
    pub early: BTreeMap<(u64, u64), IdHash>,
    /// Those of any line that a new height can expire, by `valid_until` and arrival.
    pub deadlines: BTreeMap<(u64, u64), IdHash>,
    pub rota: Rota,
    /// By turn and arrival.
    pub withdrawals: BTreeMap<(u64, u64), IdHash>,
    /// These are by arrival.
    pub verdicts: BTreeMap<u64, IdHash>,
    pub lists: BTreeMap<(Pocket, u64), IdHash>,
    /// Lists that are not full go by then at the latest.
    pub lists_due_ms: u64,
    pub aside: BTreeMap<u64, IdHash>,
    pub offers: BTreeMap<u64, IdHash>,
    pub purses: Purses,
    /// Those that have something to pay.
    pub turns: VecDeque<Pocket>,
    /// Lone orders that have joined a purse's queue, and whether the last poll left others waiting.
    pub lone: VecDeque<IdHash>,
    pub has_backlog: bool,
    unlisted: VecDeque<Pocket>,
    asked: usize,
    /// Numbers the listings.
    pub listings: u64,
}

impl Payer {
    #[inline]
    pub(super) fn purse(&mut self, pocket: Pocket) -> &mut Purse {
        self.lines.purses.wake(pocket)
    }

    pub fn funds(&self, address: Address) -> Funds {
        let funds = |purse: &Purse| Funds {
            available: purse.balance().map(|it| it.saturating_sub(purse.promised)),
            free_entries: purse.entries(),
            queued: purse.queue.len(),
            pending: purse.pending,
        };
        self.lines.purses.look(Pocket::of_coin(address), funds).unwrap_or_default()
    }

    /// A listing of this number or a later one shows all that is saved by now.
    pub fn next_listing(&self) -> u64 {
        self.lines.listings + 1
    }

    /// Whether [`Self::funds`] rests on such a listing. If not, one is asked for.
    pub fn refresh_funds(&mut self, address: Address, listing: u64) -> bool {
        let pocket = Pocket::of_coin(address);
        if self.purse(pocket).is_listed && mutant("wallet-tells-old-funds") {
            return true;
        }
        self.want_listing(pocket, listing);
        self.purse(pocket).fresh >= listing
    }

    fn line_for(&self, task: &Task, is_offer_seen: bool) -> Line {
        match task.due_ms() > Some(self.clock.time_ms()) && !mutant("wallet-signs-early") {
            true if task.created_at_ms > Some(self.clock.time_ms()) => Line::Early,
            true => Line::Batch,
            false if task.verdict.is_some() || task.order.is_none() => Line::Verdicts,
            false if self.callers.holds(task.key) && !mutant("wallet-pays-a-held-order") => {
                Line::Aside
            }
            false if !is_offer_seen && self.doubts_offer(task) => Line::Offers,
            false => Line::Purse,
        }
    }

    pub(super) fn forget(&mut self, key: IdHash) -> Option<Box<Open>> {
        self.open.remove(&key).inspect(|open| self.count(open, false))
    }

    /// What [`Engine::amend`] would do to make it [`Line::Signed`], if only its purse counts it.
    pub(super) fn sign_in_place(&mut self, key: IdHash) -> bool {
        let open = self.open.get_mut(&key).expect("it is pending");
        let is_plain =
            open.line == Line::Purse && !open.task.is_funded && open.task.verdict.is_none();
        let (Some(pocket), Some(order), true) = (open.pocket, &open.task.order, is_plain) else {
            return false;
        };
        if let Some(last) = open.task.valid_until {
            self.lines.deadlines.remove(&(last, open.arrival));
        }
        let purse = self.lines.purses.wake(pocket);
        purse.queue.remove(&(open.arrival, key));
        purse.owed -= u128::from(order.cost());
        (open.line, open.was_signed) = (Line::Signed, true);
        true
    }

    /// Puts it into its line and its purse's sums, or takes it out.
    fn count(&mut self, open: &Open, is_in: bool) {
        fn set<K: Ord>(line: &mut BTreeMap<K, IdHash>, place: K, key: Option<IdHash>) {
            match key {
                Some(key) => line.insert(place, key),
                None => line.remove(&place),
            };
        }
        let Open { task, arrival, turn, line, pocket, seems_expired, .. } = open;
        self.tokens.count(task, is_in);
        self.callers.count(task, is_in);
        self.lines.rota.count(task, *turn, is_in);
        let key = is_in.then_some(task.key);
        let is_dealt_with = line.is_signed() || (*seems_expired && open.is_resting());
        if let Some(last) = task.valid_until.filter(|_| task.verdict.is_none() && !is_dealt_with) {
            set(&mut self.lines.deadlines, (last, *arrival), key);
        }
        match line {
            Line::Early => {
                set(&mut self.lines.early, (task.created_at_ms.unwrap_or(0), *arrival), key)
            }
            Line::Batch => set(&mut self.lines.early, (task.due_ms().unwrap_or(0), *arrival), key),
            Line::Verdicts => set(&mut self.lines.verdicts, *arrival, key),
            Line::Withdrawals => set(&mut self.lines.withdrawals, (*turn, *arrival), key),
            Line::List(_) => {
                set(&mut self.lines.lists, (pocket.expect("only orders are listed"), *arrival), key)
            }
            Line::Aside => set(&mut self.lines.aside, *arrival, key),
            Line::Offers => set(&mut self.lines.offers, *arrival, key),
            Line::Purse | Line::Asked(_) | Line::Signed | Line::SignedUnpaid => {}
        }
        let Some((pocket, order)) = pocket.zip(task.order.as_ref()) else { return };
        let purse = self.purse(pocket);
        if *line == Line::Purse {
            let place = (*arrival, task.key);
            let has_changed =
                if is_in { purse.queue.insert(place) } else { purse.queue.remove(&place) };
            assert!(has_changed, "an order is in its purse's queue just while it waits there");
        }
        let owed = u128::from(order.cost()) * u128::from(open.is_owed());
        let promised = owed * u128::from(task.is_funded && task.verdict.is_none());
        let is_failing = *line == Line::SignedUnpaid && !mutant("wallet-keeps-a-failures-money");
        let ending = promised * u128::from(*seems_expired || is_failing);
        let batched = promised * u128::from(task.batch.is_some());
        purse.pending = if is_in { purse.pending + 1 } else { purse.pending - 1 };
        let sums = [&mut purse.owed, &mut purse.promised, &mut purse.ending, &mut purse.batched];
        for (sum, part) in sums.into_iter().zip([owed, promised, ending, batched]) {
            *sum = if is_in { *sum + part } else { *sum - part };
        }
        if let Some(batch) = task.batch.filter(|_| promised > 0) {
            self.wholes.count((batch, *arrival), pocket, promised, is_in);
        }
    }

    #[inline]
    pub(super) fn give_turn(&mut self, pocket: Pocket) {
        let purse = self.purse(pocket);
        if !purse.queue.is_empty() && !std::mem::replace(&mut purse.is_in_turn, true) {
            self.lines.turns.push_back(pocket);
        }
    }

    pub(crate) fn open_in_order(&self) -> Vec<IdHash> {
        let mut keys: Vec<_> = self.open.iter().map(|(key, open)| (open.arrival, *key)).collect();
        keys.sort_unstable();
        keys.into_iter().map(|(_, key)| key).collect()
    }

    pub(crate) fn forget_purse(&mut self, pocket: Pocket) {
        self.lines.purses.forget(pocket);
    }

    /// Unless `decisive` is 0, it needs a decisive listing of that number or a later one.
    pub(super) fn want_listing(&mut self, pocket: Pocket, decisive: u64) {
        let purse = self.purse(pocket);
        purse.wanted = purse.wanted.max(decisive);
        if purse.needs_listing()
            && !purse.is_asked()
            && !std::mem::replace(&mut purse.is_in_line_for_listing, true)
        {
            self.lines.unlisted.push_back(pocket);
        }
    }

    pub(crate) fn ask_entries(&mut self) {
        let is_hurried = self.flights.window.is_hurried(self.now_ms);
        while self.lines.asked < if is_hurried { HURRIED_LISTINGS } else { MAX_LISTINGS }
            && let Some(pocket) = self.lines.unlisted.pop_front()
        {
            self.purse(pocket).is_in_line_for_listing = false;
            self.ask_for_listing_now(pocket);
        }
        self.lines.has_backlog = !(self.lines.turns.is_empty() && self.lines.unlisted.is_empty());
        self.lines.purses.tidy();
    }

    /// Unless it needs none, or one is on its way.
    pub(super) fn ask_for_listing_now(&mut self, pocket: Pocket) {
        let (number, purse) = (self.lines.listings + 1, self.purse(pocket));
        if purse.needs_listing() && !purse.is_asked() {
            let wanted = purse.ask(number);
            (self.lines.listings, self.lines.asked) = (number, self.lines.asked + 1);
            self.effects.questions.push(Question::Entries { pocket, wanted });
        }
    }

    pub(crate) fn on_entries(&mut self, pocket: Pocket, listing: Unproven<Listing>) {
        self.lines.asked -= 1;
        let connection = self.setbacks.connections;
        let purse = self.purse(pocket);
        purse.list(listing.for_the_head_to_check(), connection);
        if purse.worth() < purse.promised {
            self.wholes.doubt_all();
        }
        self.want_listing(pocket, 0);
        self.give_turn(pocket);
    }
}

impl<R: Rows> Engine<R> {
    /// A later task for an id replaces an earlier one.
    pub(super) fn keep(&mut self, task: Task, was_signed: bool, is_lone: bool) {
        self.payer.tokens.note_task(&task);
        self.payer.callers.note_task(&task);
        self.payer.wholes.note_task(&task);
        self.payer.lines.arrivals += 1;
        let new = (self.payer.lines.arrivals, self.payer.lines.rota.next_turn(&task));
        let (arrival, turn) =
            self.payer.forget(task.key).map_or(new, |open| (open.arrival, open.turn));
        let line = self.payer.line_for(&task, false);
        self.enter(Box::new(Open {
            task,
            arrival,
            turn,
            line,
            pocket: None,
            is_offer_seen: false,
            offer_word: None,
            first_listing: 0,
            was_signed,
            seems_expired: false,
            is_lone,
        }));
    }

    /// Changes a pending id's task or line.
    pub(super) fn amend(&mut self, key: IdHash, change: impl FnOnce(&mut Open)) {
        if let Some(mut open) = self.payer.forget(key) {
            change(&mut open);
            self.enter(open);
        }
    }

    pub(super) fn close_gaps_in_rota(&mut self) {
        for (key, turn) in self.payer.lines.rota.moves_up(self.reader.height()) {
            let mut open = self.payer.forget(key).expect("the rota has only pending ids");
            open.turn = turn;
            self.payer.count(&open, true);
            self.payer.open.insert(key, open);
        }
    }

    /// Puts a pending id in line for what it needs next.
    pub(super) fn enqueue(&mut self, key: IdHash) {
        if let Some(line) = self
            .payer
            .open
            .get(&key)
            .map(|open| self.payer.line_for(&open.task, open.is_offer_seen))
        {
            self.amend(key, |open| open.line = line);
        }
    }

    fn enter(&mut self, mut open: Box<Open>) {
        let present = |it: &Order| Pocket { address: self.reader.present(it.from), ..it.pocket() };
        open.pocket = open.task.order.as_ref().map(present);
        open.first_listing = self.payer.lines.listings + 1;
        self.payer.count(&open, true);
        if let Some(pocket) = open.pocket.filter(|_| open.line == Line::Purse) {
            self.payer.give_turn(pocket);
            if open.is_lone {
                self.payer.note_lone(open.task.key);
            }
        }
        self.payer.open.insert(open.task.key, open);
    }

    pub(crate) fn forget_purses(&mut self) {
        self.drop_flights();
        self.payer.lines.purses.forget_all();
    }
}
