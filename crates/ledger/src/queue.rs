//! The transfers that wait for a block, by fee and then arrival.
//!
//! A head's one dispute and one stay take no room here, so nothing keeps them out. The other bids do, and filling
//! the queue should cost what it bids: transfers with a common input never both take room, and none
//! is taken back without being paid for. Those with a common effect both stay, or one could
//! displace the other and then be replaced itself. Mining sees that they cannot fill it for free.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::limits::MAX_UNCREDITED;
use headwater_format::{
    Certificate, DepositId, EntryId, HeadId, LifeId, Operation, PublicKey, TransferId,
};
use headwater_mutants::mutant;

use crate::error::require;
use crate::state::State;
use crate::{Candidate, OfferError, Rules, Verified, Violation};

/// Something that only one queued transfer may use.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
enum Place {
    Input(EntryId),
    DisputeInput(EntryId),
    Dispute(LifeId),
    /// This and the rest are places only before [`Rules::V3`].
    Open(HeadId),
    /// A `Sync` that only raises the header.
    Raise(HeadId),
    Absorb(HeadId, DepositId),
    Recover(DepositId),
    Page(HeadId, u64),
    /// Apart from the life's other dispute, so that a low bid here keeps no `Settle` out.
    Stay(LifeId),
}

/// The best bid sorts first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct Rank {
    #[borsh(serialize_with = "write_fee", deserialize_with = "read_fee")]
    fee: Reverse<u64>,
    arrival: u64,
}

fn write_fee(fee: &Reverse<u64>, writer: &mut impl io::Write) -> io::Result<()> {
    fee.0.serialize(writer)
}

fn read_fee(reader: &mut impl io::Read) -> io::Result<Reverse<u64>> {
    u64::deserialize_reader(reader).map(Reverse)
}

#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
struct Waiting {
    verified: Verified,
    /// None if it takes no room.
    eviction_rank: Option<Rank>,
    tag: Option<PublicKey>,
    /// The one whose place it has, if it is a dispute.
    #[borsh(skip)]
    life: Option<LifeId>,
}

#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
#[borsh(init = index)]
pub(crate) struct Queue {
    waiting: BTreeMap<Rank, Waiting>,
    /// The transfers that take room, by [`eviction_fee`]. The last is evicted first.
    evictable: BTreeMap<Rank, Rank>,
    by_id: BTreeMap<TransferId, Rank>,
    by_place: BTreeMap<Place, Rank>,
    /// Deposits, by their tags.
    #[borsh(skip)]
    by_tag: BTreeSet<(PublicKey, Rank)>,
    arrivals: u64,
    turned_away_fee: u64,
}

impl Queue {
    fn index(&mut self) {
        for (place, rank) in &self.by_place {
            if let (Place::Dispute(life) | Place::Stay(life), Some(it)) =
                (place, self.waiting.get_mut(rank))
            {
                it.life = Some(*life);
            }
        }
        let tags = self.waiting.iter().filter_map(|(rank, it)| it.tag.zip(Some(*rank)));
        self.by_tag = tags.collect();
    }

    pub fn tagged(&self, tag: PublicKey) -> impl Iterator<Item = &Candidate> {
        let [first, last] = [0, u64::MAX].map(|it| (tag, Rank { fee: Reverse(!it), arrival: it }));
        self.by_tag.range(first..=last).map(|(_, rank)| self.get(*rank))
    }

    pub fn len(&self) -> usize {
        self.waiting.len()
    }

    pub fn contains(&self, id: &TransferId) -> bool {
        self.by_id.contains_key(id)
    }

    pub fn ranks(&self) -> impl Iterator<Item = Rank> {
        self.waiting.keys().copied()
    }

    pub fn get(&self, rank: Rank) -> &Candidate {
        &self.waiting[&rank].verified.0
    }

    pub fn dispute_of(&self, life: LifeId) -> Option<Rank> {
        self.by_place.get(&Place::Dispute(life)).copied()
    }

    /// The bid that gets the turn of `rank`, and the one whose room it takes if that is among those
    /// `chosen`. They differ only where a life has both a stay and a `Settle` waiting.
    ///
    /// The stay goes in if its fee buys room, or is the `Settle`'s. Otherwise that does, as nobody
    /// need wait for a stay. So does one with a later header, which would beat any other `Settle`.
    pub fn at_turn_of(
        &self,
        rank: Rank,
        chosen: &BTreeSet<Rank>,
        state: &State,
    ) -> Option<(Rank, Option<Rank>)> {
        let both =
            |life| Some((life, *self.by_place.get(&Place::Stay(life))?, self.dispute_of(life)?));
        let Some((life, stay, settle)) = self.waiting[&rank].life.and_then(both) else {
            return Some((rank, None));
        };
        let snapshot = |rank| resulting_snapshot(self.get(rank), life, state);
        let is_later = snapshot(settle) > snapshot(stay) && !mutant("stay-outranks-a-later-header");
        if is_later || mutant("settle-outranks-a-stay") {
            return (rank == settle).then_some((settle, None));
        }
        if chosen.contains(&stay) || (rank == settle && mutant("stay-keeps-a-settle-out")) {
            return None;
        }
        Some(if stay.fee == rank.fee { (stay, Some(settle)) } else { (settle, None) })
    }

