//! The ledger's tip with its age, for a caller that must know that it hears of the present.

use std::time::Duration;

use headwater_format::{BlockRef, HeadId, PublicKey, ViewQuery, pace_ms};
use headwater_lookout::{Now, Unusable};

use crate::call::{Call, Dated};
use crate::wire::ViewRequest;
use crate::{LedgerClient, LedgerError, now};

/// Its age came with this request's nonce, so no gateway can have kept the answer from earlier.
#[derive(Debug, Clone, Copy)]
pub struct DatedTip {
    pub block: BlockRef,
    /// How often the ledger shows that it is alive: see [`pace_ms`].
    pub pace: Duration,
    pub asked: Now,
    pub age_when_asked: Duration,
}

impl DatedTip {
    pub fn age(&self, now: Now) -> Duration {
        self.age_when_asked.saturating_add(Duration::from_millis(now.ms_since(self.asked)))
    }
}

impl LedgerClient {
    /// From the first gateway that dates its tip, and whose tip `is_young`.
    pub async fn young_tip(
        &self,
        is_young: fn(&DatedTip) -> bool,
    ) -> Result<DatedTip, LedgerError> {
        // A view of no head is cheap, and gives no lease.
        let (head, fuel) = (HeadId::default(), PublicKey([0; 32]));
        let query = ViewQuery { head, fuel, events_after: u64::MAX, known_final: None };
        let request = &ViewRequest { query, wait_past: None, wait_ms: 0 };
        let ask = |call: Call| async move {
            let asked = now();
            let Dated { view, tip_age_ms, .. } =
                call.view(request, headwater_http::failover::REPLY_TIMEOUT).await?;
            let dated = tip_age_ms.map(|age_ms| DatedTip {
                block: view.tip,
                pace: Duration::from_millis(pace_ms(view.block_ms)),
                asked,
                age_when_asked: Duration::from_millis(age_ms),
            });
            dated.filter(is_young).ok_or_else(|| LedgerError::Unusable {
                url: call.endpoint.to_string(),
                why: Unusable::OldTip,
            })
        };
        self.gateways.any(Duration::ZERO, ask).await
    }
}
