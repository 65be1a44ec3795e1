//! Whether this member can be sure that it has its newest certificate. Closing with an older one
//! would undo saved transfers, unless a peer contests in time.
//!
//! Invariant: the doubt is logged before the rounds that fill the gap, after which the log looks
//! whole. Its end is logged after the certificates that have ended it.

use headwater_store::{Record, Summary, Vouched};

use crate::outbox::Outbox;

pub(super) struct Vouching {
    vouched: Vouched,
}

impl Vouching {
    pub fn new(summary: &Summary) -> Self {
        Self { vouched: summary.vouched }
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

    /// Every peer has shown what it has, and none has more than the `best` certificate.
    pub fn end(&mut self, best: u64, out: &mut Outbox) {
        if self.is_wanted() {
            self.set(Vouched::Through(best), out);
        }
    }

    fn set(&mut self, vouched: Vouched, out: &mut Outbox) {
        if std::mem::replace(&mut self.vouched, vouched) != vouched {
            out.append(Record::Vouched(vouched));
        }
    }
}
