//! Joins jobs that wait for a thread, where they are cheaper together.
//!
//! So batches of signatures stay small and prompt while a thread is free, and grow once none is.

use std::sync::{Arc, Mutex, MutexGuard};

use headwater_head::Job;

/// A job that more can join, until a thread takes it.
#[derive(Clone)]
pub struct Waiting(Arc<Mutex<Option<Job>>>);

impl From<Waiting> for Job {
    fn from(waiting: Waiting) -> Self {
        waiting.job().take().expect("one thread takes it")
    }
}

impl Waiting {
    fn job(&self) -> MutexGuard<'_, Option<Job>> {
        self.0.lock().expect("a panic aborts the process")
    }

    /// Gives the job back if it cannot join.
    fn absorb(&self, job: Job) -> Option<Job> {
        match &mut *self.job() {
            Some(waiting) => waiting.absorb(job),
            None => Some(job),
        }
    }
}

#[derive(Default)]
pub struct Merging {
    newest: Option<Waiting>,
}

impl Merging {
    /// None if it has joined an earlier job, and so needs no thread of its own.
    pub fn add(&mut self, mut job: Job) -> Option<Waiting> {
        if let Some(newest) = &self.newest {
            job = newest.absorb(job)?;
        }
        let can_absorb = job.can_absorb();
        let waiting = Waiting(Arc::new(Mutex::new(Some(job))));
        if can_absorb {
            self.newest = Some(waiting.clone());
        }
        Some(waiting)
    }
}
