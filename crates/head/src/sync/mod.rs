//! Brings this member and its peers level, after a new link or a loss of data.

mod catch_up;
mod copies;
mod filling;
mod greeting;
mod guests;
mod joiners;
mod leavers;
mod left_out;
mod mending;
mod receipts;
mod relaying;
mod replay;
mod serving;
mod skipped;
mod sources;
mod spread;

pub use self::joiners::FIRST_JOINER;
pub use catch_up::Target;
pub(crate) use catch_up::{CatchUp, Verified};
pub(crate) use filling::Filling;
pub use filling::Held;
pub(crate) use greeting::{end_greeting, greet, parcel_messages};
pub use guests::call_link;
pub use guests::called_on;
pub use leavers::Leaver;
pub(crate) use left_out::last_for;
pub use left_out::left_out_caller;
pub(crate) use mending::Mending;
pub(crate) use receipts::Receipts;
pub(crate) use replay::{Conflict, replay};
pub(crate) use serving::Serving;
pub(crate) use skipped::SkippedCopying;
pub use sources::Mate;
pub(crate) use sources::{Candidates, Source};
