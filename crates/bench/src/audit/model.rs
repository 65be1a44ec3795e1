//! Gives the reference model each snapshot's transfers as planned, and compares totals.

use foldhash::HashMap;
use headwater_format::{Asset, Beginning, Header, HeaderVersion, Manifest, TransferId};
use headwater_model::{Owner, Totals};
use rayon::prelude::*;

use super::{Breaches, Case};
use crate::history::{Fate, HeadHistory, Read};
use crate::plan::{Coin, Kind, Plan};

pub(super) struct Model {
    /// By step: the snapshot that applied or credited it, or 0.
    pub applied_in: Vec<u64>,
    /// By key.
    pub balances: Vec<u128>,
    pub totals: Totals<u32>,
    /// The steps of the withdrawals, by number.
    pub withdrawals: Vec<usize>,
    /// The totals on which each stay ended a life.
    pub at_stays: Vec<Totals<u32>>,
    /// For each coin that one of them paid out, its number.
    pub paid_out_by: HashMap<u32, usize>,
    /// The numbers of the deposits that those had yet to credit.
    pub refunded: Vec<u64>,
    credited_count: u64,
    unspent: Vec<bool>,
}

impl Model {
    /// Ends at the snapshot that the head settled on, or else at the last one fetched.
    pub fn replay(case: Case, breaches: &mut Breaches) -> Self {
        let (head, plan) = (case.head, &case.head.plan);
        let mut model = Self {
            applied_in: vec![0; plan.steps.len()],
            balances: vec![0; plan.keys.len()],
            totals: Totals::new(head.manifest.first().members.len()),
            withdrawals: Vec::new(),
            at_stays: Vec::new(),
            paid_out_by: HashMap::default(),
            refunded: Vec::new(),
            credited_count: 0,
            unspent: vec![false; plan.coins.len()],
        };
        let applied = applied_steps(head);
        let deposits = head.ledger.deposits.iter().filter_map(|deposit| match deposit.fate {
            Fate::Absorbed { number } => Some((number, deposit.step)),
            _ => None,
        });
        let deposits: HashMap<u64, usize> = deposits.collect();
        let mut reads: Vec<Read> = head.probes.iter().filter_map(|probe| probe.read).collect();
        let is_float = |key: usize| plan.float_key(key % plan.assets) == key;
        reads.retain(|read| head.wallets.is_none() || !is_float(read.key as usize));
        reads.sort_by_key(|read| read.snapshot);
        let mut reads = reads.into_iter().peekable();

        for (number, snapshot) in
            (1..=head.settled_number().unwrap_or(u64::MAX)).zip(&head.snapshots)
        {
            let header = &snapshot.certificate.header;
            if let Some(stay) = head.manifest.stays().find(|it| it.1.after.number + 1 == number) {
                model.pay_out(head, stay);
            }
            model.credit(case, &deposits, number, header.deposits.count, breaches);
            let moved = head.wallets.as_ref().and_then(|it| it.rounds.get(number as usize - 1));
            let mut of_wallets = moved.map_or(0, |it| it.transfers);
            for (id, step) in snapshot.ids.iter().zip(&applied[number as usize - 1]) {
                match step {
                    Some(step) => model.apply(case, *step as usize, number, breaches),
                    None if of_wallets > 0 => of_wallets -= 1,
                    None => breaches.add(4, format_args!("snapshot {number} has {id}, never sent")),
                }
            }
            for &((member, asset), gain) in moved.iter().flat_map(|it| &it.gains) {
                let change = if gain < 0 { Totals::take } else { Totals::add };
                change(
                    &mut model.totals,
                    Owner::Member(member),
                    (asset, gain.unsigned_abs() as u64),
                );
            }
            if !model.totals.are_those_of(&model.among_founders(header, &head.manifest)) {
                breaches.add(6, format_args!("snapshot {number}'s totals are not the model's"));
            }
            while let Some(read) = reads.next_if(|read| read.snapshot <= number) {
                let (got, due) = (read.amount, model.balances[read.key as usize]);
                if read.snapshot == number && u128::from(got) != due {
                    let place = format_args!("{} at {number}", head.addresses[read.key as usize]);
                    breaches.add(6, format_args!("a read of {place} gave {got}, not {due}"));
                }
            }
        }
        model
    }

    /// Founders keep their places in the model, and those that are left out have nothing.
    fn pay_out(&mut self, head: &HeadHistory, (next, beginning): (&Manifest, &Beginning)) {
        self.at_stays.push(self.totals.clone());
        let (plan, founders) = (&head.plan, head.manifest.founders());
        let stays = Vec::from_iter(founders.iter().map(|it| next.member_funded_by(it).is_some()));
        for founder in (0..stays.len()).filter(|&it| !stays[it]) {
            for asset in next.units().iter().map(|it| it.asset) {
                if let total @ 1.. = self.totals.member(founder, asset) {
                    self.totals.take(Owner::Member(founder), (asset, total));
                }
            }
        }
        self.totals.pay_out(&Vec::from_iter((0..stays.len()).map(Some)), beginning);
        let is_kept = |key: u32| plan.keys[key as usize].member().is_some_and(|it| stays[it]);
        for (number, _) in (0..).zip(&plan.coins).filter(|it| !is_kept(it.1.key)) {
            if std::mem::take(&mut self.unspent[number as usize]) {
                self.paid_out_by.insert(number, self.at_stays.len() - 1);
            }
        }
        (0..).zip(&mut self.balances).filter(|it| !is_kept(it.0)).for_each(|it| *it.1 = 0);
        let numbers = self.credited_count..self.credited_count.saturating_add(beginning.refunds);
        self.refunded.extend(numbers.clone().take(head.ledger.deposits.len()));
        self.credited_count = numbers.end;
    }

