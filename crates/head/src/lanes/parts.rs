//! Every member's transfers on their way into a round: unsealed tails, and sealed parts.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use headwater_format::limits::MAX_PART_BYTES;
use headwater_format::{Chunk, Hash, Part, Seal, Signature};

use crate::jobs::checks::{CheckedChunk, ChunkId};
use crate::message::Offence;

/// The most that a member lets its clients have waiting.
pub(crate) const MAX_OPEN_WEIGHT: usize = 48 * 1024 * 1024;
/// The most that a member may have streamed and not sealed. It keeps the rest of its tail back.
const MAX_STREAMED_WEIGHT: usize = 3 * MAX_PART_BYTES;

/// Bytes plus bookkeeping, so that a flood of tiny transfers meets the same limits as large ones.
pub(crate) fn weight(bytes: usize, transfers: usize) -> usize {
    bytes + 256 * transfers
}

fn chunk_weight(chunk: &Chunk) -> usize {
    weight(chunk.byte_len(), chunk.count())
}

struct Stored {
    chunk: Chunk,
    checked: Option<Arc<CheckedChunk>>,
}

/// A chunk that waits for its check, or is being checked. It may have been discarded since.
struct UnderCheck {
    member: usize,
    weight: usize,
}

#[derive(Default)]
struct Tail {
    chunks: VecDeque<ChunkId>,
    weight: usize,
    /// How many chunks at its front have been streamed, and their weight.
    streamed: usize,
    streamed_weight: usize,
}

struct Sealed {
    seal: Seal,
    signature: Signature,
    chunks: Vec<ChunkId>,
}

pub(crate) struct Parts {
    stored: BTreeMap<ChunkId, Stored>,
    next_id: ChunkId,
    tails: Vec<Tail>,
    /// By round, then member. Only rounds that are not yet executed.
    rounds: BTreeMap<u64, Vec<Option<Sealed>>>,
    under_check: BTreeMap<ChunkId, UnderCheck>,
    /// By member.
    weight_under_check: Vec<usize>,
    unchecked: Vec<ChunkId>,
    /// Transfers not yet handed out for checking.
    unchecked_transfers: usize,
    /// Transfers in all lanes that are not yet executed.
    backlog: usize,
}

impl Parts {
    pub fn new(members: usize) -> Self {
        Self {
            stored: BTreeMap::new(),
            next_id: 0,
            tails: (0..members).map(|_| Tail::default()).collect(),
            rounds: BTreeMap::new(),
            under_check: BTreeMap::new(),
            weight_under_check: vec![0; members],
            unchecked: Vec::new(),
            unchecked_transfers: 0,
            backlog: 0,
        }
    }

    #[cfg(test)]
    pub fn backlog(&self) -> usize {
        self.backlog
    }

    pub fn unchecked_transfers(&self) -> usize {
        self.unchecked_transfers
    }

    pub fn check_invariants(&self) {
        assert!(self.backlog >= self.stored.len(), "a chunk has at least one transfer");
        assert!(self.backlog == 0 || !self.stored.is_empty(), "the backlog is of stored chunks");
        let is_weighed = |tail: &Tail| tail.chunks.is_empty() == (tail.weight == 0);
        assert!(self.tails.iter().all(is_weighed), "a tail weighs what its chunks do");
    }

    pub fn tail_has_room(&self, member: usize, chunk: &Chunk) -> bool {
        self.tails[member].streamed_weight + chunk_weight(chunk) <= MAX_STREAMED_WEIGHT
    }

    pub fn weight_under_check(&self, member: usize) -> usize {
        self.weight_under_check[member]
    }

    /// Counts the next chunk of the tail as streamed, if there is one and the limit allows.
    pub fn stream_next(&mut self, member: usize) -> Option<&Chunk> {
        let chunk = &self.stored[self.tails[member].chunks.get(self.tails[member].streamed)?].chunk;
        if !self.tail_has_room(member, chunk) {
            return None;
        }
        self.tails[member].streamed += 1;
        self.tails[member].streamed_weight += chunk_weight(chunk);
        Some(chunk)
    }

