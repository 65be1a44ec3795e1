//! Runs the intake in turns, one at a time, and off the thread that votes unless they are small.
//!
//! Invariant: the intake takes its mail in the order in which it was posted. What it puts in the
//! lane arrives there in order, unless the lane has been cleared since.

use std::any::Any;
use std::collections::VecDeque;
use std::sync::Arc;

use headwater_format::{Answer, PublicKey, Round};
use headwater_state::Checked;
use headwater_step::{Lanes, LogPosition, Placed, RoundSize};
use headwater_store::{Horizon, Summary};

use super::{Intake, Promised, Refusing, Submission};
use crate::config::{Identity, Now};
use crate::evidence::Evidence;
use crate::interface::Effect;
use crate::jobs::state::SharedState;
use crate::jobs::verdicts::{Asker, Question};
use crate::jobs::{Job, Task};
use crate::outbox::Outbox;
use crate::request::Sender;

/// With light rounds, a turn may be small with this many times more transfers open than it may judge.
const OPEN_PER_JUDGED: usize = 16;

pub(crate) enum Mail {
    Submitted {
        transfers: Vec<Submission>,
        sender: Sender,
        refusing: Refusing,
    },
    Checked {
        batch: u64,
        checked: Vec<Checked>,
    },
    Verdicts {
        asker: Asker,
        verdicts: Vec<(Question, Answer)>,
    },
    Sealed {
        round: u64,
    },
    Executed(Placed),
    LaneCleared,
    /// It follows a `LaneCleared`.
    Reseated {
        me: usize,
    },
    Joiners(Vec<PublicKey>),
    PaidOut(headwater_store::PaidOut),
}

impl Mail {
    /// Of judging what it brings, counted in usual transfers.
    fn work(&self) -> usize {
        let Self::Checked { checked, .. } = self else { return 0 };
        checked.iter().map(Checked::work).sum()
    }

    /// The others change no answer until a round is saved, which brings a turn anyway.
    fn needs_turn(&self) -> bool {
        !matches!(self, Self::Sealed { .. } | Self::Executed(_))
    }
}

/// How the head stands, as far as any waiting transfer's answer depends on it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Progress {
    pub horizon: Horizon,
    pub saved_us: u64,
    pub final_height: u64,
    /// None with no state, or else whether it is current.
    pub state: Option<bool>,
    pub is_loading: bool,
    /// Some time after a final `Settle`, a member answers whatever it still lacks.
    pub gives_up: bool,
}

/// The intake, with an outbox of its own. That counts only the intake's records.
struct Desk {
    intake: Intake,
    out: Outbox,
    /// As in the last turn's [`Progress`].
    state: Option<bool>,
}

/// All that the intake needs for one turn.
struct Turn {
    desk: Box<Desk>,
    mail: Vec<Mail>,
    now: Now,
    state: Option<SharedState>,
    evidence: Evidence<'static>,
    uncertified: Vec<Arc<Round>>,
    progress: Progress,
    round_size: RoundSize,
}

impl Turn {
    fn take(self) -> Box<Desk> {
        let Self { mut desk, progress, .. } = self;
        let (Desk { intake, out, state }, evidence) =
            (&mut *desk, self.evidence.with_state(self.state.as_ref()));
        out.begin_poll(self.now);
        for mail in self.mail {
            match mail {
                Mail::Submitted { transfers, sender, refusing } => {
                    intake.on_submit(transfers, sender, refusing, evidence, out);
                }
                Mail::Checked { batch, checked } => intake.queue.on_checked(batch, checked),
                Mail::Verdicts { asker, verdicts } => intake.on_verdicts(asker, verdicts, out),
                Mail::Sealed { round } => intake.screen.on_sealed(round),
                Mail::Executed(placed) => intake.outcomes.place(&placed, &mut intake.screen),
                Mail::LaneCleared => intake.offer_again(),
                Mail::Reseated { me } => intake.screen.reseat(me),
                Mail::PaidOut(entries) => intake.logged.on_paid_out(entries),
                Mail::Joiners(joiners) => {
                    intake.joiners = joiners;
                    intake.entered_before_joiners = intake.outcomes.entered();
                }
            }
        }
        intake.logged.makers.follow(self.uncertified, intake.outcomes.ended());
        intake.logged.watch_makers_of_earlier(out);
        if std::mem::replace(state, progress.state) != progress.state {
            intake.on_better_state(progress, evidence, out);
        }
        intake.advance(self.round_size, evidence, out);
        intake.answer(progress, evidence, out);
        intake.check_invariants();
        desk
    }
}

