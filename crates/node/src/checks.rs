//! The signature checks of light rounds, in one queue for the thread that votes and a helper.
//!
//! Whichever is free takes the next job, so no job waits for a thread to wake.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard};

use headwater_head::{Event, Job};
use headwater_store::Database;
use tokio::runtime::Handle;

use crate::driver::Inputs;

#[derive(Default)]
struct Queue {
    jobs: VecDeque<Job>,
    helpers: usize,
}

#[derive(Clone)]
pub struct Checks {
    queue: Arc<Mutex<Queue>>,
    most_helpers: usize,
}

impl Checks {
    pub fn new(cores: usize) -> Self {
        Self { queue: Arc::default(), most_helpers: (cores - 1) * headwater_mutants::knob!("HELPERS", 1) }
    }

    fn queue(&self) -> MutexGuard<'_, Queue> {
        self.queue.lock().expect("a panic aborts the process")
    }

    pub fn push(&self, job: Job) {
        self.queue().jobs.push_back(job);
    }

    pub fn is_helped(&self) -> bool {
        self.queue().helpers > 0
    }

    /// The next job for the thread that votes. If more wait, helpers from `pool` start on them.
    pub fn take(&self, pool: &Handle, db: &Database, inputs: &Inputs) -> Option<Job> {
        let mut queue = self.queue();
        let job = queue.jobs.pop_front()?;
        let more = queue.jobs.len().min(self.most_helpers).saturating_sub(queue.helpers);
        queue.helpers += more;
        drop(queue);
        for _ in 0..more {
            let (checks, db, inputs) = (self.clone(), db.clone(), inputs.clone());
            pool.spawn_blocking(move || {
                while let Some(job) = checks.take_or_leave() {
                    let _ = inputs.blocking_send(Event::Done(job.run(&db)).into());
                }
            });
        }
        Some(job)
    }

    fn take_or_leave(&self) -> Option<Job> {
        let mut queue = self.queue();
        let job = queue.jobs.pop_front();
        queue.helpers -= usize::from(job.is_none());
        job
    }
}
