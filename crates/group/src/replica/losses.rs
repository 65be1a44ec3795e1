//! Which nodes have lost data. What was saved need be on only two of the three, so once two have,
//! the third's log vouches for nothing, though it is whole.

use headwater_head::{CloseHold, GroupLog, GroupNews, LinkId, NodeRole};
use headwater_mutants::mutant;
use headwater_store::{Record, Vouched};

use super::Replica;
use super::roles::Stage;
use crate::consensus::{Consensus, Seat};
use crate::health::Health;

impl Replica {
    pub(super) fn note_setback(&mut self, seat: Seat, health: &Health) {
        let Some(node) = self.mates.id(seat) else { return };
        let mut setbacks = self.log.setbacks();
        setbacks.on_health(node, self.mates.id(Seat::BOTH[1 - seat.index()]), health);
        self.log.set_setbacks(setbacks, self.now.mono_us);
    }

    /// A node that starts hears both others, so the second to lose its data sees the first.
    pub(super) fn count_losses(&mut self) {
        if matches!(self.role(), NodeRole::Leader | NodeRole::Follower) {
            return;
        }
        let mates = Seat::BOTH.map(|seat| self.mates.id(seat).zip(self.mates.health(seat)));
        let own = (self.mates.my_id(), self.health());
        let all = || mates.iter().flatten().chain([&own]);
        let lost = all().filter(|(node, health)| {
            health.close_hold == Some(CloseHold::Unvouched)
                || all().any(|(_, other)| other.set_back.contains(&Some(*node)))
        });
        // Only retiring frees a seat, and that node's data has gone with it.
        let is_free = |seat: &Seat| self.mates.id(*seat).is_none() && !mutant("count-no-free-seat");
        self.has_seen_two_lost |=
            lost.count() + Seat::BOTH.into_iter().filter(is_free).count() >= 2;
    }

    /// The doubt is in the log before the image that would end the follower's own.
    pub(super) fn doubt_own_log(&mut self, link: LinkId) {
        // Since it heard its peers, the two may have had a later term, and forgotten it.
        if let Stage::Leading { first_links, .. } = &self.stage
            && !first_links.contains(&Some(link))
            && !mutant("lead-on-after-two-losses")
        {
            self.consensus.iter_mut().for_each(|it| it.step_down(0, self.now.mono_us));
            return self.note_deposed();
        }
        if self.consensus.as_ref().is_some_and(Consensus::is_leader)
            && !self.member.outlook().has_heard_peers
            && self.log.content().facts().vouched != Vouched::NotByPeers
            && !mutant("let-one-node-vouch")
        {
            self.log.share(Record::Vouched(Vouched::NotYet), &mut self.out);
            self.tell(GroupNews::TwoLost);
        }
    }
}
