//! A member's duties on the main ledger, with no I/O and no clock.
//!
//! Ledger work is derived, not remembered: at every tip, [`Guard::offers`] works out from the
//! ledger's state and the best certificate which transactions should exist. A rollback is just
//! another tip, and a restart loses nothing. The little that a guard does remember only keeps its
//! offers from competing with each other, and from costing more than four contests.

mod amending;
mod bidding;
mod contest;
mod dispute;
mod fanout;
mod fuel;
mod funding;
mod lasting;
mod lists;
mod offering;
mod reshape;
mod rival;
mod seat;
mod staying;
mod tower;
mod trace;

use std::sync::Arc;

use headwater_format::{
    BlockRef, Certificate, DepositId, EntryId, Hash, HeadOnLedger, HeadView, KnownManifest, LifeId,
    List, Manifest, Page, Phase, PublicKey, Rank, SecretKey, Terms, Transfer,
};
use headwater_mutants::mutant;

use crate::bidding::{DutyOrder, Fees, Waits};
use crate::dispute::Disputes;
use crate::fanout::Fanout;
use crate::fuel::FuelSplit;
use crate::funding::Funding;
use crate::lasting::Lasting;
use crate::offering::Offering;

pub use crate::dispute::exit_fuel;
pub use crate::fuel::{
    ExitFuel, RESERVE_DISPUTES, dearer, fuel_plan, pay_for, priced, reserve_amount,
};
pub use crate::rival::{Rival, rival};
pub use crate::tower::{Unwanted, supersedes};
pub use crate::trace::{may_have_traced, trace_payers, traces};

/// What the guard's owner knows about the head.
#[derive(Clone, Copy)]
pub struct Knowledge<'a> {
    /// The highest certificate on disk.
    pub best: Option<&'a Certificate>,
    /// The highest that the owner had before the close, or has from its own disk, group or
    /// watchtower. It is the fallback for when the ledger refuses `best`, which may be of a rival chain.
    pub own: Option<&'a Certificate>,
    /// In place of that, `exit` has all that it has verified, the highest first.
    pub verified: &'a [Arc<Certificate>],
    /// Certificate 0, to open the head again if its opening is erased. While `best` is number 0,
    /// that will do.
    pub first: Option<&'a Certificate>,
    /// The newest certificate whose approved list is known, and that list.
    pub approved: Option<(&'a Certificate, &'a [DepositId])>,
    /// The owner wants the head closed, or has seen a close.
    pub closing: bool,
    /// The ledger should have a header with at least this number, as soon as there is one.
    pub publish: Option<u64>,
    /// Likewise, but not worth any of the reserve.
    pub would_publish: Option<u64>,
    /// The amount of the [trace](traces) of a take-back, until the ledger has it.
    pub wanted_trace: Option<u64>,
    /// The first of these that is free pays for it. See [`may_have_traced`].
    pub trace_payers: &'a [EntryId],
    /// A page of the header that the ledger settled on, if at hand.
    pub page: &'a dyn Fn(u64) -> Option<Page>,
    /// The list of withdrawals with this hash, if at hand.
    pub list: &'a dyn Fn(Hash) -> Option<List>,
}

impl<'a> Knowledge<'a> {
    /// All that a watchtower or an exit kit knows.
    pub fn of_certificate(best: Option<&'a Certificate>, closing: bool) -> Self {
        let (own, first, approved, publish, would_publish) = Default::default();
        Self {
            best,
            own,
            verified: &[],
            first,
            approved,
            closing,
            publish,
            would_publish,
            wanted_trace: None,
            trace_payers: &[],
            page: &|_| None,
            list: &|_| None,
        }
    }

    /// None if the ledger is as far, or holds a rival that these do not follow on from.
    pub fn highest_accepted(&self, on_ledger: &HeadOnLedger) -> Option<&'a Certificate> {
        self.certificates().find(|certificate| on_ledger.accepts(certificate))
    }

    /// The highest first.
    fn certificates(&self) -> impl Iterator<Item = &'a Certificate> + Clone {
        self.best.into_iter().chain(self.own).chain(self.verified.iter().map(Arc::as_ref))
    }
}

pub struct Guard {
    /// The newest that it knows the head to have.
    known: KnownManifest,
    /// The one that it began with. It may end in a proposal that the head never takes.
    given: Manifest,
    is_exit: bool,
    /// None unless it is [expecting higher](Self::expecting_higher).
    lasting: Option<Lasting>,
    /// One that the owner has approved, and the ledger may not know.
    coming: Option<Manifest>,
    is_taken_back: bool,
    awaits_joiners: bool,
    life: LifeId,
    /// An earlier process of the owner's may have paid a header from the reserve.
    may_have_borrowed: bool,
    offering: Offering,
    waits: Waits,
    disputes: Disputes,
    funding: Funding,
    fanout: Fanout,
    last_inputs: Option<OfferInputs>,
}

