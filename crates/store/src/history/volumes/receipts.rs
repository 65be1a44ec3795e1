//! While the object store is away, peers' receipts show which old transfers were saved.
//!
//! Nothing but the index can show that one was not.

use std::io;

use headwater_format::{Descent, Hold, Manifest, Receipt, TransferId};
use lru::LruCache;

use crate::{Database, HistoryError};

pub const MOST_WANTED_RECEIPTS: usize = 64;
const KEPT: usize = 32 << 10;

pub struct Receipts {
    wanted: Vec<TransferId>,
    /// The snapshot that saved each.
    proven: LruCache<TransferId, u64>,
}

impl Default for Receipts {
    fn default() -> Self {
        Self { wanted: Vec::new(), proven: LruCache::unbounded() }
    }
}

impl Database {
    /// The snapshot that saved it, by a peer's receipt. If the store is failing, one is now wanted.
    pub(crate) fn receipted(&self, id: TransferId) -> Option<u64> {
        let is_failing = self.history().remote.lock().errands.has_last_failed;
        let Receipts { wanted, proven } = &mut *self.history().volumes.receipts.lock();
        let snapshot = proven.get(&id).copied();
        if snapshot.is_none() && is_failing && wanted.len() < MOST_WANTED_RECEIPTS {
            wanted.push(id);
        }
        snapshot
    }

    /// Ask peers for these, and give their replies to [`Self::take_receipt`].
    pub fn wanted_receipts(&self) -> Vec<TransferId> {
        std::mem::take(&mut self.history().volumes.receipts.lock().wanted)
    }

    /// A false one is ignored.
    pub fn take_receipt(&self, manifest: &Manifest, receipt: &Receipt) {
        let (volumes, snapshot) = (&self.history().volumes, receipt.verify(manifest, None).ok());
        if let Some(snapshot) = snapshot.filter(|it| volumes.with_round(*it).is_some()) {
            let proven = &mut volumes.receipts.lock().proven;
            proven.put(receipt.id, snapshot);
            if proven.len() > KEPT {
                proven.pop_lru();
            }
        }
    }

    /// With a descent if the head has been amended since, as former keys prove nothing.
    pub fn receipt_for_peer(
        &self,
        id: TransferId,
        holds: Vec<Hold>,
    ) -> io::Result<Option<Receipt>> {
        let at = self.saved();
        let Some(mut receipt) = self.receipt(id, at, holds)? else { return Ok(None) };
        let newest = self.certified().map_or(Ok(None), |it| self.certificate(it))?;
        let to = receipt.snapshot.certificate.header.reference();
        if let Some((later, to)) = newest.filter(|it| it.header.edition() > 0).zip(to) {
            let path =
                HistoryError::if_here(self.ancestors((later.number(), to.number), at.saved, None))?;
            receipt.snapshot.descent =
                path.and_then(|it| Descent::new(&later, it, to.number)).map(Box::new);
        }
        Ok(Some(receipt))
    }
}
