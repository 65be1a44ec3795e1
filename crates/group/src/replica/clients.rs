//! Any node takes any request: each goes to the node that can answer it, and its answer comes back.

use bytes::Bytes;
use headwater_format::Answer;
use headwater_head::{
    self as head, Failure, GroupNews, LinkId, Order, Reply, Request, Status, Ticket,
};
use headwater_mutants::mutant;

use super::Replica;
use crate::callers::Origin;
use crate::calls::{Calling, Route};
use crate::consensus::Seat;
use crate::health::Health;
use crate::interface::Body;

impl Replica {
    pub(super) fn on_request(&mut self, ticket: Ticket, request: Request) {
        let reply = match request {
            Request::Status => Reply::Status(Box::new(self.status())),
            Request::Certificate => Reply::Certificate(
                self.member.outlook().best.map(|best| Box::new((**best).clone())),
            ),
            request if request.is_order() => {
                return self.on_order(ticket, Order::given_at(self.now.mono_us, request));
            }
            request => return self.calls.request(ticket, request, &self.out),
        };
        self.out.pass_on(head::Effect::Reply { ticket, reply });
    }

    fn leader_route(&self) -> Option<Route> {
        let own = self.health().leads().map(|term| Route::Here { term });
        let mate = || {
            let (term, seat) = self.mates.leader()?;
            let link = self.mates.link(seat).filter(|_| !self.stage.is_leading())?;
            Some(Route::Mate { link, term })
        };
        let (leader, alone) =
            (own.or_else(mate), self.member.outlook().is_settled.then_some(Route::Alone));
        // A failed log lacks the last rounds, which a leader's may have.
        if self.has_log_failed { leader.or(alone) } else { alone.or(leader) }
    }

    pub(super) fn send_calls(&mut self) {
        if self.mates.is_retired() || self.member.outlook().has_given_up {
            self.calls.give_up();
        }
        let is_in_touch = |seat| self.mates.is_present(seat) && self.mates.has_spoken_lately(seat);
        self.calls.is_out_of_touch = !Seat::BOTH.into_iter().any(is_in_touch);
        while let Some(order) = self.calls.take_overdue_close(&mut self.out) {
            self.close_alone(order);
        }
        let route = self.leader_route();
        if route.is_some() {
            self.tell(head::GroupNews::HasLeader);
        }
        if let Some((route, calls)) = self.calls.send(route, &mut self.out) {
            for calling in calls {
                match route {
                    Route::Mate { link, term } => self.out.send(link, Body::Call { term, calling }),
                    Route::Here { .. } | Route::Alone => self.call_member(None, calling),
                }
            }
        }
        while let Some(read) = self.calls.take_leaderless_read(&mut self.out) {
            self.call_member(None, read);
        }
        while let Some(ticket) = self.calls.take_overdue_read(&mut self.out) {
            self.reply(None, ticket, self.stalled_read());
        }
    }

    /// Only a leader can tell whether a peer is at fault.
    fn stalled_read(&self) -> Reply {
        let Status { member, waiting_for, .. } = self.status();
        let waiting_for = if waiting_for.is_empty() { vec![member] } else { waiting_for };
        Reply::Failed(Failure::Stalled { waiting_for })
    }

    /// A leader's close needs a majority, and a follower's only its own disk.
    fn close_alone(&mut self, order: Calling) {
        if let Some(consensus) = self.consensus.as_mut().filter(|_| self.stage.is_leading()) {
            consensus.step_down(0, self.now.mono_us);
            self.note_deposed();
        }
        self.call_member(None, order);
    }

    pub(super) fn on_forwarded(&mut self, from: LinkId, term: u64, calling: Calling) {
        if self.health().leads() == Some(term) {
            self.call_member(Some(from), calling);
        }
    }

