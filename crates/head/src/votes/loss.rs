//! After a loss of data, outdates whatever the lost disk may have signed.
//!
//! Peers may hide such a header. The ledger takes only rising numbers, so one above every round
//! that could have been open makes it worthless.
//!
//! Invariant: the duty is logged before the rounds that fill the gap, so no restart forgets it,
//! and no change of leader.

use headwater_format::limits::MAX_OPEN_ROUNDS;
use headwater_mutants::mutant;
use headwater_store::{Record, Summary};

use crate::notice::Notice;
use crate::outbox::Outbox;

pub(super) struct Loss {
    /// Until it has caught up, it may learn of a higher certificate.
    is_recovering: bool,
    least_to_publish: Option<u64>,
}

impl Loss {
    pub fn new(summary: &Summary) -> Self {
        let least_to_publish = summary.least_to_publish.filter(|_| !mutant("forget-lost-data"));
        Self { is_recovering: false, least_to_publish }
    }

    pub fn copy_from_leader(&mut self, facts: &Summary) {
        if !mutant("new-leader-forgets-loss") {
            self.least_to_publish = self.least_to_publish.max(facts.least_to_publish);
        }
    }

    /// Nothing above `best` was saved, unless every peer lies.
    pub fn on_noticed(&mut self, best: u64, out: &mut Outbox) {
        let least = best + MAX_OPEN_ROUNDS;
        self.is_recovering = !mutant("ignore-lost-data");
        if self.is_recovering && Some(least) > self.least_to_publish {
            self.least_to_publish = Some(least);
            out.append(Record::Publish(least));
        }
    }

    pub fn on_caught_up(&mut self, best: u64, out: &mut Outbox) {
        // A higher one came from former keys, which can sign any number. No header would reach it.
        if !mutant("owe-a-forged-number") {
            self.least_to_publish = self.least_to_publish.map(|it| it.min(best + MAX_OPEN_ROUNDS));
        }
        if self.is_recovering {
            self.on_noticed(best, out);
            self.is_recovering = false;
            out.notify(Notice::DataLost { least: best + MAX_OPEN_ROUNDS });
        }
    }

    pub fn least_to_publish(&self) -> Option<u64> {
        self.least_to_publish
    }
}
