//! Keeping a whole batch whole once it is taken.
//!
//! Another spender, such as a partner that has paid meanwhile, can take its money. So what is left
//! of a batch is paid only while all of that is covered, and all of it fails if one order does.

use std::collections::{BTreeMap, BTreeSet};

use headwater_mutants::mutant;

use super::Engine;
use crate::*;

#[derive(Default)]
pub struct Wholes {
    /// What each batch has yet to take from each pocket.
    needs: BTreeMap<BatchId, BTreeMap<Pocket, u128>>,
    /// Whether it is covered, as found since transfers were last dropped, or a purse got poorer.
    findings: BTreeMap<BatchId, bool>,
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
    pub fn count(&mut self, batch: BatchId, pocket: Pocket, amount: u128, is_in: bool) {
        let needs = self.needs.entry(batch).or_default();
        let need = needs.entry(pocket).or_default();
        *need = if is_in { *need + amount } else { *need - amount };
        if *need == 0 {
            needs.remove(&pocket);
        }
        if needs.is_empty() {
            self.needs.remove(&batch);
            self.findings.remove(&batch);
            self.first_listings.remove(&batch);
        }
    }

    pub fn are_pending(&self) -> bool {
        !self.needs.is_empty()
    }

    pub fn doubt_all(&mut self) {
        self.findings.clear();
    }

    pub fn note_ending(&mut self, task: &Task, record: &Record) {
        self.failed
            .extend(task.batch.filter(|_| record.ending == Ending::Unpaid(Unpaid::TooLittle)));
    }
}

impl<R: Rows> Engine<R> {
    /// True for an order of no batch. None until there are listings that show it.
    pub(super) fn is_batch_covered(&mut self, key: IdHash, pocket: Pocket) -> Option<bool> {
        let batch = self.open[&key].task.batch.filter(|_| !mutant("wallet-pays-part-of-a-batch"));
        batch.map_or(Some(true), |it| self.is_covered(it, pocket))
    }

    /// What the pocket keeps for batches that are about to fail. None until that is known.
    pub(super) fn kept_in_vain(&mut self, pocket: Pocket) -> Option<u128> {
        let needs =
            self.wholes.needs.iter().filter_map(|(batch, it)| Some((*batch, *it.get(&pocket)?)));
        let mut sum = 0;
        for (batch, need) in Vec::from_iter(needs) {
            sum += if self.is_covered(batch, pocket)? { 0 } else { need };
        }
        Some(sum)
    }

    /// If it is not known, `asker` gets another turn in the next poll.
    fn is_covered(&mut self, batch: BatchId, asker: Pocket) -> Option<bool> {
        if let Some(finding) = self.wholes.findings.get(&batch) {
            return Some(*finding);
        } else if self.wholes.unknown.contains(&batch) {
            self.wholes.waiting.insert(asker);
            return None;
        }
        let Some(needs) = self.wholes.needs.get(&batch).cloned() else { return Some(true) };
        let next = self.next_listing();
        let first = *self.wholes.first_listings.entry(batch).or_insert(next);
        let mut finding = Some(true);
        for (pocket, need) in needs {
            let purse = self.purse(pocket);
            let (worth, is_listed, decided, fresh) =
                (purse.worth(), purse.is_listed, purse.decided, purse.fresh);
            let sum = match purse.promised {
                promised if worth >= promised => promised,
                _ => need + self.kept_for_covered(pocket),
            };
            if is_listed && worth >= sum {
                if !self.prove_money(pocket, sum) {
                    finding = None;
                }
                continue;
            } else if decided >= first {
                finding = Some(false);
                break;
            }
            finding = None;
            if !self.purse(pocket).is_asked() {
                self.want_listing(pocket, if is_listed { first.max(fresh + 1) } else { 0 });
            }
        }
        match finding {
            Some(finding) => {
                self.wholes.findings.insert(batch, finding);
                self.wholes.first_listings.remove(&batch);
            }
            None => {
                self.wholes.unknown.insert(batch);
                self.wholes.waiting.insert(asker);
            }
        }
        finding
    }

    fn kept_for_covered(&self, pocket: Pocket) -> u128 {
        let covered = self.wholes.findings.iter().filter(|it| *it.1);
        covered.filter_map(|it| self.wholes.needs[it.0].get(&pocket)).sum()
    }

    /// Call it before signing.
    pub(super) fn review_wholes(&mut self) {
        std::mem::take(&mut self.wholes.waiting).into_iter().for_each(|it| self.give_turn(it));
        self.wholes.unknown.clear();
        let failed = std::mem::take(&mut self.wholes.failed);
        if failed.is_empty() || mutant("wallet-fails-part-of-a-batch") {
            return;
        }
        let is_left =
            |it: &&Task| it.verdict.is_none() && it.batch.is_some_and(|it| failed.contains(&it));
        for key in BTreeSet::from_iter(
            self.open.values().map(|it| &it.task).filter(is_left).map(|it| it.key),
        ) {
            self.give_verdict(key, Unpaid::TooLittle);
        }
    }
}
