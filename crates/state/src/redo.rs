//! Runs a log's certified rounds again, as fast as a restart needs.
//!
//! Hashing is a third of a round's work, and its results are in the logged headers. So the roots are
//! taken from those, and all else in each header must come out the same. The two roots over the
//! state are checked once, after the last round. A transfer that was applied is not judged again, and
//! a [`Finder`] keeps the entries' index meanwhile.

mod recalled;

use std::collections::VecDeque;
use std::io;
use std::iter::Peekable;
use std::ops::Range;
use std::sync::Arc;

use headwater_format::{Hash, Header, Manifest, Round, RoundInputs};
use headwater_mutants::mutant;
use parking_lot::Mutex;

use self::recalled::Prepared;
pub use self::recalled::{Logged, Recalled};
use crate::book::{Book, Finder, Found, Lookahead};
use crate::moves::{Kind, Move, Moves, Span};
use crate::round::{Run, Spent};
use crate::{State, map_in_order, recall_checks};

/// With fewer in their lists, rounds gain nothing from a second thread.
const MANY_OUTPUTS: usize = 256;

/// Rounds whose moves lie in a row.
struct Series {
    rounds: Vec<Recalled>,
    moves: Arc<Moves>,
    transfers: Range<usize>,
}

/// What a finder is asked to do. It must keep to their order.
enum Task {
    Find(Arc<Moves>, Range<usize>),
    Place(Vec<u32>),
}

fn differs(logged: &Header) -> io::Error {
    io::Error::other(format!("round {} of the log does not replay", logged.number))
}

fn require_same(own: &Header, logged: &Header) -> io::Result<()> {
    if own == logged { Ok(()) } else { Err(differs(logged)) }
}

/// Whether the round is among many moves. None unless it has been read, and is all in those.
fn is_long(round: &io::Result<Recalled>) -> Option<bool> {
    let Prepared { moves, transfers, .. } = round.as_ref().ok()?.round();
    transfers.as_ref().map(|_| moves.made.len() >= MANY_OUTPUTS)
}

impl Series {
    fn take(
        rounds: &mut Peekable<impl Iterator<Item = io::Result<Recalled>>>,
        long: bool,
    ) -> Option<Self> {
        let mut taken = vec![rounds.next_if(|it| is_long(it) == Some(long))?.ok()?];
        while let Some(Ok(next)) =
            rounds.next_if(|it| it.as_ref().is_ok_and(|it| it.follows(&taken[taken.len() - 1])))
        {
            taken.push(next);
        }
        let (first, last) = (taken[0].round(), taken[taken.len() - 1].round());
        let transfers = first.transfers.as_ref()?.start..last.transfers.as_ref()?.end;
        Some(Self { moves: first.moves.clone(), transfers, rounds: taken })
    }
}

impl Task {
    fn do_with(self, finder: &mut Finder) -> Option<Vec<Found>> {
        match self {
            Self::Find(moves, transfers) => {
                return Some(finder.find(&moves, &moves.transfers[transfers]));
            }
            Self::Place(slots) => finder.place(&slots),
        }
        None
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
        while let Some(next) = rounds.peek() {
            match is_long(next) {
                Some(long) => {
                    self.redo_all(std::iter::from_fn(|| Series::take(&mut rounds, long)), long)?
                }
                None => drop(self.run_again(rounds.next().expect("there is a next one")?)?),
            }
        }
        let mut own = self.header.clone();
        self.book.write_root(&mut own);
        self.accounts.write_root(&mut own, &self.steps);
        require_same(&own, &self.header)
    }

    fn redo_all(&mut self, all: impl Iterator<Item = Series>, is_long: bool) -> io::Result<()> {
        let (finder, mut hash) = (Mutex::new(self.book.lend_index()), self.header.hash());
        let (tasks, answers) = (Mutex::new(VecDeque::new()), Mutex::new(VecDeque::new()));
        let next_task = || tasks.lock().pop_front();
        let ask = |it: &Series| {
            tasks.lock().push_back(Task::Find(it.moves.clone(), it.transfers.clone()))
        };
        // Either thread may come first. Each call gives the oldest answer that is still owed.
        let answer_one = |series| {
            let mut finder = finder.lock();
            let found =
                std::iter::from_fn(next_task).find_map(|task: Task| task.do_with(&mut finder));
            answers.lock().extend(found);
            series
        };
        map_in_order(is_long.into(), all.inspect(ask), answer_one, |all| {
            for series in all {
                let found = answers.lock().pop_front().expect("each series so far has its answer");
                let placed = self.book.new_slots().len();
                self.redo_series(&series, &found, &mut hash)?;
                tasks.lock().push_back(Task::Place(self.book.new_slots()[placed..].to_vec()));
            }
            io::Result::Ok(())
        })?;
        let mut finder = finder.into_inner();
        tasks.into_inner().into_iter().for_each(|task| _ = task.do_with(&mut finder));
        self.book.take_index_back(finder);
        Ok(())
    }

    /// `hash` is that of the state's header.
    fn redo_series(
        &mut self,
        series: &Series,
        mut found: &[Found],
        hash: &mut Hash,
    ) -> io::Result<()> {
        let (moves, mut spent) = (&*series.moves, Spent::default());
        let made = Span::of(&moves.transfers[series.transfers.clone()]).made;
        let mut lookahead = Lookahead::new(found, &moves.made[made]);
        for round in series.rounds.iter().map(Recalled::round) {
            let Prepared { header, inputs, digest, transfers, .. } = round;
            let previous = std::mem::replace(hash, round.hash);
            self.header.begin_round_after(previous, (inputs, *digest), header.version_number());
            let mut is_as_logged = true;
            self.advance(inputs, header.ledger_height, |state| {
                let mut applied = 0;
                for transfer in &moves.transfers[transfers.clone().unwrap_or_default()] {
                    let own =
                        found.split_off(..transfer.spent().len()).expect("each input has one");
                    lookahead.pass(&state.book, own.len(), transfer.made().len());
                    let is_applied = state.redo_transfer(moves, transfer, own, &mut spent);
                    // The finder has gone by the log.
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

    /// False if it is skipped.
    #[inline]
    fn redo_transfer(
        &mut self,
        moves: &Moves,
        transfer: &Move,
        found: &[Found],
        spent: &mut Spent,
    ) -> bool {
        let (lane, ids) = (transfer.lane.into(), moves.spent[transfer.spent()].iter());
        if spent.begin(ids.zip(found).map(|(id, &found)| self.book.found_slot(id, found))).is_err()
        {
            return false;
        }
        let (place, mut run) = match transfer.kind {
            Kind::Applied(place) => (place, Run::Applying),
            Kind::Skipped(place) => (place, Run::Judging),
            Kind::Payment => {
                self.move_money(
                    lane,
                    moves.made[transfer.made()].iter().map(|it| (&it.0, &it.1)),
                    spent,
                );
                return true;
            }
        };
        let one = &moves.others[place as usize];
        one.sound()
            .and_then(|sound| self.run_transfer(lane, one.id, &sound, spent, &mut run))
            .is_ok()
    }
}
