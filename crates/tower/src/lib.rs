//! The guard away from a member's node: the watchtower, its client, and the loop that both the
//! watchtower and a lone exit run.

mod client;

pub use client::TowerClient;

const CERTIFICATE_PATH: &str = "/v1/certificate";
/// The largest certificate, with 16 members and 64 unpaid withdrawals, is under 7 KiB.
const MAX_CERTIFICATE_BYTES: usize = 8 * 1024;
