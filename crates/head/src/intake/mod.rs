//! Clients' transfers, from their arrival at this member to their answers.
//!
//! Invariant: a ticket gets at most one `pending`, and then exactly one other answer.

mod joiners;
mod line;
mod logged;
mod outcomes;
mod promised;
mod queue;
mod resends;
mod screen;
mod stage;
mod verdicts;

use std::collections::VecDeque;
use std::sync::Arc;

use headwater_format::limits::MAX_TRANSFER_BYTES;
use headwater_format::{Answer, Invalid, PublicKey, Refusal};
use headwater_mutants::mutant;
use headwater_state::Checked;
use headwater_step::{MAX_OPEN_WEIGHT, RoundSize};
use headwater_store::Summary;

use self::logged::Logged;
use self::outcomes::{Outcomes, Waiting};
pub(crate) use self::promised::Promised;
use self::queue::{CheckQueue, Submission};
use self::resends::Resends;
use self::screen::{Candidate, Screen, Screened};
pub(crate) use self::stage::{IntakeStage, Mail, Progress};
use self::verdicts::Verdicts;
use crate::config::Identity;
use crate::evidence::Evidence;
use crate::jobs::verdicts::{Asker, Question};
use crate::outbox::Outbox;
use crate::request::{Sender, Ticket};
use crate::timing::LONGEST_LOAD_US;

/// A client that keeps within its share may go this far past the limits, which others have filled.
const SHARE_HEADROOM: usize = 2;
/// Judging so many takes longer than a load from memory.
const PREFETCH_AHEAD: usize = 3;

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
    /// Those that a member which is catching up has found no state for, each since when.
    early: VecDeque<(u64, Candidate)>,
    early_weight: usize,
    screen: Screen,
    outcomes: Outcomes,
    logged: Logged,
    verdicts: Verdicts,
    /// The funds keys of the firms that are about to join.
    joiners: Vec<PublicKey>,
    /// How many transfers had entered the lane before it knew them.
    entered_before_joiners: u64,
}

impl Intake {
    fn new(identity: Arc<Identity>, facts: &Summary) -> Self {
        let logged = Logged::new(identity.head, identity.me, facts);
        Self {
            queue: CheckQueue::default(),
            resends: Resends::default(),
            early: VecDeque::new(),
            early_weight: 0,
            screen: Screen::new(identity.me),
            outcomes: Outcomes::default(),
            verdicts: Verdicts::new(logged.promised().clone(), identity.tuning.read_timeout_us()),
            logged,
            joiners: Vec::new(),
            entered_before_joiners: 0,
            identity,
        }
    }

    /// This member's clients' transfers that have no outcome yet.
    fn open_transfers(&self) -> usize {
        let unjudged = self.queue.transfers() + self.early.len() + self.screen.transfers();
        let judged = self.outcomes.transfers() + self.logged.aside() + self.verdicts.transfers();
        unjudged + judged + self.resends.transfers()
    }

    /// Fills this member's lane again, after it has been cleared.
    fn offer_again(&mut self) {
        self.outcomes.offer_again();
        self.screen.start_afresh();
        self.logged.makers.on_lane_cleared(self.outcomes.entered());
    }

    fn on_submit(
        &mut self,
        transfers: Vec<Submission>,
        Sender { caller, is_within_share, only_at }: Sender,
        refusing: Refusing,
        evidence: Evidence,
        out: &mut Outbox,
    ) {
        let mut replies = Replies::default();
        transfers.first().inspect(|(first, _)| self.verdicts.note_caller(*first, caller));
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
        let before_lane = self.queue.weight() + self.early_weight + self.screen.weight();
        // A logged one that fails may wait for long, so it takes only its own token's room. The caps
        // bound memory all the same.
        let (most, (aside, aside_weight)) =
            (self.identity.tuning.max_open_transfers, self.logged.failing());
        let open = self.open_transfers() - (aside + self.resends.aside()).min(most);
        let judged = self.outcomes.weight() + aside_weight.saturating_sub(MAX_OPEN_WEIGHT);
        let weight = before_lane + judged + self.verdicts.weight();
        open / headroom >= most || weight / headroom >= MAX_OPEN_WEIGHT
    }

    /// The refusal stands unless history shows that another copy has ended.
    fn refuse(&self, (ticket, bytes): Submission, refusal: Refusal, replies: &mut Replies) {
        // Looking into history would only deepen an overload.
        let is_plain = matches!(refusal, Refusal::Busy | Refusal::Invalid(Invalid::TooLarge));
        match is_plain || !self.verdicts.has_room(ticket, replies.questions.len()) {
            true => replies.answers.push((ticket, Answer::Refused(refusal))),
            false => replies.questions.push((ticket, Question::refused(bytes, refusal))),
        }
    }

