//! Keeping a whole batch whole once it is taken.
//!
//! Another spender, such as a partner that has paid meanwhile, can take its money. So what is left
//! of a batch is paid only while all of that is covered, and all of it fails if one order does.
//! Money that is short goes to begun batches, then to the others by age, and last to other orders.

use std::collections::{BTreeMap, BTreeSet};

use headwater_mutants::mutant;

use super::Payer;
use crate::engine::Engine;
use crate::*;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Begun {
    Saved,
    Signed,
    No,
}

#[derive(Default)]
pub struct Wholes {
    /// With its first order's arrival. The lowest gets money first.
    ranks: BTreeMap<BatchId, (Begun, u64)>,
    /// What each batch has yet to take from each pocket.
    needs: BTreeMap<BatchId, BTreeMap<Pocket, u128>>,
    /// Whether it is covered, as found since transfers were last dropped, or a purse got poorer.
    findings: BTreeMap<BatchId, bool>,
    /// Those that were found to wait for the key of one of their accounts.
    keyless: BTreeSet<BatchId>,
    /// Those that were found to need listings since the last poll.
    unknown: BTreeSet<BatchId>,
    /// The first listing by which it may be found not to be.
    first_listings: BTreeMap<BatchId, u64>,
    /// The book shows that an order of these has had too little.
    failed: BTreeSet<BatchId>,
    /// Those whose next order waits for another pocket's listing.
    waiting: BTreeSet<Pocket>,
}

impl Wholes {
    pub fn count(
        &mut self,
        (batch, arrival): (BatchId, u64),
        pocket: Pocket,
        amount: u128,
        is_in: bool,
    ) {
        self.raise(batch, Begun::No, arrival);
        let needs = self.needs.entry(batch).or_default();
        let need = needs.entry(pocket).or_default();
        *need = if is_in { *need + amount } else { *need - amount };
        if *need == 0 {
            needs.remove(&pocket);
            // The orders that lacked a key may have been cancelled.
            if self.keyless.remove(&batch) {
                self.findings.remove(&batch);
            }
        }
        if needs.is_empty() {
            self.needs.remove(&batch);
            self.findings.remove(&batch);
            self.first_listings.remove(&batch);
        }
    }

    fn raise(&mut self, batch: BatchId, begun: Begun, arrival: u64) {
        let rank = self.ranks.entry(batch).or_insert((begun, arrival));
        *rank = (rank.0.min(begun), rank.1.min(arrival));
    }

    pub fn note_progress(&mut self, task: &Task, begun: Begun) {
        if let Some(batch) = task.batch.filter(|_| !mutant("wallet-prefers-no-begun-batch")) {
            self.raise(batch, begun, u64::MAX);
        }
    }

    pub fn note_task(&mut self, task: &Task) {
        if task.is_begun && !mutant("wallet-forgets-a-begun-batch") {
            self.note_progress(task, Begun::Saved);
        }
    }

    pub fn is_begun(&self, task: &Task) -> bool {
        let rank = task.batch.and_then(|batch| self.ranks.get(&batch));
        task.is_begun || rank.is_some_and(|rank| rank.0 == Begun::Saved)
    }

    /// The batches with no finding whose fate bears on this one's, and then itself, by rank.
    fn in_line_for_money(
        &self,
        batch: BatchId,
        is_short: impl Fn(&Pocket) -> bool,
    ) -> Vec<BatchId> {
        let short_pockets = |batch| self.needs[&batch].keys().copied().filter(&is_short);
        let (mut line, mut pockets) = (vec![batch], BTreeSet::from_iter(short_pockets(batch)));
        if pockets.is_empty() || mutant("wallet-covers-whichever-batch-asks") {
            return line;
        }
        let open = self.needs.keys().filter(|it| !self.findings.contains_key(it));
        let ranked = BTreeSet::from_iter(open.map(|it| (self.ranks[it], *it)));
        for &(_, earlier) in ranked.range(..(self.ranks[&batch], batch)).rev() {
            if short_pockets(earlier).any(|it| pockets.contains(&it)) {
                pockets.extend(short_pockets(earlier));
                line.push(earlier);
            }
        }
        line.reverse();
        line
    }

    pub fn are_pending(&self) -> bool {
        !self.needs.is_empty()
    }

    pub fn doubt_all(&mut self) {
        self.findings.clear();
        self.keyless.clear();
    }

    pub fn note_ending(&mut self, task: &Task, record: &Record) {
        if record.is_paid() {
            self.note_progress(task, Begun::Saved);
        }
        self.failed
            .extend(task.batch.filter(|_| record.ending == Ending::Unpaid(Unpaid::TooLittle)));
    }
}

impl Payer {
    fn kept_for_covered(&self, pocket: Pocket) -> u128 {
        let covered = self.wholes.findings.iter().filter(|it| *it.1);
        covered.filter_map(|it| self.wholes.needs[it.0].get(&pocket)).sum()
    }
}

