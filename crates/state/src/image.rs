//! Checkpoint images: the whole state as a run of pieces, byte for byte the same at every member.
//!
//! The first piece is a version byte and a [`Summary`]. The rest list the book's [`Item`]s.
//!
//! [`Item`]: crate::book::item::Item

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::{Header, Manifest, decode, encode};

use crate::State;
use crate::book::Contents;
use crate::funding::Funding;
use crate::room::WithdrawalLanes;
use crate::schedule::Schedule;

const IMAGE_VERSION: u8 = 2;

pub type Pieces<'a> = dyn Iterator<Item = io::Result<Vec<u8>>> + 'a;

/// `Rest` differs between the versions.
#[derive(BorshSerialize, BorshDeserialize)]
struct Summary<Rest = (WithdrawalLanes, Contents)> {
    header: Header,
    funding: Funding,
    schedule: Schedule,
    rest: Rest,
}

pub struct Frozen {
    number: u64,
    first_piece: Option<Vec<u8>>,
    pieces: usize,
}

pub fn damaged(why: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, format!("the checkpoint cannot be used: {why}"))
}

impl State {
    /// The round whose image [`Self::next_piece`] is giving out.
    pub fn frozen(&self) -> Option<u64> {
        self.frozen.as_ref().map(|frozen| frozen.number)
    }

    /// How many pieces that image has in all.
    pub fn frozen_pieces(&self) -> usize {
        self.frozen.as_ref().map_or(0, |frozen| frozen.pieces)
    }

    /// The next piece of the frozen image, of at most 110 KiB. Rounds may run between calls. After
    /// the last piece this gives None, and thaws.
    pub fn next_piece(&mut self) -> Option<Vec<u8>> {
        let piece = self.frozen.as_mut()?.first_piece.take().or_else(|| self.book.next_piece());
        if piece.is_none() {
            self.thaw();
        }
        piece
    }

    /// Drops the frozen image. Until then, what is spent is kept until its piece is given out.
    pub fn thaw(&mut self) {
        self.frozen = None;
        self.book.thaw();
    }

    /// The state that an image holds, with nothing frozen.
    ///
    /// The caller must check the pieces against a checksum or a certified digest. The checks here
    /// catch a mix-up, and do not prove that every item is right.
    pub fn restore(
        manifest: &Manifest,
        hash_seed: u64,
        mut pieces: impl Iterator<Item = io::Result<Vec<u8>>>,
    ) -> io::Result<Self> {
        let first = pieces.next().ok_or_else(|| damaged("it is empty"))??;
        let mut state = Self::new(manifest, hash_seed);
        match &first[..] {
            [1, summary @ ..] => {
                let shape = state.read_summary(summary)?;
                state.book.load_version_1(shape, &mut pieces)?;
            }
            [IMAGE_VERSION, summary @ ..] => {
                let (withdrawal_lanes, contents) = state.read_summary(summary)?;
                state.withdrawal_lanes = withdrawal_lanes;
                state.book.load(contents, &mut pieces)?;
            }
            _ => return Err(damaged("it is from another version of Headwater")),
        }
        if pieces.next().transpose()?.is_some() {
            return Err(damaged("it has too many pieces"));
        }
        state.book.finish_loading(&state.header)?;
        Ok(state)
    }

    fn read_summary<Rest: BorshDeserialize>(&mut self, bytes: &[u8]) -> io::Result<Rest> {
        let Summary { header, funding, schedule, rest } =
            decode(bytes).map_err(|_| damaged("its first piece is malformed"))?;
        if header.head != self.header.head {
            return Err(damaged("it is for another head"));
        }
        (self.header, self.funding, self.schedule) = (header, funding, schedule);
        Ok(rest)
    }

    pub(crate) fn freeze(&mut self) {
        let contents = self.book.freeze();
        let summary = Summary {
            header: self.header.clone(),
            funding: self.funding.clone(),
            schedule: self.schedule,
            rest: (self.withdrawal_lanes.clone(), contents),
        };
        let (first_piece, pieces) =
            (Some(encode(&(IMAGE_VERSION, summary))), 1 + contents.pieces());
        self.frozen = Some(Frozen { number: self.header.number, first_piece, pieces });
    }
}