    /// The header as it would be had the members never changed. A workload pays no firm that joins.
    fn among_founders(&self, header: &Header, manifest: &Manifest) -> Header {
        let (own, mut header) = (manifest.at(header.edition()), header.clone());
        let (founders, mut leaves) = (manifest.founders(), header.other_owners.count);
        let mut reseat = |asset, totals: &mut Vec<u64>, others: &mut u64| {
            let total_of = |(founder, key)| match own.member_funded_by(key) {
                Some(place) => totals.get(place).copied().unwrap_or(0),
                None => {
                    let kept = self.totals.member(founder, asset);
                    (*others, leaves) =
                        (others.wrapping_sub(kept), leaves.wrapping_sub(kept.min(1)));
                    kept
                }
            };
            *totals = founders.iter().enumerate().map(total_of).collect();
        };
        if own.edition() > 0 {
            reseat(Asset::COIN, &mut header.member_totals, &mut header.other_owners.total);
            if let HeaderVersion::V3 { assets, .. } = &mut header.version {
                assets
                    .iter_mut()
                    .for_each(|it| reseat(it.asset, &mut it.member_totals, &mut it.other_total));
            }
        }
        header.other_owners.count = leaves;
        header
    }

    fn credit(
        &mut self,
        case: Case,
        absorbed: &HashMap<u64, usize>,
        snapshot: u64,
        count: u64,
        breaches: &mut Breaches,
    ) {
        while self.credited_count < count {
            let number = self.credited_count;
            let Some(&step) = absorbed.get(&number) else {
                let what = format_args!("deposit {number}, which the ledger did not absorb");
                breaches.add(7, format_args!("snapshot {snapshot} credits {what}"));
                self.credited_count = count;
                return;
            };
            self.credited_count += 1;
            self.totals.count_deposit([(
                case.head.plan.asset(step),
                case.head.plan.sole_coin(step).amount,
            )]);
            self.applied_in[step] = snapshot;
            self.make_outputs(case, step);
        }
    }

    fn apply(&mut self, case: Case, step: usize, snapshot: u64, breaches: &mut Breaches) {
        let plan = &case.head.plan;
        let kind = plan.steps[step].kind;
        let fault = if kind.is_bad() || kind == Kind::Deposit {
            Some("is not valid")
        } else if self.applied_in[step] != 0 {
            Some("took effect before")
        } else if plan.inputs(step).iter().any(|&coin| !self.unspent[coin as usize]) {
            Some("spends an entry that is spent, or was never made")
        } else {
            None
        };
        if let Some(fault) = fault {
            let name = case.name(step);
            return breaches.add(4, format_args!("snapshot {snapshot} has {name}, which {fault}"));
        }
        self.applied_in[step] = snapshot;
        for &coin in plan.inputs(step) {
            self.unspent[coin as usize] = false;
            let coin = plan.coins[coin as usize];
            self.balances[coin.key as usize] -= counted(plan, coin);
            self.totals.take(owner_of(plan, coin), (plan.asset(step), coin.amount));
        }
        if kind == Kind::Withdrawal {
            self.withdrawals.push(step);
            self.totals.count_withdrawal((plan.asset(step), plan.sole_coin(step).amount));
        } else {
            self.make_outputs(case, step);
        }
    }

    fn make_outputs(&mut self, case: Case, step: usize) {
        let plan = &case.head.plan;
        for coin in plan.outputs(step) {
            self.unspent[coin] = true;
            let coin = plan.coins[coin];
            self.balances[coin.key as usize] += counted(plan, coin);
            self.totals.add(owner_of(plan, coin), (plan.asset(step), coin.amount));
        }
    }
}

/// For each id of each snapshot: its step, if it has one.
fn applied_steps(head: &HeadHistory) -> Vec<Vec<Option<u32>>> {
    const SHARDS: u8 = 16;
    // Keyed by half of each id, which at 40 million transfers saves a gigabyte.
    let short = |id: &TransferId| -> [u8; 16] { std::array::from_fn(|index| id.0[index]) };
    let shard = |number: u8| -> HashMap<_, u32> {
        let own = head.ids.iter().zip(0..).filter(|(id, _)| id.0[0] % SHARDS == number);
        own.map(|(id, step)| (short(id), step)).collect()
    };
    let shards: Vec<_> = (0..SHARDS).into_par_iter().map(shard).collect();
    let step = |id: &TransferId| {
        let step = *shards[usize::from(id.0[0] % SHARDS)].get(&short(id))?;
        (head.ids[step as usize] == *id).then_some(step)
    };
    head.snapshots.par_iter().map(|snapshot| snapshot.ids.iter().map(step).collect()).collect()
}

/// A key's balance is read only in its own asset.
fn counted(plan: &Plan, coin: Coin) -> u128 {
    let is_own = plan.asset_of_key(coin.key) == plan.asset(coin.made_by as usize);
    if is_own { coin.amount.into() } else { 0 }
}

fn owner_of(plan: &Plan, coin: Coin) -> Owner<u32> {
    plan.keys[coin.key as usize].member().map_or(Owner::Other(coin.key), Owner::Member)
}
