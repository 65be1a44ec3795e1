//! Clients' transfers, from their arrival at this member to their answers.
//!
//! Invariant: a ticket gets at most one `pending`, and then exactly one other answer.

mod admission;
mod outcomes;
mod queue;
mod verdicts;

use std::sync::Arc;

use bytes::Bytes;
use headwater_format::limits::MAX_TRANSFER_BYTES;
use headwater_format::{Answer, Chunk, Invalid, Refusal, TransferId};
use headwater_state::Checked;

use self::admission::Admission;
use self::outcomes::Outcomes;
use self::queue::{CheckQueue, Submission};
use self::verdicts::Verdicts;
use crate::config::Identity;
use crate::evidence::Evidence;
use crate::jobs::checks::CheckedChunk;
use crate::jobs::verdicts::{Asker, Question};
use crate::lanes::{Lanes, MAX_OPEN_WEIGHT, Ran, weight};
use crate::links::Links;
use crate::message::Message;
use crate::outbox::Outbox;

/// All lanes together may hold this many times what one member's clients may have waiting.
const BACKLOG_FACTOR: usize = 2;
/// This fraction of a usual round is streamed at once, so that peers check it ahead of the seal.
const STREAMS_PER_ROUND: usize = 8;
/// A round can last a few ticks, and streaming within it would only add small messages.
const OVERDUE_TICKS: u64 = 8;

/// What a transfer is told if it is not taken.
#[derive(Clone, Copy)]
pub(crate) enum Refusing {
    All(Refusal),
    WhenFull(Refusal),
}

pub(crate) struct Intake {
    identity: Arc<Identity>,
    admission: Admission,
    queue: CheckQueue,
    /// Checked, and not yet streamed.
    ready: Vec<(Submission, Checked)>,
    ready_weight: usize,
    ready_since_us: u64,
    outcomes: Outcomes,
    verdicts: Verdicts,
}

impl Intake {
    pub fn new(identity: Arc<Identity>) -> Self {
        let (admission, queue, ready, outcomes, verdicts) = Default::default();
        let (ready_weight, ready_since_us) = (0, 0);
        Self { identity, admission, queue, ready, ready_weight, ready_since_us, outcomes, verdicts }
    }

    /// This member's clients' transfers that have no outcome yet.
    pub fn open_transfers(&self) -> usize {
        self.queue.transfers() + self.ready.len() + self.outcomes.transfers()
    }

    pub fn has_ready(&self) -> bool {
        !self.ready.is_empty()
    }

    pub fn oldest_us(&self) -> Option<u64> {
        self.outcomes.oldest_us()
    }

    /// The bytes of a transfer that has been answered `pending`.
    pub fn pending(&self, id: &TransferId) -> Option<Bytes> {
        self.outcomes.pending(id)
    }

    /// Offers again what an earlier process answered `pending`.
    pub fn restore(&mut self, pending: Vec<Chunk>, lanes: &mut Lanes, now_us: u64) {
        pending.into_iter().for_each(|chunk| self.outcomes.restore(chunk, lanes, now_us));
    }

    /// Fills this member's lane again, after it has been cleared.
    pub fn offer_again(&mut self, lanes: &mut Lanes) {
        self.outcomes.offer_again(lanes);
    }

    pub fn on_submit(
        &mut self,
        transfers: Vec<Submission>,
        refusing: Refusing,
        lanes: &Lanes,
        evidence: Evidence,
        out: &mut Outbox,
    ) {
        let (mut answers, mut questions) = (Vec::new(), Vec::new());
        for (ticket, bytes) in transfers {
            let refusal = match refusing {
                _ if bytes.len() > MAX_TRANSFER_BYTES => Refusal::Invalid(Invalid::TooLarge),
                Refusing::All(refusal) => refusal,
                Refusing::WhenFull(refusal) if self.is_full(lanes, out.now_us()) => refusal,
                Refusing::WhenFull(_) => {
                    self.queue.push((ticket, bytes));
                    continue;
                }
            };
            // Looking into history would only deepen an overload.
            let is_plain = matches!(refusal, Refusal::Busy | Refusal::Invalid(_));
            match is_plain || !self.verdicts.has_room(questions.len()) {
                true => answers.push((ticket, Answer::Refused(refusal))),
                false => questions.push((ticket, Question::refused(bytes, refusal))),
            }
        }
        out.answer(answers);
        self.verdicts.ask_for_clients(questions, evidence, out);
    }

