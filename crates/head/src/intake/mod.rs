//! Clients' transfers, from their arrival at this member to their answers.
//!
//! Invariant: a ticket gets at most one `pending`, and then exactly one other answer.

mod outcomes;
mod queue;
mod resends;
mod screen;
mod verdicts;

use std::sync::Arc;

use bytes::Bytes;
use headwater_format::limits::MAX_TRANSFER_BYTES;
use headwater_format::{Answer, Chunk, Invalid, Refusal, TransferId};
use headwater_state::Checked;
use headwater_store::Skipped;

use self::outcomes::Outcomes;
use self::queue::{CheckQueue, Submission};
use self::resends::Resends;
use self::screen::{Candidate, Screen, Screened};
use self::verdicts::Verdicts;
use crate::config::Identity;
use crate::evidence::Evidence;
use crate::jobs::checks::CheckedChunk;
use crate::jobs::verdicts::{Asker, Question};
use crate::lanes::{Lanes, MAX_OPEN_WEIGHT, Ran};
use crate::links::Links;
use crate::outbox::Outbox;
use crate::request::Ticket;

/// A client that keeps within its share may go this far past the limits, which others have filled.
const SHARE_HEADROOM: usize = 2;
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

/// Answers that can be given at once, and those that history must give.
#[derive(Default)]
struct Replies {
    answers: Vec<(Ticket, Answer)>,
    questions: Vec<(Ticket, Question)>,
}

/// A transfer passes through these in order.
pub(crate) struct Intake {
    identity: Arc<Identity>,
    queue: CheckQueue,
    resends: Resends,
    screen: Screen,
    /// Not yet packed into chunks.
    ready: Vec<Candidate>,
    ready_weight: usize,
    ready_since_us: u64,
    outcomes: Outcomes,
    verdicts: Verdicts,
}

impl Intake {
    pub fn new(identity: Arc<Identity>) -> Self {
        Self {
            queue: CheckQueue::default(),
            resends: Resends::default(),
            screen: Screen::new(identity.me),
            ready: Vec::new(),
            ready_weight: 0,
            ready_since_us: 0,
            outcomes: Outcomes::default(),
            verdicts: Verdicts::default(),
            identity,
        }
    }

    /// This member's clients' transfers that have no outcome yet.
    pub fn open_transfers(&self) -> usize {
        let before_lane =
            self.queue.transfers() + self.resends.transfers() + self.screen.transfers();
        before_lane + self.ready.len() + self.outcomes.transfers() + self.verdicts.transfers()
    }

    fn has_ready(&self) -> bool {
        !self.ready.is_empty()
    }

    pub fn wants_round(&self) -> bool {
        self.has_ready() || self.screen.wants_round()
    }

    pub fn on_sealed(&mut self, round: u64) {
        self.screen.on_sealed(round);
    }

    pub fn oldest_us(&self) -> Option<u64> {
        self.outcomes.oldest_us()
    }

    /// The bytes of a transfer that has been answered `pending`.
    pub fn pending(&self, id: &TransferId) -> Option<Bytes> {
        self.outcomes.pending(id)
    }

    /// Those that were `pending`, and were then skipped.
    pub fn skipped(&self) -> &Skipped {
        &self.outcomes.skipped
    }

    pub fn set_skipped(&mut self, skipped: Skipped) {
        self.outcomes.skipped = skipped;
    }

    /// Offers again what an earlier process answered `pending`.
    pub fn restore(&mut self, pending: Vec<Chunk>, lanes: &mut Lanes, now_us: u64) {
        pending.into_iter().for_each(|chunk| self.outcomes.restore(chunk, lanes, now_us));
    }

    /// Fills this member's lane again, after it has been cleared.
    pub fn offer_again(&mut self, lanes: &mut Lanes) {
        self.outcomes.offer_again(lanes);
        self.screen.start_afresh(self.ready.iter().map(|candidate| &candidate.checked));
    }

