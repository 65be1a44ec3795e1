//! The phases' transfers, with their chains, rivals, duplicates, bad copies and funding.

use std::ops::Range;

use headwater_format::Asset;
use rand::RngExt;
use rand::distr::weighted::WeightedIndex;
use rand_distr::Exp1;

use super::draws::Draws;
use super::load::Loaded;
use super::purses::Purses;
use super::{Duplicate, Kind, Plan, Slot, Stakes};
use crate::workload::{Ending, Phase, Traffic, Workload, micros};

/// An output is spent no sooner than this after its transfer was due, chains aside.
const RIPENING_US: u64 = 1_000_000;
const CHAIN_GAP_US: u64 = 1_000;
const MAX_DUPLICATE_DELAY_US: u64 = 10_000_000;
const DRAWS_PER_DEPOSIT: usize = 100;
/// Of the chains near a loss, those that pay no heed to it.
const HEEDLESS_SHARE: f64 = 0.5;
const BAD_KINDS: [Kind; 4] =
    [Kind::BadSignature, Kind::WrongKey, Kind::Overspend, Kind::UnknownInput];

struct Planner<'a> {
    plan: &'a mut Plan,
    draws: Draws,
    purses: Purses,
    traffic: &'a Traffic,
    members: usize,
    /// The chance that a chain grows by one more transfer.
    link_chance: f64,
    /// The mean number of transfers in a chain, counting a lone transfer as a chain of one.
    chain_length: f64,
    bad_count: usize,
    stakes: Stakes,
    /// What is drawn keeps clear of all that is at stake at this time.
    wary_at_us: u64,
}

/// A phase's shapes.
struct Shapes<'a>(&'a Phase, WeightedIndex<f64>);

pub(super) fn add(
    plan: &mut Plan,
    draws: Draws,
    loaded: &Loaded,
    workload: &Workload,
    head: usize,
) -> anyhow::Result<()> {
    let (group, traffic) = (workload.group(head), &workload.traffic);
    let members = group.members;
    let mut purses = Purses::new(plan.keys.len(), members);
    loaded
        .coins
        .iter()
        .cloned()
        .flatten()
        .for_each(|coin| purses.put(plan.coins[coin as usize].key, coin, 0));
    let (link_chance, chain_length) = chain_odds(traffic);
    let (stakes, bad_count, wary_at_us) = (Stakes::new(workload, head), 0, 0);
    let mut planner = Planner {
        plan,
        draws,
        purses,
        traffic,
        members,
        link_chance,
        chain_length,
        bad_count,
        stakes,
        wary_at_us,
    };
    for (phase, span) in workload.phase_spans_us() {
        planner.phase(phase, span, group.rate_scale)?;
    }
    if workload.expect.ending == Ending::Open {
        for (member, coin) in loaded.farewell_coins.clone().enumerate() {
            let at = Slot { due_us: micros(workload.duration_s), line: planner.draws.line(member) };
            planner.plan.push(Kind::Farewell, at, &[coin], &[(member as u32, 1)]);
        }
    }
    Ok(())
}

/// Finds the chance of one more link that makes `chain_share` of all transfers chained ones.
fn chain_odds(traffic: &Traffic) -> (f64, f64) {
    let depth = traffic.chain_depth.max(1) as i32;
    let length = |chance: f64| (0..depth).map(|links| chance.powi(links)).sum::<f64>();
    let (mut low, mut high) = (0.0, 1.0);
    for _ in 0..40 {
        let middle = (low + high) / 2.0;
        let too_few = 1.0 - 1.0 / length(middle) < traffic.chain_share && depth > 1;
        (low, high) = if too_few { (middle, high) } else { (low, middle) };
    }
    (low, length(low))
}