    /// The highest valid bid refused or evicted for lack of room since it was last taken.
    pub fn turned_away_fee(&self) -> u64 {
        self.turned_away_fee
    }

    pub fn take_turned_away_fee(&mut self) -> u64 {
        std::mem::take(&mut self.turned_away_fee)
    }

    /// The disputes that have outbid `candidate`, if it is none itself, for one of its inputs.
    pub fn suspenders(&self, candidate: &Candidate) -> impl Iterator<Item = Rank> {
        let inputs = inputs(candidate).filter(|_| !candidate.is_dispute());
        self.holders(inputs.map(Place::DisputeInput))
    }

    pub fn suspended_by(&self, dispute: &Candidate) -> impl Iterator<Item = Rank> {
        self.holders(inputs(dispute).map(Place::Input))
    }

    /// Frees the room of the disputes that were queued under [`Rules::V1`].
    pub fn exempt_disputes(&mut self) {
        for waiting in self.waiting.values_mut() {
            let is_dispute = waiting.verified.0.is_dispute();
            if let Some(rank) = waiting.eviction_rank.take_if(|_| is_dispute) {
                self.evictable.remove(&rank);
            }
        }
    }

    /// The transfers that `candidate` replaces, if it beats them. Losing here is not lack of room.
    pub fn displaced_by(
        &self,
        candidate: &Candidate,
        state: &State,
        rules: Rules,
    ) -> Result<BTreeSet<Rank>, OfferError> {
        // Or a liar could take a head's place, and then leave it empty.
        require(self.suspenders(candidate).next().is_none(), OfferError::InputInDispute)?;
        let life = disputed_life(candidate, state);
        let rivals: BTreeSet<_> = self.holders(places(candidate, life, rules)).collect();
        let mut to_outbid = rivals.clone();
        if let Some(life) = life {
            for &rank in &rivals {
                let rival = self.get(rank);
                require(self.waiting[&rank].life == Some(life), OfferError::InputInDispute)?;
                let kind = |it| (resulting_snapshot(it, life, state), it.stay().is_some());
                let [(new, new_fee), (old, fee)] =
                    [candidate, rival].map(|it| (kind(it), it.fee()));
                let queued = OfferError::DisputeQueued { number: old.0.number, fee };
                // Only a later header may lower the bid, or a stay could take a `Settle` back.
                require((new, new_fee) > (old, fee) && (new.0 > old.0 || new_fee >= fee), queued)?;
                to_outbid.retain(|it| new.0 == old.0 && (new == old || *it != rank));
            }
            // These stay, suspended. If they left, a higher number would then cancel them unpaid.
            to_outbid.extend(self.suspended_by(candidate));
        }
        let least_fee = to_outbid.iter().fold(1u64, |sum, rank| sum.saturating_add(rank.fee.0));
        let outbids = to_outbid.is_empty() || candidate.fee() >= least_fee;
        require(outbids, OfferError::Outbid { least_fee })?;
        let has_room = rules >= Rules::V3 || self.has_room_to_absorb(candidate, &rivals);
        require(has_room, Violation::TooManyUncredited)?;
        Ok(rivals)
    }

    /// `verified` must be valid in the next block.
    pub fn insert(
        &mut self,
        verified: Verified,
        state: &State,
        capacity: usize,
        rules: Rules,
    ) -> Result<(), OfferError> {
        let candidate = &verified.0;
        let rivals = self.displaced_by(candidate, state, rules)?;
        let eviction_fee = eviction_fee(candidate, state, rules);
        if eviction_fee.is_some()
            && rivals.is_empty()
            && self.evictable.len() >= capacity
            && let Some((&Rank { fee: Reverse(weakest_fee), .. }, &weakest)) =
                self.evictable.last_key_value()
        {
            self.turned_away_fee = self.turned_away_fee.max(weakest_fee.min(candidate.fee()));
            let least_fee = weakest_fee.saturating_add(1);
            require(candidate.fee() >= least_fee, OfferError::QueueFull { least_fee })?;
            self.remove(weakest);
        }
        rivals.into_iter().for_each(|rank| _ = self.remove(rank));
        self.arrivals += 1;
        let rank = Rank { fee: Reverse(candidate.fee()), arrival: self.arrivals };
        let eviction_rank = eviction_fee.map(|fee| Rank { fee: Reverse(fee), ..rank });
        self.by_id.insert(candidate.id, rank);
        let tag = state.tag_of(candidate.id, &candidate.transfer);
        self.by_tag.extend(tag.zip(Some(rank)));
        self.evictable.extend(eviction_rank.zip(Some(rank)));
        let life = disputed_life(candidate, state);
        self.by_place.extend(places(candidate, life, rules).map(|place| (place, rank)));
        self.waiting.insert(rank, Waiting { verified, eviction_rank, tag, life });
        Ok(())
    }

