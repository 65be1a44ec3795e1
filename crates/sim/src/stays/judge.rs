//! Checks all that was said and paid against the one chain of rounds that leads to the settlement.

use std::collections::BTreeMap;

use headwater_format::{
    Address, Answer, Entry, EntryId, EventKind, HeaderRef, Operation, Round, TransferId,
};
use headwater_ledger::testkit;

use super::{Story, refund_address};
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
                require!(P2, owned.remove(&body.inputs[0]).is_some(), "{id:?} spent nothing");
                let (amount, address) = (body.outputs[0].amount, body.outputs[0].address);
                owned.insert(EntryId::of_output(id, 0), Entry::new(amount, address));
                saved_in.insert(id, round.header.number);
            }
        }
        for (id, answer) in &self.clients.ended {
            let truth = saved_in.get(id).map(|&snapshot| Answer::Saved { snapshot });
            let said = Some(*answer).filter(|it| matches!(it, Answer::Saved { .. }));
            require!(P1, said == truth, "{id:?} was answered {answer:?}, and is {truth:?}");
        }
        for (firm, shown) in &self.shown {
            let is_true = self.manifest.deriving(shown.number).is_some()
                || rounds.iter().any(|it| it.header.reference() == *shown);
            require!(P1, is_true, "firm {firm} showed a snapshot {} that was undone", shown.number);
        }
        let mut due = BTreeMap::<Address, u64>::new();
        (0..self.clients.owners.len()).for_each(|it| _ = due.insert(self.clients.address(it), 0));
        owned.values().for_each(|it| *due.entry(it.address).or_default() += it.amount);
        unclaimed.retain(|id, _| self.world.ledger.deposit(id).is_some());
        due.insert(refund_address(), unclaimed.values().sum());
        self.paths.reach_if(!unclaimed.is_empty(), "a deposit was never credited");
        let wrong = |it: &Self| {
            let mut all =
                due.iter().map(|(address, due)| (*address, *due, it.world.ledger.balance(address)));
            all.find(|it| it.1 != it.2)
        };
        let waited = self.run_until("everyone's money", |it| {
            for &deposit in unclaimed.keys() {
                let (ledger, payer) = (&mut it.world.ledger, testkit::key("depositor", 0));
                let recover = testkit::funded(ledger, &payer, 1, Operation::Recover { deposit });
                _ = ledger.offer(recover);
            }
            wrong(it).is_none()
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
