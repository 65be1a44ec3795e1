//! Which part has which rounds, and where each part is.

mod closed;
mod shelf;

use std::collections::{BTreeMap, BTreeSet};
use std::{cmp::Reverse, ops::Range};

use rangemap::{RangeMap, RangeSet};

use super::drawers::Drawer;
use super::part::{PartName, STORED_SUFFIX};

/// An empty file says with this name that nobody had the round before its number.
pub const GONE_PREFIX: &str = "gone-before-";

#[derive(Default)]
pub struct Holdings {
    /// Each is local, or stored, or both.
    parts: BTreeSet<PartName>,
    local: Parts,
    /// In the object store.
    stored: Parts,
    /// Parts may overlap. A damaged block's rounds are left out.
    by_round: RangeMap<u64, PartName>,
    /// The rounds that `by_round` has, those of closed drawers, and those of volumes but for their lost parts.
    held: RangeSet<u64>,
    closed: BTreeSet<Drawer>,
    /// All the rounds of volumes.
    shelved: RangeSet<u64>,
    /// Stored parts that only a volume will know of after a restart.
    borrowed: BTreeSet<PartName>,
    /// Held only in the object store, which has failed to give them.
    unfetchable: RangeSet<u64>,
    /// Each is written anew once its rounds are all held again.
    damaged: BTreeSet<PartName>,
    /// Not held, but in a part that gives errors, which may pass.
    unread: RangeSet<u64>,
    /// Expired, but on the disk until no settlement can need them. Each says if it is local, and stored.
    held_back: BTreeMap<PartName, (bool, bool)>,
    gone_before: u64,
    /// Earlier rounds are past the operator's limit.
    expired_before: u64,
}

#[derive(Default)]
pub struct Parts {
    names: BTreeSet<PartName>,
    bytes: u64,
}

impl Parts {
    fn set(&mut self, part: PartName, is_in: bool) {
        match is_in {
            true if self.names.insert(part) => self.bytes += part.bytes(),
            false if self.names.remove(&part) => self.bytes -= part.bytes(),
            _ => {}
        }
    }

    pub fn has(&self, part: PartName) -> bool {
        self.names.contains(&part)
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn count(&self) -> usize {
        self.names.len()
    }

    /// Oldest first, from `first` on.
    pub fn from(&self, first: PartName) -> impl Iterator<Item = PartName> + '_ {
        self.names.range(first..).copied()
    }
}

impl Holdings {
    pub fn from_names(names: &[String]) -> Self {
        let mut holdings = Self::default();
        let copy = |name: &String| match PartName::parse(name) {
            Some(part) => Some((part, true)),
            None => PartName::parse_with(name, STORED_SUFFIX).map(|part| (part, false)),
        };
        let mut copies: Vec<_> = names.iter().filter_map(copy).collect();
        // A short part inside a long one stands in for damage in it.
        copies.sort_by_key(|(part, _)| Reverse(part.rounds().end - part.rounds().start));
        for (part, is_local) in copies {
            holdings.hold(part, part.rounds());
            if is_local { &mut holdings.local } else { &mut holdings.stored }.set(part, true);
        }
        let bounds = names.iter().filter_map(|name| name.strip_prefix(GONE_PREFIX)?.parse().ok());
        holdings.gone_before = bounds.max().unwrap_or(0);
        holdings
    }

    pub fn add_local(&mut self, part: PartName) {
        self.hold(part, part.rounds());
        self.local.set(part, true);
        self.borrowed.remove(&part);
        self.damaged.remove(&part);
        self.unfetchable.remove(part.rounds());
    }

    /// Of a local part. False if it has been removed or found damaged meanwhile.
    pub fn note_stored(&mut self, part: PartName, stays_local: bool) -> bool {
        let is_sound = self.local.has(part) && !self.damaged.contains(&part);
        if is_sound {
            self.stored.set(part, true);
            self.local.set(part, stays_local);
        }
        is_sound
    }

    /// The object store does not have it after all.
    pub fn note_unstored(&mut self, part: PartName) {
        self.stored.set(part, false);
        if !self.local.has(part) {
            self.note_damage(part, part.rounds());
            self.unfetchable.remove(part.rounds());
        }
    }

    pub fn remove(&mut self, part: PartName) {
        self.withdraw(part, part.rounds());
        self.unread.remove(part.rounds());
        self.parts.remove(&part);
        self.borrowed.remove(&part);
        self.local.set(part, false);
        self.stored.set(part, false);
        self.damaged.remove(&part);
    }

    pub fn note_damage(&mut self, part: PartName, rounds: Range<u64>) {
        if self.local.has(part) {
            self.withdraw(part, rounds.clone());
            self.damaged.insert(part);
            self.hold_in_others(&rounds);
        } else {
            self.give_up(part);
        }
    }

    /// The part is not written anew, or given up, until these rounds have come from elsewhere.
    pub fn note_unread(&mut self, part: PartName, rounds: Range<u64>) {
        self.withdraw(part, rounds.clone());
        self.unread.insert(rounds.clone());
        self.damaged.insert(part);
        self.hold_in_others(&rounds);
    }

    pub fn unread(&self) -> &RangeSet<u64> {
        &self.unread
    }

    /// Its errors have passed, and any damage is yet to be found.
    pub fn take_back(&mut self, part: PartName) {
        if self.damaged.remove(&part) {
            self.hold(part, part.rounds());
        }
    }

    /// Other parts may have some of its rounds.
    pub fn give_up(&mut self, part: PartName) {
        self.remove(part);
        self.hold_in_others(&part.rounds());
    }