/// What the intake had waiting at the end of its last turn.
#[derive(Default)]
struct Waiting {
    transfers: usize,
    oldest_us: Option<u64>,
    wants_round: bool,
}

pub(crate) struct IntakeStage {
    inline_transfers: usize,
    /// None while a job has it.
    desk: Option<Box<Desk>>,
    mail: Vec<Mail>,
    mailed_transfers: usize,
    is_turn_needed: bool,
    waiting: Waiting,
    last_progress: Option<Progress>,
    joiners: Vec<PublicKey>,
    is_lane_clear_of_joiners: bool,
    promised: Promised,
    /// The places in the log of the intake's records that it does not know to be durable.
    unsynced: VecDeque<LogPosition>,
    synced: u64,
}

impl IntakeStage {
    /// Offers again what an earlier process or leader answered `pending`.
    pub fn new(identity: Arc<Identity>, facts: &Summary, now: Now) -> Self {
        let inline_transfers = identity.tuning.inline_transfers;
        let intake = Intake::new(identity, facts);
        Self {
            inline_transfers,
            mail: Vec::new(),
            mailed_transfers: 0,
            is_turn_needed: true,
            waiting: Waiting { transfers: intake.open_transfers(), ..Waiting::default() },
            last_progress: None,
            joiners: Vec::new(),
            is_lane_clear_of_joiners: true,
            promised: intake.logged.promised().clone(),
            unsynced: VecDeque::new(),
            synced: 0,
            desk: Some(Box::new(Desk { intake, out: Outbox::new(now), state: None })),
        }
    }

    /// This member's clients' transfers that have no outcome yet.
    pub fn open_transfers(&self) -> usize {
        self.waiting.transfers + self.mailed_transfers
    }

    pub fn oldest_us(&self) -> Option<u64> {
        self.waiting.oldest_us
    }

    pub fn wants_round(&self) -> bool {
        self.waiting.wants_round
    }

    pub fn promised(&self) -> &Promised {
        &self.promised
    }

    /// From now on it takes no transfer that replaces a key of these firms.
    pub fn expect_joiners(&mut self, joiners: Vec<PublicKey>) {
        if self.joiners != joiners {
            (self.is_lane_clear_of_joiners, self.joiners) = (false, joiners.clone());
            self.post(Mail::Joiners(joiners));
        }
    }

    /// Whether all transfers that it took before that are in saved rounds.
    pub fn is_lane_clear_of_joiners(&self) -> bool {
        self.is_lane_clear_of_joiners
    }

    pub fn on_lane_cleared(&mut self) {
        self.post(Mail::LaneCleared);
    }

    pub fn post(&mut self, mail: Mail) {
        match &mail {
            Mail::Submitted { transfers, .. } => self.mailed_transfers += transfers.len(),
            Mail::Sealed { .. } if !std::mem::take(&mut self.waiting.wants_round) => return,
            Mail::Executed(placed) if placed.chunks == 0 => return,
            _ => {}
        }
        self.is_turn_needed |= mail.needs_turn();
        self.mail.push(mail);
    }

