//! The guard away from a member's node: the watchtower, its client, a lone exit, and an
//! outside owner's claim.

mod claim;
mod client;
mod exit;
mod follow;
mod routes;
mod tower;
mod vault;

pub use claim::claim;
pub use client::TowerClient;
pub use exit::{Exit, Forecast, Step};
pub use follow::{Best, describe};
pub use tower::{Tower, TowerConfig, TowerStatus};

const CERTIFICATE_PATH: &str = "/v1/certificate";
/// The largest certificate, with 16 members and 64 unpaid withdrawals, is under 7 KiB.
const MAX_CERTIFICATE_BYTES: usize = 8 * 1024;
