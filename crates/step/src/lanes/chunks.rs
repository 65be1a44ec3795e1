//! The chunks of every lane, from their announcement or arrival until their round has run.
//!
//! Invariant: bytes that were announced count as checked only if they have the announced hash.

use std::collections::BTreeMap;
use std::sync::Arc;

use headwater_format::limits::MAX_PARCEL_BYTES;
use headwater_format::{Chunk, Hash};
use headwater_state::{Checked, Forgeries};

use crate::checks::{CheckedChunk, ChunkId, Unchecked};
use crate::message::Announced;

/// The most of one sender's bytes that jobs may have at once.
pub(super) const MAX_WEIGHT_UNDER_CHECK: usize = 4 * MAX_PARCEL_BYTES;

/// Bytes plus bookkeeping, so that a flood of tiny transfers meets the same limits as large ones.
pub const fn weight(bytes: usize, transfers: usize) -> usize {
    bytes + 256 * transfers
}

pub(super) fn chunk_weight(chunk: &Chunk) -> usize {
    weight(chunk.byte_len(), chunk.count())
}

/// What members call an announced chunk.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Name {
    pub author: usize,
    pub number: u64,
}

/// An announced chunk whose bytes are not here.
pub(super) struct Awaited {
    id: ChunkId,
    /// The one member besides the author whose bytes are taken for it.
    pub sender: usize,
    /// How late it is. None once its author has been asked for it.
    pub lateness: Option<u32>,
}

/// Bytes from `sender` that were not the announced ones. The chunk is awaited from its author.
pub(super) struct Mismatch {
    pub name: Name,
    pub sender: usize,
}

struct Stored {
    bytes: usize,
    transfers: usize,
    chunk: Option<Chunk>,
    checked: Option<Arc<CheckedChunk>>,
    announced: Option<(Name, Hash)>,
}

/// A chunk that waits for its check, or is being checked. It may have been discarded since.
struct UnderCheck {
    sender: usize,
    weight: usize,
    has_job: bool,
}

#[derive(Clone, Default)]
struct Load {
    under_check: usize,
    /// The share of that which jobs have.
    handed_out: usize,
    /// In its own lane.
    forgeries: Forgeries,
}

#[derive(Default)]
pub(super) struct Chunks {
    stored: BTreeMap<ChunkId, Stored>,
    next_id: ChunkId,
    awaited: BTreeMap<Name, Awaited>,
    under_check: BTreeMap<ChunkId, UnderCheck>,
    /// By the member that sent the bytes.
    loads: Vec<Load>,
    unchecked: Vec<ChunkId>,
    /// Transfers not yet handed out for checking, apart from those that must wait for a job to end.
    unchecked_transfers: usize,
    deferred_transfers: usize,
    /// Transfers in all lanes that are not yet executed.
    backlog: usize,
}

impl Chunks {
    pub fn new(members: usize) -> Self {
        Self { loads: vec![Load::default(); members], ..Self::default() }
    }

    pub fn backlog(&self) -> usize {
        self.backlog
    }

    pub fn check_invariants(&self) {
        assert!(self.backlog >= self.stored.len(), "a chunk has at least one transfer");
        assert!(self.backlog == 0 || !self.stored.is_empty(), "the backlog is of stored chunks");
        assert!(self.awaited.len() <= self.stored.len(), "only stored chunks are awaited");
    }

    pub fn transfers(&self, id: ChunkId) -> usize {
        self.stored[&id].transfers
    }

    pub fn weight(&self, id: ChunkId) -> usize {
        weight(self.stored[&id].bytes, self.transfers(id))
    }

    pub fn checked(&self, id: ChunkId) -> Option<&Arc<CheckedChunk>> {
        self.stored[&id].checked.as_ref()
    }

    pub fn has_bytes(&self, id: ChunkId) -> bool {
        self.stored[&id].chunk.is_some()
    }

