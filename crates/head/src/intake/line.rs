//! Questions on their way to history, of which jobs get only what they can soon finish.
//!
//! The rest wait here, where one that is given up costs nothing, and where they keep no look-up from
//! its turn. Time is counted in looks, so that a member that was itself paused does not blame its disk.
//! Callers take turns, so one's flood holds up only its own questions.

use std::collections::VecDeque;

use headwater_format::Answer;
use headwater_mutants::mutant;
use headwater_store::{Caller, Horizon};

use crate::jobs::awaited::{Awaited, Waiter};
use crate::jobs::verdicts::Question;

/// The bytes that jobs may have together. Each input costs a look-up, so bytes measure the work better
/// than transfers do.
const WIDEST_WINDOW: usize = 2 << 20;
const NARROWEST_WINDOW: usize = 4 << 10;
/// Enough for every thread to have one, and the next.
const JOBS_PER_WINDOW: usize = 32;

/// Those that were asked together. Each has its ticket, or its number in the log.
struct Asked {
    questions: VecDeque<(u64, Question)>,
    at: Horizon,
    since: u64,
}

/// One caller's, oldest first. It is never empty.
struct Queue {
    caller: Caller,
    asked: VecDeque<Asked>,
}

/// What a question is told if its time runs out: while history is silent, and while it is only busy.
pub(super) struct Fallback {
    pub who: u64,
    pub silent: Answer,
    pub crowded: Answer,
}

impl Fallback {
    pub fn of((who, question): &(u64, Question)) -> Self {
        let silent = question.without_history();
        Self { who: *who, silent, crowded: question.when_crowded().unwrap_or(silent) }
    }
}

struct Running {
    fallbacks: Vec<Fallback>,
    bytes: usize,
    since: u64,
    handed_out: u64,
    waiter: Waiter,
}

pub(super) struct Batch {
    pub who: Vec<u64>,
    pub questions: Vec<Question>,
    pub at: Horizon,
    pub awaited: Awaited,
}

pub(super) struct Line {
    /// The first has the next turn.
    waiting: VecDeque<Queue>,
    running: VecDeque<Running>,
    running_bytes: usize,
    window: usize,
    looks: u64,
    /// How many a question may wait.
    patience: u64,
    /// Since a job last ended.
    silent_looks: u64,
}

