//! The two hashes by which a header names what its round applied. Neither needs the state.

use std::sync::{Arc, LazyLock};

use borsh::BorshSerialize;
use headwater_format::{Debit, Hash, HeadEvent, Header, TransferId, Witness, record_hash_of};

/// From so many transfers on, each hash takes several times as long as starting a thread does.
const HEAVY_TRANSFERS: usize = 1_500;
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

    /// Puts both hashes in the header, and gives the debits back. After a heavy round, other threads
    /// work them out while this one does what it has to `meanwhile`.
    pub fn name_in(
        self,
        header: &mut Header,
        events: &[HeadEvent],
        meanwhile: impl FnOnce(&mut Header),
    ) -> Vec<(u32, Debit)> {
        let Self { ids, witnesses, debits } = self;
        let (is_heavy, debits) = (ids.len() >= HEAVY_TRANSFERS, Arc::new(debits));
        let (begun, events, lent) = (header.clone(), events.to_vec(), debits.clone());
        let record = offer(is_heavy, move || record_hash_of(&events, &lent, &witnesses));
        let root = offer(is_heavy, move || begun.root_over(ids));
        meanwhile(header);
        header.set_roots(root(), record());
        Arc::unwrap_or_clone(debits)
    }
}

/// Gives a way to the result of `work`. If no other thread has begun it by then, as on a busy
/// machine, the caller does it and waits for nobody.
fn offer(is_heavy: bool, work: impl FnOnce() -> Hash + Send + 'static) -> impl FnOnce() -> Hash {
    let result = Arc::new(LazyLock::new(work));
    if is_heavy {
        let result = result.clone();
        _ = std::thread::Builder::new().name("roots".into()).spawn(move || **result);
    }
    move || **result
}
