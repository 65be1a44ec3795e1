//! A new journal. Ids belong to a book, so one that starts a book must know what came before it.

mod adoption;
mod early_spends;
mod ended_head;
mod repeats;

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result};
use headwater_book::{Fact, Note};
use headwater_format::{HeadId, PublicKey};
use tokio::time::timeout;

use crate::earlier_heads::EarlierHeads;
use crate::questions::api_error;
use crate::{Journal, Node, Setup, learnt};

pub(crate) const BOOK_PATIENCE: Duration = Duration::from_secs(10);

/// Where the accounts' ids were used before.
#[derive(Clone, Copy)]
pub enum Past {
    /// In the book that they have in this head.
    Unsaid,
    /// In no other head, and under no other accounts than those listed.
    Nowhere,
    /// In that head, which has paid the firm out. If a stay did, the key is the funds key that it had.
    InEndedHead(HeadId, Option<PublicKey>),
}

/// Which run has made the journal.
#[derive(Clone, Copy, PartialEq)]
pub enum Made {
    Now,
    Before,
}

/// How a wallet service has begun a book.
enum BookStart {
    InThisHead,
    /// It has adopted the ids of these earlier heads, or its first links are gone.
    MayFollow(BTreeSet<HeadId>),
}

impl Setup {
    pub async fn init(&self, past: Past) -> Result<Made> {
        self.discard_unbound_journal()?;
        if Journal::is_in(&self.journal)? {
            return self.repeat_init(past).map(|()| Made::Before);
        }
        Journal::check_is_free(&self.journal)?;
        let (mut earlier, mut ended_head) = (None, None);
        match past {
            Past::Unsaid => {
                if let BookStart::MayFollow(heads) = self.require_book().await? {
                    self.require_no_revived_key(&heads).await?;
                    earlier = Some(EarlierHeads::of_accounts(self.addresses().into_values()));
                }
            }
            Past::Nowhere => {}
            Past::InEndedHead(head, old_owner) => {
                ended_head = Some(Box::pin(self.end_of(head, old_owner)).await?);
                let start = timeout(BOOK_PATIENCE, Box::pin(self.book_start())).await;
                if !matches!(start, Ok(Ok(Some(_)))) {
                    self.require_fresh_accounts().await?;
                }
            }
        }
        let is_first = !matches!(past, Past::Unsaid) && self.is_first_in_head().await;
        Journal::create(&self.journal, self.head, |folder, cache| {
            repeats::note(folder, past, self.addresses().into_values())?;
            adoption::mark_as_unbound(folder, ended_head.is_some())?;
            earlier.iter().try_for_each(|it| it.write(folder))?;
            cache.begin(self.head)?;
            if let Some((ended, time_ms)) = ended_head {
                cache.list_ended_head(ended, time_ms)?;
            }
            learnt::save(folder, &self.verifier.learnt())
        })?;
        if is_first {
            Journal::seal_as_whole(&self.journal, self.head)?;
        }
        if ended_head.is_some() {
            self.bind_or_discard().await?;
        }
        Ok(Made::Now)
    }

    /// Only a book that a service has begun shows that somebody has said what came before it.
    async fn require_book(&self) -> Result<BookStart> {
        let choice = "If the firm has paid ids in an earlier head, add --after-head with that head's id, \
             so that none is paid again. If not, add --first, and list any address that an account \
             replaces as `former`";
        let start = self.book_start().await.with_context(|| {
            format!("no member shows whether this wallet has run in this head. {choice}")
        })?;
        start.with_context(|| format!(
            "no wallet service has begun a book for these accounts in this head. {choice}. If only a key is new, \
             give that account's `address` in the file instead"
        ))
    }

    /// False also if no member shows that.
    async fn is_first_in_head(&self) -> bool {
        matches!(timeout(BOOK_PATIENCE, self.book_start()).await, Ok(Ok(None)))
    }

    /// None if no service has begun one.
    async fn book_start(&self) -> Result<Option<BookStart>> {
        let ((members, _senders), verifier) = (self.members(), &self.verifier);
        for account in self.addresses().into_values() {
            let ask = |it: Node| async move {
                let Some(book) = verifier.record(&it.client, account).await?.record.book else {
                    return Ok(None);
                };
                let links = verifier.links_after(&it.client, book, <_>::default()).await?.links;
                let noted =
                    links.iter().filter_map(|it| it.body.link()).filter(|it| !it.note.is_empty());
                let mut notes = Vec::from_iter(noted.map(|it| Note::read(&it.note)));
                notes.retain(|it| it.and_then(Fact::in_note).is_none());
                let heads = notes.iter().flatten().filter_map(|note| match note {
                    Note::Book { of, .. } if of.is_of_ended_head(self.head) => None,
                    Note::Book { of, .. } | Note::Memos { of, .. } => Some(of.head),
                    _ => None,
                });
                let earlier = BTreeSet::from_iter(heads.filter(|it| *it != self.head));
                Ok(match notes.first() {
                    None | Some(Some(Note::Nonce(_))) => None,
                    _ if !earlier.is_empty() => Some(BookStart::MayFollow(earlier)),
                    _ => Some(BookStart::InThisHead),
                })
            };
            let start = match members.ask(ask).await {
                // Every id from before that is then in doubt.
                Err(error) if api_error(&error).is_some_and(|it| it.history_from.is_some()) => {
                    Some(BookStart::MayFollow(BTreeSet::new()))
                }
                answer => answer?,
            };
            if start.is_some() {
                return Ok(start);
            }
        }
        Ok(None)
    }
}
