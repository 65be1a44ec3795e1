//! Whether a certified snapshot is saved.
//!
//! A liar can keep its own signature back, so that only it has a round's certificate. The head then
//! settles without that round.

use anyhow::{Context, Result, bail, ensure};
use headwater_client::Client;
use headwater_format::{BadReceipt, Header, HeaderRef, Manifest};

use crate::source::once_here;
use crate::trust::NEEDS_LEDGER;

/// Fails unless holds, a much later certificate or the `settled` header show `wanted` saved.
pub(crate) async fn require_saved(
    client: &Client,
    manifest: &Manifest,
    settled: Option<&Header>,
    wanted: HeaderRef,
) -> Result<()> {
    let (number, last) = (wanted.number, settled.map(Header::reference));
    if number == 0 || last == Some(wanted) {
        return Ok(());
    }
    if let Some(last) = last.filter(|it| it.number <= number) {
        bail!(
            "the head has settled on snapshot {}, without this member's snapshot {number}: use a \
             member that knows of the settlement",
            last.number
        );
    }
    let unproven = || format!("the member does not prove that snapshot {number} is saved");
    let receipt = once_here(|| client.snapshot_receipt(number)).await?;
    let proven = match receipt.verify(manifest, settled) {
        Err(BadReceipt::NeedsSettlement) if settled.is_none() => {
            bail!("{}. If the head has settled, {NEEDS_LEDGER}", unproven())
        }
        verdict => verdict.with_context(unproven)?,
    };
    // An honest member signs one header for each number, so a later one speaks for this one.
    ensure!(proven == wanted || proven.number > number, unproven());
    Ok(())
}
