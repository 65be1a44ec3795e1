use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use headwater_client::Client;
use headwater_client::api::explain;
use headwater_files::{read_key, read_manifest};
use headwater_format::{
    Account, Address, Answer, Body, HeadAddress, HeadId, Link, Manifest, PublicKey, Rejection,
    Rekey, SecretKey, Terms, Transfer, encode,
};
use headwater_wallet::Verifier;
use headwater_wallet::engine::Proven;
use serde_json::json;
use tokio::time::{Instant, sleep_until};

use super::book_change::{check_book, check_book_again};
use super::client::{
    HEAD_TIMEOUT, LEDGER_TIMEOUT, LedgerArgs, NodeArgs, naming_stalls, patiently, within,
};
use super::prepared::Prepared;
use super::revocation::{self, Half, Revoking};
use crate::output::Output;

/// A nonce is a height from this one to twice it. No ledger gets there, and any JSON reader keeps it exact.
const LEAST_NONCE: u64 = 1 << 52;
/// How long the head's half waits for the ledger.
const LEDGER_GLANCE: Duration = Duration::from_millis(500);
/// How long a link is resent before the account's record is read, as another link may have won.
const LINK_PATIENCE: Duration = Duration::from_secs(2);
const SETTLED: &str = "the head has settled, and the main ledger pays what was left to the account's \
                       owner. To revoke the key there, use --only ledger";

/// Give an account another key in this head, as when its key is stolen, and revoke its first key on the main ledger.
///
/// Its address, money, sub-accounts, feed and ids stay. The head's half takes effect at once, whatever the ledger does. It is always safe to run again.
#[derive(clap::Args)]
pub struct Args {
    /// The account's address.
    account: HeadAddress,
    /// The new public key, as `headwater keygen` prints it.
    #[arg(long, value_name = "PUBLIC_KEY", required_unless_present_any = ["no_key", "book", "only"])]
    new_key: Option<PublicKey>,
    /// Leave it with no key, so that only its owner can spend.
    #[arg(long, conflicts_with = "new_key")]
    no_key: bool,
    /// Keep its ids in this account's book from now on, as when it moves to another wallet.
    #[arg(long, value_name = "ADDRESS")]
    book: Option<HeadAddress>,
    /// Do only one half. The ledger's needs no head, and no other change is given with it.
    #[arg(long, value_name = "WHERE")]
    only: Option<Half>,
    /// The secret key of the account's owner.
    #[arg(
        long,
        env = "HEADWATER_KEY_FILE",
        value_name = "FILE",
        required_unless_present = "prepare"
    )]
    key: Option<PathBuf>,
    /// Any secret key with coin on the main ledger. It pays for a revocation that finds no room for free [default: --key].
    #[arg(long, value_name = "FILE", conflicts_with = "prepare")]
    fee_key: Option<PathBuf>,
    /// Send nothing: write it to this file, for `headwater sign`. It stays good until the account's next change of key.
    #[arg(long, value_name = "FILE")]
    prepare: Option<PathBuf>,
    /// The head's manifest. Only the ledger's half can do without.
    #[arg(long, env = "HEADWATER_MANIFEST", value_name = "FILE")]
    manifest: Option<PathBuf>,
    /// Stop waiting after this many seconds [default: 60 for the head, 3600 for the main ledger].
    #[arg(long, value_name = "SECONDS")]
    timeout: Option<u32>,
    #[command(flatten)]
    node: NodeArgs,
    #[command(flatten)]
    ledger: LedgerArgs,
}

impl Args {
    fn patience(&self) -> Option<Duration> {
        self.timeout.map(|seconds| Duration::from_secs(seconds.into()))
    }

    fn fee_key(&self) -> Result<Option<SecretKey>> {
        self.fee_key.as_deref().map(read_key).transpose()
    }

    /// None if it is offline.
    fn owner(&self) -> Result<Option<SecretKey>> {
        let file = self.key.as_deref().filter(|_| self.prepare.is_none());
        let owner = file.map(read_key).transpose()?;
        ensure!(
            owner.as_ref().is_none_or(|it| it.public() == self.account.plain().owner),
            "--key is not the account's owner key, and no other can change its key"
        );
        Ok(owner)
    }
}

