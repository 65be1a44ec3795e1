//! Writes checkpoints a few pieces at a time, and has the store cut history behind them.

use std::io;

use headwater_format::limits::MAX_OPEN_ROUNDS;
use headwater_format::{CheckpointRef, Hash};
use headwater_store::{Archive, Usage, piece_hash};

use crate::Member;
use crate::job::Task;
use crate::load::anchor;

/// Writing pieces more often would slow the log's syncs; less often would lengthen a restart.
const PIECE_GAP_US: u64 = 15_000;
/// Each piece that is written on time keeps up with this many transfers.
const TRANSFERS_PER_GAP: usize = 400;
/// Traffic that outruns those gets a piece for this many, as every change to a frozen state is kept.
const TRANSFERS_PER_PIECE: usize = 200;
const MAX_PIECES_PER_JOB: usize = 32;
/// Often, so that each has little to write.
const UPKEEP_GAP_US: u64 = 20_000;

#[derive(Default)]
pub(crate) struct Checkpoints {
    on_disk: Vec<CheckpointRef>,
    /// The frozen image whose first pieces have been taken.
    writing: Option<u64>,
    pub is_job_running: bool,
    wrote_us: u64,
    pace: Pace,

    is_upkeep_running: bool,
    upkeep_wanted: bool,
    upkeep_us: u64,
    upkeep_records: u64,
    pub history_from: u64,
    /// History is over its limit and cannot be cut: first new transfers stop, and then rounds.
    is_history_full: bool,
    /// The round at which it reached twice its limit.
    overfull_at: Option<u64>,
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

pub(crate) enum Progress {
    Written,
    Finished(CheckpointRef),
    Downloading { number: u64, pieces_stored: usize },
    Downloaded,
    FalsePiece,
}

pub(crate) struct Upkeep {
    usage: Usage,
    history_from: u64,
    has_more: bool,
    /// Damage has cut the log off from the certified checkpoint.
    is_adrift: bool,
}

impl Checkpoints {
    pub fn on_loaded(&mut self, on_disk: Vec<CheckpointRef>, history_from: u64) {
        (self.on_disk, self.history_from, self.writing) = (on_disk, history_from, None);
        self.upkeep_wanted = true;
    }

    pub fn on_executed(&mut self, transfers: usize) {
        self.pace.executed += transfers;
    }

    fn find(&self, number: u64) -> Option<CheckpointRef> {
        self.on_disk.iter().copied().find(|checkpoint| checkpoint.number == number)
    }
}

impl Member {
    pub(crate) fn checkpoint_to_propose(&self) -> Option<CheckpointRef> {
        self.checkpoints.find(self.state.as_ref()?.pending_checkpoint()?)
    }

    /// Only transfers make the next checkpoint fall due. Refusing them before it has would leave a
    /// full history full for good.
    pub(crate) fn is_out_of_history(&self) -> bool {
        self.checkpoints.is_history_full && self.awaits_cut()
    }

    fn awaits_cut(&self) -> bool {
        self.state.as_ref().is_some_and(|state| state.pending_checkpoint().is_some())
    }

    /// An overfull history takes only the few rounds that certify the checkpoint which will cut it.
    pub(crate) fn has_history_for(&self, round: u64) -> bool {
        self.checkpoints.overfull_at.is_none_or(|since| {
            round <= since + 2 * MAX_OPEN_ROUNDS && self.checkpoint_to_propose().is_some()
        })
    }

