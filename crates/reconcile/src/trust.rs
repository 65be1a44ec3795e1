//! What a member's answers are checked against.

use anyhow::{Context, Result, ensure};
use headwater_client::Client;
use headwater_format::{HeaderRef, Manifest};
use headwater_ledger_net::LedgerClient;

pub struct Trust {
    /// The newest, from the reader's own copy.
    pub manifest: Manifest,
    pub ledger: Option<LedgerClient>,
    /// It is believed when it says in which rounds a party moved. At any other, all rounds are read.
    pub is_own_member: bool,
}

pub(crate) struct Settled {
    pub header: HeaderRef,
    /// If the main ledger tells it.
    pub time_ms: Option<u64>,
}

/// For a member which says that the head has settled on `snapshot`. Only the main ledger shows
/// that, or a certificate in which every member has agreed to the end.
pub(crate) async fn settlement(
    client: &Client,
    (manifest, ledger): (&Manifest, Option<&LedgerClient>),
    snapshot: u64,
) -> Result<Settled> {
    let said = "the member says that the head has settled";
    let Some(ledger) = ledger else {
        let certificate = client.snapshot(snapshot).await?;
        ensure!(
            certificate.header.last && certificate.verify(manifest).is_ok(),
            "{said}, and only the main ledger can show that: set --ledger or HEADWATER_LEDGER_URL"
        );
        return Ok(Settled { header: certificate.header.reference(), time_ms: None });
    };
    let header = ledger.settled_header(manifest.head_id()).await?.with_context(|| {
        format!("{said}, and the main ledger does not: try again, or use another member")
    })?;
    let time_ms = ledger.settled_ms(manifest.head_id()).await?.filter(|it| *it > 0);
    Ok(Settled { header: header.reference(), time_ms })
}
