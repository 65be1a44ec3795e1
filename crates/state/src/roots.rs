//! The two hashes by which a header names what its round applied.
//!
//! Working them out on other threads gained nothing: see `journal/a-leaner-executor.md`.

use borsh::BorshSerialize;
use headwater_format::{Debit, Hash, HeadEvent, Header, TransferId, Witness, record_hash_of};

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

    /// Puts both hashes in the header, and gives the debits back.
    pub fn name_in(self, header: &mut Header, events: &[HeadEvent]) -> Vec<(u32, Debit)> {
        let record = record_hash_of(events, &self.debits, &self.witnesses);
        header.set_roots(header.root_over(self.ids), record);
        self.debits
    }
}
