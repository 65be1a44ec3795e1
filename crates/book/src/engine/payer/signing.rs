//! Turning what is pending into links, and the splits that make their exact amounts.

use std::sync::Arc;

use headwater_format::limits::MAX_UNPAID;
use headwater_format::{Address, Body, Link, Offered, Output};
use headwater_mutants::{assert_rule, mutant};
use smallvec::SmallVec;

use super::Payer;
use super::lines::Line;
use super::warming::WARMED_AT_ONCE;
use super::wholes::Begun;
use crate::engine::reader::preparing::Stage;
use crate::engine::{Engine, Recurring};
use crate::flights::{Keys, Purpose};
use crate::*;

/// With the most inputs and change, a split for this many payments still fits one transfer.
pub const MAX_PIECES: usize = 128;
/// A poll ends after so many turns and transfers, so that signers can begin, and answers come in.
const STEPS_AT_ONCE: u64 = 1024;
const FIRST_NUDGE_PAUSE_MS: u64 = 10;
const LONGEST_NUDGE_PAUSE_MS: u64 = 1000;

/// The highest time of a saved header, which an idle head does not move by itself.
#[derive(Default)]
pub struct HeadClock {
    time_ms: u64,
    question: Recurring,
    /// The last answer was short of this.
    awaited_ms: u64,
    needs_nudge: bool,
    pause_ms: u64,
}

impl HeadClock {
    pub fn time_ms(&self) -> u64 {
        self.time_ms
    }

    pub fn note(&mut self, time_ms: u64) {
        self.time_ms = self.time_ms.max(time_ms);
    }

    /// The head's time has moved, so it is asked again unless it is known to lag.
    pub fn hurry(&mut self) {
        if self.pause_ms <= FIRST_NUDGE_PAUSE_MS {
            self.question.due_ms = 0;
        }
    }
}

impl Payer {
    pub(super) fn withdrawal_room(&self) -> usize {
        match self.setbacks.lacks_withdrawal_room {
            true => 0,
            false => MAX_UNPAID.saturating_sub(self.flights.withdrawals()),
        }
    }

    pub(crate) fn on_clock(&mut self, time_ms: u64) {
        let clock = &mut self.clock;
        clock.note(time_ms);
        clock.needs_nudge = clock.time_ms < clock.awaited_ms;
        let longer_ms = (2 * clock.pause_ms).clamp(FIRST_NUDGE_PAUSE_MS, LONGEST_NUDGE_PAUSE_MS);
        clock.pause_ms = if clock.needs_nudge { longer_ms } else { 0 };
        clock.question.rest_until(self.now_ms + clock.pause_ms);
    }
}

impl<R: Rows> Engine<R> {
    pub(super) fn can_link(&self) -> bool {
        self.reader.status.is_some_and(|it| it.links_from.is_some() && it.settled.is_none())
            && self.reader.has_caught_up()
            && self.is_over_setback()
    }

    pub(crate) fn sign_all(&mut self) {
        if self.reader.standing() != Standing::Current
            || !self.can_link()
            || self.payer.setbacks.turn.is_given_up(self.payer.now_ms)
        {
            return;
        }
        self.recall_aside();
        while let Some((&(due_ms, _), &key)) = self.payer.lines.early.first_key_value()
            && !self.awaits_clock(due_ms)
        {
            self.enqueue(key);
        }
        self.expire_orders();
        self.pay_lone_orders();
        let (first, mut turns) = (self.payer.flights.next_number(), 0);
        while self.payer.flights.room() > 0
            && !(self.payer.lines.verdicts.is_empty() && self.payer.lines.turns.is_empty())
        {
            if turns % WARMED_AT_ONCE as u64 == 0 {
                self.payer.warm_turns();
            }
            turns += 1;
            if turns + self.payer.flights.next_number() - first > STEPS_AT_ONCE {
                self.payer.effects.is_cut_short = true;
                break;
            }
            let verdicts =
                self.payer.lines.verdicts.values().take(MAX_PIECES.min(self.payer.flights.room()));
            for key in verdicts.copied().collect::<Vec<_>>() {
                self.link_unpaid(
                    key,
                    self.payer.open[&key].task.verdict.unwrap_or(Unpaid::Cancelled),
                );
            }
            if let Some(pocket) = self.payer.lines.turns.pop_front() {
                self.payer.purse(pocket).is_in_turn = false;
                self.pay_from(pocket);
            }
        }
        self.link_withdrawals();
    }

