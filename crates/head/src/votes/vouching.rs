//! Whether this member can be sure that it has its newest certificate. Closing with an older one
//! would undo saved transfers, unless a peer contests in time.
//!
//! Invariant: the doubt is logged before the rounds that fill the gap, after which the log looks
//! whole. Its end is logged after the certificates that have ended it.

use headwater_store::{Record, Summary, Vouched};

use crate::outbox::Outbox;

pub(super) struct Vouching {
    vouched: Vouched,
    /// The watchtower's first word on how far this member's key has signed. The inner None is from
    /// one that is new itself. A later word may be of a process that has taken this one's place.
    by_tower: Option<Option<u64>>,
}

impl Vouching {
    pub fn new(summary: &Summary) -> Self {
        Self { vouched: summary.vouched, by_tower: None }
    }

    pub fn copy_from_leader(&mut self, facts: &Summary) {
        self.vouched = facts.vouched;
    }

    pub fn is_wanted(&self) -> bool {
        matches!(self.vouched, Vouched::NotYet | Vouched::NotByPeers)
    }

    pub fn doubt(&mut self, out: &mut Outbox) {
        if !self.is_wanted() {
            self.set(Vouched::NotYet, out);
        }
    }

    /// The head goes on without this log, also if the process is started again.
    pub fn on_replaced(&mut self, out: &mut Outbox) {
        self.set(Vouched::NotByPeers, out);
    }

    /// The log does not reach the `best` certificate.
    pub fn on_behind(&mut self, best: u64, out: &mut Outbox) {
        if !matches!(self.vouched, Vouched::Through(last) if best <= last) {
            self.doubt(out);
        }
    }

    pub fn on_tower(&mut self, highest: Option<u64>) {
        self.by_tower.get_or_insert(highest);
    }

    pub fn end_if_vouched(&mut self, best: u64, has_heard_peers: bool, out: &mut Outbox) {
        // A watchtower that knows less than this member has been away, or has an old disk.
        let by_tower = self.by_tower.flatten().filter(|&highest| best <= highest);
        let by_tower = by_tower.filter(|_| self.vouched != Vouched::NotByPeers);
        if let Some(last) = by_tower.or(has_heard_peers.then_some(best))
            && self.is_wanted()
        {
            self.set(Vouched::Through(last), out);
        }
    }

    fn set(&mut self, vouched: Vouched, out: &mut Outbox) {
        if std::mem::replace(&mut self.vouched, vouched) != vouched {
            out.append(Record::Vouched(vouched));
        }
    }
}
