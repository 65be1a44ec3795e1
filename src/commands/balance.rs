use std::collections::{BTreeMap, HashMap};
use std::fmt::Write;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use headwater_client::Client;
use headwater_client::api::{Accounts, MAX_LIMIT, PageQuery, PaymentsQuery};
use headwater_files::{read_key, read_manifest};
use headwater_format::{Address, HeadAddress, Manifest, PublicKey};
use headwater_ledger_net::LedgerClient;
use headwater_reconcile::Holding;
use serde_json::json;

use super::client::{AssetArg, LedgerArgs, NodeArgs, naming};
use super::listed::OwnAccounts;
use crate::output::Output;

/// Show what an address holds, or all that an owner does.
#[derive(clap::Args)]
pub struct Args {
    /// [default: the address of --key]
    address: Option<HeadAddress>,
    /// Instead, show what this public key has at its plain address and its --account addresses.
    #[arg(long, value_name = "PUBLIC_KEY", conflicts_with_all = ["address", "on_ledger"])]
    owner: Option<PublicKey>,
    #[command(flatten)]
    accounts: OwnAccounts,
    /// Add the account's sub-accounts to it. With --owner they always count, and this lists each.
    #[arg(long, conflicts_with = "on_ledger")]
    sub_accounts: bool,
    #[command(flatten)]
    asset: AssetArg,
    /// Look on the main ledger, not in the head.
    #[arg(long)]
    on_ledger: bool,
    /// Take the last snapshot that this member knows to be saved. It works while another firm is
    /// down, and may be outdated.
    #[arg(long, conflicts_with_all = ["owner", "on_ledger"])]
    last_saved: bool,
    /// A key file, only to work out its address.
    #[arg(long, env = "HEADWATER_KEY_FILE", value_name = "FILE")]
    key: Option<PathBuf>,
    /// Refuse a member that is not in this head.
    #[arg(long, env = "HEADWATER_MANIFEST", value_name = "FILE")]
    manifest: Option<PathBuf>,
    #[command(flatten)]
    node: NodeArgs,
    #[command(flatten)]
    ledger: LedgerArgs,
}

impl Args {
    /// A balance is the member's word, so it is enough that the head is the right one.
    async fn manifest(&self, client: &Client) -> Result<Manifest> {
        let shown = client.newest_manifest().await?;
        if let Some(file) = &self.manifest {
            let (head, name) = (shown.head_id(), file.display());
            ensure!(
                read_manifest(file)?.head_id() == head,
                "the member is in head {head}, not {name}'s"
            );
        }
        Ok(shown.on_its_word())
    }
}

pub fn run(args: Args, out: Output) -> Result<()> {
    if let Some(owner) = args.owner {
        return super::block_on(of_owner(args.node.client()?, owner, &args, out));
    }
    let address = match args.address {
        Some(address) => address,
        None => {
            let key = args.key.as_ref().context("say whose: give an address, --owner or --key")?;
            Address::owner_only(read_key(key)?.public()).into()
        }
    };
    if args.on_ledger {
        return super::block_on(async {
            on_ledger(args.ledger.client()?.as_found().await?, address.plain(), &args.asset, out)
                .await
        });
    }
    let client = args.node.client()?;
    super::block_on(async {
        let manifest = args.manifest(&client).await?;
        let address = address.in_head(manifest.head_id())?;
        let client = client
            .for_head(manifest.head_id())
            .in_asset(args.asset.among(&manifest.units())?.asset);
        if args.last_saved {
            let balance = client.saved_balance(&address, args.sub_accounts).await?;
            let amount = balance.unit.clone().unwrap_or_default().show(balance.amount);
            let snapshot = balance.snapshot;
            out.result(&balance, format_args!("{amount} (snapshot: {snapshot}, may be outdated)"));
            return Ok(());
        }
        let balance = match args.sub_accounts {
            true => client.account_balance(&address).await?,
            false => client.balance(&address).await?,
        };
        let (unit, returned) =
            (balance.unit.clone().unwrap_or_default(), balance.returned.unwrap_or(0));
        let amount = unit.show(balance.amount.saturating_add(returned));
        let mut text =
            format!("{amount} (entries: {}, snapshot: {})", balance.entries, balance.snapshot);
        if returned > 0 {
            write!(text, ", with {} of offers that the settlement gave back", unit.show(returned))?;
        }
        out.result(&balance, text);
        Ok(())
    })
}

