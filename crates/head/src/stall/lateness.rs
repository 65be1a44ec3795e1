//! Whose signature comes last, and by how much. A slow member owes nothing for long enough to be
//! named in a stall, and yet sets every round's pace.

use std::collections::BTreeMap;

use headwater_api::Lateness;
use headwater_format::limits::{MAX_MEMBERS, MAX_OPEN_ROUNDS};

use super::periods::Periods;

/// Status covers the present period, and the one before.
const PERIOD_US: u64 = 5_000_000;
/// Fewer rounds show only chance.
const LEAST_ROUNDS: u64 = 20;

#[derive(Clone, Copy, Default)]
struct Count {
    rounds: u64,
    waited_us: u64,
}

#[derive(Default)]
pub(crate) struct Laggards {
    /// By round: the members that have signed, by bit, and when the latest did.
    open: BTreeMap<u64, (u32, u64)>,
    counts: Periods<[Count; MAX_MEMBERS], PERIOD_US>,
}

impl Laggards {
    pub fn on_signed(&mut self, round: u64, member: usize, members: usize, now_us: u64) {
        let (signers, latest_us) = self.open.entry(round).or_default();
        if *signers & 1 << member != 0 {
            return;
        }
        *signers |= 1 << member;
        let waited_us = now_us - std::mem::replace(latest_us, now_us);
        if signers.count_ones() as usize == members {
            self.open.retain(|&open, _| open > round);
            let count = &mut self.counts.current(now_us)[member];
            *count = Count { rounds: count.rounds + 1, waited_us: count.waited_us + waited_us };
        } else if self.open.len() as u64 > 2 * MAX_OPEN_ROUNDS {
            self.open.pop_first();
        }
    }

    /// The member that has cost most comes first.
    pub fn lateness(&self, now_us: u64) -> Vec<Lateness> {
        let periods = self.counts.recent(now_us);
        let all_rounds: u64 = periods.clone().flatten().map(|it| it.rounds).sum();
        let of = |member: usize| {
            let own = periods.clone().map(|counts| counts[member]);
            let rounds: u64 = own.clone().map(|it| it.rounds).sum();
            let by_us = own.map(|it| it.waited_us).sum::<u64>().checked_div(rounds)?;
            Some(Lateness { member, last_percent: (100 * rounds).div_ceil(all_rounds), by_us })
        };
        let members = (0..MAX_MEMBERS).filter(|_| all_rounds >= LEAST_ROUNDS);
        let mut all: Vec<_> = members.filter_map(of).collect();
        all.sort_by_key(|it| std::cmp::Reverse(it.cost_us()));
        all
    }
}
