//! A member for the step's tests, which only records.

use std::sync::Arc;

use headwater_ledger::testkit::{self, LEDGER_ID, TestHead};

use crate::{Effect, LinkId, LogPosition, Message, Out, Peers, Record, Seat};

pub fn seat(members: usize, me: usize) -> Arc<Seat> {
    let TestHead { manifest, members, .. } = TestHead::new(LEDGER_ID, 0, members, testkit::terms());
    Arc::new(Seat {
        head: manifest.head_id(),
        manifest: Arc::new(manifest),
        me,
        key: members[me].head.clone(),
        nonce: 0,
        tick_us: 2_000,
        relay_above_bytes_per_s: 100_000_000,
    })
}

/// The link to each peer has that peer's number.
pub struct AllLinked(pub Arc<Seat>);

impl Peers for AllLinked {
    fn link_to(&self, peer: usize) -> Option<LinkId> {
        (peer != self.0.me).then_some(peer as LinkId)
    }

    fn greeted(&self) -> impl Iterator<Item = (usize, LinkId)> {
        self.0.peers().map(|peer| (peer, peer as LinkId))
    }
}

#[derive(Default)]
pub struct Recorder {
    pub now_us: u64,
    pub effects: Vec<Effect>,
    sent: Vec<(Vec<LinkId>, Message)>,
    pub records: Vec<Record>,
    pub durable: LogPosition,
}

impl Recorder {
    pub fn sent(&mut self) -> Vec<(Vec<LinkId>, Message)> {
        std::mem::take(&mut self.sent)
    }
}

impl Out for Recorder {
    fn now_us(&self) -> u64 {
        self.now_us
    }

    fn wall_ms(&self) -> u64 {
        0
    }

    fn wake_by(&mut self, _: u64) {}

    fn reached_or_wake(&mut self, at_us: u64) -> bool {
        at_us <= self.now_us
    }

    fn send(&mut self, links: Vec<LinkId>, message: Message) {
        self.sent.push((links, message));
    }

    fn push(&mut self, effect: Effect) {
        self.effects.push(effect);
    }

    fn append(&mut self, record: Record) -> LogPosition {
        self.records.push(record);
        LogPosition(self.records.len() as u64)
    }

    fn is_durable(&self, position: LogPosition) -> bool {
        position <= self.durable
    }

    fn cannot_write(&self) -> bool {
        false
    }
}
