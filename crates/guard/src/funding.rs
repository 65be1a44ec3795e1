//! Money in and out of an open head: `Open`, `Sync` and `Recover`.

use headwater_format::limits::{MAX_APPROVED, MAX_UNCREDITED};
use headwater_format::{
    Certificate, Deposit, DepositId, HeadOnLedger, HeadView, Operation, Phase, Terms,
};

use crate::Scene;
use crate::bidding::{Rota, Wait, Waits, Work};
use crate::desk::{Desk, Job};
use crate::dispute::raises;
use crate::fuel::{WORKING_ENTRIES, reserve_amount, spend, total};

/// Each costs a higher fee, and a withdrawal that misses out only waits for the next block.
const MAX_SYNC_REPLACEMENTS_PER_TIP: u32 = 3;
/// Leaves one working entry for `Sync`.
const MAX_REFUNDS_IN_FLIGHT: usize = WORKING_ENTRIES as usize - 1;

pub(crate) fn approvable(view: &HeadView, terms: &Terms, entry_count: u64) -> Vec<DepositId> {
    let Some(head) = view.head.as_ref().filter(|head| head.phase == Phase::Open) else {
        return Vec::new();
    };
    let mut entry_room = terms.max_entries.saturating_sub(entry_count);
    let mut value_room = u128::from(u64::MAX - head.balance);
    let fits = |(_, deposit): &&(DepositId, Deposit)| {
        let (entries, value) = (deposit.entries.len() as u64, deposit.value());
        let fits = deposit.deadline > view.tip.height
            && (u128::from(terms.min_deposit)..=value_room).contains(&value)
            && entries <= entry_room;
        if fits {
            entry_room -= entries;
            value_room -= value;
        }
        fits
    };
    view.deposits.iter().filter(fits).map(|(id, _)| *id).take(MAX_APPROVED).collect()
}

/// Nothing can start without it, so every member offers it.
pub(crate) fn offer_open(scene: &Scene, desk: &mut Desk, waits: &mut Waits) {
    let knows = scene.knows;
    let Some(first) = knows.first.into_iter().chain(knows.best).find(|first| first.number() == 0)
    else {
        return;
    };
    let fee = scene.market.routine_bid(waits.of(Work::Open));
    offer_routine(scene, desk, Job::Open, fee, || Operation::Open {
        manifest: scene.manifest.clone(),
        certificate: first.clone(),
    });
}

fn offer_routine(
    scene: &Scene,
    desk: &mut Desk,
    job: Job,
    fee: u64,
    operation: impl FnOnce() -> Operation,
) {
    if desk.repeat_if_bidding(job, fee) {
        return;
    }
    match desk.draw(job, &scene.purse, fee) {
        Some(inputs) => desk.send(job, spend(&inputs, fee, Some(operation()), &[], 1)),
        None => desk.repeat(job),
    }
}

/// What a `Sync` would bring about.
struct Gain {
    /// The number that its first deposit would get.
    first_deposit: u64,
    absorbs: Vec<DepositId>,
    /// Withdrawals paid afterwards, if it pays any.
    pays_through: Option<u64>,
}

impl Gain {
    /// Whether a `Sync` made for `earlier` is still valid, as part of this one.
    fn includes(&self, earlier: &Self, paid: u64) -> bool {
        self.first_deposit == earlier.first_deposit
            && earlier.absorbs.iter().all(|id| self.absorbs.contains(id))
            && (!earlier.absorbs.is_empty() || earlier.pays_through > Some(paid))
    }
}

struct Plan<'a> {
    certificate: &'a Certificate,
    approved: &'a [DepositId],
    gain: Gain,
    first_deadline: Option<u64>,
}

impl<'a> Plan<'a> {
    fn new(scene: &Scene<'a>, on_ledger: &HeadOnLedger) -> Option<Self> {
        let higher = scene.knows.best.filter(|best| raises(best, on_ledger));
        let absorbing = scene.knows.approved.map(|(known, approved)| {
            let lists_the_same = |best: &&Certificate| {
                best.number() > known.number()
                    && best.header.deposits.approved == known.header.deposits.approved
            };
            Self::with(scene, on_ledger, higher.filter(lists_the_same).unwrap_or(known), approved)
        });
        absorbing.filter(|plan| !plan.gain.absorbs.is_empty()).or_else(|| {
            let plan = Self::with(scene, on_ledger, higher?, &[]);
            plan.gain.pays_through.is_some().then_some(plan)
        })
    }

    fn with(
        scene: &Scene,
        on_ledger: &HeadOnLedger,
        certificate: &'a Certificate,
        approved: &'a [DepositId],
    ) -> Self {
        let (ours, theirs) = (&certificate.header, &on_ledger.certificate.header);
        let uncredited =
            on_ledger.absorbed.saturating_sub(ours.deposits.count.max(theirs.deposits.count));
        let is_absorbable = |(id, deposit): &&(DepositId, Deposit)| {
            deposit.deadline > scene.view.tip.height && approved.contains(id)
        };
        let mut deposits: Vec<_> = scene.view.deposits.iter().filter(is_absorbable).collect();
        deposits.sort_by_key(|(_, deposit)| deposit.deadline);
        deposits.truncate(MAX_UNCREDITED.saturating_sub(uncredited as usize));
        let withdrawn = ours.withdrawals.count;
        let gain = Gain {
            first_deposit: on_ledger.absorbed,
            absorbs: deposits.iter().map(|(id, _)| *id).collect(),
            pays_through: (withdrawn > theirs.withdrawals.count).then_some(withdrawn),
        };
        let first_deadline = deposits.first().map(|(_, deposit)| deposit.deadline);
        Self { certificate, approved, gain, first_deadline }
    }

