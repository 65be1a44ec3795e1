//! Writes what a batch has done to the entries, on all threads.
//!
//! Each takes the lists of some accounts, in the order of the rounds, or some shards of the index.

use headwater_format::EntryId;
use prefetch_index::prefetch_index;

use super::{Batch, Book, FAR_AHEAD};
use crate::in_order::map_all;
use crate::index::{GROUPS, Group};
use crate::records::{AccountRecord, Charge, EntryRecord, NO_SLOT, Record};
use crate::shared::{Slots, prefetch};
use crate::slab::gather;

/// So many accounts in a row are in one group, as neighbours share cache lines.
const NEIGHBOURS: usize = 8;
/// The memory of a group's share of so many changes is requested together.
const SEARCHED: usize = 1024;

#[derive(Clone, Copy)]
pub struct Change {
    pub hash: u64,
    pub slot: u32,
    pub account: u32,
    /// Its place among the batch's outputs. `NO_SLOT` if it is spent.
    pub output: u32,
    pub charge_or_mark: u32,
}

/// In one row. A list for each group would have the rounds' thread wait for every cache line.
#[derive(Default)]
pub struct Changes {
    all: Vec<Change>,
    /// Of each: its account's, and its shard's.
    groups: Vec<[u8; 2]>,
}

impl Changes {
    #[inline]
    pub fn push(&mut self, change: Change) {
        let of_account = change.account as usize / NEIGHBOURS % GROUPS;
        self.groups.push([of_account as u8, Group::of(change.hash) as u8]);
        self.all.push(change);
        prefetch_index(&self.all, self.all.len() + FAR_AHEAD);
    }

    /// Those of one group, of the first `kind` or the second.
    fn in_turns(&self, kind: usize, group: usize, mut make: impl FnMut(&[Change])) {
        for (all, groups) in self.all.chunks(SEARCHED).zip(self.groups.chunks(SEARCHED)) {
            let (mut places, mut count) = ([0; SEARCHED], 0);
            // This has no branch to mispredict.
            for (place, of) in (0u16..).zip(groups) {
                places[count % SEARCHED] = place;
                count += usize::from(of[kind] == group as u8);
            }
            make(&gather(places[..count].iter().map(|&place| all[usize::from(place)])));
        }
    }
}

enum Task<'a> {
    Lists(usize),
    Index(usize, Group<'a>),
}

struct Writer<'a> {
    entries: &'a Slots<EntryRecord>,
    accounts: &'a Slots<AccountRecord>,
    made: &'a [(EntryId, u64)],
    after: u64,
}

impl Book {
    pub fn end_batch(&mut self, threads: usize) {
        let Batch { made, after, sought, own, spent, gains, changes, .. } = &mut self.batch;
        let (entries, accounts) = (&self.entries.slots, &self.accounts.slots);
        let writer = Writer { entries, accounts, made, after: *after };
        let shards = self.entries.index.groups().zip(0..).map(|(it, group)| Task::Index(group, it));
        map_all(threads, (0..GROUPS).map(Task::Lists).chain(shards), |task| match task {
            Task::Lists(group) => changes.in_turns(0, group, |some| writer.write(some)),
            Task::Index(group, mut shards) => changes.in_turns(1, group, |some| {
                some.iter().for_each(|it| shards.prefetch(it.hash));
                some.iter().for_each(|it| shards.change(it.hash, it.slot, it.output != NO_SLOT));
            }),
        });
        changes.all.clear();
        changes.groups.clear();
        sought.0.clear();
        spent.0.clear();
        gains.clear();
        own.clear();
        self.entries.end_batch();
        self.accounts.end_batch();
    }
}

impl Writer<'_> {
    fn write(&self, changes: &[Change]) {
        let Self { entries, accounts, made, after } = *self;
        for change in changes {
            entries[change.slot].prefetch();
            accounts[change.account].prefetch();
            if let Some((id, amount)) = made.get(change.output as usize) {
                prefetch(id);
                prefetch(amount);
            }
        }
        for change in changes {
            let link = entries[change.slot].link();
            let neighbours = match change.output {
                NO_SLOT => [link.previous.get(), link.next.get()],
                _ => [accounts[change.account].entries.last.get(), NO_SLOT],
            };
            neighbours.into_iter().filter_map(|it| entries.get(it)).for_each(prefetch);
        }
        for &Change { slot, account, output, charge_or_mark, .. } in changes {
            let AccountRecord { entries: list, balance, .. } = &accounts[account];
            match made.get(output as usize) {
                Some(&(EntryId(ref id), amount)) => {
                    let entry = entries.append(list, slot, after + 1 + u64::from(output));
                    entry.fill(id, amount, account, Charge(charge_or_mark));
                    balance.add(amount);
                }
                None => {
                    balance.add(entries[slot].amount.get().wrapping_neg());
                    entries.unlink(list, slot, charge_or_mark);
                }
            }
        }
    }
}
