//! Tells an overload from a slow spell, and finds how long a queue keeps the head busy in one.
//!
//! All lanes wait in the same rounds. So each member aims for a wait, and all of them together then
//! keep the head's queue at about that length. `journal/decisions/overload.md` has the figures.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use headwater_mutants::mutant;
use tracing::debug;

const PERIOD: Duration = Duration::from_millis(500);
/// An overload begins once the queue has grown in this many periods in a row. One counts double
/// if it brought twice as many as the head answered, both then and before the queue grew.
const GROWING_PERIODS: u32 = 4;
/// And the queue must take this much longer to drain than the head's shortest wait.
const LONGEST_QUEUE: Duration = Duration::from_secs(1);
/// That is a forecast from a rate which lags, so some transfer must have waited this much longer.
const LONGEST_WAIT: Duration = Duration::from_millis(650);
/// The queue is then kept about this long: enough to keep the head busy, and too short for clients to resend.
const OVERLOAD_QUEUE: Duration = Duration::from_millis(400);
/// The shortest wait is that of so many periods, which reach back to before the queue grew.
const REMEMBERED_PERIODS: usize = 20;
/// The overload is over after this long with no refusal.
const CALM: Duration = Duration::from_secs(1);
/// The limit is too high once the lane's rate has been under this share of its best for this many
/// periods. A checkpoint's dip is shorter.
const LEAST_RATE_SHARE: f64 = 0.85;
const SLOW_PERIODS: usize = 8;
/// The limit may be what holds the whole head under this share of its best rate.
const LOW_HEAD_SHARE: f64 = 0.7;
/// It is lifted once the periods have fallen so far short of that in all. A dip to half for 2.5 s
/// stays under it, and a second with next to nothing does not.
const MOST_SHORTFALL: f64 = 1.1;
/// A queue that a lift has lengthened is tried at its old length after this long.
const LENGTHENED: Duration = Duration::from_secs(30);
/// A queue this short is never an overload.
pub(super) const LEAST_QUEUE: usize = 1024;
/// Arrivals are timed this far apart at least.
const MARK_GAP: Duration = Duration::from_millis(10);
/// Of each so many marks' waits the second shortest counts, as a bad transfer needs no round.
const MARKS_PER_WAIT: usize = 8;

/// How many transfers have ever been admitted, and how many of those have had an answer.
#[derive(Clone, Copy, Default)]
pub(super) struct Totals {
    pub taken: usize,
    pub answered: usize,
    /// Saved in all lanes. One lane's rate also falls when others take its share.
    pub in_head: usize,
}

pub(super) struct Trend {
    period: Period,
    /// The total that had been admitted at each of some recent times, until as many are answered.
    marks: VecDeque<(usize, Instant)>,
    /// The waits of the marks that have ended since one was last counted.
    ended: Vec<Duration>,
    /// Of the last periods in which any wait ended, newest first.
    shortest_waits: VecDeque<Duration>,
    /// Transfers answered a second, lately.
    rate: f64,
    /// Likewise, of all lanes.
    head_rate: f64,
    growing_periods: u32,
    /// The rate when the queue last did not grow.
    level_rate: f64,
    overload: Option<Overload>,
    lift: Option<Lift>,
    /// The limit's wait before the first lift, and when to go back to it.
    old_wait: Option<(Duration, Instant)>,
}

struct Period {
    start: Instant,
    before: Totals,
    offered: usize,
    shortest_wait: Option<Duration>,
}

struct Overload {
    limit: Limit,
    refused_at: Instant,
    slow_periods: usize,
    best_head_rate: f64,
    shortfall: f64,
}

/// As many transfers as are answered in `wait` at the `best_rate`.
#[derive(Clone, Copy)]
struct Limit {
    best_rate: f64,
    wait: Duration,
}

/// A head that has slowed can do less, or takes longer whatever its queue. Only in the second case
/// does a long queue bring its rate back, and no figure tells the two apart without that trial.
struct Lift {
    /// The total that had been admitted under the limit.
    taken: usize,
    overload: Overload,
}

