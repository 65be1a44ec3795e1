//! A firm's wallet as a service: it pays each payment id exactly once. `docs/wallet.md` is the manual.
//!
//! One thread, the engine, makes every decision and owns the journal. It works in batches, and
//! nothing that it signs or says leaves before the batch is on disk.

mod config;
mod engine;
mod history;
mod journal;
mod link;
mod mark;
mod paid_list;
mod payment;
mod routes;
mod service;
mod tables;

pub use config::Setup;
pub use journal::Journal;
pub use paid_list::PaidList;
pub use service::{Service, accept_gap};
