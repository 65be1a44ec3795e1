//! Holds, and the saved snapshot that follows from them.
//!
//! Invariant: only a hold that came on a peer's newest link counts, only if it names this member's
//! own header, and only once it is checked. The snapshots that are announced as saved rise strictly,
//! and their holds are on disk by then, so that no restart needs a peer to show them again.

use std::collections::VecDeque;
use std::sync::Arc;

use headwater_format::{Claim, Hash, HeaderRef, Hold};
use headwater_mutants::{assert_rule, mutant};

use super::ballot::{Ballot, Vote};
use crate::ports::{Effect, LogPosition, Out, Record};
use crate::seat::Seat;

#[derive(Clone, Copy, Default)]
struct MemberHolds {
    newest: Option<(Hold, Claim)>,
    checked: Option<Hold>,
    /// How many links it has made.
    links: u64,
}

/// A hold on a rival header of the same number enforces nothing of this member's chain.
fn is_on(hold: &Hold, own_hash: impl Fn(u64) -> Option<Hash>) -> bool {
    (hold.header.is_some() && hold.header == own_hash(hold.number)) || mutant("hold-by-number")
}

struct Untold {
    number: u64,
    logged_at: LogPosition,
    /// The full set that its own has replaced.
    set_before: Vec<Hold>,
}

pub struct Holds {
    seat: Arc<Seat>,
    members: Vec<MemberHolds>,
    /// A link has yet to carry this member's newest hold.
    is_own_unsent: bool,
    saved: u64,
    saved_us: u64,
    announced: Option<u64>,
    taken_back: Option<u64>,
    /// Every member's hold on `saved` or later.
    full_set: Vec<Hold>,
    /// The newest snapshot that clients may be told of, and those whose holds are being logged.
    told: u64,
    untold: VecDeque<Untold>,
    /// Each executed round above `saved`, and when it ran.
    unsaved_since_us: VecDeque<(u64, u64)>,
}

impl Holds {
    pub(super) fn new(seat: Arc<Seat>, full_set: Vec<Hold>) -> Self {
        Self {
            members: vec![MemberHolds::default(); seat.members()],
            seat,
            is_own_unsent: false,
            saved: 0,
            saved_us: 0,
            announced: None,
            taken_back: None,
            full_set,
            told: 0,
            untold: VecDeque::new(),
            unsaved_since_us: VecDeque::new(),
        }
    }

    pub(super) fn reseat(&mut self, seat: Arc<Seat>) {
        (self.members, self.seat) = (vec![MemberHolds::default(); seat.members()], seat);
    }

    pub fn saved(&self) -> u64 {
        self.saved
    }

    pub fn told(&self) -> u64 {
        self.told
    }

    pub fn saved_us(&self) -> u64 {
        self.saved_us
    }

    /// For proofs. A newer set may have holds on headers that the log cannot give yet.
    pub fn told_set(&self) -> &[Hold] {
        let next = self.untold.iter().find(|it| it.number > self.told);
        next.map_or(&self.full_set, |it| &it.set_before)
    }

    pub fn oldest_unsaved_us(&self) -> Option<u64> {
        self.unsaved_since_us.front().map(|(_, since_us)| *since_us)
    }

    /// Whether `peer` has held none of this member's headers from `wanted` on.
    pub(super) fn is_owed_by(
        &self,
        peer: usize,
        wanted: u64,
        own_hash: impl Fn(u64) -> Option<Hash>,
    ) -> bool {
        let MemberHolds { newest, checked, .. } = self.members[peer];
        let newest = newest.map(|(hold, _)| hold);
        let mut counting = newest.filter(|hold| is_on(hold, &own_hash)).into_iter().chain(checked);
        counting.all(|hold| hold.number < wanted)
    }

    /// This member's headers may be about to change, so its peers' holds must be checked again.
    pub(super) fn on_unloaded(&mut self) {
        self.seat.peers().for_each(|peer| self.members[peer].checked = None);
    }

