//! How a checkpoint is laid out in an object store: an object for each piece, and then their list.

use std::fmt;

use headwater_format::{Hash, decode, encode};

use crate::checkpoint_digest;
use crate::history::ROUND_LIMIT;

/// Beside a member's parts.
pub const CHECKPOINTS_FOLDER: &str = "checkpoints";

/// The name of one object of checkpoint `number`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct CheckpointObject {
    pub number: u64,
    /// None for the list of the pieces' hashes, which is written last.
    pub piece: Option<usize>,
}

impl CheckpointObject {
    pub fn parse(name: &str) -> Option<Self> {
        let (number, rest) = name.split_once('.')?;
        let piece = rest.strip_prefix("piece-").and_then(|index| index.parse().ok());
        let number = number.parse().ok().filter(|it| *it < ROUND_LIMIT)?;
        Some(Self { number, piece }).filter(|it| it.to_string() == name)
    }
}

impl fmt::Display for CheckpointObject {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self.piece {
            Some(index) => write!(formatter, "{:012}.piece-{index:06}", self.number),
            None => write!(formatter, "{:012}.list", self.number),
        }
    }
}

pub fn encode_piece_list(hashes: &[Hash]) -> Vec<u8> {
    encode(&(hashes, checkpoint_digest(hashes)))
}

/// None if it is damaged.
pub fn decode_piece_list(bytes: &[u8]) -> Option<Vec<Hash>> {
    let (hashes, digest): (Vec<Hash>, Hash) = decode(bytes).ok()?;
    (checkpoint_digest(&hashes) == digest).then_some(hashes)
}
