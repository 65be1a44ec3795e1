mod asking;
mod lists;

use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use headwater_claim::{Pages, newest, pay_all, pay_lists, pay_page, rebuild};
use headwater_client::Client;
use headwater_files::{ExitKit, KIT_FILE, read_key, read_manifest};
use headwater_format::{
    Address, Amounts, Asset, HeadView, Header, LifeId, Manifest, Page, PagesPaid, PublicKey,
    SecretKey, Sum,
};
use headwater_ledger_net::Views;
use headwater_reconcile::Archive;
use headwater_tower::describe;
use serde_json::json;

use super::client::{LedgerArgs, NodeArgs};
use crate::output::Output;

/// Pay the fee for an outside owner's payout by a settlement or a stay, instead of waiting its turn.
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
    let views = || Views::new(&ledger, &manifest, payer.public());
    // Lists that wait move on with the head, and pages stay with their life.
    let mut newest_views = views().following_stays();
    let view = newest_views.look().await?;
    let manifest = view.manifest_after(manifest.first()).unwrap_or(manifest.first()).clone();
    if let Some(path) = &args.lists {
        return lists::claim(path, (&mut newest_views, &view), &manifest, &payer, out).await;
    }
    let claim = Claim { args: &args, manifest, payer: &payer, archive, out };
    let mut ends = End::all(&view);
    if ends.is_empty() {
        if args.all {
            claim.pay_only_lists(&mut newest_views).await?;
        }
        let phase = describe(&view);
        bail!("the head is {phase}: a page can be claimed once the head's settlement is final");
    }
    if args.all {
        return claim.all(&ends, views, &view).await;
    }
    let owner = args.owner.unwrap_or(payer.public());
    let client = (!claim.has_files()).then(|| args.node.client()).transpose()?;
    if let Some(client) = client.as_ref().filter(|_| view.lives.is_some()) {
        let life = client.newest_manifest().await?.on_its_word().life();
        let is_all_paid = ends.iter().all(|it| it.is_paid);
        ends.retain(|it| it.life == life);
        ensure!(
            !ends.is_empty(),
            "this member has gone on after a stay, and gives no pages from before it: use --data or \
             --archive{}",
            if is_all_paid { ". All of them are paid already" } else { "" }
        );
    }
    let (mut found, mut failures) = (Vec::new(), Vec::new());
    for end in &ends {
        let mut views = views().in_life(end.life);
        let paid = match &client {
            Some(client) => claim.pay_by_member(&mut views, client, end.last, &owner).await,
            None => claim.pay_by_files(&mut views, end.last, &owner).await,
        };
        match paid {
            Ok(pages) => found.extend(pages),
            Err(error) => failures.push((end, error)),
        }
    }
    for (end, error) in failures {
        if !end.is_paid || found.is_empty() {
            return Err(error);
        }
        let number = end.last.number;
        out.progress(format_args!(
            "all pages of snapshot {number} are paid too, but this data does not show them"
        ));
    }
    claim.print(&found, owner)
}

/// A life that a final stay or settlement has ended.
struct End<'a> {
    life: LifeId,
    last: &'a Header,
    /// All its pages are, at the tip.
    is_paid: bool,
}

impl<'a> End<'a> {
    /// Oldest first, by a view of the newest life.
    fn all(view: &'a HeadView) -> Vec<Self> {
        let stays = view.lives.iter().flat_map(|it| &it.ended);
        let stays = stays.filter(|it| it.height <= view.last_final.height).map(|it| Self {
            life: it.life,
            last: &it.last,
            is_paid: matches!(it.pages, PagesPaid::All { .. }),
        });
        let settled = view.head.as_ref().zip(view.final_certificate()).map(|(head, last)| Self {
            life: head.life(),
            last: &last.header,
            is_paid: view.pages_unpaid(&last.header) == 0,
        });
        stays.chain(settled).collect()
    }
}

struct Claim<'a> {
    args: &'a Args,
    /// The ledger's newest.
    manifest: Manifest,
    payer: &'a SecretKey,
    archive: Option<Archive>,
    out: Output,
}

