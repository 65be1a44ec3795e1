//! An address that was swept away counts as a thief's, except while a sweep back has put it into use.

use std::io;

use headwater_format::Address;

use super::Engine;
use crate::memo::Spend;
use crate::memory::{Handover, Reuse};
use crate::*;

impl<R: Rows> Engine<R> {
    /// Whether another of the wallet's addresses replaces this one, as of `snapshot`.
    pub(super) fn is_replaced(&self, index: usize, snapshot: u64) -> bool {
        let moved_to = &self.memory.lineages[&self.accounts[index].address].moved_to;
        let reuse = self.last_reuse(self.accounts[index].address, snapshot);
        moved_to.iter().any(|(to, since)| *since <= snapshot && self.heir_of(*to).is_some())
            && reuse.is_none_or(|it| it.end.is_some_and(|end| end <= snapshot))
    }

    /// The last snapshot of a former address that a reuse puts into its account's feed. `arrival` is
    /// that of the sweep that began the present address's turn.
    pub(super) fn end_of_reuse(
        &self,
        former: Address,
        present: Address,
        arrival: Option<u64>,
    ) -> Option<u64> {
        let reused = arrival.and_then(|arrival| {
            let Reuse { end, last_spend, handover, .. } = self.last_reuse(former, arrival)?;
            // A thief may have two former keys. So later payments count only if their money has arrived.
            let arrived = handover.filter(|it| it.to == present && last_spend <= arrival);
            Some(end.unwrap_or(arrival).min(arrival).max(arrived.map_or(0, |it| it.through)))
        });
        // No thief can sweep back from the present address.
        let retried = self.last_reuse(former, u64::MAX).filter(|it| it.sender == present);
        reused.max(retried.and_then(|it| it.end))
    }

    /// The first sweep back since the account last left its present address for one of `formers`. A sweep
    /// to any other address is no change of key, so what looks like a return from that may be a thief's.
    pub(super) fn last_return_to(&self, present: Address, formers: &[Address]) -> Option<u64> {
        let reuses = self.memory.notes.reuses.get(&present)?;
        let returns = reuses.keys().filter(|it| self.is_listed(it.1)).map(|it| it.0);
        let first_sweeps = self.memory.lineages[&present].moved_to.iter().map(|it| (*it.0, *it.1));
        let later_sweeps = reuses.values().filter_map(|it| Some((it.handover?.to, it.end?)));
        let changes = first_sweeps.chain(later_sweeps).filter(|it| formers.contains(&it.0));
        changes.filter_map(|(_, left)| returns.clone().find(|back| *back >= left)).max()
    }

    /// The address's last reuse that began by `snapshot`. Only a listed address can put a replaced one
    /// back into use, or its thief could.
    fn last_reuse(&self, address: Address, snapshot: u64) -> Option<Reuse> {
        let reuses = self.memory.notes.reuses.get(&address)?.iter().filter(|it| it.0.0 <= snapshot);
        reuses.map(|it| *it.1).rfind(|it| self.is_listed(it.sender))
    }

    /// Whoever began them.
    pub(super) fn reuses_at(&mut self, spend: Spend) -> impl Iterator<Item = &mut Reuse> {
        let reuses = self.memory.notes.reuses.get_mut(&spend.from).into_iter();
        let begun = reuses.flatten().filter(move |it| it.0.0 <= spend.snapshot).map(|it| it.1);
        begun.filter(move |it| it.end.is_none_or(|end| end > spend.snapshot))
    }

    fn reuses_of(&self, address: Address) -> impl Iterator<Item = &Reuse> {
        self.memory.notes.reuses.get(&address).into_iter().flat_map(|it| it.values())
    }

    pub(super) fn was_served_in_reuse(&self, address: Address) -> bool {
        self.reuses_of(address).any(|it| it.is_served && self.is_listed(it.sender))
    }

    /// For a verdict that is not believed. It is kept apart if a sweep back may yet make it true: one
    /// whose sender the user has only forgotten to list, or one in history that is gone.
    pub(super) fn doubt_verdict(
        &mut self,
        spend: Spend,
        key: IdHash,
        record: Record,
    ) -> io::Result<()> {
        let mut senders: Vec<_> = self.reuses_at(spend).map(|it| it.sender).collect();
        senders.retain(|it| !self.is_listed(*it));
        if senders.is_empty() && self.memory.gone_until_ms.is_none() {
            return Ok(());
        }
        self.reuses_at(spend)
            .for_each(|it| it.has_doubted_verdicts |= senders.contains(&it.sender));
        self.cache.add_unlisted(key, spend.from, record)?;
        if self.open.get(&key).is_some_and(|open| open.flight.is_none())
            && let Some(why) = self.reuse_doubt(key)?
        {
            self.hold(key, why);
        }
        Ok(())
    }

