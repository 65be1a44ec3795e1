//! Checkpoint images: the whole state as a run of pieces, byte for byte the same at every member.
//!
//! The first piece is a version byte and a [`Summary`]. The next have the unpaid lists of withdrawals, the book's [`Item`]s, then
//! the accounts' records, and the last the offers.
//! An image has the version of its round, so that a member that
//! writes an old round's after an upgrade agrees with those that wrote it before.
//!
//! [`Item`]: crate::book::item::Item

mod money;

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::{Header, Manifest, decode, encode};
use parking_lot::Mutex;

pub use self::money::money_in_image;
use crate::State;
use crate::accounts::{FrozenRecords, RecordCount};
use crate::book::{Contents, FrozenBook, OfferCount};
use crate::funding::Funding;
use crate::room::{RecordsMade, WithdrawalLanes};
use crate::schedule::Schedule;

pub type Pieces<'a> = dyn Iterator<Item = io::Result<Vec<u8>>> + 'a;

/// What follows the common fields in version 3.
type Rest = (WithdrawalLanes, Contents, RecordsMade, RecordCount, OfferCount);

/// `Rest` differs between the versions.
#[derive(BorshSerialize, BorshDeserialize)]
struct Summary<Rest> {
    header: Header,
    funding: Funding,
    schedule: Schedule,
    rest: Rest,
}

/// A small state's three tables take this many steps to sort, and so little time that they go with
/// the first piece of items.
const UNCOUNTED_STEPS: usize = 6;

/// The state after the round in which a checkpoint fell due. Any thread can list it, once, while
/// rounds go on. A clone is the same image.
#[derive(Clone)]
pub struct Image {
    pub number: u64,
    /// Listing it takes so many calls of [`Self::step`].
    pub steps: usize,
    /// None once it is over. Until then, the memory of what is spent cannot be used again.
    listing: Arc<Mutex<Option<Listing>>>,
}

/// Two images of one round. Memory is held until each that is wanted is over.
pub(crate) struct Frozen {
    checkpoint: Image,
    parting: Image,
    is_parting_wanted: bool,
}

struct Listing {
    steps_left: usize,
    pieces: usize,
    /// The pieces that come before the book's.
    ready: VecDeque<Vec<u8>>,
    book: FrozenBook,
    records: FrozenRecords,
}

impl Image {
    /// Does a little of the work. The first steps only sort, and each later one adds a piece of at
    /// most 110 KiB. False if the image was over already: listed, dropped, or replaced by a later one.
    pub fn step(&self, pieces: &mut Vec<Vec<u8>>) -> bool {
        let mut guard = self.listing.lock();
        let Some(listing) = &mut *guard else { return false };
        let Listing { ready, book, records, .. } = listing;
        if listing.steps_left > listing.pieces {
            book.sort_some();
        } else {
            let piece = ready.pop_front().or_else(|| book.next_items());
            let piece = piece.or_else(|| records.next_piece()).or_else(|| book.next_offers());
            pieces.push(piece.expect("an image has as many pieces as it said"));
        }
        listing.steps_left -= 1;
        if listing.steps_left == 0 {
            *guard = None;
        }
        true
    }

    /// All the pieces that have not been listed yet.
    pub fn rest(&self) -> Vec<Vec<u8>> {
        let mut pieces = Vec::new();
        while self.step(&mut pieces) {}
        pieces
    }

    /// Ends it unlisted. Waits for a step that another thread is taking.
    pub fn abandon(&self) {
        *self.listing.lock() = None;
    }

    fn is_over(&self) -> bool {
        self.listing.try_lock().is_some_and(|listing| listing.is_none())
    }
}

pub fn damaged(why: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, format!("the checkpoint cannot be used: {why}"))
}

impl State {
    /// The image that has yet to be listed, or is being listed.
    pub fn image(&self) -> Option<&Image> {
        self.frozen.as_ref().map(|it| &it.checkpoint).filter(|image| !image.is_over())
    }

    /// An image that is no checkpoint, for the program that takes this one's place. It is of the
    /// present round, unless a checkpoint is being listed: only one round can be frozen at a time.
    /// The caller must list or abandon it.
    pub fn parting_image(&mut self) -> Option<Image> {
        self.thaw_if_listed();
        if self.frozen.is_none() && !self.header.is_v1() {
            self.freeze();
            self.image()?.abandon();
        }
        let frozen = self.frozen.as_mut()?;
        let was_wanted = std::mem::replace(&mut frozen.is_parting_wanted, true);
        (!was_wanted).then(|| frozen.parting.clone())
    }

    /// For a state from a parting image, in whose round a checkpoint may have fallen due.
    pub fn freeze_if_due(&mut self) {
        if self.pending_checkpoint() == Some(self.header.number) {
            self.freeze();
        }
    }

    pub(crate) fn thaw_if_listed(&mut self) {
        let is_parting = |it: &Frozen| it.is_parting_wanted && !it.parting.is_over();
        if self.image().is_none() && !self.frozen.as_ref().is_some_and(is_parting) {
            self.thaw();
        }
    }

    pub(crate) fn thaw(&mut self) {
        if let Some(Frozen { checkpoint, parting, .. }) = self.frozen.take() {
            checkpoint.abandon();
            parting.abandon();
            self.book.thaw();
        }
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
                let (contents, records, offers);
                (state.withdrawal_lanes, contents, state.records_made, records, offers) =
                    state.read_summary::<Rest>(summary)?;
                state.funding.load_lists(&mut pieces)?;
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
        state.accounts.write_root(&mut rebuilt, &state.steps);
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
        if self.header.edition() > self.manifest.edition() {
            // This may pass, so it must not count as damage.
            return Err(io::Error::new(
                io::ErrorKind::Interrupted,
                "its manifest is not known yet",
            ));
        }
        self.take_terms();
        self.book.expect_members(self.manifest.at(self.header.edition()));
        Ok(rest)
    }

    pub(crate) fn freeze(&mut self) {
        self.thaw();
        let (book, records) = (self.book.freeze(), self.accounts.freeze());
        let (contents, offers) = (book.contents, book.offer_count);
        let summary = Summary {
            header: self.header.clone(),
            funding: self.funding.clone(),
            schedule: self.schedule,
            rest: (self.withdrawal_lanes.clone(), contents),
        };
        let first_piece = Some(match self.header.version_number() {
            3 => encode(&(3u8, summary, self.records_made, records.count(), offers)),
            _ => encode(&(2u8, summary)),
        });
        let ready: VecDeque<_> =
            first_piece.into_iter().chain(self.funding.lists.pieces()).collect();
        let pieces = ready.len() + contents.pieces() + records.count().pieces() + offers.pieces();
        let steps = pieces + book.sorting_steps().saturating_sub(UNCOUNTED_STEPS);
        let [checkpoint, parting] = [book.anew(), book].map(|book| {
            let (ready, records) = (ready.clone(), records.clone());
            let listing = Listing { steps_left: steps, pieces, ready, book, records };
            let listing = Arc::new(Mutex::new(Some(listing)));
            Image { number: self.header.number, steps, listing }
        });
        self.frozen = Some(Frozen { checkpoint, parting, is_parting_wanted: false });
    }
}
