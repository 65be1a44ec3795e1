//! What a member's answers are checked against.

use anyhow::{Context, Result, ensure};
use headwater_client::Client;
use headwater_format::{Header, HeaderRef, Manifest};
use headwater_ledger_net::LedgerClient;

use crate::saved::require_saved;
use crate::stays::{Stay, Stays};

pub(crate) const NEEDS_LEDGER: &str =
    "only the main ledger can show that: set --ledger or HEADWATER_LEDGER_URL";

pub struct Trust {
    /// The newest, from the reader's own copy.
    pub manifest: Manifest,
    pub ledger: Option<LedgerClient>,
    /// It is believed on what no header states: in which rounds a party moved, what came of history
    /// that is gone, and which snapshot is the newest.
    pub is_own_member: bool,
}

pub(crate) struct Settled {
    pub header: HeaderRef,
    /// If the main ledger tells it.
    pub time_ms: Option<u64>,
}

/// The header on which the main ledger, if there is one to ask, has ended the manifest's life for good.
pub(crate) async fn settled_header(
    (manifest, ledger): (&Manifest, Option<&LedgerClient>),
) -> Result<Option<Header>> {
    let Some(ledger) = ledger else { return Ok(None) };
    Ok(ledger.final_header(manifest).await?)
}

/// For a member which says that the head has settled on `snapshot`. Only the main ledger shows
/// that, or a saved snapshot in which every member has agreed to the end.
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
            "{said}, and {NEEDS_LEDGER}"
        );
        let header = certificate.header.reference();
        require_saved(client, manifest, None, header).await?;
        return Ok(Settled { header, time_ms: None });
    };
    if let Some(Stay { last, time_ms, .. }) = Stays::of(manifest, Some(ledger)).await?.stop {
        return Ok(Settled { header: last, time_ms });
    }
    let header = ledger.settled_header(manifest.head_id()).await?.with_context(|| {
        format!("{said}, and the main ledger does not: try again, or use another member")
    })?;
    let time_ms = ledger.settled_ms(manifest.head_id()).await?.filter(|it| *it > 0);
    Ok(Settled { header: header.reference(), time_ms })
}
