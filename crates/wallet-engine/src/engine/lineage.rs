//! An id's scope: which addresses share the wallet's ids, and when it must leave them to another.

use std::io;

use headwater_format::Address;
use headwater_mutants::mutant;

use super::{Account, Engine, Phase};
use crate::memo::{LOAN, Spend};
use crate::*;

impl<R: Rows> Engine<R> {
    pub(super) fn list_accounts(&mut self) {
        let signers = self.signers.clone();
        let cursors = self.memory.bookmarks.values().filter_map(|it| it.cursor.as_deref());
        if let Some(read) = cursors.filter_map(read_through).max() {
            let new = signers.iter().filter(|it| !self.memory.bookmarks.contains_key(&it.address));
            self.memory.notes.added.extend(new.map(|it| (it.address, read)));
        }
        signers.iter().enumerate().for_each(|(heir, it)| self.add_account(it.address, heir, true));
        // Any other former that the cache has is unlisted now. Release 0.6.0 took in whoever swept first.
        for (heir, Signer { address, formers, strangers, .. }) in signers.into_iter().enumerate() {
            let formers = formers.filter(|_| !mutant("wallet-ignores-listed-formers"));
            for former in formers.into_iter().flatten() {
                self.lineage(address).formers.insert(former);
                if self.heir_of(former).is_none() {
                    self.add_account(former, heir, true);
                }
            }
            for (to, lineage) in &mut self.memory.lineages {
                for stranger in strangers.iter().filter(|it| lineage.formers.remove(it)) {
                    self.memory.notes.swept_in.entry(*to).or_default().insert(*stranger);
                }
            }
        }
        self.add_unlisted();
    }

    pub(super) fn add_account(&mut self, address: Address, heir: usize, is_listed: bool) {
        self.memory.bookmarks.entry(address).or_default();
        self.memory.lineages.entry(address).or_default();
        let (crowd, purse, queue, feed, listed, memo_ms) = Default::default();
        let swept_at = self.accounts.get(heir).map_or(0, |it| it.swept_at);
        let account = Account {
            address,
            heir,
            is_listed,
            crowd,
            purse,
            queue,
            feed,
            swept_at,
            listed,
            memo_ms,
        };
        self.accounts.push(account);
    }

    /// The addresses that the user has listed for a signer, each with the snapshot of its first sweep
    /// to one of the account's, if history shows that. None while it still may.
    pub fn former_ends(&self, signer: usize) -> Option<Vec<(Address, Option<u64>)>> {
        let Signer { address: present, formers, .. } = &self.signers[signer];
        let formers = formers.as_deref().unwrap_or_default();
        let is_audited =
            self.attempts.has_caught_up || matches!(self.phase, Phase::StandingBy { .. });
        let arrival = |it: &Address| self.memory.lineages.get(it)?.moved_to.get(present).copied();
        let arrival = formers.iter().filter_map(arrival).min();
        let arrival = arrival.max(self.last_return_to(*present, formers));
        let read = |it: &Address| read_through(self.memory.bookmarks.get(it)?.cursor.as_deref()?);
        let is_arrival_first = formers.iter().all(|it| read(it) >= arrival);
        let end = |former: &Address| {
            // One that follows history that is gone may not be the first, unless its target was new.
            let is_first = |to| {
                self.memory.gone_until_ms.is_none()
                    || self.memory.notes.swept_in.get(to).is_some_and(|it| it.contains(former))
            };
            let sweeps = self.memory.lineages.get(former).into_iter().flat_map(|it| &it.moved_to);
            let own =
                sweeps.filter(|(to, _)| *to != former && (*to == present || formers.contains(to)));
            let end = own.min_by_key(|it| it.1).filter(|it| is_first(it.0)).map(|it| *it.1);
            let reused = self.end_of_reuse(*former, *present, arrival);
            // A feed that lags may yet show an earlier sweep, after which this one was a thief's.
            if reused.is_some() && !is_arrival_first {
                return None;
            }
            let end = end.map(|end| end.max(reused.unwrap_or(0)));
            (end.is_some() || (is_audited && self.has_read_all(1))).then_some((*former, end))
        };
        formers.iter().map(end).collect()
    }

