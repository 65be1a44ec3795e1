//! What a journal keeps of earlier heads outside its cache, which can be lost.

use std::collections::{BTreeMap, BTreeSet};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::{Context, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use headwater_book::{Cache, Signer};
use headwater_format::{Address, PublicKey};

use crate::readers::Backlog;
use crate::{Debt, Setup, Store, Time, doubled, moving};

const FILE: &str = "earlier-heads";

pub(crate) type Version = (u64, i64, i64, u64);

/// It is empty in a journal that follows no head, or that only release 0.8.0 has had.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct EarlierHeads {
    pub(crate) settled_ms: u64,
    /// Addresses that were former before this head. Whoever uses one here is a thief.
    pub(crate) formers: Vec<Address>,
    /// The accounts that the file had then. They are older than this head.
    pub(crate) accounts: Vec<Address>,
    /// The former addresses that the file had then.
    pub(crate) listed_formers: Vec<Address>,
    pub due: Vec<Due>,
    /// The accounts whose keys a move has checked, each with the first snapshot of its feed.
    pub(crate) checked: BTreeMap<Address, u64>,
    /// Those whose checks have failed, or are out of date. Only `checked` opens their feeds.
    pub(crate) held: BTreeSet<Address>,
    /// A mark of the move that made the journal is final on the main ledger.
    pub(crate) is_marked: bool,
    pub(crate) backlog: Backlog,
}

/// What the move that made the journal was to bring for one account. It may have stopped at any point.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Due {
    pub account: Address,
    pub key: Option<PublicKey>,
    pub debt: Debt,
    /// What earlier moves never began to bring, and the firm may since have paid in by hand.
    pub undecided: Vec<Debt>,
}

impl EarlierHeads {
    pub fn read(journal: &Path) -> Result<Self> {
        let read = doubled::read_if_there(&journal.join(FILE));
        Ok(read.context("restore this file, or make the journal again")?.unwrap_or_default())
    }

    pub(crate) fn write(&self, journal: &Path) -> Result<()> {
        doubled::write(&journal.join(FILE), self)
    }

    pub(crate) fn hold_feed(&mut self, account: Address) {
        self.checked.remove(&account);
        self.held.insert(account);
    }

    /// Changes with every write.
    pub(crate) fn version(journal: &Path) -> Option<Version> {
        let file = journal.join(FILE).metadata().ok()?;
        Some((file.ino(), file.ctime(), file.ctime_nsec(), file.len()))
    }

    /// An account that has joined the file since may have income in the head before that nobody has read.
    pub(crate) fn note_if_late(&mut self, signer: &Signer, is_new: bool) {
        let was_there = |it: &Address| {
            self.accounts.contains(it) || self.due.iter().any(|due| due.account == *it)
        };
        if !(is_new
            || self.accounts.is_empty()
            || signer.formers.iter().chain([&signer.address]).any(was_there))
        {
            self.backlog.add_late(signer.address);
        }
    }

    /// A `since` names no head. If it is an earlier one's, a member could hide payments up to it here.
    pub(crate) fn drop_old_since(&self, signer: &mut Signer, is_new: bool) {
        let may_be_older =
            |it: &Address| self.accounts.contains(it) || !(is_new || self.accounts.is_empty());
        if may_be_older(&signer.address) {
            signer.since = 0;
        }
        if signer.formers.iter().chain([&signer.address]).any(may_be_older) {
            signer.former_since = 0;
        }
    }
}

impl Setup {
    /// For a wallet that starts. A journal of release 0.8.0 has this only in its cache, if that was
    /// never lost.
    pub(crate) async fn recall_earlier_heads(
        &self,
        cache: &mut Cache<Store>,
    ) -> Result<EarlierHeads> {
        let mut known = EarlierHeads::read(&self.journal)?;
        let (heads, past) = (moving::heads_before(&self.journal)?, cache.past()?);
        if !known.accounts.is_empty() || (heads.is_empty() && past.heads.is_empty()) {
            return Ok(known);
        }
        known.settled_ms = past.settled_ms;
        for head in heads.into_iter().filter(|_| past.settled_ms == 0) {
            let settlement = self.verifier.settlement_of(head).await.context(
                "the journal has lost the time at which the head before settled, so this start needs \
                 the main ledger",
            )?;
            let time_ms = settlement.and_then(|it| it.time_ms).unwrap_or(Time::now().0);
            known.settled_ms = known.settled_ms.max(time_ms);
            moving::forget_ids(&self.journal, &[])?;
        }
        known.accounts = self.addresses().into_values().collect();
        known.formers = past.earlier_formers;
        known.formers.retain(|it| !known.accounts.contains(it));
        known.write(&self.journal)?;
        cache.note_earlier_settlement(known.settled_ms)?;
        Ok(known)
    }
}
