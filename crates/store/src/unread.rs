//! What the disk cannot give just now.
//!
//! An error says nothing about the bytes, so nothing is dropped for it. The file is only noted, so
//! that readers go round it and peers are asked for a copy, until a read of it succeeds.

use std::ops::Range;

use crate::Database;
use crate::database::Catalog;
use crate::files::SegmentId;
use crate::spans::Span;

impl Catalog {
    /// The log has given no error from this round on.
    fn readable_from(&self) -> u64 {
        let Range { start, end } = self.logged.rounds;
        let unread = self.logged.spans.iter().filter_map(|span| self.unread.get(&span.id));
        unread.max().map_or(start, |until| start.max(end.min(*until)))
    }

    /// The certified rounds for which history relies on the log.
    pub fn readable_rounds(&self) -> Range<u64> {
        let end = self.logged.certified_rounds().end;
        self.readable_from().min(end)..end
    }
}

impl Database {
    pub(crate) fn readable_rounds(&self) -> Range<u64> {
        self.catalog().readable_rounds()
    }

    /// All that it has so far is then done without, or each load would find one more bad round.
    pub(crate) fn note_unread(&self, Span { id, rounds, certificates, .. }: &Span) {
        let (unread, end) = (&mut self.catalog().unread, rounds.end.max(certificates.end));
        unread.insert(*id, unread.get(id).map_or(end, |known| end.max(*known)));
    }

    pub(crate) fn is_unread(&self, id: SegmentId) -> bool {
        self.catalog().unread.contains_key(&id)
    }

    /// Whether [`Self::read_again`] has anything to try. It never waits for the disk.
    pub fn has_unread(&self) -> bool {
        let in_log = !self.catalog().unread.is_empty();
        in_log
            || !self.unread_checkpoints().is_empty()
            || self.shared.stand_ins.has_unread()
            || self.has_unread_parts()
    }

    /// Takes back each file whose errors have passed.
    pub fn read_again(&self) {
        let ids: Vec<_> = self.catalog().unread.keys().copied().collect();
        for id in ids {
            let read = self.span(id).map(|span| {
                self.shared.disk.open(&id.log_name())?.read_vec(0, span.bytes.end as usize)
            });
            // The next reader finds any damage for itself.
            if read.is_none_or(|read| read.err().is_none_or(|error| crate::is_damage(&error))) {
                self.catalog().unread.remove(&id);
                // The old handle may be what failed, as on a mount that was lost.
                self.shared.open_logs.keep(|open| open != id);
                self.ask_for_upkeep();
            }
        }
        self.read_checkpoints_again();
        self.shared.stand_ins.read_again(&*self.shared.disk);
        self.read_parts_again();
    }

    /// The first certified rounds that a replay from the `certified` checkpoint would miss, or from
    /// this disk's newest before that. They were damaged, or give errors.
    pub fn lacking_rounds(&self, certified: u64) -> Option<Range<u64>> {
        let own: Vec<_> = self.checkpoints().iter().map(|checkpoint| checkpoint.number).collect();
        let base = own.iter().copied().filter(|number| *number <= certified).max().unwrap_or(0);
        let newest = own.into_iter().chain(self.unread_checkpoints()).max().unwrap_or(0);
        let catalog = self.catalog();
        let end = catalog.readable_from().min(catalog.logged.certified.max(newest) + 1);
        drop(catalog);
        self.shared.stand_ins.rounds().gaps(&(base + 1..end.max(base + 1))).next()
    }
}
