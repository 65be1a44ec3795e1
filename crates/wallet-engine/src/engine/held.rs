//! Entries that are still unspent show that nothing was paid in history that is gone.

use std::collections::HashSet;

use headwater_format::{Address, EntryId};
use headwater_mutants::mutant;

use super::{Account, Engine, Phase};
use crate::*;

/// The number of a listing that is for no sweep.
pub const NO_SWEEP: u64 = 0;
const HELD_CHECK_INTERVAL_MS: u64 = 2000;

impl<R: Rows> Engine<R> {
    /// See [`Bookmark::held`].
    pub(super) fn note_held_entries(&mut self) {
        if matches!(self.phase, Phase::Paying) && self.flights.is_empty() {
            for (address, bookmark) in &mut self.memory.bookmarks {
                // A command could pay from an empty account, and spend none of these entries.
                let shows_use = |(index, it): &(usize, &Account)| {
                    *index >= self.signers.len()
                        || !it.purse.own().is_empty()
                        || mutant("wallet-vouches-for-empty-accounts")
                };
                let account = self.accounts.iter().enumerate().find(|it| it.1.address == *address);
                let account = account.filter(shows_use).map(|it| it.1);
                bookmark.held = account.map(|it| it.purse.own().iter().copied().collect());
            }
        }
    }

    pub(super) fn has_held_entries(&self) -> bool {
        self.memory.bookmarks.values().flat_map(|it| &it.held).any(|held| !held.is_empty())
    }

    /// A standby makes no listing, and would wait at history that is gone for as long as it stands by.
    pub(super) fn ask_for_held_entries(&mut self) {
        let holds = |it: &Account| self.held_at(it.address).next().is_some();
        if let Some(account) = self.accounts.iter().position(holds)
            && matches!(self.phase, Phase::StandingBy { .. })
            && self.held_check.begin(self.now_ms)
        {
            let address = self.accounts[account].address;
            self.effects.questions.push(Question::Entries { account, address, sweep: NO_SWEEP });
        }
    }

    pub(super) fn on_held_entries(&mut self, account: usize, coins: &[Coin]) {
        self.held_check.rest_until(self.now_ms + HELD_CHECK_INTERVAL_MS);
        let listed: HashSet<_> = coins.iter().map(|coin| coin.id).collect();
        if matches!(self.phase, Phase::StandingBy { .. })
            && self.held_at(self.accounts[account].address).any(|it| !listed.contains(it))
        {
            self.memory.bookmarks.values_mut().for_each(|bookmark| bookmark.held = None);
        }
    }

    fn held_at(&self, address: Address) -> impl Iterator<Item = &EntryId> {
        self.memory.bookmarks[&address].held.iter().flatten()
    }

    pub(super) fn check_held_entries(&mut self, listings: &[(u64, Vec<Coin>)]) {
        let listed: HashSet<_> = listings.iter().flat_map(|it| &it.1).map(|coin| coin.id).collect();
        let mut held = self.memory.bookmarks.values().flat_map(|it| &it.held).flatten();
        let is_intact = self.has_held_entries()
            && (held.all(|entry| listed.contains(entry)) || mutant("wallet-assumes-no-spender"));
        let snapshot = listings.iter().map(|it| it.0).min().filter(|_| is_intact).unwrap_or(0);
        for (index, (_, coins)) in listings.iter().enumerate().filter(|_| is_intact) {
            self.tally(index).awaited.extend(coins.iter().map(|coin| (coin.id, coin.amount)));
        }
        // The journal is now as good as one that had read that far before those keys were added.
        for (address, read) in &mut self.memory.notes.added {
            if self.memory.bookmarks.get(address).is_some_and(|it| it.cursor.is_none()) {
                *read = snapshot.max(*read);
            }
        }
        for bookmark in self.memory.bookmarks.values_mut() {
            if bookmark.held.take().is_some() {
                bookmark.known_through = bookmark.known_through.max(snapshot);
                // The sweep spends the evidence, so what it showed must be durable first.
                self.save_due_ms = 0;
            }
        }
    }
}