    fn reply(&mut self, mut replies: Replies, evidence: Evidence, out: &mut Outbox) {
        if evidence.is_exposed && !mutant("tell-history-while-exposed") {
            let untaken =
                replies.questions.extract_if(.., |it| it.1.without_history() != Answer::Unknown);
            replies.answers.extend(untaken.map(|it| (it.0, Answer::Refused(Refusal::Amending))));
        }
        // Look-ups would take the disk and the cores from the load, for which the whole head waits.
        if evidence.is_loading && !mutant("look-up-while-loading") {
            let refusal = Answer::Refused(Refusal::CatchingUp);
            let untaken = replies.questions.extract_if(.., |it| it.1.without_history() == refusal);
            replies.answers.extend(untaken.map(|it| (it.0, refusal)));
        }
        out.answer(replies.answers);
        let crowded_out = self.verdicts.ask_for_clients(replies.questions, evidence, out);
        self.resends.answer(crowded_out, out);
    }

    /// Has new submissions checked, and judges those that have been.
    fn advance(&mut self, round_size: RoundSize, evidence: Evidence, out: &mut Outbox) {
        let (mut candidates, mut replies) = (self.queue.release(), Replies::default());
        candidates.retain(|it| {
            match it.checked.fault().map(Answer::for_invalid) {
                None if !it.checked.needs_version_3() || evidence.is_upgraded => return true,
                None if evidence.is_state_current => {
                    self.refuse(it.submission(), Refusal::Upgrading, &mut replies)
                }
                None => self.refuse(it.submission(), Refusal::CatchingUp, &mut replies),
                Some(Answer::Refused(why)) => self.refuse(it.submission(), why, &mut replies),
                Some(answer) => replies.answers.push((it.ticket, answer)),
            }
            false
        });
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
        // They may have come before the member knew that it is exposed.
        if candidates.is_empty() || (evidence.is_exposed && !mutant("judge-while-exposed")) {
            let refused = |it: &Candidate| (it.ticket, Answer::Refused(Refusal::Amending));
            return replies.answers.extend(candidates.iter().map(refused));
        }
        let excerpt =
            evidence.excerpt(&candidates.iter().map(|it| &it.checked).collect::<Vec<_>>());
        // A stay has paid out some of an ended life's entries, and nothing would reject their spends.
        let life_begins = self.identity.known.get().stays().next_back().map(|it| it.0.edition());
        let excerpt = excerpt.filter(|it| {
            Some(it.header().edition()) >= life_begins || mutant("admit-by-an-ended-life")
        });
        let in_lane = self.outcomes.entered();
        let mut passed = Vec::with_capacity(candidates.len());
        let (mut candidates, mut places) = (candidates.into_iter(), 0..);
        while let Some((candidate, at)) = candidates.next().zip(places.next()) {
            if let Some(coming) = candidates.as_slice().get(PREFETCH_AHEAD) {
                self.screen.prefetch(&coming.checked);
                self.resends.prefetch(&coming.checked);
            }
            if self.join(&candidate, out) {
                continue;
            }
            if joiners::rekeyed_by(&candidate.checked, &self.joiners).is_some() {
                self.refuse(candidate.submission(), Refusal::Amending, replies);
                continue;
            }
            let (entered, height) = (in_lane + passed.len() as u64, evidence.final_height);
            let screened = match &excerpt {
                Some(it) if evidence.is_state_current => {
                    self.screen.judge(candidate, entered, (it, at), height, out.now_us())
                }
                Some(it) if self.screen.admit(&candidate, (it, at), height).is_ok() => {
                    Screened::Passed(candidate)
                }
                _ => {
                    self.early_weight += candidate.weight();
                    self.early.push_back((out.now_us(), candidate));
                    Screened::Waiting
                }
            };
            match screened {
                Screened::Passed(Candidate { ticket, checked, .. }) => {
                    self.resends.enter_lane(ticket, &checked);
                    passed.push((ticket, checked));
                }
                Screened::Waiting => {}
                Screened::Failed(it, Invalid::InputMissing) => {
                    let reason = self.logged.why_missing(it.checked.id);
                    replies
                        .questions
                        .push((it.ticket, Question::turned_away(it.checked.bytes(), reason)));
                }
                // Any other reason shows that an input is unspent, so history has nothing to add.
                Screened::Failed(it, reason) => {
                    let answer = Answer::for_invalid(reason);
                    self.logged.on_unlogged(&it.checked, answer);
                    replies.answers.push((it.ticket, answer))
                }
                Screened::Undecided(it, why) => self.refuse(it.submission(), why, replies),
            }
        }
        self.outcomes.add(passed, Waiting::Clients, out.now_us());
    }

