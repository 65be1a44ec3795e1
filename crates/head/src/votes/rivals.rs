//! Looks for a certified header that is not on this member's chain.
//!
//! There is one only if this member's key has signed two chains. The other could undo saved
//! transfers, so the member must stop and close while its own is still the higher.
//!
//! Invariant: only two certificates that contradict each other raise the alarm.

use headwater_format::{Hash, HeadView, Header};
use headwater_mutants::mutant;
use headwater_step::Certificates;
use headwater_step::LogPosition;

use crate::jobs::Task;
use crate::outbox::Outbox;

#[derive(Default)]
pub(super) struct Rivals {
    /// The ledger's header, until it has been compared with this member's own of that number.
    unchecked: Option<(u64, Hash)>,
    checked: Option<(u64, Hash)>,
    is_checked_own: bool,
    /// The place in the log by which the own one was certified.
    logged_at: Option<LogPosition>,
    is_reading: bool,
    found: Option<u64>,
}

impl Rivals {
    /// The number of a rival header, once.
    pub fn take_found(&mut self) -> Option<u64> {
        self.found.take().filter(|_| !mutant("ignore-rivals"))
    }

    pub fn on_found(&mut self, number: u64) {
        self.found = Some(number);
    }

    pub fn on_view(&mut self, view: &HeadView, certificates: &Certificates) {
        let Some(header) = view.head.as_ref().map(|head| &head.certificate.header) else { return };
        if certificates.best().is_some_and(|best| headwater_guard::rival(view, best).is_some()) {
            self.on_found(header.number);
        }
        let shown = Some((header.number, header.hash()));
        if header.number > 0 && shown != self.checked && shown != self.unchecked {
            (self.unchecked, self.logged_at) = (shown, None);
        }
    }

    /// The ledger's header may be of any age, so the own one is read from the disk.
    pub fn check(&mut self, certificates: &Certificates, out: &mut Outbox) {
        let is_due = |(number, _): &(u64, Hash)| certificates.is_certified(*number);
        let Some((number, hash)) = self.unchecked.filter(is_due) else { return };
        if !self.is_reading && out.is_durable(*self.logged_at.get_or_insert(out.appended())) {
            (self.unchecked, self.is_reading) = (None, true);
            out.run(Task::CompareHeader { number, hash });
        }
    }

    /// Whether the ledger has shown this header, and it has proved to be on this member's chain.
    pub fn has_compared(&self, header: &Header) -> bool {
        self.is_checked_own && self.checked == Some((header.number, header.hash()))
    }

    /// If the disk could not tell, the next view asks again.
    pub fn on_compared(&mut self, number: u64, hash: Hash, is_own: Option<bool>) {
        self.is_reading = false;
        if is_own.is_some() {
            (self.checked, self.is_checked_own) = (Some((number, hash)), is_own == Some(true));
        }
        if is_own == Some(false) {
            self.on_found(number);
        }
    }
}
