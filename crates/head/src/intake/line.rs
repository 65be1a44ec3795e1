//! Questions on their way to history, of which jobs get only what they can soon finish.
//!
//! The rest wait here, where one that is given up costs nothing, and where they keep no look-up from
//! its turn. Time is counted in looks, so that a member that was itself paused does not blame its disk.

use std::collections::VecDeque;

use headwater_format::Answer;
use headwater_mutants::mutant;
use headwater_store::Horizon;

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
    waiting: VecDeque<Asked>,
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

    /// A question that came now would be likely to run out of time behind the others.
    pub fn is_crowded(&self) -> bool {
        let is_old = |it: &Asked| self.looks - it.since > self.brief();
        self.waiting.front().is_some_and(is_old) && self.is_history_answering()
    }

    pub fn push(&mut self, questions: Vec<(u64, Question)>, at: Horizon) {
        if !questions.is_empty() {
            self.waiting.push_back(Asked { questions: questions.into(), at, since: self.looks });
        }
    }

    /// The next job's, if there is room for one.
    pub fn hand_out(&mut self) -> Option<Batch> {
        let is_unlimited = mutant("ask-history-all-at-once");
        let window = if is_unlimited { WIDEST_WINDOW } else { self.window };
        let first =
            self.waiting.front_mut().filter(|_| self.running_bytes < window || is_unlimited)?;
        let (mut batch, mut bytes) = (Vec::new(), 0);
        while let Some(next) = first.questions.pop_front_if(|_| bytes < window / JOBS_PER_WINDOW) {
            bytes += next.1.bytes.len();
            batch.push(next);
        }
        let (Asked { at, since, .. }, waiter) = (&*first, Waiter::default());
        let (at, since, awaited) = (*at, *since, waiter.for_job());
        self.waiting.pop_front_if(|it| it.questions.is_empty());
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
        while let Some(job) = self.running.pop_front_if(|it| it.since < oldest) {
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
        let oldest = self.looks.saturating_sub(self.patience);
        let overdue = std::iter::from_fn(|| self.waiting.pop_front_if(|it| it.since < oldest));
        overdue.flat_map(|it| it.questions).collect()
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