impl Planner<'_> {
    fn phase(&mut self, phase: &Phase, span: Range<u64>, rate_scale: f64) -> anyhow::Result<()> {
        let shapes = Shapes(phase, WeightedIndex::new(phase.shapes.iter().map(|shape| shape.2))?);
        let spaced = |count: usize, kind| {
            let gap_us = (span.end - span.start) as f64 / count as f64;
            (0..count).map(move |index| (span.start + (gap_us * (index as f64 + 0.5)) as u64, kind))
        };
        let mut funding: Vec<_> = spaced(phase.deposits, Kind::Deposit).collect();
        funding.extend(spaced(phase.withdrawals, Kind::Withdrawal));
        funding.sort_by_key(|(due_us, _)| *due_us);
        let mut funding = funding.into_iter().peekable();

        // Clumps are drawn at the phase's top rate, and thinned to the rate of the moment.
        let [first_rate, last_rate] = phase.rate;
        let top_rate = first_rate.max(last_rate);
        let clumps_per_s = top_rate * rate_scale / self.traffic.burst / self.chain_length;
        let mut elapsed_s = 0.0;
        loop {
            elapsed_s += self.draws.rng.sample::<f64, _>(Exp1) / clumps_per_s;
            let due_us = span.start + micros(elapsed_s.min(phase.for_s));
            while let Some((due_us, kind)) = funding.next_if(|next| next.0 <= due_us) {
                self.funding(kind, due_us);
            }
            if due_us >= span.end {
                return Ok(());
            }
            let rate = first_rate + (last_rate - first_rate) * elapsed_s / phase.for_s;
            if self.draws.chance(rate / top_rate) {
                self.clump(&shapes, due_us);
            }
        }
    }

    fn funding(&mut self, kind: Kind, due_us: u64) {
        let member = self.member_at(due_us);
        let at = Slot { due_us, line: self.draws.line(member) };
        if kind == Kind::Deposit {
            let output = (
                self.key_in(Asset::COIN, |it| it.payer(member)),
                self.draws.amounts(DRAWS_PER_DEPOSIT),
            );
            self.plan.push(kind, at, &[], &[output]);
        } else if let Some(inputs) = self.take(member, 1, due_us) {
            let coin = self.plan.coins[inputs[0] as usize];
            self.plan.push(kind, at, &inputs, &[(coin.key, coin.amount)]);
        }
    }

    fn clump(&mut self, shapes: &Shapes, due_us: u64) {
        if self.stakes.is_near_a_loss(due_us) && self.draws.chance(HEEDLESS_SHARE) {
            self.heedless_payment(shapes, due_us);
        }
        let member = self.member_at(due_us);
        let home = self.draws.line(member);
        loop {
            let away = self.draws.chance(self.traffic.away_share);
            let line = if away { self.line_elsewhere(home) } else { home };
            self.chain(shapes, member, Slot { due_us, line });
            if self.draws.chance(1.0 / self.traffic.burst) {
                return;
            }
        }
    }

    /// From here on it keeps clear of what is at stake, also for a chain's last link.
    fn member_at(&mut self, due_us: u64) -> usize {
        self.wary_at_us = due_us + RIPENING_US;
        loop {
            let member = self.draws.member();
            if !self.stakes.has_member(member, self.wary_at_us) {
                return member;
            }
        }
    }

    /// It may pay a firm that is lost, spend what a stay pays out, or go through the lost node.
    fn heedless_payment(&mut self, shapes: &Shapes, due_us: u64) {
        self.wary_at_us = 0;
        let (member, (input_count, output_count)) = (self.draws.member(), self.shape(shapes));
        let at = Slot { due_us, line: self.draws.line(member) };
        let Some(inputs) = self.take(member, input_count, due_us) else { return };
        let outputs = self.outputs(&inputs, output_count);
        let step = self.plan.push(Kind::Payment, at, &inputs, &outputs);
        if !self.stakes.has_step(self.plan, step) {
            self.keep(self.plan.outputs(step), at);
        }
    }

    /// One payment, and the transfers chained to it.
    fn chain(&mut self, shapes: &Shapes, member: usize, mut at: Slot) {
        let (input_count, output_count) = self.shape(shapes);
        let Some(inputs) = self.take(member, input_count, at.due_us) else { return };
        let mut length = 1;
        while length < self.traffic.chain_depth && self.draws.chance(self.link_chance) {
            length += 1;
        }
        // A bad transfer goes just ahead of a valid one and names its inputs, to do the most harm.
        for _ in 0..length {
            if self.draws.chance(self.traffic.invalid_share) {
                self.bad(at, &inputs, output_count);
            }
        }
        let outputs = self.outputs(&inputs, output_count);
        // Only lone payments get rivals, so they get them more often than the share of all.
        let rival_chance =
            self.traffic.double_spend_share * self.chain_length / (1.0 - self.link_chance);
        if length == 1 && self.draws.chance(rival_chance) {
            self.send(Kind::Contested, at, &inputs, &outputs);
            let outputs = self.outputs(&inputs, output_count);
            at.line = self.line_elsewhere(at.line);
            self.plan.push(Kind::Rival, at, &inputs, &outputs);
            return;
        }
        let mut made = self.send(Kind::Payment, at, &inputs, &outputs);
        for _ in 1..length {
            let link = [made.end as u32 - 1];
            let payer = self.plan.keys[self.plan.coins[link[0] as usize].key as usize];
            if self.stakes.has_payer(payer, self.wary_at_us) {
                break;
            }
            self.keep(made.start..made.end - 1, at);
            at.due_us += CHAIN_GAP_US;
            let (_, output_count) = self.shape(shapes);
            let outputs = self.outputs(&link, output_count);
            made = self.send(Kind::Chained, at, &link, &outputs);
        }
        self.keep(made, at);
    }

    fn bad(&mut self, at: Slot, inputs: &[u32], output_count: usize) {
        let kind = BAD_KINDS[self.bad_count % BAD_KINDS.len()];
        self.bad_count += 1;
        let mut outputs = self.outputs(inputs, output_count);
        outputs[0].1 += u64::from(kind == Kind::Overspend);
        self.plan.push(kind, at, inputs, &outputs);
    }

    /// Adds a valid transfer, perhaps with a duplicate, and returns its coins.
    fn send(
        &mut self,
        kind: Kind,
        at: Slot,
        inputs: &[u32],
        outputs: &[(u32, u64)],
    ) -> Range<usize> {
        let step = self.plan.push(kind, at, inputs, outputs);
        if self.draws.chance(self.traffic.duplicate_share) {
            let due_us = at.due_us + self.draws.rng.random_range(0..MAX_DUPLICATE_DELAY_US);
            let line = if self.draws.chance(0.5) { self.line_elsewhere(at.line) } else { at.line };
            self.plan.duplicates.push(Duplicate { due_us, step: step as u32, line });
        }
        self.plan.outputs(step)
    }

    fn keep(&mut self, coins: Range<usize>, at: Slot) {
        for coin in coins {
            self.purses.put(self.plan.coins[coin].key, coin as u32, at.due_us + RIPENING_US);
        }
    }

    /// Spends from `member`, or from the next member that has anything.
    fn take(&mut self, member: usize, count: usize, now_us: u64) -> Option<Vec<u32>> {
        let mut members = (member..self.members).chain(0..member);
        let may_pay =
            |key: u32| !self.stakes.has_payer(self.plan.keys[key as usize], self.wary_at_us);
        let taken = members
            .find_map(|from| self.purses.take(&mut self.draws, (from, may_pay), count, now_us));
        self.plan.unfunded += u64::from(taken.is_none());
        taken
    }

    fn outputs(&mut self, inputs: &[u32], count: usize) -> Vec<(u32, u64)> {
        let coins = &self.plan.coins;
        let payer = coins[inputs[0] as usize].key;
        let total: u64 = inputs.iter().map(|&coin| coins[coin as usize].amount).sum();
        let asset = self.plan.asset_of_key(payer);
        let count = total.min(count as u64);
        if count == 1 {
            return vec![(self.key_in(asset, Draws::payee), total)];
        }
        let mut outputs = Vec::with_capacity(count as usize);
        outputs.extend((1..count).map(|_| (self.key_in(asset, Draws::payee), self.draws.amount())));
        let sum = |outputs: &[(u32, u64)]| outputs.iter().map(|output| output.1).sum::<u64>();
        let wanted = sum(&outputs);
        if wanted >= total {
            // The change keeps an even share. Were it one unit, the head would fill with dust.
            let spare = u128::from((total - count) / count * (count - 1));
            for (_, amount) in &mut outputs {
                *amount = 1 + (u128::from(*amount) * spare / u128::from(wanted)) as u64;
            }
        }
        outputs.push((payer, total - sum(&outputs)));
        outputs
    }

    fn key_in(&mut self, asset: Asset, draw: impl Fn(&mut Draws) -> u32) -> u32 {
        loop {
            let key = draw(&mut self.draws);
            let is_lost = self.stakes.has_payee(self.plan.keys[key as usize], self.wary_at_us);
            if self.plan.asset_of_key(key) == asset && !is_lost {
                return key;
            }
        }
    }

    fn shape(&mut self, Shapes(phase, shares): &Shapes) -> (usize, usize) {
        let (inputs, outputs, _) = phase.shapes[self.draws.rng.sample(shares)];
        (inputs, outputs)
    }

    /// A connection to any member but the one that `line` goes to.
    fn line_elsewhere(&mut self, line: u16) -> u16 {
        loop {
            let member = self.draws.other_member(self.plan.lines[usize::from(line)].into());
            if !self.stakes.has_member(member, self.wary_at_us) {
                return self.draws.line(member);
            }
        }
    }
}
