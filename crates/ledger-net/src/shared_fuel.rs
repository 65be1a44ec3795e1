//! Noticing that a fuel key serves two heads, each of which counts the same reserve as its own.
//!
//! A check before the first start cannot see a head that opens at the same time, or later.

use std::time::{Duration, Instant};

use headwater_format::limits::FINALITY_BLOCKS;
use headwater_format::{HeadId, PublicKey};
use tokio::sync::watch;
use tokio::time::sleep;

use crate::LedgerClient;

/// How often it looks whether a question is due, as the block time may change.
const TICK: Duration = Duration::from_secs(2);

/// Whether a head other than `own` has the present `key`, as of some blocks ago. `client` must be a clone of one
/// that follows the ledger.
pub fn watch_fuel_key(
    client: &LedgerClient,
    own: HeadId,
    key: impl Fn() -> PublicKey + Send + Sync + 'static,
) -> watch::Receiver<bool> {
    let (client, (is_shared, receiver)) = (client.clone(), watch::channel(false));
    tokio::spawn(async move {
        let mut asked: Option<Instant> = None;
        while !is_shared.is_closed() {
            let interval = client.block_time().map(|block| block * FINALITY_BLOCKS as u32);
            if interval.is_some_and(|interval| asked.is_none_or(|at| at.elapsed() >= interval))
                && let Ok(heads) = client.heads_served_by(key()).await
            {
                asked = Some(Instant::now());
                let other = heads.into_iter().find(|&head| head != own);
                if let (false, Some(other)) = (is_shared.send_replace(other.is_some()), other) {
                    tracing::warn!(%other, "the fuel key also serves another head, and both count one reserve");
                }
            }
            sleep(TICK).await;
        }
    });
    receiver
}
