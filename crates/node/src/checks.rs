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
        if queue.busy_helpers == self.helpers {
            queue.jobs.push_back(job);
            return None;
        }
        queue.busy_helpers += 1;
        let checks = self.clone();
        Some(std::iter::once(job).chain(std::iter::from_fn(move || checks.take_or_leave())))
    }

    /// For the thread that votes.
    pub fn take(&self) -> Option<Job> {
        self.queue().jobs.pop_front()
    }

    fn take_or_leave(&self) -> Option<Job> {
        let mut queue = self.queue();
        let job = queue.jobs.pop_front();
        queue.busy_helpers -= usize::from(job.is_none());
        job
    }
}
