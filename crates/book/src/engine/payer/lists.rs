//! Giving the head's few places for unpaid withdrawals to those whose turn it is. Bulk ones are
//! gathered into lists, each of which takes one place.
//!
//! The ledger hears of withdrawals once a block, so waiting for the next one costs a list little.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};

use headwater_format::Body;
use headwater_format::limits::MAX_LISTED;
use headwater_mutants::{assert_rule, mutant};

use super::lines::Line;
use super::splits::Gathered;
use crate::engine::Engine;
use crate::flights::Purpose;
use crate::*;

/// For a ledger whose blocks do not come by themselves.
const LONGEST_WAIT_MS: u64 = 30_000;

type ForOnePlace = (Pocket, Vec<IdHash>);
/// A turn in the rota, and an arrival.
type Rank = (u64, u64);

impl<R: Rows> Engine<R> {
    /// The head takes the first ones that it has places for, so they are signed in turn.
    pub(super) fn link_withdrawals(&mut self) {
        self.close_gaps_in_rota();
        let is_overdue = self.payer.now_ms >= self.payer.lines.lists_due_ms;
        let mut line = self.withdrawals_that_are_due(is_overdue);
        while self.payer.withdrawal_room().min(self.payer.flights.room()) > 0
            && let Some((_, (pocket, keys))) = line.pop_first()
        {
            let is_list = self.payer.open[&keys[0]].task.is_bulk;
            if !self.payer.purse(pocket).is_listed {
                line.values().for_each(|it| self.payer.want_listing(it.0, 0));
                return self.payer.want_listing(pocket, 0);
            } else if self.link_list(pocket, keys) && is_list {
                line.extend(self.list_if_due(pocket, is_overdue));
            }
        }
        if is_overdue || self.payer.lines.lists.is_empty() {
            self.payer.lines.lists_due_ms = self.payer.now_ms + LONGEST_WAIT_MS;
        }
    }

    fn withdrawals_that_are_due(&self, is_overdue: bool) -> BTreeMap<Rank, ForOnePlace> {
        let (room, mut from) = (self.payer.withdrawal_room(), Unbounded);
        let single = |(rank, key): (&Rank, &IdHash)| {
            Some((*rank, (self.payer.open[key].pocket?, vec![*key])))
        };
        let mut line: BTreeMap<_, _> =
            self.payer.lines.withdrawals.iter().take(room).filter_map(single).collect();
        while room > 0
            && let Some((&(pocket, _), _)) = self.payer.lines.lists.range((from, Unbounded)).next()
        {
            line.extend(self.list_if_due(pocket, is_overdue));
            from = Excluded((pocket, u64::MAX));
        }
        line
    }

    /// The pocket's next list, with the rank of its first order.
    fn list_if_due(&self, pocket: Pocket, is_overdue: bool) -> Option<(Rank, ForOnePlace)> {
        let waiting = self.payer.lines.lists.range((pocket, 0)..=(pocket, u64::MAX));
        let keys: Vec<_> = waiting.map(|it| *it.1).take(MAX_LISTED).collect();
        let first = &self.payer.open[keys.first()?];
        let has_waited = first.line != Line::List(self.reader.height()) || first.was_signed;
        let is_due = keys.len() == MAX_LISTED || has_waited || is_overdue || self.reader.is_command;
        let turn = first.turn + (u64::from(mutant("wallet-lets-lists-go-last")) << 63);
        is_due.then_some(((turn, first.arrival), (pocket, keys)))
    }

    /// Takes each of these out of the line. False if they stay, as merges must be saved first.
    fn link_list(&mut self, pocket: Pocket, waiting: Vec<IdHash>) -> bool {
        let has = u64::try_from(self.payer.purse(pocket).worth()).unwrap_or(u64::MAX);
        let (mut keys, mut outputs, mut sum, mut valid_until) = (Vec::new(), Vec::new(), 0, None);
        let mut batched = 0;
        for key in waiting {
            if self.is_batch_covered(key, pocket) != Some(true) {
                self.enqueue(key);
                continue;
            }
            let task = &self.payer.open[&key].task;
            assert_rule(
                self.reader.doubt(task.created_at_ms).is_none(),
                "no id is paid that may have ended",
            );
            let output = &task.order.as_ref().expect("only orders are listed").output;
            let kept = self.payer.lines.purses[pocket].kept_from(task).saturating_sub(batched);
            if kept + u128::from(output.amount) > u128::from(has - sum)
                || !self.has_keys_for(task, pocket)
            {
                self.enqueue(key);
            } else {
                valid_until = valid_until.into_iter().chain(task.valid_until).min();
                sum += output.amount;
                batched += task.batch.map_or(0, |_| u128::from(output.amount));
                keys.push(key);
                outputs.push(output.clone());
            }
        }
        let gathered = match keys[..] {
            [] => return true,
            [only] => return self.pay_one(only, pocket, sum),
            _ => self.gather(pocket, sum, 1),
        };
        match gathered {
            Gathered::NotYet => return false,
            Gathered::Stuck => keys.into_iter().for_each(|it| self.set_aside(it, true)),
            Gathered::Enough => {
                let coin = self
                    .payer
                    .purse(pocket)
                    .exactly(sum)
                    .unwrap_or_else(|| self.split(pocket, &keys, &[sum])[0]);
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
