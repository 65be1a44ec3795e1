//! A command pays any id that its account's book lacks. So no account gets its balances before it is
//! bound to a book that has adopted the old head's ids.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use headwater_format::{Account, Address, HeadId, Rekey, SecretKey};
use headwater_wallet::{Adoption, Setup};
use tokio::time::{Instant, sleep};

use crate::commands::client::{HEAD_TIMEOUT, Member, within};
use crate::commands::rekey;

/// For a running wallet to which this move has just given a key.
const WALLET_PATIENCE: Duration = Duration::from_secs(20);
const PAUSE: Duration = Duration::from_millis(250);

pub async fn bind_to_old_ids(
    setup: &Setup,
    (member, owner): (&Member, &SecretKey),
    old_head: HeadId,
    accounts: Vec<Address>,
) -> Result<()> {
    let adoption = setup.adopt_old_ids(Some(owner), HEAD_TIMEOUT).await?;
    if accounts.is_empty() {
        return Ok(());
    }
    let deadline = Instant::now() + WALLET_PATIENCE;
    let book = loop {
        match (&adoption, adopter(setup, member, old_head, &adoption).await?) {
            (_, Some(book)) => break book,
            (Adoption::Failed(why), None) => bail!(
                "this run moved nothing, as the new book has not adopted the old ids, so a command \
                 could pay one again: {why}. Then run the same command again"
            ),
            _ => ensure!(
                Instant::now() < deadline,
                "this run moved nothing, as the wallet that has run on this journal has not adopted the \
                 old ids, so a command could pay one again. Run this again once it is `paying`. Or stop \
                 it, and name a new `journal` in its file"
            ),
        }
        sleep(PAUSE).await;
    };
    for account in accounts {
        bind((member, owner), account, book).await?;
    }
    Ok(())
}

/// The book of one of the wallet's accounts that has adopted the old ids.
async fn adopter(
    setup: &Setup,
    member: &Member,
    old_head: HeadId,
    adoption: &Adoption,
) -> Result<Option<Address>> {
    let mut seen = Vec::new();
    for account in setup.addresses().into_values() {
        let book = record(member, account).await?.book;
        let Some(book) = book.filter(|it| !seen.contains(it)) else { continue };
        if *adoption == Adoption::Done
            || within(HEAD_TIMEOUT, setup.has_adopted(&member.client, book, old_head)).await?
        {
            return Ok(Some(book));
        }
        seen.push(book);
    }
    Ok(None)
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
