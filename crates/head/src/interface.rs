//! What passes between a member and the shell that runs it.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use headwater_format::{Answer, Certificate, HeadView, Manifest, SecretKey, Transfer, ViewQuery};
use headwater_store::Record;
use serde::{Deserialize, Serialize};

use crate::{Done, Job, Message, Reply, Request, Ticket};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Now {
    /// From a clock that runs through pauses and suspends: the ledger lease is timed on it.
    pub mono_us: u64,
    pub wall_ms: u64,
}

pub struct Config {
    pub manifest: Manifest,
    /// Must be one of the manifest's head keys.
    pub head_key: SecretKey,
    pub fuel_key: SecretKey,
    pub incarnation: Incarnation,
    pub has_tower: bool,
    pub tuning: Tuning,
}

/// Tells one run of a member's process from another. The later start wins.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Incarnation {
    pub started_ms: u64,
    /// Random. It also keys the member's hash tables.
    pub nonce: u64,
}

/// Settings that affect speed and memory, never safety.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Tuning {
    /// The time between rounds under load.
    pub tick_us: u64,
    /// This member's clients' transfers that may wait at once. More are refused.
    pub max_open_transfers: usize,
    /// How long the head must have stood still before waiting transfers are answered `pending`.
    pub pending_after_ms: u64,
    /// How long a read waits for the barrier before it fails.
    pub read_timeout_ms: u64,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            tick_us: 2_000,
            max_open_transfers: 50_000,
            pending_after_ms: 500,
            read_timeout_ms: 5_000,
        }
    }
}

/// Rises in the order in which connections were accepted or made.
pub type LinkId = u64;

pub enum Event {
    /// A handshake showed that `peer`'s head key is at the other end.
    LinkUp {
        link: LinkId,
        peer: usize,
        incarnation: Incarnation,
    },
    LinkDown {
        link: LinkId,
    },
    Message {
        link: LinkId,
        message: Message,
    },
    /// Encoded transfers, in the order that they must run.
    Submit(Vec<(Ticket, Bytes)>),
    Request {
        ticket: Ticket,
        request: Request,
    },
    /// The ledger's answer to a query that was sent at `sent_us`.
    Ledger {
        sent_us: u64,
        view: Box<HeadView>,
    },
    /// This many of the member's `Append`s, counted from its start, are synced.
    Durable {
        records: u64,
    },
    LogFailed(String),
    Done(Done),
    /// The watchtower stored this certificate, or gave it.
    TowerHas(Arc<Certificate>),
    /// The watchtower has no certificate.
    TowerEmpty,
}

pub enum Effect {
    Send {
        links: Vec<LinkId>,
        message: Message,
    },
    /// Flush, then close.
    Disconnect {
        link: LinkId,
        why: String,
    },
    Append(Record),
    Run(Job),
    /// A ticket gets at most one `Pending`, and then exactly one other answer.
    Answers(Vec<(Ticket, Answer)>),
    Reply {
        ticket: Ticket,
        reply: Reply,
    },
    /// History up to this snapshot may be shown to clients.
    Saved(u64),
    Offer(Transfer),
    /// The query to send to the ledger from now on.
    Follow(ViewQuery),
    /// Only the newest matters. The shell retries until it is stored.
    ToTower(Arc<Certificate>),
    Notice {
        serious: bool,
        text: String,
    },
}
