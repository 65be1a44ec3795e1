//! What a head's stays put at stake: the money that they pay out, and the members that they leave out.

use super::{Custody, Kind, Plan};
use crate::workload::Workload;

/// A transfer that is due this near to a member's loss may or may not be saved before it.
const DOUBT_US: u64 = 2_000_000;

pub struct Stakes {
    /// By member: from when its keys and its connections are at stake.
    members_us: Vec<u64>,
    /// From when outside owners' entries are.
    outsiders_us: u64,
    /// When each stay's members were lost.
    losses_us: Vec<u64>,
}

impl Stakes {
    pub fn new(workload: &Workload, head: usize) -> Self {
        let mut members_us = vec![u64::MAX; workload.group(head).members];
        let (mut losses_us, before) = (Vec::new(), |at_us: u64| at_us.saturating_sub(DOUBT_US));
        for (stay, lost_us) in workload.stays(head) {
            losses_us.push(lost_us);
            stay.members
                .iter()
                .for_each(|&it| members_us[it] = members_us[it].min(before(lost_us)));
        }
        let outsiders_us = losses_us.iter().copied().map(before).min().unwrap_or(u64::MAX);
        Self { members_us, outsiders_us, losses_us }
    }

    /// Only then does a plan put transfers at stake.
    pub fn is_near_a_loss(&self, at_us: u64) -> bool {
        self.losses_us.iter().any(|it| it.abs_diff(at_us) <= DOUBT_US)
    }

    pub fn has_member(&self, member: usize, at_us: u64) -> bool {
        at_us >= self.members_us[member]
    }

    pub fn has_payee(&self, key: Custody, at_us: u64) -> bool {
        key.member().is_some_and(|it| self.has_member(it, at_us))
    }

    pub fn has_payer(&self, key: Custody, at_us: u64) -> bool {
        key.member().map_or(at_us >= self.outsiders_us, |it| self.has_member(it, at_us))
    }

    /// Whether a stay may keep it from being saved. Nothing spends what such a step makes.
    pub fn has_step(&self, plan: &Plan, step: usize) -> bool {
        let (at_us, key) =
            (plan.steps[step].due_us, |coin: usize| plan.keys[plan.coins[coin].key as usize]);
        plan.steps[step].kind == Kind::Payment
            && (self.has_member(plan.member(step), at_us)
                || plan.inputs(step).iter().any(|&it| self.has_payer(key(it as usize), at_us))
                || plan.outputs(step).any(|it| self.has_payee(key(it), at_us)))
    }
}
