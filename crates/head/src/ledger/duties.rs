//! Runs the guard, which needs nothing but the ledger's view and the best certificate.
//!
//! Invariant: the guard is told to close only once that decision is on disk, or cannot get there.

use std::sync::Arc;

use headwater_format::{
    Certificate, Changing, DepositId, HeadView, PublicKey, SecretKey, decode, encode,
};
use headwater_guard::{Guard, Knowledge};
use headwater_mutants::mutant;
use headwater_step::LogPosition;
use headwater_store::{Record, Summary};

use super::view::LedgerView;
use crate::config::NodeKeys;
use crate::interface::Effect;
use crate::notice::CloseReason;
use crate::outbox::Outbox;

use crate::timing::CLOSE_GRACE_US;

enum Close {
    No,
    Decided { logged_at: LogPosition, offer_at_us: u64 },
    Offered,
}

pub(crate) struct Duties {
    guard: Guard,
    close: Close,
    reason: Option<CloseReason>,
    has_logged_alarm: bool,
    has_reserve: bool,
    /// The edition of an announced manifest for whose fee it has no reserve.
    too_dear: Option<u32>,
    /// That of the member's seat, while the guard still pays from the one before.
    next_fuel_key: Option<SecretKey>,
    approvable: Vec<DepositId>,
}

impl Duties {
    pub fn new(guard: Guard, was_closing: bool, facts: &Summary) -> Self {
        let close = if was_closing { Close::Offered } else { Close::No };
        let reason = logged_reason(facts).filter(|_| was_closing);
        Self {
            guard,
            close,
            reason,
            has_logged_alarm: false,
            has_reserve: false,
            too_dear: None,
            next_fuel_key: None,
            approvable: Vec::new(),
        }
    }

    pub fn guard(&self) -> &Guard {
        &self.guard
    }

    pub fn guard_mut(&mut self) -> &mut Guard {
        &mut self.guard
    }

    pub fn on_view(&mut self, view: &HeadView, entries: u64) {
        self.approvable = self.guard.approvable(view, entries);
        self.has_reserve = self.guard.has_reserve(view);
        self.too_dear = self.guard.too_dear(view).filter(|_| !mutant("sign-at-any-fee"));
    }

    /// Without the fuel to see a dispute through, a member must sign no header of that edition.
    pub fn has_reserve(&self, edition: u32) -> bool {
        self.has_reserve && self.too_dear != Some(edition)
    }

    pub fn fuel_key(&self) -> PublicKey {
        self.guard.fuel_key()
    }

    pub fn reseat(&mut self, keys: NodeKeys) {
        self.guard.add_key(keys.head);
        self.guard.await_joiners(false);
        self.next_fuel_key = Some(keys.fuel).filter(|it| it.public() != self.fuel_key());
    }

    /// Until the turn is final a dispute may cost the old fee, for which only the old key is known to
    /// have a reserve. But that key may be going because it was stolen, so it is kept only while it can pay.
    pub fn change_fuel_key_if_due(&mut self, best: &Certificate, ledger: &LedgerView) -> bool {
        let Some(next) = &self.next_fuel_key else { return false };
        let header = &best.header;
        let is_turning =
            header.turns_to().is_some() || header.changing() == Some(Changing::Retiring);
        let can_pay = ledger.view().is_none_or(|view| match view.shows_close() {
            true => self.guard.exit_fuel(view, Some(best)).is_enough(),
            false => self.has_reserve(header.edition_after()),
        });
        let can_pay = can_pay || mutant("keep-a-drained-fuel-key");
        if is_turning && can_pay && !mutant("drop-the-old-fuel-key") {
            return false;
        }
        self.guard.set_fuel_key(next.clone());
        self.next_fuel_key = None;
        true
    }

    pub fn needs_fuel(&self, view: &HeadView) -> bool {
        self.guard.needs_fuel(view)
    }

    /// What the fuel key must get before the guard can close and settle.
    pub fn exit_fuel_lacking(&self, view: &HeadView, best: Option<&Arc<Certificate>>) -> u64 {
        let fuel = self.guard.exit_fuel(view, best.map(Arc::as_ref));
        fuel.needs.saturating_sub(fuel.has)
    }

    /// The deposits to propose.
    pub fn approvable(&self) -> &[DepositId] {
        &self.approvable
    }

    pub fn decide_to_close(&mut self, why: CloseReason, ledger: &LedgerView, out: &mut Outbox) {
        // A follower has its leader's reason in the log already. Any other is logged, even
        // `OnLedger`, to replace that of a close which was taken back.
        if why != CloseReason::Group {
            self.reason = Some(why);
            out.append(Record::CloseReason(encode(&why)));
        }
        let offer_at_us = out.now_us() + CLOSE_GRACE_US.min(ledger.block_us().unwrap_or(0) / 4);
        self.close = Close::Decided { logged_at: out.append(Record::Closing), offer_at_us };
    }

    /// The close must wait, but no later process may sign either.
    pub fn hold_alarm(&mut self, why: CloseReason, out: &mut Outbox) {
        if !std::mem::replace(&mut self.has_logged_alarm, true) {
            out.append(Record::CloseReason(encode(&why)));
        }
    }

    pub fn held_alarm(facts: &Summary) -> Option<CloseReason> {
        let is_alarm = |why: &_| matches!(why, CloseReason::FinalityBroken | CloseReason::Rival);
        logged_reason(facts).filter(|why| is_alarm(why) && !facts.closing)
    }

    pub fn on_group_closed(&mut self, facts: &Summary) {
        self.reason = logged_reason(facts).or(self.reason);
    }

    pub fn take_back_close(&mut self) {
        (self.close, self.reason) = (Close::No, None);
    }

    /// Why this member decided to close, unless it only followed another's close.
    pub fn own_reason(&self) -> Option<CloseReason> {
        self.reason.filter(|why| *why != CloseReason::OnLedger)
    }

    /// Offers the ledger whatever is due. `knows.closing` is decided here.
    pub fn run(&mut self, ledger: &LedgerView, knows: Knowledge, out: &mut Outbox) {
        // A close that was sent but not recorded would let this member hold again after a restart.
        // With a failed or hung disk it holds nothing anyway, and the money comes first.
        if let Close::Decided { logged_at, offer_at_us } = self.close
            && out.reached_or_wake(offer_at_us)
            && (out.is_durable(logged_at) || out.cannot_write())
        {
            self.close = Close::Offered;
        }
        let Some(view) = ledger.view() else { return };
        let knows = Knowledge { closing: matches!(self.close, Close::Offered), ..knows };
        self.guard.offers(view, &knows).into_iter().for_each(|it| out.push(Effect::Offer(it)));
    }
}

/// None in an earlier release's log.
fn logged_reason(facts: &Summary) -> Option<CloseReason> {
    decode(facts.close_reason.as_ref()?).ok()
}
