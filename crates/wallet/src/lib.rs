//! The shell around the wallet's engine: its journal, its ways to the members, and its HTTP API.
//! `docs/wallet.md` is the manual.
//!
//! One thread runs the engine, and two write its journal. They work in batches, and nothing
//! leaves before the batch's orders are on disk.

mod adopter;
mod archives;
mod arrival;
mod callers;
mod caught;
mod claims;
mod command;
mod config;
mod core;
mod cursors;
mod doubled;
mod earlier_heads;
mod ended;
mod failures;
mod feed_lags;
mod former_offers;
mod incoming;
mod init;
mod journal;
mod keys;
mod lapses;
mod last_keys;
mod learnt;
mod link;
mod mates;
mod mistakes;
mod move_marks;
mod moving;
mod nodes;
mod partner;
mod plain_cursors;
mod questions;
#[cfg(test)]
mod read_errors;
mod readers;
mod remote;
mod report;
mod routes;
mod sealed;
mod service;
mod state;
mod sub_accounts;
mod succession;
mod time;
mod turns;
mod verifier;
mod waits;
mod webhook;

pub use adopter::adopter_in;
pub use claims::keep_formers;
pub use command::{Command, UnfitToken};
pub use config::Setup;
pub use earlier_heads::{Due, EarlierHeads};
pub use headwater_book as engine;
pub use init::{Adoption, Outlook, Past, Pockets};
pub use journal::{Journal, Store};
pub use keys::has_run;
pub use mistakes::Mistake;
pub use move_marks::{MarkReader, MoveMark};
pub use moving::Debt;
pub use nodes::Node;
pub use remote::RemoteWallet;
pub use report::{STOPPED, explain_delay, explain_refusal};
pub use service::Service;
pub use succession::Records;
pub use time::Time;
pub use verifier::Verifier;
