//! The small files that people handle: keys, manifests, exit kits and configuration.
//!
//! Every error names the file. Every write is whole and durable, or does not happen.

mod documents;
mod draft;
mod folders;
mod found;
pub mod in_force;
mod keys;
mod own_secrets;
mod payout;
mod settings;
mod settlement;
mod text;

pub use documents::*;
pub use draft::*;
pub use folders::{create_folder, remove};
pub use found::Found;
pub use keys::*;
pub use own_secrets::*;
pub use payout::*;
pub use settings::{Settings, differences};
pub use settlement::{SETTLED_MS_FILE, SETTLEMENT_FILE, STAYERS_FILE, Settlement};
pub use text::*;

/// Changes when the machine restarts, and so when unsynced writes may have been lost.
pub fn boot_id() -> Option<String> {
    std::fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()
}
