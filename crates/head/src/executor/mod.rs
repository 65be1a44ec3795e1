//! The head's state, and the stage that runs rounds on it. Nothing else changes it.
//!
//! Invariant: every round that the view shows has been handed to the log, in order. The state
//! itself is further by at most two rounds, or by rounds that a follower's log already has.

mod checkpoints;
mod retry;
mod running;
mod said;
mod turns;
mod upkeep;
mod watch;

use std::cell::LazyCell;
use std::io;
use std::sync::Arc;

use headwater_api::LaneRoom;
use headwater_format::{CheckpointRef, Hash, Header, Page, Round};
use headwater_state::{Checked, State};
use headwater_step::{Executed, LogPosition};
use headwater_store::{Chosen, Record};
use parking_lot::RwLock;

use self::checkpoints::CheckpointWriter;
pub(crate) use self::retry::Retry;
use self::running::Running;
pub(crate) use self::said::Said;
pub(crate) use self::turns::DiskTurns;
pub(crate) use self::upkeep::StoreUpkeep;
use self::watch::Watch;
use crate::config::Identity;
use crate::interface::Effect;
use crate::jobs::parting::Inherited;
use crate::jobs::redo::{Rounds, Spent};
use crate::jobs::state::{FullRound, Plain, Ran, SharedState, View, run_chosen};
use crate::jobs::{Task, replay};
use crate::message::FetchedRound;
use crate::outbox::Outbox;
use crate::timing::DISK_RETRY_US;

/// How the state may be ahead of the view.
enum Lead {
    None,
    Job(Running),
    /// A leader was deposed while this round ran. It counts once the next leader has logged it.
    Unlogged(Box<(Executed, View)>),
}

struct Loaded {
    state: SharedState,
    view: View,
    lead: Lead,
}

enum Slot {
    /// To be loaded up to this round, once the log has caught up.
    Wanted {
        through: u64,
    },
    Loading {
        through: u64,
    },
    /// The load that is running has been overtaken, and another must follow.
    Outdated {
        through: u64,
    },
    /// The log cannot rebuild the state that is needed.
    Lost,
    Ready(Box<Loaded>),
}

pub(crate) struct Executor {
    identity: Arc<Identity>,
    slot: Slot,
    /// Tells what ran on this state from what ran on one that has been dropped.
    loads: u64,
    checkpoints: CheckpointWriter,
    load_retry: Retry,
    said: Said,
    watch: Watch,
    is_new: bool,
    /// The load, and the manifest that its state has been given.
    taught: (u64, Hash),
    /// What the log says that the next round is made of, and where.
    chosen: Option<(Arc<Chosen>, LogPosition)>,
    /// Until the first load takes it.
    pub inherited: Option<Inherited>,
}

impl Executor {
    pub fn new(identity: Arc<Identity>, chosen: Option<Arc<Chosen>>) -> Self {
        let slot = Slot::Wanted { through: u64::MAX };
        let (loads, checkpoints, load_retry, said) = Default::default();
        let chosen = chosen.map(|chosen| (chosen, LogPosition::default()));
        Self {
            chosen,
            inherited: None,
            identity,
            slot,
            loads,
            checkpoints,
            load_retry,
            said,
            watch: Watch::default(),
            is_new: true,
            taught: Default::default(),
        }
    }

    /// Drops the state, to build it anew from the disk without the rounds above `through`.
    pub fn unload(&mut self, through: u64) {
        self.is_new = false;
        self.slot = match self.slot {
            Slot::Loading { .. } | Slot::Outdated { .. } => Slot::Outdated { through },
            _ => Slot::Wanted { through },
        };
    }

    /// If the log is cut off from `checkpoint`, the load goes back to that one.
    pub fn load_if_wanted(
        &mut self,
        checkpoint: u64,
        only_certified: bool,
        saved: u64,
        settled: Option<u64>,
        out: &mut Outbox,
    ) {
        // No round can be on its way to the log at a start, and the disk may hang. Those that a
        // failed log keeps are waited for, unless the head has settled and owners are to be paid.
        let is_logged = out.is_all_durable() || (out.has_log_failed() && settled.is_some());
        if let Slot::Wanted { through } = self.slot
            && (std::mem::take(&mut self.is_new) || is_logged)
            && self.load_retry.is_due(out)
        {
            self.slot = Slot::Loading { through };
            let Identity { known, incarnation, .. } = &*self.identity;
            let (manifest, hash_seed) = (known.get(), incarnation.nonce);
            out.run(Task::Load {
                manifest,
                hash_seed,
                through,
                checkpoint,
                only_certified,
                saved,
                settled,
                chosen: self.chosen.clone().map(|(chosen, _)| chosen),
                inherited: self.inherited.take(),
            });
        }
    }