    pub fn on_submit(
        &mut self,
        transfers: Vec<Submission>,
        is_within_share: bool,
        refusing: Refusing,
        evidence: Evidence,
        out: &mut Outbox,
    ) {
        let mut replies = Replies::default();
        for (ticket, bytes) in transfers {
            let refusal = match refusing {
                _ if bytes.len() > MAX_TRANSFER_BYTES => Refusal::Invalid(Invalid::TooLarge),
                Refusing::All(refusal) => refusal,
                Refusing::WhenFull(why) if self.is_full(is_within_share) => why,
                Refusing::WhenFull(_) => {
                    self.queue.push((ticket, bytes));
                    continue;
                }
            };
            self.refuse((ticket, bytes), refusal, &mut replies);
        }
        self.reply(replies, evidence, out);
    }

    fn is_full(&self, is_within_share: bool) -> bool {
        let (open, headroom) =
            (self.open_transfers(), if is_within_share { SHARE_HEADROOM } else { 1 });
        let before_lane = self.queue.weight() + self.screen.weight();
        let weight =
            before_lane + self.ready_weight + self.outcomes.weight() + self.verdicts.weight();
        open / headroom >= self.identity.tuning.max_open_transfers
            || weight / headroom >= MAX_OPEN_WEIGHT
    }

    /// The refusal stands unless history shows that another copy has ended.
    fn refuse(&self, (ticket, bytes): Submission, refusal: Refusal, replies: &mut Replies) {
        // Looking into history would only deepen an overload.
        let is_plain = matches!(refusal, Refusal::Busy | Refusal::Invalid(Invalid::TooLarge));
        match is_plain || !self.verdicts.has_room(replies.questions.len()) {
            true => replies.answers.push((ticket, Answer::Refused(refusal))),
            false => replies.questions.push((ticket, Question::refused(bytes, refusal))),
        }
    }

    fn reply(&mut self, replies: Replies, evidence: Evidence, out: &mut Outbox) {
        out.answer(replies.answers);
        self.verdicts.ask_for_clients(replies.questions, evidence, out);
    }

    /// Has new submissions checked, and streams those that should not wait for a seal.
    pub fn advance(&mut self, lanes: &mut Lanes, links: &Links, out: &mut Outbox) {
        let batch = lanes.round_size().share(STREAMS_PER_ROUND);
        self.queue.check(batch, lanes, out);
        // A seal normally takes them along. If none comes, peers can use the wait to check them.
        let overdue_us = self.ready_since_us + OVERDUE_TICKS * lanes.pacer().tick_us();
        if self.ready.len() >= batch || (self.has_ready() && out.reached_or_wake(overdue_us)) {
            self.pack(lanes);
        }
        lanes.stream(links, out);
    }

    pub fn on_checked(
        &mut self,
        batch: u64,
        checked: Vec<Checked>,
        evidence: Evidence,
        out: &mut Outbox,
    ) {
        let mut replies = Replies::default();
        for ((ticket, bytes), checked) in self.queue.on_checked(batch, checked) {
            match checked.fault().map(Answer::for_invalid) {
                None => {
                    self.screen(Candidate::new(ticket, bytes, checked), evidence, &mut replies, out)
                }
                Some(Answer::Refused(why)) => self.refuse((ticket, bytes), why, &mut replies),
                Some(answer) => replies.answers.push((ticket, answer)),
            }
        }
        self.reply(replies, evidence, out);
    }