impl Limit {
    /// The queue must outlast the `fixed` wait by a good deal, or the rate could never rise.
    fn new(best_rate: f64, fixed: Duration) -> Self {
        Self { best_rate, wait: (2 * fixed).clamp(OVERLOAD_QUEUE, fixed + OVERLOAD_QUEUE) }
    }
}

impl Period {
    fn new(start: Instant, before: Totals) -> Self {
        Self { start, before, offered: 0, shortest_wait: None }
    }
}

impl Trend {
    pub fn new(now: Instant) -> Self {
        Self {
            period: Period::new(now, Totals::default()),
            marks: VecDeque::new(),
            ended: Vec::new(),
            shortest_waits: VecDeque::new(),
            rate: 0.0,
            head_rate: 0.0,
            growing_periods: 0,
            level_rate: 0.0,
            overload: None,
            lift: None,
            old_wait: None,
        }
    }

    pub fn rate(&self) -> f64 {
        self.rate
    }

    pub fn most_open(&self) -> usize {
        let most = |it: &Overload| drained_in(it.limit.wait, it.limit.best_rate);
        self.overload.as_ref().map_or(usize::MAX, most)
    }

    /// A head that stands still shows no rate, and its queue grows under any load.
    pub fn on_stall(&mut self, totals: Totals, now: Instant) {
        (self.period, self.growing_periods) = (Period::new(now, totals), 0);
        self.marks.clear();
        // The head was only idle, and may be another by now.
        if totals.taken == totals.answered {
            self.shortest_waits.clear();
            self.lift = None;
        }
        self.overload.take_if(|it| now > it.refused_at + CALM);
    }

    /// Before each offer to a head that is saving.
    pub fn observe(&mut self, totals: Totals, now: Instant) {
        self.end_marks(totals.answered, now);
        let length = now.saturating_duration_since(self.period.start);
        if length < PERIOD {
            return;
        }
        let ended = std::mem::replace(&mut self.period, Period::new(now, totals));
        let drained = totals.answered - ended.before.answered;
        let head_rate = (totals.in_head - ended.before.in_head) as f64 / length.as_secs_f64();
        self.head_rate += (head_rate - self.head_rate) / 3.0;
        self.rate += (drained as f64 / length.as_secs_f64() - self.rate) / 3.0;
        if ended.offered > drained {
            let is_gross = ended.offered > 2 * drained.max(drained_in(length, self.level_rate));
            self.growing_periods += 1 + u32::from(is_gross);
        } else {
            (self.growing_periods, self.level_rate) = (0, self.rate);
        }
        ended.shortest_wait.into_iter().for_each(|it| self.shortest_waits.push_front(it));
        self.shortest_waits.truncate(REMEMBERED_PERIODS);
        if self.overload.is_some() {
            self.follow(head_rate, totals.taken, now);
        } else if let Some(lift) = self.lift.take_if(|it| ended.before.answered > it.taken) {
            self.end_lift(lift.overload, head_rate, now);
        } else if self.lift.is_none() {
            self.old_wait.take_if(|it| now >= it.1);
            self.judge(totals.taken - totals.answered, now);
        }
    }

    fn end_marks(&mut self, answered: usize, now: Instant) {
        while let Some((_, since)) = self.marks.pop_front_if(|it| it.0 <= answered) {
            self.ended.push(now.saturating_duration_since(since));
            if self.ended.len() == MARKS_PER_WAIT {
                self.ended.sort();
                let wait = self.ended.drain(..).nth(usize::from(!mutant("go-by-one-quick-answer")));
                self.period.shortest_wait = wait.into_iter().chain(self.period.shortest_wait).min();
            }
        }
    }

    /// `taken` is the total with the `admitted`.
    pub fn on_offer(&mut self, offered: usize, admitted: usize, taken: usize, now: Instant) {
        self.period.offered += offered;
        if admitted > 0 && self.marks.back().is_none_or(|it| now >= it.1 + MARK_GAP) {
            self.marks.push_back((taken - admitted + 1, now));
        }
        if let Some(overload) = self.overload.as_mut().filter(|_| admitted < offered) {
            overload.refused_at = now;
        }
    }