impl Line {
    pub fn new(patience: u64) -> Self {
        let (waiting, running, running_bytes, looks, silent_looks) = Default::default();
        Self {
            waiting,
            running,
            running_bytes,
            window: WIDEST_WINDOW,
            looks,
            patience,
            silent_looks,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty() && self.running.is_empty()
    }

    /// A wait of more looks than this is a long one.
    fn brief(&self) -> u64 {
        (self.patience / 4).max(1)
    }

    pub fn is_history_answering(&self) -> bool {
        self.silent_looks <= self.brief()
    }

    fn place_of(&self, caller: Caller) -> Option<usize> {
        self.waiting.iter().position(|it| it.caller == caller || mutant("one-line-for-all-tokens"))
    }

    /// Its next question would be likely to run out of time behind its others.
    pub fn is_crowded(&self, caller: Caller) -> bool {
        let is_old = |at: usize| self.looks - self.waiting[at].asked[0].since > self.brief();
        self.place_of(caller).is_some_and(is_old) && self.is_history_answering()
    }

    pub fn push(&mut self, questions: Vec<(u64, Question)>, at: Horizon) {
        let mut rest = VecDeque::from(questions);
        while let Some(caller) = rest.front().map(|it| it.1.caller) {
            let own = std::iter::from_fn(|| rest.pop_front_if(|it| it.1.caller == caller));
            let asked = Asked { questions: own.collect(), at, since: self.looks };
            match self.place_of(caller) {
                Some(place) => self.waiting[place].asked.push_back(asked),
                None => self.waiting.push_back(Queue { caller, asked: [asked].into() }),
            }
        }
    }

    /// The next job's, if there is room for one.
    pub fn hand_out(&mut self) -> Option<Batch> {
        let is_unlimited = mutant("ask-history-all-at-once");
        let window = if is_unlimited { WIDEST_WINDOW } else { self.window };
        let mut queue =
            self.waiting.pop_front_if(|_| self.running_bytes < window || is_unlimited)?;
        let first = &mut queue.asked[0];
        let (mut batch, mut bytes) = (Vec::new(), 0);
        while let Some(next) = first.questions.pop_front_if(|_| bytes < window / JOBS_PER_WINDOW) {
            bytes += next.1.bytes.len();
            batch.push(next);
        }
        let (Asked { at, since, .. }, waiter) = (&*first, Waiter::default());
        let (at, since, awaited) = (*at, *since, waiter.for_job());
        queue.asked.pop_front_if(|it| it.questions.is_empty());
        self.waiting.extend((!queue.asked.is_empty()).then_some(queue));
        let fallbacks = batch.iter().map(Fallback::of).collect();
        self.running.push_back(Running { fallbacks, bytes, since, handed_out: self.looks, waiter });
        self.running_bytes += bytes;
        let (who, questions) = batch.into_iter().unzip();
        Some(Batch { who, questions, at, awaited })
    }

    /// For the job whose questions begin with that one's. False if they have been given up.
    pub fn on_ended(&mut self, first: u64) -> bool {
        self.silent_looks = 0;
        let place = self.running.iter().position(|it| it.fallbacks[0].who == first);
        let Some(Running { bytes, handed_out, .. }) = place.and_then(|at| self.running.remove(at))
        else {
            return false;
        };
        // It doubles, or halves, with each window's worth of jobs.
        let window = match self.looks - handed_out > self.brief() {
            true => self.window.min(self.running_bytes).saturating_sub(bytes / 2),
            false => self.window + bytes,
        };
        self.window = window.clamp(NARROWEST_WINDOW, WIDEST_WINDOW);
        self.running_bytes -= bytes;
        true
    }

    pub fn look(&mut self) {
        self.silent_looks = if self.is_empty() { 0 } else { self.silent_looks + 1 };
        self.looks += 1;
    }

    /// Gives up the jobs whose time has run out. They do no more, and leave their room to others.
    pub fn drop_overdue_jobs(&mut self) -> Vec<Fallback> {
        let (mut overdue, oldest) = (Vec::new(), self.looks.saturating_sub(self.patience));
        let (late, rest): (VecDeque<_>, _) =
            self.running.drain(..).partition(|it| it.since < oldest);
        self.running = rest;
        for job in late {
            if job.waiter.has_job_begun() && self.looks - job.handed_out > self.brief() {
                self.window = (self.window.min(self.running_bytes) / 2).max(NARROWEST_WINDOW);
            }
            self.running_bytes -= job.bytes;
            overdue.extend(job.fallbacks);
        }
        overdue
    }

    /// Likewise for those that no job has.
    pub fn drop_overdue(&mut self) -> Vec<(u64, Question)> {
        let (mut overdue, oldest) = (Vec::new(), self.looks.saturating_sub(self.patience));
        self.waiting.retain_mut(|Queue { asked, .. }| {
            let late = std::iter::from_fn(|| asked.pop_front_if(|it| it.since < oldest));
            overdue.extend(late.flat_map(|it| it.questions));
            !asked.is_empty()
        });
        overdue
    }

    /// For questions that are never given up: a job that hangs leaves its room to others.
    pub fn pass_hung_jobs(&mut self) {
        let oldest = self.looks.saturating_sub(self.patience);
        while let Some(job) = self.running.pop_front_if(|it| it.handed_out < oldest) {
            self.window = (self.window / 2).max(NARROWEST_WINDOW);
            self.running_bytes -= job.bytes;
        }
    }
}
