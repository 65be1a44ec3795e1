//! The checks of transfers' signatures, in one queue for the thread that votes and its helpers.
//!
//! Jobs come as their transfers arrive, and whichever thread is free joins them into a batch. So
//! batches are small and prompt while a thread is idle, and grow cheaper once none is.
//! See `journal/decisions/a-cheaper-step.md`.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard};

use headwater_head::{Job, JobKind};

/// A smaller batch costs much more for each transfer.
const GOOD_BATCH: usize = 12;

/// What the queue needs to know of a job.
pub trait Check: Sized {
    fn transfers(&self) -> usize;
    /// Whether the thread that votes may run it.
    fn is_short(&self) -> bool;
    /// Peers' transfers can be joined, and clients' cannot.
    fn can_absorb(&self) -> bool;
    /// Gives back a job that it cannot take over.
    fn absorb(&mut self, other: Self) -> Option<Self>;
}

impl Check for Job {
    fn transfers(&self) -> usize {
        self.transfers()
    }

    fn is_short(&self) -> bool {
        self.kind() == JobKind::Check
    }

    fn can_absorb(&self) -> bool {
        self.can_absorb()
    }

    fn absorb(&mut self, other: Self) -> Option<Self> {
        self.absorb(other)
    }
}

struct Queue<J> {
    jobs: VecDeque<J>,
    transfers: usize,
    long_jobs: usize,
    /// Helpers that have been called, and have yet to take a job.
    coming: usize,
    /// Those, and the ones at work.
    helpers: usize,
}

impl<J: Check> Queue<J> {
    fn remove(&mut self, at: usize) -> Option<J> {
        let job = self.jobs.remove(at)?;
        self.transfers -= job.transfers();
        self.long_jobs -= usize::from(!job.is_short());
        Some(job)
    }

    fn insert(&mut self, at: usize, job: J) {
        self.transfers += job.transfers();
        self.long_jobs += usize::from(!job.is_short());
        self.jobs.insert(at, job);
    }

    /// The first job, joined with later ones to about `wanted` transfers while it `may_grow`.
    fn take(&mut self, wanted: usize, may_grow: fn(&J) -> bool) -> Option<J> {
        let (mut batch, mut at) = (self.remove(0)?, 0);
        let mut transfers = batch.transfers();
        while may_grow(&batch)
            && let Some(next) = self.jobs.get(at)
        {
            let more = next.transfers();
            if !next.can_absorb() {
                at += 1;
                continue;
            }
            if transfers + more / 2 > wanted.max(GOOD_BATCH) {
                break;
            }
            if let Some(apart) = self.remove(at).and_then(|next| batch.absorb(next)) {
                self.insert(at, apart);
                break;
            }
            transfers += more;
        }
        Some(batch)
    }

    fn is_light(&self) -> bool {
        self.long_jobs == 0
    }
}

pub struct Checks<J = Job> {
    queue: Arc<Mutex<Queue<J>>>,
    cores: usize,
}

fn lock<J>(queue: &Mutex<Queue<J>>) -> MutexGuard<'_, Queue<J>> {
    queue.lock().expect("a panic aborts the process")
}

impl<J: Check> Checks<J> {
    pub fn new(cores: usize) -> Self {
        let jobs = VecDeque::new();
        let queue = Queue { jobs, transfers: 0, long_jobs: 0, coming: 0, helpers: 0 };
        Self { queue: Arc::new(Mutex::new(queue)), cores }
    }

    /// Nobody is woken, as the thread that votes may be about to take it.
    pub fn push(&self, job: J) {
        let mut queue = lock(&self.queue);
        // A few clients' transfers must be checked in time for the next seal.
        let at = if job.is_short() && !job.can_absorb() { 0 } else { queue.jobs.len() };
        queue.insert(at, job);
    }

    /// For the thread that votes. It leaves about half, so that a helper can end at the same time.
    pub fn take(&self) -> Option<J> {
        let mut queue = lock(&self.queue);
        let half = queue.transfers / 2;
        queue.is_light().then(|| queue.take(half, |it| it.can_absorb() && it.is_short()))?
    }

