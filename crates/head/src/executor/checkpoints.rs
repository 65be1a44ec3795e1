//! Writes the frozen state to a checkpoint: gently while there is time, and else as fast as the
//! disk goes.

#[cfg(test)]
mod tests;

use headwater_format::CheckpointRef;
use headwater_state::State;

use super::turns::DiskTurns;
use crate::jobs::Task;
use crate::jobs::checkpoint::Pieces;
use crate::outbox::Outbox;

/// Writing more often would slow the log's syncs. Each write has at least one piece.
const WRITE_GAP_US: u64 = 15_000;
/// The share of the work between two checkpoints in which one is written. A restart may have to
/// replay that much more, and what is spent meanwhile stays in memory.
const WRITING_SHARE: f64 = 1.0 / 3.0;
const MAX_PIECES_PER_JOB: usize = 32;
/// Rounds wait while pieces are made. A poll makes one, and one more for this many transfers.
const TRANSFERS_PER_EXTRA_PIECE: usize = 32;

#[derive(Default)]
pub(super) struct CheckpointWriter {
    on_disk: Vec<CheckpointRef>,
    writing: Option<Writing>,
    /// One at a time, because they all append to one file.
    is_job_running: bool,
    wrote_us: u64,
    /// Executed since pieces were last made.
    new_transfers: usize,
    /// Never for two polls running, or a backlog would starve the checkpoint.
    is_put_off: bool,
}

struct Writing {
    /// For the next job.
    next: Pieces,
    total: usize,
    taken: usize,
    /// Above zero if the member restarted or was catching up.
    first_age: f64,
}

impl Writing {
    fn new(number: u64, state: &State) -> Self {
        let next = Pieces { number, is_first: true, pieces: Vec::new(), is_last: false };
        Self { next, total: state.frozen_pieces(), taken: 0, first_age: state.checkpoint_age() }
    }

    /// How many more it takes to keep up with the work that has been done.
    fn pieces_owed(&self, age: f64) -> usize {
        let due = (age - self.first_age) / WRITING_SHARE * self.total as f64;
        (due as usize).saturating_sub(self.taken)
    }

    fn room(&self) -> usize {
        if self.next.is_last { 0 } else { MAX_PIECES_PER_JOB - self.next.pieces.len() }
    }

    fn take(&mut self, count: usize, state: &mut State) {
        for _ in 0..count.min(self.room()).min(self.total - self.taken) {
            self.next.pieces.push(state.next_piece().expect("the image has as many as it said"));
            self.taken += 1;
        }
        if self.taken == self.total {
            self.next.is_last = true;
            state.thaw();
        }
    }
}

impl CheckpointWriter {
    pub fn on_loaded(&mut self, on_disk: Vec<CheckpointRef>) {
        (self.on_disk, self.writing) = (on_disk, None);
    }

    pub fn on_executed(&mut self, transfers: usize) {
        self.new_transfers += transfers;
    }

    pub fn find(&self, number: u64) -> Option<CheckpointRef> {
        self.on_disk.iter().copied().find(|checkpoint| checkpoint.number == number)
    }

    pub fn is_job_running(&self) -> bool {
        self.is_job_running
    }

    pub fn write_more(
        &mut self,
        state: &mut State,
        may_write: impl Fn(u64, &Outbox) -> bool,
        is_log_over_limit: bool,
        turns: DiskTurns,
        out: &mut Outbox,
    ) {
        // A round that has just run goes to the log first, and the pieces are made while it syncs.
        self.is_put_off = !self.is_put_off && self.new_transfers > 0 && self.writing.is_some();
        if self.is_put_off {
            return out.poll_again();
        }
        let transfers = std::mem::take(&mut self.new_transfers);
        self.follow(state);
        let Some(writing) = self.writing.as_mut().filter(|it| may_write(it.next.number, out))
        else {
            return;
        };
        // It keeps the log from being cut, or the next checkpoint from falling due.
        let age = state.checkpoint_age();
        let is_in_the_way = is_log_over_limit || age >= 1.0;
        let owed = if is_in_the_way { usize::MAX } else { writing.pieces_owed(age) };
        let allowed = 1 + transfers / TRANSFERS_PER_EXTRA_PIECE;
        writing.take(owed.min(allowed), state);
        if owed > allowed && writing.room() > 0 {
            out.poll_again();
        }
        let is_pressing = is_in_the_way || writing.next.pieces.len() == MAX_PIECES_PER_JOB;
        if self.is_job_running
            || !(is_pressing || turns.reached_or_wake(self.wrote_us, WRITE_GAP_US, out))
        {
            return;
        }
        if writing.next.pieces.is_empty() {
            writing.take(1, state);
        }
        let later = Pieces { is_first: false, pieces: Vec::new(), ..writing.next };
        let pieces = std::mem::replace(&mut writing.next, later);
        if pieces.is_last {
            self.writing = None;
        } else if is_pressing {
            out.poll_again();
        }
        (self.wrote_us, self.is_job_running) = (out.now_us(), true);
        out.run(Task::WriteCheckpoint(pieces));
    }

    /// Takes up the state's frozen image. A member that catches up may drop one for the next.
    fn follow(&mut self, state: &mut State) {
        let Some(number) = state.frozen() else { return };
        if self.find(number).is_some() {
            self.writing = None;
            state.thaw();
        } else if self.writing.as_ref().is_none_or(|it| it.next.number != number) {
            self.writing = Some(Writing::new(number, state));
        }
    }

    pub fn on_written(&mut self, finished: Option<CheckpointRef>, certified: u64) {
        self.is_job_running = false;
        if let Some(checkpoint) = finished {
            self.on_disk.retain(|kept| kept.number >= certified);
            self.on_disk.push(checkpoint);
        }
    }
}
