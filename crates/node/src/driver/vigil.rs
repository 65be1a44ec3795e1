//! When the thread that votes stays awake between events.
//!
//! Sleeping and being woken five times was a third of a quick step. In a slow one it matters little,
//! and the core is better left to others. See `journal/decisions/a-cheaper-step.md`.

use crate::clock::mono_us;

const QUICK_STEP_US: u64 = 4_000;
/// A sleeper gets its core back as soon as it is woken, and one that gives way only after the other's turn.
/// So it sleeps for a while once it has lost an eighth of such a stretch to other threads.
const STRETCH_US: u64 = 200_000;
const CROWDED_SHARE: u64 = 8;
const CROWDED_REST_US: u64 = 2_000_000;
/// Giving way takes less than this if no other thread wants the core.
const LEAST_TURN_US: u64 = 50;

pub struct Vigil {
    /// A member's only core has other work to do.
    has_spare_core: bool,
    /// When the newest round ran.
    ran_us: Option<u64>,
    until_us: u64,
    /// When the present stretch begins, and how much of it other threads have had.
    stretch_us: u64,
    lost_us: u64,
}

impl Vigil {
    pub fn new(cores: usize) -> Self {
        Self { has_spare_core: cores > 1, ran_us: None, until_us: 0, stretch_us: 0, lost_us: 0 }
    }

    pub fn on_executed(&mut self, now_us: u64) {
        let was_quick = self.ran_us.replace(now_us).is_some_and(|it| now_us < it + QUICK_STEP_US);
        let stays_awake = was_quick && self.has_spare_core && now_us >= self.stretch_us;
        self.until_us = if stays_awake { now_us + QUICK_STEP_US } else { 0 };
    }

    /// Any thread that wants this core goes first.
    pub fn give_way(&mut self) {
        let since_us = mono_us();
        std::thread::yield_now();
        self.on_gave_way(since_us, mono_us());
    }

    fn on_gave_way(&mut self, since_us: u64, now_us: u64) {
        if since_us >= self.stretch_us + STRETCH_US {
            (self.stretch_us, self.lost_us) = (since_us, 0);
        }
        // One long pause of the whole machine is no crowd.
        let turn_us = (now_us - since_us).min(QUICK_STEP_US);
        self.lost_us += if turn_us < LEAST_TURN_US { 0 } else { turn_us };
        if self.lost_us > STRETCH_US / CROWDED_SHARE {
            (self.stretch_us, self.lost_us, self.until_us) = (now_us + CROWDED_REST_US, 0, 0);
        }
    }

    pub fn until_us(&self) -> u64 {
        self.until_us
    }
}

#[test]
fn it_stays_awake_for_one_more_step_after_a_quick_one_if_it_has_a_core_to_spare() {
    let ends = |cores| {
        let mut vigil = Vigil::new(cores);
        [1_000, 2_500, 4_000, 9_000, 10_000].map(|now_us| {
            vigil.on_executed(now_us);
            vigil.until_us()
        })
    };
    assert_eq!(ends(2), [0, 6_500, 8_000, 0, 14_000]);
    assert_eq!(ends(1), [0; 5]);
}

#[test]
fn it_sleeps_for_a_while_once_other_threads_keep_taking_its_core() {
    let awake_steps = |turn_us: u64| {
        let mut vigil = Vigil::new(2);
        let is_awake = |now_us: &u64| {
            vigil.on_executed(*now_us);
            let is_awake = vigil.until_us() > 0;
            is_awake.then(|| vigil.on_gave_way(*now_us, now_us + turn_us)).is_some()
        };
        (0..3_000_000).step_by(2_000).filter(is_awake).count()
    };
    assert_eq!([10, 200, 1_000].map(awake_steps), [1_499, 1_499, 2 * 26]);
}
