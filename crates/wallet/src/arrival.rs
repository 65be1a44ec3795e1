//! A move makes its journal early, so that a later one can take up its work. These rules keep a
//! wallet from using more of that journal than the move has made safe.

use std::path::{Path, PathBuf};
use std::sync::OnceLock;

use anyhow::{Context, Result, bail};
use headwater_format::Address;

use crate::{Due, EarlierHeads, MarkReader, Setup};

impl Setup {
    /// Only a mark keeps a later move from passing over this head, and paying its ids again.
    pub(crate) async fn require_mark(&self) -> Result<()> {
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
    known: OnceLock<u64>,
}

impl FeedStart {
    pub fn new(journal: &Path, account: Address, feed_from: Option<u64>) -> Self {
        let known = feed_from.map_or_else(OnceLock::new, OnceLock::from);
        Self { journal: journal.into(), account, known }
    }

    /// It fails until the move of the account's owner has looked, which it can while the wallet runs.
    pub fn get(&self) -> Result<u64> {
        if let Some(first) = self.known.get() {
            return Ok(*first);
        }
        let (account, earlier) = (self.account, EarlierHeads::read(&self.journal)?);
        let is_replaced =
            earlier.due.iter().any(|it| it.account == account && it.key != account.account);
        let first = earlier.checked.get(&account).copied().or((!is_replaced).then_some(0));
        let first = first.context(
            "the account's replaced key may have spent in this head: run `wallet move` with its \
             owner's key",
        )?;
        Ok(*self.known.get_or_init(|| first))
    }
}
