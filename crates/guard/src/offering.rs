//! Signs offers, and keeps those in flight from competing for the same fuel.

use std::collections::BTreeMap;

use headwater_format::{
    Body, DepositId, FuelEntry, LifeId, Manifest, Operation, PublicKey, SecretKey, Transfer,
};

use crate::fuel::{FuelSplit, Loan, cover};

/// A guard has at most one offer in flight for each.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Job {
    Dispute,
    Reshape,
    Trace,
    Open,
    Sync,
    /// By the least number that the ledger should have.
    Publish(u64),
    /// The header of this stage, or else the `Amend` itself.
    Amend(Option<(u32, bool, bool)>),
    Recover(DepositId),
    Fanout(LifeId, u64),
    /// By the list's withdrawal number.
    Payout(u64),
}

impl Job {
    /// Whether it is needed to get a reserve, or to be safe without one.
    fn may_use_held_back(self) -> bool {
        matches!(self, Self::Reshape | Self::Trace | Self::Publish(_))
    }
}

struct Offer {
    transfer: Transfer,
    is_sent_at_tip: bool,
}

pub(crate) struct Offering {
    pub fuel_key: SecretKey,
    /// The member's keys, oldest first. Its head key may change with the manifest.
    pub closers: Vec<SecretKey>,
    in_flight: BTreeMap<Job, Offer>,
    outgoing: Vec<Transfer>,
    pub loan: Loan,
}

impl Offering {
    pub fn new(fuel_key: SecretKey, closer: Option<SecretKey>) -> Self {
        Self {
            fuel_key,
            closers: closer.into_iter().collect(),
            in_flight: BTreeMap::new(),
            outgoing: Vec::new(),
            loan: Loan::default(),
        }
    }

    /// The member's place under `manifest`, and the key that it closes with there.
    pub fn closer(&self, manifest: &Manifest) -> Option<(usize, PublicKey)> {
        let mut keys = self.closers.iter().map(SecretKey::public);
        keys.find_map(|key| Some((manifest.member_closing_with(&key)?, key)))
    }

    /// Forgets offers whose fuel is spent or has joined the reserve, and those no longer wanted.
    pub fn begin_tip(&mut self, fuel: &FuelSplit) {
        self.in_flight.retain(|job, offer| {
            let may_use_reserve = matches!(job, Job::Dispute | Job::Publish(_));
            let may_use = |id| match may_use_reserve {
                true => fuel.has(id),
                false => fuel.is_working(id) && (job.may_use_held_back() || !fuel.is_held_back(id)),
            };
            std::mem::take(&mut offer.is_sent_at_tip)
                && offer.transfer.body.inputs.iter().all(may_use)
        });
    }

    /// The offer that may still be in the ledger's queue.
    pub fn in_flight(&self, job: Job) -> Option<&Body> {
        self.in_flight.get(&job).map(|offer| &offer.transfer.body)
    }

    /// Frees the fuel of offers whose work somebody else has done.
    pub fn forget(&mut self, is_done: impl Fn(Job) -> bool) {
        self.in_flight.retain(|job, _| !is_done(*job));
    }

    /// The working entries that no other job is using. Those that are held back are in one offer at most.
    pub fn free_fuel(&self, job: Job, fuel: &FuelSplit) -> Vec<FuelEntry> {
        let others = || self.in_flight.iter().filter(|(other, _)| **other != job);
        let is_taken =
            |it: &FuelEntry| others().any(|(_, offer)| offer.transfer.body.inputs.contains(&it.id));
        let is_held_back = |it: &FuelEntry| fuel.is_held_back(&it.id);
        let takes_all = job.may_use_held_back()
            && !fuel.working.iter().any(|it| is_held_back(it) && is_taken(it));
        let is_free = |it: &&FuelEntry| !is_taken(it) && (takes_all || !is_held_back(it));
        fuel.working.iter().filter(is_free).copied().collect()
    }

    /// Whether the fee for `Settle` is left if this job pays `fee`, and all others pay theirs.
    pub fn can_spare(&self, job: Job, fuel: &FuelSplit, fee: u64) -> bool {
        let others = self.in_flight.iter().filter(|(other, _)| **other != job);
        others.fold(fee, |sum, (_, offer)| sum.saturating_add(offer.transfer.body.fee))
            <= fuel.spare
    }

    /// Working fuel to pay `fee` with.
    pub fn draw(&self, job: Job, fuel: &FuelSplit, fee: u64) -> Option<Vec<FuelEntry>> {
        self.draw_with_change(job, fuel, fee, 0)
    }

    /// A job keeps its entries if it can, so that its new offer replaces its old one.
    pub fn draw_with_change(
        &self,
        job: Job,
        fuel: &FuelSplit,
        fee: u64,
        least_change: u64,
    ) -> Option<Vec<FuelEntry>> {
        if !self.can_spare(job, fuel, fee) {
            return None;
        }
        let (free, amount) = (self.free_fuel(job, fuel), fee.saturating_add(least_change));
        self.former_fuel(job, free.iter().copied(), amount).or_else(|| cover(free, amount))
    }

    pub fn former_fuel(
        &self,
        job: Job,
        among: impl Iterator<Item = FuelEntry>,
        amount: u64,
    ) -> Option<Vec<FuelEntry>> {
        let inputs = &self.in_flight(job)?.inputs;
        cover(among.filter(|it| inputs.contains(&it.id)), amount)
    }

    /// Sends the job's offer again, unless it was sent at this tip.
    pub fn repeat(&mut self, job: Job) {
        if let Some(offer) = self.in_flight.get_mut(&job)
            && !std::mem::replace(&mut offer.is_sent_at_tip, true)
        {
            self.outgoing.push(offer.transfer.clone());
        }
    }

    /// Repeats the job's offer and returns true, if it has one that bids at least `fee`.
    pub fn repeat_if_bidding(&mut self, job: Job, fee: u64) -> bool {
        let is_enough = self.in_flight(job).is_some_and(|body| body.fee >= fee);
        if is_enough {
            self.repeat(job);
        }
        is_enough
    }

    pub fn send(&mut self, job: Job, body: Body) {
        if self.in_flight(job) != Some(&body) {
            let closes = |key: &&SecretKey| {
                matches!(body.operation.as_deref(), Some(Operation::Close { by, .. }) if *by == key.public())
                    && key.public() != self.fuel_key.public()
            };
            let closer = self.closers.iter().find(closes);
            let transfer = body.sign([&self.fuel_key].into_iter().chain(closer));
            self.in_flight.insert(job, Offer { transfer, is_sent_at_tip: false });
        }
        self.repeat(job);
    }

    pub fn take_outgoing(&mut self) -> Vec<Transfer> {
        std::mem::take(&mut self.outgoing)
    }
}
