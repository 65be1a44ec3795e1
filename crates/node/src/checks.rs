//! The signature checks of light rounds, in one queue for the thread that votes and its helpers.
//!
//! Helpers come first, as the thread that votes has other work. It takes what they cannot start.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard};

use headwater_head::Job;

#[derive(Default)]
struct Queue {
    jobs: VecDeque<Job>,
    busy_helpers: usize,
}

impl Queue {
    fn take(&mut self, least: usize, shares: usize) -> Option<Job> {
        let wanted = least.max(self.jobs.iter().map(Job::transfers).sum::<usize>() / shares);
        let mut job = self.jobs.pop_front()?;
        while least > 0
            && job.transfers() < wanted
            && let Some(next) = self.jobs.pop_front()
        {
            if let Some(apart) = job.absorb(next) {
                self.jobs.push_front(apart);
                break;
            }
        }
        Some(job)
    }
}

#[derive(Clone)]
pub struct Checks {
    queue: Arc<Mutex<Queue>>,
    helpers: usize,
}

impl Checks {
    pub fn new(cores: usize) -> Self {
        Self { queue: Arc::default(), helpers: cores - 1 }
    }

    fn queue(&self) -> MutexGuard<'_, Queue> {
        self.queue.lock().expect("a panic aborts the process")
    }

    /// If a helper is free, returns the jobs for it to run: this one, and then whichever wait.
    pub fn push(&self, job: Job) -> Option<impl Iterator<Item = Job> + use<>> {
        let mut queue = self.queue();
        if queue.busy_helpers >= self.helpers + headwater_mutants::lab::knob(17) as usize {
            if headwater_mutants::lab::knob(20) > 0 && !job.can_absorb() {
                queue.jobs.push_front(job)
            } else {
                queue.jobs.push_back(job)
            }
            return None;
        }
        queue.busy_helpers += 1;
        let checks = self.clone();
        let first = if headwater_mutants::lab::knob(20) > 0 {
            queue.jobs.push_back(job);
            None
        } else {
            Some(job)
        };
        Some(first.into_iter().chain(std::iter::from_fn(move || checks.take_or_leave())))
    }

    /// For the thread that votes.
    pub fn take(&self, is_running: bool) -> Option<Job> {
        if is_running {
            self.queue().take(headwater_mutants::lab::knob(20) as usize, 2)
        } else {
            let mut queue = self.queue();
            if queue.jobs.len() <= headwater_mutants::lab::knob(21) as usize {
                return None;
            }
            queue.jobs.pop_front()
        }
    }

    fn take_or_leave(&self) -> Option<Job> {
        let until = crate::clock::mono_us() + headwater_mutants::lab::knob(12);
        while self.queue().jobs.is_empty() && crate::clock::mono_us() < until {
            std::thread::yield_now();
        }
        let mut queue = self.queue();
        let job = queue.take(headwater_mutants::lab::knob(20) as usize, 2);
        queue.busy_helpers -= usize::from(job.is_none());
        job
    }
}