    pub(crate) fn write_checkpoint(&mut self) {
        let Some(number) = self.state.as_ref().and_then(|state| state.frozen()) else {
            // Or every member would start the next checkpoint with a burst, at the same moment.
            self.checkpoints.pace = Pace::default();
            return;
        };
        let is_blocked = self.checkpoints.is_job_running || self.catch_up.download.is_some();
        // Waiting for the certificate to be logged means that every checkpoint on disk is true.
        let mut unsynced = self.votes.unsaved.iter().filter(|(_, at)| *at > self.durable);
        let is_certified = self.votes.certified >= number
            && unsynced.next().is_none_or(|(certificate, _)| certificate.number() > number);
        if is_blocked || !is_certified || self.halted.is_some() {
            return;
        }
        let is_outrun = self.checkpoints.pace.is_outrun();
        if !is_outrun && !self.is_disk_turn(self.checkpoints.wrote_us, PIECE_GAP_US) {
            return;
        }
        let Some(state) = &mut self.state else { return };
        if self.checkpoints.find(number).is_some() {
            return state.thaw();
        }
        let count = self.checkpoints.pace.take_pieces();
        let pieces: Vec<_> = std::iter::from_fn(|| state.next_piece()).take(count).collect();
        let is_last = state.frozen().is_none();
        let is_first = self.checkpoints.writing.replace(number) != Some(number);
        self.checkpoints.wrote_us = self.now.mono_us;
        self.run_checkpoint_task(Task::WriteCheckpoint { number, is_first, pieces, is_last });
    }

    /// Whether a background write that comes every `gap_us` may start. Members take turns, in case
    /// they share a disk, and wait a little for the lull between one round's syncs and the next's.
    fn is_disk_turn(&mut self, last_us: u64, gap_us: u64) -> bool {
        let offset_us = gap_us * self.me as u64 / self.peers.len() as u64;
        let turn_us = (last_us + offset_us + 1).next_multiple_of(gap_us) - offset_us;
        let is_lull = self.durable == self.appended && self.votes.executed.is_empty();
        self.is_due(if is_lull { turn_us } else { turn_us + gap_us / 2 })
    }

    /// One at a time, because they all append to a partial checkpoint file.
    pub(crate) fn run_checkpoint_task(&mut self, task: Task) {
        self.checkpoints.is_job_running = true;
        self.run(task);
    }

    pub(crate) fn on_checkpoint_progress(&mut self, progress: io::Result<Progress>) {
        self.checkpoints.is_job_running = false;
        match progress {
            Ok(Progress::Written) => {}
            Ok(Progress::Finished(checkpoint)) => {
                let oldest_useful = self.votes.best.as_ref().map(|it| it.header.checkpoint.number);
                self.checkpoints.on_disk.retain(|kept| Some(kept.number) >= oldest_useful);
                self.checkpoints.on_disk.push(checkpoint);
                self.checkpoints.upkeep_wanted = true;
            }
            Ok(Progress::Downloading { number, pieces_stored }) => {
                self.on_download_progress(number, pieces_stored);
            }
            Ok(Progress::Downloaded) => {
                self.catch_up.download = None;
                self.reload(u64::MAX);
            }
            Ok(Progress::FalsePiece) => self.distrust_source("a checkpoint piece"),
            Err(error) => {
                self.catch_up.download = None;
                self.halt(format!("a checkpoint cannot be written: {error}"));
            }
        }
    }

    pub(crate) fn keep_up_store(&mut self) {
        let checkpoints = &self.checkpoints;
        let is_wanted = checkpoints.upkeep_wanted || checkpoints.upkeep_records < self.durable;
        if !is_wanted || checkpoints.is_upkeep_running || self.state.is_none() || self.log_failed {
            return;
        }
        if !self.is_disk_turn(checkpoints.upkeep_us, UPKEEP_GAP_US) {
            return;
        }
        let checkpoints = &mut self.checkpoints;
        (checkpoints.is_upkeep_running, checkpoints.upkeep_wanted) = (true, false);
        (checkpoints.upkeep_us, checkpoints.upkeep_records) = (self.now.mono_us, self.durable);
        self.run(Task::Upkeep);
    }

