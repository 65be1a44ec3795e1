//! What the main ledger last showed: its final events, the lease, and how the head ended.
//!
//! Invariant: every final event up to `final_height` is in `events`, or in the best certificate.

use std::collections::VecDeque;
use std::sync::Arc;

use headwater_format::{Certificate, HeadEvent, HeadView, Header, ViewQuery};
use headwater_mutants::mutant;

use crate::config::Identity;
use crate::outbox::Outbox;

/// A close that this member has not heard of is at most this old, which is far inside any window.
const LEASE_BLOCKS: u64 = 5;
/// How long after a final `Settle` clients wait for this member to obtain the final snapshot.
const SETTLE_PATIENCE_US: u64 = 10_000_000;

#[derive(Default)]
pub(crate) struct LedgerView {
    view: Option<HeadView>,
    /// When the query was sent that `view` answers.
    sent_us: u64,
    final_height: u64,
    /// Each with the time it became known.
    events: VecDeque<(HeadEvent, u64)>,
    /// What the head finally settled on, and since when that is known.
    settled: Option<(Arc<Certificate>, u64)>,
}

impl LedgerView {
    pub fn query(&self, identity: &Identity) -> ViewQuery {
        ViewQuery {
            head: identity.head,
            fuel: identity.manifest.members[identity.me].keys.fuel,
            events_after: self.final_height,
            known_final: self.view.as_ref().map(|view| view.last_final),
        }
    }

    /// Returns the view, unless a later query has been answered already.
    pub fn on_view(&mut self, sent_us: u64, mut view: HeadView, now_us: u64) -> Option<&HeadView> {
        if sent_us < self.sent_us {
            return None;
        }
        let events = std::mem::take(&mut view.events);
        if view.events_after <= self.final_height {
            let new = events.into_iter().filter(|event| event.height > self.final_height);
            self.events.extend(new.map(|event| (event, now_us)));
            self.final_height = self.final_height.max(view.events_through);
        }
        if self.settled.is_none() {
            self.settled = view.final_certificate().map(|it| (Arc::new(it.clone()), now_us));
        }
        self.sent_us = if mutant("lease-from-receipt") { now_us } else { sent_us };
        Some(self.view.insert(view))
    }

    /// Drops the events that the best certificate has taken in.
    pub fn on_best(&mut self, header: &Header) {
        self.final_height = self.final_height.max(header.ledger_height);
        while self.events.pop_front_if(|(it, _)| it.height <= header.ledger_height).is_some() {}
    }

    pub fn view(&self) -> Option<&HeadView> {
        self.view.as_ref()
    }

    pub fn tip(&self) -> u64 {
        self.view.as_ref().map_or(0, |view| view.tip.height)
    }

    pub fn block_us(&self) -> Option<u64> {
        self.view.as_ref().map(|view| view.block_ms.saturating_mul(1000))
    }

    /// Since the newest query that the ledger answered was sent.
    pub fn lag_us(&self, out: &Outbox) -> u64 {
        out.now_us().saturating_sub(self.sent_us)
    }

    pub fn is_leased(&self, out: &Outbox) -> bool {
        self.block_us().is_some_and(|it| self.lag_us(out) < it.saturating_mul(LEASE_BLOCKS))
    }

    pub fn final_height(&self) -> u64 {
        self.final_height
    }

    pub fn has_event_above(&self, height: u64) -> bool {
        self.events.back().is_some_and(|(event, _)| event.height > height)
    }

    pub fn oldest_event_us(&self) -> Option<u64> {
        self.events.front().map(|(_, since_us)| *since_us)
    }

    /// None while this member cannot be sure that it knows them all.
    pub fn events_between(&self, after: u64, through: u64) -> Option<Vec<HeadEvent>> {
        let events = self.events.iter().map(|(event, _)| event);
        let wanted = events.filter(|event| after < event.height && event.height <= through);
        (through == after || through <= self.final_height).then(|| wanted.cloned().collect())
    }

    pub fn final_certificate(&self) -> Option<&Arc<Certificate>> {
        self.settled.as_ref().map(|(certificate, _)| certificate)
    }

    /// The last snapshot that there will ever be, as far as is known.
    pub fn last_snapshot(&self) -> u64 {
        self.final_certificate().map_or(u64::MAX, |certificate| certificate.number())
    }

    /// When to stop waiting for the final snapshot: a member that lost data may find nobody left
    /// to give it.
    pub fn give_up_at_us(&self) -> Option<u64> {
        self.settled.as_ref().map(|(_, since_us)| since_us + SETTLE_PATIENCE_US)
    }

    pub fn check_invariants(&self) {
        assert!(!self.has_event_above(self.final_height), "only final events are kept");
    }
}
