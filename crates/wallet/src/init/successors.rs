//! `wallet init` has no owner's key, and so cannot mark the main ledger. It notes its head in the old
//! journals instead, as whatever else follows those would lack the ids that are paid there.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use headwater_format::{Address, HeadId};

use super::{Legacy, OldJournal};
use crate::{Setup, doubled};

const FILE: &str = "next-heads";

fn read(journal: &Path) -> Result<BTreeSet<(HeadId, Address)>> {
    Ok(doubled::read_if_there(&journal.join(FILE))?.unwrap_or_default())
}

impl Setup {
    pub(super) fn note_as_successor(&self, legacy: &Legacy) -> Result<()> {
        for OldJournal { folder, .. } in legacy.journals.iter().filter(|_| legacy.settled.is_some())
        {
            let mut all = read(folder)?;
            all.extend(self.listed().into_iter().map(|it| (self.head, it)));
            doubled::write(&folder.join(FILE), &all).context("cannot write the old journal")?;
        }
        Ok(())
    }

    /// By the operator's word, the accounts have paid no id in the `unused` heads.
    pub(crate) fn require_no_other_successor(
        &self,
        legacy: &Legacy,
        unused: &[HeadId],
    ) -> Result<()> {
        let (listed, given) = (self.listed(), legacy.heads());
        for OldJournal { folder, .. } in &legacy.journals {
            for (head, account) in read(folder)?.into_iter().filter(|it| listed.contains(&it.1)) {
                ensure!(
                    head == self.head || given.contains(&head) || unused.contains(&head),
                    "a journal for {account} in another head has been made from {}, and its ids could \
                     be paid again here: once that head has settled, go on from it. Only if no wallet \
                     or command has used the accounts there, or ever will, add --unused {head} instead",
                    folder.display()
                );
            }
        }
        Ok(())
    }
}