/// All that can change the offers. A busy head certifies hundreds of snapshots a second, and
/// nearly all of them leave this as it was.
#[derive(PartialEq, Eq)]
struct OfferInputs {
    tip: BlockRef,
    closing: bool,
    has_first: bool,
    is_stay_news: bool,
    /// The edition of the view's header, which tells lives apart.
    edition: Option<u32>,
    wanted_trace: Option<u64>,
    /// The best certificate's rank, while a dispute needs it.
    disputed: Option<Rank>,
    disputed_own: Option<Rank>,
    verified: usize,
    /// Once the best certificate has reached it.
    publish: [Option<u64>; 2],
    /// Its deposits credited and withdrawals made.
    funding: Option<(u64, u64)>,
    approved: Option<(Hash, u64)>,
    amending: Option<(u32, bool, bool)>,
}

impl OfferInputs {
    fn new(view: &HeadView, knows: &Knowledge) -> Self {
        let best = knows.best.map(|best| &best.header);
        let approving = knows.approved.map(|(certificate, _)| &certificate.header.deposits);
        let in_dispute = knows.closing || view.shows_close();
        Self {
            tip: view.tip,
            closing: knows.closing,
            has_first: knows.first.is_some(),
            is_stay_news: false,
            edition: view.head.as_ref().map(|it| it.certificate.header.edition()),
            wanted_trace: knows.wanted_trace,
            disputed: best.filter(|best| in_dispute || best.last).map(|best| best.rank()),
            disputed_own: knows.own.filter(|_| in_dispute).map(Certificate::rank),
            verified: knows.verified.len(),
            publish: [knows.publish, knows.would_publish]
                .map(|it| it.filter(|&least| best.is_some_and(|best| best.number >= least))),
            funding: best.map(|best| (best.deposits.count, best.withdrawals.count)),
            approved: approving.map(|deposits| (deposits.approved, deposits.count)),
            amending: best.map(amending::stage),
        }
    }
}

/// What every duty looks at.
struct Context<'a> {
    manifest: &'a Manifest,
    coming: Option<&'a Manifest>,
    /// Those with the highest fee that a dispute may come to cost.
    fuel_terms: Terms,
    life: LifeId,
    view: &'a HeadView,
    knows: &'a Knowledge<'a>,
    fees: Fees,
    fuel: FuelSplit,
}

impl<'a> Context<'a> {
    fn new(
        (manifest, coming): (&'a Manifest, Option<&'a Manifest>),
        is_taken_back: bool,
        life: LifeId,
        view: &'a HeadView,
        knows: &'a Knowledge<'a>,
    ) -> Self {
        let is_agreed = knows.best.is_some_and(|best| best.header.changing().is_some());
        let wanted = coming.filter(|_| !is_taken_back || is_agreed);
        let [terms, next] = [view.terms(manifest), wanted.unwrap_or(manifest).terms]
            .map(|it| priced(&it, view.min_fee));
        let is_dearer = next.dispute_fee > terms.dispute_fee && !view.shows_close();
        let (fees, fuel) = (Fees::new(view, &terms), FuelSplit::new(view, &terms));
        let dearer = is_dearer.then(|| FuelSplit::new(view, &next).sparing(&fuel));
        // A reserve that the key cannot afford would take all its working fuel, and serve nothing.
        let (fuel_terms, fuel) = match dearer {
            Some(dearer) if dearer.has_reserve() || !dearer.needs_more(&next, 0) => (next, dearer),
            _ => (terms, fuel),
        };
        Self { manifest, coming, fuel_terms, life, view, knows, fees, fuel }
    }
}

fn announced_if_dearer(view: &HeadView) -> Option<&Manifest> {
    let next = view.head.as_ref().filter(|_| !view.shows_close())?.announced()?;
    (next.terms.dispute_fee > view.terms(next).dispute_fee).then_some(next)
}

impl Guard {
    /// `closer` is the member's head or funds key. A watchtower has none, and so cannot close.
    pub fn new(manifest: Manifest, fuel: SecretKey, closer: Option<SecretKey>) -> Self {
        Self {
            life: manifest.head_id(),
            given: manifest.clone(),
            is_exit: false,
            lasting: None,
            coming: None,
            is_taken_back: false,
            awaits_joiners: false,
            may_have_borrowed: false,
            known: KnownManifest::given(manifest),
            offering: Offering::new(fuel, closer),
            waits: Waits::default(),
            disputes: Disputes::default(),
            funding: Funding::default(),
            fanout: Fanout::default(),
            last_inputs: None,
        }
    }

