//! Looks up a batch's inputs and payees, on all threads, while nothing changes.

use std::mem::take;

use headwater_format::{EntryId, HeadEntry};

use super::{Batch, Book, FEW_ENTRIES, Home, Input, Output, SOUGHT_BITS};
use crate::in_order::map_all;
use crate::records::{NO_SLOT, Record};
use crate::shared::prefetch;
use crate::slab::gather;

/// A thread takes so many at a time.
const TASK_ENTRIES: usize = 8192;
/// The memory of so many is requested together; see [`crate::book::prefetch`].
const GROUP_ENTRIES: usize = 128;

/// What some transfers in a row spend, and what they make.
pub type Listed<'a> = (&'a [EntryId], &'a [(EntryId, HeadEntry)]);

enum Task<'a> {
    Inputs(&'a [EntryId], &'a mut [Input]),
    Outputs(&'a [(EntryId, HeadEntry)], &'a mut [Output], &'a mut [(EntryId, u64)]),
}

fn next<'a, T>(rest: &mut &'a mut [T], count: usize) -> &'a mut [T] {
    rest.split_off_mut(..count).expect("each has its place")
}

impl Book {
    /// Until [`Self::end_batch`], exactly these entries must be made, and nothing can be read of any other.
    pub fn begin_batch(&mut self, threads: usize, listed: &[Listed]) {
        let mut batch = take(&mut self.batch);
        let Batch { inputs, outputs, made, .. } = &mut batch;
        inputs.resize(listed.iter().map(|it| it.0.len()).sum(), Input::default());
        outputs.resize(listed.iter().map(|it| it.1.len()).sum(), Output::default());
        made.resize(outputs.len(), <_>::default());
        let (mut inputs, mut outputs, mut made) =
            (&mut inputs[..], &mut outputs[..], &mut made[..]);
        let mut tasks = Vec::new();
        for (spent, new) in listed {
            for ids in spent.chunks(TASK_ENTRIES) {
                tasks.push(Task::Inputs(ids, next(&mut inputs, ids.len())));
            }
            for new in new.chunks(TASK_ENTRIES) {
                let count = new.len();
                tasks.push(Task::Outputs(new, next(&mut outputs, count), next(&mut made, count)));
            }
        }
        let lacking = map_all(threads, tasks.into_iter(), |task| self.look_up(task));
        lacking.into_iter().flatten().for_each(|hash| batch.sought.set(hash % SOUGHT_BITS));
        (batch.next_output, batch.after) = (0, self.entries.last_sequence());
        self.batch = batch;
        self.entries.begin_batch();
        self.accounts.begin_batch();
    }

    /// Returns the hashes of the inputs that the book lacks.
    fn look_up(&self, task: Task) -> Vec<u64> {
        match task {
            Task::Inputs(ids, inputs) => {
                let groups = ids.chunks(GROUP_ENTRIES).zip(inputs.chunks_mut(GROUP_ENTRIES));
                groups.for_each(|(ids, inputs)| self.look_up_inputs(ids, inputs));
                inputs.iter().filter(|it| it.slot == NO_SLOT).map(|it| it.hash).collect()
            }
            Task::Outputs(new, outputs, made) => {
                let places = outputs.chunks_mut(GROUP_ENTRIES).zip(made.chunks_mut(GROUP_ENTRIES));
                for (new, (outputs, made)) in new.chunks(GROUP_ENTRIES).zip(places) {
                    self.look_up_payees(new, outputs);
                    made.iter_mut()
                        .zip(new)
                        .for_each(|(it, new)| *it = (new.0, new.1.entry.amount));
                }
                Vec::new()
            }
        }
    }

    fn look_up_inputs(&self, ids: &[EntryId], inputs: &mut [Input]) {
        let Self { entries, accounts, hasher, .. } = self;
        let hashes = gather(ids.iter().map(|id| hasher.key(&id.0)));
        entries.index.prefetch(&hashes);
        gather(hashes.iter().filter_map(|&it| entries.likely(it))).into_iter().for_each(prefetch);
        for ((id, hash), input) in ids.iter().zip(hashes).zip(&mut *inputs) {
            *input = Input { hash, slot: NO_SLOT, ..Input::default() };
            let Some(slot) = entries.find(hash, |entry| entry.id.is(&id.0)) else { continue };
            let entry = &entries.slots[slot];
            (input.slot, input.home.account) = (slot, entry.account.get());
            (input.amount, input.charge) = (entry.amount.get(), entry.charge.get());
            input.sequence = entry.link.sequence.get();
            accounts.slots[entry.account.get()].prefetch();
        }
        for input in inputs.iter_mut().filter(|it| it.slot != NO_SLOT) {
            let account = &accounts.slots[input.home.account];
            input.home = Home::of(input.home.account, account);
            if input.home.entries <= FEW_ENTRIES {
                input.address_hash = self.address_hash(account);
            }
        }
    }

    fn look_up_payees(&self, new: &[(EntryId, HeadEntry)], outputs: &mut [Output]) {
        let Self { accounts, hasher, .. } = self;
        let hashes =
            gather(new.iter().map(|(_, it)| hasher.address(&it.entry.address, it.entry.asset.0)));
        accounts.index.prefetch(&hashes);
        let likely = gather(hashes.iter().filter_map(|&hash| accounts.likely(hash)));
        likely.iter().for_each(|it| it.prefetch());
        likely.iter().for_each(|it| self.owners.slots[it.parent()].prefetch());
        for (((id, HeadEntry { entry, .. }), hash), output) in new.iter().zip(hashes).zip(outputs) {
            let account = self.find_account_by(hash, &entry.address, entry.asset);
            let home = account.map(|it| Home::of(it, &accounts.slots[it])).unwrap_or_default();
            *output =
                Output { hash: hasher.key(&id.0), address_hash: hash, amount: entry.amount, home };
        }
    }
}
