//! Everything that is signed, hashed or stored, and the validation that both ledgers share.
//!
//! The binary encoding is Borsh; `docs/format.md` is the schema. In JSON, amounts are strings.

mod address;
mod answer;
mod bytes32;
mod certificate;
mod claim;
mod claim_batch;
mod encoding;
mod header;
mod keys;
pub mod limits;
mod manifest;
pub mod merkle;
mod operation;
mod receipt;
mod round;
mod transfer;
mod validate;
mod view;

pub use address::*;
pub use answer::*;
pub use bytes32::*;
pub use certificate::*;
pub use claim::*;
pub use encoding::*;
pub use header::*;
pub use keys::*;
pub use manifest::*;
pub use operation::*;
pub use receipt::*;
pub use round::*;
pub use transfer::*;
pub use validate::*;
pub use view::*;

/// The version of transfers, manifests and headers.
pub const VERSION: u8 = 1;

/// An experiment's setting, from the environment.
#[macro_export]
macro_rules! knob {
    ($name:literal, $default:expr) => {{
        static VALUE: std::sync::OnceLock<u64> = std::sync::OnceLock::new();
        *VALUE.get_or_init(|| std::env::var($name).map_or($default, |it| it.parse().unwrap()))
    }};
}
