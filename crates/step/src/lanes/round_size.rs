//! Sizes batches of signature checks to suit the rounds.

/// Fewer transfers than this are not worth a batch while more may come.
const SMALLEST_BATCH: usize = 12;
/// Larger batches are barely cheaper, and keep a round waiting.
const LARGEST_BATCH: usize = 4096;
/// A longer check on the member's own thread would hold up the votes of other rounds.
const LIGHT_TRANSFERS: usize = 12;
/// Bytes bound the signatures, of which one transfer may have over a hundred.
const LIGHT_BYTES: usize = 5 * 1024;
/// With larger rounds, the member's own thread has time for nothing but votes.
pub const HEAVY_ROUND_TRANSFERS: usize = 512;

/// A moving average of the transfers in a round.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct RoundSize(usize);

impl RoundSize {
    pub(super) fn on_executed(&mut self, transfers: usize) {
        self.0 = (3 * self.0 + transfers) / 4;
    }

    /// Rounds hold next to nothing, so the member has time to spare.
    pub fn is_tiny(self) -> bool {
        self.0 == 0
    }

    /// Whether checking this many transfers is best done without leaving the member's thread.
    pub fn is_light(self, transfers: usize, bytes: usize) -> bool {
        transfers <= LIGHT_TRANSFERS && bytes <= LIGHT_BYTES && self.0 <= HEAVY_ROUND_TRANSFERS
    }

    /// One of `shares` equal shares of a usual round, within the sizes that make a good batch.
    pub fn share(self, shares: usize) -> usize {
        good_batch(self.0 / shares)
    }
}

pub(super) fn good_batch(transfers: usize) -> usize {
    transfers.clamp(SMALLEST_BATCH, LARGEST_BATCH)
}
