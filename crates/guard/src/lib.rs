//! A member's duties on the main ledger, with no I/O and no clock.
//!
//! Ledger work is derived, not remembered: at every tip, [`Guard::offers`] works out from the
//! ledger's state and the best certificate which transactions should exist. A rollback is just
//! another tip, and a restart loses nothing. The little that a guard does remember only keeps its
//! offers from competing with each other.

mod bidding;
mod desk;
mod dispute;
mod fanout;
mod fuel;
mod funding;
mod tower;
mod upkeep;

use headwater_format::{
    BlockRef, Certificate, DepositId, Hash, HeadId, HeadView, Manifest, Page, Phase, SecretKey,
    Transfer,
};

use crate::bidding::{Market, Rota, Waits};
use crate::desk::Desk;
use crate::fanout::Fanout;
use crate::fuel::Purse;
use crate::funding::Funding;

pub use crate::fuel::{RESERVE_DISPUTES, fuel_plan, pay_for, reserve_amount};
pub use crate::tower::{Unwanted, supersedes};

/// What the guard's owner knows about the head.
#[derive(Clone, Copy)]
pub struct Knowledge<'a> {
    /// The highest certificate on disk.
    pub best: Option<&'a Certificate>,
    /// Certificate 0, to open the head again if its opening is erased. While `best` is number 0,
    /// that will do.
    pub first: Option<&'a Certificate>,
    /// The newest certificate whose approved list is known, and that list.
    pub approved: Option<(&'a Certificate, &'a [DepositId])>,
    /// The owner wants the head closed, or has seen a close.
    pub closing: bool,
    /// A page of the header that the ledger settled on, if at hand.
    pub page: &'a dyn Fn(u64) -> Option<Page>,
}

impl<'a> Knowledge<'a> {
    /// All that a watchtower or an exit kit knows.
    pub fn of_certificate(best: Option<&'a Certificate>, closing: bool) -> Self {
        Self { best, first: None, approved: None, closing, page: &|_| None }
    }
}

pub struct Guard {
    manifest: Manifest,
    head: HeadId,
    /// None for a watchtower, which leaves routine work to the members.
    rota: Option<Rota>,
    desk: Desk,
    waits: Waits,
    funding: Funding,
    fanout: Fanout,
    considered: Option<Occasion>,
}

/// All that can change the offers. A busy head certifies hundreds of snapshots a second, and
/// nearly all of them leave this as it was.
#[derive(PartialEq, Eq)]
struct Occasion {
    tip: BlockRef,
    closing: bool,
    has_first: bool,
    /// The best certificate's number, while a dispute needs it.
    disputed: Option<u64>,
    /// Its deposits credited and withdrawals made.
    funding: Option<(u64, u64)>,
    approved: Option<(Hash, u64)>,
}

impl Occasion {
    fn new(view: &HeadView, knows: &Knowledge) -> Self {
        let best = knows.best.map(|best| &best.header);
        let approving = knows.approved.map(|(certificate, _)| &certificate.header.deposits);
        let in_dispute = knows.closing || view.shows_close();
        Self {
            tip: view.tip,
            closing: knows.closing,
            has_first: knows.first.is_some(),
            disputed: best.filter(|best| in_dispute || best.last).map(|best| best.number),
            funding: best.map(|best| (best.deposits.count, best.withdrawals.count)),
            approved: approving.map(|deposits| (deposits.approved, deposits.count)),
        }
    }
}

/// What every duty looks at.
struct Scene<'a> {
    manifest: &'a Manifest,
    head: HeadId,
    view: &'a HeadView,
    knows: &'a Knowledge<'a>,
    market: Market,
    purse: Purse,
}

impl Guard {
    /// `closer` is the member's head or funds key. A watchtower has none, and so cannot close.
    pub fn new(manifest: Manifest, fuel: SecretKey, closer: Option<SecretKey>) -> Self {
        let seat = closer.as_ref().and_then(|key| manifest.member_closing_with(&key.public()));
        Self {
            head: manifest.head_id(),
            rota: seat.map(|seat| Rota::new(seat, manifest.members.len())),
            manifest,
            desk: Desk::new(fuel, closer),
            waits: Waits::default(),
            funding: Funding::default(),
            fanout: Fanout::default(),
            considered: None,
        }
    }

    /// The transactions to send to the ledger now, the most pressing first.
    ///
    /// A new tip gives all that is still missing, as the ledger may have dropped it. Further calls
    /// at the same tip give only what is new or better.
    pub fn offers(&mut self, view: &HeadView, knows: &Knowledge) -> Vec<Transfer> {
        let occasion = Occasion::new(view, knows);
        if self.considered.as_ref() == Some(&occasion) || view.ledger != self.manifest.ledger {
            return Vec::new();
        }
        let terms = &self.manifest.terms;
        let (market, purse) = (Market::new(view, terms), Purse::new(view, terms));
        let scene = Scene { manifest: &self.manifest, head: self.head, view, knows, market, purse };
        let is_new_tip = self.considered.replace(occasion).is_none_or(|last| last.tip != view.tip);
        let (desk, waits) = (&mut self.desk, &mut self.waits);
        if is_new_tip {
            desk.begin_tip(&scene.purse);
            waits.begin_tip(&scene.market);
            self.funding.begin_tip();
        }

        dispute::offer(&scene, desk);
        if !knows.closing && !view.shows_close() {
            upkeep::offer(&scene, desk, waits);
        }
        if let Some(rota) = self.rota {
            match &view.head {
                None => funding::offer_open(&scene, desk, waits),
                Some(head) if head.phase == Phase::Open => {
                    self.funding.offer_sync(&scene, head, rota, desk, waits);
                }
                Some(_) => {}
            }
            if is_new_tip {
                funding::offer_refunds(&scene, rota, desk, waits);
                self.fanout.offer(&scene, rota, desk);
            }
        }
        desk.take_outgoing()
    }

    /// Whether enough final fuel is set aside to see a dispute through. Without it, a member must
    /// sign no snapshot.
    pub fn has_reserve(&self, view: &HeadView) -> bool {
        Purse::new(view, &self.manifest.terms).has_reserve()
    }

    /// Whether the reserve waits for the operator's money, and not just for blocks.
    pub fn needs_fuel(&self, view: &HeadView) -> bool {
        Purse::new(view, &self.manifest.terms).needs_more(&self.manifest.terms)
    }

    /// The deposits to propose, given the entries now in the head. Members that see the same tip
    /// choose the same ones.
    pub fn approvable(&self, view: &HeadView, entry_count: u64) -> Vec<DepositId> {
        funding::approvable(view, &self.manifest.terms, entry_count)
    }
}
