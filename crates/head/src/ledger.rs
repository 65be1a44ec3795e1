//! The member's side of the main ledger: final events, the lease, closing, and running the guard.

use std::cell::LazyCell;
use std::collections::VecDeque;
use std::sync::Arc;

use headwater_format::{Certificate, DepositId, HeadEvent, HeadView, Header, ViewQuery};
use headwater_guard::{Guard, Knowledge};
use headwater_store::{Horizon, Record, Summary};

use crate::{Effect, Member, Message};

/// A close that this member has not heard of is at most this old, which is far inside any window.
const LEASE_BLOCKS: u64 = 5;
/// Peers get this long, or a quarter of a block if less, to offer a higher certificate to close with.
const CLOSE_GRACE_US: u64 = 200_000;

/// How long after a final `Settle` clients wait for this member to obtain the final snapshot.
const SETTLE_PATIENCE_US: u64 = 10_000_000;

pub(crate) struct Follower {
    pub guard: Guard,
    pub is_guard_due: bool,
    pub view: Option<HeadView>,
    pub view_sent_us: u64,
    pub has_reserve: bool,
    pub approvable: Vec<DepositId>,
    /// Every final event up to this height is in `events`, or in the best certificate.
    pub final_height: u64,
    /// Each with the time it became known.
    events: VecDeque<(HeadEvent, u64)>,
    pub closing: Option<Closing>,
    /// The time and tip at which work that still waits was first noticed.
    stall_mark: Option<(u64, u64)>,
    postponed_to: u64,
    pub final_certificate: Option<Arc<Certificate>>,
    final_since_us: u64,
    /// State and history now stand at the final certificate.
    is_settled: bool,
}

#[derive(Clone, Copy)]
pub(crate) struct Closing {
    logged_at: u64,
    /// When the guard may close, until it has been told so.
    offer_at_us: Option<u64>,
}

impl Follower {
    pub fn new(guard: Guard, summary: &Summary) -> Self {
        Self {
            guard,
            is_guard_due: false,
            view: None,
            view_sent_us: 0,
            has_reserve: false,
            approvable: Vec::new(),
            final_height: summary.best.as_ref().map_or(0, |best| best.header.ledger_height),
            events: VecDeque::new(),
            closing: summary.closing.then_some(Closing { logged_at: 0, offer_at_us: None }),
            stall_mark: None,
            postponed_to: 0,
            final_certificate: None,
            final_since_us: 0,
            is_settled: false,
        }
    }

    pub fn is_leased(&self, now_us: u64) -> bool {
        self.view.as_ref().is_some_and(|view| {
            now_us.saturating_sub(self.view_sent_us)
                < view.block_ms.saturating_mul(LEASE_BLOCKS * 1000)
        })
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

    pub fn on_best(&mut self, header: &Header) {
        self.final_height = self.final_height.max(header.ledger_height);
        self.events.retain(|(event, _)| event.height > header.ledger_height);
        self.is_guard_due = true;
    }

    pub fn postpone(&mut self, blocks: u64) {
        self.postponed_to = self.tip().saturating_add(blocks);
    }

    fn tip(&self) -> u64 {
        self.view.as_ref().map_or(0, |view| view.tip.height)
    }
}

impl Member {
    pub fn view_query(&self) -> ViewQuery {
        ViewQuery {
            head: self.head,
            fuel: self.manifest.members[self.me].keys.fuel,
            events_after: self.ledger.final_height,
            known_final: self.ledger.view.as_ref().map(|view| view.last_final),
        }
    }

    pub(crate) fn on_view(&mut self, sent_us: u64, view: HeadView) {
        if view.ledger != self.manifest.ledger {
            self.warn(format!("the ledger is {}, not the one in the manifest", view.ledger));
        } else if sent_us >= self.ledger.view_sent_us {
            self.take_view(sent_us, view);
        }
        self.effects.push(Effect::Follow(self.view_query()));
    }

    fn take_view(&mut self, sent_us: u64, mut view: HeadView) {
        let now_us = self.now.mono_us;
        let ledger = &mut self.ledger;
        let events = std::mem::take(&mut view.events);
        if view.events_after <= ledger.final_height {
            let new = events.into_iter().filter(|event| event.height > ledger.final_height);
            ledger.events.extend(new.map(|event| (event, now_us)));
            ledger.final_height = ledger.final_height.max(view.events_through);
        }
        let entries = self.state.as_ref().map_or(0, |state| state.entry_count());
        ledger.approvable = ledger.guard.approvable(&view, entries);
        ledger.has_reserve = ledger.guard.has_reserve(&view);
        ledger.is_guard_due = true;
        if let Some(head) = &view.head {
            self.learn(Arc::new(head.certificate.clone()));
        }
        if self.ledger.final_certificate.is_none() {
            self.ledger.final_certificate = view.final_certificate().cloned().map(Arc::new);
            self.ledger.final_since_us = now_us;
        }
        let (is_broken, is_closed) = (view.final_erased, view.shows_close());
        (self.ledger.view, self.ledger.view_sent_us) = (Some(view), sent_us);
        if is_broken {
            self.halt("the main ledger erased a final block".to_owned());
            self.begin_close("the main ledger erased a final block");
        } else if is_closed {
            self.begin_close("the main ledger shows a close");
        } else if self.has_stalled_too_long() {
            self.begin_close("it has stalled for longer than the manifest allows");
        }
    }

