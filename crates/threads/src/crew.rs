//! The threads that all pools borrow. A few are kept for good, and more start on demand.

use std::collections::VecDeque;
use std::io;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use nix::sys::signal::{SigSet, Signal};
use parking_lot::{Condvar, Mutex, MutexGuard};

/// One can do all work in turn, and the other covers for a long job. More would not fit: Linux
/// usually has 32,768 process ids, and a mass exit is tried with 3,000 nodes.
const KEPT: usize = 2;
/// For this long after a thread has failed to start, none ends, and pools take turns.
const SHORTAGE: Duration = Duration::from_secs(10);
const SPARE: &str = "spare";

pub(crate) type Job = Box<dyn FnOnce() + Send>;

pub(crate) static CREW: Crew =
    Crew::new(|work| std::thread::Builder::new().name(SPARE.into()).spawn(work).map(drop));

pub(crate) struct Crew {
    start_thread: fn(Job) -> io::Result<()>,
    state: Mutex<State>,
    has_work: Condvar,
    /// A copy that needs no lock.
    is_short: AtomicBool,
}

struct State {
    /// Each with the name that its thread takes.
    waiting: VecDeque<(&'static str, Job)>,
    /// Not those that are starting, which may yet fail to.
    threads: usize,
    /// Idle or starting.
    free: usize,
    failed_at: Option<Instant>,
}

impl Crew {
    pub const fn new(start_thread: fn(Job) -> io::Result<()>) -> Self {
        let state = State { waiting: VecDeque::new(), threads: 0, free: 0, failed_at: None };
        Self {
            start_thread,
            state: Mutex::new(state),
            has_work: Condvar::new(),
            is_short: AtomicBool::new(false),
        }
    }

    pub fn start_kept(&'static self) -> io::Result<()> {
        let mut state = self.state.lock();
        (state.threads..KEPT).try_for_each(|_| self.add_thread(&mut state))
    }

    pub fn is_short(&self) -> bool {
        self.is_short.load(Relaxed)
    }

    /// If no thread is free and none can start, the job waits for one that is at work.
    pub fn lend(&'static self, name: &'static str, job: Job) {
        let mut state = self.state.lock();
        state.waiting.push_back((name, job));
        self.has_work.notify_one();
        self.add_threads(state);
    }

    /// For the jobs that wait, as the threads that are at work may all hang.
    pub fn try_again(&'static self) {
        self.add_threads(self.state.lock());
    }

    /// Whether no thread runs or is starting, so that nothing would do a job.
    pub fn is_empty(&self) -> bool {
        let state = self.state.lock();
        state.threads + state.free == 0
    }

    fn add_threads(&'static self, mut state: MutexGuard<State>) {
        while state.waiting.len() > state.free {
            if let Err(error) = self.add_thread(&mut state) {
                self.is_short.store(true, Relaxed);
                let is_new = state.failed_at.replace(Instant::now()).is_none();
                drop(state);
                if is_new {
                    tracing::warn!(%error, "no thread can be started, so work takes turns");
                }
                return;
            }
        }
    }

    fn add_thread(&'static self, state: &mut MutexGuard<State>) -> io::Result<()> {
        state.free += 1;
        let started = MutexGuard::unlocked(state, || (self.start_thread)(Box::new(|| self.work())));
        state.free -= usize::from(started.is_err());
        started
    }

    fn work(&self) {
        // It may hang on a disk, and would then sit on a signal that it had taken.
        let _ = SigSet::from_iter([Signal::SIGTERM, Signal::SIGINT, Signal::SIGHUP]).thread_block();
        let mut state = self.state.lock();
        state.threads += 1;
        loop {
            if state.failed_at.take_if(|at| at.elapsed() >= SHORTAGE).is_some() {
                self.is_short.store(false, Relaxed);
            }
            if let Some((name, job)) = state.waiting.pop_front() {
                state.free -= 1;
                MutexGuard::unlocked(&mut state, || {
                    name_thread(name);
                    job();
                    name_thread(SPARE);
                });
                state.free += 1;
            } else if let Some(failed_at) = state.failed_at {
                self.has_work.wait_until(&mut state, failed_at + SHORTAGE);
            } else if state.threads > KEPT {
                (state.threads, state.free) = (state.threads - 1, state.free - 1);
                return;
            } else {
                self.has_work.wait(&mut state);
            }
        }
    }
}

/// For `top` and profilers.
fn name_thread(name: &str) {
    let _ = std::ffi::CString::new(name).map(|name| rustix::thread::set_name(&name));
}
