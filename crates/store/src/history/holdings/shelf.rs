//! Rounds are *on the shelf* if they are held, but only a volume knows in which part.

use std::{collections::BTreeSet, ops::Range};

use rangemap::RangeSet;

use super::{Holdings, PartName, covers, with};

impl Holdings {
    /// Takes the rounds of all volumes, and the parts that the store has lost.
    pub fn set_shelved(&mut self, shelved: RangeSet<u64>, lost: &BTreeSet<PartName>) {
        let mut new = shelved.clone();
        let unheld = lost.iter().map(PartName::rounds).chain(self.shelved.iter().cloned());
        with(unheld.collect(), 0..self.expired_before).into_iter().for_each(|it| new.remove(it));
        self.held.extend(new);
        shelved.gaps(&(0..u64::MAX)).for_each(|rounds| self.withdraw_shelved(rounds));
        self.shelved = shelved;
    }

    pub(super) fn withdraw_shelved(&mut self, rounds: Range<u64>) {
        let overlaps = |part: &&PartName| !super::intersection(&part.rounds(), &rounds).is_empty();
        let borrowed = self.borrowed.iter().filter(overlaps);
        borrowed.copied().collect::<Vec<_>>().into_iter().for_each(|part| self.give_back(part));
        self.on_shelf(&rounds).into_iter().for_each(|rounds| self.held.remove(rounds));
    }

    fn on_shelf(&self, rounds: &Range<u64>) -> Vec<Range<u64>> {
        if rounds.is_empty() || !self.shelved.overlaps(rounds) {
            return Vec::new();
        }
        self.by_round.gaps(rounds).collect::<RangeSet<_>>().intersection(&self.held).collect()
    }

    /// Whether any of them is.
    pub fn is_on_shelf(&self, rounds: &Range<u64>) -> bool {
        !self.on_shelf(rounds).is_empty()
    }

    pub fn borrow(&mut self, part: PartName) {
        for rounds in self.on_shelf(&part.rounds()) {
            if !self.has(part) {
                self.borrowed.insert(part);
                self.stored.set(part, true);
            }
            self.hold(part, rounds);
        }
    }

    pub fn give_back(&mut self, part: PartName) {
        if self.borrowed.contains(&part) {
            self.shelve(part);
        }
    }

    /// Forgets a part that a volume has. False if it is on the disk, or damaged.
    pub fn shelve(&mut self, part: PartName) -> bool {
        let may_go = self.is_only_stored(part) && covers(&self.shelved, &part.rounds());
        if may_go {
            self.remove(part);
            self.hold_in_others(&part.rounds());
            self.held.insert(part.rounds());
            self.unfetchable.remove(part.rounds());
        }
        may_go
    }

    fn is_only_stored(&self, part: PartName) -> bool {
        self.stored.has(part) && !self.local.has(part) && !self.damaged.contains(&part)
    }

    /// The oldest that a volume may have, unless it is among the newest `most` stored parts.
    pub fn table_to_drop(&self, most: usize, kept: &BTreeSet<PartName>) -> Option<PartName> {
        let old = self.stored.names.iter().take(self.stored.names.len().saturating_sub(most));
        old.copied()
            .filter(|part| !self.borrowed.contains(part) && !kept.contains(part))
            .find(|part| self.is_only_stored(*part) && covers(&self.shelved, &part.rounds()))
    }

    /// Of the stored parts that no volume counts.
    pub fn unshelved_bytes(&self) -> u64 {
        let starting = |it: &Range<u64>| PartName::before(it.start)..PartName::before(it.end);
        let counted = self.shelved.iter().flat_map(|it| self.stored.names.range(starting(it)));
        self.stored.bytes - counted.map(PartName::bytes).sum::<u64>()
    }

    /// The oldest unbroken row of stored and fit rounds, each with their part, whose bytes and span of
    /// time are enough for a volume, or that fills the gap below one. It waits to grow until it
    /// `may_end` before a round.
    pub fn ready_for_shelf(
        &self,
        is_fit: impl Fn(&Range<u64>, PartName) -> bool,
        is_enough: impl Fn(u64, u64) -> bool,
        may_end: impl Fn(u64) -> bool,
    ) -> Vec<(Range<u64>, PartName)> {
        for gap in self.shelved.gaps(&(1..u64::MAX)) {
            let (mut row, mut bytes, mut is_full) =
                (Vec::<(Range<u64>, PartName)>::new(), 0, false);
            for (rounds, &part) in self.by_round.overlapping(&gap) {
                let rounds = super::intersection(rounds, &gap);
                if !self.stored.has(part) || self.damaged.contains(&part) || !is_fit(&rounds, part)
                {
                    continue;
                }
                if row.last().is_some_and(|(before, _)| before.end != rounds.start) {
                    if is_full {
                        return row;
                    }
                    (row, bytes) = (Vec::new(), 0);
                }
                let fills_gap =
                    (row.first().map_or(rounds.start, |it| it.0.start)..rounds.end) == gap;
                let may_end = rounds.end == gap.end || may_end(rounds.end);
                row.push((rounds, part));
                bytes += part.bytes();
                is_full = is_enough(bytes, part.first_ms().saturating_sub(row[0].1.first_ms()));
                if (is_full && may_end) || fills_gap {
                    return row;
                }
            }
        }
        Vec::new()
    }
}

#[test]
fn a_borrowed_part_that_reaches_into_a_lost_volume_is_given_back() {
    let part = PartName::parse(&format!("{:012}-{:012}-0-3-{:016}.part", 8, 12, 0)).unwrap();
    let (mut holdings, lost) = (Holdings::default(), BTreeSet::new());
    holdings.set_shelved(with(RangeSet::new(), 1..20), &lost);
    holdings.borrow(part);
    holdings.set_shelved(with(RangeSet::new(), 1..10), &lost);
    assert_eq!(holdings.ready_for_shelf(|_, _| true, |_, _| true, |_| true), []);
    assert_eq!(*holdings.held(), with(RangeSet::new(), 1..10));
}
