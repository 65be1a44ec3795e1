//! A member as a group of three nodes, with no sockets or clocks: events in, effects out.
//!
//! Each node runs a [`Replica`], which wraps a member. To the leader's member a record is durable
//! once a majority has it. The others' members only replay certified rounds, and guard.
//! `docs/operate/groups.md` has the rules.

mod audition;
mod bounds;
mod callers;
mod calls;
mod consensus;
mod content;
mod core;
mod deadlines;
mod dispatch;
mod gate;
mod handover;
mod health;
mod image;
mod interface;
mod leaderless;
mod log;
mod mates;
mod notice;
mod orders;
mod pair;
mod pulse;
mod recalls;
mod relay;
mod replica;
mod roster;
mod start;
mod timing;
mod trailer;

pub use self::core::Core;
pub use audition::{CORE_PERCENT, Usage};
pub use consensus::Position;
pub use interface::{Config, Effect, Event, Message};
pub use notice::Notice;
pub use pair::{NodeId, Pair, Step};
pub use pulse::{Beat, Lead, Pulse};
pub use replica::Replica;
pub use roster::GROUP_SIZE;
pub use start::{Floor, Standing, terms_of_entry};
pub use timing::LOOK_US;
