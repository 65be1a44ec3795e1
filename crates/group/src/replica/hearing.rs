//! Which nodes may close by themselves: those that have heard every peer since they started.
//!
//! Whatever was saved since then was in the memory of two nodes. So of any two such processes, one
//! has the newest saved certificate, whatever became of any disk, and a close takes two.
//!
//! A node that has not heard the peers inherits that once its certificate is no older than what
//! was saved before it started. It learns that from both mates together, from a leader that has heard
//! every peer since they were linked, or from a partner without which nothing can have been saved.

use headwater_format::Rank;
use headwater_head::{GroupLog, GroupNews, Outlook};
use headwater_mutants::mutant;

use super::Replica;
use crate::consensus::Seat;
use crate::health::Health;
use crate::pair::NodeId;

impl Replica {
    /// Of the certificate that it would close with. Its member may have yet to run what its log has.
    pub(super) fn best_rank(&self, outlook: &Outlook) -> Option<Rank> {
        let logged = self.log.content().facts().best.as_ref().filter(|_| !outlook.is_closing);
        outlook.own.into_iter().chain(logged).map(|it| it.rank()).max()
    }

    /// That mate, if no other node can have a saved certificate from before it started that this
    /// one lacks.
    pub(super) fn vouches_for(&self, seat: Seat, all_heard_us: Option<u64>) -> Option<NodeId> {
        let has_heard_since = all_heard_us > Some(self.mates.linked_since_us(seat)?)
            || (self.stage.is_leading() && mutant("hear-through-an-old-leader"));
        self.mates.id(seat).filter(|&mate| has_heard_since || self.sure_partner == Some(mate))
    }

    pub(super) fn share_hearing(&mut self) {
        let outlook = self.member.outlook();
        let (me, best, has_heard) =
            (self.mates.my_id(), self.best_rank(&outlook), outlook.has_heard_peers);
        // A mate that has yet to learn of a change of members has heard the former ones.
        let is_witness =
            |it: &Health| it.has_heard_peers && it.seating == outlook.seating && it.best <= best;
        let witnesses = Seat::BOTH.map(|seat| self.mates.health(seat).filter(is_witness));

        let pair = self.pair().filter(|_| has_heard);
        self.sure_partner = Seat::BOTH.into_iter().find_map(|seat| {
            let mate = self.mates.id(seat)?;
            let is_sure = self.sure_partner == Some(mate)
                || witnesses[seat.index()].is_some()
                || mutant("inherit-from-any-partner");
            (is_sure && pair?.vouches(me, mate)).then_some(mate)
        });

        let is_vouched = witnesses
            .iter()
            .flatten()
            .any(|it| it.vouches_for.contains(&Some(me)) || mutant("inherit-from-one-mate"));
        let inherits = is_vouched || witnesses.iter().all(Option::is_some);
        // Until it has started, its mates may be of a group that has gone on with other nodes.
        let inherits = (inherits && self.consensus.is_some()) || mutant("count-a-start-as-heard");
        if inherits && !has_heard && !self.is_fenced() {
            self.leaderless.inherit(witnesses.iter().flatten().map(|it| it.waited));
            self.tell(GroupNews::PeersHeard);
        }
        let is_there =
            |seat: Seat| witnesses[seat.index()].is_some() && self.mates.has_spoken_lately(seat);
        let is_ignored = self.mates.leader().is_none() && mutant("no-witness-without-a-leader");
        self.tell(GroupNews::HasWitness(Seat::BOTH.into_iter().any(is_there) && !is_ignored));
    }
}
