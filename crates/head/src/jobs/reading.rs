//! Reads a checkpoint, and the log's rounds after it, on as many threads as help.

use std::io;
use std::ops::Range;

use headwater_format::Manifest;
use headwater_state::{Logged, Recalled, State, map_in_order, threads_for};
use headwater_store::{Database, Stretch};
use parking_lot::Mutex;

/// So many pieces are read at once.
const RUN_PIECES: usize = 8;
/// With less, other threads would gain nothing.
const MANY_PIECES: usize = 32;
const MANY_LOG_BYTES: usize = 2 << 20;
/// About the least that a log needs to make one.
const ENTRY_BYTES: usize = 100;

/// The empty head, with room for what the whole log may make.
pub(super) fn first_state(db: &Database, manifest: &Manifest, seed: u64) -> State {
    State::expecting(manifest, seed, (bytes_of(&db.stretches(0..u64::MAX)) / ENTRY_BYTES) as u64)
}

fn bytes_of(stretches: &[Stretch]) -> usize {
    stretches.iter().map(Stretch::bytes).sum()
}

pub(super) fn restore(
    db: &Database,
    manifest: &Manifest,
    seed: u64,
    number: u64,
) -> io::Result<State> {
    // Another reader has taken it off the list, and has dealt with any damage.
    let missing = || io::Error::from(io::ErrorKind::Interrupted);
    let count = db.checkpoint_index(number)?.ok_or_else(missing)?.len();
    let runs = (0..count).step_by(RUN_PIECES).map(|first| first..count.min(first + RUN_PIECES));
    let read = |run: Range<usize>| db.sound_pieces(number, run.clone()).into_iter().zip(run);
    map_in_order(threads_for(count >= MANY_PIECES), runs, read, |runs| {
        let or_again = |(piece, index): (Option<_>, _)| {
            piece.map_or_else(|| db.piece(number, index)?.ok_or_else(missing), Ok)
        };
        State::restore(manifest, seed, runs.flatten().map(or_again))
    })
}

/// Gives these rounds to `use_all`, in order, while other threads read and decode the next.
pub(super) fn recall<R>(
    db: &Database,
    numbers: Range<u64>,
    use_all: impl FnOnce(&mut dyn Iterator<Item = io::Result<Recalled>>) -> R,
) -> R {
    let stretches = db.stretches(numbers.clone());
    let threads = threads_for(bytes_of(&stretches) >= MANY_LOG_BYTES);
    // Freeing a stretch's rounds is left to the threads that read, too.
    let (used, mut in_use) = (Mutex::new(Vec::new()), Vec::new());
    let read = |stretch| {
        let freed = std::mem::take(&mut *used.lock());
        drop(freed);
        let logged = |(header, inputs, skipped)| Logged { header, inputs, skipped };
        (Recalled::all(db.rounds_in(&stretch).into_iter().map(logged).collect()), stretch)
    };
    map_in_order(threads, stretches.into_iter(), read, |read| {
        // The next round may borrow from any stretch since the last one's.
        let keep = |(rounds, stretch): (Vec<Recalled>, Stretch)| {
            if !rounds.is_empty() {
                used.lock().append(&mut in_use);
            }
            in_use.push((rounds.first().cloned(), stretch));
            rounds
        };
        let mut read = read.flat_map(keep).peekable();
        use_all(&mut numbers.map(|number| {
            let again = || {
                let missing = || io::Error::other(format!("round {number} is not in the log"));
                let round = db.replayable(number)?.ok_or_else(missing)?;
                Ok(Recalled::new(round.header, round.inputs))
            };
            read.next_if(|it| it.number() == number).map_or_else(again, Ok)
        }))
    })
}

#[cfg(test)]
mod tests;