    fn expire_orders(&mut self) {
        while self.payer.flights.room() > 0
            && let Some((&(last, _), &key)) = self.payer.lines.deadlines.first_key_value()
            && last < self.reader.height()
        {
            self.amend(key, |open| open.seems_expired = true);
            if !self.payer.open[&key].is_resting() {
                self.link_unpaid(key, Unpaid::Expired);
            }
        }
    }

    /// One split's worth of orders, strictly in order, so that a large one is not starved by small ones.
    pub(super) fn pay_from(&mut self, pocket: Pocket) {
        let queue = &self.payer.purse(pocket).queue;
        let (Some((_, first)), count) = (queue.iter().next(), queue.len()) else {
            return self.payer.lines.purses.let_rest(pocket);
        };
        if count == 1 && self.pay_if_plain(first, pocket) {
            return;
        } else if self.reader.has_key_of(pocket.address) && !self.payer.purse(pocket).is_listed {
            if self.pay_if_free(first, pocket) {
                return self.payer.give_turn(pocket);
            }
            return self.payer.want_listing(pocket, 0);
        }
        let height = self.reader.height();
        let (mut pieces, mut sum) = (SmallVec::<[_; 2]>::new(), 0u64);
        let queue = self.payer.lines.purses[pocket].queue.iter().map(|it| it.1);
        let most = self.payer.setbacks.pieces.min(self.payer.flights.room().max(1));
        let keys = SmallVec::<[_; 2]>::from_iter(queue.take(most));
        self.payer.warm_queue(&keys);
        for key in keys {
            match self.is_batch_covered(key, pocket) {
                None if pieces.is_empty() => return,
                None => break,
                Some(false) => {
                    self.link_unpaid(key, Unpaid::TooLittle);
                    continue;
                }
                Some(true) => {}
            }
            let (open, purse) = (&self.payer.open[&key], &self.payer.lines.purses[pocket]);
            let order = open.task.order.as_ref().expect("only orders queue");
            let (amount, is_withdrawal) = (order.cost(), order.output.to_main_ledger);
            let kept = purse.kept_from(&open.task);
            let has = purse.worth().saturating_sub(kept + u128::from(sum));
            if !self.has_keys_for(&open.task, pocket) || order.first_height() > Some(height) {
                self.amend(key, |open| open.line = Line::Aside);
            } else if amount == 0 {
                self.link_payment(key, pocket, None);
            } else if has < u128::from(amount) || sum.checked_add(amount).is_none() {
                if !pieces.is_empty() {
                    break;
                } else if purse.decided < open.first_listing
                    && !mutant("wallet-fails-on-an-old-listing")
                {
                    return self
                        .payer
                        .want_listing(pocket, open.first_listing.max(purse.fresh + 1));
                }
                // Money that is about to be freed is worth waiting for.
                let (worth, ending) = (purse.worth(), purse.ending);
                let Some(in_vain) = self.kept_in_vain(pocket) else { return };
                let soon = worth.saturating_sub(kept.saturating_sub(ending + in_vain));
                match soon >= u128::from(amount) && !mutant("wallet-keeps-expired-money") {
                    true => self.set_aside(key, false),
                    false => self.fail(key, has),
                }
            } else if purse.is_untried() && !mutant("wallet-tries-no-listing") {
                // A merge needs no room, so an honest teller can bear its listing out in any head.
                self.merge(pocket);
                return self.payer.give_turn(pocket);
            } else if let all = kept + u128::from(sum + amount)
                && kept > 0
                && self.payer.wholes.are_pending()
                && purse.proven().0 < all
                && !mutant("wallet-promises-listed-money")
            {
                // With invented entries, it could seem to leave a batch its money, and take that.
                if pieces.is_empty() && !self.prove_money(pocket, all) {
                    return;
                }
                break;
            } else if is_withdrawal {
                let line = if open.task.is_bulk { Line::List(height) } else { Line::Withdrawals };
                self.amend(key, |open| (open.line, open.task.is_funded) = (line, true));
            } else {
                // After a split, a link that fails shows that the offer is at fault, and not the entry.
                match purse.exactly(amount).filter(|_| !open.is_offer_seen) {
                    Some(coin) if pieces.is_empty() => self.link_payment(key, pocket, Some(coin)),
                    _ => (_, sum) = (pieces.push((key, amount)), sum + amount),
                }
            }
        }
        if pieces.is_empty() || self.split_and_pay(pocket, &pieces, sum) {
            self.tidy(pocket);
            self.payer.give_turn(pocket);
        }
    }

