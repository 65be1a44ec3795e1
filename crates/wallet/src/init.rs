//! A new journal. Ids belong to a book, so one that starts a book must know what came before it.

mod adoption;
mod early_spends;
mod ended_head;
mod repeats;

use std::collections::BTreeSet;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use headwater_book::{Fact, Note};
use headwater_format::{Address, HeadId, PublicKey};
use headwater_inquiry::{Proofs, ask};
use tokio::time::timeout;

use crate::earlier_heads::EarlierHeads;
use crate::questions::Members;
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

/// How the accounts' book has begun.
enum BookStart {
    /// It has ended no id, and adopted nothing.
    Empty,
    ByCommand,
    /// A wallet service has adopted the ids of these earlier heads, and the dates of these ended ones.
    After {
        heads: BTreeSet<HeadId>,
        ended: BTreeSet<HeadId>,
    },
    /// A member says that its first links are gone.
    Gone {
        is_own_word: bool,
    },
}

impl BookStart {
    /// Another firm's member could hide that only a command has used the book.
    fn is_by_service(&self) -> bool {
        matches!(self, Self::After { .. } | Self::Gone { is_own_word: true })
    }
}

impl Setup {
    /// Call it before [`Self::load`], which can fail too. Whatever fails after it, `--first` then
    /// finds that the journal which the file at `path` names was to follow this head.
    pub fn note_ended_head(path: &Path, head: HeadId) -> Result<()> {
        let (journal, past) = (&Self::journal_in(path)?, Past::InEndedHead(head, None));
        match Journal::is_in(journal)? {
            true => Ok(()),
            false => Journal::reserve(journal, || repeats::note(journal, past, std::iter::empty())),
        }
    }

    pub async fn init(&self, past: Past) -> Result<Made> {
        self.discard_unbound_journal()?;
        if Journal::is_in(&self.journal)? {
            self.repeat_init(past)?;
            return self.require_known_addresses().await.map(|()| Made::Before);
        }
        Journal::check_is_free(&self.journal)?;
        let mut ended_head = None;
        let start = match past {
            Past::Unsaid => Ok(self.require_book().await?),
            Past::Nowhere => {
                self.require_no_trace_of_a_head()?;
                self.book_start_soon().await
            }
            Past::InEndedHead(head, old_owner) => {
                // A journal that was unbound has only just been discarded.
                let accounts = self.addresses().into_values();
                Journal::reserve(&self.journal, || repeats::note(&self.journal, past, accounts))?;
                ended_head = Some(Box::pin(self.end_of(head, old_owner)).await?);
                let start = self.book_start_soon().await;
                if !start.as_ref().is_ok_and(BookStart::is_by_service) {
                    self.require_fresh_accounts().await?;
                }
                start
            }
        };
        // Once a book has begun, it says what came before it, whatever the options do.
        let earlier = match &start {
            Ok(start) => self.earlier_heads_by(start).await?,
            Err(_) => None,
        };
        Journal::create(&self.journal, self.head, |folder, cache| {
            repeats::note(folder, past, self.addresses().into_values())?;
            adoption::mark_as_unbound(folder, ended_head.is_some())?;
            earlier.iter().try_for_each(|it| it.write(folder))?;
            cache.begin(self.head)?;
            learnt::save(folder, &self.verifier.learnt())
        })?;
        if matches!(start, Ok(BookStart::Empty)) {
            Journal::seal_as_whole(&self.journal, self.head)?;
        }
        if let Some(ended) = ended_head {
            self.bind_or_discard(ended).await?;
        }
        Ok(Made::Now)
    }

    async fn earlier_heads_by(&self, start: &BookStart) -> Result<Option<EarlierHeads>> {
        match start {
            BookStart::Empty | BookStart::ByCommand => return Ok(None),
            BookStart::After { heads, .. } if heads.is_empty() => return Ok(None),
            BookStart::After { heads, .. } => self.require_no_revived_key(heads).await?,
            BookStart::Gone { .. } => {}
        }
        Ok(Some(EarlierHeads::of_accounts(self.addresses().into_values())))
    }

    /// Only a book that a service has begun shows that somebody has said what came before it.
    async fn require_book(&self) -> Result<BookStart> {
        let choice = "If the firm has paid ids in an earlier head, add --after-head with that head's id, \
             so that none is paid again. If not, add --first, and list any address that an account \
             replaces as `former`";
        let start = self.book_start(Duration::MAX).await.with_context(|| {
            format!("no member shows whether this wallet has run in this head. {choice}")
        })?;
        match start {
            _ if start.is_by_service() => Ok(start),
            BookStart::Gone { .. } => bail!(
                "another firm's member says that the book's first links are gone, so nothing shows \
                 that a wallet service has begun it. If one has run in this head, add --first. \
                 {choice}"
            ),
            _ => bail!(
                "no wallet service has begun a book for these accounts in this head. {choice}. If \
                 only a key is new, give that account's `address` in the file instead"
            ),
        }
    }

    async fn book_start_soon(&self) -> Result<BookStart> {
        Box::pin(self.book_start(BOOK_PATIENCE)).await
    }

    /// It has this `patience` with each question.
    async fn book_start(&self, patience: Duration) -> Result<BookStart> {
        let (members, _senders) = self.members();
        let (mut start, mut books) = (BookStart::Empty, BTreeSet::new());
        for account in self.addresses().into_values() {
            let record = |it: Contact| async move { it.record(account).await };
            let book = timeout(patience, ask(&members, record)).await??.record.book;
            let Some(book) = book.filter(|it| books.insert(*it)) else { continue };
            match self.start_of(&members, book, patience).await? {
                BookStart::Empty => {}
                BookStart::ByCommand => start = BookStart::ByCommand,
                begun => return Ok(begun),
            }
        }
        Ok(start)
    }

    /// A command begins a book with a nonce. A service that comes later shows by what its adoptions vouch for.
    async fn start_of(
        &self,
        members: &Members,
        book: Address,
        patience: Duration,
    ) -> Result<BookStart> {
        let (mut after, mut is_by_command, mut has_service) = (<_>::default(), None, false);
        let (mut heads, mut ended) = (BTreeSet::new(), BTreeSet::new());
        loop {
            let page = timeout(patience, members.page_of_book(book, after)).await??;
            if page.gone_until_ms.is_some() {
                return Ok(BookStart::Gone { is_own_word: page.kept_from.is_none() });
            }
            let links = page.links.iter().filter_map(|it| it.body.link());
            let notes = links.filter(|it| !it.note.is_empty()).map(|it| Note::read(&it.note));
            for note in notes.filter(|it| it.and_then(Fact::in_note).is_none()) {
                has_service |= !*is_by_command.get_or_insert(matches!(note, Some(Note::Nonce(_))));
                match note {
                    Some(Note::Book { of, .. }) if of.is_of_ended_head(self.head) => {
                        ended.insert(of.head);
                    }
                    Some(Note::Book { of, .. } | Note::Memos { of, .. })
                        if of.head != self.head =>
                    {
                        heads.insert(of.head);
                    }
                    Some(Note::Memos { vouches, .. }) => has_service |= vouches.accounts,
                    _ => {}
                }
            }
            let last = page.links.last().filter(|_| page.end.is_none());
            match last.map(|it| (it.body.id(), it.snapshot)) {
                _ if has_service => return Ok(BookStart::After { heads, ended }),
                Some(last) => {
                    ensure!(last != after && last.1 >= after.1, "the member's links lead nowhere");
                    after = last;
                }
                None if is_by_command.is_some() => return Ok(BookStart::ByCommand),
                None => return Ok(BookStart::Empty),
            }
        }
    }
}
