//! What a head should hold, worked out plainly and apart from the real execution.
//!
//! [`Model`] runs rounds by every rule, for the state's tests and the simulator. The bench's audit
//! sees only the ids of applied transfers, and tens of millions of them, so it uses the model's
//! [`Totals`] alone.

mod accounts;
mod room;
mod rounds;
mod stays;
mod totals;

pub use rounds::Model;
pub use totals::{Owner, Totals};
