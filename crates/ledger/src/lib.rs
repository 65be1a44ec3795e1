//! The main ledger, with no I/O, clock or randomness: the same calls give the same chain.
//!
//! [`Ledger::offer`] queues a transfer, [`Ledger::mine`] makes a block, [`Ledger::roll_back`]
//! replaces recent blocks, and [`Ledger::view`] tells a subscriber about its head.

mod amending;
mod archive;
mod block;
mod candidate;
mod chain;
mod config;
mod contract;
mod error;
mod first_tags;
mod fork;
mod listed;
mod lives;
mod mining;
mod offer;
mod pledges;
mod query;
mod queue;
mod revocations;
mod state;
mod tags;
#[cfg(feature = "testkit")]
pub mod testkit;
mod traces;
mod window;

pub use amending::manifest_comparisons_of_this_thread;
pub use archive::{Archive, Retirement, Rows, Shelf};
pub use block::{Block, Diversion, Included, LedgerEntry, Payout, PayoutReason};
pub use candidate::{Candidate, Verified};
pub use chain::{Ledger, Rules};
pub use config::{Config, Flood};
pub use error::{ControlError, OfferError, Violation};
pub use fork::{Erased, Rollback};
pub use headwater_format::BY_HAND_BLOCK_MS;
pub use offer::{Offered, Screened, Unverified, Witnessed};
pub use pledges::{Pledge, Pledged};
pub use query::{DepositStatus, EntryCursor, EntryPage, HeadStatus, Supply, TransferStatus};
pub use revocations::{FREE_REVOCATIONS_PER_BLOCK, Revocation};
pub use state::DepositState;
pub use tags::Tag;
pub use window::{Held, Window};
