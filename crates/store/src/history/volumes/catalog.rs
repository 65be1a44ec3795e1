//! Which part has each of a volume's rounds.
//!
//! The names are kept in the volume's run, as postings with hashes that no key has. So they are
//! merged, checked and looked up like the index.

use std::{io, ops::Range, sync::Arc};

use headwater_format::{decode, encode};

use super::{Objects, Volume};
use crate::history::block::Place;
use crate::history::keys::{BALANCE_BITS, Posting};
use crate::history::part::{PartName, Table};
use crate::{Database, damaged, if_sound};

const FIRST_HASH: u64 = 2 << BALANCE_BITS;
const WORD_BYTES: usize = 4;
const WORDS: u64 = (size_of::<PartName>() / WORD_BYTES) as u64;

/// They say that `part` has the rounds up to `last`, from the entry before on.
pub fn postings(last: u64, part: PartName) -> Vec<Posting> {
    let posting = |(word, hash): (&[u8; WORD_BYTES], u64)| {
        let place = Place(Place::new(last, 0).0 + u64::from(u32::from_le_bytes(*word)));
        Posting { hash, place }
    };
    encode(&part).as_chunks().0.iter().zip(FIRST_HASH + last * WORDS..).map(posting).collect()
}

impl Database {
    /// Oldest first.
    pub(super) fn catalogued(
        &self,
        volume: &Arc<Volume>,
        rounds: Range<u64>,
        objects: &Arc<dyn Objects>,
    ) -> io::Result<Vec<PartName>> {
        let read = || {
            let first = Posting { hash: FIRST_HASH + rounds.start * WORDS, place: Place(0) };
            let mut postings = self.history().open_volume(volume, objects).seek(first)?;
            let (mut parts, mut bytes) = (Vec::new(), Vec::new());
            while let Some(Posting { hash, place }) = postings.current() {
                let last = (hash - FIRST_HASH) / WORDS;
                bytes.extend(((place.0 - Place::new(last, 0).0) as u32).to_le_bytes());
                if bytes.len() == size_of::<PartName>() {
                    parts.push(decode(&std::mem::take(&mut bytes)).map_err(io::Error::other)?);
                    if last + 1 >= rounds.end {
                        break;
                    }
                }
                postings.advance()?;
            }
            Ok(parts)
        };
        self.history().or_give_up(volume, read())
    }

    /// Those that only volumes know of, and that start at one of these rounds. It blocks.
    pub fn shelved_parts(
        &self,
        rounds: Range<u64>,
        objects: &Arc<dyn Objects>,
    ) -> io::Result<Vec<PartName>> {
        let mut parts = Vec::new();
        for volume in self.history().volumes.all() {
            if volume.rounds().start < rounds.end && rounds.start < volume.rounds().end {
                parts.extend(self.catalogued(&volume, rounds.clone(), objects)?);
            }
        }
        let holdings = self.history().holdings.lock();
        parts
            .retain(|it| rounds.contains(&it.rounds().start) && holdings.is_on_shelf(&it.rounds()));
        Ok(parts)
    }

    /// Makes a catalogued part one like any other stored part, for a while. If the store has lost it,
    /// its rounds become a hole.
    pub(super) fn borrow(&self, part: PartName, objects: &dyn Objects) -> io::Result<()> {
        let get = |at, length| {
            let found = objects.get_part(part, at..at + length as u64)?;
            found.filter(|it| it.len() == length).ok_or_else(|| damaged("it is gone"))
        };
        let fetch = || if_sound(Table::fetch(part, get));
        let table = fetch().transpose().or_else(|| fetch().transpose()).transpose()?;
        match table {
            Some(table) => self.history().borrow(part, table),
            None => _ = self.on_examined(part, &[])?,
        }
        Ok(())
    }
}
