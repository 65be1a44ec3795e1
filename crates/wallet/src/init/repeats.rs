//! A `wallet init` that has succeeded can be run again, as before each start of a container.

use std::path::Path;

use anyhow::{Result, bail, ensure};
use headwater_files::{Found, Readers, fingerprint, pretty_json, read_json, remove, replace};
use headwater_format::{Address, HeadId};
use serde::{Deserialize, Serialize};

use super::Past;
use super::adoption::is_marked_as_unbound;
use crate::earlier_heads::EarlierHeads;
use crate::journal::exists;
use crate::{Journal, Setup};

const FILE: &str = "made-after.json";

/// What a journal's `wallet init --after-head` was given.
#[derive(Serialize, Deserialize)]
struct MadeAfter {
    /// It has bound only these.
    accounts: Vec<Address>,
    ended_head: HeadId,
}

/// For a new journal. What a run that made none has left says nothing of this one.
pub(super) fn note(
    journal: &Path,
    past: Past,
    accounts: impl Iterator<Item = Address>,
) -> Result<()> {
    let file = journal.join(FILE);
    match past {
        Past::InEndedHead(ended_head, _) => {
            let made = MadeAfter { accounts: accounts.collect(), ended_head };
            replace(&file, pretty_json(&made), Readers::OwnerOnly)
        }
        _ if exists(&file)? => remove(&file),
        _ => Ok(()),
    }
}

impl Setup {
    /// For a folder with no journal. A run that was told of an earlier head may have failed in it.
    pub(super) fn require_no_trace_of_a_head(&self) -> Result<()> {
        ensure!(
            !(exists(&self.journal.join(FILE))? || EarlierHeads::is_in(&self.journal)?),
            "{} was to get a journal that follows an earlier head, so --first could pay that head's \
             ids again: finish the `wallet init` that began it. If there was no such head, delete \
             that folder",
            self.journal.display()
        );
        Ok(())
    }

    /// For a journal that is there already, and may be in use. It fails unless that has all that this
    /// run would put in, since a success says that no id of the ended head is paid again.
    pub(super) fn repeat_init(&self, past: Past) -> Result<()> {
        let (name, head) = (self.journal.display(), Journal::head_of(&self.journal)?);
        // A start passes a file of orders that is lost, and then goes by the cache's head.
        if let Some(other) = head.filter(|it| *it != self.head) {
            let other = fingerprint(other);
            bail!("{name} is not empty, and is left as it is: it has a journal of head {other}");
        }
        let Past::InEndedHead(ended_head, _) = past else { return Ok(()) };
        let bound = match Found::of(read_json::<MadeAfter>(&self.journal.join(FILE)))? {
            Found::Is(made)
                if made.ended_head == ended_head && !is_marked_as_unbound(&self.journal)? =>
            {
                made.accounts
            }
            _ => bail!(
                "{name} is not empty, and is left as it is: nothing shows that its journal was made \
                 with this --after-head. To use that, name a new `journal`"
            ),
        };
        for (account, address) in self.addresses() {
            ensure!(
                bound.contains(&address) || self.new_accounts.contains(&account),
                "{name} is left as it is, but it was made without `accounts.{account}`, so `pay --id` \
                 could pay an old id from there until the wallet has started. If no command will, put \
                 `new = true` into its table"
            );
        }
        Ok(())
    }
}
