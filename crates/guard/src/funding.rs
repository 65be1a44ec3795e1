//! Money in and out of an open head: `Open`, `Sync` and `Recover`.

use headwater_format::limits::MAX_APPROVED;
use headwater_format::{
    Address, Certificate, Deposit, DepositId, HeadOnLedger, HeadView, Manifest, Operation, Phase,
    PublicKey,
};
use headwater_mutants::mutant;

use crate::bidding::{DutyOrder, Wait, Waits, Work};
use crate::fuel::{WORKING_ENTRIES, cover, reserve_amount, spend, total};
use crate::offering::{Job, Offering};
use crate::{Context, Knowledge, rival};

/// Each costs a higher fee, and a withdrawal that misses out only waits for the next block.
const MAX_SYNC_REPLACEMENTS_PER_TIP: u32 = 3;
/// Leaves one working entry for `Sync`.
const MAX_REFUNDS_IN_FLIGHT: usize = WORKING_ENTRIES as usize - 1;

pub(crate) fn approvable(view: &HeadView, manifest: &Manifest, entry_count: u64) -> Vec<DepositId> {
    let Some(head) = view.head.as_ref().filter(|head| head.phase == Phase::Open) else {
        return Vec::new();
    };
    let manifest = manifest.through(head.certificate.header.edition());
    let mut entry_room = manifest.terms.max_entries.saturating_sub(entry_count);
    let mut held = head.balance.clone();
    let fits = |(_, deposit): &&(DepositId, Deposit)| {
        let (entries, asset, value) =
            (deposit.entries.len() as u64, deposit.asset(), deposit.value());
        let fits = deposit.deadline > view.tip.height
            && manifest.takes(deposit)
            && held.of(asset) + value <= u64::MAX.into()
            && entries <= entry_room;
        if fits {
            entry_room -= entries;
            held.add(asset, value);
        }
        fits
    };
    view.deposits.iter().filter(fits).map(|(id, _)| *id).take(MAX_APPROVED).collect()
}

/// Nothing can start without it, so every member offers it.
pub(crate) fn offer_open(context: &Context, offering: &mut Offering, waits: &mut Waits) {
    let knows = context.knows;
    let Some(first) = knows.first.into_iter().chain(knows.best).find(|first| first.number() == 0)
    else {
        return;
    };
    let fee = context.fees.routine_bid(waits.of(Work::Open));
    offer_routine(context, offering, Job::Open, fee, || Operation::Open {
        manifest: context.manifest.first().clone(),
        certificate: first.clone(),
    });
}

/// Shows the ledger a newer header though no money moves: when the owner asks, or to replace a rival.
pub(crate) fn offer_header(
    context: &Context,
    on_ledger: &HeadOnLedger,
    offering: &mut Offering,
    waits: &mut Waits,
) {
    let (knows, number) = (context.knows, on_ledger.certificate.number());
    let has_rival = knows.own.is_some_and(|own| rival(context.view, own).is_some());
    let least = if has_rival { number.checked_add(1) } else { knows.publish };
    let owed = least.filter(|&least| least > number);
    let least = owed.or(knows.would_publish.filter(|&least| least > number));
    offering.forget(|job| matches!(job, Job::Publish(other) if Some(other) != least));
    if let Some((least, certificate)) = least.zip(knows.highest_accepted(on_ledger))
        && certificate.number() >= least
    {
        let fee = context.fees.routine_bid(waits.of(Work::Publish));
        offer_routine(context, offering, Job::Publish(least), fee, || show(certificate));
    }
}

pub(crate) fn show(certificate: &Certificate) -> Operation {
    Operation::Sync { certificate: certificate.clone(), approved: Vec::new(), absorb: Vec::new() }
}

pub(crate) fn offer_routine(
    context: &Context,
    offering: &mut Offering,
    job: Job,
    fee: u64,
    operation: impl FnOnce() -> Operation,
) {
    if offering.repeat_if_bidding(job, fee) {
        return;
    }
    // Until that header is on the ledger, a hidden one could undo what is being saved.
    let Knowledge { publish, would_publish, closing, .. } = *context.knows;
    let is_owed = !closing
        && matches!(job, Job::Publish(least) if Some(least) == publish || Some(least) != would_publish);
    let has_no_other = || cover(context.fuel.working.iter().copied(), fee).is_none();
    let from_reserve = || {
        let may = is_owed && has_no_other() && offering.can_spare(job, &context.fuel, fee);
        cover(context.fuel.reserve.iter().copied(), fee).filter(|_| may)
    };
    let Some(inputs) = offering.draw(job, &context.fuel, fee).or_else(from_reserve) else {
        return offering.repeat(job);
    };
    let body = spend(&inputs, fee, Some(operation()), &[], 1);
    if !context.fuel.is_working(&inputs[0].id) {
        offering.loan.note(&body, inputs[0]);
    }
    offering.send(job, body);
}

