//! When a source's higher certificate is contested with. Each costs a fee, and a liar can show them
//! one by one. See `journal/bugs/cents-burnt-an-exits-fuel.md`.

use headwater_format::{Gain, Terms, UNBROKEN_RUN_BLOCKS};

/// The blocks left at the latest turn that outlasts any one rollback.
const SAFE_TURN: u64 = UNBROKEN_RUN_BLOCKS + 2;
const LAST_TURN: u64 = 4;

/// Where the contest window stands.
#[derive(Clone, Copy)]
pub struct Moment {
    pub terms: Terms,
    pub blocks_left: u64,
    /// Whether the head has any besides the coin.
    pub has_assets: bool,
}

/// Those that one source has had.
#[derive(Clone, Copy, Default)]
pub struct Turns {
    all: usize,
    small: usize,
}

impl Turns {
    /// What it has had afterwards, if it may be heeded now for a certificate with that `gain`.
    pub fn take(self, gain: Gain, now: Moment) -> Option<Self> {
        let left = now.blocks_left;
        let [middle, safe, last] =
            [now.terms.is_second_half(left), left <= SAFE_TURN, left <= LAST_TURN].map(usize::from);
        let has_turn = self.all < 1 + middle + safe + last;
        // What looks small may be precious in another asset, so one of its two is then kept for the end.
        let small_turns = middle + if now.has_assets { last } else { 1 };
        match gain {
            Gain::OverFee => Some(self),
            Gain::Unpriced => has_turn.then_some(Self { all: self.all + 1, ..self }),
            Gain::Small => (has_turn && self.small < small_turns)
                .then_some(Self { all: self.all + 1, small: self.small + 1 }),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The blocks left at each contest, if a source shows a higher certificate in every block.
    fn contests(has_assets: bool, gain: impl Fn(u64) -> Gain) -> Vec<u64> {
        let terms = Terms { window_blocks: 180, ..Terms::default() };
        let mut turns = Turns::default();
        let is_heeded = |&blocks_left: &u64| {
            let now = Moment { terms, blocks_left, has_assets };
            turns.take(gain(blocks_left), now).map(|it| turns = it).is_some()
        };
        Vec::from_iter((1..=180).rev().filter(is_heeded))
    }

    #[test]
    fn gains_in_another_asset_that_are_shown_one_by_one_cost_four_contests() {
        assert_eq!(contests(false, |_| Gain::Small), [180, 90]);
        assert_eq!(contests(true, |_| Gain::Unpriced), [180, 90, 15, 4]);
        assert_eq!(contests(true, |_| Gain::OverFee).len(), 180);
    }

    #[test]
    fn worthless_gains_in_another_asset_cost_two_contests_at_most() {
        assert_eq!(contests(true, |_| Gain::Small), [90, 4]);
    }

    #[test]
    #[should_panic(expected = "known issue: whole units of a cheap asset cost four contests")]
    fn whole_units_of_a_cheap_asset_cost_two_contests_at_most() {
        // That is what one yen counts as.
        let paid = contests(true, |_| Gain::Unpriced);
        assert!(paid.len() <= 2, "known issue: whole units of a cheap asset cost four contests");
    }

    #[test]
    fn neither_kind_of_gain_uses_up_the_others_late_turns() {
        for change in 5..=180 {
            let mixed =
                |early, late| contests(true, |left| if left > change { early } else { late });
            let rising = mixed(Gain::Small, Gain::Unpriced);
            assert!(rising.contains(&change.min(15)) && rising.contains(&4), "{rising:?}");
            let falling = mixed(Gain::Unpriced, Gain::Small);
            assert!(falling.contains(&4), "{falling:?}");
            assert!(rising.len().max(falling.len()) <= 4);
        }
    }
}
