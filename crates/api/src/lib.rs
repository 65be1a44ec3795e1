//! What a member's client API sends and takes. `docs/api.md` is the manual.

mod amending;
mod answer;
mod control;
mod error;
mod excerpts;
mod funding;
mod group;
mod history;
mod last_hour;
mod links;
mod member_status;
mod origins;
mod payments;
mod reads;
mod stall;
mod status;
mod staying;
mod stream;
mod summary;
mod upgrading;

pub use amending::*;
pub use answer::*;
pub use control::*;
pub use error::*;
pub use excerpts::*;
pub use funding::*;
pub use group::*;
pub use history::*;
pub use last_hour::*;
pub use links::*;
pub use member_status::*;
pub use origins::*;
pub use payments::*;
pub use reads::*;
pub use stall::*;
pub use status::*;
pub use staying::*;
pub use stream::*;
pub use summary::*;
pub use upgrading::*;

/// A submission with this header is for that head only.
pub const HEAD_HEADER: &str = "headwater-head";
/// A change of a customer's token with this header replaces none from after that snapshot.
pub const AS_OF_HEADER: &str = "headwater-as-of";
/// The longest that a request may ask to wait.
pub const MAX_WAIT_MS: u64 = 60_000;
/// The most items that a request may ask for.
pub const MAX_LIMIT: usize = 1000;
/// On a WebSocket's handshake: the newest format that the node reads.
pub const FORMAT_HEADER: &str = "headwater-format";