impl Claim<'_> {
    fn has_files(&self) -> bool {
        self.args.data.is_some() || self.archive.is_some()
    }

    fn rebuild(&self, last: &Header) -> Result<Pages> {
        self.out.progress(format_args!("rebuilding the pages of snapshot {}", last.number));
        rebuild(&self.manifest, last, self.args.data.as_deref(), self.archive.as_ref())
    }

    async fn pay(&self, views: &mut Views, pages: Vec<Page>) -> Result<Vec<Page>> {
        for page in &pages {
            let index = page.index;
            self.out
                .progress(format_args!("waiting until page {index} is paid, and that is final"));
            let least = views.look().await?.min_fee;
            let below_disputes = self.manifest.terms.dispute_fee.saturating_sub(1).max(least);
            pay_page(views, page, self.payer, self.args.max_fee.unwrap_or(below_disputes)).await?;
        }
        Ok(pages)
    }

    async fn pay_by_files(
        &self,
        views: &mut Views,
        last: &Header,
        owner: &PublicKey,
    ) -> Result<Vec<Page>> {
        let (pages, units) = (self.rebuild(last)?, self.manifest.units());
        let own = units.into_iter().filter_map(|unit| pages.page_of(owner, unit.asset));
        self.pay(views, in_order(own.collect())).await
    }

    async fn pay_by_member(
        &self,
        views: &mut Views,
        client: &Client,
        last: &Header,
        owner: &PublicKey,
    ) -> Result<Vec<Page>> {
        let named = self.pay(views, asking::named(client, last, owner).await?).await?;
        let hidden = asking::hidden(client, last, owner, &named).await.with_context(|| {
            format!(
                "the {} pages that the member named are paid, but it does not show that {owner} has \
                 no other: ask another member, or use --data or --archive",
                named.len()
            )
        })?;
        Ok(in_order([named, self.pay(views, hidden).await?].concat()))
    }

    fn print(&self, found: &[Page], owner: PublicKey) -> Result<()> {
        let Self { manifest, out, .. } = self;
        let leaves = found.iter().flat_map(|page| &page.owners).filter(|leaf| leaf.owner == owner);
        let owed: Amounts = leaves.map(|leaf| leaf.payout().value()).collect();
        let indexes: Vec<_> = found.iter().map(|page| page.index).collect();
        let first = indexes.first().filter(|_| !owed.is_empty()).with_context(|| {
            format!("{owner} has no page: it owned nothing in the head, or is a member, whose payout needs none")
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

    /// The ledger pays a list at any stage, and that takes no data of a final snapshot. Returns the
    /// numbers of those that the data lacks.
    async fn pay_only_lists(&self, views: &mut Views) -> Result<Vec<u64>> {
        let pages = newest(&self.manifest, self.args.data.as_deref(), self.archive.as_ref())?;
        self.pay_lists(views, &pages).await
    }

    async fn pay_lists(&self, views: &mut Views, pages: &Pages) -> Result<Vec<u64>> {
        let list = |hash| pages.list(hash);
        let (paid, unpaid) = pay_lists(views, &self.manifest, &list, self.payer).await?;
        let count = paid.len();
        self.out.progress(format_args!("paid {count} of the lists that wait on the main ledger"));
        Ok(unpaid)
    }

    async fn all(
        &self,
        ends: &[End<'_>],
        views: impl Fn() -> Views,
        view: &HeadView,
    ) -> Result<()> {
        let Self { manifest, payer, out, .. } = self;
        let (mut settled_pages, mut failure) = (None, None);
        for End { life, last, is_paid } in ends {
            let is_settlement = view.final_header() == Some(last);
            let pages = match self.rebuild(last) {
                Ok(pages) => Some(pages),
                Err(_) if *is_paid && !is_settlement => None,
                Err(error) => {
                    failure = failure.or(Some(error));
                    continue;
                }
            };
            let mut reported = None;
            let report = |unpaid| {
                if reported.replace(unpaid) != Some(unpaid) {
                    out.progress(format_args!("{unpaid} pages are unpaid"));
                }
            };
            let page = |index| pages.as_ref()?.page(index);
            let its = manifest.through(last.edition());
            pay_all(&mut views().in_life(*life), &its, &page, payer, report).await?;
            settled_pages = pages.filter(|_| is_settlement);
        }
        let mut views = views().following_stays();
        let has_lists = view.head.as_ref().is_some_and(|it| !it.lists.is_empty());
        let unpaid = match settled_pages {
            Some(pages) => self.pay_lists(&mut views, &pages).await,
            None if has_lists => self.pay_only_lists(&mut views).await,
            None => Ok(Vec::new()),
        };
        if let Some(failure) = failure {
            if let Err(error) = unpaid {
                out.progress(format_args!("could not pay the lists of withdrawals: {error:#}"));
            }
            return Err(failure);
        }
        // Those of a life that goes on are its members' to pay.
        let owed = ends.last().map_or(0, |it| it.last.withdrawals.count);
        let unpaid = Vec::from_iter(unpaid?.into_iter().filter(|number| *number < owed));
        ensure!(
            unpaid.is_empty(),
            "this data lacks the lists of withdrawals {unpaid:?}: try another member's, or a later archive"
        );
        let owners = || ends.iter().map(|it| it.last.other_owners);
        let (count, pages): (u64, u64) =
            (owners().map(|it| it.count).sum(), owners().map(|it| it.page_count()).sum());
        let totals = ends.iter().flat_map(|it| it.last.all_totals());
        let owed: Amounts = totals.map(|it| (it.asset, it.other_total)).collect();
        let (amount, assets) = (owed.of(Asset::COIN), manifest.other_sums(&owed));
        let (all, paid) = (
            Sum::list(amount, &assets),
            if assets.is_empty() { "owners" } else { "owners' holdings" },
        );
        out.result(
            &json!({ "head": manifest.head_id(), "pages": pages, "owners": count, "amount": amount.to_string(), "assets": assets }),
            format_args!("all {count} outside {paid} are paid, {all} in all. The payouts are final."),
        );
        Ok(())
    }
}

fn in_order(mut pages: Vec<Page>) -> Vec<Page> {
    pages.sort_by_key(|page| page.index);
    pages.dedup_by_key(|page| page.index);
    pages
}
