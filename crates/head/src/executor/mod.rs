//! The head's state, and the stage that runs rounds on it. Nothing else changes it.
//!
//! Invariant: every round that the view shows has been handed to the log, in order. The state
//! itself is at most one round further.

mod checkpoints;
mod turns;
mod upkeep;

use std::cell::LazyCell;
use std::io;
use std::sync::Arc;

use headwater_api::LaneRoom;
use headwater_format::{CheckpointRef, HeadEvent, Header, Page, Part};
use headwater_state::{Checked, State};
use headwater_store::Record;
use parking_lot::RwLock;

use self::checkpoints::CheckpointWriter;
pub(crate) use self::turns::DiskTurns;
pub(crate) use self::upkeep::StoreUpkeep;
use crate::config::Identity;
use crate::jobs::Task;
use crate::jobs::load::Executed;
use crate::jobs::state::{FullRound, Ran, SharedState, View};
use crate::outbox::{LogPosition, Outbox};

/// A group's leader whose work has stood still for this long is replaced.
pub const STUCK_US: u64 = 2_000_000;

struct Loaded {
    state: SharedState,
    view: View,
    /// Since when a job has had the round after the view's.
    running_since_us: Option<u64>,
}

enum Slot {
    /// To be loaded up to this round, once the log has caught up.
    Wanted {
        through: u64,
    },
    Loading,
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
}

impl Executor {
    pub fn new(identity: Arc<Identity>) -> Self {
        let slot = Slot::Wanted { through: u64::MAX };
        Self { identity, slot, loads: 0, checkpoints: Default::default() }
    }

    /// Drops the state, to build it anew from the disk without the rounds above `through`.
    pub fn unload(&mut self, through: u64) {
        self.slot = match self.slot {
            Slot::Loading | Slot::Outdated { .. } => Slot::Outdated { through },
            _ => Slot::Wanted { through },
        };
    }

    /// If the log is cut off from `checkpoint`, the load goes back to that one.
    pub fn load_if_wanted(&mut self, checkpoint: u64, is_follower: bool, out: &mut Outbox) {
        if let Slot::Wanted { through } = self.slot
            && out.is_done_writing()
        {
            self.slot = Slot::Loading;
            let Identity { manifest, incarnation, .. } = &*self.identity;
            let (manifest, hash_seed) = (manifest.clone(), incarnation.nonce);
            out.run(Task::Load { manifest, hash_seed, through, checkpoint, is_follower });
        }
    }

    /// Returns whether the load's result is still wanted, and so may be installed.
    pub fn on_load_ended(&mut self) -> bool {
        self.slot = match self.slot {
            Slot::Outdated { through } => Slot::Wanted { through },
            Slot::Loading => Slot::Lost,
            _ => panic!("no load was running"),
        };
        matches!(self.slot, Slot::Lost)
    }

    pub fn install(&mut self, state: State, on_disk: Vec<CheckpointRef>) {
        let (view, state) = (View::of(&state), Arc::new(RwLock::new(state)));
        self.slot = Slot::Ready(Box::new(Loaded { state, view, running_since_us: None }));
        self.loads += 1;
        self.checkpoints.on_loaded(on_disk);
    }

    /// Starts the next round. A small one runs at once, as the trip to another thread would take
    /// longer. Either way the result goes to [`Self::on_ran`].
    pub fn start(&mut self, round: FullRound, certified: u64, out: &mut Outbox) -> Option<Ran> {
        let Slot::Ready(loaded) = &mut self.slot else { panic!("rounds run on a loaded state") };
        assert!(
            loaded.running_since_us.replace(out.now_us()).is_none(),
            "rounds run one at a time"
        );
        if round.transfers() < self.identity.tuning.inline_transfers
            && let Some(mut state) = loaded.state.try_write()
        {
            return Some(round.run(&mut state, certified));
        }
        out.run(Task::Execute { load: self.loads, state: loaded.state.clone(), round, certified });
        None
    }

    /// Whether the state that a job was handed in that `load` still stands.
    pub fn is_current(&self, load: u64) -> bool {
        load == self.loads && self.is_loaded()
    }

    /// Logs the round that was running.
    pub fn on_ran(&mut self, executed: &Executed, view: View, out: &mut Outbox) -> LogPosition {
        let Slot::Ready(loaded) = &mut self.slot else { panic!("rounds run on a loaded state") };
        assert_eq!(view.header.number, loaded.view.header.number + 1, "rounds are logged in order");
        (loaded.view, loaded.running_since_us) = (view, None);
        out.append(Record::Round(executed.round.clone()))
    }

    /// Runs and logs a certified round, which should give `expected`. If it does not, nothing is
    /// logged, and the state must be loaded again. Only a member that cannot vote replays.
    pub fn replay(
        &mut self,
        parts: Vec<Part>,
        events: Vec<HeadEvent>,
        checked: &[&Checked],
        expected: &Header,
        out: &mut Outbox,
    ) -> Option<(Executed, LogPosition)> {
        assert!(self.is_idle(), "rounds run one at a time");
        let mut state = self.state()?.write();
        let round = Some(state.execute_again(parts, events, checked, expected));
        let round = round.filter(|round| round.header == *expected)?;
        let (executed, view) = (Executed::new(Arc::new(round), &state), View::of(&state));
        drop(state);
        let logged_at = self.on_ran(&executed, view, out);
        Some((executed, logged_at))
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

    /// Whether the state may be a round past [`Self::header`].
    pub fn is_running(&self) -> bool {
        self.stuck_at_us().is_some()
    }

    /// When the job that is running will have taken too long.
    pub fn stuck_at_us(&self) -> Option<u64> {
        Some(self.loaded()?.running_since_us? + STUCK_US)
    }

    pub fn is_idle(&self) -> bool {
        self.is_loaded() && !self.is_running()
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

    pub fn checkpoint_to_propose(&self) -> Option<CheckpointRef> {
        self.checkpoints.find(self.loaded()?.view.pending_checkpoint?)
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
            let Loaded { state, view, .. } = &mut **loaded;
            self.checkpoints.follow(state, &mut view.image);
            if let Some(image) = view.image.filter(|image| may_write(image.number, out)) {
                self.checkpoints.write_more(state, image, is_log_over_limit, turns, out);
            }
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
