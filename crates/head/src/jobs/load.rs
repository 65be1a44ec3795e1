//! Rebuilds a member's state from its newest usable checkpoint and its log.

use std::ops::Range;
use std::sync::{Arc, mpsc};
use std::{io, thread};

use headwater_format::{
    Certificate, CheckpointRef, DepositId, Entry, Manifest, Round, RoundInputs,
};
use headwater_state::{Pages, State, recall_checks};
use headwater_store::Database;

use super::open_rounds::{Restored, Run, made_after, runs};
use crate::evidence::Unmade;
use crate::message::MAX_LISTED_CERTIFICATES;
use crate::notice::Notice;

/// Rounds, or pieces of a checkpoint.
const READ_AHEAD_ITEMS: usize = 16;

/// A round, with the lists that its header names only by their hashes.
pub(crate) struct Executed {
    pub round: Arc<Round>,
    pub unpaid: Vec<Entry>,
    pub approved: Vec<DepositId>,
}

impl Executed {
    /// `state` has just run `round`.
    pub fn new(round: Arc<Round>, state: &State) -> Self {
        Self { round, unpaid: state.unpaid(), approved: state.approved() }
    }
}

/// What the log says of the rounds at the end of a loaded state.
pub(crate) struct LogEnd {
    pub certified: u64,
    /// The newest certificates up to `certified`, rising.
    pub certificates: Vec<Arc<Certificate>>,
    /// The approved list of the last of those.
    pub approved: Option<Vec<DepositId>>,
    pub uncertified: Vec<Executed>,
}

pub(crate) struct Loaded {
    pub state: State,
    pub log_end: LogEnd,
    /// The log does not lead up to the state, so it must start afresh from there.
    pub needs_rebase: bool,
    pub checkpoints: Vec<CheckpointRef>,
    pub runs: Vec<Run>,
    /// By the rounds that the settlement has left out.
    pub unmade: Unmade,
    pub troubles: Vec<Notice>,
}

impl Loaded {
    pub fn with_open_rounds(
        mut self,
        from: Source,
        restored: &Restored,
        settled: Option<u64>,
    ) -> io::Result<Self> {
        let header = self.state.header();
        if settled == Some(header.number) {
            self.unmade = found(from, made_after(from.db, header).map(Some))?.unwrap_or_default();
        } else if !self.needs_rebase {
            let runs = runs(from.db, restored, header.number);
            self.runs = found(from, runs.map(Some))?.unwrap_or_default();
        }
        Ok(self)
    }
}

/// Where to load from.
#[derive(Clone, Copy)]
pub(crate) struct Source<'a> {
    pub db: &'a Database,
    pub manifest: &'a Manifest,
    pub hash_seed: u64,
    /// A file that has long been unreadable is set aside, as others can send what it has.
    pub gives_up_on_files: bool,
}

impl Source<'_> {
    /// Passes the error on, unless its file is to be done without.
    fn do_without(&self, error: io::Error) -> io::Result<String> {
        use io::ErrorKind::{InvalidData, NotFound, Other, PermissionDenied, UnexpectedEof};
        let is_lost = matches!(error.kind(), InvalidData | NotFound | Other | UnexpectedEof);
        // Running out of open files or memory says nothing about the file.
        let is_barred = error.kind() == PermissionDenied && self.gives_up_on_files;
        if is_lost || is_barred { Ok(error.to_string()) } else { Err(error) }
    }
}

/// An error is one that may pass. Leaves out the rounds above `through`. If damage has cut the log off from the `certified`
/// checkpoint, goes back to that one: a peer can catch up from no other.
pub(crate) fn load(from: Source, through: u64, certified: u64) -> io::Result<Loaded> {
    let (db, mut loaded) = (from.db, load_through(from, through)?);
    // A close has undone those. The next start would go back to one, and drop the log again.
    let numbers = db.checkpoints().into_iter().map(|checkpoint| checkpoint.number);
    for number in numbers.filter(|&number| loaded.needs_rebase && number > through) {
        drop_checkpoint(db, number, &mut loaded.troubles);
        loaded.checkpoints = db.checkpoints();
    }
    let anchor = anchor(db, certified.min(through));
    if loaded.state.header().number <= anchor
        || !(loaded.needs_rebase || db.rounds().start > anchor + 1)
    {
        return Ok(loaded);
    }
    let Loaded { mut troubles, .. } = { loaded };
    troubles.push(Notice::RoundsLost { after: anchor, why: "the log has a gap".to_owned() });
    let loaded = load_through(from, anchor)?;
    troubles.extend(loaded.troubles);
    Ok(Loaded { needs_rebase: true, troubles, ..loaded })
}

