//! Everything that is signed, hashed or stored, and the validation that both ledgers share.
//!
//! The binary encoding is Borsh; `docs/format.md` is the schema. In JSON, amounts are strings.

mod address;
mod answer;
mod applied;
mod bytes32;
mod certificate;
mod chain;
mod claim;
mod claim_batch;
mod encoding;
mod head_address;
mod header;
mod header_hash;
mod header_proof;
mod keys;
pub mod limits;
mod manifest;
pub mod merkle;
mod operation;
mod receipt;
mod round;
mod time;
mod transfer;
mod validate;
mod version;
mod view;

pub use address::*;
pub use answer::*;
pub use applied::*;
pub use bytes32::*;
pub use certificate::*;
pub use chain::*;
pub use claim::*;
pub use encoding::*;
pub use head_address::*;
pub use header::*;
pub use header_hash::*;
pub use header_proof::*;
pub use keys::*;
pub use manifest::*;
pub use operation::*;
pub use receipt::*;
pub use round::*;
pub use time::*;
pub use transfer::*;
pub use validate::*;
pub use version::*;
pub use view::*;

/// The version of transfers and manifests.
pub const VERSION: u8 = 1;

/// For experiments only: the number that the file `HW_KNOBS` gives `name` now, as in `a=1,b=2`.
#[macro_export]
macro_rules! knob {
    ($name:literal, $default:expr) => {{
        static KNOB: std::sync::LazyLock<&std::sync::atomic::AtomicU64> =
            std::sync::LazyLock::new(|| $crate::follow_knob($name));
        match KNOB.load(std::sync::atomic::Ordering::Relaxed) {
            u64::MAX => $default,
            set => set as _,
        }
    }};
}

pub fn follow_knob(name: &'static str) -> &'static std::sync::atomic::AtomicU64 {
    use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
    static ALL: std::sync::Mutex<Vec<(&str, &AtomicU64)>> = std::sync::Mutex::new(Vec::new());
    let knob = &*Box::leak(Box::new(AtomicU64::new(u64::MAX)));
    let Ok(path) = std::env::var("HW_KNOBS") else { return knob };
    let read = move || {
        let Ok(text) = std::fs::read_to_string(&path) else { return };
        for (name, knob) in ALL.lock().unwrap().iter() {
            let value = |it: &str| it.strip_prefix(name)?.strip_prefix('=')?.parse().ok();
            knob.store(text.trim().rsplit(',').find_map(value).unwrap_or(u64::MAX), Relaxed);
        }
    };
    ALL.lock().unwrap().push((name, knob));
    read();
    static START: std::sync::Once = std::sync::Once::new();
    START.call_once(|| {
        std::thread::spawn(move || {
            loop {
                std::thread::sleep(std::time::Duration::from_millis(25));
                read();
            }
        });
    });
    knob
}
