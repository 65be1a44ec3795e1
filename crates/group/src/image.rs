//! Keeps an image small. It names the rounds and `pending` chunks that the follower has, and most of
//! those that it lacks go ahead in portions.
//!
//! A follower keeps those in memory. Until it has the whole image, its log must stay as it was.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::{Chunk, Hash, Round, encoded_len};
use headwater_store::Record;

use crate::bounds::Bounded;
use crate::content::{Batch, PORTION_BYTES};

/// A part of an image that can be large.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Piece {
    Round(Arc<Round>),
    Chunk(Chunk),
}

impl Piece {
    fn name(&self) -> Hash {
        match self {
            Self::Round(round) => round.header.hash(),
            Self::Chunk(chunk) => chunk.hash(),
        }
    }
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
enum Outline {
    Whole(Record),
    Round(Hash),
    /// All that is `pending`.
    Pending(Vec<Hash>),
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Image {
    outlines: Vec<Outline>,
    /// With no records.
    rest: Batch,
    /// Those that the follower lacks.
    pieces: Vec<Piece>,
}

impl Image {
    pub fn new(mut batch: Batch, mut has: BTreeSet<Hash>) -> Self {
        let mut pieces = Vec::new();
        let mut name = |piece: Piece| {
            let name = piece.name();
            pieces.extend(has.insert(name).then_some(piece));
            name
        };
        let outline = |record| match record {
            Record::Round(round) => Outline::Round(name(Piece::Round(round))),
            Record::Pending { replaces: true, chunks } => {
                Outline::Pending(chunks.into_iter().map(Piece::Chunk).map(&mut name).collect())
            }
            record => Outline::Whole(record),
        };
        let outlines = batch.records.drain(..).map(outline).collect();
        Self { outlines, rest: batch, pieces }
    }

    /// Its pieces, if they are too many for one message.
    pub fn too_large(&self) -> Option<Backlog> {
        (encoded_len(&self.pieces) > 2 * PORTION_BYTES).then(|| Backlog(self.pieces.clone().into()))
    }
}

impl Bounded for Piece {
    fn is_in_bounds(&self) -> bool {
        !matches!(self, Self::Round(it) if !it.is_in_bounds())
    }
}

impl Bounded for Image {
    fn is_in_bounds(&self) -> bool {
        self.outlines.iter().all(|it| !matches!(it, Outline::Whole(it) if !it.is_in_bounds()))
            && self.pieces.is_in_bounds()
    }
}

/// The pieces that a leader has yet to send ahead to one follower.
pub(crate) struct Backlog(VecDeque<Piece>);

impl Backlog {
    pub fn next_portion(&mut self) -> Option<Vec<Piece>> {
        let (mut portion, mut bytes) = (Vec::new(), 0);
        while let Some(piece) = self.0.pop_front_if(|_| bytes < PORTION_BYTES) {
            bytes += encoded_len(&piece);
            portion.push(piece);
        }
        Some(portion).filter(|it| !it.is_empty())
    }
}

/// The pieces that a joining follower has.
pub(crate) struct Pieces(BTreeMap<Hash, Piece>);

impl Pieces {
    pub fn new(pending: &[Chunk]) -> Self {
        let mut this = Self(BTreeMap::new());
        this.add(pending.iter().cloned().map(Piece::Chunk).collect());
        this
    }

    pub fn names(&self) -> BTreeSet<Hash> {
        self.0.keys().copied().collect()
    }

    pub fn add(&mut self, pieces: Vec<Piece>) {
        self.0.extend(pieces.into_iter().map(|piece| (piece.name(), piece)));
    }

    /// None if the image names a piece that is not here.
    pub fn fill_in(mut self, Image { outlines, rest, pieces }: Image) -> Option<Batch> {
        self.add(pieces);
        let chunk = |name| match self.0.get(&name)? {
            Piece::Chunk(chunk) => Some(chunk.clone()),
            Piece::Round(_) => None,
        };
        let record = |outline| match outline {
            Outline::Whole(record) => Some(record),
            Outline::Round(name) => match self.0.get(&name)? {
                Piece::Round(round) => Some(Record::Round(round.clone())),
                Piece::Chunk(_) => None,
            },
            Outline::Pending(names) => {
                let chunks = names.into_iter().map(chunk).collect::<Option<_>>()?;
                Some(Record::Pending { replaces: true, chunks })
            }
        };
        Some(Batch { records: outlines.into_iter().map(record).collect::<Option<_>>()?, ..rest })
    }
}