/// For a head that has settled on snapshot `last`. If the checkpoints and the log have all been cut
/// past that, as when an old exit kit has won, history still leads there.
pub(crate) fn load_final(
    from: Source,
    through: u64,
    last: u64,
    certified: u64,
) -> io::Result<Loaded> {
    let through = if from.db.rounds().start > last { last } else { through.min(last) };
    let loaded = load(from, through, certified)?;
    let first = loaded.state.header().number + 1;
    if first > last || [first, last].into_iter().any(|it| from.db.await_applied_round(it).is_err())
    {
        return Ok(loaded);
    }
    let mut pages = Pages::from(loaded.state);
    if !(first..=last)
        .all(|it| from.db.await_applied_round(it).is_ok_and(|round| pages.run(&round)))
    {
        drop(pages);
        return load(from, through, certified);
    }
    let (certificates, approved, uncertified) = Default::default();
    Ok(Loaded {
        state: pages.into_final_state(from.manifest, from.hash_seed),
        log_end: LogEnd { certified: last, certificates, approved, uncertified },
        needs_rebase: from.db.rounds() != (last + 1..last + 1),
        ..loaded
    })
}

/// The state after round `through`, or as near below it as the store allows.
pub fn load_state(
    db: &Database,
    manifest: &Manifest,
    hash_seed: u64,
    through: u64,
) -> io::Result<State> {
    let from = Source { db, manifest, hash_seed, gives_up_on_files: true };
    Ok(load_through(from, through)?.state)
}

pub(crate) fn last_to_load(db: &Database, only_certified: bool) -> u64 {
    let certified = db.certified().unwrap_or(0).max(anchor(db, u64::MAX));
    if only_certified { certified } else { u64::MAX }
}

/// This member's newest checkpoint up to the `certified` one, or 0. History stays from there.
pub(crate) fn anchor(db: &Database, certified: u64) -> u64 {
    let own = db.checkpoints().into_iter().map(|checkpoint| checkpoint.number);
    own.filter(|&number| number <= certified).max().unwrap_or(0)
}

fn load_through(from: Source, through: u64) -> io::Result<Loaded> {
    let (db, mut troubles) = (from.db, Vec::new());
    let mut state = newest_checkpoint(from, through, &mut troubles)?;
    // A checkpoint is only ever written for a certified round.
    let base = state.header().number;
    let logged_certified = db.certified().unwrap_or(0).max(base);
    // A fetched checkpoint may outrank this member's own version of its round. Carrying on from
    // that log would show transfers as saved that never were.
    let is_rival = db.certified() < Some(base)
        && db.rounds().contains(&base)
        && found(from, db.header(base))?.as_ref() != Some(state.header());
    let through = if is_rival { base } else { through };
    let (mut approved, mut uncertified) = (state.approved(), Vec::new());
    let numbers = base + 1..db.rounds().end.min(through.saturating_add(1));
    let replayed = replay(db, &mut state, numbers, |state, round| {
        if round.header.number == logged_certified {
            approved = state.approved();
        } else if round.header.number > logged_certified {
            uncertified.push(Executed::new(round, state));
        }
    });
    if let Err(error) = replayed {
        let (is_barred, next) =
            (error.kind() == io::ErrorKind::PermissionDenied, state.header().number + 1);
        let why = from.do_without(error)?;
        if is_barred {
            // A disk that takes no write is left as it is.
            let _ = db.set_round_aside(next);
        } else {
            db.keep_round(next);
        }
        // A log with a hole could not be replayed at the next start either, so all that follows
        // the checkpoint is fetched again.
        drop(state);
        let mut loaded = load_through(from, base)?;
        troubles.push(Notice::RoundsLost { after: base, why });
        loaded.troubles.extend(troubles);
        return Ok(Loaded { needs_rebase: true, ..loaded });
    }
    let (number, logged) = (state.header().number, db.rounds());
    let certified = logged_certified.min(number);
    let recent = certified.saturating_sub(MAX_LISTED_CERTIFICATES as u64 - 1).max(1)..=certified;
    let certificates = recent.filter_map(|number| found(from, db.certificate(number)).transpose());
    let certificates = certificates.collect::<io::Result<Vec<_>>>()?;
    let newest = certificates.last().map(|certificate| certificate.number());
    let needs_rebase = is_rival || !(logged.start..=logged.end).contains(&(number + 1));
    let approved = (newest == Some(logged_certified)).then_some(approved);
    Ok(Loaded {
        state,
        log_end: LogEnd { certified, certificates, approved, uncertified },
        needs_rebase,
        checkpoints: db.checkpoints(),
        runs: Vec::new(),
        unmade: Unmade::default(),
        troubles,
    })
}

