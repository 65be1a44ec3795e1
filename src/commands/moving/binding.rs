//! A command pays any id that its account's book lacks. So no balance moves before every account of
//! the wallet is bound to a book that has adopted the old head's ids.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use headwater_format::{Account, Address, PublicKey, Rekey, SecretKey};
use headwater_wallet::{Adoption, Setup, adopter_in};
use tokio::time::{Instant, sleep};

use crate::commands::client::{HEAD_TIMEOUT, Member, within};
use crate::commands::rekey;

/// For a running wallet to which this move has just given a key.
const WALLET_PATIENCE: Duration = Duration::from_secs(20);
const PAUSE: Duration = Duration::from_millis(250);

/// This run cannot bind another owner's account that lacks its key. It must fail before its marks are
/// placed, as a wallet starts on the journal from then on.
pub async fn require_others_keys(setup: &Setup, member: &Member, owner: PublicKey) -> Result<()> {
    let keys = setup.keys();
    for (name, account) in setup.addresses().into_iter().filter(|it| it.1.owner != owner) {
        let record = record(member, account).await?;
        ensure!(
            record.book.is_some() || record.can_spend(&account, &keys[&account]),
            "this run moved nothing, as `accounts.{name}` lacks its key in this head, so it cannot be \
             bound to the book, and a command could later pay an old id from it again. Run its owner's \
             move first, and then this command. If that gives it no key, {}",
            setup.how_to_bind(account)
        );
    }
    Ok(())
}

/// `funded` are the accounts whose balances this run is to bring.
pub async fn bind_to_old_ids(
    setup: &Setup,
    (member, owner): (&Member, &SecretKey),
    funded: Vec<Address>,
) -> Result<()> {
    let book = match setup.adopt_old_ids(Some(owner), HEAD_TIMEOUT).await? {
        _ if funded.is_empty() => return Ok(()),
        Adoption::Done(book) => book,
        Adoption::HeadHasSettled => bail!("this run moved nothing, as the new head has settled"),
        Adoption::LeftToWallet => wallets_book(setup, member).await?,
        // Another owner's run may have had the key that this one lacks.
        Adoption::Failed(why) => noted_book(setup, member).await?.with_context(|| {
            format!(
                "this run moved nothing, as the new book has not adopted the old ids, so a command \
                 could pay one again: {why}. Then run the same command again"
            )
        })?,
    };
    for account in setup.addresses().into_values() {
        bind((member, owner), account, book).await?;
    }
    Ok(())
}

/// The one that the journal shows to have adopted the old ids, unless it has been closed since.
async fn noted_book(setup: &Setup, member: &Member) -> Result<Option<Address>> {
    let Some(book) = adopter_in(&setup.journal)? else { return Ok(None) };
    Ok(record(member, book).await?.book.filter(|it| *it == book))
}

async fn wallets_book(setup: &Setup, member: &Member) -> Result<Address> {
    let deadline = Instant::now() + WALLET_PATIENCE;
    loop {
        if let Some(book) = noted_book(setup, member).await? {
            return Ok(book);
        }
        ensure!(
            Instant::now() < deadline,
            "this run moved nothing, as the wallet that has run on this journal has not shown that its \
             book has the old ids, so a command could pay one again. Restart it, and run this again \
             once it is `paying`. Or stop it, and name a new `journal` in its file"
        );
        sleep(PAUSE).await;
    }
}

async fn bind(
    (member, owner): (&Member, &SecretKey),
    account: Address,
    book: Address,
) -> Result<()> {
    let Member { client, verifier, .. } = member;
    let Account { key, rekeys, book: present, .. } = record(member, account).await?;
    if let Some(other) = present {
        ensure!(
            other == book,
            "this run moved nothing, as {account} keeps its ids in the book of {other}, where an old one \
             could be paid again. Run `headwater rekey {account} --book {book}`, and then this command"
        );
        return Ok(());
    }
    ensure!(
        account.owner == owner.public(),
        "this run moved nothing, as {account} is bound to no book, so a command could pay an old id from \
         it again. Have its owner run `headwater rekey {account} --book {book}`, and then run this command"
    );
    let change = Rekey { account, key, book: Some(book) };
    let transfer = change.into_body(verifier.head(), rekeys).sign([owner]);
    let deadline = Instant::now() + HEAD_TIMEOUT;
    ensure!(
        rekey::is_saved((client, &verifier.manifest()), &transfer, deadline).await?,
        "the key of {account} has just been changed in another way: run the same command again"
    );
    Ok(())
}

async fn record(Member { client, verifier, .. }: &Member, account: Address) -> Result<Account> {
    Ok(within(HEAD_TIMEOUT, verifier.record(client, account)).await?.record)
}
