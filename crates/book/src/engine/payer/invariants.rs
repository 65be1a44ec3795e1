//! What must hold of the payer between polls. It takes time for each pending id, so only builds
//! with debug assertions check it, as the simulator's do.

use std::collections::{BTreeMap, BTreeSet};

use headwater_mutants::assert_rule;

use super::Payer;
use super::lines::Line;
use crate::flights::Purpose;

/// With more, only some polls are checked, or a long backlog would take quadratic time.
const ALWAYS_CHECKED: usize = 64;

impl Payer {
    pub(crate) fn check_invariants(&self) {
        let size = (self.open.len() + self.flights.all().len()) as u64 / ALWAYS_CHECKED as u64;
        if !cfg!(debug_assertions)
            || !(self.now_ms ^ self.flights.next_number()).is_multiple_of(size + 1)
        {
            return;
        }
        let on_their_way = self.flights.all().flat_map(|it| match &it.purpose {
            Purpose::Ends(key) | Purpose::Refuses { key, .. } => std::slice::from_ref(key),
            Purpose::Lists(keys) => keys,
            Purpose::Splits(_) | Purpose::Probes | Purpose::Chore => &[],
        });
        let (on_their_way, mut sums) = (BTreeSet::from_iter(on_their_way), BTreeMap::new());
        for (key, open) in &self.open {
            let has_flight = on_their_way.contains(key);
            assert_rule(!open.line.is_signed() || has_flight, "what is signed is on its way");
            assert_rule(
                open.line != Line::Signed || open.was_signed,
                "a signed payment is remembered",
            );
            let Some((pocket, order)) = open.pocket.zip(open.task.order.as_ref()) else { continue };
            let (pending, queued, owed) = sums.entry(pocket).or_insert((0, 0, 0));
            *pending += 1;
            *queued += usize::from(open.line == Line::Purse);
            *owed += u128::from(order.cost()) * u128::from(open.is_owed());
        }
        for (pocket, sums) in sums {
            let it = &self.lines.purses[pocket];
            assert_rule(sums == (it.pending, it.queue.len(), it.owed), "a purse counts its orders");
            let are_parts = it.owed >= it.promised && it.promised >= it.ending.max(it.batched);
            assert_rule(are_parts, "a purse keeps only money that it owes");
        }
        for pocket in self.flights.all().filter_map(|it| Some(it.pocket?.0)) {
            assert_rule(!self.lines.purses[pocket].is_idle(), "a purse knows what is on its way");
        }
    }
}
