//! What the main ledger last showed: its final events, the lease, and how the head ended.
//!
//! Invariant: every final event up to `final_height` is in `events`, or in the best certificate.

use std::collections::VecDeque;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::limits::MAX_HEIGHT_LAG;
use headwater_format::{
    Certificate, EventKind, HeadEvent, HeadId, HeadView, Header, PublicKey, ViewQuery, pace_ms,
};
use headwater_lookout::{LEASE_BLOCKS, Lapse, Lookout, Sighting, Stamp};
use headwater_mutants::mutant;

use super::clock::{LedgerClock, Reckonings};
use crate::outbox::Outbox;
use crate::timing::SETTLE_PATIENCE_US;

/// The main ledger's newest block.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Tip {
    pub height: u64,
    pub block_us: u64,
}

pub(crate) struct LedgerView {
    lookout: Lookout,
    /// A lone node holds only what its watchtower could enforce, so its own offers may fail.
    leans_on_tower: bool,
    view: Option<HeadView>,
    clock: Reckonings,
    final_height: u64,
    /// Each with the time it became known.
    events: VecDeque<(HeadEvent, u64)>,
    /// What the head finally settled on, and since when that is known.
    settled: Option<(Arc<Certificate>, u64)>,
    /// As a mate sees it that gets through to the ledger, but cannot take over the lead.
    pub mates_tip: Option<Tip>,
}

impl LedgerView {
    pub fn new(least: Stamp, leans_on_tower: bool) -> Self {
        let (view, clock, final_height, events, settled) = Default::default();
        Self {
            lookout: Lookout::new(least),
            leans_on_tower,
            view,
            clock,
            final_height,
            events,
            settled,
            mates_tip: None,
        }
    }

    pub fn query(&self, head: HeadId, fuel: PublicKey) -> ViewQuery {
        ViewQuery {
            head,
            fuel,
            events_after: self.final_height,
            known_final: self.lookout.known_final(),
        }
    }

    /// Returns the view, unless it proves nothing.
    pub fn on_sighting(&mut self, mut sighting: Sighting, out: &Outbox) -> Option<&HeadView> {
        if mutant("lease-from-receipt") {
            (sighting.sent, sighting.offer_answered) = (out.now(), Some(out.now()));
        }
        self.lookout.take(&sighting).ok()?;
        self.clock.on_sighting(&sighting, out.now());
        let (mut view, now_us) = (sighting.view, out.now_us());
        let events = std::mem::take(&mut view.events);
        if view.events_after <= self.final_height {
            let new = events.into_iter().filter(|event| event.height > self.final_height);
            self.events.extend(new.map(|event| (event, now_us)));
            self.final_height = self.final_height.max(view.events_through);
        }
        if self.settled.is_none() {
            self.settled = view.final_certificate().map(|it| (Arc::new(it.clone()), now_us));
        }
        Some(self.view.insert(view))
    }

    /// As an earlier process has seen.
    pub fn on_settled(&mut self, last: Arc<Certificate>, now_us: u64) {
        self.settled = Some((last, now_us));
    }

    /// Drops the events that the best certificate has taken in.
    pub fn on_best(&mut self, header: &Header) {
        self.final_height = self.final_height.max(header.ledger_height);
        while self.events.pop_front_if(|(it, _)| it.height <= header.ledger_height).is_some() {}
    }

    pub fn view(&self) -> Option<&HeadView> {
        self.view.as_ref()
    }

    /// None until the ledger has said its time.
    pub fn clock(&self) -> Option<LedgerClock> {
        self.clock.latest()
    }

    pub fn tip(&self) -> u64 {
        self.view.as_ref().map_or(0, |view| view.tip.height)
    }

    pub fn block_us(&self) -> Option<u64> {
        self.view.as_ref().map(|view| view.block_ms.saturating_mul(1000))
    }

    /// Since the lease was last renewed.
    pub fn lag_ms(&self, out: &Outbox) -> u64 {
        self.lookout.lag_ms(out.now())
    }

