//! Writes the frozen state to a checkpoint, a few pieces at a time.

use headwater_format::CheckpointRef;
use headwater_state::State;

use super::turns::DiskTurns;
use crate::jobs::Task;
use crate::jobs::checkpoint::Pieces;
use crate::outbox::Outbox;

/// Writing pieces more often would slow the log's syncs; less often would lengthen a restart.
const PIECE_GAP_US: u64 = 15_000;
/// Each piece that is written on time keeps up with this many transfers.
const TRANSFERS_PER_GAP: usize = 400;
/// Traffic that outruns those gets a piece for this many, as every change to a frozen state is kept.
const TRANSFERS_PER_PIECE: usize = 200;
const MAX_PIECES_PER_JOB: usize = 32;

#[derive(Default)]
pub(super) struct CheckpointWriter {
    on_disk: Vec<CheckpointRef>,
    /// The frozen image whose first pieces have been taken.
    writing: Option<u64>,
    /// One at a time, because they all append to one file.
    is_job_running: bool,
    wrote_us: u64,
    pace: Pace,
}

/// How far writing has kept up with the transfers since the state was frozen.
#[derive(Default)]
struct Pace {
    executed: usize,
    covered: usize,
}

impl Pace {
    fn is_outrun(&self) -> bool {
        self.executed >= self.covered + TRANSFERS_PER_GAP
    }

    /// Pieces written during a stall cover its backlog, which then has the disk to itself.
    fn take_pieces(&mut self) -> usize {
        if !self.is_outrun() {
            self.covered += TRANSFERS_PER_GAP;
            return 1;
        }
        let behind = self.executed - std::mem::replace(&mut self.covered, self.executed);
        (behind / TRANSFERS_PER_PIECE).min(MAX_PIECES_PER_JOB)
    }
}

impl CheckpointWriter {
    pub fn on_loaded(&mut self, on_disk: Vec<CheckpointRef>) {
        (self.on_disk, self.writing) = (on_disk, None);
    }

    pub fn on_executed(&mut self, transfers: usize) {
        self.pace.executed += transfers;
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
        turns: DiskTurns,
        out: &mut Outbox,
    ) {
        let Some(number) = state.frozen() else {
            // Or every member would start the next checkpoint with a burst, at the same moment.
            self.pace = Pace::default();
            return;
        };
        if self.is_job_running || !may_write(number, out) {
            return;
        }
        if !self.pace.is_outrun() && !turns.reached_or_wake(self.wrote_us, PIECE_GAP_US, out) {
            return;
        }
        if self.find(number).is_some() {
            return state.thaw();
        }
        let count = self.pace.take_pieces();
        let pieces: Vec<_> = std::iter::from_fn(|| state.next_piece()).take(count).collect();
        let is_last = state.frozen().is_none();
        let is_first = self.writing.replace(number) != Some(number);
        (self.wrote_us, self.is_job_running) = (out.now_us(), true);
        out.run(Task::WriteCheckpoint(Pieces { number, is_first, pieces, is_last }));
    }

    pub fn on_written(&mut self, finished: Option<CheckpointRef>, certified: u64) {
        self.is_job_running = false;
        if let Some(checkpoint) = finished {
            self.on_disk.retain(|kept| kept.number >= certified);
            self.on_disk.push(checkpoint);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_backlog_of_a_stall_earns_no_pieces_but_lasting_heavy_traffic_does() {
        let mut pace = Pace::default();
        for _ in 0..100 {
            assert_eq!(pace.take_pieces(), 1);
        }
        pace.executed += 100 * TRANSFERS_PER_GAP;
        assert!(!pace.is_outrun());
        pace.executed += 10 * TRANSFERS_PER_PIECE;
        assert_eq!(pace.take_pieces(), 10);
        assert!(!pace.is_outrun());
    }
}
