//! The transfers that wait for a block, by fee and then arrival.
//!
//! A full queue stops contest windows, so filling it must cost what it bids: transfers that exclude
//! each other never both compete for room, and none can be taken back without paying for it.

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
    DisputeInput(EntryId),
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

#[derive(Debug, Clone)]
struct Waiting {
    verified: Verified,
    firm_rank: Rank,
}

#[derive(Debug, Clone, Default)]
pub(crate) struct Queue {
    waiting: BTreeMap<Rank, Waiting>,
    /// The order of eviction, by [`firm_fee`].
    by_firm_fee: BTreeMap<Rank, Rank>,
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
        self.waiting.values().map(|waiting| &waiting.verified)
    }

    /// Whether a dispute has outbid `candidate` for one of its inputs.
    pub fn is_suspended(&self, candidate: &Candidate) -> bool {
        candidate.disputed_head().is_none()
            && self.holders(inputs(candidate).map(Place::DisputeInput)).next().is_some()
    }

    /// The transfers that `candidate` replaces, if it beats them. Losing here is not lack of room.
    pub fn displaced_by(
        &self,
        candidate: &Candidate,
        state: &State,
    ) -> Result<BTreeSet<Rank>, OfferError> {
        // Or a liar could take a head's place, and then leave it empty.
        require(!self.is_suspended(candidate), OfferError::InputInDispute)?;
        let rivals: BTreeSet<_> = self.holders(places(candidate)).collect();
        let mut to_outbid = rivals.clone();
        if let Some(head) = candidate.disputed_head() {
            for rank in &rivals {
                let rival = &self.waiting[rank].verified.0;
                require(rival.disputed_head() == Some(head), OfferError::InputInDispute)?;
                let (number, fee) = (resulting_number(rival, head, state), rival.fee());
                let challenger = (resulting_number(candidate, head, state), candidate.fee());
                require(challenger > (number, fee), OfferError::DisputeQueued { number, fee })?;
                to_outbid.retain(|_| challenger.0 == number);
            }
            // These stay, suspended. If they left, a higher number would then cancel them unpaid.
            to_outbid.extend(self.holders(inputs(candidate).map(Place::Input)));
        }
        let least_fee = to_outbid.iter().fold(1u64, |sum, rank| sum.saturating_add(rank.fee.0));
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
            && let Some((&Rank { fee: Reverse(firm_fee), .. }, &weakest)) =
                self.by_firm_fee.last_key_value()
        {
            self.crowded_out_fee = self.crowded_out_fee.max(firm_fee.min(candidate.fee()));
            let least_fee = firm_fee.saturating_add(1);
            require(candidate.fee() >= least_fee, OfferError::QueueFull { least_fee })?;
            self.remove(weakest);
        }
        rivals.into_iter().for_each(|rank| _ = self.remove(rank));
        self.arrivals += 1;
        let rank = Rank { fee: Reverse(candidate.fee()), arrival: self.arrivals };
        let firm_rank = Rank { fee: Reverse(firm_fee(candidate, state)), ..rank };
        self.by_id.insert(candidate.id, rank);
        self.by_firm_fee.insert(firm_rank, rank);
        self.by_place.extend(places(candidate).map(|place| (place, rank)));
        self.waiting.insert(rank, Waiting { verified, firm_rank });
        Ok(())
    }

    /// Removes and returns the transfers that `keep` turns down.
    pub fn extract_unless(&mut self, keep: impl Fn(&Candidate) -> bool) -> Vec<Verified> {
        let unwanted = self.waiting.iter().filter(|(_, waiting)| !keep(&waiting.verified.0));
        let ranks: Vec<_> = unwanted.map(|(&rank, _)| rank).collect();
        ranks.into_iter().filter_map(|rank| self.remove(rank)).collect()
    }

    fn remove(&mut self, rank: Rank) -> Option<Verified> {
        let Waiting { verified, firm_rank } = self.waiting.remove(&rank)?;
        self.by_id.remove(&verified.0.id);
        self.by_firm_fee.remove(&firm_rank);
        places(&verified.0).for_each(|place| _ = self.by_place.remove(&place));
        Some(verified)
    }

    fn holders(&self, places: impl Iterator<Item = Place>) -> impl Iterator<Item = Rank> {
        places.filter_map(|place| self.by_place.get(&place).copied())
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

/// The part of a bid that cannot be taken back. A higher number replaces a dispute at any fee that
/// its head allows, so the rest of a dispute's bid must not keep others out of the queue.
fn firm_fee(candidate: &Candidate, state: &State) -> u64 {
    let head = candidate.disputed_head().and_then(|head| state.heads.get(&head));
    head.map_or(candidate.fee(), |head| head.manifest.terms.dispute_fee)
}

fn inputs(candidate: &Candidate) -> impl Iterator<Item = EntryId> + '_ {
    candidate.transfer.body.inputs.iter().copied()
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
    let place =
        if candidate.disputed_head().is_some() { Place::DisputeInput } else { Place::Input };
    let inputs = inputs(candidate).map(place);
    inputs.chain(effect).chain(candidate.absorbs().map(move |id| Place::Absorb(head, id)))
}