    fn hold_in_others(&mut self, rounds: &Range<u64>) {
        let others = self.parts.iter().filter(|other| !self.damaged.contains(other));
        let shared = others.map(|other| (*other, intersection(&other.rounds(), rounds)));
        for (other, shared) in shared.filter(|(_, it)| !it.is_empty()).collect::<Vec<_>>() {
            self.hold(other, shared);
        }
    }

    pub fn note_fetch(&mut self, rounds: Range<u64>, has_worked: bool) {
        if has_worked { self.unfetchable.remove(rounds) } else { self.unfetchable.insert(rounds) }
    }

    fn hold(&mut self, part: PartName, rounds: Range<u64>) {
        self.parts.insert(part);
        self.by_round.insert(rounds.clone(), part);
        self.unread.remove(rounds.clone());
        self.held.insert(rounds);
    }

    fn withdraw(&mut self, part: PartName, rounds: Range<u64>) {
        let own = self.by_round.overlapping(&rounds).filter(|(_, holder)| **holder == part);
        let own: Vec<_> = own.map(|(held, _)| intersection(held, &rounds)).collect();
        for rounds in own {
            self.by_round.remove(rounds.clone());
            self.held.remove(rounds);
        }
    }

    pub fn has(&self, part: PartName) -> bool {
        self.parts.contains(&part)
    }

    pub fn part_of(&self, round: u64) -> Option<PartName> {
        self.by_round.get(&round).copied()
    }

    pub fn held(&self) -> &RangeSet<u64> {
        &self.held
    }

    /// The rounds that need not be written, as they are held or have expired.
    pub fn done(&self) -> RangeSet<u64> {
        with(self.held.clone(), 0..self.expired_before)
    }

    /// The rounds that need not be filled in.
    pub fn at_hand(&self) -> RangeSet<u64> {
        let mut rounds = self.held.clone();
        self.unfetchable.iter().for_each(|unfetchable| rounds.remove(unfetchable.clone()));
        with(rounds, 0..self.expired_before)
    }

    /// Oldest first, from those that start at `round`.
    pub fn parts_from(&self, round: u64) -> impl DoubleEndedIterator<Item = PartName> + '_ {
        self.parts.range(PartName::before(round)..).copied()
    }

    pub fn local(&self) -> &Parts {
        &self.local
    }

    pub fn stored(&self) -> &Parts {
        &self.stored
    }

    pub fn damaged(&self) -> &BTreeSet<PartName> {
        &self.damaged
    }

    pub fn gone_before(&self) -> u64 {
        self.gone_before
    }

    pub fn set_gone_before(&mut self, round: u64) {
        self.gone_before = round;
    }

    pub fn expired_before(&self) -> u64 {
        self.expired_before
    }

    /// Readers no longer see the parts that end before `round`.
    pub fn expire_before(&mut self, round: u64) {
        self.expired_before = self.expired_before.max(round);
        self.withdraw_shelved(0..round);
        let old = self.parts.range(..PartName::before(round)).filter(|it| it.rounds().end <= round);
        for part in old.copied().collect::<Vec<_>>() {
            self.held_back.insert(part, (self.local.has(part), self.stored.has(part)));
            self.remove(part);
        }
    }

    /// The expired parts that end before `round`, for the caller to delete.
    pub fn release_before(&mut self, round: u64) -> Vec<PartName> {
        let released =
            self.held_back.extract_if(..PartName::before(round), |it, _| it.rounds().end <= round);
        released.map(|(part, _)| part).collect()
    }

    /// Those in the object store, each with whether it has left the disk.
    pub fn stored_and_held_back(&self) -> impl Iterator<Item = (PartName, bool)> + '_ {
        let stored = self.held_back.iter().filter(|(_, (_, is_stored))| *is_stored);
        stored.map(|(part, (is_local, _))| (*part, !is_local))
    }

    /// Also those that have expired, oldest first.
    pub fn unstored(&self) -> impl Iterator<Item = PartName> + '_ {
        let expired = self.held_back.iter().filter(|(_, (_, is_stored))| !is_stored);
        let others = self.local.names.iter().filter(|part| !self.stored.has(**part));
        expired.map(|(part, _)| part).chain(others).copied()
    }

    pub fn held_back_bytes(&self) -> u64 {
        self.held_back.iter().filter(|(_, (is_local, _))| *is_local).map(|(it, _)| it.bytes()).sum()
    }

    pub fn revive_from(&mut self, round: u64) {
        if round >= self.expired_before {
            return;
        }
        let revived = with(RangeSet::new(), round..self.expired_before);
        self.held.extend(self.shelved.intersection(&revived));
        self.expired_before = round;
        let revived: Vec<_> =
            self.held_back.extract_if(.., |it, _| it.rounds().end > round).collect();
        for (part, (is_local, is_stored)) in revived {
            self.hold(part, part.rounds());
            self.local.set(part, is_local);
            self.stored.set(part, is_stored);
        }
    }
}

pub fn intersection(a: &Range<u64>, b: &Range<u64>) -> Range<u64> {
    a.start.max(b.start)..a.end.min(b.end)
}

pub fn covers(set: &RangeSet<u64>, rounds: &Range<u64>) -> bool {
    rounds.is_empty() || set.gaps(rounds).next().is_none()
}

pub fn with(mut set: RangeSet<u64>, rounds: Range<u64>) -> RangeSet<u64> {
    set.extend(Some(rounds).filter(|rounds| !rounds.is_empty()));
    set
}