/// None if it is lost.
fn found<T>(from: Source, read: io::Result<Option<T>>) -> io::Result<Option<T>> {
    read.or_else(|error| from.do_without(error).map(|_| None))
}

/// A second thread reads while the first uses what was read.
pub(super) fn read_ahead<T: Send, R>(
    reads: impl Iterator<Item = T> + Send,
    use_all: impl FnOnce(mpsc::IntoIter<T>) -> R,
) -> R {
    thread::scope(|scope| {
        let (sender, items) = mpsc::sync_channel(READ_AHEAD_ITEMS);
        scope.spawn(move || reads.into_iter().try_for_each(|item| sender.send(item)));
        use_all(items.into_iter())
    })
}

fn replay(
    db: &Database,
    state: &mut State,
    numbers: Range<u64>,
    mut after_each: impl FnMut(&State, Arc<Round>),
) -> io::Result<()> {
    let read = |number| {
        let missing = || io::Error::other(format!("round {number} is not in the log"));
        let round = db.round(number)?.ok_or_else(missing)?;
        io::Result::Ok((recall_checks(&round.inputs), round))
    };
    read_ahead(numbers.map(read), |rounds| {
        for read in rounds {
            let (checked, round) = read?;
            let RoundInputs { number, parcels, events, .. } = round.inputs.clone();
            let checked: Vec<_> = checked.iter().collect();
            if state.execute_again(parcels, events, &checked, &round.header).header != round.header
            {
                return Err(io::Error::other(format!("round {number} of the log does not replay")));
            }
            after_each(state, round);
        }
        Ok(())
    })
}

fn newest_checkpoint(from: Source, through: u64, troubles: &mut Vec<Notice>) -> io::Result<State> {
    let Source { db, manifest, hash_seed, .. } = from;
    let numbers = db.checkpoints().into_iter().map(|checkpoint| checkpoint.number);
    for number in numbers.rev().filter(|&number| number <= through) {
        let why = match restore(db, manifest, hash_seed, number) {
            Ok(state) => return Ok(state),
            Err(error) => from.do_without(error)?,
        };
        troubles.push(Notice::CheckpointDamaged { number, why });
        if let Err(error) = db.set_checkpoint_aside(number) {
            troubles.push(Notice::CheckpointStuck { number, why: error.to_string() });
        }
    }
    Ok(State::new(manifest, hash_seed))
}

fn drop_checkpoint(db: &Database, number: u64, troubles: &mut Vec<Notice>) {
    if let Err(error) = db.drop_checkpoint(number) {
        troubles.push(Notice::CheckpointStuck { number, why: error.to_string() });
    }
}

fn restore(db: &Database, manifest: &Manifest, seed: u64, number: u64) -> io::Result<State> {
    let missing = || io::Error::from(io::ErrorKind::NotFound);
    let count = db.checkpoint_index(number)?.ok_or_else(missing)?.len();
    let pieces = (0..count).map(|index| db.piece(number, index)?.ok_or_else(missing));
    read_ahead(pieces, |pieces| State::restore(manifest, seed, pieces))
}
