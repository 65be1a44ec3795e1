//! The guard away from a member's node: the watchtower, its client, and a lone exit.

mod client;
mod early_guard;
mod exit;
mod follow;
mod known;
mod pledging;
mod routes;
mod sentry;
mod tower;
mod vault;

pub use crate::known::KnownManifest;
pub use client::{Connection, TowerClient};
pub use early_guard::guard_early;
pub use exit::{Exit, Forecast, Step};
pub use follow::{Best, Verified, describe, guard_alone};
pub use sentry::TowerStatus;
pub use tower::{Tower, TowerConfig};
pub use vault::stored_certificate;

const CERTIFICATE_PATH: &str = "/v1/certificate";
/// Frozen, as a member and its watchtower may run different releases.
const RELEASE_PATH: &str = "/v1/release";
const CONTACT_PATH: &str = "/v1/contact";
/// On the response that opens a contact, unless a release before 0.11.0 has started the watchtower.
const GUARDS_STAYS_HEADER: &str = "headwater-guards-stays";
/// The largest certificate, with 16 members and 64 unpaid withdrawals, is under 7 KiB, and all
/// marks are under 3.
const MAX_MEMORY_BYTES: usize = 16 * 1024;
