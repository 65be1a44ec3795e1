//! The rules of one round.

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::limits::MAX_OPEN_ROUNDS;
use headwater_format::{
    Chunk, Entry, Hash, HeadEvent, Invalid, Part, Round, RoundInputs, RoundResults, check_spend,
    next_ledger_height, record_hash,
};

use crate::State;
use crate::checked::{Checked, Sound, recall_checks};

/// Transfers whose memory is requested together, before any of them runs.
const PREFETCH_TRANSFERS: usize = 64;
/// Replay time and log space both follow a transfer's size. This much counts as one transfer.
const TYPICAL_TRANSFER_BYTES: u64 = 320;
/// A round's seals, header and certificate, counted in transfers.
const ROUND_WORK: u64 = 20;
/// Agreeing on a checkpoint takes empty rounds. If those alone could make the next one due, an idle
/// head might never come to rest, so it takes this many.
const EMPTY_ROUNDS_BETWEEN_CHECKPOINTS: u64 = 4 * MAX_OPEN_ROUNDS;

/// When checkpoints fall due.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub struct Schedule {
    pub pending: Option<u64>,
    /// Counted in transfers, since the last one fell due.
    work: u64,
}

impl State {
    /// Runs the next round, whatever its members put in it.
    ///
    /// `parts` are in the manifest's order, and `checked` has one item for each of their transfers,
    /// in the order of [`RoundInputs::transfers`]. Events outside the round's heights are left out.
    pub fn execute(
        &mut self,
        parts: Vec<Part>,
        mut events: Vec<HeadEvent>,
        checked: &[&Checked],
    ) -> Round {
        let transfers: usize = parts.iter().flat_map(|part| &part.chunks).map(Chunk::count).sum();
        assert_eq!(transfers, checked.len(), "each transfer of a round needs its own check");
        let old_height = self.header.ledger_height;
        let height = next_ledger_height(old_height, parts.iter().map(|part| &part.seal));
        events.retain(|event| old_height < event.height && event.height <= height);
        let forged = (0..).zip(checked).filter(|(_, one)| one.is_forged()).map(|(at, _)| at);
        let number = self.header.number + 1;
        let inputs = RoundInputs { number, parts, events, forged: forged.collect() };

        let header = &mut self.header;
        header.begin_round(&inputs);
        header.ledger_height = height;
        header.last |= inputs.parts.iter().all(|part| part.seal.proposals.end);
        self.funding.open_round(&inputs, header, &mut self.book);
        let results = self.run_lanes(checked, &inputs.events);
        self.funding.close_round(&mut self.header);
        self.book.close_round(&mut self.header);
        self.advance_checkpoints(&inputs);
        Round { header: self.header.clone(), inputs, results }
    }

    /// Runs a round again without checking its signatures; see [`recall_checks`]. The caller
    /// compares the header with the one it expects.
    pub fn replay(&mut self, inputs: RoundInputs) -> Round {
        let checked = recall_checks(&inputs);
        self.execute(inputs.parts, inputs.events, &checked.iter().collect::<Vec<_>>())
    }

    fn run_lanes(&mut self, checked: &[&Checked], events: &[HeadEvent]) -> RoundResults {
        let mut results = RoundResults {
            ids: checked.iter().map(|one| one.id).collect(),
            skipped: Vec::new(),
            debits: Vec::with_capacity(checked.len()),
        };
        let (mut applied, mut spent) = (Vec::with_capacity(checked.len()), Vec::new());
        let mut witnesses = Vec::with_capacity(checked.len());
        for (position, one) in (0..).zip(checked) {
            if (position as usize).is_multiple_of(PREFETCH_TRANSFERS) {
                let coming = checked[position as usize..].iter().take(PREFETCH_TRANSFERS);
                self.book.prefetch(coming.filter_map(|one| one.sound().ok()));
            }
            spent.clear();
            match one.sound().and_then(|sound| self.apply(sound, &mut spent).map(|()| sound)) {
                Ok(sound) => {
                    witnesses.push(&sound.transfer.witnesses[..]);
                    applied.push(Hash(one.id.0));
                    record_debits(&mut results.debits, position, &spent);
                }
                Err(reason) => results.skipped.push((position, reason)),
            }
        }
        self.header
            .set_applied(applied, || record_hash(events, &results.debits, witnesses.into_iter()));
        results
    }

    /// Applies all of a transfer or nothing. Leaves its inputs, with their slots, in `spent`.
    fn apply(&mut self, sound: &Sound, spent: &mut Vec<(u32, Entry)>) -> Result<(), Invalid> {
        check_spend(&sound.transfer, self.header.ledger_height, |id| {
            self.book.find(id).inspect(|found| spent.push(*found)).map(|(_, entry)| entry)
        })?;
        let outputs = &sound.transfer.body.outputs;
        let withdrawals = outputs.iter().filter(|output| output.to_main_ledger).count();
        if !self.funding.has_room_for(withdrawals) {
            return Err(Invalid::UnpaidListFull);
        }
        let added = (outputs.len() - withdrawals).saturating_sub(spent.len()) as u64;
        if added > 0 && self.book.entry_count() + added > self.max_entries {
            return Err(Invalid::TooManyEntries);
        }
        for (output, id) in outputs.iter().zip(&sound.output_ids) {
            if output.to_main_ledger {
                self.funding.withdraw(output.entry(), &mut self.header);
            } else {
                self.book.add(id, output.amount, &output.address);
            }
        }
        spent.iter().for_each(|&(slot, _)| self.book.spend(slot));
        Ok(())
    }

    fn advance_checkpoints(&mut self, inputs: &RoundInputs) {
        let chunks = inputs.parts.iter().flat_map(|part| &part.chunks);
        let work: u64 = chunks
            .map(|chunk| {
                (chunk.byte_len() as u64 / TYPICAL_TRANSFER_BYTES).max(chunk.count() as u64)
            })
            .sum();
        self.schedule.work = self.schedule.work.saturating_add(work + ROUND_WORK);
        if let Some(pending) = self.schedule.pending {
            let mut proposals = inputs.parts.iter().map(|part| part.seal.proposals.checkpoint);
            if let Some(Some(first)) = proposals.next()
                && first.number == pending
                && proposals.all(|other| other == Some(first))
            {
                (self.header.checkpoint, self.schedule.pending) = (first, None);
            }
            return;
        }
        let rounds = inputs.number.saturating_sub(self.header.checkpoint.number);
        let is_empty = work == 0 && inputs.events.is_empty();
        if self.schedule.work >= self.checkpoint_transfers.max(self.entry_count() / 4)
            && (!is_empty || rounds >= EMPTY_ROUNDS_BETWEEN_CHECKPOINTS)
            && !self.header.last
        {
            self.schedule = Schedule { pending: Some(inputs.number), work: 0 };
            self.freeze();
        }
    }
}

/// One debit for each address, in the order of the inputs.
fn record_debits(debits: &mut Vec<(u32, Entry)>, position: u32, spent: &[(u32, Entry)]) {
    let first = debits.len();
    for (_, entry) in spent {
        match debits[first..].iter_mut().find(|(_, debit)| debit.address == entry.address) {
            Some((_, debit)) => debit.amount += entry.amount,
            None => debits.push((position, *entry)),
        }
    }
}