    /// How many transfers of `member`'s tail have yet to be streamed, counted up to `limit` or so.
    pub fn unstreamed_transfers(&self, member: usize, limit: usize) -> usize {
        let Tail { chunks, streamed, .. } = &self.tails[member];
        chunks.range(*streamed..).take(limit).map(|id| self.stored[id].chunk.count()).sum()
    }

    /// Names the oldest chunk that `member` has not sealed.
    pub fn tail_front(&self, member: usize) -> Option<ChunkId> {
        self.tails[member].chunks.front().copied()
    }

    pub fn extend_tail(
        &mut self,
        member: usize,
        chunk: Chunk,
        checked: Option<Arc<CheckedChunk>>,
    ) -> ChunkId {
        self.tails[member].weight += chunk_weight(&chunk);
        let id = self.store(member, chunk, checked);
        self.tails[member].chunks.push_back(id);
        id
    }

    pub fn streamed_tail(&self, member: usize) -> impl Iterator<Item = &Chunk> {
        self.tails[member]
            .chunks
            .iter()
            .take(self.tails[member].streamed)
            .map(|id| &self.stored[id].chunk)
    }

    pub fn tail_weight(&self, member: usize) -> usize {
        self.tails[member].weight
    }

    pub fn drop_tail(&mut self, member: usize) {
        let tail = std::mem::take(&mut self.tails[member]);
        self.discard(tail.chunks);
    }

    /// The hashes of as many chunks from the front of `member`'s tail as fit one part.
    pub fn next_part_hashes(&self, member: usize) -> Vec<Hash> {
        let mut total = 0;
        let chunks = self.tails[member].chunks.iter().map(|id| &self.stored[id]);
        let fitting = chunks.take_while(|stored| {
            total += chunk_weight(&stored.chunk);
            total <= MAX_PART_BYTES
        });
        fitting.map(|it| it.checked.as_ref().map_or_else(|| it.chunk.hash(), |c| c.hash)).collect()
    }

    /// Makes a part of the front of `member`'s tail.
    pub fn seal_tail(
        &mut self,
        member: usize,
        seal: Seal,
        signature: Signature,
    ) -> Result<(), Offence> {
        let tail = &mut self.tails[member];
        if seal.chunks.len() > tail.streamed {
            return Err("it sealed chunks that it never sent");
        }
        let chunks: Vec<ChunkId> = tail.chunks.drain(..seal.chunks.len()).collect();
        let weight: usize = chunks.iter().map(|id| chunk_weight(&self.stored[id].chunk)).sum();
        tail.streamed -= chunks.len();
        tail.streamed_weight -= weight;
        tail.weight -= weight;
        self.place(member, Sealed { seal, signature, chunks })
    }

    pub fn add_part(&mut self, member: usize, part: Part) -> Result<(), Offence> {
        if self.has_part(part.seal.round, member) {
            return Ok(());
        }
        let Part { seal, signature, chunks } = part;
        if chunks.len() != seal.chunks.len() {
            return Err("it sent a part that does not match its seal");
        }
        let chunks = chunks.into_iter().map(|chunk| self.store(member, chunk, None)).collect();
        self.place(member, Sealed { seal, signature, chunks })
    }

    pub fn has_part(&self, round: u64, member: usize) -> bool {
        self.sealed(round, member).is_some()
    }

    pub fn parts_of(&self, member: usize) -> impl Iterator<Item = Part> {
        self.rounds.keys().filter_map(move |&round| self.part(round, member))
    }

    pub fn lowest_round(&self) -> Option<u64> {
        self.rounds.first_key_value().map(|(round, _)| *round)
    }

    /// The highest round that any member has sealed, among those not yet executed.
    pub fn highest_round(&self) -> u64 {
        self.rounds.last_key_value().map_or(0, |(round, _)| *round)
    }

    /// All the seals of `round`, once they are in.
    pub fn seals(&self, round: u64) -> Option<impl Iterator<Item = &Seal>> {
        let parts = self.rounds.get(&round).filter(|parts| parts.iter().all(Option::is_some))?;
        Some(parts.iter().flatten().map(|sealed| &sealed.seal))
    }

    pub fn take_unchecked(&mut self) -> Vec<(ChunkId, Chunk)> {
        self.unchecked_transfers = 0;
        let mut chunks = Vec::new();
        for id in std::mem::take(&mut self.unchecked) {
            match self.stored.get(&id) {
                Some(stored) => chunks.push((id, stored.chunk.clone())),
                None => self.end_check(id),
            }
        }
        chunks
    }