    /// Through this snapshot an account had no key, so history that is gone hides nothing of it. A new
    /// journal takes no `since` for that, as one may be left over from another head.
    pub fn keyless_through(&self, index: usize) -> u64 {
        let added = |it: &Signer| Some(it.since.min(*self.memory.notes.added.get(&it.address)?));
        self.signers.get(index).and_then(added).unwrap_or(0)
    }

    pub(super) fn lineage(&mut self, address: Address) -> &mut Lineage {
        self.memory.lineages.get_mut(&address).expect("every account has a lineage")
    }

    pub(super) fn is_former(&self, index: usize) -> bool {
        index >= self.signers.len()
    }

    pub(super) fn is_listed(&self, address: Address) -> bool {
        self.accounts.iter().any(|it| it.address == address && it.is_listed)
    }

    pub(super) fn heir_of(&self, address: Address) -> Option<usize> {
        self.accounts.iter().find(|it| it.address == address).map(|it| it.heir)
    }

    /// What the account of this address has now.
    pub(super) fn present(&self, address: Address) -> Address {
        self.heir_of(address).map_or(address, |heir| self.signers[heir].address)
    }

    /// A change of key does not make it another order.
    pub(super) fn report(&self, order: Option<Order>, state: State) -> Report {
        let former = order.as_ref().map(|it| it.from).filter(|it| self.present(*it) != *it);
        let order = order.map(|order| Order { from: self.present(order.from), ..order });
        Report { order, former, state }
    }

    pub(super) fn on_borrowed(&mut self, index: usize, lender: Address, snapshot: u64) {
        let lenders = &mut self.lineage(self.accounts[index].address).lenders;
        if lenders.len() < MAX_FORMERS {
            lenders.push(lender);
        }
        // The sweep has missed it, so the wallet that lent it could still repay it too.
        if matches!(self.phase, Phase::Sweeping | Phase::Reading { .. })
            && snapshot > self.accounts[index].swept_at
            && self.signers.iter().any(|it| it.address == lender)
        {
            self.start_again();
        }
    }

    pub(super) fn note_lineage(&mut self, index: usize, spend: Spend) {
        let may_be_a_thief = self.is_former(index) && self.is_replaced(index, spend.snapshot);
        let memo = spend.memo();
        let moved_to = spend.sends(Memo::Moved);
        let is_to_own = moved_to.is_some_and(|to| self.heir_of(to).is_some());
        let has_gap = self.memory.gone_until_ms.is_some();
        self.note_spend_in_reuse(spend);
        let lineage = self.lineage(spend.from);
        let spent: u128 = spend.outputs.iter().map(|it| u128::from(it.amount)).sum();
        // An address that has only passed loans on is still new.
        lineage.has_spent |= spent > u128::from(LOAN) * lineage.lenders.len() as u128
            || mutant("wallet-counts-loans-as-use");
        let repaid = spend.sends(Memo::Repaid);
        if let Some(at) = lineage.lenders.iter().position(|lender| Some(*lender) == repaid) {
            lineage.lenders.remove(at);
        }
        lineage.was_swept |= matches!(memo, Some(Memo::Sweep { .. }));
        let is_served = match memo {
            Some(Memo::Sweep { is_service, .. }) => is_service,
            // Every command sweeps first. A service of 0.4.0 never did, and one of 0.5.0 only once.
            Some(Memo::Paid(_) | Memo::Cancelled(_) | Memo::TooLittle(_)) => !lineage.was_swept,
            // After a gap, this may be the end of a command's run.
            Some(Memo::Earmarked { .. }) => !lineage.was_swept && !has_gap,
            _ => repaid.is_some(),
        };
        lineage.is_served |= is_served && !may_be_a_thief;
        if let Some(to) = moved_to.filter(|_| is_to_own || lineage.moved_to.len() < MAX_FORMERS) {
            if lineage.moved_to.is_empty() {
                lineage.tally.note_move();
            }
            let since = lineage.moved_to.entry(to).or_insert(spend.snapshot);
            *since = spend.snapshot.min(*since);
        }
        self.reuses_at(spend).for_each(|it| it.is_served |= is_served);
    }