async fn of_owner(client: Client, owner: PublicKey, args: &Args, out: Output) -> Result<()> {
    let manifest = args.manifest(&client).await?;
    let (head, unit) = (manifest.head_id(), args.asset.among(&manifest.units())?);
    let (client, show) = (client.for_head(head).in_asset(unit.asset), |amount: i128| {
        unit.show(amount.unsigned_abs())
    });
    let holder = args.accounts.holders(&[owner], head)?.remove(0);
    let total = client.owner_balance(&owner).await?;
    let mut accounts = BTreeMap::<_, i128>::new();
    for (address, amount) in balances_at(&client, owner, total.snapshot).await? {
        let address = if args.sub_accounts { address } else { address.account() };
        *accounts.entry(address).or_default() += amount;
    }
    let (mut sum, mut text, mut shown) = (Holding::default(), String::new(), Vec::new());
    for (address, amount) in accounts.into_iter().filter(|(_, amount)| *amount != 0) {
        let (is_own, named) = (holder.owns(&address), address.named(head));
        sum.add(is_own, amount);
        let note = if is_own { "" } else { "  (not listed)" };
        writeln!(text, "{:>20}  {named}{note}", show(amount))?;
        let amount = amount.to_string();
        shown.push(json!({ "amount": amount, "address": address, "head_address": named, "is_own": is_own }));
    }
    if sum.others > 0 {
        let advice = "name the accounts whose keys you hold with --account";
        writeln!(text, "{:>20}  that others can spend: {advice}", show(sum.others))?;
    }
    let offered = i128::from(total.amount) - sum.total();
    if offered > 0 {
        writeln!(text, "{:>20}  in open offers", show(offered))?;
    }
    write!(text, "{:>20}  of its own, at snapshot {}", show(sum.own), total.snapshot)?;
    let report = json!({
        "snapshot": total.snapshot,
        "owner": owner,
        "amount": sum.own.to_string(),
        "others_amount": sum.others.to_string(),
        "offered": offered.to_string(),
        "total": total.amount.to_string(),
        "accounts": shown,
    });
    out.result(&naming(&unit, report), text);
    Ok(())
}

/// What each of an owner's addresses had at a `snapshot` that is just past. Each page of their list
/// is of a later one, so the feed takes back what has moved since.
async fn balances_at(
    client: &Client,
    owner: PublicKey,
    snapshot: u64,
) -> Result<impl Iterator<Item = (Address, i128)>> {
    let (mut read, mut page) = (HashMap::new(), PageQuery { after: None, limit: Some(MAX_LIMIT) });
    // An owner may have all of a large head's entries.
    let mut pages = headwater_http::Pages::longer(16);
    let last = loop {
        let Accounts { snapshot, accounts, next } = client.all_accounts(&owner, page).await?;
        read.extend(accounts.iter().map(|it| (it.address, (snapshot, i128::from(it.amount)))));
        page.after = pages.turn(accounts.len(), next)?;
        if next.is_none() {
            break snapshot;
        }
    };
    let (mut from, mut is_done) = ((snapshot + 1).to_string(), last == snapshot);
    while !is_done {
        let (limit, sub_accounts) = (Some(MAX_LIMIT), true);
        let query =
            PaymentsQuery { from: Some(from.clone()), limit, sub_accounts, ..Default::default() };
        let moved = client.owner_payments(&owner, &query).await?;
        for payment in &moved.payments {
            // New addresses join the list's end, so one that it lacks was empty at the last page.
            let (read_at, amount) = read.entry(payment.address).or_insert((last, 0));
            *amount -= if payment.snapshot <= *read_at { payment.change() } else { 0 };
        }
        is_done = moved.caught_up || moved.payments.last().is_some_and(|it| it.snapshot > last);
        ensure!(is_done || moved.next != from, "the head has stopped saving: try again");
        pages.turn(moved.payments.len(), (!is_done).then_some(&moved.next))?;
        from = moved.next;
    }
    Ok(read.into_iter().map(|(address, (_, amount))| (address, amount)))
}

async fn on_ledger(
    ledger: LedgerClient,
    address: Address,
    asset: &AssetArg,
    out: Output,
) -> Result<()> {
    let unit = asset.look_up(ledger.units()).await?;
    let found = ledger.all_entries(&address, unit.asset).await?;
    let amount: u128 = found.iter().map(|found| u128::from(found.entry.amount)).sum();
    out.result(
        &naming(
            &unit,
            json!({ "address": address, "amount": amount.to_string(), "entries": found.len() }),
        ),
        format_args!("{} (entries: {}, on the main ledger)", unit.show(amount), found.len()),
    );
    Ok(())
}
