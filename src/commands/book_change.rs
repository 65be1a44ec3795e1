//! An account changes books only with its ids, or the new book's wallet would pay them again.

use std::collections::BTreeSet;
use std::ops::ControlFlow::{self, Break, Continue};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use headwater_client::Client;
use headwater_format::{Account, Address, Link, Manifest, Rekey, SecretKey, TransferId};
use headwater_wallet::engine::{Links, Note, Proven};
use headwater_wallet::{Verifier, page_of_book};
use tokio::time::Instant;

use super::client::{LedgerArgs, patiently};
use super::rekey::{fresh_body, is_saved, new_snapshot};

/// With no `ledger` it sends nothing, and believes records of any age. That suits a change that is
/// only prepared.
pub async fn check_book(
    head: (&Client, &Manifest),
    change: Rekey,
    record: Account,
    means: (Option<&LedgerArgs>, Duration),
) -> Result<()> {
    let left = book_left_behind(head, change, record, means).await;
    match left.context("this run changed nothing, as it cannot read the two books")? {
        None => Ok(()),
        Some(old) => bail!("this run changed nothing: {}", explain_left_ids(old)),
    }
}

/// For a change that is saved, from the `record` that it has replaced. A wallet can begin to use the
/// account after the first check, and only now can the old book take no more of its links.
///
/// With the `owner`'s key, it takes back a change that has left ids behind.
pub async fn check_book_again(
    head @ (client, manifest): (&Client, &Manifest),
    change @ Rekey { account, .. }: Rekey,
    (record, owner): (Account, Option<&SecretKey>),
    (ledger, patience): (&LedgerArgs, Duration),
) -> Result<()> {
    let Some((old, _)) = books_of(change, record) else { return Ok(()) };
    let take_back = format!(
        "a resend could be paid again. List the account at no new wallet, and take the change back \
         with `headwater rekey {account} --book {old}`"
    );
    let left = book_left_behind(head, change, record, (Some(ledger), patience)).await;
    let left = left.with_context(|| {
        format!("the book is changed, but this run cannot read the old one again, so {take_back}")
    })?;
    if left.is_none() {
        return Ok(());
    }
    let used =
        || format!("a wallet has used the account in its old book meanwhile, so {take_back}");
    let back = Rekey { book: Some(old), ..change };
    let back =
        fresh_body(back, manifest.head_id(), record.rekeys + 1).sign([owner.with_context(used)?]);
    let is_back = is_saved((client, manifest), &back, Instant::now() + patience).await;
    ensure!(is_back.with_context(used)?, used());
    bail!("this run took its change of book back: {}", explain_left_ids(old))
}

fn explain_left_ids(old: Address) -> String {
    format!(
        "the account's ids are in the book of {old}, and would stay there, so a resend could be \
         paid again. First move {old} itself, and start the new wallet with that in its file, but \
         not yet this account"
    )
}

/// The old one and the new. An account's own book goes with it, as any wallet that lists the account
/// adopts that.
fn books_of(Rekey { account, book, .. }: Rekey, record: Account) -> Option<(Address, Address)> {
    record.book.zip(book).filter(|(old, new)| *old != account && old != new)
}

/// The old book, if it may have ids of the account that the new one lacks.
async fn book_left_behind(
    (client, manifest): (&Client, &Manifest),
    change: Rekey,
    record: Account,
    (ledger, patience): (Option<&LedgerArgs>, Duration),
) -> Result<Option<Address>> {
    let Some((old, new)) = books_of(change, record) else { return Ok(None) };
    let verifier = Arc::new(Verifier::new(manifest.clone(), None, false));
    let present = match ledger {
        Some(it) => new_snapshot((client, manifest), it, Instant::now() + patience).await?,
        None => 0,
    };
    let books = Books { client, verifier, present, patience };
    let keeps_ids =
        books.never_had(old, change.account).await? || books.has_adopted(new, old).await?;
    Ok((!keeps_ids).then_some(old))
}

