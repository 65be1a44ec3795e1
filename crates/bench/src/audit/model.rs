//! The driver's own books. It applies each snapshot's transfers as planned, and compares totals.

use foldhash::HashMap;
use headwater_format::{Header, TransferId};

use super::{Breaches, Case};
use crate::history::{Fate, Read};
use crate::plan::{Coin, Kind};

pub(super) struct Model {
    /// By step: the snapshot that applied or credited it, or 0.
    pub applied_in: Vec<u64>,
    /// By key.
    pub balances: Vec<u128>,
    pub member_totals: Vec<u128>,
    other_total: u128,
    /// The steps of the withdrawals, by number.
    pub withdrawals: Vec<usize>,
    withdrawn: u128,
    credited_count: u64,
    credited: u128,
    unspent: Vec<bool>,
}

impl Model {
    /// Ends at the snapshot that the head settled on, or else at the last one fetched.
    pub fn replay(case: Case, breaches: &mut Breaches) -> Self {
        let (head, plan) = (case.head, &case.head.plan);
        let mut model = Self {
            applied_in: vec![0; plan.steps.len()],
            balances: vec![0; plan.keys.len()],
            member_totals: vec![0; head.manifest.members.len()],
            other_total: 0,
            withdrawals: Vec::new(),
            withdrawn: 0,
            credited_count: 0,
            credited: 0,
            unspent: vec![false; plan.coins.len()],
        };
        // Keyed by half of each id, which at 40 million transfers saves a gigabyte.
        let short = |id: &TransferId| -> [u8; 16] { std::array::from_fn(|index| id.0[index]) };
        let steps: HashMap<_, u32> = head.ids.iter().map(short).zip(0..).collect();
        let deposits = head.ledger.deposits.iter().filter_map(|deposit| match deposit.fate {
            Fate::Absorbed { number } => Some((number, deposit.step)),
            _ => None,
        });
        let deposits: HashMap<u64, usize> = deposits.collect();
        let mut reads: Vec<Read> = head.probes.iter().filter_map(|probe| probe.read).collect();
        reads.sort_by_key(|read| read.snapshot);
        let mut reads = reads.into_iter().peekable();

        for (number, snapshot) in
            (1..=head.settled_number().unwrap_or(u64::MAX)).zip(&head.snapshots)
        {
            let header = &snapshot.certificate.header;
            model.credit(case, &deposits, number, header.deposits.count, breaches);
            for id in &snapshot.ids {
                match steps.get(&short(id)).map(|&step| step as usize) {
                    Some(step) if head.ids[step] == *id => {
                        model.apply(case, step, number, breaches)
                    }
                    _ => breaches.add(4, format_args!("snapshot {number} has {id}, never sent")),
                }
            }
            if !model.matches(header) {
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
            self.credited += u128::from(case.head.plan.sole_coin(step).amount);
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
            self.change(case, plan.coins[coin as usize], u128::wrapping_sub);
        }
        if kind == Kind::Withdrawal {
            self.withdrawals.push(step);
            self.withdrawn += u128::from(plan.sole_coin(step).amount);
        } else {
            self.make_outputs(case, step);
        }
    }

    fn make_outputs(&mut self, case: Case, step: usize) {
        for coin in case.head.plan.outputs(step) {
            self.unspent[coin] = true;
            self.change(case, case.head.plan.coins[coin], u128::wrapping_add);
        }
    }

    fn change(&mut self, case: Case, coin: Coin, by: impl Fn(u128, u128) -> u128) {
        let total = match case.head.plan.keys[coin.key as usize].member() {
            Some(member) => &mut self.member_totals[member],
            None => &mut self.other_total,
        };
        for sum in [total, &mut self.balances[coin.key as usize]] {
            *sum = by(*sum, coin.amount.into());
        }
    }

    fn matches(&self, header: &Header) -> bool {
        header.member_totals.iter().map(|&total| u128::from(total)).eq(self.member_totals.clone())
            && u128::from(header.other_owners.total) == self.other_total
            && header.deposits.total == self.credited
            && header.withdrawals.total == self.withdrawn
            && header.withdrawals.count == self.withdrawals.len() as u64
    }
}
