//! Counts and times the answers that this server gives.

use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use hdrhistogram::Histogram;
use headwater_api::{Outcome, Recent};
use prometheus_client::encoding::{EncodeMetric, MetricEncoder, NoLabelSet};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::histogram::exponential_buckets;
use prometheus_client::registry::{Registry, Unit};

/// "Recent" is the period under way and the whole one before it.
pub const PERIOD: Duration = Duration::from_secs(5);
const SIGNIFICANT_DIGITS: u8 = 2;
/// A read that follows an idle time counts for no more than this.
const MOST_READ_WEIGHT: Duration = Duration::from_secs(1);
const FIRST_BUCKET_S: f64 = 0.0005;
/// Each is twice the last, up to about 16 seconds.
const BUCKETS: u16 = 16;

pub struct Metrics {
    answers: Family<[(&'static str, &'static str); 1], Counter>,
    /// The same counters, in the order of [`Outcome::ALL`], with no look-up on the hot path.
    by_outcome: [Counter; 5],
    waits: Mutex<Window>,
}

struct Window {
    period_start: Instant,
    /// Zero in the first period.
    previous_length: Duration,
    previous: Waits,
    current: Waits,
    last_read_end: Instant,
    ever: Buckets,
}

#[derive(Clone)]
struct Waits {
    saves_us: Histogram<u32>,
    /// Each counts once for every microsecond since the read before it ended.
    reads_us: Histogram<u32>,
}

impl Waits {
    fn reset(&mut self) {
        self.saves_us.reset();
        self.reads_us.reset();
    }
}

/// The library's histogram takes a lock for each value, and cannot take a frame's equal waits at once.
#[derive(Debug, Clone)]
struct Buckets {
    sum_s: f64,
    /// Each one's upper bound, and its own count.
    counts: Vec<(f64, u64)>,
}

impl EncodeMetric for Buckets {
    fn encode(&self, mut encoder: MetricEncoder) -> std::fmt::Result {
        let count = self.counts.iter().map(|(_, count)| count).sum();
        encoder.encode_histogram::<NoLabelSet>(self.sum_s, count, &self.counts, None)
    }

    fn metric_type(&self) -> MetricType {
        MetricType::Histogram
    }
}

impl Metrics {
    pub fn new() -> Self {
        let answers = Family::default();
        let counter =
            |outcome: Outcome| answers.get_or_create_owned(&[("outcome", outcome.name())]);
        let empty = Histogram::new(SIGNIFICANT_DIGITS).expect("at most 5 digits");
        let empty = Waits { saves_us: empty.clone(), reads_us: empty };
        let bounds = exponential_buckets(FIRST_BUCKET_S, 2.0, BUCKETS).chain([f64::INFINITY]);
        Self {
            by_outcome: Outcome::ALL.map(counter),
            answers,
            waits: Mutex::new(Window {
                period_start: Instant::now(),
                previous_length: Duration::ZERO,
                previous: empty.clone(),
                current: empty,
                last_read_end: Instant::now(),
                ever: Buckets { sum_s: 0.0, counts: bounds.map(|bound| (bound, 0)).collect() },
            }),
        }
    }

    /// Takes runs of answers: their outcome, when their transfers arrived, and their number.
    pub fn record(&self, runs: impl IntoIterator<Item = (Outcome, Instant, u32)>) {
        let now = Instant::now();
        let mut window = self.window(now);
        for (outcome, arrived, count) in runs {
            self.by_outcome[outcome as usize].inc_by(count.into());
            if outcome == Outcome::Saved {
                let waited = now.saturating_duration_since(arrived);
                let (ever, waited_s) = (&mut window.ever, waited.as_secs_f64());
                let bucket = ever.counts.partition_point(|(bound, _)| *bound < waited_s);
                ever.counts[bucket].1 += u64::from(count);
                ever.sum_s += waited_s * f64::from(count);
                // It grows to fit any value.
                let _ = window.current.saves_us.record_n(waited.as_micros() as u64, count);
            }
        }
    }