    /// Names the sender that must be listed or disowned, before an id with such a verdict can go on.
    pub(super) fn reuse_doubt(&self, key: IdHash) -> io::Result<Option<Refusal>> {
        for account in &self.accounts {
            let Signer { strangers, has_no_other_former, .. } = &self.signers[account.heir];
            let is_open = |it: &&Reuse| {
                it.has_doubted_verdicts && !has_no_other_former && !strangers.contains(&it.sender)
            };
            if let Some(reuse) = self.reuses_of(account.address).find(is_open)
                && self.cache.unlisted_record(key, account.address)?.is_some()
            {
                return Ok(Some(Refusal::Unlisted(reuse.sender.into())));
            }
        }
        Ok(None)
    }

    /// True, once, if verdicts were kept apart for a sender that is listed now.
    pub(super) fn end_doubts_of_reuse(&mut self, address: Address) -> bool {
        let doubted = self.reuses_of(address).filter(|it| it.has_doubted_verdicts);
        let listed: Vec<_> = doubted.map(|it| it.sender).filter(|it| self.is_listed(*it)).collect();
        for reuse in
            self.memory.notes.reuses.get_mut(&address).into_iter().flat_map(|it| it.values_mut())
        {
            reuse.has_doubted_verdicts &= !listed.contains(&reuse.sender);
        }
        !listed.is_empty()
    }

    /// Whoever sent it, as that address may be listed later.
    pub(super) fn note_reuse(&mut self, index: usize, sender: Address, snapshot: u64) {
        let address = self.accounts[index].address;
        let has_moved = self.lineage(address).moved_to.values().any(|since| *since <= snapshot);
        if has_moved && sender != address {
            // Strangers must not take the room of addresses that are read, nor those of listed ones.
            let rank =
                usize::from(self.heir_of(sender).is_some()) + usize::from(self.is_listed(sender));
            let room = MAX_FORMERS * (1 + rank);
            let reuses = self.memory.notes.reuses.entry(address).or_default();
            let is_open = reuses.values().any(|it| it.sender == sender && it.end.is_none());
            if reuses.len() < room && !is_open {
                let (end, handover, has_doubted_verdicts, is_served) = Default::default();
                let last_spend = snapshot;
                let reuse =
                    Reuse { sender, end, last_spend, handover, has_doubted_verdicts, is_served };
                reuses.entry((snapshot, sender)).or_insert(reuse);
                // Listing the sender brings in the verdicts that follow.
                self.note_ending(sender, snapshot);
            }
        }
    }

    /// Call it once the tally has counted the spend.
    pub(super) fn note_spend_in_reuse(&mut self, spend: Spend) {
        let Some(reuses) = self.memory.notes.reuses.get_mut(&spend.from) else { return };
        let tally = &self.memory.lineages[&spend.from].tally;
        // History before the tally began may be gone.
        let uncounted = tally.start.as_deref().and_then(read_through).unwrap_or(0);
        let moved_to = spend.sends(Memo::Moved);
        for (_, reuse) in reuses.iter_mut().filter(|it| it.0.0 <= spend.snapshot) {
            match (reuse.end, moved_to) {
                (None, None) => reuse.last_spend = reuse.last_spend.max(spend.snapshot),
                (None, Some(to)) => {
                    reuse.last_spend = reuse.last_spend.max(uncounted);
                    reuse.end = Some(spend.snapshot);
                    reuse.handover = Some(Handover { to, through: 0, is_over: false });
                }
                (Some(_), _) => {}
            }
            let end = reuse.end.filter(|end| *end <= spend.snapshot);
            let (Some(end), Some(handover)) = (end, &mut reuse.handover) else { continue };
            handover.is_over |= moved_to != Some(handover.to) || uncounted > reuse.last_spend;
            if !handover.is_over {
                // More can come in after this transfer, in its own snapshot.
                let left_behind = tally.oldest_after(reuse.last_spend).unwrap_or(spend.snapshot);
                handover.through = handover.through.max(left_behind.saturating_sub(1).min(end));
            }
        }
    }
}
