//! A member of a head, with no sockets, clocks or threads: events in, effects out.

mod request;
mod status;

pub use request::*;
pub use status::*;
