//! Submissions from their arrival until their signatures have been checked.
//!
//! Invariant: they leave in the order in which they came, which a chained transfer relies on.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use headwater_format::Address;
use headwater_state::{Checked, Forgeries};
use headwater_step::{RoundSize, STREAMS_PER_ROUND, weight};

use super::screen::Candidate;
use crate::jobs::Task;
use crate::outbox::Outbox;
use crate::request::Ticket;

/// Fewer submissions than this wait for the check that is running. With more, a busy member's
/// second core would idle, and its peers would get the transfers in lumps that they cannot share out.
const SECOND_BATCH: usize = 24;
/// A burst is checked in batches of up to this many, however small rounds have been.
const BURST_BATCH: usize = 256;
/// One large batch pays only if about three in four pass.
const CLEAN_BATCHES: usize = 8;

pub(crate) type Submission = (Ticket, Bytes);
/// With the only addresses at which it may spend, if it is limited.
type Client = (Ticket, Option<Arc<[Address]>>);

/// Submissions that are being checked together.
struct Batch {
    clients: Vec<Client>,
    checked: Option<Vec<Checked>>,
}

#[derive(Default)]
pub(super) struct CheckQueue {
    unchecked: VecDeque<(Client, Bytes)>,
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

    pub fn push(&mut self, (ticket, bytes): Submission, only_at: Option<Arc<[Address]>>) {
        self.transfers += 1;
        self.weight += weight(bytes.len(), 1);
        self.unchecked.push_back(((ticket, only_at), bytes));
    }

    pub fn check(&mut self, round_size: RoundSize, out: &mut Outbox) {
        let full_batch = round_size.share(STREAMS_PER_ROUND).max(SECOND_BATCH);
        let most = full_batch.max(BURST_BATCH.min(self.unchecked.len() / 2));
        // While one check runs, the next batch grows, and larger batches are cheaper.
        while self.unchecked.len() >= full_batch
            || (self.checking.is_empty() && !self.unchecked.is_empty())
        {
            let count = self.unchecked.len().min(most);
            let (clients, transfers): (_, Vec<_>) = self.unchecked.drain(..count).unzip();
            let batch = self.first_batch + self.checking.len() as u64;
            self.checking.push_back(Batch { clients, checked: None });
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
    pub fn release(&mut self) -> Vec<Candidate> {
        let count = self.checking.iter().map_while(|it| it.checked.as_ref()).map(Vec::len).sum();
        let mut released = Vec::with_capacity(count);
        while let Some(done) = self.checking.pop_front_if(|it| it.checked.is_some()) {
            self.first_batch += 1;
            let all = done.clients.into_iter().zip(done.checked.unwrap_or_default());
            released.extend(all.map(|((ticket, only_at), it)| Candidate::new(ticket, it, only_at)));
        }
        self.transfers -= count;
        self.weight -= released.iter().map(Candidate::weight).sum::<usize>();
        released
    }

    pub fn check_invariants(&self) {
        let is_empty = self.unchecked.is_empty() && self.checking.is_empty();
        assert_eq!(is_empty, self.transfers == 0, "the count is of the queued transfers");
    }
}
