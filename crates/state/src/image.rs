//! Checkpoint images: the whole state as a run of pieces, byte for byte the same at every member.
//!
//! The first piece is a version byte and a [`Summary`]. The next list the book's [`Item`]s, then
//! the accounts' records, and the last the offers.
//! An image has the version of its round, so that a member that
//! writes an old round's after an upgrade agrees with those that wrote it before.
//!
//! [`Item`]: crate::book::item::Item

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::{Header, Manifest, decode, encode};

use crate::State;
use crate::accounts::RecordCount;
use crate::book::{Contents, OfferCount};
use crate::funding::Funding;
use crate::schedule::Schedule;

pub type Pieces<'a> = dyn Iterator<Item = io::Result<Vec<u8>>> + 'a;

/// `Rest` differs between the versions.
#[derive(BorshSerialize, BorshDeserialize)]
struct Summary<Rest> {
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
        let first = self.frozen.as_mut()?.first_piece.take();
        let piece = first.or_else(|| self.book.next_piece()).or_else(|| self.accounts.next_piece());
        let piece = piece.or_else(|| self.book.next_offers());
        if piece.is_none() {
            self.thaw();
        }
        piece
    }

    /// Drops the frozen image. Until then, what is spent is kept until its piece is given out.
    pub fn thaw(&mut self) {
        self.frozen = None;
        self.book.thaw();
        self.accounts.thaw();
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
            [2, summary @ ..] => {
                let (withdrawal_lanes, contents) = state.read_summary(summary)?;
                state.withdrawal_lanes = withdrawal_lanes;
                state.book.load(contents, &mut pieces)?;
            }
            [3, summary @ ..] => {
                let (contents, records, offers): (Contents, RecordCount, OfferCount);
                (state.withdrawal_lanes, contents, state.records_made, records, offers) =
                    state.read_summary(summary)?;
                state.book.load(contents, &mut pieces)?;
                state.accounts.load(records, &mut pieces)?;
                state.book.load_offers(offers, &mut pieces)?;
            }
            _ => return Err(damaged("it is from another version of Headwater")),
        }
        if pieces.next().transpose()?.is_some() {
            return Err(damaged("it has too many pieces"));
        }
        state.book.finish_loading(&state.header)?;
        let mut rebuilt = state.header.clone();
        state.accounts.close_round(&mut rebuilt);
        if rebuilt != state.header {
            return Err(damaged("its records are not those of its header"));
        }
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
        let ((contents, offers), records) = (self.book.freeze(), self.accounts.freeze());
        let summary = Summary {
            header: self.header.clone(),
            funding: self.funding.clone(),
            schedule: self.schedule,
            rest: (self.withdrawal_lanes.clone(), contents),
        };
        let first_piece = Some(match self.header.version_number() {
            3 => encode(&(3u8, summary, self.records_made, records, offers)),
            _ => encode(&(2u8, summary)),
        });
        let pieces = 1 + contents.pieces() + records.pieces() + offers.pieces();
        self.frozen = Some(Frozen { number: self.header.number, first_piece, pieces });
    }
}