    fn end_check(&mut self, id: ChunkId) {
        let UnderCheck { member, weight } =
            self.under_check.remove(&id).expect("a check ends once");
        self.weight_under_check[member] -= weight;
    }

    pub fn on_checked(&mut self, chunks: Vec<(ChunkId, CheckedChunk)>) {
        for (id, checked) in chunks {
            self.end_check(id);
            if let Some(stored) = self.stored.get_mut(&id) {
                stored.checked = Some(Arc::new(checked));
            }
        }
    }

    /// Whether all of `round` is in and checked. The error names a member whose chunks are not
    /// those that it sealed; that part is dropped.
    pub fn is_whole(&mut self, round: u64) -> Result<bool, usize> {
        let Some(parts) = self.rounds.get_mut(&round) else { return Ok(false) };
        for (member, place) in parts.iter_mut().enumerate() {
            let Some(sealed) = place else { return Ok(false) };
            for (id, hash) in sealed.chunks.iter().zip(&sealed.seal.chunks) {
                let Some(checked) = &self.stored[id].checked else { return Ok(false) };
                if checked.hash != *hash {
                    let false_part = place.take().map(|sealed| sealed.chunks);
                    self.discard(false_part.into_iter().flatten());
                    return Err(member);
                }
            }
        }
        Ok(true)
    }

    pub fn part(&self, round: u64, member: usize) -> Option<Part> {
        self.sealed(round, member).map(|sealed| Part {
            seal: sealed.seal.clone(),
            signature: sealed.signature,
            chunks: sealed.chunks.iter().map(|id| self.stored[id].chunk.clone()).collect(),
        })
    }

    pub fn chunk_ids(&self, round: u64, member: usize) -> &[ChunkId] {
        self.sealed(round, member).map_or(&[], |sealed| &sealed.chunks)
    }

    pub fn checked(&self, round: u64, member: usize) -> impl Iterator<Item = Arc<CheckedChunk>> {
        self.chunk_ids(round, member).iter().filter_map(|id| self.stored[id].checked.clone())
    }

    fn sealed(&self, round: u64, member: usize) -> Option<&Sealed> {
        self.rounds.get(&round)?[member].as_ref()
    }

    pub fn drop_rounds_through(&mut self, last: u64) {
        while let Some(entry) = self.rounds.first_entry().filter(|entry| *entry.key() <= last) {
            let parts = entry.remove();
            self.discard(parts.into_iter().flatten().flat_map(|sealed| sealed.chunks));
        }
    }

    /// The first version of a part stands.
    fn place(&mut self, member: usize, sealed: Sealed) -> Result<(), Offence> {
        let total: usize =
            sealed.chunks.iter().map(|id| chunk_weight(&self.stored[id].chunk)).sum();
        let round = sealed.seal.round;
        if total > MAX_PART_BYTES || self.has_part(round, member) {
            self.discard(sealed.chunks);
            return if total > MAX_PART_BYTES { Err("it sealed too large a part") } else { Ok(()) };
        }
        let members = self.tails.len();
        let parts =
            self.rounds.entry(round).or_insert_with(|| (0..members).map(|_| None).collect());
        parts[member] = Some(sealed);
        Ok(())
    }

    fn store(
        &mut self,
        member: usize,
        chunk: Chunk,
        checked: Option<Arc<CheckedChunk>>,
    ) -> ChunkId {
        self.next_id += 1;
        self.backlog += chunk.count();
        if checked.is_none() {
            let weight = chunk_weight(&chunk);
            self.under_check.insert(self.next_id, UnderCheck { member, weight });
            self.weight_under_check[member] += weight;
            self.unchecked.push(self.next_id);
            self.unchecked_transfers += chunk.count();
        }
        self.stored.insert(self.next_id, Stored { chunk, checked });
        self.next_id
    }

    fn remove(&mut self, id: ChunkId) -> Option<Stored> {
        self.stored.remove(&id).inspect(|stored| self.backlog -= stored.chunk.count())
    }

    fn discard(&mut self, ids: impl IntoIterator<Item = ChunkId>) {
        for id in ids {
            self.remove(id);
        }
    }
}
