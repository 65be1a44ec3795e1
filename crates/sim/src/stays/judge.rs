//! Checks all that was said and paid against the one chain of rounds that leads to the settlement.

use std::collections::{BTreeMap, BTreeSet};

use headwater_format::{
    Address, Answer, Asset, Entry, EntryId, EventKind, HeaderRef, Operation, Round, TransferId,
};
use headwater_ledger::{DepositState, testkit};

use super::{Story, depositor, refund_address};
use crate::Verdict;

impl Story {
    /// Oldest first, and without the derived ones.
    fn rounds_to(&self, mut last: HeaderRef) -> Verdict<Vec<&Round>> {
        let mut rounds = Vec::new();
        while last.number > 0 {
            if let Some((_, beginning)) = self.manifest.deriving(last.number) {
                last = beginning.after;
                continue;
            }
            let Some(round) = self.world.rounds.get(&last.hash) else {
                broken!(P1, "no member has run round {} of the chain that won", last.number)
            };
            last = HeaderRef { number: last.number - 1, hash: round.header.previous };
            rounds.push(&**round);
        }
        Ok(rounds.into_iter().rev().collect())
    }

    /// Call it once the head has settled for good.
    pub(super) fn judge(&mut self) -> Verdict {
        let last = self.on_ledger().certificate.header;
        let rounds = self.rounds_to(last.reference())?;
        let (mut owned, mut saved_in) = (BTreeMap::new(), BTreeMap::new());
        let mut unclaimed = self.deposits.clone();
        for round in &rounds {
            for event in &round.inputs.events {
                if let EventKind::Absorbed { id, entries, .. } = &event.kind {
                    require!(P6, unclaimed.remove(id).is_some(), "{id:?} was credited twice");
                    owned.extend((0..).map(|at| EntryId::of_deposit(*id, at)).zip(entries.clone()));
                }
            }
            // What a stay has paid out stays among these, for the ledger has paid it all the same.
            for id in round.results.applied_ids().into_iter().map(|it| TransferId(it.0)) {
                let body = &self.clients.transfers[&id].body;
                let coin = &body.money_inputs()[0];
                require!(P2, owned.remove(coin).is_some(), "{id:?} spent nothing");
                let made = body.outputs.iter().map(|it| it.head_entry().entry);
                owned.extend((0..).map(|at| EntryId::of_output(id, at)).zip(made));
                saved_in.insert(id, round.header.number);
            }
        }
        for (id, answer) in &self.clients.ended {
            let truth = saved_in.get(id).map(|&snapshot| Answer::Saved { snapshot });
            let said = Some(*answer).filter(|it| matches!(it, Answer::Saved { .. }));
            require!(P1, said == truth, "{id:?} was answered {answer:?}, and is {truth:?}");
        }
        let chain = BTreeSet::from_iter(rounds.iter().map(|it| it.header.hash()));
        for (firm, shown) in &self.shown {
            // Undone rounds have the numbers of the derived ones, but were sealed.
            let sealed =
                self.world.rounds.get(&shown.hash).filter(|it| !it.inputs.parcels.is_empty());
            let is_derived = self.manifest.deriving(shown.number).is_some() && sealed.is_none();
            let is_true = is_derived || chain.contains(&shown.hash);
            require!(P1, is_true, "firm {firm} showed a snapshot {} that was undone", shown.number);
        }
        let mut due = BTreeMap::<(Address, Asset), u64>::new();
        let mut owe = |it: Entry| *due.entry((it.address, it.asset)).or_default() += it.amount;
        let (payer, refund) = (testkit::address(&depositor()), refund_address());
        let owners = (0..self.clients.owners.len()).map(|it| self.clients.address(it));
        for address in owners.chain([payer, refund]) {
            self.manifest
                .units()
                .iter()
                .for_each(|it| owe(Entry { amount: 0, address, asset: it.asset }));
        }
        owned.into_values().for_each(&mut owe);
        // One that a rollback has erased never took its payer's money, or its fee. Each has change of 1.
        let is_made = |id: &_| {
            self.world.ledger.deposit(id).is_some_and(|it| it.state != DepositState::Dropped)
        };
        for (id, &(asset, amount)) in &self.deposits {
            owe(Entry::new(if is_made(id) { 1 } else { 2 }, payer));
            if unclaimed.contains_key(id) {
                owe(Entry { amount, address: if is_made(id) { refund } else { payer }, asset });
            }
        }
        let mut erased = self.deposits.keys().filter(|it| !is_made(it)).peekable();
        self.paths.reach_if(erased.peek().is_some(), "a rollback erased a deposit for good");
        require!(P6, erased.all(|it| unclaimed.contains_key(it)), "an erased deposit was credited");
        self.paths.reach_if(unclaimed.keys().any(is_made), "a deposit was never credited");
        let wrong = |it: &Self| {
            let has = |(address, asset): &(_, _)| it.world.ledger.balance_in(address, *asset);
            due.iter().map(|(owner, due)| (*owner, *due, has(owner))).find(|it| it.1 != it.2)
        };
        let began = self.world.ledger.tip().height;
        let waited = self.run_until("everyone's money", |it| {
            for &deposit in unclaimed.keys() {
                let (ledger, payer) = (&mut it.world.ledger, testkit::key("recoverer", 0));
                let recover = testkit::funded(ledger, &payer, 1, Operation::Recover { deposit });
                _ = ledger.offer(recover);
            }
            wrong(it).is_none() && it.world.ledger.tip().height > began
        });
        let wrong = wrong(self);
        require!(P2, wrong.is_none(), "an owner, what it is due, and what it has: {wrong:?}");
        waited
    }

    /// What a firm's history tells of each transfer is what the head has answered.
    pub(super) fn check_history(&self, firm: usize) -> Verdict {
        let Some(process) = &self.world.firms[firm].process else { return Ok(()) };
        let at = headwater_store::Horizon { saved: process.saved, settled: false };
        for id in self.clients.transfers.keys() {
            if let Ok(told @ Answer::Saved { .. }) = process.db.verdict(*id, None, None, at) {
                let answer = self.clients.ended.get(id);
                require!(
                    P4,
                    answer == Some(&told),
                    "firm {firm} has {told:?} for {id:?}, and not {answer:?}"
                );
            }
        }
        Ok(())
    }
}
