//! Writes the frozen state to a checkpoint: gently while there is time, and else as fast as the
//! disk goes. One that was hurried is proposed late, which puts the next one off.

#[cfg(test)]
mod tests;

use headwater_format::CheckpointRef;
use headwater_mutants::mutant;
use headwater_state::Image;

use super::turns::DiskTurns;
use crate::jobs::Task;
use crate::jobs::state::{NextPieces, View};
use crate::outbox::Outbox;
use crate::timing::WRITE_GAP_US;

/// The share of the work between two checkpoints in which one is written. A restart may have to
/// replay that much more, and what is spent meanwhile stays in memory.
const WRITING_SHARE: f64 = 1.0 / 3.0;
/// While the disk is slow, writing takes this many times as long. It still ends before the next is due.
const SLOW_DISK_STRETCH: f64 = 2.5;
const MAX_STEPS_PER_JOB: usize = 32;
/// A checkpoint is proposed at once when its age reaches its entries divided by this. A restart replays
/// all the work since, so heavy traffic may put the next off only as far as 20,000 transfers a second do.
const ENTRIES_PER_AGE: f64 = 6_500_000.0;
/// Below that it puts nothing off. Above it, the work between two grows with the state.
const PROPOSED_AGES: (f64, f64) = (1.0, 1.5);
/// So is one that lacks this many entries. Wide transfers make those for little work, and a restart
/// takes five times as long to replay one as to load it.
const MOST_LACKED_ENTRIES: u64 = 2_000_000;

#[derive(Default)]
pub(super) struct CheckpointWriter {
    on_disk: Vec<CheckpointRef>,
    writing: Option<Writing>,
    /// One at a time, because they all append to one file.
    is_job_running: bool,
    wrote_us: u64,
    /// When the newest would have been finished, had it been written gently.
    rests_until_us: Option<u64>,
    /// About how many the newest has.
    entries: u64,
}

struct Writing {
    number: u64,
    taken: usize,
    /// The share of its steps that should be taken at that age of the checkpoint.
    due: f64,
    age: f64,
}

impl CheckpointWriter {
    pub fn on_loaded(&mut self, on_disk: Vec<CheckpointRef>) {
        (self.on_disk, self.writing, self.rests_until_us) = (on_disk, None, None);
    }

    pub fn on_disk(&self) -> &[CheckpointRef] {
        &self.on_disk
    }

    pub fn find(&self, number: u64) -> Option<CheckpointRef> {
        self.on_disk.iter().copied().find(|checkpoint| checkpoint.number == number)
    }

    pub fn to_propose(&self, number: u64) -> Option<CheckpointRef> {
        self.find(number).filter(|_| self.rests_until_us.is_none())
    }

    /// No checkpoint falls due until the last is agreed. Without a rest, a large state's would take
    /// much of the disk. See `journal/decisions/a-restart-at-the-peak.md`.
    pub fn rest(&mut self, view: &View, is_log_over_limit: bool, out: &mut Outbox) {
        let is_outgrown = view.entry_count >= self.entries + MOST_LACKED_ENTRIES
            && !mutant("rest-while-the-state-grows");
        let (least, most) = PROPOSED_AGES;
        let oldest = (self.entries as f64 / ENTRIES_PER_AGE).clamp(least, most);
        let is_needed = is_log_over_limit || is_outgrown || view.checkpoint_age >= oldest;
        if self.rests_until_us.take_if(|at_us| is_needed || out.reached_or_wake(*at_us)).is_some() {
            out.poll_again();
        }
    }

    pub fn is_job_running(&self) -> bool {
        self.is_job_running
    }

    /// Takes up the state's frozen image. A member that catches up may drop one for the next.
    pub fn follow(&mut self, view: &mut View) {
        let Some(Image { number, .. }) = view.image else { return };
        if self.find(number).is_some() {
            // A job that lists it would keep this thread waiting, so then a later poll does this.
            if let Some(image) = view.image.take_if(|_| !self.is_job_running) {
                image.abandon();
            }
            self.writing = None;
        } else if self.writing.as_ref().is_none_or(|it| it.number != number) {
            self.entries = view.entry_count;
            self.writing = Some(Writing { number, taken: 0, due: 0.0, age: view.checkpoint_age });
        }
    }

    pub fn write_more(
        &mut self,
        image: &Image,
        age: f64,
        is_log_over_limit: bool,
        turns: DiskTurns,
        out: &mut Outbox,
    ) {
        let steps = image.steps;
        let writing = self.writing.as_mut().filter(|it| it.taken < steps && !self.is_job_running);
        let Some(Writing { taken, due, age: last_age, .. }) = writing else { return };
        // It keeps the log from being cut, or the next checkpoint from falling due.
        let is_pressing = is_log_over_limit || age >= 1.0;
        let gives_way = out.is_disk_slow() && !mutant("checkpoint-ignores-a-slow-disk");
        let stretch = if gives_way { SLOW_DISK_STRETCH } else { 1.0 };
        *due += (age - std::mem::replace(last_age, age)) / (WRITING_SHARE * stretch);
        let (due, gap_us) =
            ((*due * steps as f64) as usize, (WRITE_GAP_US as f64 * stretch) as u64);
        let owed = if is_pressing { usize::MAX } else { due.saturating_sub(*taken) };
        if owed < MAX_STEPS_PER_JOB && !turns.reached_or_wake(self.wrote_us, gap_us, out) {
            return;
        }
        let (count, is_first) = (owed.clamp(1, MAX_STEPS_PER_JOB).min(steps - *taken), *taken == 0);
        *taken += count;
        // One that a single job can write costs too little to be worth a longer log.
        if is_first && steps > MAX_STEPS_PER_JOB {
            self.rests_until_us = Some(out.now_us() + (steps as u64 - 1) * WRITE_GAP_US);
        }
        (self.wrote_us, self.is_job_running) = (out.now_us(), true);
        let next = NextPieces { image: image.clone(), steps: *taken - count..*taken };
        out.run(Task::WriteCheckpoint(next));
    }

    pub fn on_written(&mut self, finished: Option<CheckpointRef>, certified: u64) {
        self.is_job_running = false;
        if let Some(checkpoint) = finished {
            self.on_disk.retain(|kept| kept.number >= certified);
            self.on_disk.push(checkpoint);
        }
    }
}