    fn wait(&self, scene: &Scene, paid: u64, waits: &mut Waits) -> Wait {
        let absorbs = self.gain.absorbs.iter().map(|id| Work::Absorb(*id));
        let work = absorbs.chain(self.gain.pays_through.map(|_| Work::Withdrawal(paid)));
        let wait = work.map(|work| waits.of(work)).fold(Wait::default(), Wait::longer);
        self.first_deadline.map_or(wait, |last| wait.with_blocks_left(last - scene.view.tip.height))
    }

    fn operation(&self) -> Operation {
        let positions = (0..=u8::MAX).zip(self.approved);
        let absorb = positions.filter(|(_, id)| self.gain.absorbs.contains(id)).map(|(i, _)| i);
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
    offered: Option<Gain>,
    replacements: u32,
}

impl Funding {
    pub fn begin_tip(&mut self) {
        self.replacements = 0;
    }

    pub fn offer_sync(
        &mut self,
        scene: &Scene,
        on_ledger: &HeadOnLedger,
        rota: Rota,
        desk: &mut Desk,
        waits: &mut Waits,
    ) {
        let Some(plan) = Plan::new(scene, on_ledger) else { return };
        let (market, paid) = (&scene.market, on_ledger.certificate.header.withdrawals.count);
        let wait = plan.wait(scene, paid, waits);
        // The turn passes only when a `Sync` lands, so one member's offer stands until then.
        if !rota.is_on_duty(turn(&on_ledger.certificate.header.hash().0), wait) {
            return;
        }
        let mut fee = market.routine_bid(wait);
        let queued = self.offered.as_ref().filter(|earlier| plan.gain.includes(earlier, paid));
        if let (Some(earlier), Some(queued)) = (queued, desk.in_flight(Job::Sync))
            && queued.fee >= fee
        {
            let absorbs_more = plan.gain.absorbs.len() > earlier.absorbs.len();
            let pays_more = plan.gain.pays_through > earlier.pays_through
                && self.replacements < MAX_SYNC_REPLACEMENTS_PER_TIP;
            // A replacement must bid more, which on a crowded ledger would jump the queue.
            let may_replace = !market.is_crowded() && queued.fee < market.max_routine_fee;
            if !(may_replace && (absorbs_more || pays_more)) {
                return desk.repeat(Job::Sync);
            }
            fee = queued.fee + 1;
            self.replacements += 1;
        }
        match desk.draw(Job::Sync, &scene.purse, fee) {
            Some(inputs) => {
                desk.send(Job::Sync, spend(&inputs, fee, Some(plan.operation()), &[], 1));
                self.offered = Some(plan.gain);
            }
            None => desk.repeat(Job::Sync),
        }
    }
}

fn turn(hash: &[u8; 32]) -> u64 {
    u16::from_le_bytes([hash[0], hash[1]]).into()
}

/// Anyone can `Recover` a deposit, so this is a courtesy, and must not become a way to drain fuel.
/// A stranger's deposit is refunded only if the head could have absorbed it, at the least fee, and
/// while there is fuel to spare.
pub(crate) fn offer_refunds(scene: &Scene, rota: Rota, desk: &mut Desk, waits: &mut Waits) {
    let (view, terms) = (scene.view, &scene.manifest.terms);
    let is_lapsed = |deposit: &Deposit| view.shows_close() || deposit.deadline <= view.tip.height;
    let is_members = |deposit: &Deposit| {
        scene.manifest.members.iter().any(|card| card.keys.funds == deposit.refund.owner)
    };
    let has_spare_fuel = total(&scene.purse.working) > reserve_amount(terms);
    let mut due = Vec::new();
    for (id, deposit) in view.deposits.iter().filter(|(_, deposit)| is_lapsed(deposit)) {
        let wait = waits.of(Work::Refund(*id));
        let fee = if is_members(deposit) {
            scene.market.routine_bid(wait)
        } else if has_spare_fuel && deposit.value() >= terms.min_deposit.into() {
            scene.market.min_fee
        } else {
            continue;
        };
        if deposit.value() > fee.into() && rota.is_on_duty(turn(&id.0), wait) {
            due.push((!is_members(deposit), *id, fee));
        }
    }
    due.sort_by_key(|(is_strangers, ..)| *is_strangers);
    due.truncate(MAX_REFUNDS_IN_FLIGHT);
    desk.forget(|job| matches!(job, Job::Recover(id) if due.iter().all(|due| due.1 != id)));
    for (_, deposit, fee) in due {
        offer_routine(scene, desk, Job::Recover(deposit), fee, || Operation::Recover { deposit });
    }
}
