//! Turning what is pending into transfers, and hearing what became of them.

use std::collections::VecDeque;
use std::io;

use headwater_format::limits::MAX_INPUTS;
use headwater_format::{
    Answer, Body, EntryId, Invalid, Output, Refusal as Refused, Rejection, Transfer, TransferId,
    Witness,
};

use super::{Account, Engine, Open, Phase, Recurring};
use crate::flights::{Pays, Signed};
use crate::memo::{Earmarks, Spend};
use crate::purse::{MAX_PIECES, Plan, total};
use crate::*;

/// With the most inputs and change, a split for this many payments still fits one transfer.
const MAX_EARMARKS: usize = 64;
const FIRST_NUDGE_PAUSE_MS: u64 = 10;
const LONGEST_NUDGE_PAUSE_MS: u64 = 1000;

/// The highest time of a saved header, which an idle head does not move by itself.
#[derive(Default)]
pub struct HeadClock {
    time_ms: u64,
    question: Recurring,
    needs_nudge: bool,
    pause_ms: u64,
}

impl HeadClock {
    pub fn time_ms(&self) -> u64 {
        self.time_ms
    }
}

impl<R: Rows> Engine<R> {
    pub(super) fn sign_all(&mut self) {
        for index in 0..self.signers.len() {
            while self.pay_first(index) {}
        }
        for account in self.verdicts.keys().copied().collect::<Vec<_>>() {
            while self.write_verdicts(account) {}
        }
        self.move_head_clock();
        for index in 0..self.signers.len() {
            self.take_in_arrivals(index);
            while let Some(coins) = self.accounts[index].purse.surplus() {
                self.merge(index, &coins, None);
            }
        }
    }

    /// The first payment in line, if it waits only for change that is on its way. Call it after paying.
    fn gathering(&self, index: usize) -> Option<&Open> {
        let Account { queue, purse, .. } = &self.accounts[index];
        let open = self.open.get(queue.front()?)?;
        purse.needs_only_change(open.task.order.as_ref()?.output.amount).then_some(open)
    }

    /// Last, as a stream of new money would otherwise keep every entry busy.
    fn take_in_arrivals(&mut self, index: usize) {
        if self.gathering(index).is_some() {
            return;
        }
        while let purse = &self.accounts[index].purse
            && purse.has_arrivals()
            && let Some(own) = { purse.largest().next_back() }
        {
            let coins: Vec<_> =
                [own].into_iter().chain(purse.arrivals()).take(MAX_INPUTS).collect();
            let amount = amount_of(&coins);
            let outputs = self.split(index, amount, &vec![None; purse.pieces_of_merge(amount)]);
            self.launch(index, &coins, outputs, None);
            self.counts.merges += 1;
        }
    }

    /// Strictly in order, so that a large payment is not starved by small ones. False if it must wait.
    fn pay_first(&mut self, index: usize) -> bool {
        let (mut batch, mut coins, mut sum) = (Vec::new(), Vec::new(), 0u64);
        while batch.len() < MAX_EARMARKS
            && let Some((key, open)) = self.first_in_line(index)
        {
            let output = open.task.order.as_ref().expect("only orders queue").output.clone();
            let first_read = open.first_read;
            let purse = &self.accounts[index].purse;
            match sum.checked_add(output.amount).map_or(Plan::Wait, |all| purse.plan(all)) {
                Plan::Ready(enough) => (coins, sum) = (enough, sum + output.amount),
                _ if !batch.is_empty() => break,
                Plan::MergeFirst(coins) => {
                    self.merge(index, &coins, None);
                    return true;
                }
                Plan::Wait => return false,
                Plan::TooLittle => return self.judge_too_little(index, key, first_read),
            }
            self.accounts[index].queue.pop_front();
            batch.push((key, output));
        }
        if !batch.is_empty() {
            self.pay(index, &coins, sum, batch);
        }
        sum > 0
    }

    fn first_in_line(&mut self, index: usize) -> Option<(IdHash, &Open)> {
        let queue = &mut self.accounts[index].queue;
        loop {
            let key = *queue.front()?;
            match self.open.get(&key) {
                Some(open) if open.is_unsigned() && open.task.verdict.is_none() => {
                    return Some((key, open));
                }
                _ => queue.pop_front(),
            };
        }
    }

    /// Splits off each payment's exact amount, so that no payee's receipt shows the change. The
    /// payments follow the split at once, and the head saves them all in one round.
    fn pay(&mut self, index: usize, coins: &[Coin], sum: u64, batch: Vec<(IdHash, Output)>) {
        let (mut outputs, change) = (Vec::new(), amount_of(coins) - sum);
        for (key, output) in &batch {
            outputs.extend(self.split(index, output.amount, &[Some(Memo::earmark(*key, output))]));
        }
        if change > 0 {
            let pieces = self.accounts[index].purse.pieces(change, sum) as usize;
            outputs.extend(self.split(index, change, &vec![None; pieces]));
        }
        let (split, made_by) = self.launch(index, coins, outputs, None);
        for (at, (key, output)) in batch.into_iter().enumerate() {
            let coin = Coin { id: EntryId::of_output(made_by, at), amount: output.amount };
            let (flight, _) = self.launch(index, &[coin], vec![output], Some(Pays { key, split }));
            self.open.entry(key).and_modify(|open| open.flight = Some(flight));
        }
    }

