//! The head's state. Nothing else runs rounds on it, reads it or writes it to checkpoints.
//!
//! Invariant: every round that the state has run has been handed to the log, in order.

mod checkpoints;
mod turns;
mod upkeep;

use std::cell::LazyCell;
use std::io;
use std::sync::Arc;

use headwater_api::LaneRoom;
use headwater_format::{CheckpointRef, Entry, EntryId, HeadEvent, Header, Page, Part, Round};
use headwater_state::{Checked, Objection, OwnLane, Room, State};
use headwater_store::Record;

use self::checkpoints::CheckpointWriter;
pub(crate) use self::turns::DiskTurns;
pub(crate) use self::upkeep::StoreUpkeep;
use crate::config::Identity;
use crate::jobs::Task;
use crate::jobs::load::Executed;
use crate::outbox::{LogPosition, Outbox};
use crate::request::{ReadValue, Request};

const MAX_PAGE_ITEMS: usize = 1_000;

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
    Ready(Box<State>),
}

pub(crate) struct Executor {
    identity: Arc<Identity>,
    slot: Slot,
    checkpoints: CheckpointWriter,
}

impl Executor {
    pub fn new(identity: Arc<Identity>) -> Self {
        Self { identity, slot: Slot::Wanted { through: u64::MAX }, checkpoints: Default::default() }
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
            && (out.is_all_durable() || out.has_log_failed())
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
        self.slot = Slot::Ready(Box::new(state));
        self.checkpoints.on_loaded(on_disk);
    }

    /// Runs the next round, and logs it.
    pub fn execute(
        &mut self,
        parts: Vec<Part>,
        events: Vec<HeadEvent>,
        checked: &[&Checked],
        out: &mut Outbox,
    ) -> (Executed, LogPosition) {
        let executed = self.run(|state| state.execute(parts, events, checked));
        let logged_at = out.append(Record::Round(executed.round.clone()));
        (executed, logged_at)
    }

    /// As [`Self::execute`], for a round that should give `expected`. If it does not, nothing is
    /// logged, and the state must be loaded again.
    pub fn replay(
        &mut self,
        parts: Vec<Part>,
        events: Vec<HeadEvent>,
        checked: &[&Checked],
        expected: &Header,
        out: &mut Outbox,
    ) -> Option<(Executed, LogPosition)> {
        let executed =
            Some(self.run(|state| state.execute_again(parts, events, checked, expected)));
        let executed = executed.filter(|it| it.round.header == *expected)?;
        let logged_at = out.append(Record::Round(executed.round.clone()));
        Some((executed, logged_at))
    }

    fn run(&mut self, execute: impl FnOnce(&mut State) -> Round) -> Executed {
        let Slot::Ready(state) = &mut self.slot else { panic!("rounds run on a loaded state") };
        let round = execute(state);
        self.checkpoints.on_executed(round.results.ids.len());
        Executed::new(Arc::new(round), state)
    }

    fn state(&self) -> Option<&State> {
        match &self.slot {
            Slot::Ready(state) => Some(state),
            _ => None,
        }
    }

    /// Of the newest executed round. None while the state is being loaded.
    pub fn header(&self) -> Option<&Header> {
        self.state().map(State::header)
    }

    pub fn is_loaded(&self) -> bool {
        self.state().is_some()
    }

    /// The number of the newest executed round.
    pub fn executed(&self) -> u64 {
        self.header().map_or(0, |header| header.number)
    }

    pub fn entry_count(&self) -> u64 {
        self.state().map_or(0, State::entry_count)
    }

    /// Empty while the state is being loaded.
    pub fn lane_rooms(&self) -> Vec<LaneRoom> {
        let Some(state) = self.state() else { return Vec::new() };
        let room = |member| {
            let Room { entries, withdrawals } = state.room_used_by(member);
            let can_add_entry = state.has_room(member, Room { entries: 1, withdrawals: 0 });
            let can_withdraw = state.has_room(member, Room { entries: 0, withdrawals: 1 });
            LaneRoom { member, entries, withdrawals, can_add_entry, can_withdraw }
        };
        (0..self.identity.members()).map(room).collect()
    }

    /// The entry with this id, if it is known to be unspent.
    pub fn entry(&self, id: &EntryId) -> Option<Entry> {
        self.state()?.entry(id)
    }

    /// Whether a transfer would be applied after those in `lane`. None with no state.
    pub fn judge(
        &self,
        lane: &OwnLane,
        checked: &Checked,
        final_height: u64,
    ) -> Option<Result<(), Objection>> {
        self.state().map(|state| lane.judge(state, checked, final_height))
    }

    /// What the newest executed round says to `request`.
    pub fn read(&self, request: &Request) -> Option<ReadValue> {
        let (state, page_size) = (self.state()?, |limit: usize| limit.clamp(1, MAX_PAGE_ITEMS));
        Some(match *request {
            Request::Balance { address } => {
                let (amount, entries) = state.balance(&address);
                ReadValue::Balance { amount, entries }
            }
            Request::OwnerTotal { owner } => ReadValue::OwnerTotal(state.owner_total(&owner)),
            Request::Accounts { owner, after, limit } => {
                let (accounts, next) = state.accounts(&owner, after, page_size(limit));
                ReadValue::Accounts { accounts, next }
            }
            Request::Entries { address, after, limit } => {
                let (entries, next) = state.entries(&address, after, page_size(limit));
                ReadValue::Entries { entries, next }
            }
            Request::Holders { ref entries } => ReadValue::Holders(
                entries.iter().map(|id| Some(state.entry(id)?.address)).collect(),
            ),
            Request::Page { owner } => ReadValue::Page(state.page_of(&owner)),
            _ => ReadValue::Barrier,
        })
    }

    /// The pages of `header`, by their index. A head that closed in mid-round settles below the
    /// state, which must not go back until the `Settle` is final.
    pub fn pages_of<'a>(&'a self, header: Option<&'a Header>) -> impl Fn(u64) -> Option<Page> {
        let earlier = LazyCell::new(move || self.state()?.earlier_pages(header?.number));
        move |index| match self.state()? {
            state if Some(state.header()) == header => state.page(index),
            _ => earlier.as_ref()?.page(index),
        }
    }

    pub fn forget_pages_below(&mut self, number: u64) {
        if let Slot::Ready(state) = &mut self.slot {
            state.forget_pages_below(number);
        }
    }

    pub fn checkpoint_to_propose(&self) -> Option<CheckpointRef> {
        self.checkpoints.find(self.state()?.pending_checkpoint()?)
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
        if let Slot::Ready(state) = &mut self.slot {
            self.checkpoints.write_more(state, may_write, is_log_over_limit, turns, out);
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
