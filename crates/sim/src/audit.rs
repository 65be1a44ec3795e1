//! Follows the money on the main ledger, from its final blocks alone.

use std::collections::{BTreeMap, BTreeSet};

use headwater_format::{Address, Asset, DepositId, EventKind, Operation, Round};
use headwater_ledger::{Included, Payout, PayoutReason, TransferStatus};

use crate::Verdict;
use crate::world::{Head, World};

/// What the final blocks say about one head.
#[derive(Default)]
pub struct Books {
    /// By deposit number.
    pub absorbed: Vec<DepositId>,
    pub refunded: BTreeSet<DepositId>,
    /// All below this number are paid. So are these others, each with its place in its list.
    pub withdrawals_paid: u64,
    pub paid: BTreeSet<(u64, u8)>,
    /// The manifests that an `Amend` has shown, and those that a certificate has named.
    pub announced: BTreeSet<headwater_format::Hash>,
    pub signed_under: BTreeSet<headwater_format::Hash>,
    /// The highest certificate shown.
    pub highest: u64,
    /// The snapshot that it ended on.
    pub settled: Option<u64>,
    pub settled_us: u64,
}

impl Head {
    /// A round may take in only what can no longer be erased.
    pub(crate) fn check_events(&self, round: &Round) -> Verdict {
        for event in &round.inputs.events {
            let is_final = match &event.kind {
                EventKind::Absorbed { number, id, entries } => {
                    self.books.absorbed.get(*number as usize) == Some(id)
                        && self.deposits.get(id).is_some_and(|made| made.terms.entries == *entries)
                }
                EventKind::WithdrawalsPaid { count } => *count <= self.books.withdrawals_paid,
                EventKind::Announced { manifest } => self.books.announced.contains(manifest),
                EventKind::Turned { manifest } => self.books.signed_under.contains(manifest),
            };
            require!(
                P6,
                is_final,
                "round {} took in {event:?}, which is not final",
                round.header.number
            );
        }
        Ok(())
    }

    fn check_payout(&mut self, payout: &Payout) -> Verdict {
        let (snapshot, entry) = (self.model.snapshot(self.books.highest)?, payout.entry);
        match payout.reason {
            PayoutReason::Withdrawal { number } => {
                let is_owed = snapshot.withdrawals.get(number as usize) == Some(&entry)
                    && !snapshot.lists.contains_key(&(number as usize));
                let is_next = (self.books.withdrawals_paid..number).all(|it| {
                    self.books.paid.contains(&(it, 0))
                        || snapshot.lists.contains_key(&(it as usize))
                });
                let is_due = is_owed && is_next && self.books.paid.insert((number, 0));
                require!(P2, is_due, "withdrawal {number} was paid out of turn, or wrongly");
            }
            PayoutReason::Listed { number, place } => {
                let owed = snapshot
                    .lists
                    .get(&(number as usize))
                    .and_then(|it| it.get(usize::from(place)));
                let is_due = owed == Some(&entry) && self.books.paid.insert((number, place));
                require!(P2, is_due, "place {place} of list {number} was paid twice, or wrongly");
            }
            PayoutReason::Member { .. } | PayoutReason::Owner { .. } => {
                let owed = snapshot.owner_total(entry.address.owner, entry.asset);
                require!(P2, entry.amount == owed, "{payout:?} was paid, but {owed} owed");
            }
            PayoutReason::Refund { deposit } => {
                let is_owed =
                    !snapshot.credited.contains(&deposit) && self.books.refunded.insert(deposit);
                require!(
                    P6,
                    is_owed,
                    "deposit {deposit:?} was refunded, and credited or refunded too"
                );
            }
        }
        while self.books.paid.contains(&(self.books.withdrawals_paid, 0)) {
            self.books.withdrawals_paid += 1;
        }
        Ok(())
    }
}

impl World {
    pub(crate) fn read_final_blocks(&mut self) -> Verdict {
        while self.audited_height < self.ledger.last_final().height {
            self.audited_height += 1;
            let block = self.ledger.block(self.audited_height).expect("final blocks exist").clone();
            let absorbed: Vec<_> = self.heads.iter().map(|it| it.books.absorbed.len()).collect();
            let mut included = self.without_bidder(&block).into_iter();
            included.try_for_each(|it| self.read_final(it, &absorbed))?;
        }
        Ok(())
    }

