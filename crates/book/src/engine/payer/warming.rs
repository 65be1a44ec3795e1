//! Fetching what the next orders need into the processor's cache. It changes nothing else.
//!
//! An order's memory has gone cold each time that the engine comes back to it, and waiting for one
//! piece after another took most of the engine's time. Short loops over many orders wait for all at once.

use std::hint::black_box;

use smallvec::SmallVec;

use super::Payer;
use super::lines::Open;
use crate::engine::Engine;
use crate::flights::Purpose;
use crate::prefetch::prefetch;
use crate::purse::Purse;
use crate::*;

/// So many flights or turns are warmed together.
pub const WARMED_AT_ONCE: usize = 64;
/// Fewer have not gone cold, or are not worth it.
const LEAST: usize = 8;

type Few<T> = SmallVec<[T; WARMED_AT_ONCE]>;

impl Payer {
    fn warm_purses(&self, pockets: impl Iterator<Item = Pocket>) -> Few<&Purse> {
        let purses = Few::from_iter(pockets.filter_map(|it| self.lines.purses.get(it)));
        purses.iter().for_each(|it| prefetch(*it));
        purses
    }

    fn warm_orders(&self, keys: &[IdHash]) {
        let all: Few<&Open> = keys.iter().filter_map(|key| Some(&**self.open.get(key)?)).collect();
        all.iter().for_each(|it| prefetch(*it));
        for Open { task, .. } in all {
            prefetch(&task.id[..]);
            prefetch(&task.senders[..]);
            task.order.iter().for_each(|it| prefetch(&it.output.reference[..]));
        }
    }

    /// Of the purses whose turn is next, each with its first order.
    pub(super) fn warm_turns(&self) {
        if self.lines.turns.len() >= LEAST {
            let purses = self.warm_purses(self.lines.turns.iter().take(WARMED_AT_ONCE).copied());
            let listed = purses.into_iter().filter(|it| it.is_listed).inspect(|it| it.warm());
            self.warm_orders(
                &listed.flat_map(|it| it.queue.iter().next()).map(|it| it.1).collect::<Few<_>>(),
            );
        }
    }

    /// Of a purse's next orders.
    pub(super) fn warm_queue(&self, keys: &[IdHash]) {
        if keys.len() >= LEAST {
            keys.chunks(WARMED_AT_ONCE).for_each(|it| self.warm_orders(it));
        }
    }
}

impl<R: Rows> Engine<R> {
    /// Call it with the requests that are about to be made, if there are many.
    pub fn warm_for<'a>(&self, requests: impl Iterator<Item = &'a Keyed> + Clone) {
        let keys = Vec::from_iter(requests.clone().map(Keyed::key));
        self.reader.cache.warm(&keys);
        keys.iter().for_each(|key| _ = black_box(self.payer.open.get(key)));
        for Keyed(_, request) in requests.clone() {
            prefetch(&request.id[..]);
            prefetch(&request.senders[..]);
            request.action.order().into_iter().for_each(|it| prefetch(&it.output.reference[..]));
        }
        self.payer
            .lines
            .purses
            .warm(requests.filter_map(|it| it.1.action.order()).map(Order::pocket));
    }

    /// Of the next flights that are saved.
    pub(super) fn warm_landings(&self) {
        let flights: Few<_> = self.payer.flights.saved().take(WARMED_AT_ONCE).collect();
        if flights.len() >= LEAST {
            let ended = flights.iter().filter_map(|it| match it.purpose {
                Purpose::Ends(key) => Some(key),
                _ => None,
            });
            let (keys, pockets) =
                (Few::from_iter(ended), || flights.iter().flat_map(|it| it.pocket).map(|it| it.0));
            let purses = self.payer.warm_purses(pockets());
            self.reader.cache.warm(&keys);
            self.payer.warm_orders(&keys);
            purses.into_iter().for_each(Purse::warm);
            self.payer.lines.purses.warm(pockets());
        }
    }
}