    /// Fetches the rounds since the checkpoint again, while peers have them. That starts the log
    /// afresh, so it waits for a moment when every round that this member signed is certified.
    fn repair_log(&mut self) {
        let is_fresh = self.checkpoints.upkeep_records == self.appended;
        let are_all_here = self.other_members().all(|peer| self.peers[peer].link.is_some());
        if is_fresh && are_all_here && self.may_vote() && self.votes.executed.is_empty() {
            self.warn("damage has cut the log off from its checkpoint".to_owned());
            self.reload(u64::MAX);
        }
    }

    pub(crate) fn on_upkeep(&mut self, result: io::Result<Upkeep>) {
        let (executed, awaits_cut) = (self.executed(), self.awaits_cut());
        let checkpoints = &mut self.checkpoints;
        checkpoints.is_upkeep_running = false;
        match result {
            Ok(Upkeep { usage, history_from, has_more, is_adrift }) => {
                // This upkeep may have looked before a rebase reached the disk.
                checkpoints.history_from = history_from.max(checkpoints.history_from);
                checkpoints.is_history_full = !has_more && usage.bytes > usage.limit_bytes;
                // Until a checkpoint is due, stopping would free nothing, and the manifest's rule
                // for checkpoints bounds the growth.
                let is_overfull = awaits_cut && !has_more && usage.bytes / 2 > usage.limit_bytes;
                checkpoints.overfull_at =
                    is_overfull.then(|| checkpoints.overfull_at.unwrap_or(executed));
                if has_more {
                    (checkpoints.upkeep_wanted, checkpoints.upkeep_us) = (true, 0);
                }
                if is_adrift {
                    self.repair_log();
                }
            }
            Err(error) => self.halt(format!("its history cannot be kept: {error}")),
        }
    }
}

pub(crate) fn write(
    archive: &Archive,
    number: u64,
    is_first: bool,
    pieces: &[Vec<u8>],
    is_last: bool,
) -> io::Result<Progress> {
    if is_first {
        archive.begin_checkpoint(number, &[])?;
    }
    archive.put_pieces(number, pieces)?;
    Ok(if is_last {
        Progress::Finished(archive.finish_checkpoint(number)?)
    } else {
        Progress::Written
    })
}

/// Keeps whatever an earlier attempt, even before a restart, stored of this checkpoint.
pub(crate) fn resume_download(
    archive: &Archive,
    number: u64,
    index: &[Hash],
) -> io::Result<Progress> {
    let stored = archive.begin_checkpoint(number, index)?;
    store_download(archive, number, stored, &index[stored..], &[])
}

/// `wanted` has the hashes of all the pieces after the `stored` ones.
pub(crate) fn store_download(
    archive: &Archive,
    number: u64,
    stored: usize,
    wanted: &[Hash],
    pieces: &[Vec<u8>],
) -> io::Result<Progress> {
    let hashes: Vec<Hash> = pieces.iter().map(|piece| piece_hash(piece)).collect();
    if !wanted.starts_with(&hashes) {
        return Ok(Progress::FalsePiece);
    }
    Ok(match write(archive, number, false, pieces, pieces.len() == wanted.len())? {
        Progress::Written => Progress::Downloading { number, pieces_stored: stored + pieces.len() },
        _ => Progress::Downloaded,
    })
}

pub(crate) fn upkeep(archive: &Archive) -> io::Result<Upkeep> {
    // A peer catches up from the certified checkpoint, and this member restarts from one that it
    // has itself, so history stays from the older of the two.
    let newest = archive.certified().and_then(|number| archive.certificate(number).ok().flatten());
    let certified = newest.map(|certificate| certificate.header.checkpoint.number);
    let usage = archive.upkeep(anchor(archive, certified.unwrap_or(0)))?;
    let history_from = archive.rounds().start;
    let is_adrift = history_from > anchor(archive, certified.unwrap_or(u64::MAX)) + 1;
    Ok(Upkeep { usage, history_from, has_more: archive.needs_upkeep(), is_adrift })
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
