//! An outside owner pays for its own page, instead of waiting for the members to get to it.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use headwater_format::{HeadView, Operation, Page, Phase, SecretKey};
use headwater_guard::pay_for;
use headwater_ledger_net::{Views, start_offering};

/// Offers `page` until it has been paid, by anyone, and that is final. `views` must list the
/// entries of `payer`. Each bid beats the members' and the crowd's, up to `max_fee`.
pub async fn claim(views: &mut Views, page: &Page, payer: &SecretKey, max_fee: u64) -> Result<()> {
    let (mut view, offers) = (views.look().await?, start_offering(views.client()));
    let header =
        view.final_certificate().context("the head's settlement is not final yet")?.header.clone();
    ensure!(
        page.belongs_to(&header.other_owners),
        "the page is not of the final snapshot: ask another member"
    );
    ensure!(
        max_fee >= view.min_fee,
        "the main ledger's least fee is {}: raise --max-fee",
        view.min_fee
    );
    let (mut fee, mut seen_paid_at) = (0, None);
    loop {
        if is_paid(&view, page) {
            if *seen_paid_at.get_or_insert(view.tip.height) <= view.last_final.height {
                return Ok(());
            }
        } else {
            seen_paid_at = None;
            fee = view.min_fee.max(view.crowded_out_fee).saturating_add(1).clamp(fee, max_fee);
            let fanout = Operation::Fanout { head: header.head, page: page.clone() };
            let body = pay_for(fanout, fee, &view.fuel).with_context(|| {
                format!("the key needs {fee} on the main ledger for the fee: fund it, or wait for the members to pay")
            })?;
            let _ = offers.send(Arc::new(body.sign([payer])));
        }
        view = views.past(view.tip).await;
    }
}

fn is_paid(view: &HeadView, page: &Page) -> bool {
    matches!(view.phase(), Some(Phase::Settled { paid_pages, .. }) if paid_pages.contains(&page.index))
}