    /// Returns false unless the lane or the log has a copy already, whose outcome will be this one's.
    fn join(&mut self, candidate: &Candidate, out: &mut Outbox) -> bool {
        let Candidate { ticket, checked, .. } = candidate;
        if self.resends.join(*ticket, checked, out) {
            return true;
        }
        let is_logged = self.logged.claim(*ticket, checked.bytes());
        if is_logged {
            self.resends.add_first_copy(*ticket, checked);
            self.resends.answer(vec![(*ticket, Answer::Pending)], out);
        }
        is_logged
    }

    /// Gives every answer that has become possible.
    fn answer(&mut self, progress: Progress, evidence: Evidence, out: &mut Outbox) {
        let (Progress { saved_us, gives_up, .. }, horizon) = (progress, evidence.horizon);
        self.verdicts.ask_again(gives_up, evidence, out);
        let (is_over, mut replies) = (gives_up || horizon.settled, Replies::default());
        self.outcomes.finish(
            (horizon.saved, is_over),
            &mut self.logged,
            &mut self.resends,
            &mut replies,
        );
        let wait_us = self.identity.tuning.pending_after_ms.saturating_mul(1000);
        self.outcomes.log_if_stalled((saved_us, wait_us), &mut self.logged, &mut self.resends, out);
        self.logged.tell_pending(out);
        self.logged.write_ends(out);
        replies.answers.extend(self.logged.take_answers());
        replies.answers.extend(self.verdicts.take_overdue(out));
        replies.questions.extend(is_over.then(|| self.logged.give_up()).into_iter().flatten());
        self.resends.answer(std::mem::take(&mut replies.answers), out);
        self.review(progress, evidence, out);
        // A load ends by itself, while catching up may have to wait for a peer.
        let is_loading = progress.is_loading && !mutant("refuse-while-loading");
        self.refuse_early(if is_loading { LONGEST_LOAD_US } else { wait_us }, &mut replies, out);
        self.reply(replies, evidence, out);
        self.screen_again(self.identity.tuning.longest_silence_us(), evidence, out);
    }

    /// The state has been loaded, or has become current. What the log has goes first.
    fn on_better_state(&mut self, progress: Progress, evidence: Evidence, out: &mut Outbox) {
        self.review(progress, evidence, out);
        let (early, mut replies) = (self.early.drain(..).map(|it| it.1).collect(), <_>::default());
        self.early_weight = 0;
        self.judge(early, evidence, &mut replies, out);
        self.reply(replies, evidence, out);
    }

    /// Logging them would be a promise that only a state which allows them can back.
    fn refuse_early(&mut self, wait_us: u64, replies: &mut Replies, out: &mut Outbox) {
        let mut is_due =
            |(since_us, _): &mut (u64, _)| out.reached_or_wake(since_us.saturating_add(wait_us));
        while let Some((_, it)) = self.early.pop_front_if(&mut is_due) {
            self.early_weight -= it.weight();
            self.refuse(it.submission(), Refusal::CatchingUp, replies);
        }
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
            self.refuse(it.submission(), Refusal::Stalled, &mut replies);
        }
        if !evidence.is_exposed {
            self.verdicts.look_up(self.screen.take_look_ups(out), evidence, out);
        }
        self.reply(replies, evidence, out);
    }

    fn on_verdicts(&mut self, asker: Asker, verdicts: Vec<(Question, Answer)>, out: &mut Outbox) {
        let tickets = match asker {
            Asker::Clients(tickets) => tickets,
            Asker::Screened(tickets) => {
                let answers = tickets.into_iter().zip(verdicts.into_iter().map(|it| it.1));
                return out.answer(self.screen.take_saved(answers));
            }
            Asker::Logged(all) => {
                self.verdicts.on_logged_answered(all[0], out);
                return self.logged.on_verdicts(all.into_iter().zip(verdicts), out);
            }
        };
        for (question, answer) in verdicts.iter().filter(|it| matches!(it.1, Answer::Rejected(_))) {
            self.logged.on_unlogged(&Checked::recall(&question.bytes), *answer);
        }
        let answers = self.verdicts.on_answered(tickets, verdicts, out);
        self.resends.answer(answers, out);
    }

    fn check_invariants(&self) {
        self.queue.check_invariants();
        self.outcomes.check_invariants();
    }
}
