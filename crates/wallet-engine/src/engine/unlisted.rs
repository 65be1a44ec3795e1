//! Addresses that were swept to an account, and that the user has not listed as its former ones.
//!
//! Anyone can sweep to a new account, so their endings are not the account's. But the user may only
//! have forgotten to list one, so no id that they have ended is paid either.

use std::io;

use headwater_format::Address;
use headwater_mutants::mutant;

use super::{Account, Engine};
use crate::memory::Crowd;
use crate::*;

impl<R: Rows> Engine<R> {
    /// Adds those that history ties to any address of an account, and so on down. True if that is news.
    pub(super) fn add_unlisted(&mut self) -> bool {
        let mut is_news = false;
        for index in 0.. {
            let Some(&Account { address, heir, .. }) = self.accounts.get(index) else { break };
            if self.signers[heir].has_no_other_former {
                continue;
            }
            let is_idle = self.is_idle_former(index);
            let crowd = self.memory.notes.crowded.get(&address).copied();
            let mut crowd = crowd.filter(|it| !is_idle || *it == Crowd::Early);
            let swept_in = self.memory.notes.swept_in.get(&address).cloned().unwrap_or_default();
            for from in &swept_in | &self.lineage(address).formers {
                if self.heir_of(from).is_some() || self.signers[heir].strangers.contains(&from) {
                    continue;
                }
                let is_late = self.memory.notes.latecomers.contains_key(&from);
                if is_idle && is_late && !self.memory.notes.unlisted.contains(&from) {
                    continue;
                }
                // A stranger's own formers must not take the place of the account's.
                let unlisted = self.accounts.iter().filter(|it| it.heir == heir && !it.is_listed);
                if self.is_former(index) && unlisted.count() >= MAX_FORMERS {
                    crowd = crowd.max(Some(if is_late { Crowd::Late } else { Crowd::Early }));
                } else {
                    self.add_account(from, heir, false);
                    self.memory.notes.unlisted.insert(from);
                    self.effects.notices.push(Notice::Succeeds(Move { from, to: address }));
                    is_news = true;
                }
            }
            if crowd > self.accounts[heir].crowd && !mutant("wallet-forgets-dropped-addresses") {
                (self.accounts[heir].crowd, is_news) = (crowd, true);
            }
        }
        is_news
    }

    /// A listed former address that has not spent, of an account that has. It may stay so for good, as in
    /// the next head. So late sweeps to it count only once it spends, which no stranger can make it do.
    pub(super) fn is_idle_former(&self, index: usize) -> bool {
        let Account { address, heir, is_listed, .. } = self.accounts[index];
        let has_spent = |address| self.memory.lineages[&address].has_spent;
        is_listed && !has_spent(address) && has_spent(self.signers[heir].address)
    }

    pub(super) fn take_in_unlisted(&mut self) {
        if self.add_unlisted() && self.has_swept() {
            self.start_again();
        }
    }

    /// It counts only for an address that is still new, or strangers could block ids at any time.
    pub(super) fn on_moved_in(&mut self, index: usize, from: Address, snapshot: u64) {
        let to = self.accounts[index].address;
        if self.lineage(to).has_spent || mutant("wallet-ignores-moves-in") {
            return;
        }
        let is_known = self.heir_of(from).is_some();
        let present = self.present(to);
        let followed = self.memory.notes.followed.get(&present).copied().unwrap_or(0);
        let in_use_at = [self.bookmark(present).known_through, followed];
        let was_in_use =
            self.accounts[index].is_listed && in_use_at.iter().any(|it| (1..snapshot).contains(it));
        let is_late = (was_in_use
            && (self.memory.gone_until_ms.is_none() || self.is_idle_former(index)))
            || self.memory.notes.latecomers.contains_key(&to);
        let swept_in = self.memory.notes.swept_in.entry(to).or_default();
        let is_noted = if is_known || swept_in.len() < MAX_FORMERS {
            let is_new = swept_in.insert(from);
            if is_new && is_late && !is_known {
                self.memory.notes.latecomers.insert(from, None);
            }
            is_new
        } else {
            let crowd = if is_late { Crowd::Late } else { Crowd::Early };
            let is_new = !swept_in.contains(&from) && !self.memory.notes.crowded.contains_key(&to);
            self.memory.notes.crowded.extend(is_new.then_some((to, crowd)));
            is_new
        };
        if is_noted {
            self.take_in_unlisted();
        }
        self.memory.lineages.entry(from).and_modify(|it| it.tally.was_moved = true);
    }

    /// Why an id with no known ending may have one at an unlisted address. `from` is its account, if known.
    pub(super) fn unlisted_doubt(
        &self,
        key: IdHash,
        from: Option<Address>,
    ) -> io::Result<Option<Refusal>> {
        for Account { address, .. } in self.accounts.iter().filter(|it| !it.is_listed) {
            if self.cache.unlisted_record(key, *address)?.is_some() {
                return Ok(Some(Refusal::Unlisted((*address).into())));
            }
        }
        if let Some(why) = self.reuse_doubt(key)? {
            return Ok(Some(why));
        }
        let heir = from.and_then(|from| self.heir_of(from));
        let crowded = self.paying_accounts().iter().find(|it| match it.crowd {
            Some(Crowd::Late) => heir.is_none_or(|heir| it.heir == heir),
            crowd => crowd.is_some(),
        });
        Ok(crowded.map(|it| Refusal::Crowded(it.address.into())))
    }

    /// If the id is pending, it waits for the user to say whose that address is.
    pub(super) fn hold(&mut self, key: IdHash, why: Refusal) {
        match self.open.get_mut(&key) {
            Some(_) if self.role == Role::Command => self.decide(key, Err(why)),
            Some(open) => {
                open.held_by = Some(why.clone());
                self.effects.decided.push((key, Err(why)));
            }
            None => {}
        }
    }

    /// Makes an address's endings the account's, once the user has listed it, or the sender of a sweep
    /// back to it. Its history may be gone by now.
    pub(super) fn take_over_listed_endings(&mut self) -> io::Result<()> {
        for index in 0..self.accounts.len() {
            let Account { address, is_listed, .. } = self.accounts[index];
            let is_newly_listed = is_listed && self.memory.notes.unlisted.remove(&address);
            // A latecomer that was never read is not among the unlisted.
            if is_listed {
                let gone_until_ms = self.memory.notes.latecomers.remove(&address).flatten();
                gone_until_ms.into_iter().for_each(|until_ms| self.note_gap(until_ms));
            }
            if (is_listed && self.end_doubts_of_reuse(address)) || is_newly_listed {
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