    /// Returns whether the load's result is still wanted, and so may be installed.
    pub fn on_load_ended(&mut self) -> bool {
        self.slot = match self.slot {
            Slot::Outdated { through } => Slot::Wanted { through },
            Slot::Loading { .. } => Slot::Lost,
            _ => panic!("no load was running"),
        };
        self.load_retry = Retry::default();
        matches!(self.slot, Slot::Lost)
    }

    pub fn on_load_failed(&mut self, out: &Outbox) {
        let (Slot::Loading { through } | Slot::Outdated { through }) = self.slot else {
            panic!("no load was running")
        };
        self.slot = Slot::Wanted { through };
        self.load_retry.on_failure(DISK_RETRY_US, out);
    }

    /// No round is lacking any more, so there is no reason to back off.
    pub fn on_rounds_mended(&mut self) {
        self.load_retry.end_wait();
    }

    pub fn is_loading(&self) -> bool {
        matches!(self.slot, Slot::Loading { .. } | Slot::Outdated { .. })
    }

    pub fn cannot_load(&self) -> bool {
        self.load_retry.failures() > 0
    }

    pub fn said(&self) -> &Said {
        &self.said
    }

    pub fn install(&mut self, state: State, on_disk: Vec<CheckpointRef>) {
        self.watch.follow(state.steps());
        let (view, state) = (View::of(&state), Arc::new(RwLock::new(state)));
        self.slot = Slot::Ready(Box::new(Loaded { state, view, lead: Lead::None }));
        self.loads += 1;
        self.checkpoints.on_loaded(on_disk);
        self.learn_manifest();
    }

    /// Hands the state the newest manifest. That waits for a round, but only once in an amendment.
    pub fn learn_manifest(&mut self) {
        let known = self.identity.known.get();
        let lesson = (self.loads, known.hash());
        if let Some(state) = self.state().filter(|_| self.taught != lesson) {
            state.write().learn(&known);
            self.taught = lesson;
        }
    }

    pub fn log_chosen(&mut self, chosen: Arc<Chosen>, out: &mut Outbox) {
        self.chosen = Some((chosen.clone(), out.append(Record::Chosen(chosen))));
    }

    /// For a change of role. A new leader's is committed, and a follower has none.
    pub fn set_chosen(&mut self, chosen: Option<Arc<Chosen>>, out: &mut Outbox) {
        chosen.iter().for_each(|it| out.rules.on_found_chosen(it.clone()));
        self.chosen = chosen.map(|chosen| (chosen, LogPosition::default()));
    }

    /// Checks, runs and logs the round that its group has chosen, if that is the next. It is light.
    pub fn run_chosen(
        &mut self,
        chosen: &Chosen,
        out: &mut Outbox,
    ) -> Option<(Executed, LogPosition)> {
        let mut state = self.state().filter(|_| self.is_idle())?.write();
        let round = run_chosen(&mut state, chosen)?;
        let (executed, view) = (Executed::new(round, &state), View::of(&state));
        drop(state);
        let logged_at = self.on_ran(&executed, view, out);
        Some((executed, logged_at))
    }

    /// Starts the next round. A small one runs at once, as the trip to another thread would take
    /// longer. Either way the result goes to [`Self::on_ran`].
    pub fn start(&mut self, round: FullRound, certified: u64, out: &mut Outbox) -> Option<Ran> {
        assert!(self.is_idle(), "rounds run one at a time, on a loaded state");
        if round.is_below(self.identity.tuning.inline_transfers)
            && let Some(mut state) = self.loaded_mut().state.try_write()
        {
            return Some(round.run(&mut state, certified));
        }
        let state = self.begin_job(0, out);
        out.run(Task::Execute { load: self.loads, state, round, certified, after: None });
        None
    }

    /// Whether a job is running the next round, and none waits behind it.
    pub fn can_queue(&self) -> bool {
        self.loaded().is_some_and(|it| matches!(&it.lead, Lead::Job(jobs) if jobs.has_room()))
    }

    /// Has the round after the next run at once, if the next one's header turns out as `after`.
    pub fn queue(&mut self, round: FullRound, after: Plain, certified: u64, out: &mut Outbox) {
        let (load, loaded) = (self.loads, self.loaded_mut());
        let Lead::Job(running) = &mut loaded.lead else { panic!("it waits behind a job") };
        running.on_queued();
        let (state, after) = (loaded.state.clone(), Some(after));
        out.run(Task::Execute { load, state, round, certified, after });
    }

