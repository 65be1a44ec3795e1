//! The few of Raft's messages that nodes exchange, in the encoding that all else has.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use raft::eraftpb::{Entry, Message, MessageType};

use super::{ME, Position, Seat};
use crate::bounds::Bounded;

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) enum Kind {
    Append,
    Appended,
    Heartbeat,
    HeartbeatHeard,
    AskPreVote,
    PreVote,
    AskVote,
    Vote,
    TakeOver,
}

const KINDS: [(Kind, MessageType); 9] = [
    (Kind::Append, MessageType::MsgAppend),
    (Kind::Appended, MessageType::MsgAppendResponse),
    (Kind::Heartbeat, MessageType::MsgHeartbeat),
    (Kind::HeartbeatHeard, MessageType::MsgHeartbeatResponse),
    (Kind::AskPreVote, MessageType::MsgRequestPreVote),
    (Kind::PreVote, MessageType::MsgRequestPreVoteResponse),
    (Kind::AskVote, MessageType::MsgRequestVote),
    (Kind::Vote, MessageType::MsgRequestVoteResponse),
    (Kind::TakeOver, MessageType::MsgTimeoutNow),
];

/// It has no commit index: only a leader acts on one, and it counts for itself.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RaftMessage {
    pub(super) kind: Kind,
    pub(super) term: u64,
    /// What the entries follow, what is acknowledged, or where a candidate's log ends.
    pub(super) position: Position,
    pub(super) is_refusal: bool,
    context: Bytes,
    /// All of this message's term.
    pub(super) entries: Vec<Bytes>,
}

impl Bounded for RaftMessage {
    fn is_in_bounds(&self) -> bool {
        // The library takes term 0 for a message of its own.
        self.term > 0
            && self.term.is_in_bounds()
            && self.position.is_in_bounds()
            && (self.is_append() || self.entries.is_empty())
    }
}

impl RaftMessage {
    pub(super) fn bare(kind: Kind, term: u64, position: Position) -> Self {
        let (context, entries) = Default::default();
        Self { kind, term, position, is_refusal: false, context, entries }
    }

    pub fn is_from_leader(&self) -> bool {
        matches!(self.kind, Kind::Append | Kind::Heartbeat | Kind::TakeOver)
    }

    pub fn is_append(&self) -> bool {
        self.kind == Kind::Append
    }

    pub fn entry_bytes(&self) -> usize {
        self.entries.iter().map(Bytes::len).sum()
    }

    /// Where a log ends before its entries, and after them.
    pub fn entry_span(&self) -> Range<Position> {
        let index = self.position.index + self.entries.len() as u64;
        self.position..Position { term: self.term, index }
    }

    /// With where they end.
    pub fn take_entries(&mut self) -> (Position, Vec<Bytes>) {
        (self.entry_span().end, std::mem::take(&mut self.entries))
    }

    pub fn put_entries(&mut self, entries: Vec<Bytes>) {
        self.entries = entries;
    }

    pub(super) fn from_raft(message: Message) -> Option<(Seat, Self)> {
        let (kind, _) = KINDS.into_iter().find(|(_, known)| *known == message.msg_type)?;
        let this = Self {
            kind,
            term: message.term,
            position: Position { term: message.log_term, index: message.index },
            is_refusal: message.reject,
            context: message.context,
            entries: message.entries.into_iter().map(|entry| entry.data).collect(),
        };
        Some((Seat::of(message.to)?, this))
    }

    /// Without the entries' data, which Raft has no use for.
    pub(super) fn to_raft(&self, from: Seat) -> Message {
        let entry = |(_, index)| Entry { term: self.term, index, ..Entry::default() };
        Message {
            msg_type: KINDS[self.kind as usize].1,
            to: ME,
            from: from.id(),
            term: self.term,
            log_term: self.position.term,
            index: self.position.index,
            reject: self.is_refusal,
            context: self.context.clone(),
            entries: self.entries.iter().zip(self.position.index + 1..).map(entry).collect(),
            ..Message::default()
        }
    }
}
