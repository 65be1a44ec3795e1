//! Loads what a group of transfers will touch, before any of them runs.
//!
//! Reaching a record takes a chain of cache misses, and most of them miss the page cache of the
//! processor too. Those overlap only if the requests stand close together, so each pass first works
//! out one link of the chain for the whole group, and then asks for it in one tight loop.

use prefetch_index::prefetch_index;

use super::Book;
use crate::checked::Sound;

impl Book {
    pub fn prefetch<'a>(&self, transfers: impl Iterator<Item = &'a Sound> + Clone) {
        for Sound { transfer, output_ids } in transfers.clone() {
            prefetch_ends(&transfer.body.inputs);
            prefetch_ends(&transfer.body.outputs);
            prefetch_ends(&transfer.witnesses);
            prefetch_ends(output_ids);
        }
        let inputs = transfers.clone().flat_map(|sound| &sound.transfer.body.inputs);
        let inputs = gather(inputs.map(|id| self.hasher.key(&id.0)));
        let made = transfers.clone().flat_map(|sound| &sound.output_ids);
        let made = gather(made.map(|id| self.hasher.key(&id.0)));
        let payees = transfers.flat_map(|sound| &sound.transfer.body.outputs);
        let payees = gather(payees.map(|output| self.hasher.address(&output.address)));
        inputs.iter().chain(&made).for_each(|&hash| self.entries.index.prefetch(hash));
        payees.iter().for_each(|&hash| self.accounts.index.prefetch(hash));

        let inputs = gather(inputs.iter().filter_map(|&hash| self.entries.likely_slot(hash)));
        let payees = gather(payees.iter().filter_map(|&hash| self.accounts.likely_slot(hash)));
        self.entries.slots.prefetch_all(inputs.iter().copied());
        self.accounts.slots.prefetch_all(payees.iter().copied());

        let inputs = inputs.iter().map(|&slot| &self.entries.slots[slot]);
        let payees = payees.iter().map(|&slot| &self.accounts.slots[slot]);
        let neighbours = inputs.clone().flat_map(|entry| [entry.link.previous, entry.link.next]);
        self.entries.slots.prefetch_all(neighbours.chain(payees.clone().map(|it| it.entries.last)));
        self.accounts.slots.prefetch_all(inputs.map(|entry| entry.account));
        self.owners.slots.prefetch_all(payees.map(|account| account.owner));
    }
}

fn gather<T>(items: impl Iterator<Item = T>) -> Vec<T> {
    let mut all = Vec::with_capacity(256);
    items.for_each(|item| all.push(item));
    all
}

fn prefetch_ends<T>(values: &[T]) {
    prefetch_index(values, 0);
    prefetch_index(values, 1);
}
