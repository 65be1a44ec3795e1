//! Has a leader upload a heavy entry once: the *near* follower passes it on to the *far* one.
//!
//! Only the bytes take that way. The leader's own message still comes on its own link, in order, and
//! waits for them. So to Raft a relay is a delay, and nothing here affects safety.
//! `journal/decisions/relaying-entries.md` has the measurements.

use std::collections::{BTreeMap, VecDeque};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use headwater_head::{Tuning, backed_off_us};
use headwater_mutants::mutant;

use crate::bounds::Bounded;
use crate::consensus::{Consensus, Position, RaftMessage, Seat};
use crate::dispatch::Dispatch;
use crate::interface::Body;
use crate::mates::Mates;
use crate::timing::{LATE_RELAY_US, LONGEST_RELAY_US, RELAY_AGAIN_US};

/// About what a transfer adds to an entry.
const TRANSFER_BYTES: usize = 256;
/// Entries are late after this many times the usual wait, and the time that they take at 50 Mbit/s.
const LATE_WAITS: u64 = 4;
const SLOWEST_BYTES_PER_US: u64 = 6;
/// With so much on its disk that the far follower lacks, the near one cannot keep up.
const MOST_UNPASSED_BYTES: usize = 16 << 20;

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Relayed {
    /// To the near follower.
    PassOn(RaftMessage),
    /// To the far one, without the entries.
    Announced(RaftMessage, Absent),
    Entries(Position, Vec<Bytes>),
    /// The far follower asks its leader for all that it awaits.
    Late,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Absent {
    end: Position,
    bytes: u64,
}

impl Bounded for Absent {
    fn is_in_bounds(&self) -> bool {
        self.end.is_in_bounds() && self.bytes.is_in_bounds()
    }
}

/// A leader's side.
pub(crate) struct Sender {
    /// A lighter entry goes to both followers, so that the faster one commits it with no detour.
    heavy_bytes: usize,
    far: Seat,
    /// What the far follower has yet to acknowledge.
    owed: VecDeque<(Position, Vec<Bytes>)>,
    failures: usize,
    direct_until_us: u64,
}

impl Sender {
    pub fn new(tuning: &Tuning) -> Self {
        let heavy_bytes = tuning.inline_transfers.saturating_mul(TRANSFER_BYTES);
        Self {
            heavy_bytes,
            far: Seat::BOTH[1],
            owed: VecDeque::new(),
            failures: 0,
            direct_until_us: 0,
        }
    }

    /// Turns Raft's `messages` into those that are to be sent.
    pub fn route(
        &mut self,
        messages: Vec<(Seat, RaftMessage, bool)>,
        consensus: &Consensus,
        mates: &Mates,
        out: &mut Dispatch,
    ) -> Vec<(Seat, Body, bool)> {
        let may_relay = self.tend(consensus, mates, out);
        // What follows a heavy entry waits for it anyway.
        let is_heavy = |it: &(_, Vec<Bytes>)| it.1.iter().any(|it| it.len() > self.heavy_bytes);
        let light_bytes = if self.owed.iter().any(is_heavy) { 0 } else { self.heavy_bytes };
        let is_relayed = |message: &RaftMessage| {
            let is_same = |it: &&(_, RaftMessage, _)| it.1.entry_span() == message.entry_span();
            may_relay
                && message.entry_bytes() > light_bytes
                && messages.iter().filter(is_same).count() == Seat::BOTH.len()
        };
        let are_relayed: Vec<_> = messages.iter().map(|it| is_relayed(&it.1)).collect();
        let route = |((seat, mut message, waits), is_relayed): ((_, RaftMessage, _), bool)| {
            let body = match is_relayed {
                false => Body::Raft(message),
                true if seat != self.far => Body::Relayed(Relayed::PassOn(message)),
                true => {
                    let bytes = message.entry_bytes() as u64;
                    let (end, entries) = message.take_entries();
                    self.owed.push_back((end, entries));
                    Body::Relayed(Relayed::Announced(message, Absent { end, bytes }))
                }
            };
            (seat, body, waits)
        };
        messages.into_iter().zip(are_relayed).map(route).collect()
    }

    /// Returns whether the near follower is fit to pass entries on.
    fn tend(&mut self, consensus: &Consensus, mates: &Mates, out: &mut Dispatch) -> bool {
        let Some(acknowledged) = consensus.acknowledged(self.far) else {
            self.owed.clear();
            return false;
        };
        while self.owed.pop_front_if(|(end, _)| end.index <= acknowledged).is_some() {}
        let near = self.far.other();
        let keeps_up = |has| {
            let unpassed = self.owed.iter().take_while(|(end, _)| end.index <= has);
            unpassed.flat_map(|it| &it.1).map(Bytes::len).sum::<usize>() < MOST_UNPASSED_BYTES
        };
        let is_fit = consensus.acknowledged(near).is_some_and(keeps_up)
            && mates.health(near).is_some_and(|it| it.has_both_mates);
        if !is_fit {
            self.on_late(self.far, mates, out);
        }
        is_fit && self.direct_until_us <= out.now_us() && !mutant("upload-each-entry-twice")
    }

    /// Sends all entries itself for a while, and then tries the other way round.
    pub fn on_late(&mut self, seat: Seat, mates: &Mates, out: &mut Dispatch) {
        if seat != self.far || self.owed.is_empty() || mutant("wait-for-the-near-follower") {
            return;
        }
        for (end, entries) in self.owed.drain(..) {
            mates.send(seat, Body::Relayed(Relayed::Entries(end, entries)), out);
        }
        let rest_us = backed_off_us(RELAY_AGAIN_US, self.failures);
        let has_worked = self.direct_until_us + LONGEST_RELAY_US + rest_us < out.now_us();
        self.failures = if has_worked { 0 } else { self.failures + 1 };
        self.direct_until_us = out.now_us() + backed_off_us(RELAY_AGAIN_US, self.failures);
        self.far = seat.other();
    }
}

struct Waiting {
    from: Seat,
    append: RaftMessage,
    lacks: Option<Absent>,
    since_us: u64,
}

/// A far follower's side.
#[derive(Default)]
pub(crate) struct Receiver {
    waiting: VecDeque<Waiting>,
    arrived: BTreeMap<Position, Vec<Bytes>>,
    usual_wait_us: u64,
    /// When it last got or asked for any. A leader's full upload makes a long queue, which sending
    /// everything twice would only lengthen. So a wait counts only from the head of that queue.
    moved_us: u64,
}

impl Receiver {
    /// Entries wait behind all earlier ones. Any other message is returned.
    pub fn queue(
        &mut self,
        from: Seat,
        message: RaftMessage,
        lacks: Option<Absent>,
        now_us: u64,
    ) -> Option<RaftMessage> {
        let is_behind = self.waiting.back().is_some_and(|it| it.from == from);
        if lacks.is_none() && !(is_behind && message.entry_bytes() > 0) {
            return Some(message);
        }
        self.waiting.push_back(Waiting { from, append: message, lacks, since_us: now_us });
        None
    }

    pub fn on_entries(&mut self, end: Position, entries: Vec<Bytes>) {
        self.arrived.insert(end, entries);
    }

    pub fn take_whole(&mut self, now_us: u64) -> Option<(Seat, RaftMessage)> {
        let next = self.waiting.front_mut()?;
        if let Some(Absent { end, .. }) = next.lacks {
            next.append.put_entries(self.arrived.remove(&end)?);
            let waited_us = now_us - next.since_us.max(self.moved_us);
            (self.usual_wait_us, self.moved_us) =
                ((7 * self.usual_wait_us + waited_us) / 8, now_us);
        }
        self.waiting.pop_front().map(|it| (it.from, it.append))
    }

    /// That node's stream of entries has ended.
    pub fn forget(&mut self, leader: Seat) {
        self.waiting.retain(|it| it.from != leader);
    }

    /// Drops what can no longer follow on from this node's log, and asks for what is late.
    pub fn chase(&mut self, consensus: &Consensus, mates: &Mates, out: &mut Dispatch) {
        let (term, position) = (consensus.term(), consensus.position());
        self.arrived.retain(|end, _| *end > position && end.term >= term);
        self.waiting.retain(|it| it.append.entry_span().end.term >= term);
        let Some(oldest) = self.waiting.front() else { return };
        let patience_us = LONGEST_RELAY_US.min(LATE_RELAY_US + LATE_WAITS * self.usual_wait_us)
            + oldest.lacks.map_or(0, |it| it.bytes / SLOWEST_BYTES_PER_US);
        if out.is_due(oldest.since_us.max(self.moved_us) + patience_us) {
            mates.send(oldest.from, Body::Relayed(Relayed::Late), out);
            self.moved_us = out.now_us();
        }
    }
}
