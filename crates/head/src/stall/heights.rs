//! Final heights that a peer's seals do not admit. A round has the lowest height in its seals, so
//! one member could keep every transfer from expiring.

use headwater_format::Round;
use headwater_format::limits::{MAX_HEIGHT_LAG, MAX_MEMBERS};
use headwater_mutants::mutant;

#[derive(Default)]
pub(crate) struct OwedHeights {
    /// By member: since when it has held back every round's height.
    since_us: [Option<u64>; MAX_MEMBERS],
    /// The final height in this member's newest seal.
    sealed: u64,
}

impl OwedHeights {
    /// Compares the seals of one round, as an idle head's heights are all old.
    pub fn on_executed(&mut self, round: &Round, me: usize, now_us: u64) {
        let parts = &round.inputs.parts;
        let least = parts[me].seal.final_height.saturating_sub(MAX_HEIGHT_LAG);
        let is_held_back = round.header.ledger_height < least && !mutant("height-is-no-debt");
        for (since_us, part) in self.since_us.iter_mut().zip(parts) {
            let owes = is_held_back && part.seal.final_height < least;
            *since_us = owes.then(|| since_us.unwrap_or(now_us));
        }
    }

    pub fn on_sealed(&mut self, final_height: u64) {
        self.sealed = final_height;
    }

    /// A peer that was only behind needs a round to show that it has caught up. It gets one a block.
    pub fn wants_round(&self, final_height: u64) -> bool {
        self.sealed < final_height && self.since_us.iter().any(Option::is_some)
    }

    pub fn owed_since_us(&self, peer: usize) -> Option<u64> {
        self.since_us[peer]
    }
}