    fn has_stalled_too_long(&mut self) -> bool {
        let (now_us, oldest_us) = (self.now.mono_us, self.oldest_work_us());
        let ledger = &mut self.ledger;
        ledger.stall_mark = oldest_us.map(|oldest_us| {
            let standing = ledger.stall_mark.filter(|&(marked_us, _)| oldest_us <= marked_us);
            standing.unwrap_or((now_us, ledger.tip()))
        });
        self.closes_in_blocks() == Some(0)
    }

    /// Until the present stall makes this member close.
    pub(crate) fn closes_in_blocks(&self) -> Option<u64> {
        let (ledger, limit) = (&self.ledger, self.manifest.terms.stall_limit_blocks);
        let (_, since) = ledger.stall_mark?;
        let by_height = (since + limit).max(ledger.postponed_to).saturating_sub(ledger.tip());
        // A burst of blocks is not a stall, so half as many block times must have passed too.
        let waited_ms = self.now.mono_us.saturating_sub(self.oldest_work_us()?) / 1000;
        let waited_blocks = waited_ms / ledger.view.as_ref()?.block_ms.max(1);
        Some(by_height.max((limit / 2).saturating_sub(waited_blocks)))
    }

    /// From here on this member signs and holds nothing. Returns the record's place in the log.
    pub(crate) fn begin_close(&mut self, why: &str) -> u64 {
        if let Some(closing) = self.ledger.closing {
            return closing.logged_at;
        }
        self.warn(format!("the head is closing, because {why}"));
        let logged_at = self.append(Record::Closing);
        let block_us =
            self.ledger.view.as_ref().map_or(0, |view| view.block_ms.saturating_mul(1000));
        let offer_at_us = Some(self.now.mono_us + CLOSE_GRACE_US.min(block_us / 4));
        self.ledger.closing = Some(Closing { logged_at, offer_at_us });
        // Each peer with a higher one replies with it.
        self.broadcast(Message::Certificates(self.votes.best.iter().cloned().collect()));
        logged_at
    }

    pub(crate) fn guard(&mut self) {
        if let Some(state) = &mut self.state {
            state.forget_pages_below(self.votes.certified);
        }
        // A close that was sent but not recorded would let this member hold again after a restart.
        // With a failed log it holds nothing anyway, and the money comes first.
        if let Some(Closing { logged_at, offer_at_us: Some(at_us) }) = self.ledger.closing
            && self.is_due(at_us)
            && (logged_at <= self.durable || self.log_failed)
        {
            self.ledger.closing = Some(Closing { logged_at, offer_at_us: None });
            self.ledger.is_guard_due = true;
        }
        let ledger = &mut self.ledger;
        let Some(view) = ledger.view.as_ref().filter(|_| ledger.is_guard_due) else { return };
        ledger.is_guard_due = false;
        let on_ledger = view.head.as_ref().map(|head| &head.certificate.header);
        // A head that closed in mid-round settles below the state, which must not go back until the
        // `Settle` is final. The guard checks each page against the ledger's header.
        let earlier = LazyCell::new(|| self.state.as_ref()?.earlier_pages(on_ledger?.number));
        let page = |index| match self.state.as_ref()? {
            state if Some(state.header()) == on_ledger => state.page(index),
            _ => earlier.as_ref()?.page(index),
        };
        let knows = Knowledge {
            best: self.votes.best.as_deref(),
            own: self.votes.best.as_deref(),
            publish: None,
            first: self.votes.first.as_deref(),
            approved: self.votes.approved.as_ref().map(|(it, list)| (it.as_ref(), list.as_slice())),
            closing: ledger.closing.is_some_and(|closing| closing.offer_at_us.is_none()),
            page: &page,
        };
        self.effects.extend(ledger.guard.offers(view, &knows).into_iter().map(Effect::Offer));
    }

    /// Brings state and history to the snapshot that the head finally settled on.
    pub(crate) fn settle(&mut self) {
        let (Some(last), Some(state)) = (&self.ledger.final_certificate, &self.state) else {
            return;
        };
        let number = last.number();
        if self.ledger.is_settled || self.recovery.is_final_state_lost {
            return;
        }
        if state.header().number > number {
            return self.reload(number);
        }
        // Outcomes are read from the log, so it must have caught up.
        let is_logged = self.durable == self.appended;
        if *state.header() == last.header && is_logged {
            self.ledger.is_settled = true;
            self.ledger.is_guard_due = true;
            self.note(format!("the head has settled on snapshot {number}"));
            self.reads.forget_values();
            self.mark_saved(number);
        }
    }

    /// A member that lost data may find nobody left to give it the final snapshot.
    pub(crate) fn has_waited_in_vain(&mut self) -> bool {
        self.ledger.final_certificate.is_some()
            && self.is_due(self.ledger.final_since_us + SETTLE_PATIENCE_US)
    }

    /// How far history may be shown to clients.
    pub(crate) fn horizon(&self) -> Horizon {
        let last = self.ledger.final_certificate.as_ref().map_or(u64::MAX, |it| it.number());
        Horizon { saved: self.votes.saved.min(last), settled: self.ledger.is_settled }
    }
}
