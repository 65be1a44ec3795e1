//! One thread spends much of its time waiting for syncs. When it falls behind, others take whole
//! segments of the log that lie ahead of it.

use std::{io, ops::Range, thread};

use parking_lot::{Condvar, Mutex};

use super::Backlog;
use super::write::OpenPart;
use crate::Database;

/// For each share that may be under way: the drafts of its part and of its run.
const DRAFTS: [(&str, &str); 2] = [
    ("headwater-draft-part-1", "headwater-draft-index-1"),
    ("headwater-draft-part-2", "headwater-draft-index-2"),
];

#[derive(Default)]
pub struct Shares {
    rounds: Mutex<[Option<Range<u64>>; DRAFTS.len()]>,
    ended: Condvar,
}

impl Shares {
    pub fn rounds(&self) -> Vec<Range<u64>> {
        self.rounds.lock().iter().flatten().cloned().collect()
    }

    pub fn wait_for_all(&self) {
        self.ended.wait_while(&mut self.rounds.lock(), |all| all.iter().any(Option::is_some));
    }
}

/// Rounds that [`Database::write_history`] leaves alone until this is written or dropped.
pub struct Share {
    db: Database,
    slot: usize,
    rounds: Range<u64>,
}

impl Database {
    /// [`Database::write_history`], which also starts threads if it is far behind. What one of them
    /// fails to start or write falls back to this one, which then reports the error.
    pub fn write_history_on_threads(&self) -> io::Result<Backlog> {
        // A share that fails is there to take again at once.
        for share in std::iter::from_fn(|| self.take_share()).take(DRAFTS.len()) {
            let _ = thread::Builder::new().name("history-share".into()).spawn(|| share.write());
        }
        self.write_history()
    }

    pub fn take_share(&self) -> Option<Share> {
        let (history, logged) = (self.history(), self.rounds_to_copy());
        let writing = history.writing.lock();
        let taken = history.taken(writing.as_ref());
        let next = (!logged.is_empty()).then(|| taken.gaps(&logged).next()).flatten()?.start;
        let is_ahead = |it: &Range<u64>| {
            next < it.start && !it.is_empty() && it.end < logged.end && !taken.overlaps(it)
        };
        let rounds =
            self.catalog().logged.spans.iter().map(|it| it.rounds.clone()).find(is_ahead)?;
        let mut shares = history.shares.rounds.lock();
        let slot = shares.iter().position(Option::is_none)?;
        shares[slot] = Some(rounds.clone());
        Some(Share { db: self.clone(), slot, rounds })
    }
}

impl Share {
    pub fn write(self) -> io::Result<()> {
        let (db, (part_draft, run_draft)) = (&self.db, DRAFTS[self.slot]);
        let (history, recent, mut open) = (db.history(), Mutex::default(), None);
        for number in self.rounds.clone() {
            let Some(logged) = db.read_logged(number)? else { return Ok(()) };
            let part = match &mut open {
                Some(part) => part,
                none => none.insert(OpenPart::new(db.create_part(part_draft)?, &logged.0.header)),
            };
            part.push(&logged, number + 1 == self.rounds.end, history.index().secret(), &recent)?;
        }
        let part = open.expect("a share has a round").finish(&*history.disk)?;
        db.publish_part(part, run_draft, recent.into_inner().postings)
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        let shares = &self.db.history().shares;
        shares.rounds.lock()[self.slot] = None;
        shares.ended.notify_all();
    }
}
