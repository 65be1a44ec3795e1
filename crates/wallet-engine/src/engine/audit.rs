//! Finding what a member has left out of a feed or a listing. See `journal/believing-members.md`.
//!
//! Feeds are read from every round, except at the firm's own member, by older releases, and for an
//! unlisted address with a long history.
//!
//! A wallet pays only if each [`Tally`] had just the entries that its sweep then spent, and knew
//! every entry that was spent before. It has then read every transfer that is linked to them.
//! Otherwise it reads that address's history again, from every round.

use std::collections::HashSet;

use headwater_format::EntryId;
use headwater_mutants::mutant;

use super::{Account, Engine};
use crate::memory::Skimmed;
use crate::tally::Tally;
use crate::*;

/// The audit would hide the loss of each of these rules but the first, which is itself.
const UNAUDITED_MUTANTS: [&str; 6] = [
    "wallet-takes-feeds-as-whole",
    "wallet-assumes-no-spender",
    "wallet-does-not-sweep",
    "wallet-reads-one-page",
    "wallet-reads-only-before-sweep",
    "wallet-sweeps-one-account",
];

/// What the sweep under way takes from one account.
pub struct Listed {
    entries: HashSet<EntryId>,
    is_compared: bool,
}

impl Listed {
    pub fn new(coins: &[Coin]) -> Self {
        Self { entries: coins.iter().map(|coin| coin.id).collect(), is_compared: false }
    }
}

fn is_audited() -> bool {
    !UNAUDITED_MUTANTS.into_iter().any(mutant)
}

impl<R: Rows> Engine<R> {
    pub(super) fn tally(&mut self, index: usize) -> &mut Tally {
        &mut self.lineage(self.accounts[index].address).tally
    }

    fn skimmed(&self, index: usize) -> Skimmed {
        self.memory.notes.skimmed.get(&self.accounts[index].address).copied().unwrap_or_default()
    }

    /// Whether nothing can have been left out of its tally.
    pub(super) fn has_read_whole(&self, index: usize) -> bool {
        self.memory.lineages[&self.accounts[index].address].tally.is_whole
            || self.skimmed(index).through == 0
    }

    pub(super) fn note_basis(&mut self, index: usize, basis: Basis, through: u64) {
        if basis != Basis::EveryRound {
            let skimmed =
                self.memory.notes.skimmed.entry(self.accounts[index].address).or_default();
            // A page may end inside its first snapshot.
            skimmed.through = skimmed.through.max(through).max(1);
            if basis == Basis::AnyMembersWord {
                skimmed.at_others_through = skimmed.through;
            }
        }
    }

    pub(super) fn lacks_own_transfer(&self, index: usize, through: u64) -> bool {
        is_audited()
            && !self.has_read_whole(index)
            && self.accounts[index].feed.has_missed_one(through)
    }

    /// False if the item shows that something was left out.
    pub(super) fn count_item(&mut self, index: usize, item: &Item) -> bool {
        let is_listed = item.snapshot <= self.accounts[index].swept_at || self.compare(index);
        let tally = self.tally(index);
        let is_sound = match &item.kind {
            ItemKind::Spent { inputs, .. } if item.snapshot <= tally.counted_through => {
                !inputs.iter().any(|input| tally.has(input))
            }
            _ if item.snapshot <= tally.counted_through => true,
            ItemKind::Spent { amount, inputs, .. } => {
                let was_hidden = self.lacked_any(index, item.snapshot, inputs);
                self.count_spend(index, item.snapshot, inputs) == u128::from(*amount)
                    || (self.has_read_whole(index) && !was_hidden)
                    || mutant("wallet-needs-no-origin")
            }
            ItemKind::Entry(coin) | ItemKind::MovedIn(coin, _) | ItemKind::Borrowed(coin, _) => {
                self.tally(index).add(*coin, item.snapshot);
                // Else its unlisted siblings would pass for money that came after the listing.
                let is_late = |it: &Listed| it.is_compared && it.entries.contains(&coin.id);
                !self.accounts[index].listed.as_ref().is_some_and(is_late)
                    || mutant("wallet-believes-a-listings-date")
            }
            ItemKind::Withdrawal { .. } => true,
        };
        (is_listed && is_sound) || !is_audited()
    }

    /// Whether the last listing left out an entry that is spent after it, and is older than all that was
    /// read. Another wallet may be paying from it.
    fn lacked_any(&self, index: usize, snapshot: u64, inputs: &[EntryId]) -> bool {
        let Account { address, swept_at, listed, .. } = &self.accounts[index];
        let is_known = |input: &EntryId| {
            self.memory.lineages[address].tally.has(input)
                || listed.as_ref().is_some_and(|it| it.entries.contains(input))
        };
        self.has_swept()
            && !self.is_former(index)
            && snapshot > *swept_at
            && !inputs.iter().all(is_known)
            && !mutant("wallet-ignores-hidden-entries")
    }

    fn count_spend(&mut self, index: usize, snapshot: u64, inputs: &[EntryId]) -> u128 {
        let tally = self.tally(index);
        let was_held = inputs.iter().any(|input| tally.awaited.contains_key(input));
        let known = tally.spend(inputs);
        // Held entries vouch for no history after their own end, whatever the listing's date was.
        for bookmark in self.memory.bookmarks.values_mut().filter(|_| was_held) {
            bookmark.known_through = bookmark.known_through.min(snapshot);
        }
        known
    }

