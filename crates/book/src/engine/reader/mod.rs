//! The reader of the book: what has ended, which ending came first, and what is in doubt.

pub(super) mod accounts;
pub(super) mod adoptions;
pub(super) mod doubts;
pub(super) mod endings;
pub(super) mod facts;
pub(super) mod formers;
pub(super) mod gaps;
pub(super) mod hearsay;
pub(super) mod heirs;
pub(super) mod links;
pub(super) mod memos;
mod plain;
pub(super) mod preparing;
mod ranks;
pub(super) mod reading;
pub(super) mod reports;
pub(super) mod rivals;
pub(super) mod settlements;
pub(super) mod stays;
pub(super) mod unread_rounds;
pub(super) mod withdrawals;

use std::collections::HashSet;
use std::io;

use headwater_format::{Address, HeadId, TransferId};
use headwater_mutants::mutant;

use self::preparing::Stage;
use crate::memory::{Memory, Sources};
use crate::*;

/// How often the cache is made durable. A power cut costs this much reading.
const SAVE_INTERVAL_MS: u64 = 1000;

/// It has no purse and signs nothing. So what it says of an id rests on the book alone.
pub struct Reader<R> {
    pub(super) is_command: bool,
    pub(super) stands_by: bool,
    /// Until a link of its own has shown that the book is read to its end, no id is called pending.
    pub(super) may_have_forgotten: bool,
    /// A time that is surely after its start, until it has read the book as it was by then.
    unproven_start_ms: Option<u64>,
    disowned: HashSet<TransferId>,
    pub(super) cache: Cache<R>,
    pub(super) memory: Memory,
    /// As the cache has it.
    noted: Memory,
    pub(super) sources: Sources,
    /// The cache's sum at its last durable write.
    saved_sum: u128,
    pub(super) save_due_ms: u64,
    /// Nothing more may be told until the cache is durable.
    pub(super) must_sync: bool,
    pub(super) now_ms: u64,
    pub(super) status: Option<HeadStatus>,
    /// See [`PayoutNews::is_on_tip`].
    pub(super) is_settling: bool,
    /// It has yet to get its first [`PayoutNews`].
    pub(super) awaits_ledger: bool,
    pub(super) accounts: accounts::Accounts,
    pub(super) stage: Stage,
    pub(super) preparation: preparing::Preparation,
    pub(super) reading: reading::Reading,
    pub(super) doubts: doubts::Doubts,
    pub(super) unread_rounds: unread_rounds::UnreadRounds,
    pub(super) facts: facts::Facts,
    pub(super) withdrawals: withdrawals::Withdrawals,
    pub(super) stays: stays::Stays,
    pub(super) counts: Counts,
    pub(super) questions: Vec<Question>,
    pub(super) notices: Vec<Notice>,
    /// Links of the book are gone, which may have spent any purse's entries.
    pub(super) has_missed_links: bool,
    /// It reads from the start again, so what is on its way may rest on something false.
    pub(super) has_begun_again: bool,
    /// The highest that a proven record has shown.
    pub(super) records_time_ms: u64,
}

impl<R: Rows> Reader<R> {
    pub(super) fn new(config: Config, cache: Cache<R>) -> io::Result<Self> {
        let empty = || io::Error::new(io::ErrorKind::InvalidInput, "the cache has no head");
        let memory = cache.memory()?.ok_or_else(empty)?;
        Ok(Self {
            is_command: config.role == Role::Command,
            stands_by: config.role == Role::Standby,
            may_have_forgotten: config.may_have_forgotten && !mutant("wallet-forgets-endings"),
            unproven_start_ms: None,
            disowned: config.disowned.into_iter().collect(),
            sources: cache.sources()?,
            saved_sum: cache.sum(),
            cache,
            noted: memory.clone(),
            memory,
            save_due_ms: 0,
            must_sync: false,
            now_ms: 0,
            status: None,
            is_settling: false,
            awaits_ledger: false,
            accounts: accounts::Accounts::new(config.signers),
            stage: Stage::Asking,
            preparation: Default::default(),
            reading: Default::default(),
            doubts: Default::default(),
            unread_rounds: Default::default(),
            facts: Default::default(),
            withdrawals: Default::default(),
            stays: Default::default(),
            counts: Counts::default(),
            questions: Vec::new(),
            notices: Vec::new(),
            has_missed_links: false,
            has_begun_again: false,
            records_time_ms: 0,
        })
    }

    pub(crate) fn write(&mut self, is_due: bool) -> io::Result<()> {
        for (source, progress) in self.sources.take_changed() {
            self.cache.set_progress(source, progress)?;
        }
        if self.noted != self.memory {
            self.cache.set_memory(&self.memory)?;
            self.noted = self.memory.clone();
        }
        let is_durable = is_due && self.saved_sum != self.cache.sum();
        if is_durable {
            (self.saved_sum, self.save_due_ms) = (self.cache.sum(), self.now_ms + SAVE_INTERVAL_MS);
        }
        let written = match std::mem::take(&mut self.must_sync) {
            false if is_durable => self.cache.write_as(Durable::Soon),
            must_sync => self.cache.write(must_sync),
        };
        match written {
            Err(_) if mutant("wallet-ignores-failed-writes") => Ok(()),
            written => written,
        }
    }

    pub fn cache(&self) -> &Cache<R> {
        &self.cache
    }

    /// The cache's sum after the last poll, if it has every ending that was ever told.
    pub fn whole_sum(&self) -> Option<u128> {
        (!self.may_have_forgotten).then(|| self.cache.sum())
    }

    pub fn is_settled(&self) -> bool {
        self.settled().is_some()
    }

    /// See [`HeadStatus::height`].
    pub fn height(&self) -> u64 {
        self.status.map_or(0, |it| it.height)
    }

    fn settled(&self) -> Option<u64> {
        self.status?.settled
    }

    pub(crate) fn head(&self) -> HeadId {
        self.memory.head
    }

    pub(crate) fn scope(&self, account: Address) -> Scope {
        Scope { head: self.head(), account }
    }

    /// The wallet's own book, once it knows which that is.
    pub(crate) fn book(&self) -> Option<Source> {
        self.memory.book.map(|book| Source::Book(self.scope(book)))
    }
}
