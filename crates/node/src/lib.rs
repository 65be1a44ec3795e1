//! One member as a process: the sockets, clocks, disks and threads around [`headwater_head::Member`].

mod amending;
mod certificates;
mod checks;
mod clock;
mod config;
mod driver;
mod early_guard;
mod exit_kit;
mod group;
mod history;
mod key_reuse;
mod ledger;
mod link;
mod log_writer;
mod node;
mod opening;
mod patience;
mod payout;
mod saved_note;
mod second_look;
mod stages;
mod storage;
mod threads;
mod tickets;
mod tower;
mod upgrading;
mod voting_thread;
mod waiting_member;

pub use config::*;
pub use exit_kit::read_log;
pub use group::{GroupConfig, check_node_name};
pub use headwater_group::GROUP_SIZE;
pub use key_reuse::{check_keys_unused, require_new_keys_unused};
pub use link::{LINK_VERSION, MAGIC as LINK_MAGIC, Securer};
pub use node::{check, check_start, check_with_data, run};
pub use upgrading::release;
