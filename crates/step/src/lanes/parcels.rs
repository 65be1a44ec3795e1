//! Every member's transfers on their way into a round: unsealed tails, and sealed parcels.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use headwater_format::limits::MAX_PARCEL_BYTES;
use headwater_format::{Hash, Parcel, PartSignature, Seal};
use headwater_mutants::mutant;

use super::chunks::Chunks;
use crate::checks::{CheckedChunk, ChunkId};
use crate::message::Offence;

/// The most that a member lets its clients have waiting.
pub const MAX_OPEN_WEIGHT: usize = 48 * 1024 * 1024;
/// The most that a member may have streamed and not sealed. It keeps the rest of its tail back.
pub const MAX_STREAMED_WEIGHT: usize = 3 * MAX_PARCEL_BYTES;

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
    signature: PartSignature,
    chunks: Vec<ChunkId>,
}

pub struct Parcels {
    pub(super) chunks: Chunks,
    tails: Vec<Tail>,
    /// By round, then member. Only rounds that are not yet executed.
    rounds: BTreeMap<u64, Vec<Option<Sealed>>>,
}

impl Parcels {
    pub fn new(members: usize) -> Self {
        Self {
            chunks: Chunks::new(members),
            tails: (0..members).map(|_| Tail::default()).collect(),
            rounds: BTreeMap::new(),
        }
    }

    /// The transfers in all lanes that have yet to run.
    pub fn backlog(&self) -> usize {
        self.chunks.backlog()
    }

    pub fn check_invariants(&self) {
        self.chunks.check_invariants();
        let is_weighed = |tail: &Tail| tail.chunks.is_empty() == (tail.weight == 0);
        assert!(self.tails.iter().all(is_weighed), "a tail weighs what its chunks do");
    }

    /// Counts the next chunk of the tail as streamed, if there is one and the limit allows.
    pub fn stream_next(&mut self, member: usize) -> Option<ChunkId> {
        let tail = &mut self.tails[member];
        let id = *tail.chunks.get(tail.streamed)?;
        let weight = tail.streamed_weight + self.chunks.weight(id);
        (weight <= MAX_STREAMED_WEIGHT).then(|| {
            (tail.streamed, tail.streamed_weight) = (tail.streamed + 1, weight);
            id
        })
    }

    /// How many transfers of `member`'s tail have yet to be streamed, counted up to `limit` or so.
    pub fn unstreamed_transfers(&self, member: usize, limit: usize) -> usize {
        let Tail { chunks, streamed, .. } = &self.tails[member];
        chunks.range(*streamed..).take(limit).map(|&id| self.chunks.transfers(id)).sum()
    }

    /// Names the oldest chunk that `member` has not sealed.
    pub fn tail_front(&self, member: usize) -> Option<ChunkId> {
        self.tails[member].chunks.front().copied()
    }

    pub fn extend_tail(&mut self, member: usize, id: ChunkId) {
        self.tails[member].weight += self.chunks.weight(id);
        self.tails[member].chunks.push_back(id);
    }

    /// Adds a chunk that `peer` has sent or announced.
    pub fn extend_streamed(&mut self, peer: usize, id: ChunkId) -> Result<(), Offence> {
        self.extend_tail(peer, id);
        self.stream_next(peer).map(drop).ok_or("it streamed too much without sealing")
    }

    pub fn streamed_tail(&self, member: usize) -> Vec<ChunkId> {
        let Tail { chunks, streamed, .. } = &self.tails[member];
        chunks.range(..streamed).copied().collect()
    }

    pub fn tail_weight(&self, member: usize) -> usize {
        self.tails[member].weight
    }

    /// The weight of the largest that `round` has so far.
    pub fn heaviest_parcel(&self, round: u64) -> usize {
        let weight = |it: &Sealed| it.chunks.iter().map(|&id| self.chunks.weight(id)).sum();
        self.rounds.get(&round).into_iter().flatten().flatten().map(weight).max().unwrap_or(0)
    }

