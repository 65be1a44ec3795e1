//! Which way this member's chunks go, and through whom. Nothing here affects safety.
//!
//! The reasons for these figures are in journal/decisions/relaying-lanes.md.

use std::collections::VecDeque;

use crate::ports::Peers;
use crate::seat::Seat;

const RATE_WINDOW_US: u64 = 100_000;
const RELAY_PASSED_OVER_US: u64 = 10_000_000;
/// With fewer, passing a lane on takes little or nothing off the busiest upload.
const LEAST_MEMBERS_TO_RELAY: usize = 4;
/// More than this at once would keep the votes behind it waiting.
const MOST_INLINE_BYTES: usize = 32 * 1024;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Route {
    /// To every peer, in order with the seal.
    Inline,
    /// Announced, and sent to every peer as bulk data.
    Direct,
    /// Announced, and cut into slices, each of which one peer passes on.
    Relayed,
}

#[derive(Clone, Copy, Default)]
struct Rate {
    bytes_in_window: u64,
    bytes_per_s: u64,
}

pub(super) struct Routes {
    me: usize,
    relay_above_bytes_per_s: u64,
    /// Of each lane.
    rates: Vec<Rate>,
    window_began_us: u64,
    last_relay: usize,
    /// Relays, and until when. The latest is last.
    passed_over: VecDeque<(usize, u64)>,
}

impl Routes {
    pub fn new(seat: &Seat) -> Self {
        Self {
            me: seat.me,
            relay_above_bytes_per_s: seat.relay_above_bytes_per_s,
            rates: vec![Rate::default(); seat.members()],
            window_began_us: 0,
            last_relay: seat.me,
            passed_over: VecDeque::new(),
        }
    }

    pub fn on_streamed(&mut self, member: usize, bytes: usize, now_us: u64) {
        let window_us = now_us.saturating_sub(self.window_began_us);
        if window_us >= RATE_WINDOW_US {
            // A mean of the last few windows, in which an idle spell weighs as much as it lasted.
            let past_us = 3 * RATE_WINDOW_US;
            for rate in &mut self.rates {
                let bytes = std::mem::take(&mut rate.bytes_in_window).saturating_mul(1_000_000);
                let sum = bytes.saturating_add(rate.bytes_per_s.saturating_mul(past_us));
                rate.bytes_per_s = sum / (past_us + window_us);
            }
            self.window_began_us = now_us;
        }
        self.rates[member].bytes_in_window += bytes as u64;
    }

    /// For so many `bytes` of this member's lane.
    pub fn choose(&self, bytes: usize) -> Route {
        let (members, rates) = (self.rates.len(), self.rates.iter().map(|it| it.bytes_per_s));
        let is_forced = self.relay_above_bytes_per_s == 0;
        let upload = self.rates[self.me].bytes_per_s * (members as u64 - 1);
        // Even lanes load every upload alike as they are, so a second hop would gain nothing.
        let is_uneven = || {
            rates.clone().max().unwrap_or(0) * members as u64 > rates.clone().sum::<u64>() * 3 / 2
        };
        let is_heavy = is_forced || (upload > self.relay_above_bytes_per_s && is_uneven());
        if is_heavy && members >= LEAST_MEMBERS_TO_RELAY {
            Route::Relayed
        } else if is_forced || bytes > MOST_INLINE_BYTES {
            Route::Direct
        } else {
            Route::Inline
        }
    }

    /// Peers take turns.
    pub fn next_relay(&mut self, links: &impl Peers, now_us: u64) -> Option<usize> {
        self.passed_over.retain(|&(_, until_us)| now_us < until_us);
        let members = self.rates.len();
        self.last_relay =
            (1..=members).map(|it| (self.last_relay + it) % members).find(|&peer| {
                let is_passed_over = self.passed_over.iter().any(|it| it.0 == peer);
                links.greeted().any(|it| it.0 == peer) && !is_passed_over
            })?;
        Some(self.last_relay)
    }

    /// Only a quarter are passed over at once. A complaint may be false, or come of a load that
    /// fewer relays would carry even worse.
    pub fn pass_over(&mut self, relay: usize, now_us: u64) {
        self.passed_over.retain(|it| it.0 != relay);
        self.passed_over.push_back((relay, now_us + RELAY_PASSED_OVER_US));
        if self.passed_over.len() > self.rates.len() / 4 {
            self.passed_over.pop_front();
        }
    }
}