    /// For a member whose log says that it has owed the ledger a header.
    pub fn having_owed_a_header(self, may_have_borrowed: bool) -> Self {
        Self { may_have_borrowed, ..self }
    }

    /// For an owner that holds no reserve, and may yet be shown a higher certificate. The guard then
    /// keeps its last fee until the window's run begins, so that no decoy can take it before.
    pub fn expecting_higher(self, expects_higher: bool) -> Self {
        Self { lasting: expects_higher.then(Lasting::default), ..self }
    }

    /// For an owner that only wants out. The guard then pays for disputes, and for no routine work.
    pub fn for_an_exit(self) -> Self {
        Self { is_exit: true, ..self }
    }

    /// The guard then sets fuel aside for its fee, and announces it once a header names it.
    pub fn expect(&mut self, manifest: Option<Manifest>) {
        (self.coming, self.is_taken_back, self.last_inputs) = (manifest, false, None);
    }

    /// It sets no fuel aside for the expected manifest any more, unless all agree on it even so.
    pub fn take_back(&mut self) {
        self.is_taken_back = true;
    }

    /// Puts the announcement off for a while, as a firm that joins has yet to catch up.
    pub fn await_joiners(&mut self, awaits: bool) {
        if std::mem::replace(&mut self.awaits_joiners, awaits) != awaits {
            self.last_inputs.iter_mut().for_each(|it| it.amending = None);
        }
    }

    /// The member's head key under another manifest.
    pub fn add_key(&mut self, key: SecretKey) {
        if self.offering.closers.iter().all(|known| known.public() != key.public()) {
            self.offering.closers.push(key);
            self.last_inputs = None;
        }
    }

    pub fn fuel_key(&self) -> PublicKey {
        self.offering.fuel_key.public()
    }

    /// It offers nothing more on views that list another key's entries.
    pub fn set_fuel_key(&mut self, key: SecretKey) {
        (self.offering.fuel_key, self.offering.loan) = (key, Default::default());
        self.last_inputs = None;
    }

    /// The transactions to send to the ledger now, the most pressing first.
    ///
    /// A new tip gives all that is still missing, as the ledger may have dropped it. Further calls
    /// at the same tip give only what is new or better.
    pub fn offers(&mut self, view: &HeadView, knows: &Knowledge) -> Vec<Transfer> {
        let inputs = OfferInputs::new(view, knows);
        if self.last_inputs.as_ref() == Some(&inputs)
            || view.ledger != self.known.newest().ledger
            || view.fuel.first().is_some_and(|it| it.entry.address.owner != self.fuel_key())
            || !self.follow(view)
        {
            return Vec::new();
        }
        let is_guarding = self.guards(view, knows.best);
        let mut context = Context::new(
            (self.known.newest(), self.coming.as_ref()),
            self.is_taken_back,
            self.life,
            view,
            knows,
        );
        if !is_guarding {
            let Some(own) = self.last_own_terms(context.manifest) else { return Vec::new() };
            (context.fees, context.fuel) = (Fees::new(view, &own), FuelSplit::new(view, &own));
        }
        if self.is_left_out(view) {
            context.fuel = context.fuel.for_payouts(view, view.min_fee, 0);
        }
        let is_new_tip = self.last_inputs.replace(inputs).is_none_or(|last| last.tip != view.tip);
        let (offering, waits) = (&mut self.offering, &mut self.waits);
        if is_new_tip {
            offering.begin_tip(&context.fuel);
            waits.begin_tip(&context.fees);
            self.funding.begin_tip();
        }

        let is_leaving = knows.closing || view.shows_close();
        if is_guarding {
            self.disputes.offer(&context, offering, self.lasting.as_ref());
        }
        if is_guarding && is_leaving {
            let needs = exit_fuel(view, self.known.newest(), knows.best).needs;
            reshape::offer_for_exit(&context, offering, needs);
        }
        if self.is_exit && !mutant("exit-does-routine-work") {
            return self.take_outgoing(view);
        }
        if let Some(head) = view.head.as_ref().filter(|it| is_guarding && it.phase == Phase::Open) {
            funding::offer_header(&context, head, offering, waits);
        }
        if is_guarding && !is_leaving {
            trace::offer(&context, offering, waits);
            reshape::offer(&context, offering, waits);
        }
        // A watchtower leaves routine work to the members, and so does one that has left.
        let shown = view.head.as_ref().map(|head| &head.certificate);
        let edition = knows.best.into_iter().chain(shown).map(|it| it.header.edition()).max();
        let members = self.known.newest().at(edition.unwrap_or(0));
        if let Some((member, _)) = offering.closer(members).filter(|_| is_guarding) {
            let duty = DutyOrder::new(member, members.members.len());
            match &view.head {
                None => funding::offer_open(&context, offering, waits),
                Some(head) if head.phase == Phase::Open => {
                    self.funding.offer_sync(&context, head, duty, offering, waits);
                    amending::offer(&context, head, (duty, self.awaits_joiners), offering, waits);
                }
                Some(_) => {}
            }
            if is_new_tip {
                lists::offer(&context, duty, offering, waits);
                let own = members.members[member].keys.funds;
                funding::offer_refunds(&context, (duty, own), offering, waits);
                self.fanout.offer(&context, duty, offering);
            }
        } else if is_new_tip && !mutant("only-members-pay-lists") {
            // Those who stay may never pay what a firm withdrew before it left.
            lists::offer(&context, DutyOrder::new(0, 1), offering, waits);
        }
        self.take_outgoing(view)
    }

