//! After a loss of data, outdates whatever the lost disk may have signed.
//!
//! Peers may hide such a header. The ledger takes only rising numbers, so one above every round
//! that could have been open makes it worthless.

use headwater_format::limits::MAX_OPEN_ROUNDS;
use headwater_mutants::mutant;

use crate::notice::Notice;
use crate::outbox::Outbox;

#[derive(Default)]
pub(super) struct Loss {
    is_noticed: bool,
    least_to_publish: Option<u64>,
}

impl Loss {
    pub fn on_noticed(&mut self) {
        self.is_noticed = !mutant("ignore-lost-data");
    }

    /// Nothing above `best` was saved, unless every peer lies.
    pub fn on_caught_up(&mut self, best: u64, out: &mut Outbox) {
        if std::mem::take(&mut self.is_noticed) {
            let least = *self.least_to_publish.insert(best + MAX_OPEN_ROUNDS);
            out.notify(Notice::DataLost { least });
        }
    }

    pub fn least_to_publish(&self) -> Option<u64> {
        self.least_to_publish
    }
}