    /// The chunk, if it is known to be what its author put in its lane.
    pub fn vouched(&self, id: ChunkId) -> Option<&Chunk> {
        let Stored { chunk, checked, announced, .. } = &self.stored[&id];
        chunk.as_ref().filter(|_| announced.is_none() || checked.is_some())
    }

    pub fn own(&self, id: ChunkId) -> &Chunk {
        self.vouched(id).expect("a member has its own chunks")
    }

    pub fn own_hash(&self, id: ChunkId) -> Hash {
        self.checked(id).map_or_else(|| self.own(id).hash(), |checked| checked.hash)
    }

    pub fn add(
        &mut self,
        sender: usize,
        chunk: Chunk,
        checked: Option<Arc<CheckedChunk>>,
    ) -> ChunkId {
        let (bytes, transfers, needs_check) = (chunk.byte_len(), chunk.count(), checked.is_none());
        let id =
            self.insert(Stored { bytes, transfers, chunk: Some(chunk), checked, announced: None });
        if needs_check {
            self.begin_check(id, sender);
        }
        id
    }

    pub fn announce(&mut self, name: Name, announced: &Announced, sender: usize) -> ChunkId {
        let id = self.insert(Stored {
            bytes: announced.bytes as usize,
            transfers: announced.transfers as usize,
            chunk: None,
            checked: None,
            announced: Some((name, announced.hash)),
        });
        self.awaited.insert(name, Awaited { id, sender, lateness: Some(0) });
        id
    }

    fn insert(&mut self, stored: Stored) -> ChunkId {
        self.next_id += 1;
        self.backlog += stored.transfers;
        self.stored.insert(self.next_id, stored);
        self.next_id
    }

    pub fn awaits_any(&self) -> bool {
        !self.awaited.is_empty()
    }

    pub fn awaited(&mut self) -> impl Iterator<Item = (&Name, &mut Awaited)> {
        self.awaited.iter_mut()
    }

    /// Takes the bytes of an announced chunk, and says whether they were awaited from `sender`.
    pub fn fill(&mut self, name: Name, sender: usize, chunk: Chunk) -> Result<bool, Mismatch> {
        let is_its_turn = |it: &&Awaited| sender == it.sender || sender == name.author;
        let Some(&Awaited { id, .. }) = self.awaited.get(&name).filter(is_its_turn) else {
            return Ok(false);
        };
        let stored = self.stored.get_mut(&id).expect("only stored chunks are awaited");
        if (chunk.byte_len(), chunk.count()) != (stored.bytes, stored.transfers) {
            return Err(self.await_from_author(id, name, sender));
        }
        stored.chunk = Some(chunk);
        self.awaited.remove(&name);
        self.begin_check(id, sender);
        Ok(true)
    }

    fn await_from_author(&mut self, id: ChunkId, name: Name, sender: usize) -> Mismatch {
        self.awaited.insert(name, Awaited { id, sender: name.author, lateness: None });
        Mismatch { name, sender }
    }

    pub fn discard(&mut self, ids: impl IntoIterator<Item = ChunkId>) {
        for stored in ids.into_iter().filter_map(|id| self.stored.remove(&id)) {
            self.backlog -= stored.transfers;
            if let (None, Some((name, _))) = (stored.chunk, stored.announced) {
                self.awaited.remove(&name);
            }
        }
    }

    pub fn unchecked_transfers(&self) -> usize {
        self.unchecked_transfers
    }

    pub fn awaits_job(&self, id: ChunkId) -> bool {
        self.under_check.get(&id).is_some_and(|it| !it.has_job)
    }

    pub fn weight_under_check(&self, sender: usize) -> usize {
        self.loads[sender].under_check
    }

    fn begin_check(&mut self, id: ChunkId, sender: usize) {
        let weight = self.weight(id);
        self.under_check.insert(id, UnderCheck { sender, weight, has_job: false });
        self.loads[sender].under_check += weight;
        self.unchecked.push(id);
        self.unchecked_transfers += self.transfers(id);
    }

