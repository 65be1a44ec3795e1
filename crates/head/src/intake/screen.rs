//! Keeps out of the lane whatever would be skipped, so that it costs peers nothing.
//!
//! Invariant: a transfer is turned away only for a reason that held at a saved snapshot. One that
//! fails against unsaved work waits until that work is saved, and is judged again.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;

use headwater_format::{Address, Answer, Invalid, Refusal};
use headwater_mutants::mutant;
use headwater_state::{Checked, Excerpt, Objection, OwnLane};
use headwater_step::weight;

use super::queue::Submission;
use crate::outbox::Outbox;
use crate::request::Ticket;
use crate::timing::LOOK_UP_AFTER_US;

/// After this many waits, each for another reason, a transfer is refused as it stands.
const MAX_WAITS: u8 = 4;

/// In one job.
const MAX_LOOK_UPS: usize = 256;

/// A client's transfer whose signatures have been checked.
pub(super) struct Candidate {
    pub ticket: Ticket,
    pub checked: Checked,
    /// If given, the only addresses at which it may spend.
    pub only_at: Option<Arc<[Address]>>,
    waits: u8,
    /// When it first failed, and why it failed last.
    failed: Option<(u64, Objection)>,
    is_looked_up: bool,
}

impl Candidate {
    pub fn new(ticket: Ticket, checked: Checked, only_at: Option<Arc<[Address]>>) -> Self {
        Self { ticket, checked, only_at, waits: 0, failed: None, is_looked_up: false }
    }

    pub fn weight(&self) -> usize {
        weight(self.checked.bytes().len(), 1)
    }

    pub fn submission(&self) -> Submission {
        (self.ticket, self.checked.bytes().clone())
    }
}

pub(super) enum Screened {
    /// It has entered the lane.
    Passed(Candidate),
    Waiting,
    Failed(Candidate, Invalid),
    /// Waiting has decided nothing.
    Undecided(Candidate, Refusal),
}

struct Waiting {
    candidate: Candidate,
    since_us: u64,
    /// It waits until this round is saved, and this many of the lane's transfers have ended.
    /// None stands for the next round that this member seals.
    round: Option<u64>,
    behind: u64,
}

pub(super) struct Screen {
    me: usize,
    lane: OwnLane,
    waiting: VecDeque<Waiting>,
    /// None of those has waited since before this.
    earliest_us: u64,
    weight: usize,
    /// The final height at which a transfer last asked for a round, to raise the head's.
    asked_height: u64,
    wants_round: bool,
    /// When to look up those that wait. None while history has the last such question.
    look_up_at_us: Option<u64>,
}

impl Screen {
    pub fn reseat(&mut self, me: usize) {
        self.me = me;
        self.start_afresh();
    }

    pub fn new(me: usize) -> Self {
        Self {
            me,
            lane: OwnLane::new(me),
            waiting: VecDeque::new(),
            earliest_us: u64::MAX,
            weight: 0,
            asked_height: 0,
            wants_round: false,
            look_up_at_us: Some(0),
        }
    }

    pub fn transfers(&self) -> usize {
        self.waiting.len()
    }

    pub fn weight(&self) -> usize {
        self.weight
    }

    pub fn wants_round(&self) -> bool {
        self.wants_round
    }

    pub fn on_sealed(&mut self, round: u64) {
        if std::mem::take(&mut self.wants_round) {
            self.waiting.iter_mut().for_each(|it| _ = it.round.get_or_insert(round));
        }
    }

    /// Counts it as part of the lane, unless a round would skip it. It has that place in the excerpt.
    pub fn admit(
        &mut self,
        Candidate { checked, only_at, .. }: &Candidate,
        (excerpt, at): (&Excerpt, usize),
        final_height: u64,
    ) -> Result<(), Objection> {
        let judged = self.lane.judge(excerpt, at, checked, only_at.as_deref(), final_height);
        let judged = if mutant("stream-junk") { Ok(()) } else { judged };
        judged.map(|()| self.lane.add(checked))
    }

