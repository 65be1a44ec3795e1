//! A member of a head, with no sockets or clocks: events in, effects out. Disk reads and long
//! computations go out as [`Job`]s.
//!
//! [`Member::handle`] only records what happened. [`Member::poll`] then derives what to do from
//! the member's state, so the order of events within a batch never matters.

mod admission;
mod catch_up;
mod checking;
mod checkpoints;
mod intake;
mod interface;
mod job;
mod lanes;
mod ledger;
mod links;
mod load;
mod member;
mod message;
mod outcomes;
mod pacing;
mod reads;
mod recovery;
mod replaying;
mod report;
mod request;
mod sealing;
mod sources;
mod tally;
#[cfg(test)]
mod tests;
mod voting;

pub use headwater_api::{Condition, LedgerStatus, Status};
pub use interface::*;
pub use job::{Done, Job, JobKind};
pub use member::Member;
pub use message::*;
pub use request::*;
