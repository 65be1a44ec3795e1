//! How far a member has proven that no snapshot is still to come.

use anyhow::Result;
use headwater_client::Client;
use headwater_client::api::Horizon;
use headwater_format::TimeWord;

use crate::Trust;
use crate::trust::settlement;

impl Trust {
    /// No snapshot after the horizon's will have an earlier time.
    pub(crate) async fn whole_until_ms(&self, client: &Client, horizon: &Horizon) -> Result<u64> {
        let Horizon { snapshot, complete_until_ms, ref words, is_settled } = *horizon;
        Ok(if is_settled {
            settlement(client, (&self.manifest, self.ledger.as_ref()), snapshot).await?;
            u64::MAX
        } else if self.is_own_member {
            complete_until_ms
        } else if TimeWord::are_everyones(words, &self.manifest) {
            TimeWord::complete_until_ms(words, snapshot)
        } else {
            0
        })
    }
}
