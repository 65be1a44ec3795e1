//! Clients' transfers on their way into this member's lane: admitted, checked, packed, streamed.

use std::collections::VecDeque;

use bytes::Bytes;
use headwater_format::limits::MAX_TRANSFER_BYTES;
use headwater_format::{Answer, Chunk, Invalid, Refusal};
use headwater_state::Checked;

use crate::admission::Admission;
use crate::job::{Case, Task};
use crate::lanes::{CheckedChunk, weight};
use crate::{Effect, Member, Message, Ticket};

pub(crate) const MAX_OPEN_WEIGHT: usize = 48 * 1024 * 1024;
/// All lanes together may hold this many times what one member's clients may have waiting.
const BACKLOG_FACTOR: usize = 2;
/// This fraction of a usual round is streamed at once, so that peers check it ahead of the seal.
const STREAMS_PER_ROUND: usize = 8;
/// A round can last a few ticks, and streaming within it would only add small messages.
const OVERDUE_TICKS: u64 = 8;
/// Fewer submissions than this wait for the check that is running.
const SECOND_BATCH: usize = 256;

type Submission = (Ticket, Bytes);

/// Submissions that are being checked together.
struct Checking {
    submissions: Vec<Submission>,
    checked: Option<Vec<Checked>>,
}

#[derive(Default)]
pub(crate) struct Intake {
    unchecked: Vec<Submission>,
    /// In arrival order, which a chained transfer relies on. The first has number `first_batch`.
    checking: VecDeque<Checking>,
    first_batch: u64,
    ready: Vec<(Submission, Checked)>,
    ready_since_us: u64,
    /// All of the above.
    pub transfers: usize,
    weight: usize,
    pub admission: Admission,
}

impl Intake {
    pub fn has_ready(&self) -> bool {
        !self.ready.is_empty()
    }

    fn release(&mut self, bytes: &Bytes) {
        self.transfers -= 1;
        self.weight -= weight(bytes.len(), 1);
    }
}

impl Member {
    pub(crate) fn on_submit(&mut self, transfers: Vec<Submission>) {
        let (mut refused, mut cases) = (Vec::new(), Vec::new());
        let standing = self.standing_refusal();
        for (ticket, bytes) in transfers {
            if bytes.len() > MAX_TRANSFER_BYTES {
                refused.push((ticket, Answer::Refused(Refusal::Invalid(Invalid::TooLarge))));
            } else if let Some(refusal) = standing.or_else(|| self.overload_refusal()) {
                // Looking into history would only deepen an overload.
                if refusal == Refusal::Busy || !self.outcomes.can_judge(cases.len()) {
                    refused.push((ticket, Answer::Refused(refusal)));
                } else {
                    cases.push((ticket, Case::refused(bytes, refusal)));
                }
            } else {
                self.intake.transfers += 1;
                self.intake.weight += weight(bytes.len(), 1);
                self.intake.unchecked.push((ticket, bytes));
            }
        }
        self.tell(refused);
        self.judge(cases);
    }

    /// Why no transfer at all is taken.
    fn standing_refusal(&self) -> Option<Refusal> {
        let has_ended = self.state.as_ref().is_some_and(|state| state.header().last);
        if self.ledger.closing.is_some() || has_ended {
            Some(Refusal::Closing)
        } else {
            (self.halted.is_some() || self.is_out_of_history()).then_some(Refusal::Stalled)
        }
    }

    fn overload_refusal(&mut self) -> Option<Refusal> {
        let (open, limit) = (self.open_transfers(), self.tuning.max_open_transfers);
        let intake = &mut self.intake;
        let is_full = open >= limit
            || intake.admission.refuses(open, self.now.mono_us)
            || intake.weight + self.outcomes.weight >= MAX_OPEN_WEIGHT
            || intake.transfers + self.lanes.backlog >= limit.saturating_mul(BACKLOG_FACTOR);
        is_full.then(|| match (self.recovery.is_done, self.is_stalled()) {
            (false, _) => Refusal::CatchingUp,
            (true, true) => Refusal::Stalled,
            (true, false) => Refusal::Busy,
        })
    }

