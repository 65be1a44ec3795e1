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
use headwater_inquiry::{Proofs, ask};
use tokio::time::timeout;

use crate::earlier_heads::EarlierHeads;
use crate::verifier::Contact;
use crate::{Journal, Setup, learnt};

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
    /// It has adopted the ids of these earlier heads, and has the dates of these ended ones.
    After { heads: BTreeSet<HeadId>, ended: BTreeSet<HeadId> },
    /// A member says that its first links are gone.
    Gone,
}

impl Setup {
    pub async fn init(&self, past: Past) -> Result<Made> {
        self.discard_unbound_journal()?;
        if Journal::is_in(&self.journal)? {
            self.repeat_init(past)?;
            return self.require_known_addresses().await.map(|()| Made::Before);
        }
        Journal::check_is_free(&self.journal)?;
        let mut ended_head = None;
        let start = match past {
            Past::Unsaid => Ok(Some(self.require_book().await?)),
            Past::Nowhere => {
                self.require_no_trace_of_a_head()?;
                self.book_start_soon().await
            }
            Past::InEndedHead(head, old_owner) => {
                // Whatever fails from here on, `--first` must find this.
                let accounts = self.addresses().into_values();
                Journal::reserve(&self.journal, || repeats::note(&self.journal, past, accounts))?;
                ended_head = Some(Box::pin(self.end_of(head, old_owner)).await?);
                let start = self.book_start_soon().await;
                if !matches!(start, Ok(Some(_))) {
                    self.require_fresh_accounts().await?;
                }
                start
            }
        };
        // Once a book has begun, it says what came before it, whatever the options do.
        let earlier = match &start {
            Ok(Some(start)) => self.earlier_heads_by(start).await?,
            _ => None,
        };
        Journal::create(&self.journal, self.head, |folder, cache| {
            repeats::note(folder, past, self.addresses().into_values())?;
            adoption::mark_as_unbound(folder, ended_head.is_some())?;
            earlier.iter().try_for_each(|it| it.write(folder))?;
            cache.begin(self.head)?;
            learnt::save(folder, &self.verifier.learnt())
        })?;
        if matches!(start, Ok(None)) {
            Journal::seal_as_whole(&self.journal, self.head)?;
        }
        if let Some(ended) = ended_head {
            self.bind_or_discard(ended).await?;
        }
        Ok(Made::Now)
    }

    async fn earlier_heads_by(&self, start: &BookStart) -> Result<Option<EarlierHeads>> {
        match start {
            BookStart::After { heads, .. } if heads.is_empty() => return Ok(None),
            BookStart::After { heads, .. } => self.require_no_revived_key(heads).await?,
            BookStart::Gone => {}
        }
        Ok(Some(EarlierHeads::of_accounts(self.addresses().into_values())))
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

    async fn book_start_soon(&self) -> Result<Option<BookStart>> {
        timeout(BOOK_PATIENCE, Box::pin(self.book_start())).await?
    }

    /// None if no service has begun one.
    async fn book_start(&self) -> Result<Option<BookStart>> {
        let (members, _senders) = self.members();
        for account in self.addresses().into_values() {
            let record = |it: Contact| async move { it.record(account).await };
            let Some(book) = ask(&members, record).await?.record.book else { continue };
            let page = members.page_of_book(book, <_>::default()).await?;
            if page.gone_until_ms.is_some() {
                return Ok(Some(BookStart::Gone));
            }
            let links = page.links.iter().filter_map(|it| it.body.link());
            let noted = links.filter(|it| !it.note.is_empty());
            let mut notes = Vec::from_iter(noted.map(|it| Note::read(&it.note)));
            notes.retain(|it| it.and_then(Fact::in_note).is_none());
            if matches!(notes.first(), None | Some(Some(Note::Nonce(_)))) {
                continue;
            }
            let (mut heads, mut ended) = (BTreeSet::new(), BTreeSet::new());
            for note in notes.into_iter().flatten() {
                match note {
                    Note::Book { of, .. } if of.is_of_ended_head(self.head) => {
                        ended.insert(of.head);
                    }
                    Note::Book { of, .. } | Note::Memos { of, .. } if of.head != self.head => {
                        heads.insert(of.head);
                    }
                    _ => {}
                }
            }
            return Ok(Some(BookStart::After { heads, ended }));
        }
        Ok(None)
    }
}