    /// Whether the thread that votes would leave some.
    pub fn need_help(&self) -> bool {
        let queue = lock(&self.queue);
        !queue.is_light() || queue.transfers > GOOD_BATCH
    }

    /// The jobs for one more helper to run, if there are a core and a job for it.
    pub fn call_helper(&self) -> Option<impl Iterator<Item = J> + use<J>> {
        let mut queue = lock(&self.queue);
        // While all jobs are short, the thread that votes has one of the cores.
        let cores = self.cores - usize::from(queue.is_light());
        if queue.helpers >= cores || queue.coming >= queue.jobs.len() {
            return None;
        }
        (queue.helpers, queue.coming) = (queue.helpers + 1, queue.coming + 1);
        let (queue, mut is_coming) = (self.queue.clone(), true);
        Some(std::iter::from_fn(move || {
            let mut queue = lock(&queue);
            queue.coming -= usize::from(std::mem::take(&mut is_coming));
            let wanted = queue.transfers / (1 + queue.coming + usize::from(queue.is_light()));
            let job = queue.take(wanted, J::can_absorb);
            queue.helpers -= usize::from(job.is_none());
            job
        }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Debug, PartialEq)]
    enum Fake {
        Peers(usize),
        Clients(usize),
    }
    use Fake::{Clients, Peers};

    impl Check for Fake {
        fn transfers(&self) -> usize {
            let (Peers(count) | Clients(count)) = *self;
            count
        }

        fn is_short(&self) -> bool {
            self.transfers() <= 50
        }

        fn can_absorb(&self) -> bool {
            matches!(self, Peers(_))
        }

        fn absorb(&mut self, other: Self) -> Option<Self> {
            match (self, other) {
                (Peers(own), Peers(more)) if *own + more <= 1000 => *own += more,
                (_, other) => return Some(other),
            }
            None
        }
    }

    fn queue(cores: usize, jobs: impl IntoIterator<Item = Fake>) -> Checks<Fake> {
        let checks = Checks::new(cores);
        jobs.into_iter().for_each(|job| checks.push(job));
        checks
    }

    #[test]
    fn no_helper_is_woken_for_what_the_voter_has_taken() {
        let checks = queue(2, [Peers(6), Peers(6)]);
        assert!(!checks.need_help());
        assert_eq!(checks.take(), Some(Peers(12)));
        assert!(checks.call_helper().is_none());
    }

    #[test]
    fn the_voter_takes_clients_first_and_then_a_bounded_half() {
        let checks = queue(1, (0..20).map(|_| Peers(10)).chain([Clients(3)]));
        assert!(checks.call_helper().is_none(), "the one core is the voter's");
        let taken = Vec::from_iter(std::iter::from_fn(|| checks.take()));
        assert_eq!(taken[..5], [Clients(3), Peers(60), Peers(60), Peers(40), Peers(20)]);
        assert_eq!(taken.iter().map(Check::transfers).sum::<usize>(), 203);
    }

    #[test]
    fn long_jobs_are_shared_by_idle_helpers_and_joined_by_busy_ones() {
        let checks = queue(2, (0..4).map(|_| Peers(100)));
        assert_eq!(checks.take(), None);
        let mut helpers = Vec::from_iter(std::iter::from_fn(|| checks.call_helper()));
        assert!(helpers.iter_mut().map(|it| it.next()).eq([Some(Peers(200)), Some(Peers(200))]));
        [Peers(400), Clients(300), Peers(400), Peers(400)]
            .into_iter()
            .for_each(|it| checks.push(it));
        assert!(checks.call_helper().is_none());
        assert!(helpers.remove(0).eq([Peers(800), Clients(300), Peers(400)]));
    }

    #[test]
    fn a_helper_that_has_left_can_be_called_again() {
        let checks = queue(1, [Peers(5), Peers(100)]);
        assert_eq!(checks.take(), None);
        assert!(checks.call_helper().unwrap().eq([Peers(105)]));
        checks.push(Clients(100));
        assert!(checks.call_helper().unwrap().eq([Clients(100)]));
    }
}
