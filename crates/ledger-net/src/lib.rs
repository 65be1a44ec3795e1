//! The main ledger as a durable HTTP service ([`LedgerServer`]), and its client
//! ([`LedgerClient`]). The rules are in `headwater_ledger`.

mod admission;
mod apart;
mod block_page;
mod cache;
mod call;
mod client;
mod clock;
mod dated_tip;
mod follow;
mod forgotten;
mod gateways;
mod generate;
mod journal;
mod lease_file;
mod leases;
mod line;
mod lives;
mod miner;
mod offers;
mod poll;
mod probe;
mod record;
mod routes;
mod scouts;
mod scrub;
mod server;
mod service;
mod shared_fuel;
mod stamp;
mod start;
mod tables;
mod threads;
mod tries;
mod wire;

pub use apart::ledger_thread;
pub use client::{LedgerAdmin, LedgerClient, LedgerError};
pub use dated_tip::DatedTip;
pub use follow::{Polls, Views, mono_us, now};
pub use generate::generate_chain;
pub use headwater_ledger::{
    BY_HAND_BLOCK_MS, Block, Config, DepositState, DepositStatus, Diversion, EntryCursor,
    EntryPage, Erased, Flood, HeadStatus, Included, LedgerEntry, OfferError, Offered, Payout,
    PayoutReason, Pledge, Pledged, Rollback, Supply, TransferStatus, Violation,
};
pub use headwater_lookout::{Lookout, Now, Stamp, Unusable};
pub use lease_file::LeaseFile;
pub use lives::Reached;
pub use miner::RandomRollbacks;
pub use offers::Offers;
pub use server::{DEFAULT_OFFERS_PER_S, DEFAULT_SNAPSHOT_BYTES, LedgerServer, ServerOptions};
pub use shared_fuel::watch_fuel_key;
pub use wire::{ConfigChange, Info, RolledBack};
