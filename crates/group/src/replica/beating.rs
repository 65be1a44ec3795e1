//! The replica's side of the [heartbeats](crate::pulse): what they say, and when they must stop.

use headwater_head::{LinkId, STUCK_US};
use headwater_mutants::mutant;

use super::Replica;
use crate::Effect;
use crate::consensus::Seat;
use crate::pulse::{Beat, Lead};
use crate::timing::{BUSY_GAP_US, IDLE_GAP_US, RENEWAL_US};

#[derive(Default)]
pub(super) struct Beating {
    /// By seat, with the link that it belongs to.
    heard: [Option<(LinkId, Beat)>; 2],
    lead: Option<Lead>,
    /// The records that had been logged when that was given.
    appended: u64,
}

impl Replica {
    pub(super) fn on_pulse(&mut self, link: LinkId, beat: Option<Beat>) {
        if let Some(seat) = self.mates.seat_on(link).filter(|_| !mutant("ignore-beats")) {
            self.beating.heard[seat.index()] = beat.map(|beat| (link, beat));
            self.tell_beats();
        }
    }

    pub(super) fn tell_beats(&mut self) {
        let heard = |seat: Seat| {
            let (link, beat) = self.beating.heard[seat.index()]?;
            (self.mates.link(seat) == Some(link)).then_some(beat)
        };
        let beats = Seat::BOTH.map(heard);
        self.consensus.iter_mut().for_each(|it| it.set_beats(beats, self.now.mono_us));
    }

    /// Beats must not keep in office a leader that gets no round done.
    pub(super) fn step_down_if_stuck(&mut self) {
        if let Some(consensus) = self.consensus.as_mut().filter(|_| self.stage.is_leading())
            && self.member.outlook().stuck_at_us.is_some_and(|at_us| self.out.is_due(at_us))
            && !mutant("lead-while-stuck")
        {
            consensus.resign("a round has run for 2 s", self.now.mono_us);
        }
    }

    pub(super) fn renew_lead(&mut self) {
        let term = self.consensus.as_ref().filter(|it| it.is_leader()).map(|it| it.term());
        let (given, until_us) = (self.beating.lead, self.now.mono_us + STUCK_US);
        if given.map(|lead| lead.term) != term
            || given.is_some_and(|lead| lead.until_us + RENEWAL_US <= until_us)
        {
            let before = std::mem::replace(&mut self.beating.appended, self.out.appended());
            let gap_us = if before < self.out.appended() { BUSY_GAP_US } else { IDLE_GAP_US };
            self.beating.lead = term.map(|term| Lead { term, gap_us, until_us });
            self.out.push(Effect::Beat(self.beating.lead));
        }
    }
}
