//! The two hashes by which a header names what its round applied.
//!
//! In a long round, other threads work them out while the state's own trees are hashed. See `journal/decisions/a-leaner-executor.md`.

use borsh::BorshSerialize;
use headwater_format::{Debit, Hash, HeadEvent, Header, TransferId, Witness, record_hash_of};

use crate::errand::Errand;

const LONG_ROUND_TRANSFERS: usize = 1_500;
const USUAL_WITNESS_BYTES: usize = 4 + size_of::<Witness>();

/// What a round has applied, copied while each transfer is in the cache.
pub struct Applied {
    ids: Vec<Hash>,
    witnesses: Vec<u8>,
    pub debits: Vec<(u32, Debit)>,
}

impl Applied {
    pub fn with_capacity(transfers: usize) -> Self {
        Self {
            ids: Vec::with_capacity(transfers),
            witnesses: Vec::with_capacity(transfers * USUAL_WITNESS_BYTES),
            debits: Vec::with_capacity(transfers),
        }
    }

    pub fn push(&mut self, id: TransferId, witnesses: &[Witness]) {
        self.ids.push(Hash(id.0));
        witnesses.serialize(&mut self.witnesses).expect("writing to a Vec cannot fail");
    }

    /// Begins both hashes.
    pub fn hash(self, header: &Header, events: &[HeadEvent]) -> Hashing {
        let (Self { ids, witnesses, debits }, header, events) =
            (self, header.clone(), events.to_vec());
        let is_long = ids.len() >= LONG_ROUND_TRANSFERS;
        Hashing {
            root: Errand::new(is_long, move || header.root_over(ids)),
            record: Errand::new(is_long, move || {
                (record_hash_of(&events, &debits, &witnesses), debits)
            }),
        }
    }
}

pub struct Hashing {
    root: Errand<Hash>,
    record: Errand<(Hash, Vec<(u32, Debit)>)>,
}

impl Hashing {
    /// Puts both hashes in the header, and gives the debits back.
    pub fn name_in(self, header: &mut Header) -> Vec<(u32, Debit)> {
        let (record, debits) = self.record.finish();
        header.set_roots(self.root.finish(), record);
        debits
    }
}