    fn screen(
        &mut self,
        candidate: Candidate,
        evidence: Evidence,
        replies: &mut Replies,
        out: &mut Outbox,
    ) {
        if self.resends.join(candidate.ticket, &candidate.checked.id, out) {
            return;
        }
        let entered = self.outcomes.ended() + (self.outcomes.transfers() + self.ready.len()) as u64;
        match self.screen.judge(candidate, entered, evidence, out.now_us()) {
            Screened::Passed { candidate, is_judged } => {
                if is_judged {
                    self.resends.add_first_copy(candidate.ticket, candidate.checked.id);
                }
                if self.ready.is_empty() {
                    self.ready_since_us = out.now_us();
                }
                self.ready_weight += candidate.weight();
                self.ready.push(candidate);
            }
            Screened::Waiting => {}
            Screened::Failed(Candidate { ticket, bytes, .. }, Invalid::InputMissing) => {
                let question = Question::ran(&bytes, Some(Invalid::InputMissing));
                replies.questions.push((ticket, question));
            }
            // Any other reason shows that an input is unspent, so history has nothing to add.
            Screened::Failed(it, reason) => {
                replies.answers.push((it.ticket, Answer::for_invalid(reason)))
            }
            Screened::Undecided(it, why) => self.refuse((it.ticket, it.bytes), why, replies),
        }
    }

    /// Moves the transfers that have passed into this member's lane.
    pub fn pack(&mut self, lanes: &mut Lanes) {
        let chunks = Chunk::pack(self.ready.iter().map(|candidate| &candidate.bytes[..]));
        let mut ready = self.ready.drain(..);
        for chunk in chunks {
            let (waiting, transfers) = (ready.by_ref().take(chunk.count()))
                .map(|it| ((Some(it.ticket), it.checked.id), it.checked))
                .unzip();
            let checked = CheckedChunk { hash: chunk.hash(), transfers };
            let chunk_id = lanes.extend_own(chunk.clone(), Some(checked));
            self.outcomes.open(chunk_id, chunk, waiting, self.ready_since_us, true);
        }
        self.ready_weight = 0;
    }

    pub fn on_executed(&mut self, ran: &Ran) {
        self.outcomes.place(ran, &mut self.screen);
    }

    /// Gives every answer that has become possible. A member `gives_up` some time after a final
    /// `Settle`, whatever it still lacks.
    pub fn answer(&mut self, gives_up: bool, saved_us: u64, evidence: Evidence, out: &mut Outbox) {
        let Self { outcomes, verdicts, resends, .. } = self;
        verdicts.ask_again(gives_up, evidence, out);
        let is_over = gives_up || evidence.horizon.settled;
        resends.answer(outcomes.answer_finished(is_over, evidence, verdicts, out), out);
        let wait_us = self.identity.tuning.pending_after_ms.saturating_mul(1000);
        if !evidence.horizon.settled {
            outcomes.log_if_stalled(saved_us, wait_us, out);
            resends.answer(outcomes.tell_pending(evidence, verdicts, out), out);
        }
        self.screen_again(self.identity.tuning.longest_silence_us(), evidence, out);
    }

    fn screen_again(&mut self, patience_us: u64, evidence: Evidence, out: &mut Outbox) {
        let mut replies = Replies::default();
        for _ in 0..self.screen.transfers() {
            let next = self.screen.next_to_judge(evidence.horizon.saved, self.outcomes.ended());
            let Some(candidate) = next else { break };
            self.screen(candidate, evidence, &mut replies, out);
            // It may have passed, or have to be judged once more, after this poll's turn for that.
            out.poll_again();
        }
        for it in self.screen.take_overdue(patience_us, out) {
            self.refuse((it.ticket, it.bytes), Refusal::Stalled, &mut replies);
        }
        self.reply(replies, evidence, out);
    }

    pub fn on_verdicts(
        &mut self,
        asker: Asker,
        verdicts: Vec<(Question, Answer)>,
        out: &mut Outbox,
    ) {
        self.verdicts.on_answered(&verdicts);
        let answers = match asker {
            Asker::Clients(tickets) => {
                self.verdicts.keep_undecided(tickets.into_iter().zip(verdicts), out.now_us())
            }
            Asker::Pending { chunk_id, offsets } => self.outcomes.pending_unless_final(
                chunk_id,
                offsets.into_iter().zip(verdicts.into_iter().map(|(_, answer)| answer)),
            ),
        };
        self.resends.answer(answers, out);
    }

    pub fn check_invariants(&self) {
        self.queue.check_invariants();
        self.outcomes.check_invariants();
    }
}