    /// Gives the intake a turn, if it has anything to do. A turn that might wait for the state,
    /// which `is_running` a round, is never small.
    pub fn run<'a>(
        &mut self,
        progress: Progress,
        evidence: Evidence,
        uncertified: impl Iterator<Item = &'a Arc<Round>>,
        is_running: bool,
        lanes: Option<&mut Lanes>,
        out: &mut Outbox,
    ) {
        let Some(mut desk) = self.desk.take() else { return };
        while self.unsynced.pop_front_if(|at| out.is_durable(*at)).is_some() {
            (self.synced, self.is_turn_needed) = (self.synced + 1, true);
        }
        desk.out.on_durable(self.synced);
        if out.has_log_failed() != desk.out.has_log_failed() {
            desk.out.set_log_failed(out.has_log_failed());
            self.is_turn_needed = true;
        }
        let has_moved = self.last_progress.replace(progress) != Some(progress);
        let is_due =
            self.waiting.transfers > 0 && (has_moved || out.reached_or_wake(desk.out.wake_at_us()));
        if !std::mem::take(&mut self.is_turn_needed) && !is_due {
            self.desk = Some(desk);
            return;
        }
        self.waiting.transfers += std::mem::take(&mut self.mailed_transfers);
        let turn = Turn {
            desk,
            mail: std::mem::take(&mut self.mail),
            now: out.now(),
            state: evidence.state.cloned(),
            evidence: evidence.with_state(None),
            uncertified: uncertified.cloned().collect(),
            progress,
            round_size: lanes.as_deref().map(Lanes::round_size).unwrap_or_default(),
        };
        let may_wait = is_running || evidence.state.is_some_and(|it| it.is_locked_exclusive());
        let work = turn.mail.iter().map(Mail::work).sum();
        let is_light = turn.round_size.is_below(self.inline_transfers);
        let is_small = is_small(work, self.waiting.transfers, is_light, self.inline_transfers);
        match is_small && !may_wait {
            true => self.on_turn_taken(turn.take(), lanes, out),
            false => out.run(Task::Intake(Box::new(|| turn.take()))),
        }
    }

    pub fn on_turn_taken(
        &mut self,
        taken: Box<dyn Any>,
        lanes: Option<&mut Lanes>,
        out: &mut Outbox,
    ) {
        let Desk { intake, out: own, .. } =
            &mut **self.desk.insert(taken.downcast().expect("a turn gives the desk back"));
        self.is_lane_clear_of_joiners = self.joiners.is_empty()
            || (intake.joiners == self.joiners
                && intake.outcomes.ended() >= intake.entered_before_joiners);
        // The intake will offer these again, behind the older ones.
        let is_cleared = self.mail.iter().any(|mail| matches!(mail, Mail::LaneCleared));
        let chunks = intake.outcomes.take_for_lane();
        if let Some(lanes) = lanes.filter(|_| !is_cleared) {
            chunks.into_iter().for_each(|(chunk, checked)| lanes.extend_own(chunk, checked));
        }
        for effect in own.take_effects() {
            match effect {
                Effect::Append(record) => self.unsynced.push_back(out.append(record)),
                Effect::Run(Job(task, _)) => out.run(task),
                effect => out.push(effect),
            }
        }
        self.waiting = Waiting {
            transfers: intake.open_transfers(),
            oldest_us: intake.outcomes.oldest_us(),
            wants_round: intake.screen.wants_round(),
        };
        if self.waiting.transfers > 0 {
            out.wake_by(own.wake_at_us());
        }
    }
}

/// A turn answers about one round's transfers, however many are open. Only a stall's touches all.
/// The trips to another thread would add a whole step to each wait.
fn is_small(work: usize, open: usize, are_rounds_light: bool, inline: usize) -> bool {
    let most_open = inline.saturating_mul(if are_rounds_light { OPEN_PER_JUDGED } else { 1 });
    work < inline && open < most_open
}

#[test]
fn a_busy_member_keeps_its_turns_while_rounds_are_light() {
    assert!(is_small(20, 700, true, 256) && !is_small(20, 700, false, 256));
    assert!(!is_small(256, 700, true, 256) && !is_small(20, 5_000, true, 256));
    assert!(!is_small(0, 0, true, 0) && is_small(9, 9, true, usize::MAX));
}
