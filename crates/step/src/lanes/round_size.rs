//! Sizes batches of signature checks to suit the rounds.

/// Fewer transfers than this are not worth a batch while more may come.
const SMALLEST_BATCH: usize = 12;
/// Up to this, peers' transfers are handed out in handfuls, which the threads that check them join.
const SMALL_ROUND_TRANSFERS: usize = 128;
const HANDFUL: usize = 6;
/// Larger batches are barely cheaper, and keep a round waiting.
pub(super) const LARGEST_BATCH: usize = 4096;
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

    pub fn is_below(self, transfers: usize) -> bool {
        self.0 < transfers
    }

    /// Whether checking this many transfers is best done without leaving the member's thread.
    pub fn is_light(self, transfers: usize, bytes: usize) -> bool {
        transfers <= LIGHT_TRANSFERS && bytes <= LIGHT_BYTES && self.0 <= HEAVY_ROUND_TRANSFERS
    }

    /// As [`Self::share`], for peers' transfers.
    pub(super) fn handout(self, shares: usize) -> usize {
        if self.0 <= SMALL_ROUND_TRANSFERS { HANDFUL } else { self.share(shares) }
    }

    /// One of `shares` equal shares of a usual round, within the sizes that make a good batch.
    pub fn share(self, shares: usize) -> usize {
        (self.0 / shares).clamp(SMALLEST_BATCH, LARGEST_BATCH)
    }
}
