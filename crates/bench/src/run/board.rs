//! What one head's connections share: which transfers are saved, and who waits for them.

use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicU8, AtomicU32, AtomicU64};

use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::history::{NEVER, Trace};
use crate::signing::Signed;

const WORD_STEPS: usize = u64::BITS as usize;
const NO_STEP: u32 = u32::MAX;
/// Ends a list of held steps for good.
const RELEASED: u32 = u32::MAX - 1;

pub struct Board {
    pub signed: Signed,
    /// The highest snapshot that any client has been told is saved.
    pub told: AtomicU64,
    /// Looked up beforehand, as each would be a cache miss.
    parents: Vec<u32>,
    /// Of what this host's connections sent and heard.
    rows: Vec<Row>,
    /// A bit for each step that a client on any host was told is saved.
    saved: Vec<AtomicU64>,
    /// A bit for each step that another has been held for.
    awaited: Vec<AtomicU64>,
    /// By line.
    pub inboxes: Vec<Inbox>,
}

struct Row {
    sent_us: AtomicU64,
    saved_us: AtomicU64,
    snapshot: AtomicU64,
    saved_by: AtomicU8,
    /// The steps that are held for this one form a list. Under overload nearly all are held, and
    /// a lock on a common table would be the driver's limit.
    first_held: AtomicU32,
    next_held: AtomicU32,
}

#[derive(Default)]
pub struct Inbox {
    /// Held steps whose awaited step is now saved.
    pub released: Mutex<Vec<u32>>,
    pub wake: Notify,
}

fn word_and_bit(step: usize) -> (usize, u64) {
    (step / WORD_STEPS, 1 << (step % WORD_STEPS))
}

impl Board {
    pub fn new(signed: Signed) -> Self {
        let row = |_| Row {
            sent_us: NEVER.into(),
            saved_us: NEVER.into(),
            snapshot: 0.into(),
            saved_by: 0.into(),
            first_held: NO_STEP.into(),
            next_held: NO_STEP.into(),
        };
        let rows = signed.plan.steps.iter().map(row).collect();
        let words = signed.plan.steps.len().div_ceil(WORD_STEPS);
        let [saved, awaited] = [(); 2].map(|()| (0..words).map(|_| 0.into()).collect());
        let inboxes = signed.plan.lines.iter().map(|_| Inbox::default()).collect();
        Self {
            parents: signed.plan.all_parents(),
            signed,
            told: 0.into(),
            rows,
            saved,
            awaited,
            inboxes,
        }
    }

    pub fn is_sent(&self, step: usize) -> bool {
        self.rows[step].sent_us.load(Relaxed) != NEVER
    }

    pub fn is_saved(&self, step: usize) -> bool {
        let (word, bit) = word_and_bit(step);
        self.saved[word].load(SeqCst) & bit != 0
    }

    /// Whether a copy of `step`, which is due, would overtake no hold.
    pub fn is_free_to_copy(&self, step: usize) -> bool {
        self.is_sent(step) || self.unsaved_parents(step).next().is_none()
    }

    pub fn mark_sent(&self, step: usize, now_us: u64) {
        self.rows[step].sent_us.store(now_us, Relaxed);
    }

    /// Returns false, and changes nothing, if this host has marked the step saved before.
    pub fn mark_saved(&self, step: usize, now_us: u64, snapshot: u64, member: u8) -> bool {
        let row = &self.rows[step];
        if row.saved_us.compare_exchange(NEVER, now_us, Relaxed, Relaxed).is_err() {
            return false;
        }
        row.snapshot.store(snapshot, Relaxed);
        row.saved_by.store(member, Relaxed);
        let (word, bit) = word_and_bit(step);
        self.add_saved(word, bit);
        true
    }

    /// The bits of the saved steps, from step 0 on.
    pub fn saved_words(&self) -> impl ExactSizeIterator<Item = u64> {
        self.saved.iter().map(|word| word.load(Relaxed))
    }

    pub fn saved_count(&self) -> u64 {
        self.saved_words().map(|word| u64::from(word.count_ones())).sum()
    }

    /// Sets bits in one of the [`Self::saved_words`], and releases the steps that were held for them.
    pub fn add_saved(&self, word: usize, bits: u64) {
        let fresh = bits & !self.saved[word].fetch_or(bits, SeqCst);
        let mut awaited = fresh & self.awaited[word].load(SeqCst);
        while awaited != 0 {
            let step = word * WORD_STEPS + awaited.trailing_zeros() as usize;
            awaited &= awaited - 1;
            let mut held = self.rows[step].first_held.swap(RELEASED, SeqCst);
            while held != NO_STEP {
                let next = self.rows[held as usize].next_held.load(SeqCst);
                let inbox = &self.inboxes[usize::from(self.signed.plan.steps[held as usize].line)];
                let mut released = inbox.released.lock();
                if released.is_empty() {
                    inbox.wake.notify_one();
                }
                released.push(held);
                held = next;
            }
        }
    }

    /// If an input of `step` is not saved yet, returns true and later releases it to its line.
    pub fn hold(&self, step: usize) -> bool {
        self.unsaved_parents(step).any(|parent| {
            let (word, bit) = word_and_bit(parent);
            self.awaited[word].fetch_or(bit, SeqCst);
            let join = |first| {
                self.rows[step].next_held.store(first, SeqCst);
                (first != RELEASED).then_some(step as u32)
            };
            !self.is_saved(parent)
                && self.rows[parent].first_held.fetch_update(SeqCst, SeqCst, join).is_ok()
        })
    }

    fn unsaved_parents(&self, step: usize) -> impl Iterator<Item = usize> {
        // Step 0 is a deposit, and is credited before anything is sent.
        let parents = self.parents[self.signed.plan.input_span(step)].iter().map(|&it| it as usize);
        parents.filter(|&parent| parent >= self.signed.plan.assets && !self.is_saved(parent))
    }

    /// Dates all that has happened so far to the start of traffic.
    pub fn backdate(&self) {
        let times = self.rows.iter().flat_map(|row| [&row.sent_us, &row.saved_us]);
        times.filter(|at_us| at_us.load(Relaxed) != NEVER).for_each(|at| at.store(0, Relaxed));
    }

    /// By step.
    pub fn traces(&self) -> impl Iterator<Item = Trace> {
        self.rows.iter().map(|row| Trace {
            sent_us: row.sent_us.load(Relaxed),
            saved_us: row.saved_us.load(Relaxed),
            snapshot: row.snapshot.load(Relaxed),
            saved_by: row.saved_by.load(Relaxed),
        })
    }
}
