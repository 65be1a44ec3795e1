//! What a new journal keeps for `wallet move`, so that the command can be run again.

use std::path::{Path, PathBuf};

use anyhow::{Result, bail, ensure};
use headwater_files::fingerprint;
use headwater_format::{Address, HeadId};

use crate::{Journal, Past, Setup, doubled, keys};

/// In a journal: its head, and the earlier heads and the accounts whose ids it was given.
const FOLLOWS_FILE: &str = "follows";
const LOADS_FILE: &str = "loads";

impl Setup {
    pub(crate) fn note_past(
        &self,
        journal: &Path,
        heads: Vec<HeadId>,
        folders: &[PathBuf],
    ) -> Result<()> {
        doubled::write(&journal.join(FOLLOWS_FILE), &(self.head, heads, self.accounts_in(folders)))
    }

    /// An archive has every account's ids, but only the listed ones are read.
    fn accounts_in(&self, folders: &[PathBuf]) -> Vec<Address> {
        let accounts = |folder: &PathBuf| match Journal::check_exists(folder) {
            Ok(()) => keys::remembered(folder).into_values().collect(),
            Err(_) => self.listed(),
        };
        folders.iter().flat_map(accounts).collect()
    }

    /// As [`Self::init`] after `folders`, and safe to repeat. A journal that lacks one of the `books`
    /// that the accounts had in `old_head` would call paid ids failed, so it is refused.
    pub async fn follow(
        &self,
        old_head: HeadId,
        books: &[Address],
        folders: Vec<PathBuf>,
    ) -> Result<()> {
        if Journal::check_exists(&self.journal).is_err() {
            let given = self.accounts_in(&folders);
            if let Some(book) = books.iter().find(|it| !given.contains(it)) {
                bail!(
                    "in the old head, this wallet kept its ids in the book of {book}: give that \
                     wallet's journal as --after, or list that `address` and give an --archive"
                );
            }
            self.init(Past::In(folders)).await?;
        }
        let follows: Option<(HeadId, Vec<HeadId>, Vec<Address>)> =
            doubled::read_if_there(&self.journal.join(FOLLOWS_FILE))?;
        ensure!(
            follows.is_some_and(|(head, earlier, given)| {
                head == self.head
                    && earlier.contains(&old_head)
                    && books.iter().all(|it| given.contains(it))
            }),
            "the journal {} was not made to follow these accounts in head {}, so ids could be paid \
             again: name a new `journal` in the wallet's file, and give their journals as --after",
            self.journal.display(),
            fingerprint(old_head)
        );
        Ok(())
    }

    /// Each load is the accounts that share a deposit. Once noted it stays as it is, so a change to
    /// the wallet's file neither repeats a deposit nor strands one.
    pub fn loads_to_move(&self, mut accounts: Vec<Address>) -> Result<Vec<Vec<Address>>> {
        let file = self.journal.join(LOADS_FILE);
        let mut loads: Vec<Vec<_>> = doubled::read_if_there(&file)?.unwrap_or_default();
        accounts.retain(|account| !loads.iter().flatten().any(|it| it == account));
        if !accounts.is_empty() {
            loads.push(accounts);
            doubled::write(&file, &loads)?;
        }
        Ok(loads)
    }
}
