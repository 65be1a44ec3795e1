//! The short path of a plain payment, and the lone orders that take it ahead of a backlog.

use std::io;

use headwater_mutants::mutant;

use super::Payer;
use super::lines::Line;
use crate::engine::Engine;
use crate::flights::{Flight, Purpose};
use crate::*;

/// No more wait to go ahead. The rest take their turn, as so many are a backlog themselves.
const MOST_LONE: usize = 512;

impl Payer {
    /// It has just joined its purse's queue.
    pub(super) fn note_lone(&mut self, key: IdHash) {
        let on_their_way = self.flights.all().len();
        self.flights.window.note_lone_order(self.now_ms, on_their_way);
        if self.lines.lone.len() < MOST_LONE {
            self.lines.lone.push_back(key);
        }
    }
}

impl<R: Rows> Engine<R> {
    /// Pays an order of the purse's queue, wherever it is there, if nothing about it needs weighing:
    /// it is no withdrawal, ends no offer, is of no whole batch, and leaves every other order its money.
    pub(super) fn pay_if_plain(&mut self, key: IdHash, pocket: Pocket) -> bool {
        let (task, purse) = (&self.payer.open[&key].task, &self.payer.lines.purses[pocket]);
        let Some(Order { output, takes: None, .. }) = &task.order else { return false };
        let has = if purse.promised > 0 { purse.proven().0 } else { purse.worth() };
        let needed =
            if mutant("wallet-lets-a-lone-order-take-others-money") { 0 } else { purse.owed };
        let (amount, is_sound) = (output.amount, purse.is_listed && purse.blames.is_empty());
        let is_plain = task.batch.is_none() && !output.to_main_ledger && amount > 0;
        if !(is_plain
            && is_sound
            && has >= needed.max(amount.into())
            && self.reader.has_key_of(pocket.address))
        {
            return false;
        }
        if self.pay_one(key, pocket, amount) {
            self.tidy(pocket);
        }
        true
    }

    /// False if it stays where it is, as merges must be saved first.
    pub(super) fn pay_one(&mut self, key: IdHash, pocket: Pocket, amount: u64) -> bool {
        match self.payer.purse(pocket).exactly(amount) {
            Some(coin) => self.link_payment(key, pocket, Some(coin)),
            None => return self.split_and_pay(pocket, &[(key, amount)], amount),
        }
        true
    }

    /// Ends the order of a payment that is saved, unless something about it needs weighing. It then
    /// does just what reading that link would, with no need to decode it.
    pub(super) fn land_plainly(
        &mut self,
        book: Source,
        flight: &Flight,
        snapshot: u64,
    ) -> io::Result<bool> {
        let Purpose::Ends(key) = flight.purpose else { return Ok(false) };
        let is_as_ordered = self.payer.open.get(&key).is_some_and(|open| {
            let order = open.task.order.as_ref().filter(|_| open.task.batch.is_none());
            open.line == Line::Signed && order.is_some_and(|it| it.from == flight.from)
        });
        if !is_as_ordered
            || !self.reader.is_beyond_doubt(key, flight.id)?
            || mutant("wallet-takes-no-short-path")
        {
            return Ok(false);
        }
        self.payer.tokens.note_id(key);
        let open = self.payer.forget(key).expect("it is pending");
        self.payer.lines.rota.note_paid(&open.task, open.turn);
        let Task { id, order, arrived_ms, .. } = open.task;
        let report = self.reader.end_beyond_doubt(book, (key, id, order), flight.id, snapshot);
        self.payer.counts.saved += 1;
        self.payer.effects.ended_arrivals_ms.extend(arrived_ms);
        self.payer.effects.decided.push((key, Ok(report)));
        Ok(true)
    }

    /// With no backlog they take their turn, in which they can share a split.
    pub(super) fn pay_lone_orders(&mut self) {
        let mut lone = std::mem::take(&mut self.payer.lines.lone);
        if self.payer.lines.has_backlog && !mutant("wallet-lets-no-order-go-ahead") {
            lone.retain(|key| self.go_ahead(*key));
            lone.append(&mut self.payer.lines.lone);
            self.payer.lines.lone = lone;
        }
    }

    /// True if it is to try again.
    fn go_ahead(&mut self, key: IdHash) -> bool {
        let open = self.payer.open.get(&key).filter(|it| it.line == Line::Purse);
        let Some(pocket) = open.and_then(|it| it.pocket) else { return false };
        if !self.payer.purse(pocket).is_listed && self.reader.has_key_of(pocket.address) {
            self.payer.ask_for_listing_now(pocket);
            return true;
        } else if !self.payer.flights.has_room_ahead() {
            return true;
        }
        let before = self.payer.flights.next_number();
        let is_only = self.payer.purse(pocket).queue.len() == 1;
        match is_only {
            true => self.pay_from(pocket),
            false => _ = self.pay_if_plain(key, pocket),
        }
        self.payer.flights.note_ahead(before);
        false
    }
}
