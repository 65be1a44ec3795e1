//! One step of a head's rounds: the lanes that feed them, the votes that save them, and their pace.
//!
//! It has no sockets, disks or clocks, and knows nothing of the state, the main ledger, recovery or
//! stalls. It reaches the member that runs it only through [`Out`] and [`Peers`].

mod checks;
mod message;
mod ports;
mod seat;

mod headway;
mod pacing;
mod votes;

mod lanes;

#[cfg(test)]
mod rig;

pub use checks::{CheckedChunk, ChunkId, Unchecked};
pub use lanes::{
    HEAVY_ROUND_TRANSFERS, Lanes, MAX_OPEN_WEIGHT, MAX_STREAMED_WEIGHT, MOST_ASKS, Parcels, Placed,
    RoundSize, SLICE_BYTES, STREAMS_PER_ROUND, Statement, WholeRound, weight,
};
pub use message::{Announced, MAX_LISTED_CERTIFICATES, Message, Offence, Slice};
pub use pacing::Pacer;
pub use ports::{Effect, LinkId, LogPosition, Out, Peers, Record};
pub use seat::Seat;
pub use votes::{Certificates, Executed, Holds, LogEnd, Outranked, Ready, Signing, Tally};
