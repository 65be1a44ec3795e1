//! Holds back what a deposed leader must not do, until a majority has confirmed its term.
//!
//! A seal needs no sync, so nothing else would keep a deposed leader from giving a restarted peer a
//! second version of a round. A read needs none either, and would show a state that is outdated.
//! So would a refusal that rests on the state.

use std::collections::VecDeque;

use headwater_format::{Answer, Invalid, Refusal};
use headwater_head::{Event, LinkId, Ticket};
use headwater_mutants::mutant;

use crate::consensus::Consensus;

#[derive(Default)]
pub(crate) struct Gate {
    /// Each with the confirmation that it waits for, and those rise.
    held: VecDeque<(u64, Event)>,
    /// The links whose `LinkUp` is held. All that they bring waits behind it.
    links: Vec<LinkId>,
    refusals: VecDeque<(u64, (Ticket, Answer))>,
}

impl Gate {
    /// Returns the event if the member may have it now.
    pub fn pass(&mut self, event: Event, consensus: &mut Consensus) -> Option<Event> {
        let confirmation = match &event {
            Event::LinkUp { link, .. } if !mutant("greet-unconfirmed") => {
                self.links.push(*link);
                consensus.confirm()
            }
            Event::Message { link, .. } | Event::LinkDown { link } if self.links.contains(link) => {
                let ups = self.held.iter().enumerate();
                let mut own = ups.filter(|(_, (_, held))| link_of(held) == Some(*link));
                let (place, &(confirmation, _)) = own.next_back().expect("its `LinkUp` is held");
                self.held.insert(place + 1, (confirmation, event));
                return None;
            }
            Event::Request { request, .. } if request.is_read() && !mutant("read-unconfirmed") => {
                consensus.confirm()
            }
            // One that changes nothing here needs no commit, and a later leader may know better.
            Event::Order { order, .. }
                if order.request.is_proposal() && !mutant("order-unconfirmed") =>
            {
                consensus.confirm()
            }
            _ => return Some(event),
        };
        self.held.push_back((confirmation, event));
        None
    }

    /// For links that were made under a manifest which no longer holds.
    pub fn drop_links(&mut self) {
        self.held.retain(|(_, event)| link_of(event).is_none());
        self.links.clear();
    }

    /// The requests that the member has not been given.
    pub fn held_requests(&self) -> impl Iterator<Item = Ticket> {
        self.held.iter().filter_map(|(_, event)| match event {
            Event::Request { ticket, .. } | Event::Order { ticket, .. } => Some(*ticket),
            _ => None,
        })
    }

    pub fn drop_order(&mut self, own: Ticket) {
        self.held.retain(|(_, it)| !matches!(it, Event::Order { ticket, .. } if *ticket == own));
    }

    /// Takes out the answers that must wait.
    pub fn hold_refusals(
        &mut self,
        answers: &mut Vec<(Ticket, Answer)>,
        consensus: &mut Consensus,
    ) {
        let must_wait = |(_, answer): &mut (Ticket, Answer)| match answer {
            Answer::Refused(why @ Refusal::Invalid(_)) => {
                rests_on_state(*why) && !mutant("refuse-unconfirmed")
            }
            _ => false,
        };
        self.refusals.extend(answers.extract_if(.., must_wait).map(|it| (consensus.confirm(), it)));
    }

    pub fn release_refusals(&mut self, consensus: &Consensus) -> Vec<(Ticket, Answer)> {
        let next = || self.refusals.pop_front_if(|(wanted, _)| *wanted <= consensus.confirmed());
        std::iter::from_fn(next).map(|(_, refusal)| refusal).collect()
    }

    pub fn release(&mut self, consensus: &Consensus) -> Vec<Event> {
        let is_confirmed = |(wanted, _): &mut (u64, Event)| *wanted <= consensus.confirmed();
        let released = std::iter::from_fn(|| self.held.pop_front_if(is_confirmed));
        let events: Vec<_> = released.map(|(_, event)| event).collect();
        self.links.retain(|link| !events.iter().any(|event| link_of(event) == Some(*link)));
        events
    }
}

/// A `Rekey` changes which witnesses are good.
pub(crate) fn rests_on_state(why: Refusal) -> bool {
    why.can_retry()
        || (why == Refusal::Invalid(Invalid::BadWitness) && !mutant("witnesses-need-no-state"))
}

fn link_of(event: &Event) -> Option<LinkId> {
    match event {
        Event::LinkUp { link, .. } | Event::Message { link, .. } | Event::LinkDown { link } => {
            Some(*link)
        }
        _ => None,
    }
}
