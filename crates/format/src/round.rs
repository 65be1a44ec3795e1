//! One round: what the members put in, and what came of it.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use prefetch_index::prefetch_index;

use crate::limits::{MAX_CHUNK_BYTES, MAX_HEIGHT_LAG};
use crate::version::{read_start, write_start};
use crate::{
    AmendProposal, CheckpointRef, Debit, DepositId, Hash, HeadEvent, HeadId, Header, Invalid,
    PartSignature, Salt, SealVersion, TransferId, Witness, hash_of,
};

const LENGTH_BYTES: usize = 4;
const READ_AHEAD_BYTES: usize = 2048;
const CACHE_LINE_BYTES: usize = 64;

/// A run of encoded transfers in one member's lane, each after its length.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Chunk {
    bytes: Bytes,
    count: usize,
}

impl Chunk {
    /// Packs transfers, in order, into as few chunks as hold them.
    pub fn pack<'a>(transfers: impl IntoIterator<Item = &'a [u8]>) -> Vec<Self> {
        Self::pack_up_to(MAX_CHUNK_BYTES, transfers)
    }

    /// Ends each chunk with the transfer that brings it to `enough_bytes`, if it holds so many.
    pub fn pack_up_to<'a>(
        enough_bytes: usize,
        transfers: impl IntoIterator<Item = &'a [u8]>,
    ) -> Vec<Self> {
        let (mut chunks, mut next, mut bytes) = (Vec::new(), Vec::new(), 0);
        for transfer in transfers {
            let fits = bytes + LENGTH_BYTES + transfer.len() <= MAX_CHUNK_BYTES;
            if !next.is_empty() && (!fits || bytes >= enough_bytes) {
                chunks.push(Self::of(&next, std::mem::take(&mut bytes)));
                next.clear();
            }
            next.push(transfer);
            bytes += LENGTH_BYTES + transfer.len();
        }
        chunks.extend((!next.is_empty()).then(|| Self::of(&next, bytes)));
        chunks
    }

    fn of(transfers: &[&[u8]], byte_len: usize) -> Self {
        let mut bytes = Vec::with_capacity(byte_len);
        for transfer in transfers {
            bytes.extend((transfer.len() as u32).to_le_bytes());
            bytes.extend_from_slice(transfer);
        }
        Self { bytes: bytes.into(), count: transfers.len() }
    }

    /// None unless they are whole transfers, at least one, and not too many bytes.
    pub fn from_bytes(bytes: Bytes) -> Option<Self> {
        let chunk = Self { bytes, count: 0 };
        let (count, framed) = chunk.transfers().fold((0, 0), |(count, framed), transfer| {
            (count + 1, framed + LENGTH_BYTES + transfer.len())
        });
        let is_sound = count > 0 && framed == chunk.byte_len() && framed <= MAX_CHUNK_BYTES;
        is_sound.then_some(Self { count, ..chunk })
    }

    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    pub fn transfers(&self) -> impl Iterator<Item = &[u8]> {
        let mut rest = &self.bytes[..];
        std::iter::from_fn(move || {
            let (length, tail) = rest.split_first_chunk::<LENGTH_BYTES>()?;
            let (transfer, tail) = tail.split_at_checked(u32::from_le_bytes(*length) as usize)?;
            // Each length leads to the next, and would otherwise be a miss of the cache.
            let coming = READ_AHEAD_BYTES..rest.len().min(READ_AHEAD_BYTES + transfer.len());
            coming.step_by(CACHE_LINE_BYTES).for_each(|at| prefetch_index(rest, at));
            rest = tail;
            Some(transfer)
        })
    }

    /// As [`Self::transfers`]. Each keeps the whole chunk in memory.
    pub fn shared_transfers(&self) -> impl Iterator<Item = Bytes> {
        self.transfers().map(|transfer| self.bytes.slice_ref(transfer))
    }

    pub fn count(&self) -> usize {
        self.count
    }

    pub fn byte_len(&self) -> usize {
        self.bytes.len()
    }

    /// BLAKE3, which is several times faster than SHA-256 on bulk data.
    pub fn hash(&self) -> Hash {
        Hash(blake3::hash(&self.bytes).into())
    }
}

impl BorshSerialize for Chunk {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.bytes[..].serialize(writer)
    }
}

impl BorshDeserialize for Chunk {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Self::from_bytes(Vec::<u8>::deserialize_reader(reader)?.into())
            .ok_or_else(|| io::Error::new(io::ErrorKind::InvalidData, "a badly framed lane chunk"))
    }
}

