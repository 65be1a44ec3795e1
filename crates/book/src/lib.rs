//! Pays each payment id at most once, whatever its journal holds and however many copies run.
//!
//! A wallet's *book* is a chain of links in the head, each of which spends the one before. There is
//! one rule:
//!
//! **An id has ended if it is in the book. A wallet links an id only behind a chain that it knows
//! whole, and that lacks it.**
//!
//! A wallet that has missed a link spends a tip that is gone, so nothing that it signs can be saved.
//! At any surprise it therefore drops what it has signed, reads the book, and signs again. No signed
//! transfer is ever stored. The journal is a [`Cache`] of the book, and an [order log](order_log) of
//! what is yet to be done.
//!
//! A link can also *adopt* the ids of a book that can grow no more, or those of [older wallets](old).
//! `docs/book.md` has the format.

mod blame;
mod cache;
mod engine;
mod fact;
mod flights;
mod interface;
mod listing;
mod memory;
mod note;
pub mod old;
mod order;
pub mod order_log;
mod payment;
mod payouts;
mod prefetch;
mod purse;
mod purses;
mod request;
mod sender;
mod series;
mod small_set;
mod window;

pub use blame::Teller;
pub use cache::{Cache, Durable, Place, Rows, Written};
pub use engine::{Engine, LateSweep, Reader};
pub use fact::Fact;
pub use interface::*;
pub use listing::{Coin, Coins, Listing, OffersSaid, Wanted};
pub use note::{Digest, Note, Vouches};
pub use order::{Kind, Order, Pocket};
pub use payment::*;
pub use request::*;
pub use sender::{Caller, Sender};
pub use series::SeriesId;
