//! Asking members and the main ledger about withdrawals, until each is final.

use std::collections::BTreeMap;
use std::io;

use headwater_format::{Entry, EntryId};
use headwater_mutants::mutant;

use super::Reader;
use crate::payouts::{Places, Slot, Witness};
use crate::*;

const INTERVAL_MS: u64 = 500;

/// A withdrawal, with its place if it is in a list.
type Awaited = (Slot, Option<u8>);

#[derive(Default)]
pub struct Withdrawals {
    due_ms: u64,
    /// What each open place of the memory's slots is to pay.
    awaited: BTreeMap<Awaited, Entry>,
    asked_witness: Option<Witness>,
    asked_entries: Option<Vec<Awaited>>,
    /// The question about a header is from before a break.
    is_outdated: bool,
}

impl<R: Rows> Reader<R> {
    pub(crate) fn follow_payout(&mut self, record: &Record) {
        if let Some((slot, order)) = self.memory.follow_payout(record).zip(record.order.as_ref()) {
            self.withdrawals.awaited.insert((slot, record.place), order.output.entry());
        }
    }

    /// At the start. One of an earlier head is followed again once a caller names it.
    pub(crate) fn resume_payouts(&mut self) -> io::Result<()> {
        for (Slot { head, snapshot, .. }, places) in self.memory.slots.clone() {
            if head == self.head() && places.open() != 0 && !self.is_command {
                let first = Place { snapshot, ..Place::FIRST };
                let records = self.cache.list(first, snapshot, usize::MAX)?;
                records.iter().for_each(|(_, record)| self.follow_payout(record));
            }
        }
        Ok(())
    }

    /// Nothing ties the links that the wallet reads next to those that it has read.
    pub(super) fn note_break(&mut self) {
        if !mutant("wallet-assumes-one-chain") {
            self.memory.note_break();
            self.withdrawals.is_outdated = true;
        }
    }

    /// A command follows its withdrawals by itself.
    pub(crate) fn ask_payouts(&mut self) {
        self.memory.drop_slots_that_headers_cover();
        let is_idle = self.withdrawals.awaited.is_empty() && !self.memory.payouts.are_awaited();
        if is_idle || self.now_ms < self.withdrawals.due_ms {
            return;
        }
        self.withdrawals.due_ms = self.now_ms + INTERVAL_MS;
        let slots = &self.memory.slots;
        self.withdrawals.awaited.retain(|(slot, place), _| {
            slots.get(slot).is_some_and(|it| it.open() & Places::bit(*place) != 0)
        });
        if !self.is_command {
            self.ask_for_header();
            self.ask_for_entries();
        }
    }

    fn ask_for_header(&mut self) {
        if self.memory.payouts.are_awaited() {
            self.want_read_soon();
            let Withdrawals { asked_witness, is_outdated, .. } = &mut self.withdrawals;
            if asked_witness.is_none() {
                (*asked_witness, *is_outdated) = (self.memory.payouts.witness(), false);
                self.questions.extend(asked_witness.map(Witness::question));
            }
        }
    }

    /// A list is paid whole, so one place stands for it until that has an answer.
    fn ask_for_entries(&mut self) {
        if self.withdrawals.asked_entries.is_some() || mutant("wallet-never-asks-the-ledger") {
            return;
        }
        let mut asked = Vec::from_iter(self.withdrawals.awaited.keys().copied());
        // Links that are yet to be read may have another withdrawal under the same number.
        asked.retain(|it| self.has_caught_up() || it.0.head != self.head());
        let is_unanswered = |it: Places| it.open() == it.ordered;
        asked.dedup_by(|next, kept| next.0 == kept.0 && is_unanswered(self.memory.slots[&kept.0]));
        if !asked.is_empty() {
            let id =
                |&(it, place): &Awaited| EntryId::of_listed(it.head, it.number, place.unwrap_or(0));
            self.questions.push(Question::PaidOut(asked.iter().map(id).collect()));
            self.withdrawals.asked_entries = Some(asked);
        }
    }

    pub(crate) fn on_payouts(&mut self, answer: Option<(u64, u64)>) {
        let asked = self.withdrawals.asked_witness.take().filter(|_| !self.withdrawals.is_outdated);
        if let Some((witness, (count, final_below))) = asked.zip(answer) {
            self.memory.payouts.advance(witness, count, final_below);
        }
    }

    /// Two chains may give one number to equal orders. One entry pays only one, so the newest goes first.
    pub(crate) fn on_paid_out(&mut self, entries: Vec<Option<Entry>>) {
        let asked = self.withdrawals.asked_entries.take().unwrap_or_default();
        for ((slot, place), paid) in asked.into_iter().zip(entries).rev() {
            let (bit, slots) = (Places::bit(place), &mut self.memory.slots);
            let later = slots.range(slot..=Slot { snapshot: u64::MAX, ..slot }).skip(1);
            let (open, taken) =
                later.fold((0, 0), |all, it| (all.0 | it.1.open(), all.1 | it.1.paid));
            if let (Some(paid), Some(ordered), Some(places), 0) = (
                paid,
                self.withdrawals.awaited.get(&(slot, place)),
                slots.get_mut(&slot),
                open & bit,
            ) {
                let is_free = taken & bit == 0 || mutant("wallet-counts-a-payout-twice");
                match is_free && (paid.pays_out(ordered) || mutant("wallet-takes-any-payout")) {
                    true => places.paid |= bit,
                    false => places.lost |= bit,
                }
            }
        }
    }
}
