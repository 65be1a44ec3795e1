//! When to doubt a leader, and when to stand. `journal/decisions/group-time-outs.md` has the measurements.

use headwater_head::backed_off_us;
use headwater_mutants::mutant;

use crate::timing::{
    ELECTION_US, LOOK_US, LOYALTY_US, OVERSLEPT_US, RELUCTANCE_US, SILENCE_US, STAND_AGAIN_US,
    TURN_US,
};

const USUAL_DOUBLINGS: usize = 5;
/// Hours, and only there so that no sum overflows.
const MOST_DOUBLINGS: usize = 16;
/// A candidate's vote, a voter's, and the winner's first entry.
const SYNCS_PER_ELECTION: u64 = 3;
/// A disk that hung once says little about the others. Doubling does the rest.
const LONGEST_ALLOWANCE_US: u64 = 10_000_000;

pub(super) struct Timers {
    /// This node's place among the three.
    rank: u64,
    is_reluctant: bool,
    loyal_until_us: u64,
    stand_from_us: u64,
    /// Since it last had a leader.
    tries: usize,
    elections: usize,
}

impl Timers {
    pub fn new(rank: u64, now_us: u64) -> Self {
        let stand_from_us = now_us + 2 * LOOK_US;
        Self { rank, is_reluctant: false, loyal_until_us: 0, stand_from_us, tries: 0, elections: 0 }
    }

    pub fn set_place(&mut self, rank: u64, is_reluctant: bool) {
        (self.rank, self.is_reluctant) = (rank, is_reluctant);
    }

    pub fn on_leader_heard(&mut self, now_us: u64) {
        self.loyal_until_us = now_us + LOYALTY_US;
        self.stand_from_us = now_us + SILENCE_US;
        self.tries = 0;
        match mutant("double-with-unrest") {
            true => self.stand_from_us = now_us + backed_off_us(SILENCE_US, self.elections),
            false => self.elections = 0,
        }
    }

    /// Its leader's beat is as late as loyalty lasts.
    pub fn on_beats_stopped(&mut self, now_us: u64) {
        self.stand_from_us = self.stand_from_us.max(now_us);
    }

    pub fn on_leader_gone(&mut self, now_us: u64) {
        (self.loyal_until_us, self.stand_from_us) = (0, now_us);
    }

    /// It asked whether it would get votes.
    pub fn on_tried(&mut self, now_us: u64) {
        self.stand_from_us = now_us + backed_off_us(STAND_AGAIN_US, self.tries);
        self.tries += 1;
    }

    /// It gave or promised a vote, perhaps to itself.
    pub fn on_election(&mut self, now_us: u64, is_new_term: bool) {
        // Longer turns too, in case the network is slower than they are.
        let wait_us = ELECTION_US + self.rank * 4 * TURN_US;
        // An election is two syncs in a row, and no bound holds for a disk.
        let most = if mutant("elect-within-seconds") { USUAL_DOUBLINGS } else { MOST_DOUBLINGS };
        self.stand_from_us = now_us + (wait_us << self.elections.min(most));
        self.elections += usize::from(is_new_term);
    }

    /// Its vote has only now left, and the others' disks may be as slow as its own.
    pub fn on_vote_synced(&mut self, took_us: u64, now_us: u64) {
        let allowance_us = (SYNCS_PER_ELECTION * took_us).min(LONGEST_ALLOWANCE_US);
        self.stand_from_us = self.stand_from_us.max(now_us + allowance_us);
    }

    /// That mate may have a quick disk, so a long wait is cut short.
    pub fn on_new_link(&mut self, now_us: u64) {
        if self.elections > USUAL_DOUBLINGS {
            self.stand_from_us = self.stand_from_us.min(now_us + (ELECTION_US << USUAL_DOUBLINGS));
        }
    }

    pub fn on_woken(&mut self, planned_us: u64, now_us: u64) -> bool {
        let has_overslept = now_us > planned_us.saturating_add(OVERSLEPT_US);
        if has_overslept && self.loyal_until_us > 0 {
            self.loyal_until_us = self.loyal_until_us.max(now_us + LOOK_US);
            self.stand_from_us = self.stand_from_us.max(now_us + 2 * LOOK_US);
        }
        has_overslept
    }

    pub fn is_loyal(&self, now_us: u64) -> bool {
        now_us < self.loyal_until_us
    }

    pub fn stand_at_us(&self) -> u64 {
        self.stand_from_us + self.rank * TURN_US + u64::from(self.is_reluctant) * RELUCTANCE_US
    }
}
