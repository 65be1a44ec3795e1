//! The two hashes by which a header names what its round applied.
//!
//! In a long round, other threads work them out while it goes on, and while the state's own trees are
//! hashed. See `journal/decisions/a-leaner-executor.md`.

use std::mem::take;

use borsh::BorshSerialize;
use headwater_format::{
    Debit, Hash, HeadEvent, Header, TransferId, Witness, merkle, record_hash_of,
};

use crate::errand::Errand;

const LONG_ROUND_TRANSFERS: usize = 1_500;
/// A power of two, so that each run of so many ids is a whole subtree.
const RUN_IDS: usize = 2_048;
const USUAL_WITNESS_BYTES: usize = 4 + size_of::<Witness>();

/// What a round has applied, copied while each transfer is in the cache.
pub struct Applied {
    /// The roots of the runs before `ids`.
    runs: Vec<Errand<Hash>>,
    ids: Vec<Hash>,
    witnesses: Vec<u8>,
    pub debits: Vec<(u32, Debit)>,
}

impl Applied {
    pub fn with_capacity(transfers: usize) -> Self {
        Self {
            runs: Vec::new(),
            ids: Vec::with_capacity(transfers.min(RUN_IDS)),
            witnesses: Vec::with_capacity(transfers * USUAL_WITNESS_BYTES),
            debits: Vec::with_capacity(transfers),
        }
    }

    pub fn push(&mut self, header: &Header, id: TransferId, witnesses: &[Witness]) {
        if self.ids.len() == RUN_IDS {
            self.end_run(header, true);
            self.ids.reserve(RUN_IDS);
        }
        self.ids.push(Hash(id.0));
        witnesses.serialize(&mut self.witnesses).expect("writing to a Vec cannot fail");
    }

    fn end_run(&mut self, header: &Header, is_long: bool) {
        let (ids, header) = (take(&mut self.ids), header.clone());
        let first = self.runs.len() * RUN_IDS;
        let root = move || merkle::root(header.transfer_leaves_from(first, ids));
        self.runs.push(Errand::new(is_long, root));
    }

    /// Begins what is left of both hashes.
    pub fn hash(mut self, header: &Header, events: &[HeadEvent]) -> Hashing {
        let is_long = self.runs.len() * RUN_IDS + self.ids.len() >= LONG_ROUND_TRANSFERS;
        let (debits, witnesses) = (take(&mut self.debits), take(&mut self.witnesses));
        let events = events.to_vec();
        let record = move || (record_hash_of(&events, &debits, &witnesses), debits);
        let record = Errand::new(is_long, record);
        self.end_run(header, is_long);
        Hashing { runs: self.runs, record }
    }
}

pub struct Hashing {
    runs: Vec<Errand<Hash>>,
    record: Errand<(Hash, Vec<(u32, Debit)>)>,
}

impl Hashing {
    /// Puts both hashes in the header, and gives the debits back.
    pub fn name_in(self, header: &mut Header) -> Vec<(u32, Debit)> {
        // The last is the likeliest to be left for this thread.
        let mut roots: Vec<_> = self.runs.into_iter().rev().map(Errand::finish).collect();
        roots.reverse();
        let (record, debits) = self.record.finish();
        header.set_roots(merkle::root(roots), record);
        debits
    }
}
