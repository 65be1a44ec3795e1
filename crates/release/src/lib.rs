//! Staged upgrades: a later release waits in a data folder until all members have it.
//! `docs/operate/upgrades.md` is the manual, and `journal/decisions/staged-upgrades.md` has the reasons.
//!
//! Every release must understand every other here. So the file names, the checks' command lines, the legacy,
//! the parting state, the signals that are blocked at the start, and all in [`words`] may never change.

mod folder;
mod image;
mod parting;
mod program;
mod staging;
mod tries;
pub mod words;

pub use folder::Folder;
pub use image::Image;
pub use parting::PartingState;
pub use program::Program;
pub use staging::{Staged, Staging};
pub use tries::Duty;

/// The program's version and that of its peer protocol, such as `0.8.0+5`.
pub type Release = semver::Version;

/// This program's, if it speaks that version of the peer protocol.
pub fn with_protocol(protocol: u16) -> Release {
    format!("{}+{protocol}", env!("CARGO_PKG_VERSION")).parse().expect("Cargo checks the version")
}