    /// Likewise for a logged transfer. One that a round would reject is admitted, for that proof.
    pub fn admit_again(
        &mut self,
        checked: &Checked,
        (excerpt, at): (&Excerpt, usize),
        final_height: u64,
    ) -> Result<(), Objection> {
        match self.lane.judge(excerpt, at, checked, None, final_height) {
            Ok(()) => {}
            Err(Objection::Invalid(reason)) if Answer::for_invalid(reason).is_final() => {}
            Err(objection) => {
                if self.needs_round(checked, objection, excerpt, final_height) {
                    (self.asked_height, self.wants_round) = (final_height, true);
                }
                return Err(objection);
            }
        }
        self.lane.add(checked);
        Ok(())
    }

    /// The candidate has that place in the `excerpt`. `entered` counts all transfers that have ever
    /// entered the lane.
    pub fn judge(
        &mut self,
        mut candidate: Candidate,
        entered: u64,
        excerpt: (&Excerpt, usize),
        final_height: u64,
        now_us: u64,
    ) -> Screened {
        let Err(objection) = self.admit(&candidate, excerpt, final_height) else {
            return Screened::Passed(candidate);
        };
        let header = excerpt.0.header();
        let (since_us, before) = candidate.failed.map_or((now_us, None), |it| (it.0, Some(it.1)));
        let is_confirmed = before == Some(objection) || mutant("judge-by-unsaved-work");
        let (needs_round, has_waited) = (
            self.needs_round(&candidate.checked, objection, excerpt.0, final_height),
            candidate.waits >= MAX_WAITS,
        );
        match objection {
            Objection::Invalid(reason) if is_confirmed && (has_waited || !needs_round) => {
                Screened::Failed(candidate, reason)
            }
            Objection::Late if has_waited => Screened::Undecided(candidate, Refusal::Stalled),
            _ if has_waited => Screened::Undecided(candidate, Refusal::Busy),
            _ => {
                (candidate.waits, candidate.failed) =
                    (candidate.waits + 1, Some((since_us, objection)));
                self.weight += candidate.weight();
                if needs_round {
                    (self.asked_height, self.wants_round) = (final_height, true);
                }
                let round = (!needs_round).then_some(header.number);
                self.earliest_us = self.earliest_us.min(since_us);
                self.waiting.push_back(Waiting { candidate, since_us, round, behind: entered });
                Screened::Waiting
            }
        }
    }

    /// Only a round raises the head's height, which proves that a transfer has expired, or frees room
    /// for it. An idle head runs none. So for each final block, one such transfer asks for a round.
    /// The rest wait behind it.
    fn needs_round(
        &self,
        checked: &Checked,
        objection: Objection,
        excerpt: &Excerpt,
        final_height: u64,
    ) -> bool {
        let lag = excerpt.header().ledger_height..final_height;
        let last = checked.transfer().and_then(|transfer| transfer.body.valid_until);
        let would_pass = || {
            self.lane.would_pass_at(final_height, objection, excerpt, checked)
                && !mutant("room-by-an-old-height")
        };
        self.asked_height < final_height
            && (last.is_some_and(|it| lag.contains(&it)) || would_pass())
    }

    /// The first transfer that can be judged again, now that `ended` of the lane's have ended.
    pub fn next_to_judge(&mut self, saved: u64, ended: u64) -> Option<Candidate> {
        let is_saved = |round: u64| round <= saved;
        let next =
            self.waiting.pop_front_if(|it| it.round.is_some_and(is_saved) && it.behind <= ended)?;
        self.weight -= next.candidate.weight();
        Some(next.candidate)
    }

