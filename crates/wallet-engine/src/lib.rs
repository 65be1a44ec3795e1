//! Pays each payment id at most once, whatever its journal holds and however many copies run.
//!
//! The head's history is the record of what was paid: each transfer carries a memo of its id.
//!
//! 1. An engine first *sweeps*: it merges every entry of every account, which kills whatever was
//!    signed before, here or elsewhere.
//! 2. It then reads every account's feed to its end. Only now does it know all that was paid,
//!    provided that the feeds add up to what it swept.
//! 3. It spends only descendants of its sweep, so another wallet's sweep leaves it nothing to sign with.
//! 4. At any surprise it starts again at 1.
//!
//! It also reads the addresses that its accounts had before a change of key, and pays nothing where
//! ids may be paid from accounts that it cannot see.
//!
//! No signed transfer is therefore ever stored. The journal is a [`Cache`] of history, and an
//! [order log](order_log) of what is yet to be done.

mod cache;
mod engine;
mod flights;
mod interface;
mod memo;
mod memory;
pub mod order_log;
mod payment;
mod purse;
mod tally;

pub use cache::{Cache, Place, Rows};
pub use engine::Engine;
pub use interface::*;
pub use memo::{IdHash, Memo, short_hash};
pub use memory::{Bookmark, Lineage, Memory};
pub use payment::*;
