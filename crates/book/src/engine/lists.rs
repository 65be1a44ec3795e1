//! Gathering bulk withdrawals into lists, each of which takes one of the head's few unpaid places.
//!
//! The ledger hears of withdrawals once a block, so waiting for the next one costs a list little.

use std::ops::Bound::{Excluded, Unbounded};

use headwater_format::limits::MAX_LISTED;
use headwater_format::{Body, EntryId};
use headwater_mutants::{assert_rule, mutant};

use super::Engine;
use super::lines::Line;
use super::splits::Gathered;
use crate::flights::Purpose;
use crate::*;

/// For a ledger whose blocks do not come by themselves.
const LONGEST_WAIT_MS: u64 = 30_000;

impl<R: Rows> Engine<R> {
    pub(super) fn link_lists(&mut self) {
        let is_overdue = self.now_ms >= self.lines.lists_due_ms;
        let mut from = Unbounded;
        while self.withdrawal_room().min(self.flights.room()) > 0
            && let Some((&(pocket, _), first)) = self.lines.lists.range((from, Unbounded)).next()
        {
            let waiting = self.lines.lists.range((pocket, 0)..=(pocket, u64::MAX));
            let keys: Vec<_> = waiting.map(|it| *it.1).take(MAX_LISTED).collect();
            let has_waited = self.open[first].line != Line::List(self.height());
            let is_due = keys.len() == MAX_LISTED || has_waited || is_overdue || self.is_command;
            if !(is_due && self.purse(pocket).is_listed && self.link_list(pocket, keys)) {
                self.want_listing(pocket, 0);
                from = Excluded((pocket, u64::MAX));
            }
        }
        if is_overdue || self.lines.lists.is_empty() {
            self.lines.lists_due_ms = self.now_ms + LONGEST_WAIT_MS;
        }
    }

    /// Takes each of these out of the line. False if they stay, as merges must be saved first.
    fn link_list(&mut self, pocket: Pocket, waiting: Vec<IdHash>) -> bool {
        let has = u64::try_from(self.purse(pocket).worth()).unwrap_or(u64::MAX);
        let (mut keys, mut outputs, mut sum, mut valid_until) = (Vec::new(), Vec::new(), 0, None);
        for key in waiting {
            let task = &self.open[&key].task;
            assert_rule(
                self.doubt(task.created_at_ms).is_none(),
                "no id is paid that may have ended",
            );
            let output = &task.order.as_ref().expect("only orders are listed").output;
            if output.amount > has - sum || !self.has_key_of(pocket.address) {
                self.enqueue(key);
            } else {
                valid_until = valid_until.into_iter().chain(task.valid_until).min();
                sum += output.amount;
                keys.push(key);
                outputs.push(output.clone());
            }
        }
        let gathered = match keys[..] {
            [] => return true,
            [only] => return self.split_and_pay(pocket, vec![(only, sum)], sum),
            _ => self.gather(pocket, sum, 1),
        };
        match gathered {
            Gathered::NotYet => return false,
            Gathered::Stuck => keys.into_iter().for_each(|it| self.set_aside(it, true)),
            Gathered::Enough => {
                let coin = self.purse(pocket).exactly(sum).unwrap_or_else(|| {
                    let split = self.split(pocket, keys.clone(), vec![sum]);
                    Coin { id: EntryId::of_output(split, 0), amount: sum }
                });
                let body =
                    self.link(pocket.address, Note::listing(&keys), (None, &[coin]), outputs);
                let valid_until = valid_until.filter(|_| !mutant("wallet-lists-late"));
                keys.iter().for_each(|key| self.note_signed(*key));
                self.launch(pocket, &[coin], Body { valid_until, ..body }, Purpose::Lists(keys));
            }
        }
        true
    }
}
