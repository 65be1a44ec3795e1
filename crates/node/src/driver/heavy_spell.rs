//! Lets the process take huge pages while rounds are heavy, and so too long for that to show.

use headwater_format::{Chunk, Round};

/// About 400 usual transfers.
const HEAVY_BYTES: usize = 128 << 10;
/// So many light rounds in a row end the spell.
const LIGHT_ROUNDS: u32 = 16;

#[derive(Default)]
pub struct HeavySpell {
    rounds_left: u32,
}

impl HeavySpell {
    pub fn on_executed(&mut self, round: &Round) {
        let bytes = round.inputs.chunks().map(Chunk::byte_len).sum();
        headwater_threads::huge_pages::allow(self.lasts_after(bytes));
    }

    fn lasts_after(&mut self, bytes: usize) -> bool {
        let is_heavy = bytes >= HEAVY_BYTES;
        self.rounds_left = if is_heavy { LIGHT_ROUNDS } else { self.rounds_left.saturating_sub(1) };
        self.rounds_left > 0
    }
}

#[test]
fn it_begins_with_a_heavy_round_and_outlasts_a_few_light_ones() {
    let mut spell = HeavySpell::default();
    assert!(!spell.lasts_after(HEAVY_BYTES - 1) && spell.lasts_after(HEAVY_BYTES));
    assert_eq!((0..100).filter(|_| spell.lasts_after(0)).count(), LIGHT_ROUNDS as usize - 1);
}
