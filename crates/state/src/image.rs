//! Checkpoint images: the whole state as a run of pieces, byte for byte the same at every member.
//!
//! The first piece is a version byte and a [`Summary`]. Each later one is a chunk of records.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::{Header, Manifest, decode, encode};

use crate::State;
use crate::book::BookShape;
use crate::funding::Funding;
use crate::round::Schedule;

const IMAGE_VERSION: u8 = 1;

pub type Pieces<'a> = dyn Iterator<Item = io::Result<Vec<u8>>> + 'a;

#[derive(BorshSerialize, BorshDeserialize)]
struct Summary {
    header: Header,
    funding: Funding,
    schedule: Schedule,
    book: BookShape,
}

pub struct Frozen {
    number: u64,
    first_piece: Option<Vec<u8>>,
}

pub fn damaged(why: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, format!("the checkpoint cannot be used: {why}"))
}

impl State {
    /// The round whose image [`Self::next_piece`] is giving out.
    pub fn frozen(&self) -> Option<u64> {
        self.frozen.as_ref().map(|frozen| frozen.number)
    }

    /// The next piece of the frozen image, of at most 160 KiB. Rounds may run between calls. After
    /// the last piece this gives None, and thaws.
    pub fn next_piece(&mut self) -> Option<Vec<u8>> {
        let piece = self.frozen.as_mut()?.first_piece.take().or_else(|| self.book.next_piece());
        if piece.is_none() {
            self.thaw();
        }
        piece
    }

    /// Drops the frozen image. Until then, each record that changes is also kept as it was.
    pub fn thaw(&mut self) {
        self.frozen = None;
        self.book.thaw();
    }

    /// The state that an image holds, with nothing frozen.
    ///
    /// The caller must check the pieces against a checksum or a certified digest. The checks here
    /// catch a mix-up, and do not prove that every record is right.
    pub fn restore(
        manifest: &Manifest,
        hash_seed: u64,
        mut pieces: impl Iterator<Item = io::Result<Vec<u8>>>,
    ) -> io::Result<Self> {
        let first = pieces.next().ok_or_else(|| damaged("it is empty"))??;
        let [IMAGE_VERSION, summary @ ..] = &first[..] else {
            return Err(damaged("it is from another version of Headwater"));
        };
        let Summary { header, funding, schedule, book } =
            decode(summary).map_err(|_| damaged("its first piece is malformed"))?;
        let mut state = Self::new(manifest, hash_seed);
        if header.head != state.header.head {
            return Err(damaged("it is for another head"));
        }
        state.book.load(book, &header, &mut pieces)?;
        if pieces.next().transpose()?.is_some() {
            return Err(damaged("it has too many pieces"));
        }
        Ok(Self { header, funding, schedule, ..state })
    }

    pub(crate) fn freeze(&mut self) {
        let summary = Summary {
            header: self.header.clone(),
            funding: self.funding.clone(),
            schedule: self.schedule,
            book: self.book.freeze(),
        };
        let first_piece = Some(encode(&(IMAGE_VERSION, summary)));
        self.frozen = Some(Frozen { number: self.header.number, first_piece });
    }
}