impl<R: Rows> Engine<R> {
    /// True for an order of no batch. None until there are listings that show it.
    pub(super) fn is_batch_covered(&mut self, key: IdHash, pocket: Pocket) -> Option<bool> {
        let batch =
            self.payer.open[&key].task.batch.filter(|_| !mutant("wallet-pays-part-of-a-batch"));
        batch.map_or(Some(true), |it| self.is_covered(it, pocket))
    }

    /// Call it once its batch is known to be covered.
    pub(super) fn has_keys_for(&self, task: &Task, pocket: Pocket) -> bool {
        self.reader.has_key_of(pocket.address)
            && task.batch.is_none_or(|it| !self.payer.wholes.keyless.contains(&it))
    }

    /// What the pocket keeps for batches that are about to fail. None until that is known.
    pub(super) fn kept_in_vain(&mut self, pocket: Pocket) -> Option<u128> {
        let needs = self
            .payer
            .wholes
            .needs
            .iter()
            .filter_map(|(batch, it)| Some((*batch, *it.get(&pocket)?)));
        let mut sum = 0;
        for (batch, need) in Vec::from_iter(needs) {
            sum += if self.is_covered(batch, pocket)? { 0 } else { need };
        }
        Some(sum)
    }

    /// If it is not known, `asker` gets another turn in the next poll.
    fn is_covered(&mut self, batch: BatchId, asker: Pocket) -> Option<bool> {
        if let Some(finding) = self.payer.wholes.findings.get(&batch) {
            return Some(*finding);
        } else if !self.payer.wholes.needs.contains_key(&batch) {
            return Some(true);
        } else if !self.payer.wholes.unknown.contains(&batch) {
            let purses = &self.payer.lines.purses;
            let line = self
                .payer
                .wholes
                .in_line_for_money(batch, |it| purses[*it].worth() < purses[*it].batched);
            for next in line {
                let Some(finding) = self.find_cover(next) else { break };
                self.payer.wholes.findings.insert(next, finding);
                self.payer.wholes.first_listings.remove(&next);
            }
        }
        let finding = self.payer.wholes.findings.get(&batch).copied();
        if finding.is_none() {
            self.payer.wholes.unknown.insert(batch);
            self.payer.wholes.waiting.insert(asker);
        }
        finding
    }

    /// By what the batches that were found covered leave.
    fn find_cover(&mut self, batch: BatchId) -> Option<bool> {
        let needs = self.payer.wholes.needs[&batch].clone();
        let next = self.payer.next_listing();
        let first = *self.payer.wholes.first_listings.entry(batch).or_insert(next);
        let mut finding = Some(true);
        for (pocket, need) in needs {
            let purse = self.payer.purse(pocket);
            let (worth, is_listed, decided, fresh) =
                (purse.worth(), purse.is_listed, purse.decided, purse.fresh);
            let sum = match purse.promised {
                promised if worth >= promised => promised,
                _ if worth >= purse.batched => purse.batched,
                _ => need + self.payer.kept_for_covered(pocket),
            };
            if is_listed && worth >= sum {
                // Its money is proven once the key has come, which puts all findings in doubt.
                if !self.reader.has_key_of(pocket.address) && !mutant("wallet-proves-with-no-key") {
                    self.payer.wholes.keyless.insert(batch);
                } else if !self.prove_money(pocket, sum) {
                    finding = None;
                }
                continue;
            } else if decided >= first {
                finding = Some(false);
                break;
            }
            finding = None;
            if !self.payer.purse(pocket).is_asked() {
                self.payer.want_listing(pocket, if is_listed { first.max(fresh + 1) } else { 0 });
            }
        }
        finding
    }

    /// Call it before signing.
    pub(crate) fn review_wholes(&mut self) {
        std::mem::take(&mut self.payer.wholes.waiting)
            .into_iter()
            .for_each(|it| self.payer.give_turn(it));
        self.payer.wholes.unknown.clear();
        let Wholes { ranks, needs, .. } = &mut self.payer.wholes;
        if ranks.len() > 2 * needs.len() && self.payer.flights.is_empty() {
            ranks.retain(|batch, _| needs.contains_key(batch));
        }
        let failed = std::mem::take(&mut self.payer.wholes.failed);
        if failed.is_empty() || mutant("wallet-fails-part-of-a-batch") {
            return;
        }
        let is_left =
            |it: &&Task| it.verdict.is_none() && it.batch.is_some_and(|it| failed.contains(&it));
        for key in BTreeSet::from_iter(
            self.payer.open.values().map(|it| &it.task).filter(is_left).map(|it| it.key),
        ) {
            self.give_verdict(key, Unpaid::TooLittle);
        }
    }
}
