//! The newest rounds that have passed their checks. Answers and all accounts' feeds share them.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::{Arc, Mutex};

use headwater_format::{AppliedRound, TransferId};

/// Some 30 MB, and over a second of a wallet at its fastest.
const MAX_SIZE: usize = 250_000;

pub struct Round {
    pub applied: AppliedRound,
    pub ids: Vec<TransferId>,
}

impl Round {
    fn size(&self) -> usize {
        let bodies = self.applied.transfers.iter().map(|it| &it.transfer.body);
        4 + bodies.map(|body| 2 + body.inputs.len() + body.outputs.len()).sum::<usize>()
    }
}

#[derive(Default)]
pub struct Recent(Mutex<Kept>);

#[derive(Default)]
struct Kept {
    rounds: BTreeMap<u64, Arc<Round>>,
    size: usize,
}

impl Recent {
    /// From the first of `wanted`, up to one that is not here.
    pub fn run(&self, wanted: RangeInclusive<u64>) -> Vec<Arc<Round>> {
        let kept = self.0.lock().expect("nothing panics under the lock");
        wanted.map_while(|number| kept.rounds.get(&number).cloned()).collect()
    }

    pub fn keep(&self, rounds: &[Arc<Round>]) {
        let mut kept = self.0.lock().expect("nothing panics under the lock");
        for round in rounds {
            if kept.rounds.insert(round.applied.header.number, round.clone()).is_none() {
                kept.size += round.size();
            }
        }
        while kept.size > MAX_SIZE
            && let Some((_, oldest)) = kept.rounds.pop_first()
        {
            kept.size -= oldest.size();
        }
    }
}
