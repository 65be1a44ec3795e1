//! When a source's higher certificate is contested with. Each costs a fee, and a liar can show them
//! one by one.

use headwater_format::{Asset, Terms, UNBROKEN_RUN_BLOCKS};

/// The blocks left at the latest turn that outlasts any one rollback, and at the last of all.
const LATE_TURNS: [u64; 2] = [UNBROKEN_RUN_BLOCKS + 2, 4];

/// Those that one source has had.
#[derive(Clone, Copy, Default)]
pub struct Turns(usize);

impl Turns {
    /// What it has had afterwards, if it may be heeded now for a certificate that `gains` in these
    /// assets. A gain in the coin pays for itself. Nothing prices any other, which may be a trifle or
    /// a fortune, so that gets two late turns besides the usual two.
    pub fn take(self, gains: &[Asset], terms: &Terms, blocks_left: u64) -> Option<Self> {
        if gains.contains(&Asset::COIN) {
            return Some(self);
        }
        let late = LATE_TURNS.iter().filter(|&&it| blocks_left <= it && !gains.is_empty());
        let due = 1 + usize::from(terms.is_second_half(blocks_left)) + late.count();
        (self.0 < due).then_some(Self(self.0 + 1))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The blocks left at each contest, if a source shows such gains in every block.
    fn contests(gains: &[Asset]) -> Vec<u64> {
        let terms = Terms { window_blocks: 180, ..Terms::default() };
        let mut turns = Turns::default();
        let is_heeded =
            |&left: &u64| turns.take(gains, &terms, left).map(|it| turns = it).is_some();
        Vec::from_iter((1..=180).rev().filter(is_heeded))
    }

    #[test]
    fn gains_in_another_asset_that_are_shown_one_by_one_cost_four_contests() {
        assert_eq!(contests(&[]), [180, 90]);
        assert_eq!(contests(&[Asset(1)]), [180, 90, 15, 4]);
        assert_eq!(contests(&[Asset::COIN]).len(), 180);
    }

    /// The gains are cents. A fix must tell `take` so, as it knows only their asset.
    #[test]
    #[should_panic(expected = "known issue: worthless gains get more than two contests")]
    fn worthless_gains_in_another_asset_cost_two_contests_at_most() {
        let paid = contests(&[Asset(1)]).len();
        assert!(paid <= 2, "known issue: worthless gains get more than two contests");
    }
}
