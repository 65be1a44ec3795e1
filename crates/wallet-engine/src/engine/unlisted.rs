//! Addresses that were swept to an account, and that the user has not listed as its former ones.
//!
//! Anyone can sweep to a new account, so their endings are not the account's. But the user may only
//! have forgotten to list one, so no id that they have ended is paid either.

use std::io;

use headwater_format::Address;
use headwater_mutants::mutant;

use super::{Account, Engine};
use crate::*;

impl<R: Rows> Engine<R> {
    /// Adds those that history ties to any address of an account, and so on down.
    pub(super) fn add_unlisted(&mut self) {
        let mut index = 0;
        while let Some(&Account { address, heir, .. }) = self.accounts.get(index) {
            let swept_in = self.memory.notes.swept_in.get(&address).cloned().unwrap_or_default();
            for from in &swept_in | &self.lineage(address).formers {
                let Signer { formers, strangers, .. } = &self.signers[heir];
                let is_disowned =
                    strangers.contains(&from) || formers.as_ref().is_some_and(Vec::is_empty);
                // A stranger's own formers must not take the place of the account's.
                let is_full = self.is_former(index)
                    && self.accounts.iter().filter(|it| it.heir == heir).count() > MAX_FORMERS;
                if self.heir_of(from).is_none() && !is_disowned && !is_full {
                    self.add_account(from, heir, false);
                    self.memory.notes.unlisted.insert(from);
                    self.effects.notices.push(Notice::Succeeds(Move { from, to: address }));
                }
            }
            index += 1;
        }
    }

    /// It counts only for an address that is still new, or strangers could block ids at any time.
    pub(super) fn on_moved_in(&mut self, index: usize, from: Address, snapshot: u64) {
        let (to, count) = (self.accounts[index].address, self.accounts.len());
        if self.lineage(to).has_spent || mutant("wallet-ignores-moves-in") {
            return;
        }
        let is_known = self.heir_of(from).is_some();
        let was_in_use =
            !self.is_former(index) && (1..snapshot).contains(&self.bookmark(to).known_through);
        let is_late = (was_in_use && self.memory.gone_until_ms.is_none())
            || self.memory.notes.latecomers.contains_key(&to);
        let swept_in = self.memory.notes.swept_in.entry(to).or_default();
        if (is_known || swept_in.len() < MAX_FORMERS) && swept_in.insert(from) {
            if is_late && !is_known {
                self.memory.notes.latecomers.insert(from, None);
            }
            self.add_unlisted();
        }
        if self.accounts.len() > count && self.has_swept() {
            self.start_again();
        }
        self.memory.lineages.entry(from).and_modify(|it| it.tally.was_moved = true);
    }

    /// The address that has ended this id, if any has.
    pub(super) fn unlisted_payer(&self, key: IdHash) -> io::Result<Option<Address>> {
        for Account { address, .. } in self.accounts.iter().filter(|it| !it.is_listed) {
            if self.cache.unlisted_record(key, *address)?.is_some() {
                return Ok(Some(*address));
            }
        }
        Ok(None)
    }

    /// If the id is pending, it waits for the user to say whose that address is.
    pub(super) fn hold(&mut self, key: IdHash, by: Address) {
        let refusal = Err(Refusal::Unlisted(by.into()));
        match self.open.get_mut(&key) {
            Some(_) if self.role == Role::Command => self.decide(key, refusal),
            Some(open) => {
                open.held_by = Some(by);
                self.effects.decided.push((key, refusal));
            }
            None => {}
        }
    }

    /// Makes an address's endings the account's, once the user has listed it. Its history may be gone by now.
    pub(super) fn take_over_listed_endings(&mut self) -> io::Result<()> {
        for index in 0..self.accounts.len() {
            let Account { address, is_listed, .. } = self.accounts[index];
            if is_listed && self.memory.notes.unlisted.remove(&address) {
                let gone_until_ms = self.memory.notes.latecomers.remove(&address).flatten();
                gone_until_ms.into_iter().for_each(|until_ms| self.note_gap(until_ms));
                for (key, record) in self.cache.unlisted_records(address)? {
                    if self.believes(index, key, &record)? {
                        self.end(key, record, false)?;
                    }
                }
            }
        }
        Ok(())
    }
}
