//! Counts and times the answers that this server gives.

use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use headwater_api::{Outcome, Recent};
use headwater_format::Answer;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::{Registry, Unit};

/// "Recent" is the period under way and the whole one before it.
const PERIOD: Duration = Duration::from_secs(5);
const SIGNIFICANT_DIGITS: u8 = 2;

pub struct Metrics {
    answers: Family<[(&'static str, &'static str); 1], Counter>,
    /// The same counters, in the order of [`Outcome::ALL`], with no look-up on the hot path.
    by_outcome: [Counter; 5],
    save_seconds: Histogram,
    recent: Mutex<Window>,
}

struct Window {
    period_start: Instant,
    /// Zero in the first period.
    previous_length: Duration,
    previous_us: hdrhistogram::Histogram<u32>,
    current_us: hdrhistogram::Histogram<u32>,
}

impl Metrics {
    pub fn new() -> Self {
        let answers = Family::default();
        let counter =
            |outcome: Outcome| answers.get_or_create_owned(&[("outcome", outcome.name())]);
        let empty = hdrhistogram::Histogram::new(SIGNIFICANT_DIGITS).expect("at most 5 digits");
        Self {
            by_outcome: Outcome::ALL.map(counter),
            answers,
            // From half a millisecond to about 16 seconds.
            save_seconds: Histogram::new(exponential_buckets(0.0005, 2.0, 16)),
            recent: Mutex::new(Window {
                period_start: Instant::now(),
                previous_length: Duration::ZERO,
                previous_us: empty.clone(),
                current_us: empty,
            }),
        }
    }

    /// Each answer comes with the time at which its transfer arrived.
    pub fn record(&self, answers: impl IntoIterator<Item = (Answer, Instant)>) {
        let now = Instant::now();
        let mut window = self.window(now);
        for (answer, arrived) in answers {
            let outcome = Outcome::of(answer);
            self.by_outcome[outcome as usize].inc();
            if outcome == Outcome::Saved {
                let waited = now.saturating_duration_since(arrived);
                self.save_seconds.observe(waited.as_secs_f64());
                // It grows to fit any value.
                let _ = window.current_us.record(waited.as_micros() as u64);
            }
        }
    }

    pub fn recent(&self) -> Recent {
        self.recent_at(Instant::now())
    }

    pub fn register(&self, registry: &mut Registry) {
        registry.register("answers", "Answers to submitted transfers", self.answers.clone());
        let help = "Time from a transfer's arrival to its saved answer";
        registry.register_with_unit("save", help, Unit::Seconds, self.save_seconds.clone());
    }

    fn recent_at(&self, now: Instant) -> Recent {
        let window = self.window(now);
        let waits_us = window.previous_us.clone() + &window.current_us;
        let length = window.previous_length + now.saturating_duration_since(window.period_start);
        let quantile_ms = |quantile| {
            (!waits_us.is_empty()).then(|| waits_us.value_at_quantile(quantile) as f64 / 1000.0)
        };
        Recent {
            saved_per_s: waits_us.len() as f64 / length.as_secs_f64().max(1.0),
            p50_ms: quantile_ms(0.5),
            p99_ms: quantile_ms(0.99),
        }
    }

    /// Moves the window on when it is used, so that an idle member needs no timer.
    fn window(&self, now: Instant) -> MutexGuard<'_, Window> {
        let mut guard = self.recent.lock().unwrap_or_else(PoisonError::into_inner);
        let window = &mut *guard;
        let age = now.saturating_duration_since(window.period_start);
        if age >= PERIOD {
            std::mem::swap(&mut window.previous_us, &mut window.current_us);
            window.current_us.reset();
            window.previous_length = PERIOD;
            window.period_start += PERIOD;
        }
        if age >= 2 * PERIOD {
            window.previous_us.reset();
            window.period_start = now;
        }
        guard
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn recent_figures_count_only_saved_transfers_and_fade() {
        let (metrics, start) = (Metrics::new(), Instant::now());
        metrics.record([(Answer::Saved { snapshot: 1 }, start), (Answer::Pending, start)]);
        let recent = metrics.recent_at(start + PERIOD * 8 / 5);
        assert!((recent.saved_per_s - 1.0 / 8.0).abs() < 0.05, "{recent:?}");
        assert!(recent.p99_ms.is_some());
        assert_eq!(metrics.recent_at(start + PERIOD * 3), Recent::default());
    }
}
