//! A queue of jobs with a limit on how many run at once, on threads that it borrows while it has work.

use std::collections::VecDeque;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Condvar, Mutex, MutexGuard};
use tokio::runtime::Handle;
use tokio::sync::oneshot;

use crate::crew::{CREW, Crew, Job};

/// A busy pool so keeps its threads, and their caches stay warm.
const LINGER: Duration = Duration::from_millis(100);

/// Jobs begin in order. None waits behind another pool's, unless no thread can be started.
#[derive(Clone)]
pub struct Pool(Arc<Inner>);

struct Inner {
    name: &'static str,
    most_threads: usize,
    crew: &'static Crew,
    state: Mutex<State>,
    has_work: Condvar,
}

#[derive(Default)]
struct State {
    jobs: VecDeque<Job>,
    /// Borrowed or asked for.
    threads: usize,
    /// Those of them that are in a job.
    busy: usize,
}

impl Pool {
    pub fn new(name: &'static str, most_threads: usize) -> Self {
        Self::of(&CREW, name, most_threads)
    }

    fn of(crew: &'static Crew, name: &'static str, most_threads: usize) -> Self {
        assert!(most_threads > 0);
        let (state, has_work) = Default::default();
        Self(Arc::new(Inner { name, most_threads, crew, state, has_work }))
    }

    pub fn spawn(&self, job: impl FnOnce() + Send + 'static) {
        let mut state = self.0.state.lock();
        state.jobs.push_back(Box::new(job));
        let needs_thread = (state.busy + state.jobs.len()).min(self.0.most_threads) > state.threads;
        state.threads += usize::from(needs_thread);
        drop(state);
        self.0.has_work.notify_one();
        if needs_thread {
            self.clone().borrow_thread();
        } else if self.0.crew.is_short() {
            self.0.crew.try_again();
        }
    }

    /// Runs its jobs on the caller's thread if not even one could be started for them.
    pub fn run_if_stranded(&self) {
        let next = || self.0.crew.is_empty().then(|| self.0.state.lock().jobs.pop_front())?;
        std::iter::from_fn(next).for_each(|job| job());
    }

    /// Runs it whether or not the result is awaited, and within the caller's runtime.
    pub fn run<T: Send + 'static, F: FnOnce() -> T + Send + 'static>(
        &self,
        work: F,
    ) -> impl Future<Output = T> + Send + use<T, F> {
        let ((done, result), runtime) = (oneshot::channel(), Handle::try_current().ok());
        self.spawn(move || {
            let _inside = runtime.as_ref().map(Handle::enter);
            let _ = done.send(catch_unwind(AssertUnwindSafe(work)));
        });
        async { result.await.expect("every job runs").unwrap_or_else(|panic| resume_unwind(panic)) }
    }

    /// Whether a job that loops should end soon, as others may be waiting for its thread.
    pub fn must_give_way(&self) -> bool {
        self.0.crew.is_short()
    }

    fn borrow_thread(self) {
        let (crew, name) = (self.0.crew, self.0.name);
        crew.lend(name, Box::new(|| self.work()));
    }

    fn work(self) {
        let mut state = self.0.state.lock();
        loop {
            if let Some(job) = state.jobs.pop_front() {
                state.busy += 1;
                MutexGuard::unlocked(&mut state, job);
                state.busy -= 1;
            }
            let gives_way = self.must_give_way();
            if !gives_way {
                self.0.has_work.wait_while_for(&mut state, |it| it.jobs.is_empty(), LINGER);
            }
            if state.jobs.is_empty() {
                state.threads -= 1;
                return;
            }
            if gives_way {
                drop(state);
                return self.borrow_thread();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io;
    use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
    use std::sync::mpsc::channel;

    use super::*;

    fn start_unless(is_refused: &AtomicBool, work: Job) -> io::Result<()> {
        match is_refused.load(SeqCst) {
            true => Err(io::ErrorKind::WouldBlock.into()),
            false => std::thread::Builder::new().spawn(work).map(drop),
        }
    }

    /// Always has a next job, until it is told to stop.
    fn keep_busy(pool: Pool, stop: Arc<AtomicBool>) {
        if !stop.load(SeqCst) {
            pool.clone().spawn(move || keep_busy(pool, stop));
        }
    }

    #[tokio::test]
    async fn with_no_new_thread_every_pool_gets_its_turn() {
        static IS_REFUSED: AtomicBool = AtomicBool::new(false);
        static CREW: Crew = Crew::new(|work| start_unless(&IS_REFUSED, work));
        CREW.start_kept().unwrap();
        IS_REFUSED.store(true, SeqCst);
        let stop = Arc::new(AtomicBool::new(false));
        (0..5).for_each(|_| keep_busy(Pool::of(&CREW, "busy", 1), stop.clone()));
        for number in 0..20 {
            assert_eq!(Pool::of(&CREW, "late", 3).run(move || number).await, number);
        }
        stop.store(true, SeqCst);
    }

    #[tokio::test]
    async fn a_job_behind_threads_that_hang_runs_once_one_can_be_started() {
        static IS_REFUSED: AtomicBool = AtomicBool::new(true);
        static CREW: Crew = Crew::new(|work| start_unless(&IS_REFUSED, work));
        let (pool, (_hold, held)) = (Pool::of(&CREW, "one", 1), channel::<()>());
        let waiting = pool.run(|| 7);
        IS_REFUSED.store(false, SeqCst);
        Pool::of(&CREW, "hung", 1).spawn(move || _ = held.recv());
        assert_eq!(waiting.await, 7);
    }

    #[test]
    fn so_does_one_whose_own_pool_gets_the_next_job() {
        static IS_REFUSED: AtomicBool = AtomicBool::new(true);
        static CREW: Crew = Crew::new(|work| start_unless(&IS_REFUSED, work));
        let (pool, (done, is_done)) = (Pool::of(&CREW, "one", 1), channel());
        pool.spawn(move || _ = done.send(()));
        IS_REFUSED.store(false, SeqCst);
        pool.spawn(|| {});
        is_done.recv_timeout(Duration::from_secs(20)).unwrap();
    }

    #[tokio::test]
    async fn a_pool_runs_as_many_jobs_at_once_as_it_may_and_no_more() {
        let (pool, running) = (Pool::new("three", 3), Arc::new(AtomicUsize::new(0)));
        let all_run = Arc::new(std::sync::Barrier::new(3));
        let job = |_| {
            let (running, all_run) = (running.clone(), all_run.clone());
            pool.run(move || {
                running.fetch_add(1, SeqCst);
                all_run.wait();
                running.fetch_sub(1, SeqCst)
            })
        };
        for job in Vec::from_iter((0..300).map(job)) {
            assert!(job.await <= 3);
        }
    }
}
