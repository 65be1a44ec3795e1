//! A member of a head, with no sockets or clocks: events in, effects out. Disk reads and long
//! computations go out as [`Job`]s.
//!
//! [`Member::handle`] only records what happened. [`Member::poll`] then derives what to do from
//! the member's state, so the order of events within a batch never matters.
//!
//! Each module keeps its state private, and uses none from a lower group of this list.

mod config;
mod incarnation;
mod request;
mod timing;
mod trouble;
mod unwritten;

mod message;
mod orders;
mod sizes;

mod notice;

mod jobs;

mod interface;

mod exposure;
mod log_speed;
mod outbox;
mod rules;

mod links;
mod phase;

mod amending;
mod barrier;
mod by_member;
mod executor;
mod ledger;
mod logged_facts;
mod ports;
mod staying;

mod votes;
mod wire;

mod evidence;

mod intake;
mod reads;
mod retirements;
mod stall;
mod sync;

mod report;

mod member;

pub use config::{Config, LinkId, NodeKeys, Now, Tuning};
pub use headwater_api::{
    AmendmentStatus, AmendmentStep, Approval, CloseHold, Condition, Debt, GroupNode, GroupStatus,
    LeaversRisk, LedgerStatus, Membership, NodeRole, NodeTrouble, Owed, Standing, Status,
};
pub use headwater_marks::Contact;
pub use incarnation::{Incarnation, Succession};
pub use interface::*;
pub use jobs::load::load_state;
pub use jobs::parting::{Inherited, Listing, Parting};
pub use jobs::verdicts::last_before_agreement;
pub use jobs::{Done, Job, JobKind};
pub use ledger::Tip;
pub use logged_facts::note_undecodable;
pub use member::{GroupLog, GroupNews, Logged, Member, Outlook};
pub use message::*;
pub use notice::*;
pub use orders::{ORDER_LIFE_US, Order};
pub use request::*;
pub use sizes::{MAX_BALLAST_BYTES, MAX_MESSAGE_BYTES, MAX_ORDERED_BYTES};
pub use sync::call_link;
pub use sync::{FIRST_JOINER, Held, Leaver, Mate, Target, called_on, left_out_caller};
pub use timing::{CALL_US, RECONNECT_US, STUCK_US, backed_off_us};
pub use wire::{BadMessage, encode_slice};