    /// False if it cannot be sure yet, or could not write that down.
    fn judge_too_little(&mut self, index: usize, key: IdHash, first_read: u64) -> bool {
        let account = &mut self.accounts[index];
        if !account.feed.has_read(first_read) {
            account.feed.want(first_read);
            return false;
        }
        let has = account.purse.worth();
        if self.role == Role::Command {
            self.decide(key, Err(Refusal::TooLittle { has }));
        } else if self.has_own_entry() {
            self.open.entry(key).and_modify(|open| open.task.verdict = Some(Unpaid::TooLittle));
            self.enqueue(key);
        } else {
            return false;
        }
        true
    }

    /// Writes the oldest verdicts of an account, or of ids with none, with one transfer. False if there
    /// is none, or no free entry.
    fn write_verdicts(&mut self, own: Option<usize>) -> bool {
        let Some(first) = self.verdicts[&own].front() else { return false };
        let arrival = self.open.get(first).map_or(0, |open| open.arrival);
        let has_entries = |index: &usize| {
            !self.accounts[*index].purse.own().is_empty() && self.takes_verdicts(*index)
        };
        // In the id's own account if it can be, where it outlasts the others.
        let places = match own.filter(has_entries) {
            Some(own) => own..own + 1,
            None => 0..self.signers.len(),
        };
        // A stream of verdicts must not keep an earlier payment from gathering its entries.
        let free = |index: usize| {
            let earlier = self.gathering(index).is_some_and(|open| open.arrival < arrival);
            Some((index, self.accounts[index].purse.largest().next().filter(|_| !earlier)?))
        };
        let Some((index, coin)) = places.filter(has_entries).find_map(free) else { return false };
        let (mut keys, mut memos) = (Vec::new(), Vec::new());
        while (keys.len() as u64) < coin.amount.min(MAX_PIECES)
            && let Some(key) = self.verdicts.get_mut(&own).and_then(VecDeque::pop_front)
        {
            let open = self.open.get(&key).filter(|it| it.is_unsigned() && !keys.contains(&key));
            if let Some(why) = open.and_then(|open| self.verdict_on(&open.task)) {
                keys.push(key);
                memos.push(Some(Memo::unpaid(key, why)));
            }
        }
        if !keys.is_empty() {
            let outputs = self.split(index, coin.amount, &memos);
            let (flight, _) = self.launch(index, &[coin], outputs, None);
            for key in keys {
                self.open.entry(key).and_modify(|open| open.flight = Some(flight));
            }
        }
        true
    }

    /// Signs a cancellation of a payment that is on its way. With the same inputs and interval,
    /// whatever else kills the one kills the other.
    pub(super) fn race(&mut self, number: u64, key: IdHash) {
        let flight = self.flights.get(number).expect("a pending id's flight is open");
        let (index, body) = (flight.account, flight.first.transfer.body.clone());
        let all = body.outputs.iter().map(|output| output.amount).sum();
        let memo = self.takes_verdicts(index).then_some(Memo::Cancelled(key));
        let outputs = self.split(index, all, &[memo]);
        // With no memo, it can be the same as a payment to the account itself.
        if outputs != body.outputs {
            self.flights.cancel(number, self.sign(index, Body { outputs, ..body }));
        }
    }

    fn move_head_clock(&mut self) {
        if self.early.is_empty() {
            return;
        }
        let free = |(index, it): (usize, &Account)| Some((index, it.purse.largest().next_back()?));
        if self.clock.needs_nudge
            && let Some((index, coin)) = self.accounts.iter().enumerate().find_map(free)
        {
            self.clock.needs_nudge = false;
            self.merge(index, &[coin], None);
        }
        if self.clock.question.begin(self.now_ms) {
            self.effects.questions.push(Question::Clock);
        }
    }

    pub(super) fn on_clock(&mut self, time_ms: u64) {
        let clock = &mut self.clock;
        clock.time_ms = clock.time_ms.max(time_ms);
        let later = self.early.split_off(&(clock.time_ms.saturating_add(1), 0, IdHash([0; 16])));
        let due = std::mem::replace(&mut self.early, later);
        let longer_ms = (2 * clock.pause_ms).clamp(FIRST_NUDGE_PAUSE_MS, LONGEST_NUDGE_PAUSE_MS);
        clock.pause_ms = if due.is_empty() { longer_ms } else { 0 };
        clock.needs_nudge = !self.early.is_empty();
        clock.question.rest_until(if clock.needs_nudge { self.now_ms + clock.pause_ms } else { 0 });
        due.into_iter().for_each(|(.., key)| self.enqueue(key));
    }

