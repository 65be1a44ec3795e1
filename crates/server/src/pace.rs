//! Holds the readers of old history to a share of the cores while the head is busy.
//!
//! A reader rests after its read, and keeps its turn meanwhile. Reads that memory answers are free.

use std::sync::{Mutex, PoisonError};
use std::time::Duration;

use headwater_format::Answer;
use headwater_format::limits::MAX_OPEN_ROUNDS;
use headwater_head::Reply;
use headwater_store::Database;
use tokio::time::Instant;

/// Of the log: about 1,000 transfers a second.
const BUSY_BYTES_PER_S: f64 = 500e3;
const LEAST_CORES: f64 = 0.1;
/// About three times what it costs to read that much, so that a reader who is behind catches up.
const CORES_PER_BYTE_PER_S: f64 = 6e-9;
/// Of the node's cores that are idle. Its readers count as its work, so they settle at a third.
const SPARE_SHARE: f64 = 0.5;
const TICKS_PER_S: f64 = 100.0;
/// After a pause, readers may use this long a time's share at once.
const SAVED_UP: Duration = Duration::from_millis(250);
const SAMPLE_GAP: Duration = Duration::from_millis(250);
const OLD_LOOKUP: Duration = Duration::from_micros(200);
/// It needs the headers of many later rounds.
const FAR_RECEIPT: Duration = Duration::from_millis(2);

pub struct Pace(Mutex<State>);

struct State {
    cores: f64,
    /// When it last looked, how much had been logged, and the processors' times.
    sample: (Instant, u64, Times),
    bytes_per_s: f64,
    spare_cores: f64,
    /// All reads so far are paid for by then.
    paid_at: Instant,
}

impl Pace {
    pub fn new(now: Instant, cores: usize) -> Self {
        let (cores, sample) = (cores as f64, (now, 0, Times::default()));
        Self(Mutex::new(State { cores, sample, bytes_per_s: 0.0, spare_cores: 0.0, paid_at: now }))
    }

    /// Returns once a read that took `cost` is paid for.
    pub async fn pay(&self, cost: Duration, db: &Database) {
        if !cost.is_zero() {
            let now = Instant::now();
            let until = self.charge(cost, db.appended_bytes(), Times::read, now);
            if until > now {
                tokio::time::sleep_until(until).await;
            }
        }
    }

    fn charge(
        &self,
        cost: Duration,
        appended_bytes: u64,
        times: impl Fn() -> Option<Times>,
        now: Instant,
    ) -> Instant {
        let state = &mut *self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let (then, before, earlier) = state.sample;
        if now >= then + SAMPLE_GAP {
            let (gap_s, times) = ((now - then).as_secs_f64(), times());
            state.bytes_per_s = appended_bytes.saturating_sub(before) as f64 / gap_s;
            state.spare_cores = times.map_or(0.0, |it| {
                let unused = state.cores - (it.worked_s - earlier.worked_s) / gap_s;
                unused.min((it.idle_s - earlier.idle_s) / gap_s)
            });
            state.sample = (now, appended_bytes, times.unwrap_or_default());
        }
        if state.bytes_per_s < BUSY_BYTES_PER_S {
            return now;
        }
        let cores = LEAST_CORES + CORES_PER_BYTE_PER_S * state.bytes_per_s;
        let cores = cores.max(SPARE_SHARE * state.spare_cores);
        let earliest = now.checked_sub(SAVED_UP).unwrap_or(now);
        state.paid_at = state.paid_at.max(earliest) + cost.div_f64(cores);
        state.paid_at
    }
}

/// Summed over all cores.
#[derive(Clone, Copy, Default)]
struct Times {
    /// By this process.
    worked_s: f64,
    /// Of the whole machine, with work of low priority.
    idle_s: f64,
}

impl Times {
    fn read() -> Option<Self> {
        let [own, all] =
            ["/proc/self/stat", "/proc/stat"].map(|it| std::fs::read_to_string(it).ok());
        let seconds = |text: &str, fields: [usize; 2]| -> Option<f64> {
            let ticks = |at| text.split_whitespace().nth(at)?.parse::<f64>().ok();
            Some((ticks(fields[0])? + ticks(fields[1])?) / TICKS_PER_S)
        };
        Some(Self {
            worked_s: seconds(own?.rsplit_once(')')?.1, [11, 12])?,
            idle_s: seconds(&all?, [2, 4])?,
        })
    }
}

/// About what the member spent on old history for this reply.
pub fn cost_of(reply: &Reply, db: &Database) -> Duration {
    match reply {
        Reply::Lookup(Answer::Saved { snapshot }) if *snapshot < db.rounds().start => OLD_LOOKUP,
        Reply::Receipt(Ok(receipt)) if receipt.snapshot.links.len() as u64 >= MAX_OPEN_ROUNDS => {
            FAR_RECEIPT
        }
        Reply::SnapshotReceipt(Some(it)) if it.snapshot.links.len() as u64 >= MAX_OPEN_ROUNDS => {
            FAR_RECEIPT
        }
        _ => Duration::ZERO,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The share of a core that a reader gets who never stops, while the head takes so many of eight.
    fn cores_at(transfers_per_s: f64, busy_cores: f64) -> f64 {
        cores_on(64.0, transfers_per_s, busy_cores)
    }

    /// Other programs leave the node `machines_cores`.
    fn cores_on(machines_cores: f64, transfers_per_s: f64, busy_cores: f64) -> f64 {
        let (start, cost, length) =
            (Instant::now(), Duration::from_millis(1), Duration::from_secs(60));
        let (pace, mut now, mut reads) = (Pace::new(start, 8), start, 0u32);
        while now < start + length {
            let appended_bytes = (now - start).as_secs_f64() * transfers_per_s * 480.0;
            let worked_s = (now - start).as_secs_f64() * busy_cores + (cost * reads).as_secs_f64();
            let idle_s = (now - start).as_secs_f64() * machines_cores - worked_s;
            now = pace
                .charge(
                    cost,
                    appended_bytes as u64,
                    || Some(Times { worked_s, idle_s }),
                    now + cost,
                )
                .max(now + cost);
            reads += 1;
        }
        (cost * reads).div_duration_f64(length)
    }

    #[test]
    fn readers_are_held_back_only_by_traffic_and_can_outrun_it() {
        assert_eq!((cores_at(0.0, 8.0), cores_at(500.0, 8.0)), (1.0, 1.0));
        assert!((0.15..0.17).contains(&cores_at(20_000.0, 8.0)));
        assert!(cores_at(500_000.0, 8.0) > 0.99);
    }

    #[test]
    fn readers_get_a_third_of_the_cores_that_the_head_leaves() {
        assert!((0.45..0.55).contains(&cores_at(20_000.0, 6.5)));
        assert!((0.45..0.55).contains(&cores_on(2.5, 20_000.0, 1.0)));
        assert!(cores_at(20_000.0, 1.0) > 0.99 && Times::read().is_some());
    }
}
