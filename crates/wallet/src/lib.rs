//! The shell around the wallet's engine: its journal, its ways to the members, and its HTTP API.
//! `docs/build/wallet.md` is the manual.
//!
//! One thread runs the engine, and two write its journal. They work in batches, and nothing
//! leaves before the batch's orders are on disk.

mod archives;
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
mod gone_on;
mod incoming;
mod init;
mod journal;
mod keys;
mod lapses;
mod learnt;
mod link;
mod mates;
mod mistakes;
mod nodes;
mod other_spenders;
mod partner;
mod payout_news;
mod questions;
#[cfg(test)]
mod read_errors;
mod records;
mod remote;
mod report;
mod routes;
mod sealed;
mod service;
mod state;
mod sub_accounts;
mod time;
mod turns;
mod verifier;
mod waits;
mod webhook;

pub use claims::keep_formers;
pub use command::{Command, UnfitToken, page_of_book};
pub use config::Setup;
pub use gone_on::GoneOn;
pub use headwater_book as engine;
pub use init::{Made, Past};
pub use journal::{Journal, Store};
pub use mistakes::Mistake;
pub use nodes::Node;
pub use remote::RemoteWallet;
pub use report::{STOPPED, explain_delay, explain_refusal};
pub use service::Service;
pub use time::Time;
pub use verifier::Verifier;
