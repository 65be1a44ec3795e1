//! Fuel is not spent while a head may need it, as a guard that cannot pay for a contest can be robbed.

use anyhow::{Result, bail, ensure};
use headwater_files::fingerprint;
use headwater_format::{HeadId, Manifest, PagesPaid, PublicKey};
use headwater_ledger_net::{LedgerClient, Views};

use crate::output::Output;

/// The ledger knows members' keys, and those that are pledged, as a watchtower's is.
pub async fn require_no_head(ledger: &LedgerClient, key: PublicKey) -> Result<()> {
    require_none(&ledger.heads_served_by(key).await?)
}

fn require_none(served: &[HeadId]) -> Result<()> {
    if let Some(&head) = served.first() {
        bail!(
            "this key still guards the head {}, and needs its fuel until that has settled for good",
            fingerprint(head)
        );
    }
    Ok(())
}

/// At the tip, neither the head that it `served` needs this key, nor any that the ledger knows of.
pub async fn require_free(ledger: &LedgerClient, key: PublicKey, served: &Manifest) -> Result<()> {
    require_none(&ledger.heads_served_at_tip(key).await?)?;
    let head = ledger.newest_life(served.head_id()).await?;
    let name = fingerprint(served.head_id());
    let unpaid = || {
        format!(
            "the head {name} has not paid out all its pages, which this fuel may have to pay for: \
             leave the node running until it has"
        )
    };
    let lives = head.as_ref().and_then(|it| it.lives.as_ref());
    for ended in lives.iter().flat_map(|it| &it.ended) {
        let members = &lives.map_or(served, |it| &it.manifest).at(ended.last.edition()).members;
        let has_served = members.iter().any(|card| card.keys.fuel == key);
        ensure!(!has_served || matches!(ended.pages, PagesPaid::All { .. }), unpaid());
    }
    if let Some(head) = head.filter(|it| it.settled_height.is_some()) {
        ensure!(head.paid_pages >= head.certificate.header.other_owners.page_count(), unpaid());
        return Ok(());
    }
    // A member's key that the ledger does not list has been replaced or left out, or its head never opened.
    let editions = (0..=served.edition()).map(|edition| served.at(edition));
    ensure!(
        editions.flat_map(|it| &it.members).any(|card| card.keys.fuel == key),
        "the head {name} has not settled, and a watchtower with this key may still guard it"
    );
    Ok(())
}

/// A rollback could undo the settlement or the amendment, and leave the payment standing.
pub async fn wait_until_free(
    views: &mut Views,
    key: PublicKey,
    served: &Manifest,
    out: Output,
) -> Result<()> {
    loop {
        let tip = views.look().await?.tip;
        require_free(views.client(), key, served).await?;
        if views.look().await?.tip != tip {
            continue;
        }
        out.progress(format_args!(
            "no head needs this fuel as of block {}: waiting until that is final",
            tip.height
        ));
        while views.next().await.last_final.height < tip.height {}
        if views.is_final(tip).await? {
            return Ok(());
        }
    }
}