    /// For a job that was to run a new round. Each of those that it returns goes to [`Self::on_ran`].
    pub fn on_job_ended(&mut self, ran: Option<Box<Ran>>, out: &Outbox) -> Vec<Ran> {
        let (executed, loaded) = (self.executed(), self.loaded_mut());
        let Lead::Job(running) = &mut loaded.lead else { panic!("no job was running") };
        let rounds = running.on_ended(ran, executed);
        if running.is_over() {
            loaded.lead = Lead::None;
        } else {
            self.watch.begin(executed + 1 + rounds.len() as u64, out.now_us());
        }
        rounds
    }

    /// Starts on the next rounds. Each one's result goes to [`Self::on_ran`].
    pub fn start_replay(&mut self, rounds: Vec<FetchedRound>, out: &mut Outbox) {
        let state = self.begin_job(rounds.last().map_or(0, |round| round.header.number), out);
        out.run(Task::Replay { load: self.loads, state, rounds });
    }

    /// The same for fetched rounds, up to round `last`.
    pub fn start_batch(&mut self, last: u64, batch: Vec<Rounds>, spent: Spent, out: &mut Outbox) {
        let state = self.begin_job(last, out);
        out.run(Task::Redo { load: self.loads, state, batch, spent });
    }

    fn begin_job(&mut self, replays: u64, out: &Outbox) -> SharedState {
        assert!(self.is_idle(), "rounds run one at a time, on a loaded state");
        self.watch.begin(self.executed() + 1, out.now_us());
        let loaded = self.loaded_mut();
        loaded.lead = Lead::Job(Running::new(replays));
        loaded.state.clone()
    }

    /// Whether the state that a job was handed in that `load` still stands.
    pub fn is_current(&self, load: u64) -> bool {
        load == self.loads && self.is_loaded()
    }

    /// Logs the round that was running, and returns the place that its signature must wait for.
    pub fn on_ran(&mut self, executed: &Executed, view: View, out: &mut Outbox) -> LogPosition {
        self.said = Said::in_round(executed);
        let loaded = self.loaded_mut();
        assert_eq!(view.header.number, loaded.view.header.number + 1, "rounds are logged in order");
        loaded.view = view;
        if !matches!(&loaded.lead, Lead::Job(running) if running.replays == 0) {
            loaded.lead = Lead::None;
        }
        self.log_round(&executed.round, out)
    }

    pub fn log_round(&mut self, round: &Arc<Round>, out: &mut Outbox) -> LogPosition {
        out.push(Effect::Executed(round.clone()));
        let record = Record::Round(round.clone());
        match self.chosen.take().filter(|(chosen, _)| chosen.leads_to(round)) {
            None => out.append(record),
            Some((_, chosen_at)) => {
                out.append_with_next(record);
                chosen_at
            }
        }
    }

    /// Keeps the round that was running, which this member may no longer log.
    pub fn set_aside(&mut self, Ran { executed, view, .. }: Ran) {
        self.loaded_mut().lead = Lead::Unlogged(Box::new((executed, view)));
    }

    /// The last round that the state has run, even if it was set aside.
    pub fn last_run(&self) -> u64 {
        self.unlogged().map_or(self.executed(), |header| header.number)
    }

    /// The last round that this member takes to be in its log.
    pub fn last_logged(&self) -> u64 {
        match self.loaded().map(|loaded| &loaded.lead) {
            Some(Lead::Job(running)) => running.replays.max(self.executed()),
            _ => self.executed(),
        }
    }

    /// Of the round that was set aside.
    pub fn unlogged(&self) -> Option<&Header> {
        let Lead::Unlogged(ran) = &self.loaded()?.lead else { return None };
        Some(&ran.1.header)
    }

    /// Runs and logs the next round. If that does not give its header, nothing is logged, and the
    /// state must be loaded again. Only a member that cannot vote replays.
    pub fn replay(
        &mut self,
        round: FetchedRound,
        checked: &[Checked],
        out: &mut Outbox,
    ) -> Option<(Executed, LogPosition)> {
        let loaded = self.loaded_mut();
        let (executed, view) = match std::mem::replace(&mut loaded.lead, Lead::None) {
            Lead::None => replay::run_one(&loaded.state, round, checked)?,
            Lead::Unlogged(ran) => *ran,
            Lead::Job(_) => panic!("rounds run one at a time"),
        };
        let logged_at = self.on_ran(&executed, view, out);
        Some((executed, logged_at))
    }

