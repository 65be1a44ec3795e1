//! The signature checks of light rounds, in one queue for the thread that votes and its helpers.
//!
//! Jobs come small, as their transfers arrive, and whichever thread is free first joins them into a
//! batch. So none waits for a helper that is still waking. See `journal/decisions/what-a-step-waits-for.md`.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard};

use headwater_head::Job;

/// A smaller batch costs much more for each transfer.
const GOOD_BATCH: usize = 12;

#[derive(Default)]
struct Queue {
    jobs: VecDeque<Job>,
    busy_helpers: usize,
}

impl Queue {
    /// About half of what waits, so that another thread can end with the rest at the same time.
    fn take(&mut self) -> Option<Job> {
        let wanted = GOOD_BATCH.max(self.jobs.iter().map(Job::transfers).sum::<usize>() / 2);
        let mut batch = self.jobs.pop_front()?;
        while batch.transfers() < wanted
            && let Some(next) = self.jobs.pop_front()
        {
            if let Some(apart) = batch.absorb(next) {
                self.jobs.push_front(apart);
                break;
            }
        }
        Some(batch)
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

    /// If a helper is free, returns the jobs for it to run.
    pub fn push(&self, job: Job) -> Option<impl Iterator<Item = Job> + use<>> {
        let mut queue = self.queue();
        match job.can_absorb() {
            true => queue.jobs.push_back(job),
            // Clients' transfers must be checked in time for the next seal.
            false => queue.jobs.push_front(job),
        }
        if queue.busy_helpers == self.helpers {
            return None;
        }
        queue.busy_helpers += 1;
        let checks = self.clone();
        Some(std::iter::from_fn(move || checks.take_or_leave()))
    }

    /// For the thread that votes.
    pub fn take(&self) -> Option<Job> {
        self.queue().take()
    }

    fn take_or_leave(&self) -> Option<Job> {
        let mut queue = self.queue();
        let job = queue.take();
        queue.busy_helpers -= usize::from(job.is_none());
        job
    }
}
