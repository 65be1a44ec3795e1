//! What members send each other.

use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_api::Standing;
use headwater_format::{
    Beat, Certificate, Chunk, Hash, Header, HeaderRef, HeaderSignature, Parcel, PartSignature,
    Receipt, Seal, Signature, TransferId,
};
pub(crate) use headwater_step::MAX_LISTED_CERTIFICATES;
pub use headwater_step::{Announced, Offence, Slice};
pub use headwater_store::FetchedRound;
use headwater_store::{Offer, SkippedTransfer};
use strum::{EnumDiscriminants, FromRepr};

use crate::incarnation::{Incarnation, Succession};

/// Each kind has its greatest size in `sizes.rs`.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, EnumDiscriminants)]
#[strum_discriminants(name(MessageKind), vis(pub(crate)), derive(FromRepr))]
pub enum Message {
    /// Rising, and ending with the sender's best.
    Certificates(Vec<Arc<Certificate>>),
    /// Extends the unsealed tail of the sender's lane.
    Chunk(Chunk),
    /// Its seal makes a parcel of the first `seal.chunks.len()` chunks of that tail.
    Beat(Box<Beat>),
    /// A parcel sent again on a new link: the sender's own, or the receiver's handed back.
    Parcel {
        member: u8,
        parcel: Box<Parcel>,
        is_bulk: bool,
        /// Bulk data may overtake the greeting's certificates, so it brings the sender's best.
        best: Option<Arc<Certificate>>,
    },
    /// The sender has sent all that it owes on a new link.
    Synced {
        /// How many of the receiver's parcels it hands back as bulk data.
        in_bulk: u32,
    },
    /// One that is sent again on a new link, or is on a header before version 3.
    Signature {
        header: HeaderRef,
        signature: HeaderSignature,
    },
    /// Carries the sender's clock, which the `Pong` echoes.
    Ping(u64),
    Pong(u64),
    /// The sender knows this leader of the receiver's group, and keeps no link to an earlier one.
    LaterTerm(Incarnation),
    /// Sent on each new link, and whenever it changes.
    Standing(Standing),
    Fetch(Fetch),
    Fetched {
        asked: Fetch,
        found: Found,
    },
    /// Extends the sender's tail with chunks whose bytes come in slices. They are numbered from
    /// `first`, which rises on each link.
    Announce {
        first: u64,
        chunks: Vec<Announced>,
    },
    Slice(Slice),
    /// Asks for the chunks that the receiver announced with these numbers.
    Want(Vec<u64>),
    /// That process has the receiver's head key too, and this link stands in place of its own.
    Displaced(Incarnation),
    /// The reply of a process that started later.
    Supersedes(Succession),
    /// That reply, passed on to the process that it names.
    Superseded(Succession),
    /// Every member's, for the sender's oldest uncertified round.
    Seals(Vec<(Seal, PartSignature)>),
    /// The reply to `Supersedes`: the process that it names gets no more links.
    Fenced,
    /// The nodes that the sender's group has retired, for the receiver to keep.
    Retires(Vec<Retirement>),
    /// Those of the receiver's group. It opens each greeting, and each call.
    Retired(Vec<Retirement>),
    /// The receiver's messages are arriving, so a ping of its may be waiting behind them.
    Hearing {
        /// How long its last ping did. The receiver sends the next.
        queued_us: u32,
    },
    /// As `Fetched`, but in a call, which has no connection for bulk data.
    Served {
        asked: Fetch,
        found: Found,
    },
    AskClock {
        until_ms: u64,
    },
    Clock(headwater_format::TimeWord),
    /// The sender's log has the uncertified rounds up to this one with version 1 headers.
    RanInVersion1 {
        through: u64,
    },
    /// The sender is to join, and has caught up with the head.
    Level,
    /// A ping in a call, with which a group's follower tries what its link can carry, or the reply.
    Ballast {
        due_us: u64,
        bytes: Vec<u8>,
        /// How many the reply is to have.
        wanted: u64,
    },
    /// Sent to the other stayers on each new link, and whenever it changes.
    Stay(Box<StayVote>),
    /// The stay that the sender's operator has ordered, and its manifest. Sent likewise, but to all.
    Stayers(Option<(Hash, headwater_format::Stayers)>),
}

/// A stayer's two signatures.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StayVote {
    /// The hash of the next life's first header.
    pub first: Hash,
    pub signature: HeaderSignature,
    pub consent: Signature,
}

/// A member's word that one of its nodes is gone for good.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Retirement {
    pub(crate) node: String,
    pub(crate) signature: Signature,
}

impl From<Beat> for Message {
    fn from(beat: Beat) -> Self {
        Self::Beat(Box::new(beat))
    }
}

impl Message {
    /// The header that it signs.
    pub fn signed_header(&self) -> Option<HeaderRef> {
        match self {
            Self::Beat(beat) => beat.header,
            Self::Signature { header, .. } => Some(*header),
            _ => None,
        }
    }

    /// Whether rounds are made of such messages.
    pub(crate) fn is_traffic(&self) -> bool {
        matches!(self, Self::Beat(_) | Self::Chunk(_) | Self::Parcel { .. } | Self::Slice(_))
    }

    /// Whether it needs no order with any other message. Others may then overtake it, and a pause
    /// in reading need stop only these.
    pub fn is_bulk(&self) -> bool {
        matches!(
            self,
            Self::Slice(_)
                | Self::Parcel { is_bulk: true, .. }
                | Self::Fetched { asked: Fetch::History { .. }, .. }
        )
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Fetch {
    Rounds {
        from: u64,
    },
    Index {
        checkpoint: u64,
    },
    Pieces {
        checkpoint: u64,
        from: u32,
    },
    /// The newest rounds of history from `from` up to just before `until`.
    History {
        from: u64,
        until: u64,
    },
    /// The next file of skipped transfers. Only mates ask for it.
    Skipped {
        from_file: u32,
    },
    /// Which rounds its history has. Only mates ask for it.
    Held,
    /// Only a member that votes asks for it, or gives it.
    Receipt {
        id: TransferId,
    },
    /// Up to just before `until`, and on to a certificate.
    SomeRounds {
        from: u64,
        until: u64,
    },
    SomePieces {
        checkpoint: u64,
        from: u32,
        until: u32,
    },
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, EnumDiscriminants)]
#[strum_discriminants(name(FoundKind), vis(pub(crate)), derive(FromRepr))]
pub enum Found {
    /// The last has a certificate, and the header chain ties the others to it.
    Rounds(Vec<FetchedRound>),
    Index(Vec<Hash>),
    Pieces(#[borsh(deserialize_with = "crate::sizes::read_pieces")] Vec<Vec<u8>>),
    History(Offer),
    Nothing,
    /// The index that was asked for is missing. This names an older checkpoint that is not.
    EarlierCheckpoint(Arc<Certificate>),
    Skipped {
        file: u32,
        transfers: Vec<SkippedTransfer>,
    },
    /// Rounds whose certificate is too far on for one reply to have all up to it.
    RoundsBefore(Vec<FetchedRound>, Onward),
    Held(Vec<Range<u64>>),
    /// Another of these, as a zstd frame.
    Packed(Vec<u8>),
    Receipt(Box<Receipt>),
    /// As `Rounds`, with each one's results as a log keeps them, or no bytes.
    Ran {
        rounds: Vec<FetchedRound>,
        #[borsh(deserialize_with = "crate::sizes::read_pieces")]
        results: Vec<Vec<u8>>,
    },
}

/// The headers that lead from a round to a later certificate.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Onward {
    pub headers: Vec<Header>,
    pub certificate: Arc<Certificate>,
}