    pub(super) fn on_loaded(&mut self, certified: u64, out: &mut impl Out) {
        self.unsaved_since_us = [(certified, out.now_us())].into();
        (self.saved, self.told) = (0, 0);
        self.untold.clear();
    }

    /// What the full set on disk shows to be saved.
    pub fn logged_as_saved(&self) -> u64 {
        self.full_set.iter().map(|hold| hold.number).min().unwrap_or(0)
    }

    pub(super) fn copy_full_set(&mut self, full_set: &[Hold]) {
        full_set.clone_into(&mut self.full_set);
    }

    pub(super) fn on_executed(&mut self, number: u64, out: &mut impl Out) {
        self.unsaved_since_us.push_back((number, out.now_us()));
    }

    pub(super) fn on_new_link(&mut self, peer: usize) {
        let old = self.members[peer];
        let kept = if mutant("keep-old-holds") { old } else { MemberHolds::default() };
        self.members[peer] = MemberHolds { links: old.links + 1, ..kept };
    }

    pub(super) fn on_hold(&mut self, peer: usize, hold: Hold, claim: Claim) {
        let newest = &mut self.members[peer].newest;
        if newest.is_none_or(|(known, _)| known.number < hold.number) {
            *newest = Some((hold, claim));
        }
    }

    /// What this member has held.
    pub(super) fn own(&self) -> Option<HeaderRef> {
        let Hold { number, header, .. } = self.members[self.seat.me].checked.as_ref()?;
        Some(HeaderRef { number: *number, hash: (*header)? })
    }

    pub(super) fn send_again(&mut self) {
        self.is_own_unsent = true;
    }

    /// That hold, unless every peer has had it.
    pub(super) fn news(&self, hold: Option<HeaderRef>) -> Option<HeaderRef> {
        hold.filter(|_| self.is_own_unsent || hold != self.own())
    }

    pub(super) fn on_own_hold(&mut self, hold: Hold) {
        (self.members[self.seat.me].checked, self.is_own_unsent) = (Some(hold), false);
    }

    /// The peer's newest hold, if that is on one of this member's headers from `oldest` on.
    fn newest_from(
        &self,
        peer: usize,
        oldest: u64,
        own_hash: impl Fn(u64) -> Option<Hash>,
    ) -> Option<&(Hold, Claim)> {
        let newest = self.members[peer].newest.as_ref();
        newest.filter(|(hold, _)| hold.number >= oldest && is_on(hold, own_hash))
    }

    /// Whether every peer has held `oldest` or later, and a check is all that this lacks.
    pub(super) fn has_full_set(&self, oldest: u64, own_hash: impl Fn(u64) -> Option<Hash>) -> bool {
        let is_lacking =
            |&peer: &usize| self.members[peer].checked.is_none_or(|it| it.number < oldest);
        let mut lacking = self.seat.peers().filter(is_lacking).peekable();
        lacking.peek().is_some()
            && lacking.all(|peer| self.newest_from(peer, oldest, &own_hash).is_some())
    }

    /// For the peers' holds on `oldest` or later. A false one would make receipts worthless.
    pub(super) fn ballots(
        &self,
        oldest: u64,
        own_hash: impl Fn(u64) -> Option<Hash>,
    ) -> impl Iterator<Item = Ballot> {
        self.seat.peers().filter_map(move |peer| {
            let &(hold, claim) = self.newest_from(peer, oldest, &own_hash)?;
            let MemberHolds { checked, links: link, .. } = self.members[peer];
            let vote = || Vote::Hold { hold: Box::new(hold), link };
            (checked != Some(hold)).then(|| Ballot { peer, vote: vote(), claim })
        })
    }

