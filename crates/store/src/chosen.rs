//! A round's inputs, logged before they are checked and run, so that the disk works meanwhile.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::{Hash, HeadEvent, Parcel, Round, encoded_len};

/// All that decides a round's header. It therefore backs a signature as the round itself would.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Chosen {
    /// The hash of the header before, whose round comes earlier in the log.
    pub previous: Hash,
    /// Their chunks may not be those that were sealed. Such a round never runs.
    pub parcels: Vec<Parcel>,
    pub events: Vec<HeadEvent>,
}

impl Chosen {
    /// Where its record has the parcels: after the record's kind, and `previous`.
    pub(crate) const PARCELS_AT: usize = 1 + size_of::<Hash>();

    /// Where the record of `round` has them.
    pub(crate) fn parcels_in(Round { header, inputs, .. }: &Round) -> Range<usize> {
        let start = encoded_len(&(0u8, header, inputs.number));
        start..start + encoded_len(&inputs.parcels)
    }

    pub fn leads_to(&self, Round { header, inputs, .. }: &Round) -> bool {
        (self.previous, &self.parcels, &self.events)
            == (header.previous, &inputs.parcels, &inputs.events)
    }
}