    /// Drops what only `member`'s last link could complete: its tail, and its parcels from the first
    /// that lacks a chunk. Those are not handed back, so it may seal their rounds anew.
    pub fn drop_unfinished(&mut self, member: usize) {
        let tail = std::mem::take(&mut self.tails[member]);
        self.chunks.discard(tail.chunks);
        let mut is_void = false;
        for place in self.rounds.values_mut().map(|parcels| &mut parcels[member]) {
            let mut ids = place.iter().flat_map(|sealed| &sealed.chunks);
            is_void |= ids.any(|&id| self.chunks.vouched(id).is_none());
            if is_void && !mutant("keep-seals-that-lack-chunks") {
                self.chunks.discard(place.take().into_iter().flat_map(|sealed| sealed.chunks));
            }
        }
        self.rounds.retain(|_, parcels| parcels.iter().any(Option::is_some));
    }

    /// The hashes of as many chunks from the front of this member's tail as fit one parcel.
    pub fn next_parcel_hashes(&self, me: usize) -> Vec<Hash> {
        let mut total = 0;
        let fitting = self.tails[me].chunks.iter().take_while(|&&id| {
            total += self.chunks.weight(id);
            total <= MAX_PARCEL_BYTES
        });
        fitting.map(|&id| self.chunks.own_hash(id)).collect()
    }

    /// Makes a parcel of the front of `member`'s tail.
    pub fn seal_tail(
        &mut self,
        member: usize,
        seal: Seal,
        signature: PartSignature,
    ) -> Result<(), Offence> {
        let tail = &mut self.tails[member];
        if seal.chunks.len() > tail.streamed {
            return Err("it sealed chunks that it never sent");
        }
        let chunks: Vec<ChunkId> = tail.chunks.drain(..seal.chunks.len()).collect();
        let weight: usize = chunks.iter().map(|&id| self.chunks.weight(id)).sum();
        tail.streamed -= chunks.len();
        tail.streamed_weight -= weight;
        tail.weight -= weight;
        self.place(member, Sealed { seal, signature, chunks })
    }

    pub fn add_parcel(&mut self, member: usize, parcel: Parcel) -> Result<(), Offence> {
        if self.has_parcel(parcel.seal.round, member) {
            return Ok(());
        }
        let Parcel { seal, signature, chunks } = parcel;
        if chunks.len() != seal.chunks.len() {
            return Err("it sent a parcel that does not match its seal");
        }
        let chunks = chunks.into_iter().map(|chunk| self.chunks.add(member, chunk, None)).collect();
        self.place(member, Sealed { seal, signature, chunks })
    }

    pub fn has_parcel(&self, round: u64, member: usize) -> bool {
        self.sealed(round, member).is_some()
    }

    /// Whether `member` has yet to seal `round`, or to deliver a chunk that it sealed in it.
    pub fn is_owed_by(&self, round: u64, member: usize) -> bool {
        let has_bytes = |sealed: &Sealed| sealed.chunks.iter().all(|&id| self.chunks.has_bytes(id));
        !self.sealed(round, member).is_some_and(has_bytes)
    }

    /// Only whole ones.
    pub fn parcels_of(&self, member: usize) -> impl Iterator<Item = Parcel> {
        self.rounds.keys().filter_map(move |&round| self.parcel(round, member))
    }

    pub fn lowest_round(&self) -> Option<u64> {
        self.rounds.first_key_value().map(|(round, _)| *round)
    }

    /// The highest round that any member has sealed, among those not yet executed.
    pub fn highest_round(&self) -> u64 {
        self.rounds.last_key_value().map_or(0, |(round, _)| *round)
    }

    pub fn seal(&self, round: u64, member: usize) -> Option<&Seal> {
        self.sealed(round, member).map(|sealed| &sealed.seal)
    }

    /// All the seals of `round`, once they are in.
    pub fn seals(&self, round: u64) -> Option<impl Iterator<Item = &Seal> + Clone> {
        let parcels =
            self.rounds.get(&round).filter(|parcels| parcels.iter().all(Option::is_some))?;
        Some(parcels.iter().flatten().map(|sealed| &sealed.seal))
    }

