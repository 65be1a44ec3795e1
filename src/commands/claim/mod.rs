mod asking;
mod lists;

use std::collections::{BTreeSet, HashMap};
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use headwater_claim::{Pages, newest, pay_all, pay_lists, pay_page, rebuild};
use headwater_files::{ExitKit, KIT_FILE, read_key, read_manifest};
use headwater_format::{Address, Amounts, Asset, Manifest, Page, PublicKey, SecretKey, Sum};
use headwater_ledger_net::Views;
use headwater_reconcile::Archive;
use headwater_tower::describe;
use serde_json::json;

use super::client::{LedgerArgs, NodeArgs};
use crate::output::Output;

/// Pay the fee for an outside owner's payout from a settled head, instead of waiting its turn.
///
/// The owner's page comes from any member's node, data folder or archive, and is checked against
/// the main ledger.
#[derive(clap::Args)]
#[command(group(clap::ArgGroup::new("files").multiple(true).args(["data", "archive", "lists"])))]
pub struct Args {
    /// The key that pays the fee on the main ledger.
    #[arg(long, value_name = "FILE", env = "HEADWATER_KEY_FILE")]
    key: PathBuf,
    /// The owner to be paid. [default: the public key of --key]
    #[arg(long, value_name = "PUBLIC_KEY")]
    owner: Option<PublicKey>,
    /// The most to bid on a crowded ledger. [default: just below the head's dispute fee]
    #[arg(long, value_name = "AMOUNT")]
    max_fee: Option<u64>,
    /// Ask no node: use a member's data folder, or a copy of it. Nothing there is changed.
    #[arg(long, value_name = "FOLDER")]
    data: Option<PathBuf>,
    /// Ask no node: use a member's folder in its object store, or an archive that starts at snapshot 1 or where --data ends.
    #[arg(long, value_name = "FOLDER")]
    archive: Option<PathBuf>,
    /// The head's manifest. [default: the archive's, or that of the data folder's exit kit]
    #[arg(long, value_name = "FILE", requires = "files")]
    manifest: Option<PathBuf>,
    /// Instead, pay your own bulk withdrawals that no node has paid. The file has their reports, as a wallet's `GET /v1/payments?all_assets=true` or `withdraw --csv --json` gives them.
    #[arg(long, value_name = "FILE", requires = "manifest", conflicts_with_all = ["owner", "max_fee", "all", "data", "archive"])]
    lists: Option<PathBuf>,
    /// Pay every page, and every list of withdrawals, that is still unpaid.
    #[arg(long, requires = "files", conflicts_with_all = ["owner", "max_fee"])]
    all: bool,
    #[command(flatten)]
    node: NodeArgs,
    #[command(flatten)]
    ledger: LedgerArgs,
}

pub fn run(args: Args, out: Output) -> Result<()> {
    out.start_logging();
    super::block_on(claim(args, out))
}

