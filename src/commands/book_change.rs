//! An account changes books only with its ids, or the new book's wallet would pay them again.

use std::collections::BTreeSet;
use std::ops::ControlFlow::{self, Break, Continue};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use headwater_client::Client;
use headwater_format::{Account, Address, Link, Manifest, Rekey, TransferId};
use headwater_wallet::engine::{Links, Note};
use headwater_wallet::{Verifier, page_of_book};
use tokio::time::Instant;

use super::client::patiently;

/// An account's own book goes with it, as any wallet that lists the account adopts that.
pub async fn check_book(
    (client, manifest): (&Client, &Manifest),
    Rekey { account, book, .. }: Rekey,
    record: Account,
    patience: Duration,
) -> Result<()> {
    let books = record.book.zip(book).filter(|(old, new)| *old != account && old != new);
    let Some((old, new)) = books else { return Ok(()) };
    let verifier = Arc::new(Verifier::new(manifest.clone(), None, false));
    let books = Books { client, verifier, patience };
    let keeps_ids = async {
        anyhow::Ok(books.never_had(old, account).await? || books.has_adopted(new, old).await?)
    };
    ensure!(
        keeps_ids.await.context("this run changed nothing, as it cannot read the two books")?,
        "this run changed nothing: the account's ids are in the book of {old}, and would stay \
         there, so a resend could be paid again. First move {old} itself, and start the new \
         wallet with that in its file, but not yet this account"
    );
    Ok(())
}

struct Books<'a> {
    client: &'a Client,
    verifier: Arc<Verifier>,
    patience: Duration,
}

impl Books<'_> {
    /// Every wallet names each of its accounts in a link before it ends an id.
    async fn never_had(&self, book: Address, account: Address) -> Result<bool> {
        let names_it = |link: &Link| {
            link.from.account() == account
                || matches!(Note::read(&link.note), Some(Note::Memos { of, .. }) if of.account == account)
        };
        let read =
            self.read(book, |it| if names_it(it) { Break(()) } else { Continue(()) }).await?;
        Ok(read == Continue(Read::Whole))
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
        let record = patiently(Instant::now() + self.patience, ask).await?.record;
        Ok(record.book.is_some_and(|it| it != book).then_some(record.last))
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
                return Ok(Continue(if end.record.last == after.0 {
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