    /// Whether the tip has moved lately enough to count blocks from.
    pub fn is_current(&self, out: &Outbox) -> bool {
        let lease_ms = |view: &HeadView| pace_ms(view.block_ms).saturating_mul(LEASE_BLOCKS);
        self.view.as_ref().is_some_and(|view| self.lag_ms(out) < lease_ms(view))
    }

    pub fn lease(&self, out: &Outbox) -> Result<(), Lapse> {
        match self.lookout.lease(out.now()) {
            Err(Lapse::NoOffers) if self.leans_on_tower => Ok(()),
            lease => lease,
        }
    }

    pub fn has_old_rules(&self, out: &Outbox) -> bool {
        self.lookout.has_old_rules(out.now())
    }

    pub fn do_offers_fail(&self, out: &Outbox) -> bool {
        self.lookout.do_offers_fail(out.now())
    }

    pub fn is_leased(&self, out: &Outbox) -> bool {
        self.lease(out).is_ok()
    }

    /// Whether it has a lease with no watchtower's help, which could not send its close.
    pub fn gets_through(&self, out: &Outbox) -> bool {
        self.lookout.lease(out.now()).is_ok()
    }

    /// By itself, or through another node of its group.
    pub fn can_send_close(&self, out: &Outbox) -> bool {
        self.gets_through(out) || self.mates_tip.is_some()
    }

    /// By which stalls and postponements are counted.
    pub fn groups_tip(&self) -> u64 {
        self.tip().max(self.mates_tip.map_or(0, |it| it.height))
    }

    pub fn groups_block_us(&self) -> Option<u64> {
        self.block_us().or(self.mates_tip.map(|it| it.block_us))
    }

    /// The view, if it is known to be recent and no final event is missing. Offers may still fail.
    pub fn fresh_view(&self, out: &Outbox) -> Option<&HeadView> {
        let is_recent = matches!(self.lookout.lease(out.now()), Ok(()) | Err(Lapse::NoOffers));
        self.view().filter(|view| is_recent && view.last_final.height <= self.final_height)
    }

    /// The final ones that the best certificate lacks.
    pub fn events(&self) -> impl Iterator<Item = &HeadEvent> {
        self.events.iter().map(|(event, _)| event)
    }

    pub fn is_finality_broken(&self) -> bool {
        self.lookout.is_finality_broken()
    }

    /// The highest header number in a final block.
    pub fn final_number(&self) -> u64 {
        self.view.as_ref().map_or(0, |view| view.final_number)
    }

    pub fn final_height(&self) -> u64 {
        self.final_height
    }

    pub fn has_event_above(&self, height: u64) -> bool {
        self.events.back().is_some_and(|(event, _)| event.height > height)
    }

    /// Since when an event above `height` has been known.
    pub fn event_above_since_us(&self, height: u64) -> Option<u64> {
        let first = self.events.partition_point(|(event, _)| event.height <= height);
        self.events.get(first).map(|(_, since_us)| *since_us)
    }

    /// Whether a seal would now take an event in against a peer's will, as none at `height` could.
    pub fn can_force_event(&self, height: u64) -> bool {
        let forced_at = self.events.front().map(|(event, _)| event.height + MAX_HEIGHT_LAG);
        forced_at.is_some_and(|at| height < at && at <= self.final_height)
    }

    /// How many are final, as far as the events show that the best certificate lacks.
    pub fn withdrawals_paid(&self) -> u64 {
        let count = |(event, _): &(HeadEvent, u64)| match event.kind {
            EventKind::WithdrawalsPaid { count } => Some(count),
            _ => None,
        };
        self.events.iter().rev().find_map(count).unwrap_or(0)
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

    /// When to stop waiting for peers' history. That is sooner, so that the last answers can say
    /// what is gone.
    pub fn history_ends_at_us(&self) -> Option<u64> {
        self.give_up_at_us().map(|at_us| at_us - SETTLE_PATIENCE_US / 2)
    }

    pub fn check_invariants(&self) {
        assert!(!self.has_event_above(self.final_height), "only final events are kept");
    }
}
