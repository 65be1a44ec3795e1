//! The rounds of a closed drawer count as held, though nothing here names their parts.

use std::collections::BTreeSet;

use rangemap::RangeSet;

use super::{Drawer, Holdings, PartName, covers};

impl Holdings {
    pub fn closed(&self) -> &BTreeSet<Drawer> {
        &self.closed
    }

    /// Of the parts on the disk that have not expired.
    pub fn local_bytes(&self) -> u64 {
        self.local.bytes + self.closed.iter().map(|drawer| drawer.bytes).sum::<u64>()
    }

    pub fn is_on_disk(&self, part: PartName) -> bool {
        self.local.has(part) || self.held_back.get(&part).is_some_and(|(is_local, _)| *is_local)
    }

    pub fn add_closed(&mut self, drawer: Drawer) {
        self.closed.insert(drawer);
        self.held.insert(drawer.rounds());
    }

    /// False if it is open already.
    pub fn open_drawer(&mut self, drawer: Drawer, parts: &[PartName]) -> bool {
        let was_closed = self.closed.remove(&drawer);
        if was_closed {
            for unnamed in self.by_round.gaps(&drawer.rounds()) {
                self.shelved.gaps(&unnamed).for_each(|rounds| self.held.remove(rounds));
            }
            for &part in parts {
                if !self.local.has(part) {
                    self.add_local(part);
                }
            }
        }
        was_closed
    }

    /// Forgets its `parts`. False if that would hide a hole or damage.
    pub fn close_drawer(&mut self, drawer: Drawer, parts: &[PartName]) -> bool {
        let is_plain = |part: &PartName| !self.damaged.contains(part) && !self.stored.has(*part);
        let may_close = covers(&self.held, &drawer.rounds()) && parts.iter().all(is_plain);
        if may_close {
            parts.iter().for_each(|part| self.remove(*part));
            self.add_closed(drawer);
        }
        may_close
    }

    /// The oldest `count` local parts in a row, outside the rounds that are `taken`, if as many follow.
    pub fn ready_for_drawer(&self, taken: &RangeSet<u64>, count: usize) -> Option<Vec<PartName>> {
        taken.gaps(&(1..u64::MAX)).find_map(|free| {
            let parts = self.local.from(PartName::before(free.start));
            let parts: Vec<_> = parts.take_while(|it| it.rounds().end <= free.end).collect();
            let old = &parts[..parts.len().saturating_sub(count)];
            let mut rows = old.chunk_by(|older, newer| older.rounds().end == newer.rounds().start);
            rows.find_map(|row| row.get(..count)).map(Vec::from)
        })
    }
}
