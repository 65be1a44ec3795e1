use std::collections::HashMap;
use std::fmt::Write;
use std::path::PathBuf;

use anyhow::{Context, Result};
use headwater_client::Client;
use headwater_client::api::{MAX_LIMIT, PageQuery};
use headwater_files::read_key;
use headwater_format::{Address, Entry, HeadAddress, PublicKey};
use headwater_ledger_net::LedgerClient;
use headwater_reconcile::Holding;
use serde_json::json;

use super::client::{LedgerArgs, NodeArgs};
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
    /// Look on the main ledger, not in the head.
    #[arg(long)]
    on_ledger: bool,
    /// A key file, only to work out its address.
    #[arg(long, env = "HEADWATER_KEY_FILE", value_name = "FILE")]
    key: Option<PathBuf>,
    #[command(flatten)]
    node: NodeArgs,
    #[command(flatten)]
    ledger: LedgerArgs,
}

pub fn run(args: Args, out: Output) -> Result<()> {
    if let Some(owner) = args.owner {
        return super::block_on(of_owner(args.node.client()?, owner, &args, out));
    }
    let address = match args.address {
        Some(address) => address,
        None => {
            let key = args.key.context("say whose: give an address, --owner or --key")?;
            Address::owner_only(read_key(&key)?.public()).into()
        }
    };
    if args.on_ledger {
        return super::block_on(async {
            on_ledger(args.ledger.client()?.as_found().await?, address.plain(), out).await
        });
    }
    let client = args.node.client()?;
    let balance = super::block_on(async {
        let address = address.in_head(client.manifest().await?.head_id())?;
        Ok(match args.sub_accounts {
            true => client.account_balance(&address).await?,
            false => client.balance(&address).await?,
        })
    })?;
    let (amount, entries, snapshot) = (balance.amount, balance.entries, balance.snapshot);
    out.result(&balance, format_args!("{amount} (entries: {entries}, snapshot: {snapshot})"));
    Ok(())
}

async fn of_owner(client: Client, owner: PublicKey, args: &Args, out: Output) -> Result<()> {
    let head = client.manifest().await?.head_id();
    let holder = args.accounts.holders(&[owner], head)?.remove(0);
    let total = client.owner_balance(&owner).await?;
    let (mut accounts, mut places, mut after) = (Vec::new(), HashMap::new(), None);
    loop {
        let page = client.all_accounts(&owner, PageQuery { after, limit: Some(MAX_LIMIT) }).await?;
        for Entry { amount, address, .. } in page.accounts {
            let address = if args.sub_accounts { address } else { address.account() };
            let place = *places.entry(address).or_insert_with(|| {
                accounts.push(Entry::new(0, address));
                accounts.len() - 1
            });
            accounts[place].amount = accounts[place].amount.saturating_add(amount);
        }
        after = page.next;
        if after.is_none() {
            break;
        }
    }
    let (mut sum, mut text, mut shown) = (Holding::default(), String::new(), Vec::new());
    for account in &accounts {
        let (is_own, named) = (holder.owns(&account.address), account.address.named(head));
        sum.add(is_own, account.amount.into());
        let note = if is_own { "" } else { "  (not listed)" };
        writeln!(text, "{:>20}  {named}{note}", account.amount)?;
        let mut account = json!(account);
        (account["head_address"], account["is_own"]) = (json!(named), json!(is_own));
        shown.push(account);
    }
    if sum.others > 0 {
        let advice = "name the accounts whose keys you hold with --account";
        writeln!(text, "{:>20}  that others can spend: {advice}", sum.others)?;
    }
    write!(text, "{:>20}  of its own, at snapshot {}", sum.own, total.snapshot)?;
    let report = json!({
        "snapshot": total.snapshot,
        "owner": owner,
        "amount": sum.own.to_string(),
        "others_amount": sum.others.to_string(),
        "total": total.amount.to_string(),
        "accounts": shown,
    });
    out.result(&report, text);
    Ok(())
}

async fn on_ledger(ledger: LedgerClient, address: Address, out: Output) -> Result<()> {
    let found = ledger.all_entries(&address).await?;
    let amount: u128 = found.iter().map(|found| u128::from(found.entry.amount)).sum();
    out.result(
        &json!({ "address": address, "amount": amount.to_string(), "entries": found.len() }),
        format_args!("{amount} (entries: {}, on the main ledger)", found.len()),
    );
    Ok(())
}
