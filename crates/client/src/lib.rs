//! A client for one member's API, and a wallet on top of it.

mod client;
mod error;
mod journal;
mod nodes;
mod sizes;
mod stream;
pub mod wallet;

pub use client::Client;
pub use error::Error;
pub use headwater_api as api;
pub use journal::{Journal, Signed};
pub use stream::{StreamReceiver, StreamSender};