    fn call_member(&mut self, origin: Origin, calling: Calling) {
        if let Calling::Order(ticket, order) = &calling {
            if let Some(reply) = self.answer_for_group(order) {
                return self.reply(origin, *ticket, reply);
            }
            self.tell(GroupNews::PredateStays(self.nodes_that_predate_stays()));
        }
        let event = self.callers.admit(origin, calling);
        self.give_member(event);
    }

    /// Asks the other node whose history goes furthest back. One that is only as good as the
    /// answerer still helps if that has the history and cannot read it.
    pub(super) fn recall_if_unsure(&mut self) {
        if self.calls.recalls.has_unasked() {
            let own = (None, self.health());
            let mate = |seat| Some((Some(self.mates.link(seat)?), self.mates.health(seat)?));
            let nodes = || [own].into_iter().chain(Seat::BOTH.into_iter().filter_map(mate));
            let answerer = match self.leader_route() {
                Some(Route::Mate { link, .. }) => nodes().find(|it| it.0 == Some(link)),
                _ => None,
            };
            let (answerer, Health { history_from: from, .. }) = answerer.unwrap_or(own);
            // The two histories must leave nothing between them.
            let keeper = nodes()
                .filter(|(link, it)| *link != answerer && it.certified + 1 >= from)
                .min_by_key(|(_, it)| it.history_from)
                .filter(|_| !mutant("ask-one-history"));
            let unasked = self.calls.recalls.take_unasked(self.now.mono_us);
            for (ticket, request, bytes, is_gone) in unasked {
                let needs_more = is_gone || mutant("ask-only-a-longer-history");
                match keeper.filter(|(_, it)| it.history_from + u64::from(needs_more) <= from) {
                    Some((Some(link), _)) => {
                        self.out.send(link, Body::Recall { ticket, request, bytes })
                    }
                    Some((None, _)) => self.recall(None, ticket, request, bytes),
                    None => self.calls.recalls.end(ticket, None, &mut self.out),
                }
            }
        }
        self.calls.recalls.end_overdue(&mut self.out);
    }

    pub(super) fn recall(
        &mut self,
        origin: Origin,
        ticket: Ticket,
        request: Request,
        bytes: Option<Bytes>,
    ) {
        let ticket = self.callers.admit_recall(origin, ticket);
        self.tell(GroupNews::Recall { ticket, request, bytes });
        self.out.wake_by(0);
    }

    pub(super) fn on_member_answers(&mut self, answers: Vec<(Ticket, Answer)>) {
        let term = self.stage.term().unwrap_or(0);
        for (origin, answers) in self.callers.sort(answers) {
            match origin {
                Some(link) => self.out.send(link, Body::Answers { term, answers }),
                None => self.calls.on_answers(answers, &mut self.out),
            }
        }
    }

    pub(super) fn on_member_reply(&mut self, own: Ticket, reply: Reply) {
        match self.callers.take_recall(own) {
            Some((Some(link), ticket)) => {
                return self.out.send(link, Body::Recalled { ticket, reply });
            }
            Some((None, ticket)) => {
                return self.calls.recalls.end(ticket, Some(reply), &mut self.out);
            }
            None => {}
        }
        let reply = match reply {
            Reply::Failed(Failure::Stalled { .. }) if !self.stage.is_leading() => {
                self.stalled_read()
            }
            // A close, which only this node's disk has.
            Reply::Accepted if !self.stage.is_leading() && !self.member.outlook().is_settled => {
                Reply::AcceptedForNow
            }
            reply => reply,
        };
        if let Some((origin, ticket)) = self.callers.take(own) {
            self.reply(origin, ticket, reply);
        }
    }

    fn reply(&mut self, origin: Origin, ticket: Ticket, reply: Reply) {
        // The caller may read any node's status next, to see what its order has done.
        if reply == Reply::Accepted && self.stage.is_leading() && !mutant("tell-an-order-late") {
            self.send_status();
        }
        match origin {
            Some(link) => self.out.send(link, Body::Reply { ticket, reply }),
            None => self.calls.on_reply(ticket, reply, &mut self.out),
        }
    }
}
