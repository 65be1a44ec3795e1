//! Submissions from their arrival until their signatures have been checked.
//!
//! Invariant: they leave in the order in which they came, which a chained transfer relies on.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use headwater_format::Address;
use headwater_state::{Checked, Forgeries};
use headwater_step::{RoundSize, STREAMS_PER_ROUND, weight};

use crate::jobs::Task;
use crate::outbox::Outbox;
use crate::request::Ticket;

/// Fewer submissions than this wait for the check that is running.
const SECOND_BATCH: usize = 256;
/// One large batch pays only if about three in four pass.
const CLEAN_BATCHES: usize = 8;

pub(crate) type Submission = (Ticket, Bytes);
/// With the only addresses at which it may spend, if its sender is limited.
type Queued = (Submission, Option<Arc<[Address]>>);

/// Submissions that are being checked together.
struct Batch {
    submissions: Vec<Queued>,
    checked: Option<Vec<Checked>>,
}

#[derive(Default)]
pub(super) struct CheckQueue {
    unchecked: Vec<Queued>,
    /// The first has the number `first_batch`.
    checking: VecDeque<Batch>,
    first_batch: u64,
    transfers: usize,
    weight: usize,
    /// How many have been checked since the last forgery.
    clean_run: usize,
}

impl CheckQueue {
    pub fn transfers(&self) -> usize {
        self.transfers
    }

    pub fn weight(&self) -> usize {
        self.weight
    }

    pub fn push(&mut self, submission: Submission, only_at: Option<Arc<[Address]>>) {
        self.transfers += 1;
        self.weight += weight(submission.1.len(), 1);
        self.unchecked.push((submission, only_at));
    }

    pub fn check(&mut self, round_size: RoundSize, out: &mut Outbox) {
        let full_batch = round_size.share(STREAMS_PER_ROUND).max(SECOND_BATCH);
        // While one check runs, the next batch grows, and larger batches are cheaper.
        while self.unchecked.len() >= full_batch
            || (self.checking.is_empty() && !self.unchecked.is_empty())
        {
            let count = self.unchecked.len().min(full_batch);
            let submissions: Vec<_> = self.unchecked.drain(..count).collect();
            let transfers: Vec<_> =
                submissions.iter().map(|((_, bytes), _)| bytes.clone()).collect();
            let batch = self.first_batch + self.checking.len() as u64;
            self.checking.push_back(Batch { submissions, checked: None });
            let is_light = round_size.is_light(count, transfers.iter().map(Bytes::len).sum());
            let is_clean = self.clean_run >= CLEAN_BATCHES * count;
            let forgeries = if is_clean { Forgeries::Unlikely } else { Forgeries::Likely };
            out.run(Task::CheckSubmissions { batch, transfers, forgeries, is_light });
        }
    }

    pub fn on_checked(&mut self, batch: u64, checked: Vec<Checked>) {
        let after_forgery = checked.iter().rev().position(Checked::is_forged);
        self.clean_run = after_forgery.unwrap_or(self.clean_run.saturating_add(checked.len()));
        self.checking[(batch - self.first_batch) as usize].checked = Some(checked);
    }

    /// All that are checked, and that no earlier batch holds back.
    pub fn release(&mut self) -> Vec<(Queued, Checked)> {
        let mut released = Vec::new();
        while let Some(done) = self.checking.pop_front_if(|it| it.checked.is_some()) {
            self.first_batch += 1;
            released.extend(done.submissions.into_iter().zip(done.checked.into_iter().flatten()));
        }
        self.transfers -= released.len();
        self.weight -= released.iter().map(|(((_, it), _), _)| weight(it.len(), 1)).sum::<usize>();
        released
    }

    pub fn check_invariants(&self) {
        let is_empty = self.unchecked.is_empty() && self.checking.is_empty();
        assert_eq!(is_empty, self.transfers == 0, "the count is of the queued transfers");
    }
}
