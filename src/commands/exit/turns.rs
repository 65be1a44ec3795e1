//! When a source's higher certificate is contested with. Each costs a fee, and a liar can show them
//! one by one. So each waits for the last moment that is as safe as the one at which it came.
//! See `journal/bugs/cents-burnt-an-exits-fuel.md`.

use headwater_format::{Gain, Terms, UNBROKEN_RUN_BLOCKS};

/// The blocks left at the turn that outlasts any one rollback, with blocks to spare.
const SAFE_TURN: u64 = UNBROKEN_RUN_BLOCKS + 2;
const LAST_TURN: u64 = 4;
/// For other sources' turns, and for `Settle`.
const KEPT_FEES: u64 = 4;

/// What a certificate gains, given its gains over the best that `exit` has used, and over what the
/// ledger would pay. A liar can lower the second with contests of its own, as often as it likes, so
/// only the first is worth a contest at once. Either is worth a turn.
pub fn weigh(over_own_best: Gain, over_ledger: Gain) -> Gain {
    over_own_best.max(over_ledger.min(Gain::Unpriced))
}

/// The blocks that were left at each turn that one source has had.
#[derive(Clone, Copy, Default)]
pub struct Turns([Option<u64>; 3]);

impl Turns {
    /// A rollback that winds the window back also gives back its later turns. A bought block
    /// winds it back as far as the unbroken run, and erases no contest. That gives back only the last
    /// turn, so that the window does not end with none, and only while enough fees are left.
    pub fn at(mut self, blocks_left: u64, fees_left: u64) -> Self {
        if blocks_left > LAST_TURN && fees_left > KEPT_FEES {
            self.0[2] = None;
        }
        if blocks_left <= UNBROKEN_RUN_BLOCKS {
            return self;
        }
        Self(self.0.map(|turn| turn.filter(|&left| left >= blocks_left)))
    }

