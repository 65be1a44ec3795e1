//! Times the code of the two hot paths on one thread, with no sockets or disks, and checks its answers.
//!
//! Their clocks are virtual, so a busy machine changes how long a run takes, and not what it does.

pub mod engine;
mod meter;
pub mod step;

pub use meter::Costs;
