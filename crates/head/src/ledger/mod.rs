//! The member's side of the main ledger: what it shows, when to close, and the guard's work.

mod clock;
mod countdown;
mod duties;
mod view;

pub use self::view::Tip;
pub(crate) use clock::LedgerClock;
pub(crate) use countdown::{Countdown, Work};
pub(crate) use duties::Duties;
pub(crate) use view::LedgerView;