    /// What it has had afterwards, if it may be heeded now for a certificate with that `gain`.
    pub fn take(mut self, gain: Gain, terms: &Terms, blocks_left: u64) -> Option<Self> {
        if gain == Gain::OverFee {
            return Some(self);
        }
        let is_time = [
            terms.is_second_half(blocks_left),
            blocks_left <= SAFE_TURN,
            blocks_left <= LAST_TURN && gain > Gain::UnderFee,
        ];
        let turn = self.0.iter().position(Option::is_none).filter(|&turn| is_time[turn])?;
        self.0[turn] = Some(blocks_left);
        Some(self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The blocks left at each contest, if a source shows a higher certificate at each of `blocks`.
    fn contests_at(blocks: impl Iterator<Item = u64>, gain: impl Fn(u64) -> Gain) -> Vec<u64> {
        let terms = Terms { window_blocks: 180, ..Terms::default() };
        let (mut turns, mut fees) = (Turns::default(), 10u64);
        let is_heeded = |&left: &u64| {
            turns = turns.at(left, fees);
            turns
                .take(gain(left), &terms, left)
                .map(|it| (turns, fees) = (it, fees.saturating_sub(1)))
                .is_some()
        };
        Vec::from_iter(blocks.filter(is_heeded))
    }

    fn contests(gain: Gain) -> Vec<u64> {
        contests_at((1..=180).rev(), |_| gain)
    }

    #[test]
    fn gains_in_another_asset_that_are_shown_one_by_one_cost_three_contests() {
        assert_eq!(contests(Gain::UnderFee), [90, 15]);
        assert_eq!(contests(Gain::Small), [90, 15, 4]);
        assert_eq!(contests(Gain::Unpriced), [90, 15, 4]);
        assert_eq!(contests(Gain::OverFee).len(), 180);
    }

    #[test]
    #[should_panic(expected = "known issue: cents cost three contests")]
    fn worthless_gains_in_another_asset_cost_two_contests_at_most() {
        assert!(contests(Gain::Small).len() <= 2, "known issue: cents cost three contests");
    }

    #[test]
    #[should_panic(expected = "known issue: whole units of a cheap asset cost three contests")]
    fn whole_units_of_a_cheap_asset_cost_two_contests_at_most() {
        // That is what one yen counts as.
        let paid = contests(Gain::Unpriced);
        assert!(paid.len() <= 2, "known issue: whole units of a cheap asset cost three contests");
    }

    #[test]
    #[should_panic(expected = "known issue: two cents leave the newest certificate no turn")]
    fn the_newest_certificate_gets_a_turn_after_two_cents() {
        // It gains nothing yet, but a cheat can still contest with a worse one below it.
        let gain = |left| if left >= SAFE_TURN { Gain::Small } else { Gain::UnderFee };
        let last = contests_at((1..=180).rev(), gain).pop();
        assert!(
            last < Some(SAFE_TURN),
            "known issue: two cents leave the newest certificate no turn"
        );
    }

    #[test]
    #[should_panic(expected = "known issue: a real gain after two cents waits for the last turn")]
    fn a_real_gain_after_two_cents_is_contested_in_time_for_a_rollback() {
        let gain = |left| if left >= SAFE_TURN { Gain::Small } else { Gain::Unpriced };
        assert!(
            contests_at((1..=180).rev(), gain).contains(&(SAFE_TURN - 1)),
            "known issue: a real gain after two cents waits for the last turn"
        );
    }

    #[test]
    #[should_panic(expected = "known issue: an exit keeps four fees and loses a real gain")]
    fn a_real_gain_gets_a_turn_after_a_bought_block_while_fees_are_left() {
        let terms = Terms { window_blocks: 180, ..Terms::default() };
        let spent = Turns([90, SAFE_TURN, LAST_TURN].map(Some));
        let turns = spent.at(UNBROKEN_RUN_BLOCKS, KEPT_FEES);
        assert!(
            turns.take(Gain::Unpriced, &terms, LAST_TURN).is_some(),
            "known issue: an exit keeps four fees and loses a real gain"
        );
    }

    #[test]
    #[should_panic(expected = "known issue: three liars and bought blocks burn the reserve")]
    fn lying_sources_leave_a_fee_for_an_honest_one() {
        let terms = Terms { window_blocks: 180, ..Terms::default() };
        let (gain, mut fees) = (weigh(Gain::UnderFee, Gain::OverFee), 12u64);
        for windows in [8, 1, 1] {
            let mut turns = Turns::default();
            for left in (0..windows).flat_map(|_| (1..=UNBROKEN_RUN_BLOCKS).rev()) {
                turns = turns.at(left, fees);
                if let Some(after) = turns.take(gain, &terms, left) {
                    (turns, fees) = (after, fees.saturating_sub(1));
                }
            }
        }
        assert!(fees > 0, "known issue: three liars and bought blocks burn the reserve");
    }

    #[test]
    fn a_liars_own_contests_earn_it_only_turns() {
        assert_eq!(contests(weigh(Gain::UnderFee, Gain::OverFee)), [90, 15, 4]);
    }

    #[test]
    fn a_gain_over_its_own_best_is_used_at_once_though_the_ledger_pays_as_much() {
        assert_eq!(weigh(Gain::OverFee, Gain::UnderFee), Gain::OverFee);
    }

    #[test]
    fn no_kind_of_gain_uses_up_anothers_late_turns() {
        let kinds = [Gain::UnderFee, Gain::Small, Gain::Unpriced];
        for (early, late) in kinds.into_iter().flat_map(|it| [(it, kinds[1]), (it, kinds[2])]) {
            for change in 4..=180 {
                let gain = |left| if left > change { early } else { late };
                assert_eq!(contests_at((1..=180).rev(), gain), [90, 15, 4]);
            }
        }
    }

    #[test]
    fn bought_blocks_give_only_the_last_turn_back_and_leave_four_fees() {
        let blocks = (0..20).flat_map(|_| (5..=UNBROKEN_RUN_BLOCKS).rev());
        assert_eq!(contests_at(blocks, |_| Gain::Small), [13, 12]);
        let blocks = (0..20).flat_map(|_| (1..=UNBROKEN_RUN_BLOCKS).rev());
        assert_eq!(contests_at(blocks, |_| Gain::Small), [13, 12, 4, 4, 4, 4]);
    }

    #[test]
    fn a_window_that_is_wound_back_has_its_turns_again() {
        for (back_to, again) in [(24, &[15, 4][..]), (181, &[90, 15, 4])] {
            let blocks = (14..=180).rev().chain((1..=back_to).rev());
            assert_eq!(contests_at(blocks, |_| Gain::Small), [&[90, 15], again].concat());
        }
    }
}
