//! Loads what a group of transfers will touch, before any of them runs.
//!
//! Reaching a record takes a chain of cache misses, and most of them walk the page tables too.
//! Walks overlap only if the requests stand close together, so each pass works out one link of the
//! chain for the whole group, and then asks for it in one tight loop.

use headwater_format::EntryId;

use super::Book;
use crate::checked::{Checked, Sound};
use crate::records::Record;
use crate::slab::gather;

impl Book {
    /// Only what [`Self::slot_of`] and [`Self::entry_in`] read.
    pub fn prefetch_inputs<'a>(&self, ids: impl Iterator<Item = &'a EntryId>) {
        let hashes = gather(ids.map(|id| self.hasher.key(&id.0)));
        self.entries.index.prefetch(&hashes);
        let inputs = load(hashes.iter().filter_map(|&hash| self.entries.likely(hash)));
        let accounts = load(inputs.iter().map(|it| &self.accounts.slots[it.parent()]));
        load(accounts.iter().map(|it| &self.owners.slots[it.parent()]));
    }

    pub fn prefetch(&self, transfers: &[&Checked]) {
        let [mut inputs, mut made, mut payees] =
            [(); 3].map(|()| Vec::with_capacity(2 * transfers.len()));
        for Sound { transfer, output_ids, .. } in transfers.iter().filter_map(|it| it.sound().ok())
        {
            inputs.extend(transfer.body.inputs.iter().map(|id| self.hasher.key(&id.0)));
            for (id, output) in output_ids.iter().zip(transfer.body.outputs.iter()) {
                made.push(self.hasher.key(&id.0));
                payees.push(self.hasher.address(&output.address, output.asset.0));
            }
        }
        self.entries.index.prefetch(&inputs);
        self.entries.index.prefetch(&made);
        self.accounts.index.prefetch(&payees);

        let inputs = load(inputs.iter().filter_map(|&hash| self.entries.likely(hash)));
        let payees = load(payees.iter().filter_map(|&hash| self.accounts.likely(hash)));
        self.entries.index.prefetch_overflows(&made);
        load(self.entries.cold_slots().take(made.len()));

        let payers = load(inputs.iter().map(|it| &self.accounts.slots[it.parent()]));
        let neighbours = inputs.iter().flat_map(|it| [&it.link.previous, &it.link.next]);
        let neighbours = neighbours.chain(payees.iter().map(|it| &it.entries.last));
        load(neighbours.filter_map(|slot| self.entries.slots.get(slot.get())));
        load(payees.iter().chain(&payers).map(|it| &self.owners.slots[it.parent()]));
    }
}

fn load<'a, T: Record>(records: impl Iterator<Item = &'a T>) -> Vec<&'a T> {
    let records = gather(records);
    records.iter().for_each(|it| it.prefetch());
    records
}