pub fn run(mut args: Args, out: Output) -> Result<()> {
    args.ledger = args.ledger.for_owner(Some(args.account.plain().owner));
    ensure!(
        !args.book.iter().chain([&args.account]).any(|it| it.plain().is_sub_account()),
        "a sub-account has its account's key and book: give the account's address"
    );
    let has_change = args.new_key.is_some() || args.no_key || args.book.is_some();
    if args.only == Some(Half::Ledger) {
        ensure!(
            !has_change,
            "the main ledger only revokes: leave out --new-key, --no-key and --book"
        );
        return super::block_on(revoke(args, out));
    }
    ensure!(has_change, "give --new-key, --no-key or --book");
    let (client, owner, payer) = (args.node.client()?, args.owner()?, args.fee_key()?);
    super::block_on(async {
        let in_head =
            naming_stalls(&client, out, rekey(&client, &args, owner.as_ref(), out)).await?;
        let Some(((manifest, change, record), key)) = in_head.zip(owner) else {
            return Ok(());
        };
        let revoking = Revoking::by_owner(
            (&key, payer.as_ref()),
            change.account,
            manifest.ledger,
            manifest.terms.dispute_fee,
        );
        let rest = args.only.is_none().then_some((revoking, &args.ledger, args.patience()));
        finish(change, record, rest, out).await
    })
}

async fn revoke(args: Args, out: Output) -> Result<()> {
    let account = args.account.plain();
    ensure!(revocation::has_own_key(account), "this address has no key besides its owner's");
    let (ledger, terms) = match args.manifest.as_deref().map(read_manifest).transpose()? {
        Some(manifest) => (manifest.ledger, manifest.terms),
        None => (args.ledger.client()?.info().await?.ledger, Terms::default()),
    };
    if let Some(file) = &args.prepare {
        let prepared = Prepared::new(HeadId::of_ledger(ledger), account, Vec::new());
        return prepared.revoking_on(ledger).hand_over(file, out);
    }
    let key = args.owner()?.context("this needs the owner's --key")?;
    Revoking::by_owner((&key, args.fee_key()?.as_ref()), account, ledger, terms.dispute_fee)
        .run(&args.ledger, args.patience(), out)
        .await
}

/// The head's half, with the record that it has made. None if it has only written a file.
async fn rekey(
    client: &Client,
    args: &Args,
    owner: Option<&SecretKey>,
    out: Output,
) -> Result<Option<(Manifest, Rekey, Account)>> {
    let patience = args.patience().unwrap_or(HEAD_TIMEOUT);
    let trusted = read_manifest(args.manifest.as_deref().context(
        "this run changed nothing, as it needs its head named: set --manifest or HEADWATER_MANIFEST",
    )?)?;
    // Fails on a mistyped URL or token, before any wait for the ledger.
    within(patience, client.newest_manifest()).await?;
    let client = &client.for_head(trusted.head_id());
    let change = async |manifest| change_key((client, manifest), args, owner, out).await;
    match owner {
        // The record decides what is signed then, and replaced head keys could forge one.
        _ if args.book.is_some() => {
            let confirmed = args.ledger.confirm(trusted, patience).await?;
            change(args.ledger.follow_amendments(client, confirmed).await?).await
        }
        Some(_) => {
            despite_the_ledger((client, trusted), (&args.ledger, args.patience()), change, out)
                .await
        }
        None => change(args.ledger.follow_amendments(client, trusted).await?).await,
    }
}

/// Makes a `change` under the head's newest manifest. A stolen key must not wait for the ledger to
/// show that one, so the change is tried without it. But replaced head keys could forge its proof.
pub async fn despite_the_ledger<T>(
    (client, trusted): (&Client, Manifest),
    (ledger, patience): (&LedgerArgs, Option<Duration>),
    change: impl AsyncFnOnce(Manifest) -> Result<T>,
    out: Output,
) -> Result<T> {
    let unproven = "the member shows the key as changed, but run this again to prove that";
    let known = ledger.confirm(trusted.clone(), LEDGER_GLANCE).await;
    let (is_confirmed, trusted) = (known.is_ok(), known.unwrap_or(trusted));
    let newest = match ledger.follow_amendments(client, trusted.clone()).await {
        Ok(newest) => newest,
        Err(doubt) => {
            let is_shown = change(trusted).await.is_ok();
            return Err(doubt.context(if is_shown {
                unproven
            } else {
                "the key may not be changed"
            }));
        }
    };
    let done = change(newest.clone()).await?;
    if !is_confirmed {
        out.progress(
            "the member shows the key as changed: waiting for the main ledger to confirm its proof",
        );
        let confirming = ledger.confirm(newest.clone(), patience.unwrap_or(LEDGER_TIMEOUT));
        ensure!(newest.speaks_for(&confirming.await.context(unproven)?), unproven);
    }
    Ok(done)
}

