//! The replica's side of a [pair](crate::pair): when a leader forms and ends one, and whom it shuts out.

use headwater_mutants::mutant;

use super::Replica;
use crate::Notice;
use crate::consensus::{Consensus, Seat};
use crate::pair::{NodeId, Pair, Step};
use crate::timing::{AWAY_US, HUNG_DISK_US};

#[derive(Default)]
pub(super) struct Pairing {
    away_since_us: Option<u64>,
    /// An entry that only the third has yet to sync, and since when.
    lacked: Option<(u64, u64)>,
    /// The term and index of the last entry in which this node changed the pair.
    changed_at: (u64, u64),
}

impl Replica {
    /// The pair that binds this node. Retiring one of the two ends it, as it cannot end itself.
    pub(super) fn pair(&self) -> Option<Pair> {
        let (own, floor) = (self.standing(), self.consensus.as_ref().and_then(Consensus::floor));
        let retired = || self.mates.roster().retired().iter().map(|name| NodeId::of(name));
        let pair = floor.map_or(own.pair, |floor| floor.pair(own));
        pair.filter(|pair| !retired().any(|node| pair.nodes.contains(&node)))
    }

    pub(super) fn shuts_out(&self, seat: Seat) -> bool {
        let both = self.pair().zip(self.mates.id(seat));
        both.is_some_and(|(pair, other)| pair.shuts_out(self.mates.my_id(), other))
    }

    /// Takes the next step, in an entry that must be proposed next.
    pub(super) fn tend_pair(&mut self) {
        let leader = self.consensus.as_ref().filter(|it| it.may_propose());
        let Some((leader, committed)) = leader.zip(leader.and_then(Consensus::committed)) else {
            (self.pairing.away_since_us, self.pairing.lacked) = (None, None);
            return;
        };
        // Only a follower that has this log is sure to be in no other pair.
        let followers =
            Seat::BOTH.into_iter().filter_map(|it| Some((leader.acknowledged(it)?, it)));
        let Some((acknowledged, partner)) = followers.max() else { return };
        let third = Seat::BOTH[1 - partner.index()];
        let is_missed = !self.mates.is_present(third)
            && leader.acknowledged(third).is_none()
            && self.mates.health(partner).is_some_and(|health| !health.has_both_mates);
        let since_us = &mut self.pairing.away_since_us;
        *since_us = is_missed.then(|| since_us.unwrap_or(self.now.mono_us));
        let has_been_missed = since_us.is_some_and(|at_us| self.out.is_due(at_us + AWAY_US));

        // A node that only lags can still greet one that starts, so it must say that it cannot.
        let is_hung = self.mates.health(third).is_some_and(|it| it.is_disk_hung)
            && !mutant("count-on-a-hung-disk");
        let (at_both, at_third) =
            (acknowledged.min(leader.persisted()), leader.acknowledged(third));
        let mut lacked = self.pairing.lacked.into_iter().chain([(at_both, self.now.mono_us)]);
        self.pairing.lacked = lacked.find(|(index, _)| at_third < Some(*index));
        // If all three are slow, one may be a sync behind, and have another before it.
        let patience_us = HUNG_DISK_US + 2 * self.out.sync_us();
        let has_been_hung = is_hung
            && self.pairing.lacked.is_some_and(|(_, at_us)| self.out.is_due(at_us + patience_us));

        let (now, logged) = (self.pair(), self.log.standing().pair);
        let is_away =
            if now.is_some() { is_missed || is_hung } else { has_been_missed || has_been_hung };
        let is_committed = (leader.term(), committed) >= self.pairing.changed_at;
        let two = self.mates.id(partner).map(|partner| [self.mates.my_id(), partner]);
        let next = Pair::next(now, is_committed, is_away, two);
        if next == logged {
            return;
        }
        self.pairing.changed_at = (leader.term(), leader.position().index + 1);
        self.log.propose_pair(next);
        let name = self.mates.name(third).map(str::to_owned);
        match next.map(|pair| pair.step) {
            Some(Step::Forming) => self.turn_away(third),
            Some(Step::Formed) => name.into_iter().for_each(|it| self.out.notify(Notice::Out(it))),
            Some(Step::Ending) => {}
            None => name.into_iter().for_each(|it| self.out.notify(Notice::In(it))),
        }
    }
}
