//! The replica's side of the [heartbeats](crate::pulse): what they say, and when they must stop.

use headwater_head::{GroupLog, LinkId, STUCK_US, backed_off_us};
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
    /// How often this node or a mate was given up on while it was only held up, and the certified
    /// round at the last. The same work may do that under every leader, so each time gets longer.
    time_outs: (usize, u64),
}

impl Replica {
    pub(super) fn on_pulse(&mut self, link: LinkId, beat: Option<Beat>) {
        if let Some(seat) = self.mates.seat_on(link).filter(|_| !mutant("ignore-beats")) {
            self.beating.heard[seat.index()] = beat.map(|beat| (link, beat));
            self.tell_beats();
        }
    }

    fn beats(&self) -> [Option<Beat>; 2] {
        let heard = |seat: Seat| {
            let (link, beat) = self.beating.heard[seat.index()]?;
            (self.mates.link(seat) == Some(link)).then_some(beat)
        };
        Seat::BOTH.map(heard)
    }

    pub(super) fn tell_beats(&mut self) {
        let beats = self.beats();
        self.consensus.iter_mut().for_each(|it| it.set_beats(beats, self.now.mono_us));
    }

    /// Beats must not keep in office a leader that gets no round done.
    pub(super) fn step_down_if_stuck(&mut self) {
        if let Some(consensus) = self.consensus.as_mut().filter(|_| self.stage.is_leading())
            && self.member.outlook().stuck_at_us.is_some_and(|at_us| self.out.is_due(at_us))
            && !mutant("lead-while-stuck")
        {
            consensus.resign("a round has stopped getting any further", self.now.mono_us);
        }
    }

    /// Counts the time-outs since the last call. They are forgotten once two more rounds are certified.
    fn patience_us(&mut self) -> u64 {
        let has_lapsed = self.beating.lead.is_some_and(|it| it.until_us <= self.now.mono_us);
        let was_unanswered = self.consensus.as_mut().is_some_and(|it| it.take_time_out())
            | self.mates.take_time_out();
        let (certified, (count, last)) =
            (self.log.content().certified(), &mut self.beating.time_outs);
        if certified > *last + 1 {
            *count = 0;
        }
        if (has_lapsed || was_unanswered) && !mutant("wait-for-each-leader-alike") {
            (*count, *last) = (*count + 1, certified);
        }
        let patience_us = if *count == 0 { STUCK_US } else { backed_off_us(STUCK_US, *count) };
        self.consensus.iter_mut().for_each(|it| it.set_patience(patience_us));
        let stretch = (patience_us / STUCK_US) as u32;
        self.mates.set_stretches(self.beats().map(|beat| beat.and(Some(stretch))));
        patience_us
    }

    pub(super) fn renew_lead(&mut self) {
        let term = self.consensus.as_ref().filter(|it| it.is_leader()).map(|it| it.term());
        let (given, until_us) = (self.beating.lead, self.now.mono_us + self.patience_us());
        if given.map(|lead| lead.term) != term
            || given.is_some_and(|lead| lead.until_us.abs_diff(until_us) >= RENEWAL_US)
        {
            let before = std::mem::replace(&mut self.beating.appended, self.out.appended());
            let gap_us = if before < self.out.appended() { BUSY_GAP_US } else { IDLE_GAP_US };
            self.beating.lead = term.map(|term| Lead { term, gap_us, until_us });
            self.out.push(Effect::Beat(self.beating.lead));
        }
    }
}