async fn change_key(
    (client, manifest): (&Client, Manifest),
    args: &Args,
    owner: Option<&SecretKey>,
    out: Output,
) -> Result<Option<(Manifest, Rekey, Account)>> {
    let (head, patience) = (manifest.head_id(), args.patience().unwrap_or(HEAD_TIMEOUT));
    let account = args.account.in_head(head)?;
    let book = args.book.map(|it| it.in_head(head)).transpose().context("--book")?;
    ensure!(
        !Address::new(account.owner, args.new_key).has_small_order_key(),
        "anyone could sign for --new-key"
    );
    let (mut lost_at, deadline) = (None, Instant::now() + patience);
    loop {
        let record = record_of((client, &manifest), account, patience).await?;
        ensure!(
            lost_at < Some(record.rekeys),
            "the key may not be changed, as the member shows an old record of the account: use another"
        );
        let key = if args.no_key { None } else { args.new_key.or(record.key) };
        let change = Rekey { account, key, book };
        let ledger = args.prepare.is_none().then_some(&args.ledger);
        check_book((client, &manifest), change, record, (ledger, patience)).await?;
        let link = (book.is_some() && record.book.is_none())
            .then(|| Link::empty_first(head, account).sign(owner));
        if let Some(file) = &args.prepare {
            let is_same = |it: &Body| is_body_of(it, change, head, record.rekeys);
            let earlier = Prepared::read(file).ok();
            let earlier = earlier.and_then(|it| it.bodies().find(|it| is_same(it)).cloned());
            let body = earlier.unwrap_or_else(|| fresh_body(change, head, record.rekeys));
            let transfers = link.into_iter().chain([body.sign([])]).collect();
            let mut prepared = Prepared::new(head, account, transfers);
            if args.only.is_none() && revocation::is_due(change) {
                prepared = prepared.revoking_on(manifest.ledger);
            }
            return prepared.after_rekeys(record.rekeys).hand_over(file, out).map(|()| None);
        }
        let mut bound = record;
        if let Some(link) = &link {
            bound = bind((client, &manifest), (account, link), &args.ledger, deadline).await?;
            check_book((client, &manifest), change, bound, (ledger, patience)).await?;
        }
        let transfer = fresh_body(change, head, record.rekeys).sign(owner);
        let (id, nonce) = (transfer.id(), transfer.body.valid_until.unwrap_or_default());
        out.progress(format_args!(
            "transfer {id} follows {} changes, with the nonce {nonce}",
            record.rekeys
        ));
        if is_saved((client, &manifest), &transfer, deadline).await? {
            let means = (&args.ledger, patience);
            check_book_again((client, &manifest), change, (bound, owner), means).await?;
            let record = transfer.body.view().record_after(id, &account, record);
            return Ok(Some((manifest, change, record)));
        }
        lost_at = Some(record.rekeys);
    }
}

/// Returns a record that has a book, by this [`Link::empty_first`] or by a link that came first.
///
/// Any wallet's link can bind an account that has none, and a `Rekey` would override that unseen.
/// Once it has one, only another `Rekey` changes it, and ours then fails.
async fn bind(
    head: (&Client, &Manifest),
    (account, link): (Address, &Transfer),
    ledger: &LedgerArgs,
    deadline: Instant,
) -> Result<Account> {
    let unchanged = "the key and the book are not changed, as the account must first get a book \
                     of its own. Run the same command again";
    loop {
        let until = deadline.min(Instant::now() + LINK_PATIENCE);
        let answer = head.0.deliver(&encode(link), until).await?;
        let failure = || format!("{unchanged}: {}", explain(answer));
        let record = present_record(head, account, ledger, deadline).await.with_context(failure)?;
        if record.book.is_some() {
            return Ok(record);
        }
        ensure!(answer != Answer::Rejected(Rejection::Settled), SETTLED);
        ensure!(!answer.is_final() && until < deadline, failure());
        sleep_until(until).await;
    }
}

async fn present_record(
    head: (&Client, &Manifest),
    account: Address,
    ledger: &LedgerArgs,
    deadline: Instant,
) -> Result<Account> {
    let present = new_snapshot(head, ledger, deadline).await?;
    let patience = deadline.saturating_duration_since(Instant::now());
    let Proven { record, snapshot, .. } = proven(head, account, patience).await?;
    ensure!(snapshot >= present, "it shows an old record: use another");
    Ok(record)
}

