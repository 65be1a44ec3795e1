//! Raft's view of the log: which term each entry has, and no data.
//!
//! An entry's data is sent once, as it is proposed. A follower that missed any gets an image of the
//! leader's log instead, so the member's own log is the only copy on disk.

use borsh::{BorshDeserialize, BorshSerialize};
use raft::eraftpb::{ConfState, Entry, HardState, Snapshot};
use raft::{GetEntriesContext, RaftState, Storage, StorageError};

use super::VOTERS;

/// The end of a log. A later one has all that was ever committed of an earlier one.
#[derive(
    Debug,
    Clone,
    Copy,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
)]
pub struct Position {
    pub term: u64,
    pub index: u64,
}

pub(super) struct Terms {
    hard: HardState,
    /// Where each term starts. The first is where this run of the log began.
    starts: Vec<Position>,
    last: Position,
}

impl Terms {
    pub fn new(term: u64, vote: u64, base: Position) -> Self {
        let hard = HardState { term, vote, commit: base.index, ..HardState::default() };
        Self { hard, starts: vec![base], last: base }
    }

    pub fn extend(&mut self, entries: &[Entry]) {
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
        // That marks entries which are to be sent, and their data is gone.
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
