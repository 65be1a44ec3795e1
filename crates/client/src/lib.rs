//! A client for one member's API, a wallet on top of it, and a client for a wallet service.

mod client;
mod error;
mod feed;
mod heights;
mod holders;
mod journal;
mod nodes;
mod outcomes;
pub mod service;
mod shown_manifest;
mod sizes;
mod stream;
mod trust;
pub mod wallet;

pub use client::Client;
pub use error::Error;
pub use headwater_api as api;
pub use heights::MOST_BLOCKS_AHEAD;
pub use journal::{Journal, Signed};
pub use shown_manifest::ShownManifest;
pub use stream::{StreamReceiver, StreamSender};
