//! Clients' transfers, from their arrival at this member to their answers.
//!
//! Invariant: a ticket gets at most one `pending`, and then exactly one other answer.

mod arrivals;
mod doubles;
mod outcomes;
mod promised;
mod queue;
mod resends;
mod screen;
mod stage;
mod verdicts;

use std::sync::Arc;

use headwater_format::limits::MAX_TRANSFER_BYTES;
use headwater_format::{Answer, Chunk, Invalid, Refusal};

use self::arrivals::Arrivals;
use self::outcomes::Outcomes;
pub(crate) use self::promised::Promised;
use self::queue::{CheckQueue, Submission};
use self::resends::{Likeness, Resends};
use self::screen::{Candidate, Screen, Screened};
pub(crate) use self::stage::{IntakeStage, Mail, Progress, Turn, TurnTaken};
use self::verdicts::Verdicts;
use crate::config::Identity;
use crate::evidence::Evidence;
use crate::jobs::checks::CheckedChunk;
use crate::jobs::open_rounds::Run;
use crate::jobs::verdicts::{Asker, Question};
use crate::lanes::SLICE_BYTES;
use crate::lanes::{MAX_OPEN_WEIGHT, RoundSize};
use crate::outbox::Outbox;
use crate::request::{Sender, Ticket};

/// A client that keeps within its share may go this far past the limits, which others have filled.
const SHARE_HEADROOM: usize = 2;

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
struct Intake {
    identity: Arc<Identity>,
    queue: CheckQueue,
    resends: Resends,
    screen: Screen,
    outcomes: Outcomes,
    verdicts: Verdicts,
}

impl Intake {
    fn new(identity: Arc<Identity>, restored: &[Chunk], arrivals: &Arrivals, now_us: u64) -> Self {
        let mut outcomes = Outcomes::default();
        for chunk in restored {
            outcomes.restore(chunk.clone(), arrivals.is_doubted(&chunk.hash()), now_us);
        }
        Self {
            queue: CheckQueue::default(),
            resends: Resends::default(),
            screen: Screen::new(identity.me),
            verdicts: Verdicts::new(outcomes.promised().clone()),
            outcomes,
            identity,
        }
    }

    /// This member's clients' transfers that have no outcome yet.
    fn open_transfers(&self) -> usize {
        let before_lane =
            self.queue.transfers() + self.resends.transfers() + self.screen.transfers();
        before_lane + self.outcomes.transfers() + self.outcomes.ending() + self.verdicts.transfers()
    }

    /// Fills this member's lane again, after it has been cleared.
    fn offer_again(&mut self, runs: &[Run]) {
        self.outcomes.offer_again(runs);
        self.screen.start_afresh();
    }