    /// `head_rate` is that of the last period alone.
    fn follow(&mut self, head_rate: f64, taken: usize, now: Instant) {
        self.overload.take_if(|it| now > it.refused_at + CALM);
        let Some(overload) = &mut self.overload else { return };
        let is_due = |it: &mut (_, _)| now >= it.1 && !mutant("keep-a-longer-queue");
        if let Some((wait, _)) = self.old_wait.take_if(is_due) {
            overload.limit.wait = wait;
        }
        overload.follow_lane(self.rate);
        overload.follow_head(head_rate, self.head_rate);
        let is_short = |it: &mut Overload| it.shortfall > MOST_SHORTFALL;
        if let Some(overload) =
            self.overload.take_if(|it| is_short(it) && !mutant("keep-any-limit"))
        {
            debug!(self.head_rate, overload.best_head_rate, "limit lifted");
            self.lift = Some(Lift { taken, overload });
        }
    }

    /// `head_rate` is that of the first whole period with a long queue.
    fn end_lift(&mut self, overload: Overload, head_rate: f64, now: Instant) {
        let Overload { limit, best_head_rate, .. } = overload;
        if head_rate > best_head_rate * LOW_HEAD_SHARE || mutant("take-a-queue-for-distance") {
            // The averages lag, and the next limit would start too low.
            (self.rate, self.head_rate) = (self.rate.max(limit.best_rate), head_rate);
            self.shortest_waits.truncate(2);
            let old_wait = self.old_wait.map_or(limit.wait, |it| it.0);
            self.old_wait = Some((old_wait, now + LENGTHENED));
        } else {
            self.begin_overload(Limit { best_rate: self.rate, ..limit }, now);
        }
    }

    fn begin_overload(&mut self, limit: Limit, now: Instant) {
        let (best_head_rate, shortfall) = (self.head_rate, 0.0);
        self.overload =
            Some(Overload { limit, refused_at: now, slow_periods: 0, best_head_rate, shortfall });
    }

    fn judge(&mut self, open: usize, now: Instant) {
        // Distance and slow disks make transfers wait however few there are.
        let fixed =
            self.shortest_waits.iter().copied().min().filter(|_| !mutant("admit-as-if-near"));
        let fixed = fixed.unwrap_or_default();
        let is_late = self.marks.front().is_some_and(|it| now > it.1 + fixed + LONGEST_WAIT);
        if self.growing_periods >= GROWING_PERIODS
            && (is_late || mutant("take-a-rising-rate-for-an-overload"))
            && open > drained_in(fixed + LONGEST_QUEUE, self.rate)
            && !mutant("admit-any-queue")
        {
            debug!(open, self.rate, ?self.shortest_waits, "overloaded");
            self.begin_overload(Limit::new(self.rate, fixed), now);
        }
    }
}

impl Overload {
    fn follow_lane(&mut self, rate: f64) {
        let best_rate = &mut self.limit.best_rate;
        *best_rate = best_rate.max(rate);
        let is_slow = rate < *best_rate * LEAST_RATE_SHARE;
        self.slow_periods = if is_slow { self.slow_periods + 1 } else { 0 };
        if self.slow_periods >= SLOW_PERIODS && !mutant("keep-the-best-rate") {
            (*best_rate, self.slow_periods) = (rate, 0);
        }
    }

    /// Rounds end in bursts, so the best is that of the `steady` rate.
    fn follow_head(&mut self, rate: f64, steady: f64) {
        self.best_head_rate = self.best_head_rate.max(steady);
        if self.best_head_rate > 0.0 {
            self.shortfall =
                (self.shortfall + LOW_HEAD_SHARE - rate / self.best_head_rate).max(0.0);
        }
    }
}

fn drained_in(time: Duration, rate: f64) -> usize {
    LEAST_QUEUE.max((time.as_secs_f64() * rate) as usize)
}