    /// For one that had to be confirmed, whether or not it was.
    pub fn record_read(&self, arrived: Instant, now: Instant) {
        let mut window = self.window(now);
        let gap = now.saturating_duration_since(window.last_read_end).min(MOST_READ_WEIGHT);
        window.last_read_end = window.last_read_end.max(now);
        let waited_us = now.saturating_duration_since(arrived).as_micros() as u64;
        let _ = window.current.reads_us.record_n(waited_us, gap.as_micros().max(1) as u32);
    }

    pub fn recent(&self) -> Recent {
        self.recent_at(Instant::now())
    }

    /// The waits are those of this moment, so each scrape needs a registry of its own.
    pub fn register(&self, registry: &mut Registry) {
        registry.register("answers", "Answers to submitted transfers", self.answers.clone());
        let help = "Time from a transfer's arrival to its saved answer";
        let waits = self.window(Instant::now()).ever.clone();
        registry.register_with_unit("save", help, Unit::Seconds, waits);
    }

    fn recent_at(&self, now: Instant) -> Recent {
        let window = self.window(now);
        let saves_us = window.previous.saves_us.clone() + &window.current.saves_us;
        let reads_us = window.previous.reads_us.clone() + &window.current.reads_us;
        let length = window.previous_length + now.saturating_duration_since(window.period_start);
        let quantile_ms = |waits_us: &Histogram<u32>, quantile| {
            (!waits_us.is_empty()).then(|| waits_us.value_at_quantile(quantile) as f64 / 1000.0)
        };
        Recent {
            saved_per_s: saves_us.len() as f64 / length.as_secs_f64().max(1.0),
            p50_ms: quantile_ms(&saves_us, 0.5),
            p99_ms: quantile_ms(&saves_us, 0.99),
            read_p50_ms: quantile_ms(&reads_us, 0.5),
            read_p99_ms: quantile_ms(&reads_us, 0.99),
        }
    }

    /// Moves the window on when it is used, so that an idle member needs no timer.
    fn window(&self, now: Instant) -> MutexGuard<'_, Window> {
        let mut guard = self.waits.lock().unwrap_or_else(PoisonError::into_inner);
        let window = &mut *guard;
        let age = now.saturating_duration_since(window.period_start);
        if age >= PERIOD {
            std::mem::swap(&mut window.previous, &mut window.current);
            window.current.reset();
            window.previous_length = PERIOD;
            window.period_start += PERIOD;
        }
        if age >= 2 * PERIOD {
            window.previous.reset();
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
        metrics.record([(Outcome::Saved, start, 1), (Outcome::Pending, start, 1)]);
        let recent = metrics.recent_at(start + PERIOD * 8 / 5);
        assert!((recent.saved_per_s - 1.0 / 8.0).abs() < 0.05, "{recent:?}");
        assert!(recent.p99_ms.is_some());
        assert_eq!(metrics.recent_at(start + PERIOD * 3), Recent::default());
    }

    #[test]
    fn quick_reads_do_not_hide_the_one_that_each_caller_waits_for() {
        let (metrics, mut now) = (Metrics::new(), Instant::now());
        for waited_ms in [300, 1, 1, 1].repeat(10) {
            let arrived = now;
            now += Duration::from_millis(waited_ms);
            metrics.record_read(arrived, now);
        }
        assert!((metrics.recent_at(now).wait_ms().unwrap() - 300.0).abs() < 5.0);
    }

    #[test]
    fn one_slow_read_among_occasional_ones_is_not_the_usual_wait() {
        let (metrics, mut now) = (Metrics::new(), Instant::now());
        for waited_ms in [2, 2, 400, 2, 2] {
            now += Duration::from_millis(500);
            metrics.record_read(now - Duration::from_millis(waited_ms), now);
        }
        let recent = metrics.recent_at(now);
        assert!(recent.wait_ms() < Some(3.0) && recent.worst_ms() > Some(390.0), "{recent:?}");
    }
}