    fn on_submit(
        &mut self,
        transfers: Vec<Submission>,
        Sender { is_within_share, only_at }: Sender,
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
                    self.queue.push((ticket, bytes), only_at.clone());
                    continue;
                }
            };
            self.refuse((ticket, bytes), refusal, &mut replies);
        }
        self.reply(replies, evidence, out);
    }

    fn is_full(&self, is_within_share: bool) -> bool {
        let headroom = if is_within_share { SHARE_HEADROOM } else { 1 };
        let before_lane = self.queue.weight() + self.screen.weight();
        let weight = before_lane + self.outcomes.weight() + self.verdicts.weight();
        // A transfer counts once. The caps bound memory, as each move can add a copy.
        let (doubles, most) = (self.outcomes.doubles(), self.identity.tuning.max_open_transfers);
        let open = self.open_transfers().saturating_sub(doubles.transfers().min(most));
        let weight = weight.saturating_sub(doubles.weight().min(MAX_OPEN_WEIGHT));
        open / headroom >= most || weight / headroom >= MAX_OPEN_WEIGHT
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

    /// Has new submissions checked, and judges those that have been.
    fn advance(&mut self, round_size: RoundSize, evidence: Evidence, out: &mut Outbox) {
        let (mut candidates, mut replies) = (Vec::new(), Replies::default());
        for (((ticket, bytes), only_at), checked) in self.queue.release() {
            match checked.fault().map(Answer::for_invalid) {
                None if checked.needs_version_3() && !evidence.is_upgraded => {
                    let why = if evidence.is_state_current {
                        Refusal::Upgrading
                    } else {
                        Refusal::CatchingUp
                    };
                    self.refuse((ticket, bytes), why, &mut replies)
                }
                None => candidates.push(Candidate::new(ticket, bytes, checked, only_at)),
                Some(Answer::Refused(why)) => self.refuse((ticket, bytes), why, &mut replies),
                Some(answer) => replies.answers.push((ticket, answer)),
            }
        }
        self.queue.check(round_size, out);
        self.judge(candidates, evidence, &mut replies, out);
        self.reply(replies, evidence, out);
    }

    /// Puts those that pass in this member's lane.
    fn judge(
        &mut self,
        candidates: Vec<Candidate>,
        evidence: Evidence,
        replies: &mut Replies,
        out: &mut Outbox,
    ) {
        if candidates.is_empty() {
            return;
        }
        let excerpt =
            evidence.excerpt(&candidates.iter().map(|it| &it.checked).collect::<Vec<_>>());
        let in_lane = self.outcomes.ended() + self.outcomes.transfers() as u64;
        let mut passed = Vec::with_capacity(candidates.len());
        for (at, mut candidate) in candidates.into_iter().enumerate() {
            if self.join(&mut candidate, evidence, out) {
                continue;
            }
            let (entered, place) = (in_lane + passed.len() as u64, excerpt.as_ref().zip(Some(at)));
            match self.screen.judge(candidate, entered, place, evidence.final_height, out.now_us())
            {
                Screened::Passed { candidate, is_judged } => {
                    if is_judged {
                        let likeness = Likeness::Id(candidate.checked.id);
                        self.resends.add_first_copy(candidate.ticket, likeness);
                    }
                    passed.push(candidate);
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
        self.pack(passed, out.now_us());
    }

    /// Returns false unless the lane has a copy already, whose outcome will be this one's.
    fn join(&mut self, candidate: &mut Candidate, evidence: Evidence, out: &mut Outbox) -> bool {
        let Self { outcomes, verdicts, resends, .. } = self;
        let Candidate { ticket, bytes, checked, .. } = candidate;
        if resends.join(*ticket, &checked.id, bytes, out) {
            return true;
        }
        // That copy may yet be dropped as outdated, so the resend needs a record of its own.
        if !evidence.is_state_current && outcomes.is_doubted(bytes) {
            outcomes.note_double(bytes);
            resends.add_first_copy(*ticket, Likeness::Bytes(bytes.clone()));
            // It was taken once, so it must not be refused for want of a state to judge it by.
            candidate.only_at = None;
            return false;
        }
        let Some(answers) = outcomes.adopt(*ticket, bytes, evidence, verdicts, out) else {
            return false;
        };
        resends.add_first_copy(*ticket, Likeness::Bytes(bytes.clone()));
        resends.answer(answers, out);
        true
    }

    fn pack(&mut self, passed: Vec<Candidate>, now_us: u64) {
        let chunks =
            Chunk::pack_up_to(SLICE_BYTES, passed.iter().map(|candidate| &candidate.bytes[..]));
        let mut passed = passed.into_iter();
        for chunk in chunks {
            let (waiting, transfers) = (passed.by_ref().take(chunk.count()))
                .map(|it| ((Some(it.ticket), it.checked.id), it.checked))
                .unzip();
            let checked = Arc::new(CheckedChunk { hash: chunk.hash(), transfers });
            self.outcomes.open(chunk, Some(checked), waiting, now_us);
        }
    }

    /// Gives every answer that has become possible.
    fn answer(&mut self, progress: Progress, evidence: Evidence, out: &mut Outbox) {
        let Progress { saved_us, gives_up, .. } = progress;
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
        let (saved, ended) = (evidence.horizon.saved, self.outcomes.ended());
        let again: Vec<_> =
            std::iter::from_fn(|| self.screen.next_to_judge(saved, ended)).collect();
        if !again.is_empty() {
            // What fails for another reason now may have nothing left to wait for.
            out.poll_again();
        }
        self.judge(again, evidence, &mut replies, out);
        for it in self.screen.take_overdue(patience_us, out) {
            self.refuse((it.ticket, it.bytes), Refusal::Stalled, &mut replies);
        }
        self.reply(replies, evidence, out);
    }

    fn on_verdicts(&mut self, asker: Asker, verdicts: Vec<(Question, Answer)>, out: &mut Outbox) {
        self.verdicts.on_answered(&verdicts);
        let answers = match asker {
            Asker::Clients(tickets) => {
                self.verdicts.keep_undecided(tickets.into_iter().zip(verdicts), out.now_us())
            }
            Asker::Pending { chunk, offsets } => self.outcomes.pending_unless_final(
                chunk,
                offsets.into_iter().zip(verdicts.into_iter().map(|(_, answer)| answer)),
            ),
        };
        self.resends.answer(answers, out);
    }

    fn check_invariants(&self) {
        self.queue.check_invariants();
        self.outcomes.check_invariants();
    }
}