/// What a `Sync` would bring about.
struct SyncEffect {
    /// The number that its first deposit would get.
    first_deposit: u64,
    absorbs: Vec<DepositId>,
    /// Withdrawals paid afterwards, if it pays any.
    pays_through: Option<u64>,
}

impl SyncEffect {
    /// Whether a `Sync` made for `earlier` is still valid, as part of this one.
    fn includes(&self, earlier: &Self, paid: u64) -> bool {
        self.first_deposit == earlier.first_deposit
            && earlier.absorbs.iter().all(|id| self.absorbs.contains(id))
            && (!earlier.absorbs.is_empty() || earlier.pays_through > Some(paid))
    }
}

struct SyncPlan<'a> {
    certificate: &'a Certificate,
    approved: &'a [DepositId],
    effect: SyncEffect,
    first_deadline: Option<u64>,
}

impl<'a> SyncPlan<'a> {
    fn new(context: &Context<'a>, on_ledger: &HeadOnLedger) -> Option<Self> {
        let higher = context.knows.highest_accepted(on_ledger);
        let approving = context.knows.approved.filter(|it| on_ledger.takes_manifest_of(it.0));
        let absorbing = approving.map(|(known, approved)| {
            let lists_the_same = |best: &&Certificate| {
                best.number() > known.number()
                    && best.header.deposits.approved == known.header.deposits.approved
            };
            Self::with(context, on_ledger, higher.filter(lists_the_same).unwrap_or(known), approved)
        });
        absorbing.filter(|plan| !plan.effect.absorbs.is_empty()).or_else(|| {
            let plan = Self::with(context, on_ledger, higher?, &[]);
            plan.effect.pays_through.is_some().then_some(plan)
        })
    }

    fn with(
        context: &Context,
        on_ledger: &HeadOnLedger,
        certificate: &'a Certificate,
        approved: &'a [DepositId],
    ) -> Self {
        let (ours, theirs) = (&certificate.header, &on_ledger.certificate.header);
        let uncredited =
            on_ledger.absorbed.saturating_sub(ours.deposits.count.max(theirs.deposits.count));
        let is_absorbable = |(id, deposit): &&(DepositId, Deposit)| {
            deposit.deadline > context.view.tip.height && approved.contains(id)
        };
        let mut deposits: Vec<_> = context.view.deposits.iter().filter(is_absorbable).collect();
        deposits.sort_by_key(|(_, deposit)| deposit.deadline);
        let higher = if ours.number > theirs.number { ours } else { theirs };
        let most_uncredited = context.manifest.at(higher.edition()).most_uncredited(higher);
        deposits.truncate(most_uncredited.saturating_sub(uncredited as usize));
        let withdrawn = ours.withdrawals.count;
        let effect = SyncEffect {
            first_deposit: on_ledger.absorbed,
            absorbs: deposits.iter().map(|(id, _)| *id).collect(),
            pays_through: (withdrawn > theirs.withdrawals.count).then_some(withdrawn),
        };
        let first_deadline = deposits.first().map(|(_, deposit)| deposit.deadline);
        Self { certificate, approved, effect, first_deadline }
    }

    fn wait(&self, context: &Context, paid: u64, waits: &mut Waits) -> Wait {
        let absorbs = self.effect.absorbs.iter().map(|id| Work::Absorb(*id));
        // Each has its own age, or a liar who has the oldest paid in every block would keep them young.
        let withdrawals = (paid..self.effect.pays_through.unwrap_or(paid)).map(Work::Withdrawal);
        let work = absorbs.chain(withdrawals);
        let wait = work.map(|work| waits.of(work)).fold(Wait::default(), Wait::longer);
        self.first_deadline
            .map_or(wait, |last| wait.with_blocks_left(last - context.view.tip.height))
    }

    fn operation(&self) -> Operation {
        let positions = (0..=u8::MAX).zip(self.approved);
        let absorb = positions.filter(|(_, id)| self.effect.absorbs.contains(id)).map(|(i, _)| i);
        Operation::Sync {
            certificate: self.certificate.clone(),
            approved: self.approved.to_vec(),
            absorb: absorb.collect(),
        }
    }
}

