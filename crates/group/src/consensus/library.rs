//! The only place that can change the `raft` library's state. Others may read it.
//!
//! The first `impl` follows the library's contract. The second, and [`Terms`], have every departure
//! from it, each with the reason that it is safe. `model.rs` checks them all.

use std::ops::Deref;

use headwater_mutants::mutant;
use raft::eraftpb::{ConfState, Entry, HardState, Message, Snapshot};
use raft::{GetEntriesContext, INVALID_ID, RaftState, RawNode, ReadState, Storage, StorageError};

use super::streams::MAX_UNACKNOWLEDGED_ENTRIES;
use super::wire::{Kind, RaftMessage};
use super::{ME, Position, Seat, VOTERS};

pub(super) struct Library(RawNode<Terms>);

/// What the library has decided since it was last asked.
pub(super) struct Decided {
    /// For [`Library::on_persisted`].
    pub number: u64,
    pub must_sync: bool,
    pub reads: Vec<ReadState>,
    pub messages: Vec<Message>,
}

impl Deref for Library {
    type Target = raft::Raft<Terms>;

    fn deref(&self) -> &Self::Target {
        &self.0.raft
    }
}

impl Library {
    pub fn new(term: u64, vote: u64, position: Position) -> Self {
        let config = raft::Config {
            pre_vote: true,
            // Makes a node that has a leader ignore candidates.
            check_quorum: true,
            skip_bcast_commit: true,
            max_size_per_msg: raft::NO_LIMIT,
            max_inflight_msgs: 2 * MAX_UNACKNOWLEDGED_ENTRIES,
            ..raft::Config::new(ME)
        };
        let silent = slog::Logger::root(slog::Discard, slog::o!());
        let node = RawNode::new(&config, Terms::new(term, vote, position), &silent);
        Self(node.expect("the settings are valid"))
    }

    pub fn campaign(&mut self) {
        let _ = self.0.campaign();
    }

    pub fn propose(&mut self, data: Vec<u8>) {
        self.0.propose(Vec::new(), data).expect("it leads, and has told no heir");
    }

    pub fn ping(&mut self) {
        self.0.ping();
    }

    pub fn read_index(&mut self, context: Vec<u8>) {
        self.0.read_index(context);
    }

    pub fn transfer_leader(&mut self, to: Seat) {
        self.0.transfer_leader(to.id());
    }

    pub fn take_decided(&mut self) -> Option<Decided> {
        let mut ready = self.0.has_ready().then(|| self.0.ready())?;
        self.0.mut_store().extend(ready.entries());
        let mut messages = ready.take_messages();
        messages.extend(ready.take_persisted_messages());
        let (number, must_sync, reads) =
            (ready.number(), ready.must_sync(), ready.take_read_states());
        self.0.advance_append_async(ready);
        self.0.advance_apply();
        Some(Decided { number, must_sync, reads, messages })
    }

    pub fn on_persisted(&mut self, number: u64) {
        self.0.on_persist_ready(number);
    }
}

impl Library {
    /// The library would have all that a follower or candidate says wait for its disk, so that a
    /// slow disk would hold up reads and elections. Only these kinds promise something that must
    /// outlast a crash. A pre-vote binds nobody. An answer to a ping says that the node has voted
    /// in no later term yet, which is true when it is sent, whatever the node forgets afterwards.
    pub fn waits_for_disk(kind: Kind) -> bool {
        match kind {
            Kind::Appended => !mutant("acknowledge-before-sync"),
            Kind::AskVote => !mutant("stand-before-sync"),
            Kind::Vote => !mutant("elect-before-sync"),
            _ => false,
        }
    }

    /// An append claims that all of it is committed, so that the library may drop it. A follower
    /// acts on no commit index: it runs only certified rounds, and only an image, which starts the
    /// library afresh, replaces its entries. A leader counts nothing as committed before the first
    /// entry of its own term, which lies above every such claim.
    pub fn step(&mut self, from: Seat, message: &RaftMessage) {
        let commit = if message.kind == Kind::Append { u64::MAX } else { 0 };
        // The library refuses only messages of kinds, or from nodes, that cannot get this far.
        let _ = self.0.step(Message { commit, ..message.to_raft(from) });
    }