    pub(super) fn merge(&mut self, index: usize, coins: &[Coin], memo: Option<Memo>) {
        let outputs = self.split(index, amount_of(coins), &[memo]);
        self.launch(index, coins, outputs, None);
        self.counts.merges += 1;
    }

    /// Returns `amount` to the account, in one even piece for each of `memos`.
    fn split(&mut self, index: usize, amount: u64, memos: &[Option<Memo>]) -> Vec<Output> {
        let (address, count) = (self.accounts[index].address, memos.len() as u64);
        let piece = |(memo, number): (&Option<Memo>, u64)| Output {
            reference: memo.map_or_else(Vec::new, |memo| memo.reference(self.draw())),
            ..Output::new(amount / count + u64::from(number < amount % count), address)
        };
        memos.iter().zip(0..).map(piece).collect()
    }

    /// Returns the flight's number, and its transfer's id.
    pub(super) fn launch(
        &mut self,
        index: usize,
        coins: &[Coin],
        outputs: Vec<Output>,
        pays: Option<Pays>,
    ) -> (u64, TransferId) {
        assert!(pays.is_none() || matches!(self.phase, Phase::Paying), "paying before catching up");
        let status = self.status.expect("a sweep waits for the head's status");
        let body = Body {
            valid_from: Some(status.valid_from),
            valid_until: Some(status.valid_until),
            ..Body::new(coins.iter().map(|coin| coin.id).collect(), outputs)
        };
        let signed = self.sign(index, body);
        if pays.is_some() && self.role == Role::Command {
            self.effects.signed.push(signed.transfer.clone());
        }
        let account = &mut self.accounts[index];
        account.purse.reserve(coins, &signed.change(account.address));
        let id = signed.id;
        (self.flights.launch(index, signed, pays), id)
    }

    fn sign(&self, index: usize, body: Body) -> Signed {
        let id = body.id();
        let witnesses = vec![Witness::new(&self.signers[index].key, id)];
        Signed { id, transfer: Transfer { body, witnesses } }
    }

    pub(super) fn on_answer(&mut self, tag: u64, answer: Answer) -> io::Result<()> {
        let Some(account) = self.flights.get(tag / 2).map(|flight| flight.account) else {
            return Ok(());
        };
        match answer {
            Answer::Saved { snapshot } => self.on_saved(tag, snapshot)?,
            Answer::Rejected(Rejection::Spent { by }) if self.flights.lose_to(tag, &by) => {}
            Answer::Rejected(Rejection::Spent { .. }) => self.on_conflict(account),
            Answer::Rejected(_) => self.start_again(),
            // A listing may have made the entry up.
            Answer::Refused(Refused::Invalid(Invalid::InputMissing))
                if matches!(self.phase, Phase::Sweeping) =>
            {
                self.start_again()
            }
            // It was signed on a member's word for the head's height, or for its entries.
            _ if self.flights.stays_invalid(tag, answer, self.now_ms) => self.start_again(),
            // The feed will show it if it is saved, or if an input went elsewhere.
            _ => self.flights.delay(tag, answer, self.now_ms),
        }
        Ok(())
    }

    pub(super) fn on_saved(&mut self, tag: u64, snapshot: u64) -> io::Result<()> {
        let Some((flight, cancellation)) = self.flights.land(tag) else { return Ok(()) };
        self.attempts.newest_saved = self.attempts.newest_saved.max(snapshot);
        // The bookmark's earmarks stay as of its cursor.
        let mut earmarks = Earmarks::default();
        if let Some(Pays { key, split }) = flight.pays {
            // Its answer may be lost, or late.
            self.on_saved(2 * split, snapshot)?;
            let body = &flight.first.transfer.body;
            earmarks.insert(body.inputs[0], key, &body.outputs[0]);
        }
        let account = &mut self.accounts[flight.account];
        let (from, saved) = (account.address, cancellation.as_ref().unwrap_or(&flight.first));
        let Body { inputs, outputs, .. } = &saved.transfer.body;
        account.purse.exchange(inputs, &flight.first.change(from), &saved.change(from));
        account.feed.expect(saved.id, snapshot);
        for (key, record) in
            earmarks.read(Spend { from, transfer: saved.id, snapshot, inputs, outputs })
        {
            self.end(key, record, true)?;
        }
        // A cancellation with no memo has won, and the verdict is yet to be written.
        if let Some(Pays { key, .. }) = flight.pays
            && let Some(open) = self.open.get_mut(&key).filter(|_| cancellation.is_some())
        {
            open.flight = None;
            self.enqueue(key);
        }
        if self.clock.pause_ms <= FIRST_NUDGE_PAUSE_MS {
            // The head's time has moved, and there is no sign yet that it lags.
            self.clock.question.due_ms = 0;
        }
        Ok(())
    }
}

/// All the entries of a head add up to less than the main ledger holds, which fits.
fn amount_of(coins: &[Coin]) -> u64 {
    total(coins).try_into().expect("an account's entries add up to more than 64 bits hold")
}
