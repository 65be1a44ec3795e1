//! Offering pages to the ledger until they are paid, by anyone, and that is final.

use anyhow::{Context, Result, ensure};
use headwater_format::{BlockRef, HeadView, List, Manifest, Operation, Page, SecretKey, Transfer};
use headwater_guard::{Guard, Knowledge, pay_for};
use headwater_ledger_net::{Offers, Views};

const NOT_FINAL: &str = "the head's settlement is not final yet";

/// Each bid beats the members' and the crowd's, up to `max_fee`. `views` lists `payer`'s entries.
pub async fn pay_page(
    views: &mut Views,
    page: &Page,
    payer: &SecretKey,
    max_fee: u64,
) -> Result<()> {
    let view = views.look().await?;
    let (header, on_ledger) = view.final_header().zip(view.head.as_ref()).context(NOT_FINAL)?;
    ensure!(
        page.belongs_to(&header.other_owners),
        "the page is not of the final snapshot: ask another member"
    );
    let (head, least, mut fee) = (on_ledger.life(), view.min_fee, 0);
    ensure!(max_fee >= least, "the main ledger's least fee is {least}: raise --max-fee");
    let is_paid = |view: &HeadView| view.has_paid_page(page.index);
    let offers = |view: &HeadView| {
        fee = view.min_fee.max(view.crowded_out_fee).saturating_add(1).clamp(fee, max_fee);
        let fanout = Operation::Fanout { head, page: page.clone() };
        let body = pay_for(fanout, fee, &view.fuel).with_context(|| lacks_money(fee))?;
        Ok(vec![body.sign([payer])])
    };
    offer_until_final(views, view, is_paid, offers).await
}

/// Pays every unpaid page as a member's node would: many at a time, at the least fee.
/// `at_tip` is told how many are left.
pub async fn pay_all(
    views: &mut Views,
    manifest: &Manifest,
    page: &dyn Fn(u64) -> Option<Page>,
    payer: &SecretKey,
    mut at_tip: impl FnMut(u64),
) -> Result<()> {
    let view = views.look().await?;
    let last = view.final_header().context(NOT_FINAL)?.clone();
    let unpaid = |view: &HeadView| view.pages_unpaid(&last);
    let mut guard = Guard::new(manifest.clone(), payer.clone(), None);
    let offers = |view: &HeadView| {
        at_tip(unpaid(view));
        let offers = guard
            .payout_offers(view, &Knowledge { page, ..Knowledge::of_certificate(None, false) });
        ensure!(!offers.is_empty(), lacks_free_money(view));
        Ok(offers)
    };
    offer_until_final(views, view, |view| unpaid(view) == 0, offers).await
}

/// Pays those of the lists that wait which `list` finds. Returns their numbers, and those of the rest.
pub async fn pay_lists(
    views: &mut Views,
    manifest: &Manifest,
    list: &dyn Fn(headwater_format::Hash) -> Option<List>,
    payer: &SecretKey,
) -> Result<(Vec<u64>, Vec<u64>)> {
    let view = views.look().await?;
    let waiting = &view.head.as_ref().context("the main ledger has no such head")?.lists;
    let (known, rest): (Vec<u64>, _) =
        waiting.keys().partition(|it| list(waiting[it].hash).is_some());
    let is_paid = |view: &HeadView| {
        view.head.as_ref().is_some_and(|head| {
            let count = head.certificate.header.withdrawals.count;
            known.iter().all(|it| *it < count)
                && head.lists.values().all(|it| list(it.hash).is_none())
        })
    };
    let mut guard = Guard::new(manifest.clone(), payer.clone(), None);
    let mut erased_at = None;
    let offers = |view: &HeadView| {
        let mut waiting = view.head.iter().flat_map(|head| head.lists.values());
        if !waiting.any(|it| list(it.hash).is_some()) {
            // Whoever brought their snapshot, if it still runs, brings it again within a block or two.
            ensure!(
                view.last_final.height <= *erased_at.get_or_insert(view.tip.height),
                "a rollback has erased the snapshot of the lists of withdrawals {known:?}. Unless the \
                 head has settled, run `headwater exit` with your newest kit, and then this again"
            );
            return Ok(Vec::new());
        }
        erased_at = None;
        let offers = guard
            .payout_offers(view, &Knowledge { list, ..Knowledge::of_certificate(None, false) });
        ensure!(!offers.is_empty(), lacks_free_money(view));
        Ok(offers)
    };
    // A list that no longer waits at the tip may still come back in a rollback.
    let status = views.client().newest_life(manifest.head_id()).await?;
    let not_final = status.context("the main ledger has no such head")?.final_unpaid_lists;
    if !known.is_empty() || not_final.iter().any(|it| !rest.contains(it)) {
        offer_until_final(views, view, is_paid, offers).await?;
    }
    Ok((known, rest))
}

fn lacks_money(fee: u64) -> String {
    format!("the key needs {fee} on the main ledger for each fee: fund it, and run this again")
}

fn lacks_free_money(view: &HeadView) -> String {
    let kept = match view.final_certificate() {
        Some(_) => "",
        None => ". Until the head has settled, its last two dispute fees are kept for an exit",
    };
    lacks_money(view.min_fee) + kept
}

async fn offer_until_final(
    views: &mut Views,
    mut view: HeadView,
    is_paid: impl Fn(&HeadView) -> bool,
    mut offers: impl FnMut(&HeadView) -> Result<Vec<Transfer>>,
) -> Result<()> {
    let (ledger, mut seen_paid_at) = (Offers::start(views.client()), Vec::new());
    loop {
        if is_paid(&view) {
            seen_paid_at.push(view.tip);
        } else {
            offers(&view)?.into_iter().for_each(|offer| ledger.send(offer));
        }
        // A rollback may move the payment to a later block, between two views that both show it.
        let is_deep = |tip: &mut BlockRef| tip.height <= view.last_final.height;
        for tip in seen_paid_at.extract_if(.., is_deep).collect::<Vec<_>>() {
            if views.is_final(tip).await.unwrap_or(false) {
                return Ok(());
            }
        }
        view = views.past(view.tip).await;
    }
}
