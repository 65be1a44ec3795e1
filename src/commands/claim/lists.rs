//! Paying lists of withdrawals, which are put together again from their payer's reports.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use headwater_claim::pay_lists;
use headwater_files::read_text_up_to;
use headwater_format::{
    Address, Asset, Entry, EntryId, HeadId, HeadView, List, Manifest, SecretKey, Unit,
};
use headwater_ledger_net::Views;
use serde::Deserialize;
use serde_json::json;
use serde_with::{DisplayFromStr, serde_as};

use crate::output::Output;

const MAX_FILE_BYTES: u64 = 256 << 20;

#[derive(Deserialize)]
struct Page {
    payments: Vec<Report>,
}

#[serde_as]
#[derive(Deserialize)]
struct Report {
    to: Option<Address>,
    #[serde_as(as = "Option<DisplayFromStr>")]
    amount: Option<u64>,
    unit: Option<Unit>,
    payout: Option<Payout>,
}

#[derive(Deserialize)]
struct Payout {
    number: Option<u64>,
    place: Option<u8>,
    entry: Option<EntryId>,
}

pub async fn claim(
    path: &Path,
    (views, view): (&mut Views, &HeadView),
    manifest: &Manifest,
    payer: &SecretKey,
    out: Output,
) -> Result<()> {
    let head = manifest.head_id();
    let lists = read(path, head).with_context(|| format!("--lists {}", path.display()))?;
    let whole = lists.values().map(|it| List(it.values().copied().collect()));
    let by_hash: HashMap<_, _> = whole.map(|it| (it.hash(), it)).collect();
    let mut paid = BTreeSet::new();
    let (mut unpaid, mut absent) = loop {
        let (now_paid, unpaid) =
            pay_lists(views, manifest, &|hash| by_hash.get(&hash).cloned(), payer).await?;
        paid.extend(now_paid);
        let status = views.client().newest_life(head).await?;
        let status = status.context("the main ledger has no such head")?;
        let is_open = |it: &u64| !status.has_paid_for_good(*it) && !unpaid.contains(it);
        let open = Vec::from_iter(lists.keys().copied().filter(is_open));
        // The ledger knows a list only by a header. If it has that, the list is paid but not yet
        // for good, or has only just come.
        if open.iter().all(|it| *it >= status.certificate.header.withdrawals.count) {
            break (unpaid, open);
        }
        views.next().await;
    };
    // A later life gives the number of a list that a stay has undone to another withdrawal.
    let counted = view.lives.iter().flat_map(|it| &it.ended).map(|it| it.last.withdrawals.count);
    for (&number, places) in lists.range(counted.min().unwrap_or(u64::MAX)..) {
        if let Some((&place, entry)) = places.first_key_value()
            && !unpaid.contains(&number)
            && !absent.contains(&number)
            && let id = EntryId::of_listed(head, number, place)
            && let made = views.client().paid_withdrawals(&[id]).await?
            && !made.iter().flatten().any(|it| it.pays_out(entry))
        {
            absent.push(number);
        }
    }
    unpaid.extend(&absent);
    out.result(
        &json!({ "head": head, "lists": paid, "unpaid_lists": unpaid }),
        format_args!(
            "paid {} lists of withdrawals for good. {} are unpaid",
            paid.len(),
            unpaid.len()
        ),
    );
    let advice = match (view.final_certificate(), &view.lives) {
        (Some(_), _) => {
            "The head has settled on an earlier one, so their money was paid out with their payer's"
        }
        (None, Some(_)) => {
            "If a stay has left their payer out, their money was paid out with its own. Otherwise \
             close the head with your newest kit, by `headwater exit`, and run this again"
        }
        (None, None) => {
            "Close the head with your newest kit, by `headwater exit`, and run this again"
        }
    };
    ensure!(
        absent.is_empty(),
        "the lists of withdrawals {unpaid:?} stay unpaid, and the main ledger lacks the snapshot \
         of {absent:?}. {advice}"
    );
    // The ledger does not know whose a list is, and a file cannot show what it lacks.
    ensure!(
        unpaid.is_empty(),
        "the lists of withdrawals {unpaid:?} stay unpaid. They may be other firms'. If they are \
         yours, give every page of your wallet's reports, with all_assets=true"
    );
    Ok(())
}

/// By their numbers and places. The file may have several pages, one after the other, and the lists
/// of earlier heads.
fn read(path: &Path, head: HeadId) -> Result<BTreeMap<u64, BTreeMap<u8, Entry>>> {
    let (text, mut lists) =
        (read_text_up_to(path, MAX_FILE_BYTES)?, BTreeMap::<_, BTreeMap<_, _>>::new());
    for page in serde_json::Deserializer::from_str(&text).into_iter::<Page>() {
        for Report { to, amount, unit, payout } in page?.payments {
            if let Some(Payout { number: Some(number), place: Some(place), entry }) = payout
                && entry.is_none_or(|it| it == EntryId::of_listed(head, number, place))
                && let Some((address, amount)) = to.zip(amount)
            {
                let asset = unit.map_or(Asset::COIN, |it| it.asset);
                lists.entry(number).or_default().insert(place, Entry { amount, address, asset });
            }
        }
    }
    Ok(lists)
}