    /// An order that only ends an offer spends none of the pocket's entries, so it needs no listing.
    fn pay_if_free(&mut self, key: IdHash, pocket: Pocket) -> bool {
        let task = &self.payer.open[&key].task;
        let is_free = |it: &Order| {
            it.takes.is_some() && it.cost() == 0 && it.first_height() <= Some(self.reader.height())
        };
        let pays = task.order.as_ref().is_some_and(is_free)
            && task.batch.is_none()
            && self.has_keys_for(task, pocket)
            && !mutant("wallet-lists-for-a-capture");
        if pays {
            self.link_payment(key, pocket, None);
        }
        pays
    }

    pub(super) fn link_payment(&mut self, key: IdHash, pocket: Pocket, coin: Option<Coin>) {
        let task = &self.payer.open[&key].task;
        assert_rule(
            self.reader.doubt(task.created_at_ms).is_none(),
            "no id is paid that may have ended",
        );
        let order = task.order.as_ref().expect("only orders queue");
        let valid_until = task.valid_until.filter(|_| !mutant("wallet-pays-late"));
        let (takes, valid_from) = (order.takes.as_deref().copied(), order.first_height());
        let body = self.link(
            pocket.address,
            Note::Paid(key).bytes(),
            (takes, coin.as_slice()),
            order.outputs(),
        );
        self.note_signed(key);
        self.launch(
            pocket,
            coin.as_slice(),
            Body { valid_from, valid_until, ..body },
            Purpose::Ends(key),
        );
    }

    pub(super) fn note_signed(&mut self, key: IdHash) {
        if !mutant("wallet-takes-no-short-path") && self.payer.sign_in_place(key) {
            return;
        }
        self.payer.wholes.note_progress(&self.payer.open[&key].task, Begun::Signed);
        self.amend(key, |open| (open.line, open.was_signed) = (Line::Signed, true));
    }

    fn fail(&mut self, key: IdHash, has: u128) {
        if !self.reader.is_command {
            return self.link_unpaid(key, Unpaid::TooLittle);
        }
        self.amend(key, |open| open.line = Line::SignedUnpaid);
        self.probe(Purpose::Refuses { key, has });
    }

    fn link_unpaid(&mut self, key: IdHash, why: Unpaid) {
        let task = &self.payer.open[&key].task;
        // So the head bears out that the time is over.
        let valid_from = task
            .valid_until
            .filter(|_| why == Unpaid::Expired && !mutant("wallet-expires-on-a-members-word"));
        let batch =
            task.batch.filter(|it| why == Unpaid::TooLittle && it.name >= BatchId::FIRST_NAME);
        let note = Note::Unpaid(key, self.reader.verdict(task, why));
        self.amend(key, |open| open.line = Line::SignedUnpaid);
        let limit = |body: &mut Body| {
            body.valid_from = valid_from.map(|it| it + 1);
            body.valid_until = batch.map(|it| it.name);
        };
        self.launch_link(None, Some(note), Purpose::Ends(key), limit);
    }