async fn claim(args: Args, out: Output) -> Result<()> {
    let (payer, ledger) = (read_key(&args.key)?, args.ledger.client()?);
    let archive = args.archive.as_deref().map(Archive::open_after_gaps).transpose()?;
    let manifest = match (&args.manifest, &archive, &args.data) {
        (Some(path), ..) => read_manifest(path)?,
        (_, Some(archive), _) => archive.manifest().clone(),
        (.., Some(data)) => {
            ExitKit::read(&data.join(KIT_FILE)).context("give --manifest")?.manifest
        }
        _ => args.node.client()?.manifest().await?,
    };
    let mut views = Views::new(&ledger, &manifest, payer.public());
    let view = views.look().await?;
    let manifest = view.manifest_after(manifest.first()).unwrap_or(manifest.first()).clone();
    if let Some(path) = &args.lists {
        let lists = lists::read(path, manifest.head_id())
            .with_context(|| format!("--lists {}", path.display()))?;
        let by_hash: HashMap<_, _> = lists.values().map(|it| (it.hash(), it.clone())).collect();
        let mut paid = BTreeSet::new();
        let (mut unpaid, absent) = loop {
            let (now_paid, unpaid) =
                pay_lists(&mut views, &manifest, &|hash| by_hash.get(&hash).cloned(), &payer)
                    .await?;
            paid.extend(now_paid);
            let head = views.client().head(manifest.head_id()).await?;
            let head = head.context("the main ledger has no such head")?;
            let is_open = |it: &u64| !head.has_paid_for_good(*it) && !unpaid.contains(it);
            let open = Vec::from_iter(lists.keys().copied().filter(is_open));
            // The ledger knows a list only by a header. If it has that, the list is paid but not yet
            // for good, or has only just come.
            if open.iter().all(|it| *it >= head.certificate.header.withdrawals.count) {
                break (unpaid, open);
            }
            views.next().await;
        };
        unpaid.extend(&absent);
        let text = format!(
            "paid {} lists of withdrawals for good. {} are unpaid",
            paid.len(),
            unpaid.len()
        );
        out.result(
            &json!({ "head": manifest.head_id(), "lists": paid, "unpaid_lists": unpaid }),
            text,
        );
        let advice = match view.final_certificate() {
            Some(_) => {
                "The head has settled on an earlier one, so their money was paid out with their payer's"
            }
            None => "Close the head with your newest kit, by `headwater exit`, and run this again",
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
        return Ok(());
    }
    // The ledger pays a list at any stage, and that takes no data of the final snapshot.
    let pay_only_lists = async |views: &mut Views| {
        let pages = newest(&manifest, args.data.as_deref(), archive.as_ref())?;
        let (paid, _) = pay_lists(views, &manifest, &|hash| pages.list(hash), &payer).await?;
        out.progress(format_args!("paid {} of the lists that wait on the main ledger", paid.len()));
        anyhow::Ok(())
    };
    if args.all && view.final_certificate().is_none() {
        pay_only_lists(&mut views).await?;
    }
    let last = view.final_certificate().with_context(|| {
        let phase = describe(&view);
        format!("the head is {phase}: a page can be claimed once the head's settlement is final")
    })?;
    let owner = args.owner.unwrap_or(payer.public());
    let below_disputes = manifest.terms.dispute_fee.saturating_sub(1).max(view.min_fee);
    let pay = async |views: &mut Views, pages: Vec<Page>| {
        for page in &pages {
            out.progress(format_args!(
                "waiting until page {} is paid, and that is final",
                page.index
            ));
            pay_page(views, page, &payer, args.max_fee.unwrap_or(below_disputes)).await?;
        }
        anyhow::Ok(pages)
    };
    let found = if args.data.is_some() || archive.is_some() {
        out.progress(format_args!("rebuilding the pages of snapshot {}", last.number()));
        let pages = rebuild(&manifest, &last.header, args.data.as_deref(), archive.as_ref());
        if args.all
            && pages.is_err()
            && view.head.as_ref().is_some_and(|it| !it.lists.is_empty())
            && let Err(error) = pay_only_lists(&mut views).await
        {
            out.progress(format_args!("could not pay the lists of withdrawals: {error:#}"));
        }
        let pages = pages?;
        if args.all {
            return claim_all(&mut views, &manifest, &pages, &payer, out).await;
        }
        let own = manifest.units().into_iter().filter_map(|unit| pages.page_of(&owner, unit.asset));
        pay(&mut views, in_order(own.collect())).await?
    } else {
        let client = args.node.client()?;
        let named = pay(&mut views, asking::named(&client, &last.header, &owner).await?).await?;
        let hidden = asking::hidden(&client, &last.header, &owner, &named).await.with_context(|| {
            format!(
                "the {} pages that the member named are paid, but it does not show that {owner} has \
                 no other: ask another member, or use --data or --archive",
                named.len()
            )
        })?;
        in_order([named, pay(&mut views, hidden).await?].concat())
    };
    let leaves = found.iter().flat_map(|page| &page.owners).filter(|leaf| leaf.owner == owner);
    let owed: Amounts = leaves.map(|leaf| leaf.payout().value()).collect();
    let indexes: Vec<_> = found.iter().map(|page| page.index).collect();
    let first = indexes.first().filter(|_| !owed.is_empty()).with_context(|| {
        format!("{owner} has no page: it owned nothing in the head, or is a member and was paid with the others")
    })?;
    let (amount, assets, paid_to) =
        (owed.of(Asset::COIN), manifest.other_sums(&owed), Address::owner_only(owner));
    out.result(
        &json!({
            "head": manifest.head_id(), "page": first, "pages": indexes, "amount": amount.to_string(),
            "assets": assets, "paid_to": paid_to,
        }),
        format_args!("paid {} to {paid_to}. The payout is final.", Sum::list(amount, &assets)),
    );
    Ok(())
}

fn in_order(mut pages: Vec<Page>) -> Vec<Page> {
    pages.sort_by_key(|page| page.index);
    pages.dedup_by_key(|page| page.index);
    pages
}

async fn claim_all(
    views: &mut Views,
    manifest: &Manifest,
    pages: &Pages,
    payer: &SecretKey,
    out: Output,
) -> Result<()> {
    let mut reported = None;
    let report = |unpaid| {
        if reported.replace(unpaid) != Some(unpaid) {
            out.progress(format_args!("{unpaid} pages are unpaid"));
        }
    };
    pay_all(views, manifest, pages, payer, report).await?;
    let (lists, unpaid) = pay_lists(views, manifest, &|hash| pages.list(hash), payer).await?;
    ensure!(
        unpaid.is_empty(),
        "this data lacks the lists of withdrawals {unpaid:?}: try another member's, or a later archive"
    );
    if !lists.is_empty() {
        out.progress(format_args!("paid {} lists of withdrawals", lists.len()));
    }
    let owners = pages.header().other_owners;
    let (count, amount) = (owners.count, owners.total);
    let assets = manifest
        .other_sums(&pages.header().all_totals().map(|it| (it.asset, it.other_total)).collect());
    let (all, paid) =
        (Sum::list(amount, &assets), if assets.is_empty() { "owners" } else { "owners' holdings" });
    out.result(
        &json!({ "head": manifest.head_id(), "pages": owners.page_count(), "owners": count, "amount": amount.to_string(), "assets": assets }),
        format_args!("all {count} outside {paid} are paid, {all} in all. The payouts are final."),
    );
    Ok(())
}
