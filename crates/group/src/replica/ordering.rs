//! What a group's node does with an operator's order, before its member sees it.

use headwater_head::{self as head, Failure, Order, Reply, Request, Ticket, Void};
use headwater_mutants::mutant;

use super::Replica;
use super::roles::Stage;
use crate::callers::NOBODY;
use crate::consensus::Seat;
use crate::handover::best;

const POSTPONED_ALONE: &str = "this node has no leader, so the order binds only itself, and only \
    until it has one or restarts: give it again then, or now at another node";

impl Replica {
    pub(super) fn on_order(&mut self, ticket: Ticket, order: Order) {
        let Request::Retire { node } = &order.request else {
            return self.calls.order(ticket, order, &self.out);
        };
        match self.member.admit(self.now, &order) {
            Ok(()) => self.retire(ticket, node.clone()),
            Err(it) => self.out.pass_on(head::Effect::Reply { ticket, reply: Reply::Failed(it) }),
        }
    }

    pub(super) fn on_abandoned(&mut self, ticket: Ticket) {
        if mutant("send-an-abandoned-order") {
            return;
        }
        self.calls.on_abandoned(ticket, &mut self.out);
        if let (Some(own), Stage::Leading { gate, .. }) =
            (self.callers.take_back(ticket), &mut self.stage)
        {
            gate.drop_order(own);
        }
    }

    /// None if the order is the member's to answer.
    pub(super) fn answer_for_group(&mut self, order: &Order) -> Option<Reply> {
        let done = match (&order.request, &self.stage) {
            // No later order can have undone a close, and an exit must not wait for a steady leader.
            (request, _) if request.is_close() => return None,
            // It cannot know which orders earlier leaders have answered since.
            (_, Stage::Leading { since_us, .. })
                if order.given_us < *since_us && !mutant("obey-an-earlier-terms-order") =>
            {
                Err(Failure::Void(Void::NewLeader))
            }
            (Request::HandOver, Stage::Leading { .. }) => self.hand_over_on(order),
            (_, Stage::Leading { .. }) => return None,
            (Request::Postpone { .. }, Stage::Following) => self.postpone_alone(order),
            (_, Stage::Following) => Err(Failure::Group("the group has no leader".into())),
        };
        Some(done.map_or_else(Reply::Failed, |()| Reply::Accepted))
    }

    /// This node comes last, as a leader's restart costs an election.
    pub(super) fn nodes_that_predate_stays(&self) -> Vec<String> {
        let mate = |seat| self.mates.name(seat).zip(self.mates.health(seat));
        let mates =
            Seat::BOTH.into_iter().filter_map(mate).filter(|_| !mutant("ask-no-mates-release"));
        let all = mates.chain([(self.mates.me(), self.health())]);
        all.filter(|it| it.1.predates_stays).map(|it| it.0.to_owned()).collect()
    }

    fn hand_over_on(&mut self, order: &Order) -> Result<(), Failure> {
        self.member.admit(self.now, order)?;
        let is_sound = |_, trouble: Option<_>| trouble.is_none();
        let heir = self.consensus.as_ref().and_then(|it| best(it, &self.mates, is_sound));
        let heir = heir.ok_or_else(|| Failure::Group("no follower is ready to lead".into()))?;
        self.hand_over(heir, "its operator asked for it");
        Ok(())
    }

    fn postpone_alone(&mut self, order: &Order) -> Result<(), Failure> {
        self.member.admit(self.now, order)?;
        self.give_member(head::Event::Order { ticket: NOBODY, order: order.clone() });
        Err(Failure::Group(POSTPONED_ALONE.into()))
    }
}
