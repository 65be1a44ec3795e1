//! Replays a journal in which the ledger of 0.10.0 forgot a payment and left no record.
//!
//! When a rollback took a queued payment's input away, that ledger judged it by the former tags of
//! its offer, which no journal has. The hashes of the next blocks show which ones it forgot.

use std::collections::VecDeque;

use anyhow::Result;
use headwater_format::TransferId;

use crate::record::{OtherBlock, Record, Replayed};

/// Each replays a few blocks. That many cover any choice among 12 payments, and any one of thousands.
const MAX_GUESSES: usize = 4_096;

/// A payment, and the place among the doubted records of the rollback that stranded it.
type Stranded = (usize, TransferId);

#[derive(Default)]
pub(crate) struct Forgotten(Option<Doubt>);

struct Doubt {
    before: Replayed,
    /// From the first rollback that stranded a payment.
    records: Vec<Record>,
    stranded: Vec<Stranded>,
    has_guessed: bool,
}

impl Forgotten {
    /// Whether a later block may yet show the replay to have gone wrong.
    pub fn is_in_doubt(&self) -> bool {
        self.0.is_some()
    }

    pub fn apply(&mut self, replayed: &mut Replayed, record: Record) -> Result<()> {
        let is_rollback = matches!(record, Record::RolledBack(_));
        let queued = if is_rollback { replayed.ledger.queued_payments() } else { Vec::new() };
        if self.0.is_none() && queued.is_empty() {
            return replayed.apply(record);
        }
        let doubt = self.0.get_or_insert_with(|| Doubt {
            before: replayed.clone(),
            records: Vec::new(),
            stranded: Vec::new(),
            has_guessed: false,
        });
        let (place, is_block) = (doubt.records.len(), matches!(record, Record::Mined { .. }));
        doubt.records.push(record.clone());
        match replayed.apply(record) {
            Err(error) if error.is::<OtherBlock>() => {
                *replayed = doubt.guess().ok_or(error)?;
                doubt.has_guessed = true;
            }
            outcome => outcome?,
        }
        let stranded = replayed.ledger.orphans().filter(|id| queued.contains(id));
        doubt.stranded.extend(stranded.map(|id| (place, id)));
        // A payment that has come back may have displaced any other bid.
        let is_idle = replayed.ledger.queued() == 0 && replayed.ledger.orphans().next().is_none();
        if doubt.stranded.is_empty() || (is_block && (is_idle || doubt.is_over(replayed))) {
            self.0 = None;
        }
        Ok(())
    }
}

impl Doubt {
    fn is_over(&self, Replayed { ledger, .. }: &Replayed) -> bool {
        let mut waiting = ledger.queued_payments().into_iter().chain(ledger.orphans());
        !self.has_guessed && !waiting.any(|id| self.stranded.iter().any(|it| it.1 == id))
    }

    /// Tries the fewest forgotten payments first, and all of them last.
    fn guess(&self) -> Option<Replayed> {
        let (all, mut guesses) = (&self.stranded, VecDeque::from([(0, Vec::new())]));
        for _ in 0..MAX_GUESSES {
            let Some((next, guess)) = guesses.pop_front() else { break };
            if let Some(replayed) = self.without(&guess) {
                return Some(replayed);
            }
            let longer = (next..all.len()).map(|at| (at + 1, [&guess[..], &[all[at]]].concat()));
            guesses.extend(longer.take(MAX_GUESSES - guesses.len()));
        }
        self.without(all)
    }

    /// None unless every block comes out as it was recorded.
    fn without(&self, forgotten: &[Stranded]) -> Option<Replayed> {
        let mut replayed = self.before.clone();
        for (place, record) in self.records.iter().enumerate() {
            forgotten.iter().filter(|it| it.0 == place).for_each(|it| replayed.ledger.forget(it.1));
            replayed.apply(record.clone()).ok()?;
        }
        Some(replayed)
    }
}