    pub(crate) fn open_transfers(&self) -> usize {
        self.intake.transfers + self.outcomes.transfers
    }

    pub(crate) fn check_submissions(&mut self) {
        let stream = self.round_size.share(STREAMS_PER_ROUND);
        let full_batch = stream.max(SECOND_BATCH);
        // While one check runs, the next batch grows, and larger batches are cheaper.
        while self.intake.unchecked.len() >= full_batch
            || (self.intake.checking.is_empty() && !self.intake.unchecked.is_empty())
        {
            let intake = &mut self.intake;
            let count = intake.unchecked.len().min(full_batch);
            let submissions: Vec<_> = intake.unchecked.drain(..count).collect();
            let transfers = submissions.iter().map(|(_, bytes)| bytes.clone()).collect();
            let batch = intake.first_batch + intake.checking.len() as u64;
            intake.checking.push_back(Checking { submissions, checked: None });
            let is_light = self.round_size.is_light(count);
            self.run(Task::CheckSubmissions { batch, transfers, is_light });
        }
        // A seal normally takes them along. If none comes, peers can use the wait to check them.
        let overdue_us = self.intake.ready_since_us + OVERDUE_TICKS * self.pacer.tick_us();
        if self.intake.ready.len() >= stream || (self.intake.has_ready() && self.is_due(overdue_us))
        {
            self.pack_ready();
        }
    }

    pub(crate) fn on_checked(&mut self, batch: u64, checked: Vec<Checked>) {
        let intake = &mut self.intake;
        intake.checking[(batch - intake.first_batch) as usize].checked = Some(checked);
        if intake.ready.is_empty() {
            intake.ready_since_us = self.now.mono_us;
        }
        let (mut rejected, mut cases) = (Vec::new(), Vec::new());
        while let Some(done) = intake.checking.pop_front_if(|it| it.checked.is_some()) {
            intake.first_batch += 1;
            for (submission, checked) in
                done.submissions.into_iter().zip(done.checked.into_iter().flatten())
            {
                let Some(fault) = checked.fault() else {
                    intake.ready.push((submission, checked));
                    continue;
                };
                let (ticket, bytes) = submission;
                intake.release(&bytes);
                match Answer::for_invalid(fault) {
                    Answer::Refused(refusal) if self.outcomes.can_judge(cases.len()) => {
                        cases.push((ticket, Case::refused(bytes, refusal)));
                    }
                    answer => rejected.push((ticket, answer)),
                }
            }
        }
        self.tell(rejected);
        self.judge(cases);
    }

    /// Moves the checked transfers into this member's lane, and streams them.
    pub(crate) fn pack_ready(&mut self) {
        let ready = std::mem::take(&mut self.intake.ready);
        let chunks = Chunk::pack(ready.iter().map(|((_, bytes), _)| &bytes[..]));
        let mut ready = ready.into_iter();
        for chunk in chunks {
            let (mut waiting, mut transfers) = (Vec::new(), Vec::new());
            for ((ticket, bytes), checked) in ready.by_ref().take(chunk.count()) {
                self.intake.release(&bytes);
                waiting.push((Some(ticket), checked.id));
                transfers.push(checked);
            }
            let checked = CheckedChunk { hash: chunk.hash(), transfers };
            let chunk_id = self.lanes.extend_tail(self.me, chunk.clone(), Some(checked));
            self.broadcast(Message::Chunk(chunk.clone()));
            self.outcomes.open(chunk_id, chunk, waiting, self.intake.ready_since_us);
        }
    }

    pub(crate) fn tell(&mut self, answers: Vec<(Ticket, Answer)>) {
        if !answers.is_empty() {
            self.effects.push(Effect::Answers(answers));
        }
    }
}
