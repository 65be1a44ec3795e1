//! Loads what later transfers will touch while earlier ones run.
//!
//! Reaching a record takes a chain of cache misses. Each stage follows one more link of the chain,
//! for a transfer that the stage before dealt with a little earlier, so no stage has to wait.

use prefetch_index::prefetch_index;

use super::Book;
use crate::checked::{Checked, Sound};

/// Transfers from one stage to the next.
const STAGE_GAP: usize = 4;
const STAGES: usize = 5;

impl Book {
    /// Call before running the transfer at each `position` of a round, in order.
    pub fn prefetch(&self, round: &[&Checked], position: usize) {
        let first_step = if position == 0 { 0 } else { position + STAGES * STAGE_GAP };
        for step in first_step..=position + STAGES * STAGE_GAP {
            let at_stage = |stage| round.get(step.checked_sub(stage * STAGE_GAP)?)?.sound().ok();
            round.get(step).inspect(|checked| prefetch_whole(std::slice::from_ref(**checked)));
            at_stage(1).inspect(|sound| prefetch_lists(sound));
            at_stage(2).inspect(|sound| self.prefetch_cells(sound));
            at_stage(3).inspect(|sound| self.prefetch_records(sound));
            at_stage(4).inspect(|sound| self.prefetch_neighbours(sound));
        }
    }

    fn input_hashes(&self, sound: &Sound) -> impl Iterator<Item = u64> {
        sound.transfer.body.inputs.iter().map(|id| self.hasher.key(&id.0))
    }

    fn payee_hashes(&self, sound: &Sound) -> impl Iterator<Item = u64> {
        sound.transfer.body.outputs.iter().map(|output| self.hasher.address(&output.address))
    }

    fn prefetch_cells(&self, sound: &Sound) {
        let made = sound.output_ids.iter().map(|id| self.hasher.key(&id.0));
        self.input_hashes(sound).chain(made).for_each(|hash| self.entries.index.prefetch(hash));
        self.payee_hashes(sound).for_each(|hash| self.accounts.index.prefetch(hash));
    }

    fn prefetch_records(&self, sound: &Sound) {
        let inputs = self.input_hashes(sound).filter_map(|hash| self.entries.likely_slot(hash));
        inputs.for_each(|slot| self.entries.slots.prefetch(slot));
        let payees = self.payee_hashes(sound).filter_map(|hash| self.accounts.likely_slot(hash));
        payees.for_each(|slot| self.accounts.slots.prefetch(slot));
    }

    fn prefetch_neighbours(&self, sound: &Sound) {
        for slot in self.input_hashes(sound).filter_map(|hash| self.entries.likely_slot(hash)) {
            let entry = &self.entries.slots[slot];
            self.accounts.slots.prefetch(entry.account);
            self.entries.slots.prefetch(entry.link.previous);
            self.entries.slots.prefetch(entry.link.next);
        }
        for slot in self.payee_hashes(sound).filter_map(|hash| self.accounts.likely_slot(hash)) {
            let account = &self.accounts.slots[slot];
            self.owners.slots.prefetch(account.owner);
            self.entries.slots.prefetch(account.entries.last);
        }
    }
}

fn prefetch_lists(Sound { transfer, output_ids }: &Sound) {
    prefetch_whole(&transfer.body.inputs);
    prefetch_whole(&transfer.body.outputs);
    prefetch_whole(&transfer.witnesses);
    prefetch_whole(output_ids);
}

fn prefetch_whole<T>(values: &[T]) {
    let start = values.as_ptr().cast::<u8>();
    let _ = start;
    for at in 0..values.len().min(4) {
        prefetch_index(values, at);
    }
    prefetch_index(values, values.len());
}
