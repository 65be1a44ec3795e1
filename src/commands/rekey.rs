use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use headwater_client::Client;
use headwater_client::api::explain;
use headwater_files::{read_key, read_manifest};
use headwater_format::{
    Account, Address, Answer, Body, HeadAddress, HeadId, Manifest, PublicKey, Rejection, Rekey,
    Transfer, encode,
};
use headwater_wallet::Verifier;
use serde_json::json;
use tokio::time::Instant;

use super::client::{HEAD_TIMEOUT, LedgerArgs, NodeArgs, naming_stalls, patiently, within};
use super::prepared::Prepared;
use crate::output::Output;

/// A nonce is a height from this one to twice it. No ledger gets there, and any JSON reader keeps it exact.
const LEAST_NONCE: u64 = 1 << 52;

/// Give an account another key in this head, as when its key is stolen.
///
/// Its address, money, sub-accounts, feed and ids stay, and the old key can do nothing more in the head. It is always safe to run again.
#[derive(clap::Args)]
pub struct Args {
    /// The account's address.
    account: HeadAddress,
    /// The new public key, as `headwater keygen` prints it.
    #[arg(long, value_name = "PUBLIC_KEY", required_unless_present_any = ["no_key", "book"])]
    new_key: Option<PublicKey>,
    /// Leave it with no key, so that only its owner can spend.
    #[arg(long, conflicts_with = "new_key")]
    no_key: bool,
    /// Keep its ids in this account's book from now on, as when it moves to another wallet.
    #[arg(long, value_name = "ADDRESS")]
    book: Option<HeadAddress>,
    /// Go on although its ids stay behind in another account's book, so that the new one could pay them again.
    #[arg(long, requires = "book")]
    leave_ids: bool,
    /// The secret key of the account's owner.
    #[arg(
        long,
        env = "HEADWATER_KEY_FILE",
        value_name = "FILE",
        required_unless_present = "prepare"
    )]
    key: Option<PathBuf>,
    /// Send nothing: write it to this file, for `headwater sign`. It stays good until the account's next change of key.
    #[arg(long, value_name = "FILE")]
    prepare: Option<PathBuf>,
    /// The head's manifest. It is needed unless the account's address names the head.
    #[arg(long, env = "HEADWATER_MANIFEST", value_name = "FILE")]
    manifest: Option<PathBuf>,
    /// Stop after this many seconds with no answer [default: 60].
    #[arg(long, value_name = "SECONDS")]
    timeout: Option<u32>,
    #[command(flatten)]
    node: NodeArgs,
    #[command(flatten)]
    ledger: LedgerArgs,
}

pub fn run(args: Args, out: Output) -> Result<()> {
    let client = args.node.client()?;
    super::block_on(naming_stalls(&client, out, rekey(&client, args, out)))
}

async fn rekey(client: &Client, args: Args, out: Output) -> Result<()> {
    let patience = args.timeout.map_or(HEAD_TIMEOUT, |seconds| Duration::from_secs(seconds.into()));
    ensure!(
        args.manifest.is_some() || args.account != args.account.plain().into(),
        "this run changed nothing, as it needs its head named: set --manifest or \
         HEADWATER_MANIFEST, or give the account as `headwater address` prints it"
    );
    let shown = within(patience, client.newest_manifest()).await?;
    let trusted = match &args.manifest {
        Some(file) => read_manifest(file)?,
        None => shown.first(),
    };
    let manifest =
        args.ledger.follow_amendments(&client.for_head(trusted.head_id()), trusted).await?;
    let (head, client) = (manifest.head_id(), &client.for_head(manifest.head_id()));
    let account = args.account.in_head(head)?;
    let book = args.book.map(|it| it.in_head(head)).transpose().context("--book")?;
    ensure!(
        !book.iter().chain([&account]).any(Address::is_sub_account),
        "a sub-account has its account's key and book: give the account's address"
    );
    ensure!(
        !Address::new(account.owner, args.new_key).has_small_order_key(),
        "anyone could sign for --new-key"
    );
    let owner = args.key.filter(|_| args.prepare.is_none()).map(|it| read_key(&it)).transpose()?;
    ensure!(
        owner.as_ref().is_none_or(|it| it.public() == account.owner),
        "--key is not the account's owner key, and no other can change its key"
    );
    let (mut lost_at, deadline) = (None, Instant::now() + patience);
    loop {
        let record = record_of((client, &manifest), account, patience).await?;
        ensure!(
            lost_at < Some(record.rekeys),
            "the key may not be changed, as the member shows an old record of the account: use another"
        );
        if let Some(old) =
            record.book.filter(|it| *it != account && book.is_some_and(|new| new != *it))
        {
            // A closed book is adopted whole by the one that it names.
            ensure!(
                args.leave_ids || record_of((client, &manifest), old, patience).await?.book == book,
                "this run changed nothing: the account's ids are in the book of {old}, and would stay \
                 there, so a resend could be paid again. Move that account to the new book first, or \
                 add --leave-ids if no old id can reach the new wallet"
            );
        }
        let key = if args.no_key { None } else { args.new_key.or(record.key) };
        let change = Rekey { account, key, book };
        if let Some(file) = &args.prepare {
            let is_same = |it: &Body| is_body_of(it, change, head, record.rekeys);
            let earlier = Prepared::read(file).ok();
            let earlier = earlier.and_then(|it| it.bodies().find(|it| is_same(it)).cloned());
            let body = earlier.unwrap_or_else(|| fresh_body(change, head, record.rekeys));
            let prepared = Prepared::new(head, account, vec![body.sign([])]);
            return prepared.after_rekeys(record.rekeys).hand_over(file, out);
        }
        let transfer = fresh_body(change, head, record.rekeys).sign(&owner);
        let (id, nonce) = (transfer.id(), transfer.body.valid_until.unwrap_or_default());
        out.progress(format_args!(
            "transfer {id} follows {} changes, with the nonce {nonce}",
            record.rekeys
        ));
        if is_saved((client, &manifest), &transfer, deadline).await? {
            return report(
                change,
                transfer.body.view().record_after(transfer.id(), &account, record),
                out,
            );
        }
        lost_at = Some(record.rekeys);
    }
}

