//! A move makes its journal early, so that a later one can take up its work. These rules keep a
//! wallet from using more of that journal than the move has made safe.

use std::path::{Path, PathBuf};
use std::sync::{Mutex, PoisonError};

use anyhow::{Context, Result, bail};
use headwater_format::Address;

use crate::earlier_heads::Version;
use crate::{Due, EarlierHeads, MarkReader, Setup, keys};

impl Setup {
    /// Only a mark keeps a later move from passing over this head, and paying its ids again.
    pub(crate) async fn require_mark(&self) -> Result<()> {
        self.require_binding()?;
        let EarlierHeads { due, is_marked, .. } = EarlierHeads::read(&self.journal)?;
        if is_marked || due.is_empty() {
            return Ok(());
        }
        let unfinished = "the `wallet move` that made this journal was refused or has stopped early: \
                          run it again. To go on without the balances, name a new `journal`, and run \
                          `wallet init --after` with the old head's";
        let mut reader = MarkReader::new(self.verifier.ledger()?);
        for Due { account, debt, .. } in due {
            let marks = reader.marks(debt.old_head, account).await.context(unfinished)?;
            if marks.iter().any(|it| it.1.target == self.head) {
                return Ok(());
            }
        }
        bail!(unfinished)
    }

    /// Call it once a move's marks are final.
    pub fn note_marks(&self) -> Result<()> {
        EarlierHeads { is_marked: true, ..EarlierHeads::read(&self.journal)? }.write(&self.journal)
    }

    /// For a later run of a move, which may know more than the one that made the journal.
    pub(crate) fn note_later_run(&self, due: &[Due], credited: &[String]) -> Result<()> {
        let mut earlier = EarlierHeads::read(&self.journal)?;
        for new in due {
            match earlier.due.iter_mut().find(|it| it.account == new.account) {
                // A first key that was once given up stays so.
                Some(old) if old.key == new.key || new.key == new.account.account => {}
                Some(old) => {
                    old.key = new.key;
                    earlier.hold_feed(new.account);
                }
                None => {
                    earlier.due.push(new.clone());
                    earlier.backlog.add(new.account);
                }
            }
        }
        for signer in credited.iter().filter_map(|it| self.signers.get(it)) {
            earlier.backlog.remove(signer.address);
        }
        earlier.write(&self.journal)
    }

    /// For a wallet that starts. A key may have been given up since the move, and before any wallet had
    /// used it here. One that changes later is as in any head.
    pub(crate) fn hold_feeds_of_new_keys(&self) -> Result<()> {
        if keys::has_run(&self.journal)? {
            return Ok(());
        }
        let mut earlier = EarlierHeads::read(&self.journal)?;
        let mut new = self.keys();
        new.retain(|account, key| {
            ![account.account, Some(account.owner)].contains(&Some(*key))
                && earlier.due.iter().any(|it| it.account == *account)
                && !earlier.checked.contains_key(account)
        });
        if new.is_empty() {
            return Ok(());
        }
        earlier.held.extend(new.keys());
        earlier.write(&self.journal)
    }

    /// As [`Self::require_no_early_spend`], for a journal that a wallet may use before the next run.
    pub async fn check_or_hold_feed(&self, account: Address, has_moved: bool) -> Result<()> {
        let outcome = self.require_no_early_spend(account, has_moved).await;
        if outcome.is_err() {
            let mut earlier = EarlierHeads::read(&self.journal)?;
            earlier.hold_feed(account);
            earlier.write(&self.journal)?;
        }
        outcome
    }

    /// Call it once these accounts have their last keys, and no early spend that their feeds would miss.
    pub fn open_feeds(&self, accounts: &[Address]) -> Result<()> {
        let mut earlier = EarlierHeads::read(&self.journal)?;
        for (name, account) in self.addresses().iter().filter(|it| accounts.contains(it.1)) {
            let first = earlier.checked.entry(*account).or_default();
            *first = self.feed_starts.get(name).copied().unwrap_or(*first);
        }
        earlier.write(&self.journal)
    }
}

/// The first snapshot of an account's feed. Before it, a replaced key may have taken back what it paid in.
pub(crate) struct FeedStart {
    journal: PathBuf,
    account: Address,
    feed_from: Option<u64>,
    /// None in place of a snapshot holds the feed.
    known: Mutex<Option<(Option<Version>, Option<u64>)>>,
}

impl FeedStart {
    pub fn new(journal: &Path, account: Address, feed_from: Option<u64>) -> Self {
        Self { journal: journal.into(), account, feed_from, known: Mutex::default() }
    }

    /// It fails until the move of the account's owner has looked. A move can open or hold it while the
    /// wallet runs.
    pub fn get(&self) -> Result<u64> {
        if let Some(first) = self.feed_from {
            return Ok(first);
        }
        let mut known = self.known.lock().unwrap_or_else(PoisonError::into_inner);
        let version = EarlierHeads::version(&self.journal);
        let first = match *known {
            Some((read, first)) if version.is_none() || version == read => first,
            _ => known.insert((version, self.read()?)).1,
        };
        first.context(
            "the account's replaced key may have spent in this head: run `wallet move` with its \
             owner's key",
        )
    }

    fn read(&self) -> Result<Option<u64>> {
        let (account, earlier) = (self.account, EarlierHeads::read(&self.journal)?);
        let is_replaced = |it: &Due| it.account == account && it.key != account.account;
        let waits = earlier.held.contains(&account) || earlier.due.iter().any(is_replaced);
        Ok(earlier.checked.get(&account).copied().or((!waits).then_some(0)))
    }
}
