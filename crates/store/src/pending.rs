//! The chunks that the log has as `pending`.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::{Chunk, Hash};

/// Oldest first, and stored as a list. Votes wait while one is ended, so that searches nothing.
#[derive(Debug, Clone, Default)]
pub struct PendingChunks {
    /// By a number that rises.
    chunks: BTreeMap<u64, Chunk>,
    by_hash: BTreeSet<(Hash, u64)>,
}

impl PendingChunks {
    pub fn iter(&self) -> impl Iterator<Item = &Chunk> {
        self.chunks.values()
    }

    pub fn to_vec(&self) -> Vec<Chunk> {
        self.iter().cloned().collect()
    }

    pub fn is_empty(&self) -> bool {
        self.chunks.is_empty()
    }

    pub fn clear(&mut self) {
        *self = Self::default();
    }

    pub(crate) fn has(&self, hash: Hash) -> bool {
        self.oldest_with(hash).is_some()
    }

    /// Drops the oldest with this hash, if there is any.
    pub(crate) fn end(&mut self, hash: Hash) {
        if let Some(number) = self.oldest_with(hash) {
            self.by_hash.remove(&(hash, number));
            self.chunks.remove(&number);
        }
    }

    fn oldest_with(&self, hash: Hash) -> Option<u64> {
        self.by_hash.range((hash, 0)..=(hash, u64::MAX)).next().map(|it| it.1)
    }
}

impl Extend<Chunk> for PendingChunks {
    fn extend<T: IntoIterator<Item = Chunk>>(&mut self, chunks: T) {
        for chunk in chunks {
            let number = self.chunks.last_key_value().map_or(0, |(last, _)| last + 1);
            self.by_hash.insert((chunk.hash(), number));
            self.chunks.insert(number, chunk);
        }
    }
}

impl From<Vec<Chunk>> for PendingChunks {
    fn from(chunks: Vec<Chunk>) -> Self {
        let mut all = Self::default();
        all.extend(chunks);
        all
    }
}

impl PartialEq for PendingChunks {
    fn eq(&self, other: &Self) -> bool {
        self.iter().eq(other.iter())
    }
}

impl Eq for PendingChunks {}

impl BorshSerialize for PendingChunks {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        Vec::from_iter(self.iter()).serialize(writer)
    }
}

impl BorshDeserialize for PendingChunks {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Vec::deserialize_reader(reader).map(Self::from)
    }
}

#[cfg(test)]
mod tests {
    use headwater_format::{decode, encode};

    use super::*;
    use crate::{Record, Summary};

    fn chunk(number: u32) -> Chunk {
        Chunk::pack([&number.to_le_bytes()[..]]).remove(0)
    }

    #[test]
    fn the_oldest_of_equal_chunks_ends_and_the_rest_are_stored_as_a_list() {
        let mut pending = PendingChunks::from([1, 2, 1].map(chunk).to_vec());
        pending.end(chunk(1).hash());
        let stored = encode(&[2, 1].map(chunk).to_vec());
        assert_eq!(encode(&pending), stored);
        assert_eq!(decode::<PendingChunks>(&stored).unwrap(), pending);
    }

    /// A search for each would hash 45 billion chunks, and never get within the limit for a test.
    #[test]
    fn a_large_backlog_ends_in_any_order() {
        let (chunks, mut facts) = (Vec::from_iter((0..300_000).map(chunk)), Summary::default());
        facts.apply(&Record::Pending { replaces: false, chunks: chunks.clone() });
        chunks[1..].iter().rev().for_each(|it| facts.apply(&Record::Ended(vec![it.hash()])));
        assert_eq!(facts.pending.to_vec(), chunks[..1]);
    }
}
