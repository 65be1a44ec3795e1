//! What one head's connections share: which transfers are saved, and who waits for them.

use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicU64};

use foldhash::HashMap;
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::history::{NEVER, Trace};
use crate::signing::Signed;

pub struct Board {
    pub signed: Signed,
    /// The highest snapshot that any client has been told is saved.
    pub told: AtomicU64,
    /// For showing progress.
    pub saved_count: AtomicU64,
    marks: Vec<Mark>,
    /// The held steps, under the unsaved step that each waits for.
    held: Mutex<HashMap<u32, Vec<u32>>>,
    /// By line.
    pub inboxes: Vec<Inbox>,
}

struct Mark {
    sent_us: AtomicU64,
    saved_us: AtomicU64,
    snapshot: AtomicU64,
    saved_by: AtomicU8,
    /// Spares the lock on `held` for nearly every transfer.
    is_awaited: AtomicBool,
}

#[derive(Default)]
pub struct Inbox {
    /// Held steps whose awaited step is now saved.
    pub released: Mutex<Vec<u32>>,
    pub wake: Notify,
}

impl Board {
    pub fn new(signed: Signed) -> Self {
        let mark = |_| Mark {
            sent_us: NEVER.into(),
            saved_us: NEVER.into(),
            snapshot: 0.into(),
            saved_by: 0.into(),
            is_awaited: false.into(),
        };
        let marks = signed.plan.steps.iter().map(mark).collect();
        let inboxes = signed.plan.lines.iter().map(|_| Inbox::default()).collect();
        let (told, saved_count, held) = Default::default();
        Self { signed, told, saved_count, marks, held, inboxes }
    }

    pub fn is_sent(&self, step: usize) -> bool {
        self.marks[step].sent_us.load(Relaxed) != NEVER
    }

    pub fn is_saved(&self, step: usize) -> bool {
        self.marks[step].saved_us.load(SeqCst) != NEVER
    }

    pub fn mark_sent(&self, step: usize, now_us: u64) {
        self.marks[step].sent_us.store(now_us, Relaxed);
    }

    /// Returns false, and changes nothing, if the step was saved before.
    pub fn mark_saved(&self, step: usize, now_us: u64, snapshot: u64, member: u8) -> bool {
        let mark = &self.marks[step];
        if mark.saved_us.compare_exchange(NEVER, now_us, SeqCst, SeqCst).is_err() {
            return false;
        }
        mark.snapshot.store(snapshot, Relaxed);
        mark.saved_by.store(member, Relaxed);
        if mark.is_awaited.load(SeqCst) {
            let waiting = self.held.lock().remove(&(step as u32));
            for held in waiting.into_iter().flatten() {
                let inbox = &self.inboxes[usize::from(self.signed.plan.steps[held as usize].line)];
                inbox.released.lock().push(held);
                inbox.wake.notify_one();
            }
        }
        true
    }

    /// If an input of `step` is not saved yet, returns true and later releases it to its line.
    pub fn hold(&self, step: usize) -> bool {
        // Step 0 is a deposit, and is credited before anything is sent.
        let mut unsaved = self.signed.plan.parents(step).filter(|&p| p != 0 && !self.is_saved(p));
        unsaved.any(|parent| {
            let mut held = self.held.lock();
            self.marks[parent].is_awaited.store(true, SeqCst);
            let must_wait = !self.is_saved(parent);
            if must_wait {
                held.entry(parent as u32).or_default().push(step as u32);
            }
            must_wait
        })
    }

    /// Dates all that has happened so far to the start of traffic.
    pub fn backdate(&self) {
        let times = self.marks.iter().flat_map(|mark| [&mark.sent_us, &mark.saved_us]);
        times.filter(|at_us| at_us.load(Relaxed) != NEVER).for_each(|at| at.store(0, Relaxed));
        self.saved_count.store(0, Relaxed);
    }

    pub fn into_traces(self) -> (Signed, Vec<Trace>) {
        let trace = |mark: Mark| Trace {
            sent_us: mark.sent_us.into_inner(),
            saved_us: mark.saved_us.into_inner(),
            snapshot: mark.snapshot.into_inner(),
            saved_by: mark.saved_by.into_inner(),
        };
        (self.signed, self.marks.into_iter().map(trace).collect())
    }
}
