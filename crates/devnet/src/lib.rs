//! A main ledger and the members of many heads, each as a child process.
//!
//! A [`Spec`] says what to run. A [`Plan`] works out every key, manifest and address from it, alike
//! on all hosts. A [`Devnet`] runs one host's share of a plan.

mod devnet;
mod layout;
mod machine;
mod money;
mod next_release;
mod plan;
mod ports;
mod process;
mod spec;
mod stays;

pub use devnet::{Devnet, PATIENCE, wait_for};
pub use machine::*;
pub use next_release::write_next_release;
pub use plan::Plan;
pub use ports::Ports;
pub use process::{Process, die_with_parent};
pub use rustix::process::Signal;
pub use spec::*;