    /// Stands in for the time-out of a library that is ticked. Knowing a leader only makes a node
    /// ignore candidates, and no lease rests on that.
    pub fn forget_leader(&mut self) {
        self.0.raft.leader_id = INVALID_ID;
    }

    /// Gives way to a better candidate. It has only asked for pre-votes, and its term and vote stay.
    pub fn withdraw(&mut self) {
        self.0.raft.become_follower(self.term, INVALID_ID);
    }

    /// Counts this term's votes again, after it has asked for the next term's pre-votes. Those bind
    /// nobody, and its term, vote and log are as they were, so it is as if it had never timed out.
    pub fn resume_candidacy(&mut self) {
        self.0.raft.state = raft::StateRole::Candidate;
        self.0.raft.mut_prs().reset_votes();
        self.0.raft.mut_prs().record_vote(ME, true);
    }

    /// What a ticked leader does when it hears no majority. The term never falls. If it rises, the
    /// vote counts as cast, so this can only cost an election.
    pub fn step_down(&mut self, least_term: u64) {
        self.0.raft.become_follower(least_term.max(self.term), INVALID_ID);
        self.0.raft.vote = ME;
    }

    /// What a ticked leader does when its heir is late. One that still stands does so in a later term.
    pub fn abort_transfer(&mut self) {
        self.0.raft.abort_leader_transfer();
    }

    /// An image takes the place of a snapshot, and of the messages that have yet to leave. This
    /// sets only where sending goes on. Nothing counts until the follower acknowledges it.
    pub fn send_after(&mut self, seat: Seat, index: u64) {
        self.0.raft.msgs.retain(|message| message.to != seat.id());
        if let Some(follower) = self.0.raft.mut_prs().get_mut(seat.id()) {
            follower.become_replicate();
            follower.optimistic_update(index);
        }
    }

    /// The library assumes that no follower loses what it has acknowledged. Forgetting that can only
    /// put off a commit: the commit index never falls.
    pub fn forget_follower(&mut self, seat: Seat) {
        if let Some(follower) = self.0.raft.mut_prs().get_mut(seat.id()) {
            follower.become_snapshot(u64::MAX);
            if !mutant("remember-acknowledgements") {
                follower.matched = 0;
            }
        }
    }
}

/// The library's storage, which departs in three ways.
///
/// - It has each entry's term, and no data. Data is sent once, as it is proposed, and is
///   `Compacted` after that, so a follower that missed any gets an image.
/// - It calls all that a node starts with committed, for the reason at [`Library::step`].
/// - No vote goes to the disk, only its term. A node that starts counts its vote as cast.
pub(super) struct Terms {
    hard: HardState,
    /// Where each term starts. The first is where this run of the log began.
    starts: Vec<Position>,
    last: Position,
}

impl Terms {
    fn new(term: u64, vote: u64, base: Position) -> Self {
        let hard = HardState { term, vote, commit: base.index, ..HardState::default() };
        Self { hard, starts: vec![base], last: base }
    }

    fn extend(&mut self, entries: &[Entry]) {
        for entry in entries {
            assert_eq!(entry.index, self.last.index + 1, "entries are only ever added at the end");
            let position = Position { term: entry.term, index: entry.index };
            if position.term != self.last.term {
                self.starts.push(position);
            }
            self.last = position;
        }
    }
}

impl Storage for Terms {
    fn initial_state(&self) -> raft::Result<RaftState> {
        let voters = ConfState { voters: VOTERS.to_vec(), ..ConfState::default() };
        Ok(RaftState::new(self.hard.clone(), voters))
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        _max_size: impl Into<Option<u64>>,
        context: GetEntriesContext,
    ) -> raft::Result<Vec<Entry>> {
        // That marks entries which are to be sent.
        if context.can_async() {
            return Err(StorageError::Compacted.into());
        }
        (low..high)
            .map(|index| Ok(Entry { term: self.term(index)?, index, ..Entry::default() }))
            .collect()
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        if index > self.last.index {
            return Err(StorageError::Unavailable.into());
        }
        let start = self.starts.iter().rfind(|start| start.index <= index);
        Ok(start.ok_or(StorageError::Compacted)?.term)
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.starts[0].index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.last.index)
    }

    fn snapshot(&self, _request_index: u64, _to: u64) -> raft::Result<Snapshot> {
        Err(StorageError::SnapshotTemporarilyUnavailable.into())
    }
}