/// Each takes effect once all the seals of one round carry it.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Proposals {
    pub deposits: Vec<DepositId>,
    pub checkpoint: Option<CheckpointRef>,
    pub end: bool,
    /// Only in a seal of version 3.
    pub amend: Option<Box<AmendProposal>>,
}

/// Closes one member's parcel of a round.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Seal {
    pub round: u64,
    pub version: SealVersion,
    /// The hash of each chunk of the parcel.
    pub chunks: Vec<Hash>,
    pub clock_ms: u64,
    /// The member knows every final event up to this height.
    pub final_height: u64,
    pub proposals: Proposals,
}

impl Seal {
    /// What its member signs.
    pub fn digest(&self, head: HeadId) -> Hash {
        hash_of("seal", &(head, self))
    }

    /// The height that its round reaches at least, whatever the other seals say.
    pub fn least_height(&self) -> u64 {
        if self.is_since_0_6() { self.final_height.saturating_sub(MAX_HEIGHT_LAG) } else { 0 }
    }

    /// A round with no such seal may have been signed by the rules of release 0.5 before an
    /// upgrade, and must come out the same after it.
    fn is_since_0_6(&self) -> bool {
        match self.version {
            SealVersion::V1 => false,
            SealVersion::V2(salt) => salt.0.ends_with(b"lag1"),
            SealVersion::V3(_) => true,
        }
    }
}

impl From<Hash> for Salt {
    fn from(secret: Hash) -> Self {
        Self(*secret.0.first_chunk().expect("a salt is shorter than a hash"))
    }
}

impl BorshSerialize for Seal {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let added = self.version.salt().map(|salt| (self.version.number(), salt));
        write_start(self.round, added, writer)?;
        let Proposals { deposits, checkpoint, end, amend } = &self.proposals;
        (&self.chunks, self.clock_ms, self.final_height, deposits, checkpoint, end)
            .serialize(writer)?;
        if self.version.number() < 3 { Ok(()) } else { amend.serialize(writer) }
    }
}

impl BorshDeserialize for Seal {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (round, added) = read_start(3, reader)?;
        let version = match added {
            None => SealVersion::V1,
            Some((2, salt)) => SealVersion::V2(salt),
            Some((_, salt)) => SealVersion::V3(salt),
        };
        let (chunks, clock_ms, final_height, deposits, checkpoint, end) =
            <_>::deserialize_reader(reader)?;
        let amend = if version.number() < 3 { None } else { <_>::deserialize_reader(reader)? };
        let proposals = Proposals { deposits, checkpoint, end, amend };
        Ok(Self { round, version, chunks, clock_ms, final_height, proposals })
    }
}

/// One member's share of a round.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Parcel {
    pub seal: Seal,
    pub signature: PartSignature,
    pub chunks: Vec<Chunk>,
}

impl BorshSerialize for Parcel {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.seal.serialize(writer)?;
        self.signature.write(self.seal.version.number(), writer)?;
        self.chunks.serialize(writer)
    }
}

impl BorshDeserialize for Parcel {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let seal = Seal::deserialize_reader(reader)?;
        let signature = PartSignature::read(seal.version.number(), reader)?;
        let count = u32::deserialize_reader(reader)?;
        // Without its hash, an empty chunk would take twenty times its size in memory.
        if count as usize > seal.chunks.len() {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "more chunks than were sealed"));
        }
        let chunks = (0..count).map(|_| Chunk::deserialize_reader(reader));
        Ok(Self { seal, signature, chunks: chunks.collect::<io::Result<_>>()? })
    }
}

impl Parcel {
    pub fn matches_seal(&self) -> bool {
        self.chunks.iter().map(Chunk::hash).eq(self.seal.chunks.iter().copied())
    }
}

/// All that execution reads besides the previous state.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RoundInputs {
    pub number: u64,
    /// In the manifest's order.
    pub parcels: Vec<Parcel>,
    /// The final events above the previous ledger height, up to the new one.
    pub events: Vec<HeadEvent>,
    /// Rising positions of the well-formed transfers with a wrong signature. Headers pin this, so
    /// a certified round can be replayed without checking its signatures a second time.
    pub forged: Vec<u32>,
}

/// The members, in the order that their lanes run in round `number`.
pub fn lane_order(number: u64, members: usize) -> impl Iterator<Item = usize> {
    let first = (number % members.max(1) as u64) as usize;
    (first..members).chain(0..first)
}