    pub(super) fn probe(&mut self, purpose: Purpose) {
        self.payer.nonce = self.payer.nonce.wrapping_add(1);
        if Fact::in_note(Note::Nonce(self.payer.nonce)).is_some() {
            return self.probe(purpose);
        }
        let nonce = if mutant("wallet-probes-with-no-nonce") { 0 } else { self.payer.nonce };
        self.launch_link(None, Some(Note::Nonce(nonce)), purpose, |_| {});
    }

    /// One that spends no money. It binds `from`, which is by default the book.
    pub(super) fn launch_link(
        &mut self,
        from: Option<Address>,
        note: Option<Note>,
        purpose: Purpose,
        adjust: impl FnOnce(&mut Body),
    ) {
        let from = from.or(self.reader.memory.book).expect("the book is chosen");
        let note = note.map_or_else(Vec::new, |it| it.bytes());
        let mut body = self.link(from, note, (None, &[]), Vec::new());
        adjust(&mut body);
        self.launch(Pocket::of_coin(from), &[], body, purpose);
    }

    pub(super) fn link(
        &self,
        from: Address,
        note: Vec<u8>,
        (takes, coins): (Option<Offered>, &[Coin]),
        outputs: Vec<Output>,
    ) -> Body {
        assert_rule(
            self.reader.has_caught_up(),
            "a link goes only behind a chain that is known whole",
        );
        let book = self.reader.memory.book.expect("the book is chosen");
        let read = || self.reader.sources[Source::Book(self.reader.scope(book))].position.last;
        // With room for the tip.
        let (last, mut inputs) =
            (self.payer.flights.tip().unwrap_or_else(read), Vec::with_capacity(coins.len() + 2));
        inputs.extend(takes.map(|it| it.entry));
        inputs.extend(coins.iter().map(|it| it.id));
        Link::new(book, from, note).taking(takes).into_body(
            self.reader.head(),
            last,
            inputs,
            outputs,
        )
    }

    pub(super) fn launch(
        &mut self,
        pocket: Pocket,
        coins: &[Coin],
        body: Body,
        purpose: Purpose,
    ) -> headwater_format::TransferId {
        let keys = self.keys_for(pocket.address, body.link().map(|it| it.book));
        let mut flight = self.payer.flights.prepare(&body, keys, pocket.address, purpose);
        let id = flight.id;
        flight.pocket = (!coins.is_empty())
            .then(|| (pocket, self.payer.purse(pocket).launch(pocket, coins, id, &body)));
        if self.payer.flights.is_empty() {
            self.payer.setbacks.moved_ms = self.payer.now_ms;
        }
        self.payer.flights.launch(flight, self.payer.now_ms);
        id
    }

    /// Flights of one poll share them, as the signers' threads would else contend for their counts.
    fn keys_for(&mut self, from: Address, book: Option<Address>) -> Keys {
        let signers = (from.account(), book);
        if let Some((_, keys)) = self.payer.last_keys.as_ref().filter(|it| it.0 == signers) {
            return keys.clone();
        }
        let key_of = |address| self.reader.accounts.signer(address).map(|it| it.key.clone());
        let key = key_of(from);
        let is_other = |it: &Arc<headwater_format::SecretKey>| {
            key.as_ref().is_none_or(|key| key.public() != it.public())
        };
        let keys = [book.and_then(key_of).filter(is_other), key].into();
        self.payer.last_keys.insert((signers, keys)).1.clone()
    }

    /// True, with the head nudged, until a saved header's time has reached this.
    pub(super) fn awaits_clock(&mut self, time_ms: u64) -> bool {
        if time_ms <= self.payer.clock.time_ms {
            return false;
        }
        if std::mem::take(&mut self.payer.clock.needs_nudge) && self.payer.flights.is_empty() {
            match self.reader.stage {
                // A nonce as its first note would make the book a command's.
                Stage::Adopting => self.launch_link(None, None, Purpose::Chore, |_| {}),
                _ => self.probe(Purpose::Probes),
            }
        }
        if self.payer.clock.question.begin(self.payer.now_ms) {
            self.payer.clock.awaited_ms = time_ms;
            self.payer.effects.questions.push(Question::Clock);
        }
        true
    }
}
