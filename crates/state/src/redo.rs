//! Runs a log's certified rounds again, as fast as a restart needs.
//!
//! Hashing is a third of a round's work, and its results are in the logged headers. So the roots are
//! taken from those, and all else in each header must come out the same. The two roots over the
//! state are checked once, after the last round. A transfer that was applied is not judged again, and
//! the book takes them in batches, most of whose work all threads share.

mod recalled;

use std::io;
use std::iter::Peekable;
use std::ops::Range;
use std::sync::Arc;

use headwater_format::{Hash, Header, Manifest, Round, RoundInputs};
use headwater_mutants::mutant;
use prefetch_index::prefetch_index;

use self::recalled::Prepared;
pub use self::recalled::{Logged, Recalled};
use crate::book::{Book, Listed};
use crate::moves::{Kind, Move, Moves, Span};
use crate::round::{Run, Spent};
use crate::shared::prefetch_all;
use crate::{State, recall_checks, threads_for};

/// A batch ends once it spends and makes so many entries. It and its rounds then take about 50 MB.
const BATCH_ENTRIES: usize = 200_000;
/// A round's seals and header take as much memory as so many.
const ROUND_ENTRIES: usize = 40;
/// With fewer, it gains nothing from other threads.
const MANY_ENTRIES: usize = 5_000;

/// The lists are requested so many items before they are needed, as other cores have written them.
const AHEAD: usize = 16;

/// Rounds whose moves lie in a row.
struct Series {
    rounds: Vec<Recalled>,
    moves: Arc<Moves>,
    transfers: Range<usize>,
}

#[derive(Default)]
struct Batch {
    series: Vec<Series>,
    entries: usize,
}

fn differs(logged: &Header) -> io::Error {
    io::Error::other(format!("round {} of the log does not replay", logged.number))
}

fn require_same(own: &Header, logged: &Header) -> io::Result<()> {
    if own == logged { Ok(()) } else { Err(differs(logged)) }
}

impl Series {
    /// None unless the next round has been read, and is all in its moves.
    fn take(rounds: &mut Peekable<impl Iterator<Item = io::Result<Recalled>>>) -> Option<Self> {
        let is_listed = |it: &Recalled| it.round().transfers.is_some();
        let mut taken = vec![rounds.next_if(|it| it.as_ref().is_ok_and(is_listed))?.ok()?];
        while let Some(Ok(next)) =
            rounds.next_if(|it| it.as_ref().is_ok_and(|it| it.follows(&taken[taken.len() - 1])))
        {
            taken.push(next);
        }
        let (first, last) = (taken[0].round(), taken[taken.len() - 1].round());
        let transfers = first.transfers.as_ref()?.start..last.transfers.as_ref()?.end;
        Some(Self { moves: first.moves.clone(), transfers, rounds: taken })
    }

    fn listed(&self) -> Listed<'_> {
        let Span { spent, made } = Span::of(&self.moves.transfers[self.transfers.clone()]);
        (&self.moves.spent[spent], &self.moves.made[made])
    }
}

impl Batch {
    /// False if it is full, or the next round can be in none.
    fn grow(&mut self, rounds: &mut Peekable<impl Iterator<Item = io::Result<Recalled>>>) -> bool {
        let next = (self.entries < BATCH_ENTRIES).then(|| Series::take(rounds));
        let Some(series) = next.flatten() else { return false };
        let (spent, made) = series.listed();
        self.entries += spent.len() + made.len() + series.rounds.len() * ROUND_ENTRIES;
        self.series.push(series);
        true
    }
}

impl State {
    /// The empty head, which may soon have about so many entries. That only makes it quicker.
    pub fn expecting(manifest: &Manifest, hash_seed: u64, entries: u64) -> Self {
        let book = Book::expecting(manifest.first(), hash_seed, entries);
        Self { book, ..Self::new(manifest, hash_seed) }
    }

    /// Runs the next round in full. After an error the state is of no use.
    pub fn run_again(&mut self, round: Recalled) -> io::Result<Round> {
        let Prepared { header, inputs, .. } = round.round();
        let (checked, RoundInputs { parcels, events, .. }) =
            (recall_checks(inputs), inputs.clone());
        let round = self.execute_again(parcels, events, &Vec::from_iter(&checked), header);
        require_same(&round.header, header).map(|()| round)
    }

