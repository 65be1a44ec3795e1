//! Loads what logged transfers will touch, while those before them run.
//!
//! Reaching a record takes a chain of cache misses. Each step here takes three groups of chains one link
//! further, so no load is waited for. As in [`super::prefetch`], a step's requests are made together.

use headwater_format::{EntryId, HeadEntry};

use super::Book;
use super::finder::Found;
use crate::records::{NO_SLOT, Record};
use crate::shared::{Requests, Slots};

const GROUP: usize = 32;
const LINKS: usize = 3;

/// For one run of transfers.
pub struct Lookahead<'a> {
    inputs: Ahead<'a, Found>,
    outputs: Ahead<'a, (EntryId, HeadEntry)>,
    /// What the chains of the last two groups have come to.
    spent: [u32; GROUP],
    payers: [u32; GROUP],
    addresses: [u64; GROUP],
    payees: [u32; GROUP],
    wanted: Requests,
}

struct Ahead<'a, T> {
    /// Those whose chains have not begun.
    rest: &'a [T],
    /// How many of the others have yet to run.
    lead: usize,
}

impl<'a, T> Ahead<'a, T> {
    /// The next group, unless so many can run already.
    #[inline]
    fn next_for(&mut self, count: usize, wanted: &mut Requests) -> Option<&'a [T]> {
        if self.lead >= count + LINKS * GROUP {
            self.lead -= count;
            return None;
        }
        self.lead += GROUP;
        let group = self.rest.split_off(..self.rest.len().min(GROUP));
        // Another core has written them.
        wanted.add_all(&self.rest[..self.rest.len().min(GROUP)]);
        group
    }
}

impl<'a> Lookahead<'a> {
    pub fn new(inputs: &'a [Found], outputs: &'a [(EntryId, HeadEntry)]) -> Self {
        let (inputs, outputs) = (Ahead { rest: inputs, lead: 0 }, Ahead { rest: outputs, lead: 0 });
        let ([spent, payers, payees], addresses) = ([[NO_SLOT; GROUP]; 3], [0; GROUP]);
        Self { inputs, outputs, spent, payers, addresses, payees, wanted: Requests::default() }
    }

    /// Call before each transfer runs, with how many entries it spends and makes.
    #[inline]
    pub fn pass(&mut self, book: &Book, inputs: usize, outputs: usize) {
        while let Some(group) = self.inputs.next_for(inputs, &mut self.wanted) {
            self.near_inputs(book, group);
        }
        while let Some(group) = self.outputs.next_for(outputs, &mut self.wanted) {
            self.near_outputs(book, group);
        }
    }

    fn near_inputs(&mut self, book: &Book, group: &[Found]) {
        let (Book { entries, accounts, owners, .. }, wanted) = (book, &mut self.wanted);
        for account in self.payers.iter().filter_map(|&it| accounts.slots.get(it)) {
            want(wanted, &owners.slots, account.parent());
        }
        for (&slot, payer) in self.spent.iter().zip(&mut self.payers) {
            let Some(entry) = entries.slots.get(slot) else { continue };
            *payer = entry.parent();
            want(wanted, &accounts.slots, *payer);
            want(wanted, &entries.slots, entry.link.previous.get());
            want(wanted, &entries.slots, entry.link.next.get());
        }
        for (&found, slot) in group.iter().zip(&mut self.spent) {
            *slot = book.slot_number(found);
            want(wanted, &entries.slots, *slot);
        }
        wanted.make();
    }

    fn near_outputs(&mut self, book: &Book, group: &[(EntryId, HeadEntry)]) {
        let (Book { entries, accounts, owners, .. }, wanted) = (book, &mut self.wanted);
        for account in self.payees.iter().filter_map(|&it| accounts.slots.get(it)) {
            want(wanted, &entries.slots, account.entries.last.get());
            want(wanted, &owners.slots, account.parent());
        }
        for (&hash, slot) in self.addresses.iter().zip(&mut self.payees) {
            *slot = accounts.index.likely(hash, wanted);
            want(wanted, &accounts.slots, *slot);
        }
        for ((_, HeadEntry { entry, .. }), hash) in group.iter().zip(&mut self.addresses) {
            *hash = book.hasher.address(&entry.address, entry.asset.0);
            accounts.index.want(*hash, wanted);
        }
        entries.cold_slots().skip(GROUP).take(GROUP).for_each(|it| wanted.add(it));
        wanted.make();
    }
}

#[inline(always)]
fn want<T: Record>(wanted: &mut Requests, slots: &Slots<T>, slot: u32) {
    slots.get(slot).inspect(|it| wanted.add(*it));
}
