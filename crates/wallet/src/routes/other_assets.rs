//! Addresses' balances in the assets besides the coin, on a member's word. Nothing is decided by these.

use std::time::Duration;

use futures_util::{StreamExt, stream};
use headwater_format::{Address, Sum};
use tokio::time::{Instant, timeout_at};

use super::ServiceState;
use super::status::BALANCES_AT_ONCE;

impl ServiceState {
    /// None for an address of which no member has given all within `patience`.
    pub(super) async fn other_assets(
        &self,
        addresses: &[Address],
        patience: Duration,
    ) -> Vec<Option<Vec<Sum>>> {
        let (mut units, deadline) = (self.manifest().units(), Instant::now() + patience);
        units.retain(|unit| !unit.asset.is_coin());
        let mut asks = Vec::new();
        for &address in addresses {
            for unit in units.clone() {
                asks.push(async move {
                    (Instant::now() < deadline).then_some(())?;
                    let amount =
                        timeout_at(deadline, Box::pin(self.balance(address, unit.asset))).await;
                    Some(unit.sum(amount.ok()?.ok()?))
                });
            }
        }
        let sums: Vec<Option<Sum>> = stream::iter(asks).buffered(BALANCES_AT_ONCE).collect().await;
        let of_address =
            |at: usize| sums[at * units.len()..][..units.len()].iter().cloned().collect();
        (0..addresses.len()).map(of_address).collect()
    }
}