    /// Removes and returns the transfers that `keep` turns down.
    pub fn extract_unless(&mut self, keep: impl Fn(&Candidate) -> bool) -> Vec<Verified> {
        let unwanted = self.waiting.iter().filter(|(_, waiting)| !keep(&waiting.verified.0));
        let ranks: Vec<_> = unwanted.map(|(&rank, _)| rank).collect();
        ranks.into_iter().filter_map(|rank| self.remove(rank)).collect()
    }

    fn remove(&mut self, rank: Rank) -> Option<Verified> {
        let Waiting { verified, eviction_rank, tag, life } = self.waiting.remove(&rank)?;
        self.by_id.remove(&verified.0.id);
        if let Some(tag) = tag {
            self.by_tag.remove(&(tag, rank));
        }
        if let Some(rank) = eviction_rank {
            self.evictable.remove(&rank);
        }
        // It may have been queued under older rules, which gave it more places.
        places(&verified.0, life, Rules::V1).for_each(|place| _ = self.by_place.remove(&place));
        Some(verified)
    }

    fn holders(&self, places: impl Iterator<Item = Place>) -> impl Iterator<Item = Rank> {
        places.filter_map(|place| self.by_place.get(&place).copied())
    }

    /// Absorptions beyond the uncredited limit exclude each other too.
    fn has_room_to_absorb(&self, candidate: &Candidate, rivals: &BTreeSet<Rank>) -> bool {
        let wanted = candidate.absorbs().count();
        let Some(head) = candidate.named().filter(|_| wanted > 0) else { return true };
        let [first, last] = [0, u8::MAX].map(|byte| Place::Absorb(head, TransferId([byte; 32])));
        let staying = self.by_place.range(first..=last).filter(|(_, rank)| !rivals.contains(rank));
        staying.count() + wanted <= MAX_UNCREDITED
    }
}

fn disputed_life(candidate: &Candidate, state: &State) -> Option<LifeId> {
    state.life_of(candidate).filter(|_| candidate.is_dispute())
}

/// The snapshot that the ledger would hold of that life after this dispute.
fn resulting_snapshot(dispute: &Candidate, life: LifeId, state: &State) -> headwater_format::Rank {
    let on_ledger = state.heads.get(&life).map(|head| head.certificate.rank());
    dispute.certificate().map(Certificate::rank).max(on_ledger).unwrap_or_default()
}

/// The fee with which a transfer holds its room in a full queue, or None if it takes no room.
fn eviction_fee(candidate: &Candidate, state: &State, rules: Rules) -> Option<u64> {
    match (disputed_life(candidate, state), rules) {
        (None, _) => Some(candidate.fee()),
        (Some(head), Rules::V1) => Some(state.heads[&head].manifest.terms.dispute_fee),
        (Some(_), _) => None,
    }
}

/// A revocation's key entry is a common effect, and no common input.
fn inputs(candidate: &Candidate) -> impl Iterator<Item = EntryId> + '_ {
    candidate.transfer.body.money_inputs().iter().copied()
}

fn places(
    candidate: &Candidate,
    disputed: Option<LifeId>,
    rules: Rules,
) -> impl Iterator<Item = Place> + '_ {
    let head = disputed.or(candidate.named()).unwrap_or_default();
    let effect = candidate.operation().and_then(|operation| match operation {
        Operation::Open { .. } => Some(Place::Open(head)),
        Operation::Deposit(_)
        | Operation::Amend { .. }
        | Operation::Payout { .. }
        | Operation::Rekey(_)
        | Operation::Link(_) => None,
        Operation::Sync { absorb, .. } => absorb.is_empty().then_some(Place::Raise(head)),
        Operation::Recover { deposit } => Some(Place::Recover(*deposit)),
        Operation::Close { .. } | Operation::Contest { .. } | Operation::Settle { .. } => {
            Some(Place::Dispute(head))
        }
        Operation::Stay(_) => Some(Place::Stay(head)),
        Operation::Fanout { page, .. } => Some(Place::Page(head, page.index)),
    });
    let place = if candidate.is_dispute() { Place::DisputeInput } else { Place::Input };
    let inputs = inputs(candidate).map(place);
    let effects =
        effect.into_iter().chain(candidate.absorbs().map(move |id| Place::Absorb(head, id)));
    inputs.chain(
        effects.filter(move |it| {
            rules < Rules::V3 || matches!(it, Place::Dispute(_) | Place::Stay(_))
        }),
    )
}