    fn take_outgoing(&mut self, view: &HeadView) -> Vec<Transfer> {
        let offers = self.offering.take_outgoing();
        if let Some(lasting) = &mut self.lasting {
            offers.iter().for_each(|it| lasting.note(view, it));
        }
        offers
    }

    /// In place of [`Self::offers`], for someone who only pays a head's lists and pages. Call it once
    /// for each tip.
    pub fn payout_offers(&mut self, view: &HeadView, knows: &Knowledge) -> Vec<Transfer> {
        if !self.follow(view) {
            return Vec::new();
        }
        let context = Context::new(
            (self.known.newest(), self.coming.as_ref()),
            self.is_taken_back,
            self.life,
            view,
            knows,
        );
        let fuel = context.fuel.for_a_claim(view, context.fees.dispute_fee);
        let context = Context { fuel, ..context };
        self.offering.begin_tip(&context.fuel);
        self.waits.begin_tip(&context.fees);
        lists::offer(&context, DutyOrder::new(0, 1), &mut self.offering, &mut self.waits);
        self.fanout.offer(&context, DutyOrder::new(0, 1), &mut self.offering);
        self.offering.take_outgoing()
    }

    /// Whether enough final fuel is set aside to see a dispute through. Without it, a member must
    /// sign no snapshot.
    pub fn has_reserve(&self, view: &HeadView) -> bool {
        self.has_reserve_under(view, &view.terms(self.known.newest()))
    }

    /// The edition of an announced manifest for whose higher fee it has no reserve. The ledger goes
    /// by that fee as soon as anyone shows it such a header, so none may be signed.
    pub fn too_dear(&self, view: &HeadView) -> Option<u32> {
        let next = announced_if_dearer(view)?;
        (!self.has_reserve_under(view, &next.terms)).then(|| next.edition())
    }

    fn has_reserve_under(&self, view: &HeadView, terms: &Terms) -> bool {
        let has = |view: &HeadView| FuelSplit::new(view, terms).has_reserve();
        has(view)
            || self.offering.loan.undone_in(view).is_some_and(|view| has(&view))
            || (self.may_have_borrowed && fuel::lacks_one_fee(view, terms))
    }

    /// Whether it would have its reserve under `manifest` too.
    pub fn has_reserve_for(view: &HeadView, manifest: &Manifest) -> bool {
        FuelSplit::new(view, &manifest.terms).has_reserve()
    }

    /// Whether the operator must pay, as blocks alone will not bring the reserve and one fee on top.
    /// That fee publishes the header that a member owes after losing data.
    pub fn needs_fuel(&self, view: &HeadView) -> bool {
        let terms =
            announced_if_dearer(view).map_or(view.terms(self.known.newest()), |it| it.terms);
        let terms = &priced(&terms, view.min_fee);
        FuelSplit::new(view, terms).needs_more(terms, terms.dispute_fee)
    }

    pub fn exit_fuel(&self, view: &HeadView, best: Option<&Certificate>) -> ExitFuel {
        let mut known = self.known.clone();
        known.on_view(view);
        exit_fuel(view, known.newest(), best)
    }

    /// The deposits to propose, given the entries now in the head. Members that see the same tip
    /// choose the same ones.
    pub fn approvable(&self, view: &HeadView, entry_count: u64) -> Vec<DepositId> {
        funding::approvable(view, self.known.newest(), entry_count)
    }
}
