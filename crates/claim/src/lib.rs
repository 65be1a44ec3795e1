//! Pays a settled head's outside owners and its lists of withdrawals, with or without a member's node.
//!
//! The ledger has only the root of their pages. The pages come from a node, or are rebuilt from
//! what a member left behind. No source is trusted: each page must lead to the ledger's root.

mod holdings;
mod pay;
mod rebuild;
mod stored_checkpoint;

pub use headwater_state::Pages;
pub use holdings::holdings;
pub use pay::{pay_all, pay_lists, pay_page};
pub use rebuild::{final_state, newest, rebuild};
