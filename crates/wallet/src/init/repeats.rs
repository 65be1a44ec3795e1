//! A `wallet init` that has succeeded can be run again, as before each start of a container.

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use headwater_files::{Found, Readers, fingerprint, pretty_json, read_json, remove, replace};
use headwater_format::Address;
use serde::{Deserialize, Serialize};

use super::adoption::is_marked_as_unbound;
use super::{Outlook, Past};
use crate::journal::exists;
use crate::{Journal, Setup};

const FILE: &str = "made-after.json";

/// What a journal's `wallet init --after` was given, and what it said.
#[derive(Default, Serialize, Deserialize)]
struct MadeAfter {
    /// It has bound only these.
    accounts: Vec<Address>,
    folders: Vec<PathBuf>,
    credited: Vec<String>,
    outlook: Outlook,
}

impl Past {
    /// They need not exist any more.
    pub(super) fn folders(&self) -> Result<Vec<PathBuf>> {
        let (Self::In(folders) | Self::OnAnotherLedger(folders)) = self else {
            return Ok(Vec::new());
        };
        Ok(folders.iter().map(std::path::absolute).collect::<Result<_, _>>()?)
    }
}

/// What a run that made no journal has left says nothing of the next one.
pub(super) fn forget(journal: &Path) -> Result<()> {
    let file = journal.join(FILE);
    if exists(&file)? { remove(&file) } else { Ok(()) }
}

impl Setup {
    pub(super) fn note_for_repeats(
        &self,
        folders: Vec<PathBuf>,
        credited: &[String],
        outlook: Outlook,
    ) -> Result<()> {
        let accounts = self.addresses().into_values().collect();
        let made = MadeAfter { accounts, folders, credited: credited.into(), outlook };
        replace(&self.journal.join(FILE), pretty_json(&made), Readers::OwnerOnly)
    }

    /// For a journal that is there already, and may be in use. It fails unless that has all that this
    /// run would put in, since a success says that no id of `folders` is paid again.
    pub(super) fn repeat_init(&self, folders: &[PathBuf], credited: &[String]) -> Result<Outlook> {
        let (name, head) = (self.journal.display(), Journal::head_of(&self.journal)?);
        ensure!(
            head == Some(self.head),
            "{name} is not empty, and is left as it is: it has a journal {}",
            head.map_or("that names no head".into(), |it| format!("of head {}", fingerprint(it)))
        );
        let made = match Found::of(read_json::<MadeAfter>(&self.journal.join(FILE)))? {
            Found::Is(made) if !is_marked_as_unbound(&self.journal)? => made,
            _ => MadeAfter::default(),
        };
        ensure!(
            folders.iter().all(|it| made.folders.contains(it))
                && credited.iter().all(|it| made.credited.contains(it)),
            "{name} is not empty, and is left as it is: nothing shows that its journal was made with \
             this --after and --credited. To use those, name a new `journal`"
        );
        for (account, address) in self.addresses().iter().filter(|_| !folders.is_empty()) {
            ensure!(
                made.accounts.contains(address) || self.new_accounts.contains(account),
                "{name} is left as it is, but it was made without `accounts.{account}`, so `pay --id` \
                 could pay that account's old ids again. To bring them, name a new `journal`. If it had \
                 none, put `new = true` into its table. If it replaces a `former` one, leave out --after"
            );
        }
        Ok(Outlook { was_there: true, ..made.outlook })
    }
}
