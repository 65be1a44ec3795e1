//! Runs a log's certified rounds again, as fast as a restart needs.
//!
//! Hashing is a third of a round's work, and its results are in the logged headers. So the roots are
//! taken from those, and all else in each header must come out the same. The two roots over the
//! state are checked once, after the last round. A round that skipped nothing is not judged again.

use std::io;

use headwater_format::{Hash, Header, Parcel, Round, RoundInputs};
use headwater_mutants::mutant;

use crate::round::Run;
use crate::{Checked, State, recall_checks};

/// A logged round, with all the work on it that needs no state.
pub struct Recalled {
    header: Header,
    hash: Hash,
    inputs: RoundInputs,
    digest: Hash,
    checked: Vec<Checked>,
}

impl Recalled {
    /// Checks no signature; see [`recall_checks`].
    pub fn new(header: Header, inputs: RoundInputs) -> Self {
        let (hash, checked) = (header.hash(), recall_checks(&inputs));
        // Nothing else in a replay would notice a changed transfer.
        let is_sealed = inputs.parcels.iter().all(Parcel::matches_seal) || mutant("redo-any-bytes");
        let digest = if is_sealed { inputs.digest() } else { Hash::default() };
        Self { header, hash, inputs, digest, checked }
    }
}

fn require_same(own: &Header, logged: &Header) -> io::Result<()> {
    let differs = || format!("round {} of the log does not replay", logged.number);
    if own == logged { Ok(()) } else { Err(io::Error::other(differs())) }
}

impl State {
    /// Runs the next round in full. After an error the state is of no use.
    pub fn run_again(&mut self, round: Recalled) -> io::Result<Round> {
        let Recalled { header, inputs, checked, .. } = round;
        let checked: Vec<_> = checked.iter().collect();
        let round = self.execute_again(inputs.parcels, inputs.events, &checked, &header);
        require_same(&round.header, &header).map(|()| round)
    }

    /// Runs the next rounds for their effect on the state alone. After an error that is of no use.
    pub fn redo(&mut self, rounds: impl Iterator<Item = io::Result<Recalled>>) -> io::Result<()> {
        let mut hash = self.header.hash();
        for round in rounds {
            let round = round?;
            let previous = std::mem::replace(&mut hash, round.hash);
            let Recalled { header, inputs, digest, checked, .. } = &round;
            // Only the first start after an upgrade has such rounds, which read some bytes otherwise.
            if header.version_number() < 3 {
                self.run_again(round)?;
                continue;
            }
            self.header.begin_round_after(previous, (inputs, *digest), header.version_number());
            let checked: Vec<_> = checked.iter().collect();
            let is_whole = header.transfer_count as usize == checked.len();
            let run = if is_whole { Run::AllApplied } else { Run::Judging };
            self.advance(inputs, &checked, header.ledger_height, run);
            self.header.take_roots_of(header);
            self.advance_checkpoints(inputs);
            require_same(&self.header, header)?;
        }
        let mut own = self.header.clone();
        self.book.write_root(&mut own);
        self.accounts.write_root(&mut own);
        require_same(&own, &self.header)
    }
}