    /// Returns false if a new link has voided the hold in the meantime.
    pub(super) fn on_checked(
        &mut self,
        peer: usize,
        hold: Hold,
        link: u64,
        is_valid: bool,
    ) -> bool {
        let member = &mut self.members[peer];
        match (link == member.links, is_valid) {
            (true, true) => member.checked = Some(hold),
            (true, false) => member.newest = None,
            (false, _) => return false,
        }
        true
    }

    pub(super) fn held_by_all(&self) -> Option<u64> {
        self.members.iter().map(|member| Some(member.checked?.number)).min()?
    }

    /// Keeps the holds that have just made snapshot `number` saved, for receipts.
    pub(super) fn collect(&mut self, number: u64, out: &mut impl Out) {
        let checked = self.members.iter().filter_map(|member| member.checked).collect();
        let set_before = std::mem::replace(&mut self.full_set, checked);
        let holders = self.full_set.iter().filter(|hold| hold.number >= number).count();
        assert_rule(holders == self.members.len(), "saving takes every member's hold");
        let logged_at = out.append(Record::Holds(self.full_set.clone()));
        self.untold.push_back(Untold { number, logged_at, set_before });
    }

    pub(super) fn mark_saved(&mut self, number: u64, out: &impl Out) {
        let saved = self.saved.max(number);
        (self.saved, self.saved_us) = (saved, out.now_us());
        self.unsaved_since_us.retain(|&(executed, _)| executed > saved);
    }

    /// A snapshot is saved all the same if its holds cannot be logged.
    pub(super) fn tell_logged(&mut self, out: &mut impl Out) {
        let is_logged = |it: &mut Untold| {
            out.is_durable(it.logged_at) || out.cannot_write() || mutant("saved-before-sync")
        };
        if let Some(Untold { number, .. }) =
            std::iter::from_fn(|| self.untold.pop_front_if(is_logged)).last()
        {
            self.tell(number, out);
        }
    }

    /// Clients must be shown nothing above the `last` snapshot, whatever was announced.
    pub(super) fn take_back_above(&mut self, last: u64, out: &mut impl Out) {
        if self.announced > Some(last).max(self.taken_back) {
            self.taken_back = self.announced;
            out.push(Effect::Undone { snapshot: last });
        }
    }

    pub(super) fn tell(&mut self, number: u64, out: &mut impl Out) {
        self.told = self.told.max(number);
        // A member that loads its state anew starts from an older snapshot.
        if self.announced < Some(self.told) {
            self.announced = Some(self.told);
            out.push(Effect::Saved(self.told));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::rig::{Recorder, seat};

    #[test]
    fn proofs_take_a_set_of_holds_only_once_it_is_logged() {
        let (mut holds, out) = (Holds::new(seat(2, 0), Vec::new()), &mut Recorder::default());
        for number in 1..=3 {
            let signature = headwater_format::Signature::default().into();
            let hold = Hold { number, header: None, signature };
            holds.members.iter_mut().for_each(|it| it.checked = Some(hold));
            holds.collect(number, out);
        }
        for number in 1..=3 {
            out.durable = LogPosition(number);
            holds.tell_logged(out);
            assert_eq!((holds.told(), holds.told_set()[0].number), (number, number));
        }
    }

    #[test]
    fn what_was_announced_above_the_final_snapshot_is_taken_back_once() {
        let mut holds = Holds::new(seat(2, 0), Vec::new());
        let out = &mut Recorder::default();
        holds.tell(17, out);
        [u64::MAX, 17, 4, 4].into_iter().for_each(|last| holds.take_back_above(last, out));
        assert!(matches!(out.effects[..], [_, Effect::Undone { snapshot: 4 }]));
    }

    #[test]
    fn a_state_that_is_loaded_anew_has_no_snapshot_announced_again() {
        let (mut holds, out) = (Holds::new(seat(2, 0), Vec::new()), &mut Recorder::default());
        [17, 4, 17].into_iter().for_each(|number| holds.tell(number, out));
        assert!(matches!(out.effects[..], [Effect::Saved(17)]));
    }
}