/// A member can replay any old proof. Only the receipt of a body that is new shows the present.
pub fn fresh_body(change: Rekey, head: HeadId, rekeys: u32) -> Body {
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
    (link, transfer): (Option<&Transfer>, &Transfer),
    (ledger, patience): (&LedgerArgs, Duration),
) -> Result<Account> {
    let (head, deadline) = ((client, &manifest), Instant::now() + patience);
    let mut replaced = None;
    if change.book.is_some() {
        let mut record = present_record(head, change.account, ledger, deadline)
            .await
            .context("this run changed nothing, as the member has not proven the account's book")?;
        if record.book.is_none() && record.rekeys == rekeys {
            let link = link.context(
                "this run changed nothing: the account has no book, so a wallet could give it one \
                 while this is on its way, and its ids would stay there. Prepare the change again",
            )?;
            record = bind(head, (change.account, link), ledger, deadline).await?;
        }
        check_book(head, change, record, (Some(ledger), patience)).await?;
        replaced = Some(record);
    }
    let is_saved = is_saved(head, transfer, deadline).await?;
    // The file may have been used long ago, so its own receipt does not show the present.
    let unproven = "the member has not proven that this is the account's last change of key";
    let record = present_record(head, change.account, ledger, deadline).await.context(unproven)?;
    ensure!(
        is_saved && record.rekeys > rekeys && is_done(change, record),
        "the account's key has been changed in another way since this was signed: run `headwater rekey` again"
    );
    if let Some(replaced) = replaced {
        check_book_again(head, change, (replaced, None), (ledger, patience)).await?;
    }
    Ok(record)
}

/// A snapshot that was saved after this call began, or the one on which the head has settled.
pub async fn new_snapshot(
    head: (&Client, &Manifest),
    ledger: &LedgerArgs,
    deadline: Instant,
) -> Result<u64> {
    let (signer, nonce) = (SecretKey::of_nonce_account(), SecretKey::generate().public());
    let change =
        Rekey { account: Address::owner_only(signer.public()), key: Some(nonce), book: None };
    let mut tried_at = None;
    loop {
        let patience = deadline.saturating_duration_since(Instant::now());
        let Proven { record, snapshot, .. } = proven(head, change.account, patience).await?;
        if record.key == change.key {
            return Ok(snapshot);
        }
        ensure!(tried_at < Some(record.rekeys), "it shows an old record: use another");
        tried_at = Some(record.rekeys);
        let transfer = change.into_body(head.1.head_id(), record.rekeys).sign([&signer]);
        match head.0.deliver(&encode(&transfer), deadline).await? {
            // Another caller's nonce may have come first.
            Answer::Saved { .. }
            | Answer::Rejected(Rejection::Spent { .. })
            | Answer::Forgotten => {}
            Answer::Rejected(Rejection::Settled) => {
                let last = ledger.client()?.final_header(head.1).await?;
                return Ok(last
                    .context("it says that the head has settled, and the main ledger does not")?
                    .number);
            }
            answer => bail!("{}. Run the same command again", explain(answer)),
        }
    }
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
        Answer::Rejected(Rejection::Settled) => bail!(SETTLED),
        answer @ Answer::Rejected(_) => bail!("the key is not changed: {}", explain(answer)),
        answer => bail!("{}. {again}", explain(answer)),
    }
    let verifier = Verifier::new(manifest.clone(), None, false);
    let proof = patiently(deadline, async || verifier.saved(client, transfer.id()).await).await;
    proof.map(|_| true).map_err(|why| anyhow::anyhow!("{why:#}. {again}"))
}

async fn record_of(
    head: (&Client, &Manifest),
    account: Address,
    patience: Duration,
) -> Result<Account> {
    Ok(proven(head, account, patience).await?.record)
}

async fn proven(
    (client, manifest): (&Client, &Manifest),
    account: Address,
    patience: Duration,
) -> Result<Proven> {
    let verifier = Verifier::new(manifest.clone(), None, false);
    within(patience, verifier.record(client, account)).await
}

fn is_done(change: Rekey, record: Account) -> bool {
    record.key == change.key && change.book.is_none_or(|book| record.book == Some(book))
}

/// Does the `ledgers_half` of a change that the head has saved, if it has one, and reports both.
pub async fn finish(
    change @ Rekey { account, .. }: Rekey,
    Account { key, rekeys, book, .. }: Account,
    ledgers_half: Option<(Revoking<'_>, &LedgerArgs, Option<Duration>)>,
    out: Output,
) -> Result<()> {
    let spenders =
        key.map_or("only its owner".into(), |key| format!("only its owner and the key {key}"));
    let mut text = format!("in this head, {spenders} can now spend from {account}");
    if account == Address::owner_only(account.owner) {
        out.progress(
            "this account's first key is its owner, and can still spend. If that key is stolen, \
             pay all that the account has to a new one at once",
        );
    }
    let is_due = revocation::is_due(change);
    let revoked = is_due && ledgers_half.is_some();
    if let Some((revoking, ledger, patience)) = ledgers_half.filter(|_| is_due) {
        out.progress(&text);
        revoking.finish(ledger, patience, out).await.context("only the head's half is done")?;
        text += "\non the main ledger, only its owner can";
    } else if is_due {
        out.progress("this run has not revoked the first key on the main ledger");
    }
    out.result(
        &json!({ "account": account, "key": key, "rekeys": rekeys, "book": book, "revoked": revoked }),
        text,
    );
    Ok(())
}
