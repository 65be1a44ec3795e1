//! What a new journal must know of the heads before the last, and of addresses that were given up there.

use anyhow::Result;
use headwater_format::Address;

use super::{Legacy, OldJournal};
use crate::moving::lacks_ids_of;
use crate::readers::{Backlog, Facts};
use crate::{EarlierHeads, Setup};

impl Setup {
    /// An account that joined a journal late has none of its ids from earlier heads there.
    pub(super) fn lacking_in(
        &self,
        Legacy { journals, archived, passed, .. }: &Legacy,
    ) -> Result<Vec<Address>> {
        let mut lacking = Vec::new();
        if journals.is_empty() || archived.iter().any(|it| passed.contains(&it.head)) {
            return Ok(lacking);
        }
        for signer in self.signers.values() {
            let own = || signer.formers.iter().copied().chain([signer.address]);
            let has_it = |journal: &OldJournal| own().any(|it| journal.accounts.contains(&it));
            let mut lacks = true;
            for journal in journals.iter().filter(|it| has_it(it) || !journals.iter().any(has_it)) {
                lacks &= lacks_ids_of(&journal.folder, signer)?;
            }
            lacking.extend(own().filter(|_| lacks));
        }
        Ok(lacking)
    }

    pub(super) fn earlier_heads(&self, legacy: &Legacy, is_first: bool) -> Result<EarlierHeads> {
        let follows = legacy.settled_ms > 0 || legacy.may_follow_a_head;
        let unvouched = self.signers.iter().filter(|it| follows && !legacy.credited.contains(it.0));
        let unvouched = Vec::from_iter(unvouched.map(|it| it.1.address));
        let readers = Facts::of(legacy.journals.iter().map(|it| it.folder.as_path()))?;
        let mut new = EarlierHeads {
            backlog: Backlog::new(unvouched.clone(), readers),
            settled_ms: legacy.settled_ms,
            formers: Vec::new(),
            accounts: self.addresses().into_values().filter(|_| follows).collect(),
            listed_formers: self.signers.values().flat_map(|it| it.formers.clone()).collect(),
            due: legacy.due.clone(),
            ..EarlierHeads::default()
        };
        legacy.note_posts(&mut new.backlog, &self.listed())?;
        for journal in legacy.journals.iter().filter(|_| legacy.settled.is_none()) {
            new = EarlierHeads::read(&journal.folder)?;
            new.settled_ms = new.settled_ms.max(legacy.settled_ms);
        }
        if legacy.lone_archives().next().is_some() {
            new.backlog = Backlog::new(unvouched, Facts::default());
        }
        // Once a wallet has run in this head, an account of the last may have been given up here.
        let was_former = |address: &&Address| {
            let lacks_it =
                |it: &OldJournal| !it.accounts.is_empty() && !it.accounts.contains(address);
            let had_heir = |it: &OldJournal| {
                self.signers.values().any(|heir| {
                    heir.formers.contains(address) && it.accounts.contains(&heir.address)
                })
            };
            is_first
                || legacy
                    .journals
                    .iter()
                    .any(|it| legacy.settled.is_some() && lacks_it(it) && had_heir(it))
        };
        let formers = self.signers.values().flat_map(|it| &it.formers);
        new.formers.extend(formers.filter(|_| legacy.settled_ms > 0).filter(was_former));
        for journal in &legacy.journals {
            let past = journal.contents.cache.past()?;
            let is_next_head = legacy.settled.is_some();
            new.formers.extend(if is_next_head { past.all_formers } else { past.earlier_formers });
            new.formers.extend(EarlierHeads::read(&journal.folder)?.formers);
        }
        new.formers.retain(|former| self.signers.values().all(|it| it.address != *former));
        new.formers.sort();
        new.formers.dedup();
        Ok(new)
    }
}
