//! Keeps the index whole, and its runs few: a look-up reads every run.

use std::cell::{Cell, RefCell};
use std::{collections::BTreeMap, io, sync::Arc};

use rangemap::RangeSet;

use super::chores::step_next;
use super::holdings::{intersection, with};
use super::keys::{Posting, post};
use super::run::{Postings, Run, RunWriter};
use super::{Backlog, HistoryError};
use crate::Database;

/// This many runs of one tier become one of the next. Each tier writes every posting once more.
const MERGED_RUNS: usize = 8;
const STEP_POSTINGS: usize = 64 << 10;
const BATCH_POSTINGS: usize = 1 << 10;
/// A part has about a posting for this many bytes of the log, or fewer.
const LOG_BYTES_PER_POSTING: u64 = 256;

pub struct Merge {
    inputs: Vec<Postings>,
    output: RunWriter,
    /// Postings of earlier rounds have expired.
    first: u64,
}

impl Database {
    /// One step of the work on history that can wait: merging the index, making again what it has
    /// lost, and rewriting damaged parts. It may run beside [`Database::write_history`].
    pub fn tidy_history(&self) -> io::Result<Backlog> {
        let (merging, backlog) =
            (RefCell::new(self.history().merging.lock()), Cell::new(Backlog::Some));
        let merge = || {
            backlog.set(self.merge_runs(&mut merging.borrow_mut())?);
            Ok(backlog.get() != Backlog::None)
        };
        step_next(&[
            &|| self.history().shrink_trash(),
            &|| self.mend_part(),
            &|| self.index_part(),
            &|| self.prove_payers(),
            &merge,
        ])?;
        Ok(backlog.get())
    }

    fn merge_runs(&self, merging: &mut BTreeMap<u32, Merge>) -> io::Result<Backlog> {
        let mut tiers = BTreeMap::<_, Vec<_>>::new();
        for run in self.history().index().runs() {
            tiers.entry(self.tier_of(run)).or_default().push(run.clone());
        }
        let is_behind = tiers.values().any(|runs| runs.len() >= 2 * MERGED_RUNS);
        // A small merge never waits for a large one.
        for (tier, mut runs) in tiers {
            runs.sort_by_key(|run| run.rounds().next().map(|rounds| rounds.start));
            // A run leaves the disk as a whole, so none grows large unless the store is behind.
            let room = self.room_for_index().filter(|_| runs.len() < 2 * MERGED_RUNS);
            let fits = |runs: &&[Arc<Run>]| {
                room.is_none_or(|room| runs.iter().map(|run| run.bytes()).sum::<u64>() <= room / 2)
            };
            let merge = match (merging.remove(&tier), runs.get(..MERGED_RUNS).filter(fits)) {
                (Some(merge), _) => Some(merge),
                (None, Some(runs)) => self.begin_merge(tier, runs)?,
                (None, None) => None,
            };
            if let Some(merge) = merge {
                let stepped = self.step(merge);
                let discard = |_: &io::Error| self.history().discard(&draft(tier));
                merging.extend(stepped.inspect_err(discard)?.map(|merge| (tier, merge)));
                return Ok(if is_behind { Backlog::Large } else { Backlog::Some });
            }
        }
        Ok(Backlog::None)
    }

    fn tier_of(&self, run: &Run) -> u32 {
        let unit = self.shared.config.largest_segment_bytes() / LOG_BYTES_PER_POSTING;
        (run.postings() / unit).max(1).ilog(MERGED_RUNS as u64)
    }

    /// None if it must wait.
    fn begin_merge(&self, tier: u32, runs: &[Arc<Run>]) -> io::Result<Option<Merge>> {
        let history = self.history();
        // Slower look-ups are better than a log with no room.
        let bytes: u64 = runs.iter().map(|run| run.bytes()).sum();
        if history.disk.free_bytes()? < 2 * (bytes + self.shared.config.reserved_bytes()) {
            return Ok(None);
        }
        let mut inputs = Vec::new();
        for run in runs {
            let Some(input) = history.unless_damaged(run, run.seek(Posting::default())) else {
                return Ok(None);
            };
            inputs.push(input);
        }
        let mut rounds: RangeSet<_> = runs.iter().flat_map(|run| run.rounds()).collect();
        let first = self.expired_before().max(1);
        rounds.remove(0..first);
        let output = self.create_run(draft(tier), &rounds)?;
        Ok(Some(Merge { inputs, output, first }))
    }

    /// None once it is over.
    fn step(&self, Merge { mut inputs, mut output, first }: Merge) -> io::Result<Option<Merge>> {
        let history = self.history();
        // With the input's index in the lowest bits, so that the least is found with no branch.
        let head = |input: &Postings, index: usize| {
            input.current().map_or(u128::MAX, |it| it.rank() * MERGED_RUNS as u128 + index as u128)
        };
        let mut heads: [_; MERGED_RUNS] = std::array::from_fn(|index| head(&inputs[index], index));
        let mut merged = Vec::with_capacity(BATCH_POSTINGS);
        for _ in 0..STEP_POSTINGS / BATCH_POSTINGS {
            for _ in 0..BATCH_POSTINGS {
                let index = (least(heads) % MERGED_RUNS as u128) as usize;
                let input = &mut inputs[index];
                let Some(posting) = input.current() else { break };
                merged.push(posting);
                if let Err(error) = input.advance() {
                    return Ok(history.unless_damaged(input.run(), Err(error)));
                }
                heads[index] = head(input, index);
            }
            merged.retain(|posting| posting.place.round() >= first);
            output.extend(&merged)?;
            merged.clear();
            if least(heads) == u128::MAX {
                let runs: Vec<_> = inputs.iter().map(|input| input.run().clone()).collect();
                history.replace_runs(&runs, Some(output.finish(&*history.disk)?));
                return Ok(None);
            }
        }
        Ok(Some(Merge { inputs, output, first }))
    }

    /// Indexes one part that the index lacks. False if there is none at hand.
    fn index_part(&self) -> io::Result<bool> {
        let (history, mut postings) = (self.history(), Vec::new());
        let (holdings, index) = (history.holdings.lock(), history.index());
        let needless = with(history.indexed(), 0..holdings.expired_before());
        let lacking = holdings.held().iter().rev().find_map(|held| needless.gaps(held).last());
        drop(holdings);
        let part = lacking.as_ref().and_then(|lacking| history.part_of(lacking.end - 1));
        let Some(rounds) = lacking.zip(part).map(|(it, part)| intersection(&it, &part.rounds()))
        else {
            return Ok(false);
        };
        for number in rounds.clone() {
            let Some(round) = HistoryError::if_here(self.applied_round(number))? else {
                return Ok(false);
            };
            let ids: Vec<_> = round.transfers.iter().map(|it| it.transfer.id()).collect();
            post(index.secret(), &(&round).into(), &ids, &mut postings);
        }
        self.add_run("headwater-draft-index-again", rounds, postings).map(|()| true)
    }
}

fn least([a, b, c, d, e, f, g, h]: [u128; MERGED_RUNS]) -> u128 {
    let min = |x: u128, y: u128| std::hint::select_unpredictable(x < y, x, y);
    min(min(min(a, b), min(c, d)), min(min(e, f), min(g, h)))
}

fn draft(tier: u32) -> String {
    format!("draft-merge-{tier}")
}