struct Books<'a> {
    client: &'a Client,
    verifier: Arc<Verifier>,
    /// A record from before this snapshot could hide links.
    present: u64,
    patience: Duration,
}

impl Books<'_> {
    /// Every wallet names each of its accounts in a link before it ends an id. A book also has the
    /// ids of those that it has adopted.
    async fn never_had(&self, book: Address, account: Address) -> Result<bool> {
        let head = self.verifier.head();
        let (mut unread, mut seen) = (vec![book], BTreeSet::from([book]));
        while let Some(book) = unread.pop() {
            let visit = |link: &Link| match Note::read(&link.note) {
                _ if link.from.account() == account => Break(()),
                Some(Note::Memos { of, .. }) if of.account == account => Break(()),
                Some(Note::Book { of, .. }) if of.head == head => {
                    unread.extend(seen.insert(of.account).then_some(of.account));
                    Continue(())
                }
                // Another head's book cannot be read here.
                Some(Note::Book { of, .. }) if !of.is_of_ended_head(head) => Break(()),
                _ => Continue(()),
            };
            if self.read(book, visit).await? != Continue(Read::Whole) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Whether `old` is closed, and `new` has all of it, also by way of other closed books.
    async fn has_adopted(&self, new: Address, old: Address) -> Result<bool> {
        let Some(olds_last) = self.last_of_closed(old).await? else { return Ok(false) };
        let (mut unread, mut seen) = (vec![new], BTreeSet::from([new]));
        while let Some(book) = unread.pop() {
            let mut adopted = BTreeSet::new();
            let visit = |link: &Link| {
                if let Some(Note::Book { of, last: Some(last) }) = Note::read(&link.note)
                    && of.head == self.verifier.head()
                {
                    adopted.insert((of.account, last));
                }
                if adopted.contains(&(old, olds_last)) { Break(()) } else { Continue(()) }
            };
            if self.read(book, visit).await?.is_break() {
                return Ok(true);
            }
            for (other, last) in adopted {
                if self.last_of_closed(other).await? == Some(last) && seen.insert(other) {
                    unread.push(other);
                }
            }
        }
        Ok(false)
    }

    async fn last_of_closed(&self, book: Address) -> Result<Option<TransferId>> {
        let ask = async || self.verifier.record(self.client, book).await;
        let record = self.if_present(patiently(Instant::now() + self.patience, ask).await?)?;
        Ok(record.book.is_some_and(|it| it != book).then_some(record.last))
    }

    fn if_present(&self, Proven { record, snapshot, .. }: Proven) -> Result<Account> {
        ensure!(snapshot >= self.present, "the member shows an old record: use another");
        Ok(record)
    }

    async fn read(
        &self,
        book: Address,
        mut visit: impl FnMut(&Link) -> ControlFlow<()>,
    ) -> Result<ControlFlow<(), Read>> {
        let (mut after, mut read) = ((TransferId::default(), 0), Read::Whole);
        loop {
            let ask = async || page_of_book((self.client, &self.verifier), book, after).await;
            let Links { links, end, .. } = patiently(Instant::now() + self.patience, ask).await?;
            let before = after;
            for saved in links {
                if saved.body.link().is_some_and(|it| visit(it).is_break()) {
                    return Ok(Break(()));
                }
                if !saved.body.follows(self.verifier.head(), after.0) {
                    read = Read::WithGaps;
                }
                after = (saved.body.id(), saved.snapshot);
            }
            if let Some(end) = end {
                return Ok(Continue(if self.if_present(end)?.last == after.0 {
                    read
                } else {
                    Read::WithGaps
                }));
            }
            ensure!(before != after && before.1 <= after.1, "the member's links lead nowhere");
        }
    }
}

#[derive(PartialEq)]
enum Read {
    Whole,
    WithGaps,
}