    fn loaded_mut(&mut self) -> &mut Loaded {
        let Slot::Ready(loaded) = &mut self.slot else { panic!("rounds run on a loaded state") };
        loaded
    }

    fn loaded(&self) -> Option<&Loaded> {
        match &self.slot {
            Slot::Ready(loaded) => Some(loaded),
            _ => None,
        }
    }

    /// Taking its lock may mean waiting for a round, so the thread that votes leaves that to jobs.
    pub fn state(&self) -> Option<&SharedState> {
        self.loaded().map(|loaded| &loaded.state)
    }

    /// Of the newest executed round. None while the state is being loaded.
    pub fn header(&self) -> Option<&Header> {
        self.loaded().map(|loaded| &loaded.view.header)
    }

    /// Whether the state may be past [`Self::header`].
    pub fn is_running(&self) -> bool {
        self.loaded().is_some_and(|loaded| !matches!(loaded.lead, Lead::None))
    }

    pub fn has_job(&self) -> bool {
        self.loaded().is_some_and(|loaded| matches!(loaded.lead, Lead::Job(_)))
    }

    pub fn watch_job(&mut self, out: &mut Outbox) {
        if self.has_job() {
            self.watch.look(self.last_logged().max(self.executed() + 1), out);
        }
    }

    /// When the job that is running will have got no further for too long.
    pub fn stuck_at_us(&self) -> Option<u64> {
        self.has_job().then(|| self.watch.stuck_at_us())
    }

    pub fn is_idle(&self) -> bool {
        self.is_loaded() && !self.is_running()
    }

    pub fn has_ever_loaded(&self) -> bool {
        self.loads > 0
    }

    pub fn is_loaded(&self) -> bool {
        self.loaded().is_some()
    }

    /// The number of the newest executed round.
    pub fn executed(&self) -> u64 {
        self.header().map_or(0, |header| header.number)
    }

    pub fn entry_count(&self) -> u64 {
        self.loaded().map_or(0, |loaded| loaded.view.entry_count)
    }

    /// Empty while the state is being loaded.
    pub fn lane_rooms(&self) -> Vec<LaneRoom> {
        self.loaded().map(|loaded| loaded.view.rooms.clone()).unwrap_or_default()
    }

    /// Lends the pages of `header`, by their index. A head that closed in mid-round settles below
    /// the state, which must not go back until the `Settle` is final.
    pub fn with_pages(
        &self,
        header: Option<&Header>,
        use_pages: impl FnOnce(&dyn Fn(u64) -> Option<Page>),
    ) {
        // Pages are asked for only once the head has settled.
        let state = LazyCell::new(|| self.state().map(|state| state.read()));
        let earlier = LazyCell::new(|| state.as_ref()?.earlier_pages(header?.number));
        use_pages(&|index| match state.as_ref()? {
            state if Some(state.header()) == header => state.page(index),
            _ => earlier.as_ref()?.page(index),
        });
    }

    pub fn list(&self, hash: headwater_format::Hash) -> Option<headwater_format::List> {
        self.state()?.read().list(hash)
    }

    pub fn checkpoint_to_propose(&self) -> Option<CheckpointRef> {
        self.checkpoints.to_propose(self.loaded()?.view.pending_checkpoint?)
    }

    pub fn checkpoints(&self) -> &[CheckpointRef] {
        self.checkpoints.on_disk()
    }

    pub fn is_checkpoint_due(&self) -> bool {
        self.loaded().is_some_and(|loaded| loaded.view.image.is_some())
    }

    pub fn is_writing_checkpoint(&self) -> bool {
        self.checkpoints.is_job_running()
    }

    /// Writes some more of the checkpoint that is due, if `may_write` its round.
    pub fn write_checkpoint(
        &mut self,
        may_write: impl Fn(u64, &Outbox) -> bool,
        is_log_over_limit: bool,
        turns: DiskTurns,
        out: &mut Outbox,
    ) {
        if let Slot::Ready(loaded) = &mut self.slot {
            let view = &mut loaded.view;
            self.checkpoints.follow(view);
            let age = view.checkpoint_age;
            if let Some(image) = view.image.as_ref().filter(|image| may_write(image.number, out)) {
                self.checkpoints.write_more(image, age, is_log_over_limit, turns, out);
            }
            self.checkpoints.rest(view, is_log_over_limit, out);
        }
    }

    /// Checkpoints before the `certified` one are of no more use.
    pub fn on_checkpoint_written(
        &mut self,
        written: &io::Result<Option<CheckpointRef>>,
        certified: u64,
    ) {
        self.checkpoints.on_written(written.as_ref().ok().copied().flatten(), certified);
    }
}
