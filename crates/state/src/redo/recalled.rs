//! A logged round, with all the work on it that needs no state.

use std::ops::Range;
use std::sync::Arc;

use headwater_format::{Chunk, EventKind, Hash, Header, Parcel, RoundInputs};
use headwater_mutants::mutant;

use crate::moves::Moves;

/// A round as a log has it.
pub struct Logged {
    pub header: Header,
    pub inputs: RoundInputs,
    /// The rising positions of the transfers that it did not apply. Unless they are as many as its
    /// header says, it is run in full.
    pub skipped: Vec<u32>,
}

/// The rounds that were recalled together are freed with the last of them.
#[derive(Clone)]
pub struct Recalled {
    rounds: Arc<[Prepared]>,
    place: usize,
}

pub(super) struct Prepared {
    pub header: Header,
    pub hash: Hash,
    pub inputs: RoundInputs,
    pub digest: Hash,
    pub moves: Arc<Moves>,
    /// Its own among the moves. None if it must be run in full.
    pub transfers: Option<Range<usize>>,
}

impl Logged {
    pub(crate) fn transfer_count(&self) -> usize {
        self.inputs.chunks().map(Chunk::count).sum()
    }

    /// Whether it is known which of its transfers were applied, and only those make or spend entries.
    /// Rounds of earlier versions also read some bytes otherwise.
    fn is_all_in_moves(&self) -> bool {
        let Self { header, inputs, skipped } = self;
        let is_deposit = |kind: &EventKind| matches!(kind, EventKind::Absorbed { .. });
        header.version_number() >= 3
            && header.transfer_count as usize + skipped.len() == self.transfer_count()
            && (!inputs.events.iter().any(|it| is_deposit(&it.kind))
                || mutant("redo-deposits-as-moves"))
            && (!inputs.parcels.is_empty() || mutant("redo-a-stay-as-moves"))
    }
}

impl Recalled {
    /// Checks no signature; see [`crate::recall_checks`].
    pub fn new(header: Header, inputs: RoundInputs) -> Self {
        Self::all(vec![Logged { header, inputs, skipped: Vec::new() }]).remove(0)
    }

    /// The same for rounds in a row, which are quicker together.
    pub fn all(rounds: Vec<Logged>) -> Vec<Self> {
        let listed = Vec::from_iter(rounds.iter().filter(|it| it.is_all_in_moves()));
        let (moves, mut end) = (Arc::new(Moves::of(&listed)), 0);
        let prepare = |round: Logged| {
            let transfers = round.is_all_in_moves().then(|| end..end + round.transfer_count());
            end = transfers.as_ref().map_or(end, |it| it.end);
            let Logged { header, inputs, .. } = round;
            // Nothing else in a replay would notice a changed transfer.
            let is_sealed =
                inputs.parcels.iter().all(Parcel::matches_seal) || mutant("redo-any-bytes");
            let digest = if is_sealed { inputs.digest() } else { Hash::default() };
            Prepared {
                hash: header.hash(),
                header,
                inputs,
                digest,
                moves: moves.clone(),
                transfers,
            }
        };
        let rounds: Arc<[_]> = rounds.into_iter().map(prepare).collect();
        (0..rounds.len()).map(|place| Self { rounds: rounds.clone(), place }).collect()
    }

    pub fn number(&self) -> u64 {
        self.round().header.number
    }

    pub(super) fn round(&self) -> &Prepared {
        &self.rounds[self.place]
    }

    /// Whether its moves come right after those of `before`, in the same lists.
    pub(super) fn follows(&self, before: &Self) -> bool {
        Arc::ptr_eq(&self.rounds, &before.rounds)
            && self.place == before.place + 1
            && self.round().transfers.is_some()
    }
}
