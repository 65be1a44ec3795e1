//! The small files that people handle: keys, manifests, exit kits and configuration.
//!
//! Every error names the file. Every write is whole and durable, or does not happen.

mod documents;
mod keys;
mod payout;
mod text;

pub use documents::*;
pub use keys::*;
pub use payout::*;
pub use text::*;
