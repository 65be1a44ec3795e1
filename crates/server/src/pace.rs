//! Holds the readers of old history to a share of one core while the head is busy.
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
/// After a pause, readers may use this long a time's share at once.
const SAVED_UP: Duration = Duration::from_millis(250);
const SAMPLE_GAP: Duration = Duration::from_millis(250);
const OLD_LOOKUP: Duration = Duration::from_micros(200);
/// It needs the headers of many later rounds.
const FAR_RECEIPT: Duration = Duration::from_millis(2);

pub struct Pace(Mutex<State>);

struct State {
    /// When it last looked at how much has been logged.
    sample: (Instant, u64),
    bytes_per_s: f64,
    /// All reads so far are paid for by then.
    paid_at: Instant,
}

impl Pace {
    pub fn new(now: Instant) -> Self {
        Self(Mutex::new(State { sample: (now, 0), bytes_per_s: 0.0, paid_at: now }))
    }

    /// Returns once a read that took `cost` is paid for.
    pub async fn pay(&self, cost: Duration, db: &Database) {
        if !cost.is_zero() {
            let now = Instant::now();
            let until = self.charge(cost, db.appended_bytes(), now);
            if until > now {
                tokio::time::sleep_until(until).await;
            }
        }
    }

    fn charge(&self, cost: Duration, appended_bytes: u64, now: Instant) -> Instant {
        let state = &mut *self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let (then, before) = state.sample;
        if now >= then + SAMPLE_GAP {
            state.bytes_per_s =
                appended_bytes.saturating_sub(before) as f64 / (now - then).as_secs_f64();
            state.sample = (now, appended_bytes);
        }
        if state.bytes_per_s < BUSY_BYTES_PER_S {
            return now;
        }
        let cores = LEAST_CORES + CORES_PER_BYTE_PER_S * state.bytes_per_s;
        let earliest = now.checked_sub(SAVED_UP).unwrap_or(now);
        state.paid_at = state.paid_at.max(earliest) + cost.div_f64(cores);
        state.paid_at
    }
}

/// About what the member spent on old history for this reply.
pub fn cost_of(reply: &Reply, db: &Database) -> Duration {
    match reply {
        Reply::Lookup(Answer::Saved { snapshot }) if *snapshot < db.rounds().start => OLD_LOOKUP,
        Reply::Receipt(Ok(receipt)) if receipt.snapshot.links.len() as u64 >= MAX_OPEN_ROUNDS => {
            FAR_RECEIPT
        }
        _ => Duration::ZERO,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The share of a core that a reader gets who never stops.
    fn cores_at(transfers_per_s: f64) -> f64 {
        let (start, cost, length) =
            (Instant::now(), Duration::from_millis(1), Duration::from_secs(60));
        let (pace, mut now, mut reads) = (Pace::new(start), start, 0);
        while now < start + length {
            let appended_bytes = (now - start).as_secs_f64() * transfers_per_s * 480.0;
            now = pace.charge(cost, appended_bytes as u64, now + cost).max(now + cost);
            reads += 1;
        }
        (cost * reads).div_duration_f64(length)
    }

    #[test]
    fn readers_are_held_back_only_by_traffic_and_can_outrun_it() {
        assert_eq!((cores_at(0.0), cores_at(500.0)), (1.0, 1.0));
        assert!((0.15..0.17).contains(&cores_at(20_000.0)));
        assert!(cores_at(500_000.0) > 0.99);
    }
}
