//! Lets a job that is still queued learn that nobody waits for it any more.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use headwater_mutants::mutant;

/// Whoever waits for the job holds this. Once it is dropped, the job does no more.
#[derive(Default)]
pub(crate) struct Waiter(Arc<AtomicBool>);

/// The job's end. The default is for one whose result is always wanted.
#[derive(Default)]
pub(crate) struct Awaited(Option<Weak<AtomicBool>>);

impl Waiter {
    pub fn for_job(&self) -> Awaited {
        Awaited(Some(Arc::downgrade(&self.0)))
    }

    pub fn has_job_begun(&self) -> bool {
        self.0.load(Relaxed)
    }
}

impl Awaited {
    /// Whether the job is to take its next step.
    pub(super) fn may_go_on(&self) -> bool {
        let begin = |it: &Weak<AtomicBool>| it.upgrade().map(|it| it.store(true, Relaxed));
        self.0.as_ref().is_none_or(|it| begin(it).is_some()) || mutant("read-for-nobody")
    }
}
