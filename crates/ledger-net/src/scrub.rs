//! Looks for damage in the journal's old records. No start reads those while the cache lasts, so
//! nobody would learn of it until the cache was lost, and every backup had the damage too.

use std::path::Path;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::Duration;

use crate::journal::{HEADER_BYTES, Scrub};
use crate::service::Service;

const STEP_BYTES: u64 = 1 << 20;
/// Leaves the disk to the blocks.
const STEP_PAUSE: Duration = Duration::from_millis(60);
const BETWEEN_PASSES: Duration = Duration::from_secs(24 * 3600);
/// A read error may pass.
const AFTER_DAMAGE: Duration = Duration::from_secs(60);

/// The ledger goes on after damage, as its cache is whole, and heads stall without it.
pub(crate) fn run(service: &Service, journal: &Path, stopped: &Receiver<()>) {
    let pause = |time| stopped.recv_timeout(time) == Err(RecvTimeoutError::Timeout);
    loop {
        let mut sound = HEADER_BYTES;
        let error = pass(journal, &mut sound, || pause(STEP_PAUSE)).err();
        if let Some(error) = &error {
            tracing::error!(
                "{} is damaged in the record at byte {sound}: {error}. The ledger goes on, but \
                 cannot start without its cache. Keep that, and restore these bytes from a backup",
                journal.display()
            );
        }
        service.note_journal_damage(error.is_some().then_some(sound));
        if !pause(if error.is_some() { AFTER_DAMAGE } else { BETWEEN_PASSES }) {
            return;
        }
    }
}

/// `sound` gets the end of the sound records. `goes_on` is asked between steps.
fn pass(journal: &Path, sound: &mut u64, goes_on: impl Fn() -> bool) -> std::io::Result<()> {
    let (mut scrub, mut step_end) = (Scrub::open(journal)?, STEP_BYTES);
    while let Some(bytes) = scrub.check_next()? {
        *sound += bytes;
        if *sound >= step_end {
            step_end = *sound + STEP_BYTES;
            if !goes_on() {
                break;
            }
        }
    }
    Ok(())
}
