//! Checks the transfers in peers' lanes.
//!
//! An honest peer streams no false signature. So a small round is executed and logged on the
//! presumption that all are true, while workers check them. Nothing is signed until they have.

use std::collections::BTreeSet;

use headwater_format::{Chunk, Claim};
use headwater_state::Checked;

use crate::Member;
use crate::job::Task;
use crate::knob;
use crate::lanes::{CheckedChunk, ChunkId};

/// Fewer transfers than this are not worth a batch while more may come.
const SMALLEST_BATCH: usize = 24;
/// A large round's signatures are checked in about this many batches, side by side.
const BATCHES_PER_ROUND: usize = 4;
/// A longer check on the member's own thread would hold up the votes of other rounds.
const LIGHT_TRANSFERS: usize = 12;
/// With larger rounds, executing them is all that the member's own thread has time for.
const HEAVY_ROUND_TRANSFERS: usize = 512;

#[derive(Default)]
pub(crate) struct Checking {
    /// A moving average of transfers in a round.
    round_transfers: usize,
    /// Signatures presumed true, and in no batch yet.
    presumed: Vec<Claim>,
    /// Batches of presumed signatures so far, and those not yet found true.
    pub batches: u64,
    unproven: BTreeSet<u64>,
    /// A presumption was wrong, so this process makes no more.
    is_wary: bool,
}

impl Checking {
    /// Every batch with a lower number has been found true.
    pub fn proven(&self) -> u64 {
        self.unproven.first().copied().unwrap_or(self.batches)
    }

    pub fn on_executed(&mut self, transfers: usize) {
        self.round_transfers = (3 * self.round_transfers + transfers) / 4;
    }

    pub fn is_quiet(&self) -> bool {
        self.round_transfers == 0
    }

    /// Only for when all that rests on them is dropped too.
    pub fn forget_presumptions(&mut self) {
        self.presumed.clear();
        self.unproven.clear();
    }

    /// Whether checking this many transfers is best done without leaving the member's thread.
    pub fn is_light(&self, transfers: usize) -> bool {
        transfers <= knob!("LIGHT", LIGHT_TRANSFERS)
            && self.round_transfers <= HEAVY_ROUND_TRANSFERS
    }

    /// One of `shares` equal shares of a usual round, within the sizes that make a good batch.
    pub fn round_share(&self, shares: usize) -> usize {
        (self.round_transfers / shares).clamp(SMALLEST_BATCH, knob!("BATCH", 1024))
    }
}

impl Member {
    pub(crate) fn check_lanes(&mut self) {
        let load = self.checking.round_transfers.max(self.lanes.backlog);
        if self.recovery.is_done && !self.checking.is_wary && load < knob!("PRESUME", 0) {
            self.presume();
        } else {
            self.check_in_full();
        }
    }

    fn presume(&mut self) {
        let presume = |(id, chunk): (ChunkId, Chunk)| {
            let transfers: Vec<_> = chunk.transfers().map(Checked::presumed).collect();
            self.checking.presumed.extend(transfers.iter().flat_map(Checked::claims));
            (id, CheckedChunk { hash: chunk.hash(), transfers })
        };
        let chunks = self.lanes.take_unchecked().into_iter().map(presume).collect();
        self.lanes.on_checked(chunks);
        if self.checking.presumed.len() >= knob!("PROOF", 64) {
            self.prove_presumptions();
        }
    }

    /// Hands out the signatures that are presumed true. False if there were none.
    pub(crate) fn prove_presumptions(&mut self) -> bool {
        let presumed = std::mem::take(&mut self.checking.presumed);
        let is_light = self.checking.is_light(presumed.len());
        for claims in presumed.chunks(even_batch(presumed.len(), knob!("PROOF", 64))) {
            let batch = self.checking.batches;
            self.checking.batches += 1;
            self.checking.unproven.insert(batch);
            self.run(Task::Prove { batch, claims: claims.to_vec(), is_light });
        }
        !presumed.is_empty()
    }

    pub(crate) fn on_proof(&mut self, batch: u64, are_all_true: bool) {
        if are_all_true {
            self.checking.unproven.remove(&batch);
        } else if self.checking.unproven.contains(&batch) && self.ledger.final_certificate.is_none()
        {
            self.checking.is_wary = true;
            self.warn("a peer streamed a false signature, so the state is rebuilt".to_owned());
            // Loading checks every uncertified round, and leaves out one that presumed wrongly.
            self.reload(u64::MAX);
        }
    }

    /// Hands out chunks in batches as large as the round can wait for.
    fn check_in_full(&mut self) {
        let waiting = self.lanes.unchecked_transfers;
        let enough = self.checking.round_share(knob!("SHARES", BATCHES_PER_ROUND));
        if waiting == 0 || (waiting < enough && self.lanes.seals(self.executed() + 1).is_none()) {
            return;
        }
        let (is_light, batch) = (self.checking.is_light(waiting), even_batch(waiting, enough));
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

/// The size nearest to `wanted` that splits `total` into equal batches.
fn even_batch(total: usize, wanted: usize) -> usize {
    total.div_ceil(((total + wanted / 2) / wanted).max(1)).max(1)
}
