//! Screens the logged transfers that are not in the lane, again and again. One that passes goes back
//! into the lane, and history is asked whether any other has ended.

use std::ops::Range;

use foldhash::HashSet;
use headwater_format::{Answer, Invalid, Refusal};
use headwater_mutants::mutant;
use headwater_state::Objection;

use super::Logged;
use crate::evidence::Evidence;
use crate::intake::outcomes::Waiting;
use crate::intake::{Intake, Progress};
use crate::jobs::verdicts::Question;
use crate::outbox::Outbox;
use crate::timing::{ASK_AGAIN_US, REVIEW_GAP_US, REVIEW_SHARE_US};

#[derive(Default)]
pub(super) struct Reviews {
    /// How the head stood at the last.
    progress: Option<Progress>,
    has_news: bool,
    rested_us: u64,
    /// They have just been called `pending`, though a copy may have ended.
    newly_pending: Vec<u64>,
}

impl Reviews {
    pub fn on_news(&mut self) {
        self.has_news = true;
    }

    pub fn has_had_state(&self) -> bool {
        self.progress.is_some_and(|it| it.state.is_some())
    }

    pub fn on_pending(&mut self, numbers: Range<u64>) {
        self.newly_pending.extend(numbers);
    }

    fn is_due(&self, progress: Progress, out: &mut Outbox) -> bool {
        let wait_us =
            if self.progress == Some(progress) && !self.has_news { ASK_AGAIN_US } else { 0 };
        self.progress.is_none_or(|last| last.state != progress.state)
            || out.reached_or_wake(self.rested_us + wait_us)
    }
}

impl Intake {
    pub(in crate::intake) fn review(
        &mut self,
        progress: Progress,
        evidence: Evidence,
        out: &mut Outbox,
    ) {
        let logged = &mut self.logged;
        let mut new = std::mem::take(&mut logged.reviews.newly_pending);
        new.retain(|number| logged.transfers.contains_key(number));
        let bytes = new.iter().map(|number| &logged.transfers[number].bytes[..]);
        let mut are_unapplied = evidence.have_unspent_inputs(bytes).into_iter();
        new.retain(|_| are_unapplied.next() == Some(false));

        if !logged.aside.is_empty() && logged.reviews.is_due(progress, out) {
            let failed = self.screen_aside(evidence, out);
            let rest_us = REVIEW_GAP_US + REVIEW_SHARE_US * failed.len() as u64;
            let reviews = &mut self.logged.reviews;
            (reviews.progress, reviews.rested_us) = (Some(progress), out.now_us() + rest_us);
            reviews.has_news = false;
            out.wake_by(reviews.rested_us + ASK_AGAIN_US);
            new.extend(failed);
            new.extend(self.logged.look_at_makers(evidence));
            self.logged.look_for_paid_out(evidence);
        }
        let questions = new.into_iter().filter_map(|it| self.logged.question(it, evidence));
        self.verdicts.ask_for_logged(questions.collect(), evidence, out);
    }

    /// Returns those that fail.
    fn screen_aside(&mut self, evidence: Evidence, out: &mut Outbox) -> Vec<u64> {
        let Self { logged, screen, resends, outcomes, .. } = self;
        let numbers: Vec<_> = logged.aside.iter().copied().collect();
        let all: Vec<_> = numbers.iter().map(|number| &logged.transfers[number].checked).collect();
        let Some(excerpt) = evidence.excerpt(&all) else { return Vec::new() };
        let round = Some(excerpt.header().number).filter(|_| evidence.is_state_current);
        let (mut admitted, mut failed) = (Vec::new(), Vec::new());
        for (at, number) in numbers.into_iter().enumerate() {
            let transfer = logged.transfers.get_mut(&number).expect("it has not ended");
            let is_held = transfer.earlier.is_some() || transfer.flaw.is_some();
            let is_link = || transfer.checked.transfer().is_some_and(|it| it.body.link().is_some());
            let is_held = is_held || (mutant("offer-a-logged-link-once") && is_link());
            let verdict = match is_held || mutant("offer-the-logged-once") {
                true => Err(Objection::Invalid(Invalid::InputMissing)),
                false => {
                    screen.admit_again(&transfer.checked, (&excerpt, at), evidence.final_height)
                }
            };
            let lacks_input = verdict == Err(Objection::Invalid(Invalid::InputMissing));
            transfer.lacks_input_since =
                transfer.lacks_input_since.or(round).filter(|_| lacks_input);
            if verdict.is_ok() {
                admitted.push((number, transfer.checked.clone()));
                logged.take_from_aside(number);
            } else {
                transfer.ticket.inspect(|&it| resends.set_aside(it));
                failed.push(number);
            }
        }
        outcomes.add(admitted, Waiting::Logged, out.now_us());
        failed
    }
}