#[derive(Default)]
pub(crate) struct Funding {
    /// What the `Sync` in flight was made for.
    offered: Option<SyncEffect>,
    replacements: u32,
}

impl Funding {
    pub fn begin_tip(&mut self) {
        self.replacements = 0;
    }

    pub fn offer_sync(
        &mut self,
        context: &Context,
        on_ledger: &HeadOnLedger,
        duty: DutyOrder,
        offering: &mut Offering,
        waits: &mut Waits,
    ) {
        let Some(plan) = SyncPlan::new(context, on_ledger) else { return };
        let (fees, paid) = (&context.fees, on_ledger.certificate.header.withdrawals.count);
        let wait = plan.wait(context, paid, waits);
        // The turn passes only when a `Sync` lands, so one member's offer stands until then.
        if !duty.is_on_duty(turn(&on_ledger.certificate.header.hash().0), wait) {
            return;
        }
        let mut fee = fees.routine_bid(wait);
        let queued = self.offered.as_ref().filter(|earlier| plan.effect.includes(earlier, paid));
        if let (Some(earlier), Some(queued)) = (queued, offering.in_flight(Job::Sync))
            && queued.fee >= fee
        {
            let absorbs_more = plan.effect.absorbs.len() > earlier.absorbs.len();
            let pays_more = plan.effect.pays_through > earlier.pays_through
                && self.replacements < MAX_SYNC_REPLACEMENTS_PER_TIP;
            // A replacement must bid more, which on a crowded ledger would jump the queue.
            let may_replace = !fees.is_crowded() && queued.fee < fees.max_routine_fee;
            if !(may_replace && (absorbs_more || pays_more)) {
                return offering.repeat(Job::Sync);
            }
            fee = queued.fee + 1;
            self.replacements += 1;
        }
        match offering.draw(Job::Sync, &context.fuel, fee) {
            Some(inputs) => {
                offering.send(Job::Sync, spend(&inputs, fee, Some(plan.operation()), &[], 1));
                self.offered = Some(plan.effect);
            }
            None => offering.repeat(Job::Sync),
        }
    }
}

fn turn(hash: &[u8; 32]) -> u64 {
    u16::from_le_bytes([hash[0], hash[1]]).into()
}

/// Anyone can `Recover` a deposit, so this is a courtesy, and must not become a way to drain fuel.
/// It outbids a crowd only for coin that comes to the `own` funds key. Any other refund gets the least
/// fee, which its deposit cost too, while there is fuel to spare. A stranger's deposit must also be
/// one that the head could have absorbed.
pub(crate) fn offer_refunds(
    context: &Context,
    (duty, own): (DutyOrder, PublicKey),
    offering: &mut Offering,
    waits: &mut Waits,
) {
    let (view, terms) = (context.view, &context.fuel_terms);
    let is_lapsed = |deposit: &Deposit| view.shows_close() || deposit.deadline <= view.tip.height;
    let is_members = |deposit: &Deposit| {
        context.manifest.members.iter().any(|card| card.keys.funds == deposit.refund.owner)
    };
    let has_spare_fuel = total(&context.fuel.working) > reserve_amount(terms);
    let mut due = Vec::new();
    for (id, deposit) in view.deposits.iter().filter(|(_, deposit)| is_lapsed(deposit)) {
        let wait = waits.of(Work::Refund(*id));
        // Anyone can name an account key under that owner, and then spend the refund.
        let is_own = deposit.refund == Address::owner_only(own)
            || (deposit.refund.owner == own && mutant("any-account-is-own"));
        let fee = if (is_own && deposit.asset().is_coin()) || mutant("bid-for-any-refund") {
            context.fees.routine_bid(wait)
        } else if has_spare_fuel && (is_members(deposit) || context.manifest.takes(deposit)) {
            context.fees.min_fee
        } else {
            continue;
        };
        if context.manifest.is_worth_refunding(deposit, fee) && duty.is_on_duty(turn(&id.0), wait) {
            due.push(((!is_own, !is_members(deposit)), *id, fee));
        }
    }
    due.sort_by_key(|(place, ..)| *place);
    due.truncate(MAX_REFUNDS_IN_FLIGHT);
    offering.forget(|job| matches!(job, Job::Recover(id) if due.iter().all(|due| due.1 != id)));
    for (_, deposit, fee) in due {
        offer_routine(context, offering, Job::Recover(deposit), fee, || Operation::Recover {
            deposit,
        });
    }
}
