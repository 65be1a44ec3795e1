//! Everything that is signed, hashed or stored, and the validation that both ledgers share.
//!
//! The binary encoding is Borsh; `docs/format.md` is the schema. In JSON, amounts are strings.

mod account;
mod account_proof;
mod account_receipt;
mod address;
mod amendment;
mod answer;
mod applied;
mod asset;
mod bytes32;
mod certificate;
mod chain;
mod claim;
mod claim_batch;
mod debit;
mod editions;
mod encoding;
mod head_address;
mod header;
mod header_hash;
mod header_proof;
mod keys;
pub mod limits;
mod manifest;
pub mod merkle;
mod offer;
mod old_memo;
mod operation;
mod page;
mod receipt;
mod round;
mod time;
mod transfer;
mod turn;
mod units;
mod validate;
mod version;
mod view;

pub use account::*;
pub use account_proof::*;
pub use account_receipt::*;
pub use address::*;
pub use amendment::*;
pub use answer::*;
pub use applied::*;
pub use asset::*;
pub use bytes32::*;
pub use certificate::*;
pub use chain::*;
pub use claim::*;
pub use debit::*;
pub use editions::*;
pub use encoding::*;
pub use head_address::*;
pub use header::*;
pub use header_hash::*;
pub use header_proof::*;
pub use keys::*;
pub use manifest::*;
pub use offer::*;
pub use old_memo::*;
pub use operation::*;
pub use page::*;
pub use receipt::*;
pub use round::*;
pub use time::*;
pub use transfer::*;
pub use units::*;
pub use validate::*;
pub use version::*;
pub use view::*;

/// The version of transfers.
pub const VERSION: u8 = 1;
