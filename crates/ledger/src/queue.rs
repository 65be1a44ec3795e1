//! The transfers that wait for a block, by fee and then arrival.
//!
//! No two of them exclude each other. Otherwise dear transfers that can never all be paid for
//! would fill the queue, and stop every contest window for free.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use headwater_format::limits::MAX_UNCREDITED;
use headwater_format::{Certificate, DepositId, EntryId, HeadId, Operation, TransferId};

use crate::error::require;
use crate::state::State;
use crate::{Candidate, OfferError, Verified, Violation};

/// Something that only one queued transfer may use.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Place {
    Input(EntryId),
    Open(HeadId),
    Dispute(HeadId),
    /// A `Sync` that only raises the header.
    Raise(HeadId),
    Absorb(HeadId, DepositId),
    Recover(DepositId),
    Page(HeadId, u64),
}

/// The best bid sorts first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Rank {
    fee: Reverse<u64>,
    arrival: u64,
}

#[derive(Debug, Clone, Default)]
pub(crate) struct Queue {
    waiting: BTreeMap<Rank, Verified>,
    by_id: BTreeMap<TransferId, Rank>,
    by_place: BTreeMap<Place, Rank>,
    arrivals: u64,
    /// The highest valid bid refused or evicted for lack of room since the last block.
    pub crowded_out_fee: u64,
}

impl Queue {
    pub fn len(&self) -> usize {
        self.waiting.len()
    }

    pub fn contains(&self, id: &TransferId) -> bool {
        self.by_id.contains_key(id)
    }

    pub fn best_first(&self) -> impl Iterator<Item = &Verified> {
        self.waiting.values()
    }

    /// The transfers that `candidate` excludes, if it beats them. Losing here is not lack of room.
    pub fn displaced_by(
        &self,
        candidate: &Candidate,
        state: &State,
    ) -> Result<BTreeSet<Rank>, OfferError> {
        let rivals: BTreeSet<_> =
            places(candidate).filter_map(|place| self.by_place.get(&place).copied()).collect();
        let mut to_outbid = 0u64;
        for rival in rivals.iter().map(|rank| &self.waiting[rank].0) {
            if let Some(head) = rival.disputed_head() {
                // Or a liar could take the head's place, and then leave it empty.
                require(candidate.disputed_head() == Some(head), OfferError::InputInDispute)?;
                let (number, fee) = (resulting_number(rival, head, state), rival.fee());
                let challenger = (resulting_number(candidate, head, state), candidate.fee());
                require(challenger > (number, fee), OfferError::DisputeQueued { number, fee })?;
                if challenger.0 > number {
                    continue;
                }
            }
            to_outbid = to_outbid.saturating_add(rival.fee());
        }
        let least_fee = to_outbid.saturating_add(1);
        require(candidate.fee() >= least_fee, OfferError::Outbid { least_fee })?;
        require(self.has_room_to_absorb(candidate, &rivals), Violation::TooManyUncredited)?;
        Ok(rivals)
    }

    /// `verified` must be valid in the next block.
    pub fn insert(
        &mut self,
        verified: Verified,
        state: &State,
        capacity: usize,
    ) -> Result<(), OfferError> {
        let candidate = &verified.0;
        let rivals = self.displaced_by(candidate, state)?;
        if rivals.is_empty()
            && self.len() >= capacity
            && let Some(&worst) = self.waiting.keys().next_back()
        {
            let Reverse(worst_fee) = worst.fee;
            self.crowded_out_fee = self.crowded_out_fee.max(worst_fee.min(candidate.fee()));
            let least_fee = worst_fee.saturating_add(1);
            require(candidate.fee() >= least_fee, OfferError::QueueFull { least_fee })?;
            self.remove(worst);
        }
        rivals.into_iter().for_each(|rank| _ = self.remove(rank));
        self.arrivals += 1;
        let rank = Rank { fee: Reverse(candidate.fee()), arrival: self.arrivals };
        self.by_id.insert(candidate.id, rank);
        self.by_place.extend(places(candidate).map(|place| (place, rank)));
        self.waiting.insert(rank, verified);
        Ok(())
    }

    /// Removes and returns the transfers that `keep` turns down.
    pub fn extract_unless(&mut self, keep: impl Fn(&Candidate) -> bool) -> Vec<Verified> {
        let unwanted = self.waiting.iter().filter(|(_, verified)| !keep(&verified.0));
        let ranks: Vec<_> = unwanted.map(|(&rank, _)| rank).collect();
        ranks.into_iter().filter_map(|rank| self.remove(rank)).collect()
    }

    fn remove(&mut self, rank: Rank) -> Option<Verified> {
        let verified = self.waiting.remove(&rank)?;
        self.by_id.remove(&verified.0.id);
        places(&verified.0).for_each(|place| _ = self.by_place.remove(&place));
        Some(verified)
    }

    /// Absorptions beyond the uncredited limit exclude each other too.
    fn has_room_to_absorb(&self, candidate: &Candidate, rivals: &BTreeSet<Rank>) -> bool {
        let wanted = candidate.absorbs().count();
        let Some(head) = candidate.head().filter(|_| wanted > 0) else { return true };
        let [first, last] = [0, u8::MAX].map(|byte| Place::Absorb(head, TransferId([byte; 32])));
        let staying = self.by_place.range(first..=last).filter(|(_, rank)| !rivals.contains(rank));
        staying.count() + wanted <= MAX_UNCREDITED
    }
}

/// The snapshot that the ledger would hold after this dispute.
fn resulting_number(dispute: &Candidate, head: HeadId, state: &State) -> u64 {
    let on_ledger = state.heads.get(&head).map_or(0, |head| head.certificate.number());
    dispute.certificate().map_or(0, Certificate::number).max(on_ledger)
}

fn places(candidate: &Candidate) -> impl Iterator<Item = Place> + '_ {
    let head = candidate.head().unwrap_or_default();
    let effect = candidate.operation().and_then(|operation| match operation {
        Operation::Open { .. } => Some(Place::Open(head)),
        Operation::Deposit(_) => None,
        Operation::Sync { absorb, .. } => absorb.is_empty().then_some(Place::Raise(head)),
        Operation::Recover { deposit } => Some(Place::Recover(*deposit)),
        Operation::Close { .. } | Operation::Contest { .. } | Operation::Settle { .. } => {
            Some(Place::Dispute(head))
        }
        Operation::Fanout { page, .. } => Some(Place::Page(head, page.index)),
    });
    let inputs = candidate.transfer.body.inputs.iter().copied().map(Place::Input);
    inputs.chain(effect).chain(candidate.absorbs().map(move |id| Place::Absorb(head, id)))
}
