//! The workload's distributions, on one seeded generator.

use std::ops::Range;

use rand::distr::weighted::WeightedIndex;
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_distr::LogNormal;
use rand_distr::weighted::WeightedAliasIndex;

use super::{Custody, Plan};
use crate::workload::{HeadGroup, Traffic};

const MAX_AMOUNT: f64 = 1e12;

pub(super) struct Draws {
    pub rng: Xoshiro256PlusPlus,
    weights: WeightedIndex<f64>,
    amounts: LogNormal<f64>,
    members: Vec<MemberDraws>,
}

struct MemberDraws {
    /// In the order that first entries and payers rank them.
    keys: Range<u32>,
    payee_ranking: Vec<u32>,
    lines: Range<u16>,
    holders: Ranks,
    payers: Ranks,
    payees: Ranks,
}

/// Zipf's law as a table, which is several times quicker to draw from than its formula.
type Ranks = WeightedAliasIndex<f64>;

fn ranks(count: usize, skew: f64) -> anyhow::Result<Ranks> {
    Ok(Ranks::new((1..=count).map(|rank| (rank as f64).powf(-skew)).collect())?)
}

impl Draws {
    /// Also gives `plan` its keys.
    pub fn new(
        seed: u64,
        group: &HeadGroup,
        traffic: &Traffic,
        plan: &mut Plan,
    ) -> anyhow::Result<Self> {
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
        plan.keys.extend((0..group.members as u8).map(|member| Custody::Funds { member }));
        let mut members = Vec::new();
        for (member, &count) in (0u8..).zip(&group.owners) {
            let first = plan.keys.len();
            let own = (count as f64 * group.self_custody_share).round() as usize;
            plan.keys.resize(first + own, Custody::Own);
            plan.keys.resize(first + count, Custody::Account { member });
            plan.keys[first..].shuffle(&mut rng);
            let keys = first as u32..plan.keys.len() as u32;
            let mut payee_ranking: Vec<u32> = keys.clone().collect();
            payee_ranking.shuffle(&mut rng);
            let first_line = |of: u8| plan.lines.partition_point(|&to| to < of) as u16;
            members.push(MemberDraws {
                keys,
                payee_ranking,
                lines: first_line(member)..first_line(member + 1),
                holders: ranks(count, group.entry_skew)?,
                payers: ranks(count, traffic.payer_skew)?,
                payees: ranks(count, traffic.payee_skew)?,
            });
        }
        let weights = WeightedIndex::new(&group.weights)?;
        let amounts = LogNormal::new(traffic.amount_median.ln(), traffic.amount_sigma)?;
        Ok(Self { rng, weights, amounts, members })
    }

    pub fn chance(&mut self, share: f64) -> bool {
        self.rng.random::<f64>() < share
    }

    pub fn amount(&mut self) -> u64 {
        self.rng.sample(self.amounts).round().clamp(1.0, MAX_AMOUNT) as u64
    }

    pub fn amounts(&mut self, count: usize) -> u64 {
        (0..count).map(|_| self.amount()).sum()
    }

    pub fn member(&mut self) -> usize {
        self.rng.sample(&self.weights)
    }

    pub fn other_member(&mut self, member: usize) -> usize {
        let count = self.members.len();
        (member + self.rng.random_range(1..count)) % count
    }

    pub fn line(&mut self, member: usize) -> u16 {
        self.rng.random_range(self.members[member].lines.clone())
    }

    pub fn keys(&self, member: usize) -> Range<u32> {
        self.members[member].keys.clone()
    }

    /// The key of one of the head's first entries.
    pub fn holder(&mut self) -> u32 {
        let member = self.member();
        self.members[member].keys.start + self.rank(member, |of| &of.holders)
    }

    pub fn payer(&mut self, member: usize) -> u32 {
        self.members[member].keys.start + self.rank(member, |of| &of.payers)
    }

    pub fn payee(&mut self) -> u32 {
        let member = self.member();
        let rank = self.rank(member, |of| &of.payees);
        self.members[member].payee_ranking[rank as usize]
    }

    fn rank(&mut self, member: usize, skew: impl Fn(&MemberDraws) -> &Ranks) -> u32 {
        self.rng.sample(skew(&self.members[member])) as u32
    }
}
