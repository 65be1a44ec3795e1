//! Which transfers a member has room for, and when the others should come back.
//!
//! A long wait is no proof of overload: a pause, a failover and a slow disk all cause one. So
//! transfers are refused only when memory demands it, or when the queue keeps growing although the
//! head is saving. `journal/decisions/overload.md` has the figures.

mod trend;

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use headwater_format::{Answer, Refusal};
use headwater_head::Tuning;

use self::trend::{LEAST_QUEUE, Totals, Trend};

/// With no new snapshot for this long, the head shows no rate.
const STALL: Duration = Duration::from_millis(700);
/// The refused are booked to come back at this many times the head's rate, so that it can rise.
const OVERBOOKING: f64 = 2.0;
/// A refusal is cheap, and a head that has put all its clients off for long stands idle.
const LONGEST_ADVICE: Duration = Duration::from_secs(1);

pub struct Admission {
    tuning: Tuning,
    answered: Arc<Answered>,
    queue: Mutex<Queue>,
}

/// How far the whole head has come.
#[derive(Clone, Copy, Default)]
pub struct Saved {
    pub snapshot: u64,
    /// Of all lanes, counted from any start.
    pub transfers: usize,
}

/// Totals, which the member's thread raises with no lock.
#[derive(Default)]
struct Answered {
    transfers: AtomicUsize,
    bytes: AtomicUsize,
}

/// The room that some admitted transfers take, until they are answered or this is dropped.
pub struct Seats {
    answered: Arc<Answered>,
    transfers: usize,
    bytes: usize,
}

struct Queue {
    /// Totals, like those of [`Answered`].
    taken: usize,
    taken_bytes: usize,
    /// The newest saved snapshot, and when it was first seen.
    saved: (u64, Instant),
    trend: Trend,
    /// When there should be room for all that have been told to come back.
    booked_until: Instant,
}

impl Admission {
    pub fn new(tuning: Tuning, now: Instant) -> Self {
        let (saved, trend) = ((0, now), Trend::new(now));
        let queue = Queue { taken: 0, taken_bytes: 0, saved, trend, booked_until: now };
        Self { tuning, answered: Arc::default(), queue: Mutex::new(queue) }
    }

    /// Whether so many are all refused, as there is room for none. It needs no look at them.
    pub fn turns_away(&self, offered: usize, saved: Saved, now: Instant) -> bool {
        let mut queue = self.queue();
        let (answered, open, open_bytes) = self.counts(&queue);
        let is_saving = queue.observe(saved, answered, now);
        let is_full = is_saving && !self.has_room(&queue, open, open_bytes);
        if is_full {
            let taken = queue.taken;
            queue.trend.on_offer(offered, 0, taken, now);
        }
        is_full
    }

    /// The transfers that have been answered, those that are open, and their bytes.
    fn counts(&self, queue: &Queue) -> (usize, usize, usize) {
        let answered = self.answered.transfers.load(Relaxed);
        (answered, queue.taken - answered, queue.taken_bytes - self.answered.bytes.load(Relaxed))
    }

    fn has_room(&self, queue: &Queue, open: usize, open_bytes: usize) -> bool {
        open < queue.trend.most_open() && self.tuning.has_room(open, open_bytes)
    }

    /// Seats the first of the transfers with these `lengths`, as many as there is room for.
    /// A token `is_within_share` if an overload is others' doing.
    pub fn admit(
        &self,
        lengths: impl ExactSizeIterator<Item = usize>,
        is_within_share: bool,
        saved: Saved,
        now: Instant,
    ) -> Seats {
        let (mut queue, offered) = (self.queue(), lengths.len());
        let (answered, open, open_bytes) = self.counts(&queue);
        let is_saving = queue.observe(saved, answered, now);
        // In a stall the member has time to spare, and can say more than `busy` when it is full.
        let is_limited = is_saving && !is_within_share;
        let (mut transfers, mut bytes) = (0, 0);
        for length in lengths {
            if is_limited && !self.has_room(&queue, open + transfers, open_bytes + bytes) {
                break;
            }
            (transfers, bytes) = (transfers + 1, bytes + length);
        }
        queue.taken += transfers;
        queue.taken_bytes += bytes;
        let taken = queue.taken;
        queue.trend.on_offer(offered, transfers, taken, now);
        Seats { answered: self.answered.clone(), transfers, bytes }
    }

    /// When the refused among `answers` should be sent again, if waiting is what they need. Each is
    /// booked after those refused before it, so that they do not all come back at once.
    pub fn advise(&self, answers: impl Iterator<Item = Answer>, now: Instant) -> Option<Duration> {
        let waits = answers.filter_map(shortest_wait);
        let (count, shortest) =
            waits.fold((0, Duration::ZERO), |all, it| (all.0 + 1, it.max(all.1)));
        let mut queue = (count > 0).then(|| self.queue())?;
        let turn = Duration::from_secs_f64(
            f64::from(count) / (OVERBOOKING * queue.trend.rate().max(LEAST_QUEUE as f64)),
        );
        queue.booked_until = (queue.booked_until.max(now) + turn).min(now + LONGEST_ADVICE);
        Some(shortest.max(queue.booked_until - now))
    }

    fn queue(&self) -> MutexGuard<'_, Queue> {
        self.queue.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// None unless it is a refusal that waiting helps.
pub fn shortest_wait(answer: Answer) -> Option<Duration> {
    let Answer::Refused(refusal) = answer else { return None };
    Some(Duration::from_millis(match refusal {
        Refusal::Busy => 50,
        Refusal::Stalled | Refusal::CatchingUp | Refusal::NotHereYet => 200,
        Refusal::Closing | Refusal::Upgrading | Refusal::Amending => 1000,
        Refusal::Invalid(_) => return None,
    }))
}

impl Queue {
    /// Returns whether the head is saving.
    fn observe(&mut self, saved: Saved, answered: usize, now: Instant) -> bool {
        let has_stalled = now.saturating_duration_since(self.saved.1) > STALL;
        if saved.snapshot > self.saved.0 {
            self.saved = (saved.snapshot, now);
        }
        let totals = Totals { taken: self.taken, answered, in_head: saved.transfers };
        match has_stalled {
            true => self.trend.on_stall(totals, now),
            false => self.trend.observe(totals, now),
        }
        !has_stalled
    }
}

impl Seats {
    pub fn count(&self) -> usize {
        self.transfers
    }

    /// For so many transfers that have had their last answer.
    pub fn free(&mut self, transfers: usize) {
        let transfers = transfers.min(self.transfers);
        if transfers > 0 {
            let bytes = self.bytes * transfers / self.transfers;
            self.answered.transfers.fetch_add(transfers, Relaxed);
            self.answered.bytes.fetch_add(bytes, Relaxed);
            (self.transfers, self.bytes) = (self.transfers - transfers, self.bytes - bytes);
        }
    }
}

impl Drop for Seats {
    fn drop(&mut self) {
        self.free(self.transfers);
    }
}

#[cfg(test)]
mod tests;
