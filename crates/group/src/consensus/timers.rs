//! When to doubt a leader, and when to stand. `journal/group-time-outs.md` has the measurements.

pub(super) const HEARTBEAT_US: u64 = 50_000;
/// A follower that has heard its leader this recently helps nobody to replace it.
const LOYALTY_US: u64 = 150_000;
const SILENCE_US: u64 = 200_000;
/// Longer than [`SILENCE_US`]: one large round can hold up both followers at once.
const LONELY_LEADER_US: u64 = 1_000_000;
/// Nodes stand one after another, so that votes are seldom split.
const TURN_US: u64 = 10_000;
/// A node that could not lead well lets the others try first.
const RELUCTANCE_US: u64 = 300_000;
const FIRST_RETRY_US: u64 = 10_000;
const ELECTION_US: u64 = 150_000;
const MAX_DOUBLINGS: u32 = 5;
/// A node that wakes this late was held up itself, and has news to read before it judges others.
const OVERSLEPT_US: u64 = 20_000;
/// Elections this close together suggest machines that are starved, not dead. Each election adds
/// to their load, so each doubles the waits for silence, up to a limit and for a while.
const UNREST_US: u64 = 4_000_000;
const MAX_UNREST: u32 = 3;
const UNREST_MEMORY_US: u64 = 60_000_000;

pub(super) struct Timers {
    /// This node's place among the three.
    rank: u64,
    is_reluctant: bool,
    loyal_until_us: u64,
    stand_from_us: u64,
    /// Since it last had a leader.
    tries: u32,
    elections: u32,
    /// The newest term that has had a leader, and since when.
    led: Option<(u64, u64)>,
    unrest: u32,
}

impl Timers {
    pub fn new(rank: u64, now_us: u64) -> Self {
        let stand_from_us = now_us + 2 * HEARTBEAT_US;
        Self {
            rank,
            is_reluctant: false,
            loyal_until_us: 0,
            stand_from_us,
            tries: 0,
            elections: 0,
            led: None,
            unrest: 0,
        }
    }

    pub fn set_place(&mut self, rank: u64, is_reluctant: bool) {
        (self.rank, self.is_reluctant) = (rank, is_reluctant);
    }

    /// This term has a leader, which may be this node.
    pub fn on_led(&mut self, term: u64, now_us: u64) {
        let (last_term, since_us) = *self.led.get_or_insert((term, now_us));
        let age_us = now_us.saturating_sub(since_us);
        if age_us > UNREST_MEMORY_US {
            self.unrest = 0;
        }
        if term != last_term {
            self.led = Some((term, now_us));
            let is_restless = age_us < UNREST_US << self.unrest;
            self.unrest = MAX_UNREST.min(self.unrest + u32::from(is_restless));
        }
    }

    pub fn lonely_leader_us(&self) -> u64 {
        LONELY_LEADER_US << self.unrest
    }

    pub fn on_leader_heard(&mut self, now_us: u64) {
        self.loyal_until_us = now_us + (LOYALTY_US << self.unrest);
        self.stand_from_us = now_us + (SILENCE_US << self.unrest);
        (self.tries, self.elections) = (0, 0);
    }

    pub fn on_leader_gone(&mut self, now_us: u64) {
        (self.loyal_until_us, self.stand_from_us) = (0, now_us);
    }

    /// It asked whether it would get votes.
    pub fn on_tried(&mut self, now_us: u64) {
        self.stand_from_us = now_us + (FIRST_RETRY_US << self.tries.min(MAX_DOUBLINGS));
        self.tries += 1;
    }

    /// It gave or promised a vote, perhaps to itself.
    pub fn on_election(&mut self, now_us: u64, is_new_term: bool) {
        // Longer turns too, in case the network is slower than they are.
        let wait_us = ELECTION_US + self.rank * 4 * TURN_US;
        self.stand_from_us = now_us + (wait_us << self.elections.min(MAX_DOUBLINGS));
        self.elections += u32::from(is_new_term);
    }

    pub fn on_woken(&mut self, planned_us: u64, now_us: u64) -> bool {
        let has_overslept = now_us > planned_us.saturating_add(OVERSLEPT_US);
        if has_overslept && self.loyal_until_us > 0 {
            self.loyal_until_us = self.loyal_until_us.max(now_us + HEARTBEAT_US);
            self.stand_from_us = self.stand_from_us.max(now_us + 2 * HEARTBEAT_US);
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

#[cfg(test)]
mod tests {
    use super::*;

    const S: u64 = 1_000_000;

    #[test]
    fn elections_in_quick_succession_make_a_node_patient_for_a_while() {
        let mut timers = Timers::new(0, 0);
        let mut patience_ms = |term, now_us| {
            timers.on_led(term, now_us);
            timers.on_leader_heard(now_us);
            (timers.stand_at_us() - now_us) / 1000
        };
        let terms = [(1, 0), (2, 10), (3, 11), (4, 12), (5, 13), (6, 14), (6, 70), (6, 80)];
        let seen = terms.map(|(term, at_s)| patience_ms(term, at_s * S));
        assert_eq!(seen, [200, 200, 400, 800, 1600, 1600, 1600, 200]);
    }
}
