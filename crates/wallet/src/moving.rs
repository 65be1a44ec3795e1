//! What a new journal keeps for `wallet move`, so that the command can be run again.

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use headwater_files::fingerprint;
use headwater_format::{Address, HeadId};

use crate::{Journal, Past, Setup, doubled};

/// In a journal: its head, and the earlier heads whose ids it was given.
const FOLLOWS_FILE: &str = "follows";
const LOADS_FILE: &str = "loads";

pub(crate) fn note_earlier_heads(journal: &Path, head: HeadId, earlier: Vec<HeadId>) -> Result<()> {
    doubled::write(&journal.join(FOLLOWS_FILE), &(head, earlier))
}

impl Setup {
    /// As [`Self::init`] after `folders`, which must be of `old_head`. It is safe to repeat.
    pub async fn follow(&self, old_head: HeadId, folders: Vec<PathBuf>) -> Result<()> {
        if Journal::check_exists(&self.journal).is_err() {
            self.init(Past::In(folders)).await?;
        }
        let file = self.journal.join(FOLLOWS_FILE);
        let follows: Option<(HeadId, Vec<HeadId>)> = doubled::read_if_there(&file)?;
        ensure!(
            follows.is_some_and(|(head, earlier)| head == self.head && earlier.contains(&old_head)),
            "the journal {} was not made to follow head {}, so ids could be paid again: name a new \
             `journal` in the wallet's file, and give that head's journal as --after",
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
