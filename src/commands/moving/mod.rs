//! `wallet move`. See `journal/a-successor.md`.

mod carrier;
mod estate;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use headwater_files::read_key;
use headwater_format::{Address, Amounts, Asset, Entry, PublicKey, Rekey, SecretKey, Sum};
use headwater_wallet::Setup;
use serde_json::json;

use super::client::{HEAD_TIMEOUT, LEDGER_TIMEOUT, Member, journal_beside, within};
use super::rekey;
use crate::output::Output;
use carrier::Carrier;
use estate::Estate;

#[derive(clap::Args)]
#[command(group(clap::ArgGroup::new("old_head").required(true).multiple(true).args(["data", "archive"])))]
pub struct Args {
    /// The secret key of the accounts' owner, which the old head has paid.
    #[arg(long, env = "HEADWATER_KEY_FILE", value_name = "FILE")]
    key: PathBuf,
    /// Your own node's data folder in the old head, or a copy. Nothing there is changed.
    #[arg(long, value_name = "FOLDER")]
    data: Option<PathBuf>,
    /// An archive of the old head that starts at snapshot 1, or where --data ends.
    #[arg(long, value_name = "FOLDER")]
    archive: Option<PathBuf>,
    /// The wallet's journal in the old head. Give it once for each copy of the wallet.
    #[arg(long, value_name = "FOLDER", required_unless_present = "archive")]
    after: Vec<PathBuf>,
    /// Where this command keeps what it has signed [default: the key file's name, with .journal added].
    #[arg(long, env = "HEADWATER_JOURNAL", value_name = "FOLDER")]
    journal: Option<PathBuf>,
    /// Stop waiting for the deposits after this many seconds.
    #[arg(long, value_name = "SECONDS", default_value_t = LEDGER_TIMEOUT.as_secs() as u32)]
    timeout: u32,
}

pub async fn run(args: Args, setup: &Setup, out: Output) -> Result<()> {
    let key = read_key(&args.key)?;
    let owner = key.public();
    let (own, others): (Vec<_>, Vec<_>) =
        setup.addresses().into_iter().partition(|it| it.1.owner == owner);
    let mut accounts: Vec<_> = own.iter().map(|it| it.1).collect();
    // A deposit's id must not depend on the accounts' names.
    accounts.sort();
    ensure!(!accounts.is_empty(), "--key is the owner key of none of the wallet's accounts");
    let sources = (args.data.as_deref(), args.archive.as_deref());
    let estate = Estate::read(sources, &setup.verifier, (owner, &accounts), out).await?;
    let old_head = estate.head();
    let balances = || estate.accounts.iter().flat_map(|it| &it.balances);
    let sums: Amounts = balances().map(Entry::value).collect();

    let member = Member::of_wallet(setup).await?;
    for (asset, _) in sums.iter() {
        member.verifier.manifest().min_deposit(asset).with_context(|| {
            let code = estate.manifest.unit(asset).code;
            format!(
                "the accounts have {code}, which the new head lacks: add it with `headwater amend`"
            )
        })?;
    }
    // Until then, an account's first key is good again, though it may have been stolen.
    for it in &estate.accounts {
        first_rekey(&member, &key, (it.account, it.key), out).await?;
    }
    setup.follow(old_head, [args.after, Vec::from_iter(args.archive)].concat()).await?;

    let mut unmoved = Vec::new();
    for it in &estate.accounts {
        let asking = member.verifier.has_moved(&member.client, it.account.named(old_head));
        unmoved.extend((!within(HEAD_TIMEOUT, asking).await?).then_some(it));
    }
    let journal = args.journal.map_or_else(|| journal_beside(&args.key), Ok)?;
    let ledger_patience = Duration::from_secs(args.timeout.into());
    let carrier = Carrier {
        member: &member,
        key: &key,
        old_head,
        journal,
        ledger_patience,
        out: out.for_step(),
    };
    carrier.carry(&unmoved).await?;
    for it in unmoved {
        // The old head's comes last, as it also tells the next run that this account is done.
        for &signpost in it.signposts.iter().chain([&it.account.signpost(old_head.tag())]) {
            first_rekey(&member, &key, (signpost, None), out).await?;
        }
    }

    let (amount, assets) = (sums.of(Asset::COIN), estate.manifest.other_sums(&sums));
    let [moved, left] = [own, others].map(|it| Vec::from_iter(it.into_iter().map(|it| it.0)));
    let (count, snapshot) = (balances().count(), estate.snapshot);
    let mut text = format!(
        "the new head has the {count} balances of the old head's snapshot {snapshot}, {} in all",
        Sum::list(amount, &assets)
    );
    if !left.is_empty() {
        text += &format!("\nNOT moved, as they need their own owner's --key: {}", left.join(", "));
    }
    out.result(
        &json!({
            "head": setup.head, "earlier_head": old_head, "snapshot": snapshot, "accounts": moved,
            "not_moved": left, "balances": count, "amount": amount.to_string(), "assets": assets,
        }),
        text,
    );
    Ok(())
}

/// Does nothing if the owner has set a key in this head, which would be a newer one.
async fn first_rekey(
    member: &Member,
    owner: &SecretKey,
    (account, key): (Address, Option<PublicKey>),
    out: Output,
) -> Result<()> {
    let Member { client, verifier, .. } = member;
    let record = within(HEAD_TIMEOUT, verifier.record(client, account)).await?.record;
    if record.rekeys == 0 && record.key != key {
        let change = Rekey { account, key, book: None };
        let transfer = change.into_body(verifier.head(), 0).sign([owner]);
        rekey::deliver((client, &verifier.manifest()), change, &transfer, HEAD_TIMEOUT).await?;
        key.iter().for_each(|key| out.progress(format_args!("{account} has the key {key} again")));
    }
    Ok(())
}