    /// Whether all of `round` is in, and some of it has yet to be handed out for checking.
    pub fn lacks_only_checks(&self, round: u64) -> bool {
        let mut ids = (0..self.tails.len()).flat_map(|member| self.chunk_ids(round, member));
        self.seals(round).is_some()
            && ids.clone().all(|&id| self.chunks.has_bytes(id))
            && (ids.any(|&id| self.chunks.awaits_job(id)) || mutant("hurry-later-rounds-chunks"))
    }

    /// Whether all of `round` is in and checked. The error names a member whose chunks are not
    /// those that it sealed; that parcel is dropped.
    pub fn is_whole(&mut self, round: u64) -> Result<bool, usize> {
        let Some(parcels) = self.rounds.get_mut(&round) else { return Ok(false) };
        for (member, place) in parcels.iter_mut().enumerate() {
            let Some(sealed) = place else { return Ok(false) };
            for (&id, hash) in sealed.chunks.iter().zip(&sealed.seal.chunks) {
                let Some(checked) = self.chunks.checked(id) else { return Ok(false) };
                if checked.hash != *hash {
                    let false_parcel = place.take().map(|sealed| sealed.chunks);
                    self.chunks.discard(false_parcel.into_iter().flatten());
                    return Err(member);
                }
            }
        }
        Ok(true)
    }

    /// None unless it is whole.
    pub fn parcel(&self, round: u64, member: usize) -> Option<Parcel> {
        let Sealed { seal, signature, chunks } = self.sealed(round, member)?;
        let chunks = chunks.iter().map(|&id| self.chunks.vouched(id).cloned());
        Some(Parcel {
            chunks: chunks.collect::<Option<_>>()?,
            seal: seal.clone(),
            signature: *signature,
        })
    }

    /// All the parcels of `round`, checked or not, if they are whole and have at most so many bytes.
    pub fn light_round(&self, round: u64, most_bytes: usize) -> Option<Vec<Parcel>> {
        let members = 0..self.tails.len();
        let ids = members.clone().flat_map(|member| self.chunk_ids(round, member));
        let bytes: Option<usize> = ids.map(|&id| Some(self.chunks.vouched(id)?.byte_len())).sum();
        bytes.filter(|&bytes| bytes <= most_bytes)?;
        members.map(|member| self.parcel(round, member)).collect()
    }

    pub fn chunk_ids(&self, round: u64, member: usize) -> &[ChunkId] {
        self.sealed(round, member).map_or(&[], |sealed| &sealed.chunks)
    }

    pub fn checked(&self, round: u64, member: usize) -> impl Iterator<Item = Arc<CheckedChunk>> {
        self.chunk_ids(round, member).iter().filter_map(|&id| self.chunks.checked(id).cloned())
    }

    fn sealed(&self, round: u64, member: usize) -> Option<&Sealed> {
        self.rounds.get(&round)?[member].as_ref()
    }

    pub fn drop_rounds_through(&mut self, last: u64) {
        while let Some(entry) = self.rounds.first_entry().filter(|entry| *entry.key() <= last) {
            let parcels = entry.remove();
            self.chunks.discard(parcels.into_iter().flatten().flat_map(|sealed| sealed.chunks));
        }
    }

    /// The first version of a parcel stands.
    fn place(&mut self, member: usize, sealed: Sealed) -> Result<(), Offence> {
        let total: usize = sealed.chunks.iter().map(|&id| self.chunks.weight(id)).sum();
        let round = sealed.seal.round;
        if total > MAX_PARCEL_BYTES || self.has_parcel(round, member) {
            self.chunks.discard(sealed.chunks);
            return if total > MAX_PARCEL_BYTES {
                Err("it sealed too large a parcel")
            } else {
                Ok(())
            };
        }
        let members = self.tails.len();
        let parcels =
            self.rounds.entry(round).or_insert_with(|| (0..members).map(|_| None).collect());
        parcels[member] = Some(sealed);
        Ok(())
    }
}