    /// Runs the next rounds for their effect on the state alone. After an error that is of no use.
    pub fn redo(&mut self, rounds: impl Iterator<Item = io::Result<Recalled>>) -> io::Result<()> {
        let mut rounds = rounds.peekable();
        let mut next = Batch::default();
        loop {
            while next.grow(&mut rounds) {}
            if !next.series.is_empty() {
                // The threads that read have work only as rounds are taken from them.
                self.redo_batch(std::mem::take(&mut next), || _ = next.grow(&mut rounds))?;
            } else if let Some(round) = rounds.next() {
                self.run_again(round?)?;
            } else {
                break;
            }
        }
        self.book.end_batches();
        let mut own = self.header.clone();
        self.book.write_root(&mut own);
        self.accounts.write_root(&mut own, &self.steps);
        require_same(&own, &self.header)
    }

    fn redo_batch(&mut self, batch: Batch, mut read_on: impl FnMut()) -> io::Result<()> {
        let threads = threads_for(batch.entries >= MANY_ENTRIES);
        self.book.begin_batch(threads, &Vec::from_iter(batch.series.iter().map(Series::listed)));
        let (mut hash, mut inputs) = (self.header.hash(), 0);
        for series in batch.series {
            read_on();
            self.redo_series(&series, &mut inputs, &mut hash)?;
        }
        self.book.end_batch(threads);
        Ok(())
    }

    /// `passed` counts the batch's inputs so far, and `hash` is that of the state's header.
    fn redo_series(
        &mut self,
        series: &Series,
        passed: &mut usize,
        hash: &mut Hash,
    ) -> io::Result<()> {
        let (moves, mut spent) = (&*series.moves, Spent::default());
        for round in series.rounds.iter().map(Recalled::round) {
            let Prepared { header, inputs, digest, transfers, .. } = round;
            let previous = std::mem::replace(hash, round.hash);
            self.header.begin_round_after(previous, (inputs, *digest), header.version_number());
            let mut is_as_logged = true;
            self.advance(inputs, header.ledger_height, |state| {
                let mut applied = 0;
                for transfer in &moves.transfers[transfers.clone().unwrap_or_default()] {
                    prefetch_index(std::slice::from_ref(transfer), AHEAD);
                    let is_applied = state.redo_transfer(moves, transfer, *passed, &mut spent);
                    *passed += transfer.spent().len();
                    // The batch has gone by the log.
                    is_as_logged = is_applied != matches!(transfer.kind, Kind::Skipped(_))
                        || mutant("redo-any-verdict");
                    if !is_as_logged {
                        break;
                    }
                    applied += usize::from(is_applied);
                }
                applied
            });
            is_as_logged.then_some(()).ok_or_else(|| differs(header))?;
            self.header.take_roots_of(header);
            self.advance_checkpoints(inputs);
            require_same(&self.header, header)?;
        }
        Ok(())
    }

    /// False if it is skipped. Its inputs come after so many of the batch's.
    #[inline]
    fn redo_transfer(
        &mut self,
        moves: &Moves,
        transfer: &Move,
        passed: usize,
        spent: &mut Spent,
    ) -> bool {
        let (lane, inputs) = (transfer.lane.into(), transfer.spent());
        let is_skipped = matches!(transfer.kind, Kind::Skipped(_));
        let find = |(place, at)| self.book.find_input(place, &moves.spent[at..], is_skipped);
        if spent.begin((passed..).zip(inputs).map(find)).is_err() {
            return false;
        }
        let (place, mut run) = match transfer.kind {
            Kind::Applied(place) => (place, Run::Applying),
            Kind::Skipped(place) => (place, Run::Judging),
            Kind::Payment => {
                self.move_money(lane, transfer.made(), spent, |book, at, charge| {
                    // Only a new account's address is read.
                    if book.will_open_an_account(AHEAD) {
                        moves.made.get(at + AHEAD).inspect(|it| prefetch_all(*it));
                    }
                    book.add_entry(&moves.made[at].0, &moves.made[at].1.entry, charge)
                });
                return true;
            }
        };
        let one = &moves.others[place as usize];
        one.sound()
            .and_then(|sound| self.run_transfer(lane, one.id, &sound, spent, &mut run))
            .is_ok()
    }
}