    fn is_full(&mut self, lanes: &Lanes, now_us: u64) -> bool {
        let (open, limit) = (self.open_transfers(), self.identity.tuning.max_open_transfers);
        let unstreamed = self.queue.transfers() + self.ready.len();
        open >= limit
            || self.admission.refuses(open, now_us)
            || self.queue.weight() + self.ready_weight + self.outcomes.weight() >= MAX_OPEN_WEIGHT
            || unstreamed + lanes.parts().backlog() >= limit.saturating_mul(BACKLOG_FACTOR)
    }

    /// Has new submissions checked, and streams those that should not wait for a seal.
    pub fn advance(&mut self, lanes: &mut Lanes, links: &Links, out: &mut Outbox) {
        let batch = lanes.round_size().share(STREAMS_PER_ROUND);
        self.queue.check(batch, lanes, out);
        // A seal normally takes them along. If none comes, peers can use the wait to check them.
        let overdue_us = self.ready_since_us + OVERDUE_TICKS * lanes.pacer().tick_us();
        if self.ready.len() >= batch || (self.has_ready() && out.reached_or_wake(overdue_us)) {
            self.stream(lanes, links, out);
        }
    }

    pub fn on_checked(
        &mut self,
        batch: u64,
        checked: Vec<Checked>,
        evidence: Evidence,
        out: &mut Outbox,
    ) {
        if self.ready.is_empty() {
            self.ready_since_us = out.now_us();
        }
        let (mut answers, mut questions) = (Vec::new(), Vec::new());
        for ((ticket, bytes), checked) in self.queue.on_checked(batch, checked) {
            match checked.fault().map(Answer::for_invalid) {
                None => {
                    self.ready_weight += weight(bytes.len(), 1);
                    self.ready.push(((ticket, bytes), checked));
                }
                Some(Answer::Refused(refusal)) if self.verdicts.has_room(questions.len()) => {
                    questions.push((ticket, Question::refused(bytes, refusal)));
                }
                Some(answer) => answers.push((ticket, answer)),
            }
        }
        out.answer(answers);
        self.verdicts.ask_for_clients(questions, evidence, out);
    }

    /// Moves the checked transfers into this member's lane, and sends them to its peers.
    pub fn stream(&mut self, lanes: &mut Lanes, links: &Links, out: &mut Outbox) {
        let chunks = Chunk::pack(self.ready.iter().map(|((_, bytes), _)| &bytes[..]));
        let mut ready = self.ready.drain(..);
        for chunk in chunks {
            let (waiting, transfers) = (ready.by_ref().take(chunk.count()))
                .map(|((ticket, _), checked)| ((Some(ticket), checked.id), checked))
                .unzip();
            let checked = CheckedChunk { hash: chunk.hash(), transfers };
            let chunk_id = lanes.extend_own(chunk.clone(), Some(checked));
            links.broadcast(Message::Chunk(chunk.clone()), out);
            self.outcomes.open(chunk_id, chunk, waiting, self.ready_since_us);
        }
        self.ready_weight = 0;
    }

    pub fn on_executed(&mut self, ran: &Ran) {
        self.outcomes.place(ran);
    }

    /// Gives every answer that has become possible. If it `is_over`, no more rounds will be saved.
    pub fn answer(
        &mut self,
        is_over: bool,
        saved_us: u64,
        lanes: &Lanes,
        evidence: Evidence,
        out: &mut Outbox,
    ) {
        let (now_us, delay_us) = (out.now_us(), lanes.pacer().save_delay_us());
        let on_answered = |transfers, since_us| {
            self.admission.on_answered(
                transfers,
                now_us.saturating_sub(since_us),
                delay_us,
                now_us,
            );
        };
        self.outcomes.answer_finished(is_over, evidence, &mut self.verdicts, on_answered, out);
        if !evidence.horizon.settled {
            let wait_us = self.identity.tuning.pending_after_ms.saturating_mul(1000);
            self.outcomes.log_if_stalled(saved_us, wait_us, out);
            self.outcomes.tell_pending(evidence, &mut self.verdicts, out);
        }
    }

    pub fn on_verdicts(&mut self, asker: Asker, verdicts: Vec<Answer>, out: &mut Outbox) {
        self.verdicts.on_answered(&verdicts);
        out.answer(match asker {
            Asker::Clients(tickets) => tickets.into_iter().zip(verdicts).collect(),
            Asker::Pending { chunk_id, offsets } => {
                self.outcomes.pending_unless_final(chunk_id, offsets.into_iter().zip(verdicts))
            }
        });
    }

    pub fn check_invariants(&self) {
        self.queue.check_invariants();
        self.outcomes.check_invariants();
    }
}