/// A member can replay any old proof. Only the receipt of a body that is new shows the present.
fn fresh_body(change: Rekey, head: HeadId, rekeys: u32) -> Body {
    let nonce = LEAST_NONCE + rand::random::<u64>() % LEAST_NONCE;
    Body { valid_until: Some(nonce), ..change.into_body(head, rekeys) }
}

/// Files that release 0.8.0 prepared have no nonce.
pub fn is_body_of(body: &Body, change: Rekey, head: HeadId, rekeys: u32) -> bool {
    let valid_until = body.valid_until.filter(|it| *it >= LEAST_NONCE);
    *body == Body { valid_until, ..change.into_body(head, rekeys) }
}

/// For a change that was signed offline, after so many `rekeys`.
pub async fn send(
    (client, manifest): (&Client, Manifest),
    (change, rekeys): (Rekey, u32),
    transfer: &Transfer,
    patience: Duration,
    out: Output,
) -> Result<()> {
    let is_saved = is_saved((client, &manifest), transfer, Instant::now() + patience).await?;
    let record = record_of((client, &manifest), change.account, patience).await?;
    ensure!(
        is_saved && record.rekeys > rekeys && is_done(change, record),
        "the account's key has been changed in another way since this was signed: run `headwater rekey` again"
    );
    report(change, record, out)
}

/// True on a receipt for this very transfer. False if the member says that an earlier change stands
/// in its place.
pub async fn is_saved(
    (client, manifest): (&Client, &Manifest),
    transfer: &Transfer,
    deadline: Instant,
) -> Result<bool> {
    let again = "The key may not be changed: run the same command again";
    match client.deliver(&encode(transfer), deadline).await? {
        Answer::Saved { .. } => {}
        Answer::Rejected(Rejection::Spent { .. }) | Answer::Forgotten => return Ok(false),
        Answer::Rejected(Rejection::Settled) => {
            bail!(
                "the head has settled, and the main ledger pays what was left to the account's owner"
            )
        }
        answer @ Answer::Rejected(_) => bail!("the key is not changed: {}", explain(answer)),
        answer => bail!("{}. {again}", explain(answer)),
    }
    let verifier = Verifier::new(manifest.clone(), None, false);
    let proof =
        patiently(deadline, async || verifier.saved_body(client, transfer.id()).await).await;
    proof.map(|_| true).map_err(|why| anyhow::anyhow!("{why:#}. {again}"))
}

async fn record_of(
    (client, manifest): (&Client, &Manifest),
    account: Address,
    patience: Duration,
) -> Result<Account> {
    let verifier = Verifier::new(manifest.clone(), None, false);
    Ok(within(patience, verifier.record(client, account)).await?.record)
}

fn is_done(change: Rekey, record: Account) -> bool {
    record.key == change.key && change.book.is_none_or(|book| record.book == Some(book))
}

fn report(
    Rekey { account, .. }: Rekey,
    Account { key, rekeys, book, .. }: Account,
    out: Output,
) -> Result<()> {
    let spenders =
        key.map_or("only its owner".into(), |key| format!("only its owner and the key {key}"));
    if account == Address::owner_only(account.owner) {
        out.progress(
            "this account's first key is its owner, and can still spend. If that key is stolen, \
             pay all that the account has to a new one at once",
        );
    }
    if account.account.is_some_and(|first| Some(first) != key) {
        out.progress(
            "new withdrawals to this address pay its owner alone. The old key can still spend \
             what is at the address on the main ledger, or already on its way there: move that",
        );
    }
    out.result(
        &json!({ "account": account, "key": key, "rekeys": rekeys, "book": book }),
        format_args!("in this head, {spenders} can now spend from {account}"),
    );
    Ok(())
}