    /// A job keeps its chunks alive even if they are discarded, so each sender has a limit.
    pub fn take_unchecked(&mut self) -> Vec<Unchecked> {
        (self.unchecked_transfers, self.deferred_transfers) = (0, 0);
        let mut taken = Vec::new();
        for id in std::mem::take(&mut self.unchecked) {
            let Some(Stored { chunk: Some(chunk), announced, .. }) = self.stored.get(&id) else {
                self.end_check(id);
                continue;
            };
            let check = self.under_check.get_mut(&id).expect("it has waited for its check");
            let UnderCheck { sender, weight, .. } = *check;
            if self.loads[sender].handed_out >= MAX_WEIGHT_UNDER_CHECK {
                self.deferred_transfers += chunk.count();
                self.unchecked.push(id);
                continue;
            }
            check.has_job = true;
            self.loads[sender].handed_out += weight;
            let forgeries = self.loads[announced.map_or(sender, |it| it.0.author)].forgeries;
            let announced = announced.map(|it| it.1);
            taken.push(Unchecked { id, chunk: chunk.clone(), announced, forgeries });
        }
        taken
    }

    fn end_check(&mut self, id: ChunkId) -> UnderCheck {
        let ended = self.under_check.remove(&id).expect("a check ends once");
        self.loads[ended.sender].under_check -= ended.weight;
        ended
    }

    pub fn on_checked(&mut self, id: ChunkId, checked: Option<CheckedChunk>) -> Option<Mismatch> {
        let UnderCheck { sender, weight, .. } = self.end_check(id);
        self.loads[sender].handed_out -= weight;
        self.unchecked_transfers += std::mem::take(&mut self.deferred_transfers);
        let stored = self.stored.get_mut(&id)?;
        if checked.iter().flat_map(|it| &it.transfers).any(Checked::is_forged) {
            let author = stored.announced.map_or(sender, |it| it.0.author);
            self.loads[author].forgeries = Forgeries::Likely;
        }
        stored.checked = checked.map(Arc::new);
        let (name, _) = stored.announced.filter(|_| stored.checked.is_none())?;
        stored.chunk = None;
        Some(self.await_from_author(id, name, sender))
    }
}

#[cfg(test)]
mod tests {
    use headwater_format::{Address, Body, EntryId, Output, SecretKey, encode};
    use headwater_state::check_transfers;

    use super::*;

    #[test]
    fn a_forgery_counts_against_its_author_and_not_against_who_passed_it_on() {
        let key = SecretKey::from_seed([1; 32]);
        let outputs = vec![Output::new(1, Address::owner_only(key.public()))];
        let mut forged = Body::new(vec![EntryId::default()], outputs).sign([&key]);
        forged.witnesses[0].signature.0[40] ^= 1;
        let chunk = Chunk::pack([&encode(&forged)[..]]).remove(0);
        let (hash, bytes) = (chunk.hash(), chunk.byte_len() as u32);
        let (mut chunks, name, relay) = (Chunks::new(3), Name { author: 1, number: 0 }, 2);

        let id = chunks.announce(name, &Announced { hash, bytes, transfers: 1, sender: 2 }, relay);
        assert!(matches!(chunks.fill(name, relay, chunk.clone()), Ok(true)));
        assert_eq!(chunks.take_unchecked()[0].forgeries, Forgeries::Unlikely);
        let transfers = check_transfers(chunk.transfers());
        chunks.on_checked(id, Some(CheckedChunk { hash, transfers }));

        for member in [name.author, relay] {
            chunks.add(member, chunk.clone(), None);
        }
        let next = chunks.take_unchecked().into_iter().map(|it| it.forgeries);
        assert!(next.eq([Forgeries::Likely, Forgeries::Unlikely]));
    }
}
