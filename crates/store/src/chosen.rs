//! A round's inputs, logged before they are checked and run, so that the disk works meanwhile.

use std::io;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::{Hash, HeadEvent, Header, Parcel, Round, RoundInputs, encoded_len};

use crate::lean_round;

/// All that decides a round's header. It therefore backs a signature as the round itself would.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Chosen {
    /// The hash of the header before, whose round comes earlier in the log.
    pub previous: Hash,
    /// Their chunks may not be those that were sealed. Such a round never runs.
    pub parcels: Vec<Parcel>,
    pub events: Vec<HeadEvent>,
}

/// All that a round has besides what was chosen for it.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Verdicts {
    pub header: Header,
    forged: Vec<u32>,
    results: Vec<u8>,
}

impl Verdicts {
    pub fn of(round: &Round) -> Self {
        let mut results = Vec::new();
        lean_round::write_results(round, &mut results).expect("writing to a Vec cannot fail");
        Self { header: round.header.clone(), forged: round.inputs.forged.clone(), results }
    }

    pub fn into_round(self, chosen: &Chosen) -> io::Result<Round> {
        let Self { header, forged, results } = self;
        if header.previous != chosen.previous {
            return Err(io::ErrorKind::InvalidData.into());
        }
        let Chosen { parcels, events, .. } = chosen.clone();
        let inputs = RoundInputs { number: header.number, parcels, events, forged };
        let results = lean_round::read_results(&inputs, &mut &results[..])?;
        Ok(Round { header, inputs, results })
    }
}

impl Chosen {
    /// Where its record has the parcels: after the record's kind, and `previous`.
    pub(crate) const PARCELS_AT: usize = 1 + size_of::<Hash>();

    /// Where the record of `round` has them.
    pub(crate) fn parcels_in(Round { header, inputs, .. }: &Round) -> Range<usize> {
        let start = encoded_len(&(0u8, header, inputs.number));
        start..start + encoded_len(&inputs.parcels)
    }

    pub fn number(&self) -> u64 {
        self.parcels.first().map_or(0, |parcel| parcel.seal.round)
    }

    /// Whether it can give no other header than that round's. Their seals' signatures may differ.
    pub fn decides(&self, Round { header, inputs, .. }: &Round) -> bool {
        (self.previous, &self.events) == (header.previous, &inputs.events)
            && self.parcels.iter().map(|it| &it.seal).eq(inputs.parcels.iter().map(|it| &it.seal))
    }

    pub fn leads_to(&self, Round { header, inputs, .. }: &Round) -> bool {
        (self.previous, &self.parcels, &self.events)
            == (header.previous, &inputs.parcels, &inputs.events)
    }
}
