//! How long a start waits for a file that gives read errors.
//!
//! The errors may pass, and the file may have the only copy of a saved snapshot. A node that went on
//! without it would vouch for a peer's older chain, and sign that. The early guard runs meanwhile.

use std::io;
use std::path::Path;
use std::time::Duration;

const FIRST_PAUSE: Duration = Duration::from_millis(250);
const FIRST_TRIES: u64 = 40;
const LATER_PAUSE: Duration = Duration::from_secs(1);
const TRIES_PER_WARNING: u64 = 60;

#[derive(Default)]
pub struct Patience {
    tries: u64,
}

impl Patience {
    /// Pauses, and says whether to read `file` again: at first always, and then while it `is_needed`.
    pub fn wait(&mut self, file: &Path, is_needed: impl FnOnce() -> bool) -> bool {
        self.wait_after(file, None, is_needed)
    }

    pub fn wait_after(
        &mut self,
        file: &Path,
        error: Option<&io::Error>,
        is_needed: impl FnOnce() -> bool,
    ) -> bool {
        let later = self.tries.checked_sub(FIRST_TRIES);
        if later.is_some() && !is_needed() {
            return false;
        }
        if later.is_some_and(|tries| tries % TRIES_PER_WARNING == 0) {
            tracing::error!(
                file = %file.display(),
                error = error.map(tracing::field::display),
                "this node waits until it can read a file that may have saved transfers, and only \
                 contests and settles; if the file is lost for good, stop the node, move the file \
                 out of the folder, and start it"
            );
        }
        self.tries += 1;
        std::thread::sleep(later.map_or(FIRST_PAUSE, |_| LATER_PAUSE));
        true
    }
}
