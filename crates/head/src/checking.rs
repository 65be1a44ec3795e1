//! Hands out transfers for checking, in batches that suit the size of the rounds.

use crate::Member;
use crate::job::Task;

/// Fewer transfers than this are not worth a batch while more may come.
const SMALLEST_BATCH: usize = 24;
/// Larger batches are barely cheaper, and keep a round waiting.
const LARGEST_BATCH: usize = 1024;
/// A round's signatures are checked in about this many batches, side by side.
const BATCHES_PER_ROUND: usize = 4;
/// A longer check on the member's own thread would hold up the votes of other rounds.
const LIGHT_TRANSFERS: usize = 12;
/// With larger rounds, executing them is all that the member's own thread has time for.
pub(crate) const HEAVY_ROUND_TRANSFERS: usize = 512;

/// A moving average of the transfers in a round.
#[derive(Default)]
pub(crate) struct RoundSize(usize);

impl RoundSize {
    pub fn on_executed(&mut self, transfers: usize) {
        self.0 = (3 * self.0 + transfers) / 4;
    }

    /// Rounds hold next to nothing, so the member has time to spare.
    pub fn is_tiny(&self) -> bool {
        self.0 == 0
    }

    /// Whether checking this many transfers is best done without leaving the member's thread.
    pub fn is_light(&self, transfers: usize) -> bool {
        transfers <= LIGHT_TRANSFERS && self.0 <= HEAVY_ROUND_TRANSFERS
    }

    /// One of `shares` equal shares of a usual round, within the sizes that make a good batch.
    pub fn share(&self, shares: usize) -> usize {
        good_batch(self.0 / shares)
    }
}

fn good_batch(transfers: usize) -> usize {
    transfers.clamp(SMALLEST_BATCH, LARGEST_BATCH)
}

impl Member {
    /// Hands out peers' chunks, in batches as large as the round can wait for.
    pub(crate) fn check_lanes(&mut self) {
        let waiting = self.lanes.unchecked_transfers;
        let usual = self.round_size.share(BATCHES_PER_ROUND);
        if waiting == 0 || (waiting < usual && self.lanes.seals(self.executed() + 1).is_none()) {
            return;
        }
        // A member that was paused has far more waiting than its rounds have had.
        let enough = usual.max(good_batch(waiting / BATCHES_PER_ROUND));
        let is_light = self.round_size.is_light(waiting);
        let batch = waiting / ((waiting + enough / 2) / enough).max(1);
        let (mut chunks, mut transfers) = (Vec::new(), 0);
        let mut unchecked = self.lanes.take_unchecked().into_iter().peekable();
        while let Some((id, chunk)) = unchecked.next() {
            transfers += chunk.count();
            chunks.push((id, chunk));
            if transfers >= batch || unchecked.peek().is_none() {
                self.run(Task::CheckChunks { chunks: std::mem::take(&mut chunks), is_light });
                transfers = 0;
            }
        }
    }
}
