//! Archives and statements. Both read whole rounds, and believe only what certificates back.
//! `docs/build/reconcile.md` is the manual.

mod anchor;
mod archive;
mod archiver;
mod camt;
mod chain;
mod edge;
mod ending;
mod holder;
mod lineage;
mod lines;
mod period;
mod reach;
mod render;
mod returns;
mod saved;
mod source;
mod statement;
mod stays;
mod table;
mod trust;
mod verify;
mod walk;
mod written;

pub use archive::Archive;
pub use archiver::{Archiver, Saved};
pub use chain::Chain;
pub use edge::Signed;
pub use holder::{Holder, Holding};
pub use lineage::Lineage;
pub use render::{Format, Sheet, is_statement};
pub use source::{Source, fetch_rounds, recent_certificate};
pub use statement::{Bound, Given, Statement, Totals};
pub use trust::Trust;
pub use verify::{Verified, verify};
pub use written::{Unproven, Written};