    /// Once for each listing: whether it has every entry that the feed has shown up to its snapshot.
    fn compare(&mut self, index: usize) -> bool {
        let account = &mut self.accounts[index];
        let Some(listed) = account.listed.as_mut().filter(|it| !it.is_compared) else {
            return true;
        };
        listed.is_compared = true;
        let mut unspent = self.memory.lineages[&account.address].tally.unspent();
        unspent.all(|entry| listed.entries.contains(entry))
    }

    /// After the read that follows the sweep. If it fails, the wallet has started again.
    pub(super) fn passes_audit(&mut self) -> bool {
        self.doubt_unproven_gaps();
        let mut short: Vec<_> = (0..self.accounts.len()).collect();
        short.retain(|index| !self.is_complete(*index) && is_audited());
        short.iter().for_each(|index| _ = self.on_shortfall(*index));
        if !short.is_empty() || self.reads_for_spends() {
            return false;
        }
        for index in 0..self.accounts.len() {
            let swept_at = self.accounts[index].swept_at.min(self.attempts.newest_saved);
            let account = &mut self.accounts[index];
            // An empty listing is held against no sweep, and a false date would hide later money.
            (account.listed, account.swept_at) =
                (None, account.swept_at.min(account.feed.through()));
            let known = &mut self.bookmark(self.accounts[index].address).known_through;
            *known = swept_at.max(*known);
            if self.skimmed(index).through <= swept_at || self.tally(index).is_whole {
                self.memory.notes.skimmed.remove(&self.accounts[index].address);
            }
            let is_former = self.is_former(index);
            let tally = self.tally(index);
            let start = match tally.is_whole && swept_at > 0 {
                true => Some((swept_at + 1).to_string()),
                false => tally.start.take(),
            };
            (tally.start, tally.skipped_until_ms) = (start, None);
            (tally.is_whole, tally.counted_through, tally.is_closed) = (false, 0, is_former);
            (tally.awaited, tally.unmoved, tally.was_moved) = Default::default();
        }
        true
    }

    fn is_complete(&mut self, index: usize) -> bool {
        let is_listed = self.compare(index);
        let account = &self.accounts[index];
        let Lineage { tally, moved_to, .. } = &self.memory.lineages[&account.address];
        let is_moved_whole = tally.unmoved.is_empty() && !(tally.was_moved && moved_to.is_empty());
        is_listed
            && account.feed.through() >= self.attempts.newest_saved
            && account.purse.own().iter().all(|entry| tally.has(entry))
            && (!self.is_former(index)
                || self.has_read_whole(index)
                || is_moved_whole
                || mutant("wallet-takes-formers-as-whole"))
    }

    /// [`Bookmark::held`] excuses a gap on a listing's word, which only spending those entries proves.
    fn doubt_unproven_gaps(&mut self) {
        let is_unproven = (0..self.signers.len()).any(|it| !self.tally(it).awaited.is_empty());
        if !is_unproven || !is_audited() || mutant("wallet-believes-held-entries") {
            return;
        }
        (0..self.signers.len()).for_each(|index| self.tally(index).awaited.clear());
        self.memory.bookmarks.values_mut().for_each(|bookmark| bookmark.known_through = 0);
        let skipped = self.memory.lineages.values().filter_map(|it| it.tally.skipped_until_ms);
        skipped.max().into_iter().for_each(|until_ms| self.note_gap(until_ms));
    }

    /// No sweep can show that entries are unspent in a settled head, or at a former address that
    /// has not moved. Only the rounds since they were made can. True if any of those were read on
    /// another firm's word, and are to be read again.
    fn reads_for_spends(&mut self) -> bool {
        let mut reads = false;
        for index in (0..self.accounts.len()).filter(|_| !mutant("wallet-skips-the-last-rounds")) {
            let (is_former, is_settled) = (self.is_former(index), self.is_settled());
            let through = self.accounts[index].feed.through();
            let doubted = self.skimmed(index).at_others_through;
            let Lineage { tally, moved_to, .. } = self.lineage(self.accounts[index].address);
            let is_due =
                if is_former { moved_to.is_empty() && !tally.is_closed } else { is_settled };
            if let Some(oldest) =
                tally.oldest().filter(|it| is_due && !tally.is_whole && *it <= doubted)
            {
                tally.counted_through = through;
                self.read_whole(index, Some(oldest.to_string()));
                reads = true;
            }
        }
        reads
    }

    /// True if the feed is to be read again. If it can lack nothing, only the listing is false, and no
    /// lie must cost the wallet all that it has read.
    pub(super) fn on_shortfall(&mut self, index: usize) -> bool {
        let address = self.accounts[index].address;
        if self.has_read_whole(index) {
            self.effects.notices.push(Notice::FalseListing(address));
            if self.has_swept() {
                self.start_again();
            }
            return false;
        }
        let from = self.tally(index).start.as_deref().and_then(read_through).unwrap_or(0) + 1;
        self.effects.notices.push(Notice::ReadsWhole { address, from });
        self.read_again(index);
        true
    }

    /// From every round since the tally began.
    pub(super) fn read_again(&mut self, index: usize) {
        let (address, start) = (self.accounts[index].address, self.tally(index).start.clone());
        // The feed may have left out a move that came before the first spend.
        self.lineage(address).has_spent &= start.is_some();
        self.tally(index).restart(start.clone());
        self.read_whole(index, start);
    }

    fn read_whole(&mut self, index: usize, from: Option<String>) {
        let address = self.accounts[index].address;
        let Lineage { tally, lenders, was_swept, .. } = self.lineage(address);
        tally.is_whole = true;
        lenders.clear();
        *was_swept &= from.is_some();
        self.bookmark(address).cursor = from;
        self.accounts[index].feed.rewind();
        if !matches!(self.standing(), Standing::StandingBy { .. }) {
            self.start_again();
        }
    }
}