impl Logged {
    /// Returns the watched ones that only history can end.
    fn look_at_makers(&mut self, evidence: Evidence) -> Vec<u64> {
        let state =
            evidence.state.filter(|_| evidence.is_state_current && !self.watched.is_empty());
        let Some(state) = state.map(|it| it.read()) else { return Vec::new() };
        let mut barred = Vec::new();
        for number in &self.watched {
            let maker = self.transfers.get_mut(number).expect("it has not ended");
            let lacks =
                maker.checked.transfer().is_none_or(|it| !state.has_unspent_input(&it.body));
            let since = maker.lacks_input_since.unwrap_or(state.header().number);
            maker.lacks_input_since = lacks.then_some(since);
            // Members reject such a one with no round, so history would never have its end.
            let unapplied = maker.checked.transfer().filter(|_| !lacks);
            let reason = unapplied.and_then(|it| state.barred_by_stay(&it.body));
            barred
                .extend(reason.filter(|_| !mutant("watch-barred-makers")).map(|it| (*number, it)));
        }
        barred.into_iter().for_each(|(number, why)| self.end(number, Answer::for_invalid(why)));
        self.watched.iter().copied().collect()
    }

    fn question(&mut self, number: u64, evidence: Evidence) -> Option<(u64, Question)> {
        let transfer = self.transfers.get_mut(&number).filter(|it| !it.is_asked)?;
        let is_sure = transfer.lacks_input_since.is_some_and(|it| it <= evidence.horizon.saved);
        let is_paid_out =
            transfer.lacks_paid_out_since.is_some_and(|it| it <= evidence.horizon.saved);
        let question = match transfer.earlier {
            // Only once every round is saved that the earlier release can have answered from.
            Some(at) => is_sure.then(|| Question::earlier(&transfer.bytes, at))?,
            None if is_paid_out && !mutant("ask-history-of-no-payout") => {
                Question::paid_out(transfer.checked.bytes())
            }
            None if self.watched.contains(&number) => {
                let is_unapplied = transfer.lacks_input_since.is_none();
                Question::watched(transfer.checked.bytes(), is_unapplied).owed_if(!is_sure)
            }
            None => Question::ran(&transfer.bytes, transfer.flaw).owed_if(!is_sure),
        };
        transfer.is_asked = true;
        Some((number, question))
    }

    pub fn on_verdicts(
        &mut self,
        verdicts: impl Iterator<Item = (u64, (Question, Answer))>,
        out: &mut Outbox,
    ) {
        let (mut awaited, mut has_cleared) = (None::<HashSet<_>>, false);
        for (number, (question, verdict)) in verdicts {
            let Some(transfer) = self.transfers.get_mut(&number) else { continue };
            transfer.is_asked = false;
            let may_be_refused = transfer.earlier.is_some();
            has_cleared |= may_be_refused;
            let has_ended = match verdict {
                Answer::Refused(Refusal::Invalid(_)) => may_be_refused,
                Answer::Refused(_) => continue,
                // It may have been saved long ago, and nothing else will ever say.
                Answer::Forgotten if !question.is_owed && !may_be_refused => {
                    let made =
                        self.transfers.values().flat_map(|it| self.orphans.made_by(&it.checked));
                    let awaited = awaited.get_or_insert_with(|| made.collect());
                    let transfer = self.transfers[&number].checked.transfer();
                    transfer.is_none_or(|it| !it.body.inputs.iter().any(|it| awaited.contains(it)))
                }
                verdict => verdict.is_final(),
            };
            if has_ended {
                self.end(number, verdict);
            } else if let Some(it) = self.transfers.get_mut(&number).filter(|_| may_be_refused) {
                (it.earlier, it.lacks_input_since) = (None, None);
                self.outdated.insert(it.record);
                self.let_claim(number);
                self.reviews.on_news();
            }
        }
        self.write_ends(out);
        if has_cleared && self.transfers.values().all(|it| it.earlier.is_none()) {
            self.log_refusable(Vec::new(), out);
        }
    }
}