    /// Not where they will not be believed.
    pub(super) fn takes_verdicts(&self, index: usize) -> bool {
        !self.is_replaced(index, u64::MAX)
    }

    /// A former key may be a thief's. Once it is replaced only its payments count. None counts against
    /// a transfer that is on its way, or against an ending, unless it came before both that and the sweep.
    pub(super) fn believes(&self, index: usize, key: IdHash, record: &Record) -> io::Result<bool> {
        if !self.is_former(index) || mutant("wallet-believes-a-thief") {
            return Ok(true);
        }
        let is_replaced = self.is_replaced(index, record.snapshot.unwrap_or(u64::MAX));
        Ok(match self.cache.record(key)? {
            Some(known) if known.ending == record.ending => true,
            Some(known) => !is_replaced && record.snapshot < known.snapshot,
            None if self.open.get(&key).is_some_and(|open| open.flight.is_some()) => false,
            None => record.is_paid() || !is_replaced,
        })
    }

    /// History that is gone may have put a replaced address back into use. A verdict there is then either
    /// a thief's or one that a caller was told. Writing it again, where it is believed, is right for both.
    pub(super) fn repeat_doubted_verdict(&mut self, key: IdHash) -> io::Result<()> {
        if self.memory.gone_until_ms.is_none() {
            return Ok(());
        }
        // That address may be the present one again.
        for account in self.accounts.iter().filter(|it| it.is_listed) {
            let doubted = self.cache.unlisted_record(key, account.address)?;
            if let Some(Ending::Unpaid(why)) = doubted.map(|it| it.ending) {
                self.open.entry(key).and_modify(|open| open.task.verdict = Some(why));
            }
        }
        Ok(())
    }

    /// For one that the wallet does not list. The next poll makes it durable.
    pub fn note_partners_account(&mut self, address: Address) {
        if self.memory.notes.partners.len() < MAX_FORMERS {
            self.memory.notes.partners.insert(address);
            self.save_due_ms = 0;
        }
    }

    /// A sweep from a signer's address to one that the wallet does not list, as far as it has read.
    pub fn move_of(&self, signer: usize) -> Option<Move> {
        let from = self.signers[signer].address;
        let to = *self.memory.lineages[&from].moved_to.keys().find(|to| !self.is_listed(**to))?;
        Some(Move { from, to })
    }

    /// The same for any signer.
    pub fn moved_away(&self) -> Option<Move> {
        (0..self.signers.len()).find_map(|signer| self.move_of(signer))
    }

    /// Whether ids may be paid from an account that this wallet does not read, or a command would
    /// wait in vain.
    pub(super) fn find_bar(&self) -> Option<Refusal> {
        let lineage = |account: &Account| &self.memory.lineages[&account.address];
        let moved = self.moved_away().map(|it| Refusal::Moved(it.into()));
        let moved = moved.filter(|_| !mutant("wallet-pays-after-moving"));
        if self.role != Role::Command {
            return moved;
        }
        let is_served =
            |it: &&Account| lineage(it).is_served || self.was_served_in_reuse(it.address);
        let served = self.accounts.iter().find(is_served);
        let served = served.filter(|_| !mutant("wallet-command-pays-for-a-service")).map(|it| {
            if it.is_listed { Refusal::Served } else { Refusal::Unlisted(it.address.into()) }
        });
        moved
            .or(served)
            .or(self.needs_ledger().then_some(Refusal::NeedsLedger))
            .or(self.is_far_behind().then_some(Refusal::LongRead))
    }
}