    /// `absorbed` counts each head's deposits before this block.
    fn read_final(&mut self, included: &Included, absorbed: &[usize]) -> Verdict {
        let operation = included.transfer.body.operation.as_deref();
        let Some(operation) = operation.filter(|_| !included.is_void) else { return Ok(()) };
        if let Operation::Amend { manifest } = operation {
            let head = self.head_named(manifest.head_id());
            self.heads[head].books.announced.insert(manifest.hash());
        }
        let certificate = match operation {
            Operation::Sync { certificate, .. } | Operation::Contest { certificate } => {
                Some(certificate)
            }
            Operation::Close { certificate, .. } | Operation::Settle { last: certificate, .. } => {
                certificate.as_ref()
            }
            _ => None,
        };
        if let Some(certificate) = certificate {
            let head = self.head_named(certificate.header.head);
            let (may_fork, earlier) = (self.may_fork(head), absorbed[head]);
            let head = &mut self.heads[head];
            // A rival that the ledger did not take says nothing of the chain that it pays.
            if !may_fork || certificate.number() > head.books.highest {
                head.model.certify(certificate, may_fork)?;
            }
            head.books.signed_under.insert(certificate.header.manifest_hash());
            head.books.highest = head.books.highest.max(certificate.number());
            if let Operation::Sync { approved, absorb, .. } = operation {
                for deposit in absorb.iter().map(|at| approved[usize::from(*at)]) {
                    // An earlier `Sync` of the same block may have taken it.
                    if !head.books.absorbed[earlier..].contains(&deposit) {
                        head.books.absorbed.push(deposit);
                    }
                }
            }
        }
        for payout in &included.payouts {
            let head = self.head_named(payout.head);
            self.heads[head].check_payout(payout)?;
        }
        if let Operation::Settle { head, .. } = operation {
            let head = self.head_named(*head);
            let Head { books, model, .. } = &mut self.heads[head];
            let (last, saved) = (books.highest, model.saved);
            require!(P1, last >= saved, "the head settled on {last}, though {saved} was saved");
            self.paths.reach_if(last > saved, "settled on a snapshot that was not yet saved");
            (books.settled, books.settled_us) = (Some(last), self.agenda.now_us());
            model.save(last)?;
        }
        Ok(())
    }

    /// Once every head has settled for good, has each depositor take back what it can, and then
    /// requires that everyone holds just what the model says. Lists and other owners' pages must have been
    /// paid if `with_pages`.
    pub fn audit(&mut self, with_pages: bool) -> Verdict {
        self.recover_deposits()?;
        let (mut owed, mut unpaged) =
            (BTreeMap::<(Address, Asset), u64>::new(), BTreeSet::<Address>::new());
        for head in &self.heads {
            let Some(number) = head.books.settled else { broken!(P5, "the head has not settled") };
            let last = head.model.snapshot(number)?;
            for asset in head.cast.assets() {
                head.cast.addresses.iter().for_each(|it| _ = owed.entry((*it, asset)).or_default());
            }
            self.paths.reach_if(!last.offers.is_empty(), "settled with offers open");
            self.paths.reach_if(
                last.withdrawals.iter().any(|it| !it.asset.is_coin()),
                "another asset was withdrawn",
            );
            let status = self.ledger.head_status(head.id).expect("a settled head is on the ledger");
            for (number, entry) in last.withdrawals.iter().enumerate() {
                if status.unpaid_lists.contains(&(number as u64)) {
                    require!(P5, !with_pages, "list {number} was not paid");
                    continue;
                }
                for entry in
                    last.lists.get(&number).map_or(std::slice::from_ref(entry), Vec::as_slice)
                {
                    *owed.entry((entry.address, entry.asset)).or_default() += entry.amount;
                }
            }
            for ((owner, asset), total) in last.owner_totals() {
                *owed.entry((Address::owner_only(owner), asset)).or_default() += total;
            }
            if status.paid_pages < last.header.other_owners.page_count() {
                require!(P5, !with_pages, "other owners' pages were not paid");
                unpaged.extend(&head.cast.addresses[head.seats.len()..]);
            }
            for (id, depositor) in &head.deposits {
                let has_landed =
                    matches!(self.ledger.transfer(id), TransferStatus::Included { .. });
                let (asset, value) = (depositor.terms.asset(), depositor.terms.value() as u64);
                let expected = match (last.credited.contains(id), has_landed) {
                    (true, _) => 0,
                    (false, false) if asset.is_coin() => value + depositor.transfer.body.fee,
                    (false, _) => value,
                };
                let held = self.ledger.balance_in(&depositor.terms.refund, asset);
                require!(P6, held == expected, "the maker of {id:?} holds {held}, not {expected}");
                let was_absorbed = head.books.absorbed.contains(id);
                self.paths.reach_if(
                    held > 0 && was_absorbed,
                    "deposit absorbed, then refunded by Settle",
                );
            }
        }
        for ((address, asset), owed) in owed.into_iter().filter(|(it, _)| !unpaged.contains(&it.0))
        {
            let held = self.ledger.balance_in(&address, asset);
            require!(P2, held == owed, "{address:?} was paid {held} of {asset:?}, but owed {owed}");
        }
        for supply in self.ledger.units().iter().map(|unit| self.ledger.counted_supply(unit.asset))
        {
            require!(P2, supply.adds_up(), "the ledger has {supply:?}");
        }
        Ok(())
    }

    fn recover_deposits(&mut self) -> Verdict {
        loop {
            let all = self.heads.iter().flat_map(|head| head.deposits.keys().copied());
            let is_open = |id: &DepositId| {
                self.ledger
                    .deposit(id)
                    .is_some_and(|at| at.state == headwater_ledger::DepositState::Open)
            };
            let open: Vec<_> = all.filter(is_open).collect();
            if open.is_empty() {
                return Ok(());
            }
            for &deposit in &open {
                let recover = self.paid_for(
                    Operation::Recover { deposit },
                    self.setup.terms.dispute_fee,
                    None,
                );
                self.offer(recover);
            }
            let delay_blocks = self.outsiders.delay_blocks;
            self.run_blocks(1)?;
            if self.outsiders.delay_blocks > delay_blocks {
                // The bidder's last bids bought that block.
                continue;
            }
            let has_moved = open.iter().any(|id| {
                self.ledger
                    .deposit(id)
                    .is_none_or(|at| at.state != headwater_ledger::DepositState::Open)
            });
            require!(P6, has_moved, "deposits {open:?} are neither absorbed nor recoverable");
        }
    }
}
