//! Counts the starts of a new program that have not led to lasting guard duty.
//!
//! The installed program counts each start, and guards by itself after a few. The new one clears
//! the count once it has proved itself.

use std::path::Path;
use std::time::Duration;

/// It has a byte for each start.
const FILE: &str = "headwater-release.tries";
const MOST_TRIES: u64 = 3;
const PROBATION_BLOCKS: u32 = 20;
/// A block's time, which is ample for a contest.
pub(crate) const GUARDING: Duration = Duration::from_secs(20);

/// Returns whether the installed program must guard first. It must if it cannot count.
pub(crate) fn count(folder: &Path) -> bool {
    let path = folder.join(FILE);
    let tries = path.metadata().map_or(0, |it| it.len()).min(MOST_TRIES) + 1;
    let is_due = tries > MOST_TRIES;
    std::fs::write(path, vec![b'.'; if is_due { 0 } else { tries as usize }]).is_err() || is_due
}

pub(crate) fn are_counted(folder: &Path) -> bool {
    folder.join(FILE).exists()
}

pub(crate) fn forget(folder: &Path) {
    let _ = std::fs::remove_file(folder.join(FILE));
}

/// How a process's guard stands.
#[derive(Debug, Clone, Copy)]
pub struct Duty {
    /// Of the main ledger, as the guard last saw it.
    pub height: u64,
    pub is_loaded: bool,
    /// From a close until its settlement is final.
    pub is_closing: bool,
}

#[derive(Default)]
pub(crate) struct Probation {
    height: Option<u64>,
    blocks: u32,
}

impl Probation {
    /// A jump counts as one block, as the guard has not seen the others.
    pub fn is_over_with(&mut self, duty: Duty) -> bool {
        if !duty.is_loaded || duty.is_closing {
            *self = Self::default();
        } else if self.height < Some(duty.height) {
            self.blocks += u32::from(self.height.replace(duty.height).is_some());
        }
        self.blocks >= PROBATION_BLOCKS
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ends_at(duty: impl Fn(u64) -> (u64, bool, bool)) -> Option<u64> {
        let mut probation = Probation::default();
        (0..100).find(|&step| {
            let (height, is_loaded, is_closing) = duty(step);
            probation.is_over_with(Duty { height, is_loaded, is_closing })
        })
    }

    #[test]
    fn tries_are_forgotten_only_after_twenty_blocks_of_guarding_an_open_head() {
        assert_eq!(ends_at(|step| (step, true, false)), Some(20));
        assert_eq!(ends_at(|step| (step * 1000, true, false)), Some(20));
        assert_eq!(ends_at(|step| (step, step >= 30, false)), Some(50));
        assert_eq!(ends_at(|step| (step, true, step >= 20)), None);
        assert_eq!(ends_at(|_| (7, true, false)), None);
    }

    #[test]
    fn the_installed_program_guards_at_every_fourth_start_and_whenever_it_cannot_count() {
        let folder = tempfile::tempdir().unwrap();
        let guards = Vec::from_iter((1..=8).filter(|_| count(folder.path())));
        assert_eq!(guards, [4, 8]);
        assert!(count(&folder.path().join("not there")));
    }
}
