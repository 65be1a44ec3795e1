use borsh::{BorshDeserialize, BorshSerialize};

/// The end of a log. A later one has all that was ever committed of an earlier one.
#[derive(
    Debug,
    Clone,
    Copy,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
)]
pub struct Position {
    pub term: u64,
    pub index: u64,
}
