//! Which transfers a member has room for, and when the others should come back.
//!
//! A long wait is no proof of overload: a pause, a failover and a slow disk all cause one. So
//! transfers are refused only when memory demands it, or when the queue keeps growing although the
//! head is saving. `journal/decisions/overload.md` has the figures.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use headwater_format::{Answer, Refusal};
use headwater_head::Tuning;

const PERIOD: Duration = Duration::from_millis(500);
/// An overload begins once the queue has grown in this many periods in a row,
const GROWING_PERIODS: u32 = 4;
/// and would take longer than this to drain.
const LONGEST_QUEUE: Duration = Duration::from_secs(1);
/// It is then kept this long: enough to keep the head busy, and too short for clients to resend.
const OVERLOAD_QUEUE: Duration = Duration::from_millis(400);
/// The overload is over after this long with no refusal,
const CALM: Duration = Duration::from_secs(1);
/// or when the rate falls to this share, as the short queue may be the cause.
const LEAST_RATE_SHARE: f64 = 0.7;
/// The head then has this long to show what it saves with a long one.
const LENIENCE: Duration = Duration::from_secs(5);
/// With no new snapshot for this long, the head shows no rate.
const STALL: Duration = Duration::from_millis(700);
/// A queue this short is never an overload.
const LEAST_QUEUE: usize = 1024;
/// The refused are booked to come back at this many times the head's rate, so that it can rise.
const OVERBOOKING: f64 = 2.0;
/// A refusal is cheap, and a head that has put all its clients off for long stands idle.
const LONGEST_ADVICE: Duration = Duration::from_secs(1);

pub struct Admission {
    tuning: Tuning,
    answered: Arc<Answered>,
    queue: Mutex<Queue>,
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
    /// Transfers answered a second, lately.
    rate: f64,
    /// When there should be room for all that have been told to come back.
    booked_until: Instant,
}

/// Since the head last stood still.
struct Trend {
    period_start: Instant,
    answered_before: usize,
    offered: usize,
    growing_periods: u32,
    overload: Option<Overload>,
    lenient_until: Instant,
}

struct Overload {
    best_rate: f64,
    refused_at: Instant,
}

impl Admission {
    pub fn new(tuning: Tuning, now: Instant) -> Self {
        let (saved, trend) = ((0, now), Trend::new(now, 0));
        let queue = Queue { taken: 0, taken_bytes: 0, saved, trend, rate: 0.0, booked_until: now };
        Self { tuning, answered: Arc::default(), queue: Mutex::new(queue) }
    }

    /// Seats the first of the transfers with these `lengths`, as many as there is room for.
    /// `saved` is the newest snapshot. A token `is_within_share` if an overload is others' doing.
    pub fn admit(
        &self,
        lengths: impl ExactSizeIterator<Item = usize>,
        is_within_share: bool,
        saved: u64,
        now: Instant,
    ) -> Seats {
        let (mut queue, offered) = (self.queue(), lengths.len());
        let answered = self.answered.transfers.load(Relaxed);
        let open = queue.taken - answered;
        let open_bytes = queue.taken_bytes - self.answered.bytes.load(Relaxed);
        let is_saving = queue.observe(saved, answered, offered, now);
        // In a stall the member has time to spare, and can say more than `busy` when it is full.
        let is_limited = is_saving && !is_within_share;
        let most = queue.trend.most_open();
        let (mut transfers, mut bytes) = (0, 0);
        for length in lengths {
            let open = open + transfers;
            if is_limited && (open >= most || !self.tuning.has_room(open, open_bytes + bytes)) {
                break;
            }
            (transfers, bytes) = (transfers + 1, bytes + length);
        }
        if let Some(overload) = queue.trend.overload.as_mut().filter(|_| transfers < offered) {
            overload.refused_at = now;
        }
        queue.taken += transfers;
        queue.taken_bytes += bytes;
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
            f64::from(count) / (OVERBOOKING * queue.rate.max(LEAST_QUEUE as f64)),
        );
        queue.booked_until = (queue.booked_until.max(now) + turn).min(now + LONGEST_ADVICE);
        Some(shortest.max(queue.booked_until - now))
    }

    fn queue(&self) -> MutexGuard<'_, Queue> {
        self.queue.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

fn shortest_wait(answer: Answer) -> Option<Duration> {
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
    fn observe(&mut self, saved: u64, answered: usize, offered: usize, now: Instant) -> bool {
        let has_stalled = now.saturating_duration_since(self.saved.1) > STALL;
        if saved > self.saved.0 {
            self.saved = (saved, now);
        }
        let (trend, open) = (&mut self.trend, self.taken - answered);
        let period = now.saturating_duration_since(trend.period_start);
        if has_stalled {
            *trend = Trend::new(now, answered);
        } else if period >= PERIOD {
            let drained = answered - trend.answered_before;
            self.rate = self.rate.midpoint(drained as f64 / period.as_secs_f64());
            trend.growing_periods =
                if trend.offered > drained { trend.growing_periods + 1 } else { 0 };
            (trend.period_start, trend.answered_before, trend.offered) = (now, answered, 0);
            trend.judge(open, self.rate, now);
        }
        trend.offered += offered;
        !has_stalled
    }
}

impl Trend {
    fn new(now: Instant, answered_before: usize) -> Self {
        Self {
            period_start: now,
            answered_before,
            offered: 0,
            growing_periods: 0,
            overload: None,
            lenient_until: now,
        }
    }

    fn judge(&mut self, open: usize, rate: f64, now: Instant) {
        let is_growing = self.growing_periods >= GROWING_PERIODS && now >= self.lenient_until;
        if let Some(Overload { best_rate, refused_at }) = &mut self.overload {
            *best_rate = best_rate.max(rate);
            if rate < *best_rate * LEAST_RATE_SHARE {
                (self.overload, self.lenient_until) = (None, now + LENIENCE);
            } else if now > *refused_at + CALM {
                self.overload = None;
            }
        } else if is_growing && open > drained_in(LONGEST_QUEUE, rate) {
            self.overload = Some(Overload { best_rate: rate, refused_at: now });
        }
    }

    fn most_open(&self) -> usize {
        self.overload.as_ref().map_or(usize::MAX, |it| drained_in(OVERLOAD_QUEUE, it.best_rate))
    }
}

fn drained_in(time: Duration, rate: f64) -> usize {
    LEAST_QUEUE.max((time.as_secs_f64() * rate) as usize)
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
