//! Writes the frozen state to a checkpoint: gently while there is time, and else as fast as the
//! disk goes. One that was hurried is proposed late, which puts the next one off.

#[cfg(test)]
mod tests;

use headwater_format::CheckpointRef;
use headwater_state::Image;

use super::turns::DiskTurns;
use crate::jobs::Task;
use crate::jobs::state::{NextPieces, View};
use crate::outbox::Outbox;
use crate::timing::WRITE_GAP_US;

/// The share of the work between two checkpoints in which one is written. A restart may have to
/// replay that much more, and what is spent meanwhile stays in memory.
const WRITING_SHARE: f64 = 1.0 / 3.0;
const MAX_STEPS_PER_JOB: usize = 32;
/// A checkpoint this old is proposed at once, as the log must keep all the work since the last.
const OLDEST_UNPROPOSED_AGE: f64 = 2.0;

#[derive(Default)]
pub(super) struct CheckpointWriter {
    on_disk: Vec<CheckpointRef>,
    writing: Option<Writing>,
    /// One at a time, because they all append to one file.
    is_job_running: bool,
    wrote_us: u64,
    /// When the newest would have been finished, had it been written gently.
    rests_until_us: Option<u64>,
}

struct Writing {
    number: u64,
    taken: usize,
    /// Above zero if the member restarted or was catching up.
    first_age: f64,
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

    /// No checkpoint falls due until the last is agreed. Without a rest, heavy traffic would have one
    /// every few seconds, each at the cost of a second's rounds. See `journal/decisions/following-the-peak.md`.
    pub fn rest(&mut self, age: f64, is_log_over_limit: bool, out: &mut Outbox) {
        let is_needed = is_log_over_limit || age >= OLDEST_UNPROPOSED_AGE;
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
            self.writing = Some(Writing { number, taken: 0, first_age: view.checkpoint_age });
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
        let Some(Writing { taken, first_age, .. }) = writing else { return };
        // It keeps the log from being cut, or the next checkpoint from falling due.
        let is_pressing = is_log_over_limit || age >= 1.0;
        let due = ((age - *first_age) / WRITING_SHARE * steps as f64) as usize;
        let owed = if is_pressing { usize::MAX } else { due.saturating_sub(*taken) };
        if owed < MAX_STEPS_PER_JOB && !turns.reached_or_wake(self.wrote_us, WRITE_GAP_US, out) {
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
