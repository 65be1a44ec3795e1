//! A broken end of the log, with no closing frame. A crash leaves one, and so does damage.
//!
//! It counts as possible loss until a later round is certified, which takes every member. An empty
//! file keeps that across restarts, as the broken bytes are read only once.

use crate::spans::Spans;
use crate::{Database, Disk};

const PREFIX: &str = "unsure-through-";

/// The round whose certificate ends the doubt, if there is any.
pub fn recall(disk: &dyn Disk, names: &[String], logged: &Spans, is_cut: bool) -> Option<u64> {
    let earlier = names.iter().filter_map(|name| name.strip_prefix(PREFIX)?.parse().ok());
    let newest = earlier.clone().chain(is_cut.then_some(logged.rounds.end)).max();
    let newest = newest.filter(|round| *round > logged.certified);
    // A disk that refuses these changes takes no append either, and so keeps its broken bytes.
    for old in earlier.filter(|round| Some(*round) != newest) {
        let _ = disk.remove(&format!("{PREFIX}{old}"));
    }
    newest.inspect(|round| _ = disk.create(&format!("{PREFIX}{round}")))
}

impl Database {
    /// Whether the newest certificate, or a `pending` transfer, may be missing from the log.
    pub fn may_have_lost_records(&self) -> bool {
        let catalog = self.catalog();
        catalog.unsure_through.is_some_and(|round| round > catalog.logged.certified)
    }
}
