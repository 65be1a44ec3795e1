//! What nodes do for each other so that the member can leave with no leader: they share their best
//! certificate and any decision to close, and two of them close a head that has [long had none](crate::leaderless).

use headwater_head::{CloseHold, GroupLog, GroupNews, NodeRole, NodeTrouble};
use headwater_mutants::mutant;

use super::Replica;
use super::roles::Stage;
use crate::consensus::Seat;
use crate::health::Health;
use crate::interface::Body;
use crate::timing::HUNG_DISK_US;

impl Replica {
    /// A node that gets no entries must still be able to contest. In a close, so must one that has
    /// the certificate only from its log, and takes it for one that a liar showed late.
    pub(super) fn share_certificate(&mut self, seat: Seat, theirs: Health) {
        let outlook = self.member.outlook();
        if let Some(own) = outlook.own.filter(|it| Some(it.rank()) > theirs.best).cloned()
            && (theirs.is_adrift || outlook.is_closing)
            && !mutant("share-no-certificate")
        {
            self.mates.send(seat, Body::Certificate(own), &mut self.out);
        }
    }

    /// A node that has decided with no leader may have no path to the main ledger.
    pub(super) fn close_with_mate(&mut self, theirs: Health) {
        let best = self.member.outlook().best.map(|it| it.rank());
        let why = theirs.closes_because.filter(|_| !mutant("keep-a-close-to-oneself"));
        if let Some(why) = why.filter(|_| theirs.best <= best) {
            self.tell(GroupNews::MateCloses(why));
        }
    }

    /// A sound follower takes over from a leader that lacks the ledger. Any other mate can still
    /// count the blocks for it, and send its close.
    pub(super) fn borrow_mates_tip(&mut self) {
        let healths = || Seat::BOTH.into_iter().filter_map(|seat| self.mates.health(seat));
        let takes_part = |it: Health| it.role == NodeRole::Follower && !it.is_disk_hung;
        // With no such follower it makes way instead.
        let stays = self.stage.is_leading()
            && healths().any(takes_part)
            && !mutant("take-any-untroubled-mate-for-an-heir");
        let is_out = |it: &Health| it.is_disk_hung && it.role != NodeRole::Follower;
        let is_no_heir = |it: &Health| it.trouble.is_some() || (stays && is_out(it));
        let tips = healths().filter(is_no_heir).filter_map(|it| it.tip);
        let is_needed =
            !self.member.outlook().gets_through && !mutant("count-only-the-leaders-lease");
        self.tell(GroupNews::MatesTip(tips.max_by_key(|it| it.height).filter(|_| is_needed)));
    }

    /// Followers whose disks hang keep a leader in office, and let it commit nothing. If one has stood
    /// by its term since it decided, no other leader had saved or postponed anything by then.
    pub(super) fn close_if_long_uncommitted(&mut self) {
        let (Stage::Leading { proposed_close, .. }, Some(consensus)) =
            (&mut self.stage, &mut self.consensus)
        else {
            return;
        };
        if !self.log.proposes_close() || self.log.content().facts().closing {
            return;
        }
        let now_us = self.now.mono_us;
        let (at_us, asked) = *proposed_close.get_or_insert_with(|| (now_us, consensus.confirm()));
        if asked <= consensus.confirmed()
            && self.out.is_due(at_us + HUNG_DISK_US)
            && !mutant("wait-for-hung-followers")
        {
            self.log.close_uncommitted(&mut self.out);
            consensus.step_down(0, now_us);
            self.note_deposed();
        }
    }

    /// With no blocks it counts no stall, and followers whose disks hang cannot take over. They can
    /// count once it is gone, and it could commit nothing anyway.
    pub(super) fn step_down_if_blind(&mut self) {
        let healths = || Seat::BOTH.into_iter().filter_map(|seat| self.mates.health(seat));
        if self.stage.is_leading()
            && healths().next().is_some()
            && healths().all(|it| it.is_disk_hung)
            && self.member.outlook().trouble == Some(NodeTrouble::NoLedger)
            && !mutant("lead-blind-with-hung-followers")
        {
            self.consensus.iter_mut().for_each(|it| it.step_down(0, self.now.mono_us));
            self.note_deposed();
        }
    }

    /// One that has won a term, and cannot commit its first entry, does not count.
    fn knows_of_leader(&self) -> bool {
        let is_unled = self.consensus.as_ref().is_some_and(|it| match it.leader() {
            Some(seat) => self.mates.health(seat).is_some_and(|it| it.role != NodeRole::Leader),
            None => it.is_leader(),
        });
        let own = (self.role(), self.standing().term);
        let unled = Some(own.1).filter(|_| is_unled && !mutant("count-a-winner-as-leader"));
        let healths = Seat::BOTH.into_iter().filter_map(|seat| self.mates.health(seat));
        healths.map(|it| (it.role, it.term)).chain([own]).any(|(role, term)| {
            role == NodeRole::Leader || (role == NodeRole::Follower && Some(term) != unled)
        })
    }

    /// Call it before this poll's calls are sent, and so perhaps turned away.
    pub(super) fn close_if_long_leaderless(&mut self) {
        let healths = || Seat::BOTH.into_iter().filter_map(|seat| self.mates.health(seat));
        if self.knows_of_leader() || self.mates.is_retired() || self.member.outlook().is_closing {
            return self.leaderless.end();
        }
        if self.calls.has_transfers()
            || !self.log.content().facts().pending.is_empty()
            || healths().any(|it| it.waited.is_some())
        {
            self.leaderless.begin();
        }
        let mate = self.fellow_waiter();
        let could_close = |it: Health| it.has_heard_peers && self.member.outlook().has_heard_peers;
        let has_mate = mate.is_some_and(could_close) || mutant("close-with-no-mate");
        self.leaderless.count(has_mate, self.member.outlook().tip, self.now.mono_us);
        mate.and_then(|it| it.waited).into_iter().for_each(|it| self.leaderless.keep_for_mate(it));
        let best = self.member.outlook().best.map(|it| it.rank());
        let has_best = best >= mate.and_then(|it| it.best);
        let is_held = self.mates_close_hold().is_some() && !mutant("close-against-a-mate");
        let is_due = self.blocks_until_leaderless_close() == Some(0);
        if is_due && has_best && !is_held && !mutant("never-close-without-a-leader") {
            self.member.close_without_leader(self.now);
        }
    }

    /// The linked node that has waited longest for a leader.
    fn fellow_waiter(&self) -> Option<Health> {
        let healths = Seat::BOTH.into_iter().filter_map(|seat| self.mates.health(seat));
        let waiters = healths.filter(|it| it.waited.is_some());
        waiters.max_by_key(|it| (it.close_hold.is_none(), it.waited.map(|it| it.time_us)))
    }

    pub(super) fn blocks_until_leaderless_close(&self) -> Option<u64> {
        let theirs_us = self.fellow_waiter().and_then(|it| Some(it.waited?.time_us));
        let theirs_us = theirs_us.or(mutant("close-with-no-mate").then_some(u64::MAX))?;
        self.leaderless.blocks_left(theirs_us, self.member.outlook().tip?)
    }

    /// A third node that has not heard the peers holds nothing back. Its postponement does.
    pub(super) fn mates_close_hold(&self) -> Option<CloseHold> {
        let holds = Seat::BOTH.into_iter().filter_map(|seat| self.mates.health(seat)?.close_hold);
        let postponed = holds.into_iter().find(|it| *it == CloseHold::Postponed);
        postponed.or(self.fellow_waiter()?.close_hold)
    }
}