    /// Those that first failed `patience_us` ago. One that waits anew is not at the front.
    pub fn take_overdue(&mut self, patience_us: u64, out: &mut Outbox) -> Vec<Candidate> {
        let mut is_overdue =
            |since_us: u64| out.reached_or_wake(since_us.saturating_add(patience_us));
        if self.waiting.is_empty() || !is_overdue(self.earliest_us) {
            return Vec::new();
        }
        let (overdue, rest): (VecDeque<_>, _) =
            self.waiting.drain(..).partition(|it| is_overdue(it.since_us));
        self.waiting = rest;
        self.earliest_us = self.waiting.iter().map(|it| it.since_us).min().unwrap_or(u64::MAX);
        self.weight -= overdue.iter().map(|it| it.candidate.weight()).sum::<usize>();
        overdue.into_iter().map(|it| it.candidate).collect()
    }

    /// One that lacks an input may be a resend of a saved transfer, which must not wait for a round that
    /// a stall holds up. Each is given once, and no more until [`Self::take_saved`] is called.
    pub fn take_look_ups(&mut self, out: &mut Outbox) -> Vec<Submission> {
        let due_us = self.look_up_at_us.filter(|_| !self.waiting.is_empty());
        if !due_us.is_some_and(|it| out.reached_or_wake(it)) || mutant("resends-wait-for-rounds") {
            return Vec::new();
        }
        let (now_us, lack) = (out.now_us(), Objection::Invalid(Invalid::InputMissing));
        let is_due = |it: &&mut Candidate| {
            let is_old = |(since_us, why)| why == lack && since_us + LOOK_UP_AFTER_US <= now_us;
            !it.is_looked_up && it.failed.is_some_and(is_old)
        };
        let due = self.waiting.iter_mut().map(|it| &mut it.candidate).filter(is_due);
        let found = Vec::from_iter(due.take(MAX_LOOK_UPS).map(|it| {
            it.is_looked_up = true;
            it.submission()
        }));
        self.look_up_at_us = found.is_empty().then_some(now_us + LOOK_UP_AFTER_US);
        self.look_up_at_us.into_iter().for_each(|it| out.wake_by(it));
        found
    }

    /// Given history's answers to those, returns the ones that end a wait.
    pub fn take_saved(
        &mut self,
        answers: impl Iterator<Item = (Ticket, Answer)>,
    ) -> Vec<(Ticket, Answer)> {
        let saved =
            HashMap::<_, _>::from_iter(answers.filter(|it| matches!(it.1, Answer::Saved { .. })));
        let mut ended = Vec::new();
        self.waiting.retain(|Waiting { candidate, .. }| {
            let Some(answer) = saved.get(&candidate.ticket) else { return true };
            self.weight -= candidate.weight();
            ended.push((candidate.ticket, *answer));
            false
        });
        self.look_up_at_us = Some(0);
        ended
    }

    pub fn prefetch(&self, checked: &Checked) {
        self.lane.prefetch(checked);
    }

    /// So many of the lane's oldest.
    pub fn on_executed(&mut self, transfers: usize) {
        (0..transfers).for_each(|_| self.lane.remove_oldest());
    }

    /// Forgets the lane, and every judgement: the rounds that those rested on may be replaced.
    pub fn start_afresh(&mut self) {
        self.lane = OwnLane::new(self.me);
        for Waiting { candidate, .. } in &mut self.waiting {
            let undecided = Objection::Rival(candidate.checked.id);
            candidate.failed = candidate.failed.map(|(since_us, _)| (since_us, undecided));
        }
    }
}

#[test]
fn one_that_waits_anew_times_out_behind_younger_ones() {
    let mut screen = Screen::new(0);
    let transfer = headwater_format::Body::new(Vec::new(), Vec::new()).sign([]);
    let checked = Checked::recall(&headwater_format::encode(&transfer));
    for (ticket, since_us) in [(0, 90), (1, 10)] {
        let candidate = Candidate::new(ticket, checked.clone(), None);
        screen.weight += candidate.weight();
        screen.earliest_us = screen.earliest_us.min(since_us);
        screen.waiting.push_back(Waiting { candidate, since_us, round: None, behind: 0 });
    }
    let out = &mut Outbox::new(crate::config::Now { mono_us: 110, wall_ms: 0 });
    assert_eq!(Vec::from_iter(screen.take_overdue(100, out).iter().map(|it| it.ticket)), [1]);
}