/// The ledger height that a round with these seals reaches: the lowest, unless that lags too far.
/// One member could otherwise keep every transfer from expiring.
///
/// A seal may name any height, so a member runs the round only once this one is final for it too.
pub fn next_ledger_height<'a>(previous: u64, seals: impl Iterator<Item = &'a Seal>) -> u64 {
    let heights = seals.map(|seal| (seal.final_height, seal.least_height()));
    let (lowest, least) = heights.reduce(|a, b| (a.0.min(b.0), a.1.max(b.1))).unwrap_or_default();
    lowest.max(least).max(previous)
}

/// The version of a new round with these seals, unless the header before has a higher one.
pub fn sealed_version<'a>(seals: impl Iterator<Item = &'a Seal>) -> u8 {
    seals.map(|seal| seal.version.number()).max().unwrap_or(1)
}

impl RoundInputs {
    /// Covers the chunks through their seals; see [`Parcel::matches_seal`].
    pub fn digest(&self) -> Hash {
        let seals: Vec<&Seal> = self.parcels.iter().map(|parcel| &parcel.seal).collect();
        hash_of("inputs", &(self.number, seals, &self.events, &self.forged))
    }

    /// Every transfer's bytes in execution order. A *position* is an index into this.
    pub fn transfers(&self) -> impl Iterator<Item = &[u8]> {
        self.chunks().flat_map(Chunk::transfers)
    }

    /// In execution order.
    pub fn chunks(&self) -> impl Iterator<Item = &Chunk> {
        lane_order(self.number, self.parcels.len()).flat_map(|member| &self.parcels[member].chunks)
    }
}

/// What execution did, kept so that history can be read without the state.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RoundResults {
    /// One for each position. All zeros for bytes that did not decode.
    pub ids: Vec<TransferId>,
    /// Rising positions of the transfers that were not applied, and why.
    pub skipped: Vec<(u32, Invalid)>,
    /// By rising position, what each applied transfer took.
    pub debits: Vec<(u32, Debit)>,
}

impl RoundResults {
    pub fn skip_reason(&self, position: u32) -> Option<Invalid> {
        let found = self.skipped.binary_search_by_key(&position, |(skipped, _)| *skipped);
        found.ok().map(|index| self.skipped[index].1)
    }

    /// The ids of the applied transfers, as [`Header::transfer_leaves`] takes them.
    pub fn applied_ids(&self) -> Vec<Hash> {
        let applied = (0..).zip(&self.ids).filter(|(at, _)| self.skip_reason(*at).is_none());
        applied.map(|(_, id)| Hash(id.0)).collect()
    }
}

/// Covers all that history keeps of a round besides the transfers' bodies, so that it can be checked
/// without the seals. `witnesses` are those of each applied transfer, in order.
pub fn record_hash<'a>(
    events: &[HeadEvent],
    debits: &[(u32, Debit)],
    witnesses: impl Iterator<Item = &'a [Witness]>,
) -> Hash {
    let mut bytes = Vec::new();
    witnesses.for_each(|list| list.serialize(&mut bytes).expect("writing to a Vec cannot fail"));
    record_hash_of(events, debits, &bytes)
}

/// [`record_hash`], from each list of witnesses as it is encoded.
pub fn record_hash_of(events: &[HeadEvent], debits: &[(u32, Debit)], witnesses: &[u8]) -> Hash {
    let mut bytes = Vec::with_capacity(size_of_val(debits) + witnesses.len());
    (events, debits).serialize(&mut bytes).expect("writing to a Vec cannot fail");
    bytes.extend_from_slice(witnesses);
    Hash(blake3::hash(&bytes).into())
}

/// An executed round, as a member's log keeps it.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Round {
    pub header: Header,
    pub inputs: RoundInputs,
    pub results: RoundResults,
}

impl Round {
    /// What a watchtower keeps of it. Earlier releases marked the header itself.
    pub fn mark(&self) -> Hash {
        let Self { header, inputs, .. } = self;
        match header.is_signed_in_beats() {
            true => {
                mark_of(header.version_number(), header.previous, &inputs.parcels, &inputs.events)
            }
            false => header.hash(),
        }
    }
}

/// Names a header by all that decides it, and so is known before its round is checked or run.
pub fn mark_of(version: u8, previous: Hash, parcels: &[Parcel], events: &[HeadEvent]) -> Hash {
    let seals: Vec<&Seal> = parcels.iter().map(|parcel| &parcel.seal).collect();
    hash_of("mark", &(version, previous, seals, events))
}
