//! The threads that copy the log into history, and keep history in order.

mod balances;
mod bucket;
mod config;
mod gateway;
mod joining;
mod listing;
mod offsite;
mod s3_calls;

use std::time::{Duration, Instant};
use std::{fmt, io, mem::take, sync::Arc, thread};

use headwater_format::Manifest;
use headwater_store::{Backlog, Database};
use headwater_threads::Pool;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};
use tracing::{info, warn};

pub(crate) use bucket::Bucket;
pub use config::HistoryConfig;
pub(crate) use joining::allow_new_store;
pub(crate) use offsite::use_bucket;

use crate::clock;

/// Each step then has a few rounds to write.
const WRITE_PAUSE: Duration = Duration::from_millis(20);
const TIDY_PAUSE: Duration = Duration::from_millis(10);
/// Also paces the search for damage, and further tries after an error.
const LOOK_AROUND: Duration = Duration::from_secs(1);
const BETWEEN_SCRUBS: Duration = Duration::from_secs(24 * 3600);
/// With the head's clock far behind this machine's, every part looks overdue.
const BETWEEN_ENDS: Duration = Duration::from_secs(3600);
/// About an hour's at 20,000 transfers a second.
const DRAWER_PARTS: usize = 1024;
const UNWRITABLE: &str = "history cannot be written";
const LONGEST_ASIDE_PAUSE: Duration = Duration::from_secs(3600);

/// Returns what to notify when the log has grown.
pub(crate) fn spawn(db: &Database, config: &HistoryConfig) -> Arc<Notify> {
    let (keep_ms, mut next_look) = (config.keep_ms(), Instant::now());
    let expire = move |db: &Database| {
        keep_ms.inspect(|keep_ms| db.expire_history(clock::now().wall_ms, *keep_ms));
    };
    // Or what has expired would be taken for a hole, and filled in.
    expire(db);
    let (mut next_scrub, mut next_end, mut is_first_scrub) = (next_look, next_look, true);
    db.start_scrub_anywhere();
    repeat(db, "tidy", TIDY_PAUSE, move |db| {
        let now = Instant::now();
        if next_look <= now {
            next_look = now + LOOK_AROUND;
            expire(db);
            let scrubbed = (0..db.scrub_pace()).try_for_each(|_| {
                // The first pass began in the middle.
                if next_scrub <= now && !db.scrub_history()? && !take(&mut is_first_scrub) {
                    next_scrub = now + BETWEEN_SCRUBS;
                }
                io::Result::Ok(())
            });
            // These fail on a full disk, which only the step below can free.
            report(db, "scrub", "history cannot be checked", scrubbed.err());
            report(db, "stow", UNWRITABLE, db.stow_history(DRAWER_PARTS).err());
            if next_end <= now || db.saved().settled {
                let ended = db.end_part_if_due(clock::now().wall_ms);
                if matches!(ended, Ok(true)) {
                    next_end = now + BETWEEN_ENDS;
                }
                report(db, "end", UNWRITABLE, ended.err());
            }
        }
        db.tidy_history()
    });
    repeat(db, "balances", TIDY_PAUSE, balances::keep_some());
    repeat(db, "history", WRITE_PAUSE, Database::write_history_on_threads)
}

/// Tries the files that could not be read again, ever more seldom, for as long as history has a hole.
pub(crate) fn fill_from_aside(
    db: &Database,
    manifest: tokio::sync::watch::Receiver<Arc<Manifest>>,
) {
    let (mut next_try, mut pause) = (Instant::now(), LOOK_AROUND);
    let step = move |db: &Database| {
        if db.newest_hole().is_none() {
            (next_try, pause) = (Instant::now(), LOOK_AROUND);
        } else if next_try <= Instant::now() {
            (next_try, pause) = (Instant::now() + pause, LONGEST_ASIDE_PAUSE.min(2 * pause));
            let manifest = manifest.borrow().clone();
            db.fill_from_aside(&manifest)?;
        }
        Ok(Backlog::None)
    };
    repeat(db, "aside", TIDY_PAUSE, step);
}

/// Has a thread only while there is work.
fn repeat(
    db: &Database,
    name: &'static str,
    pause: Duration,
    mut step: impl FnMut(&Database) -> io::Result<Backlog> + Send + 'static,
) -> Arc<Notify> {
    let (db, pool, bell) = (db.clone(), Pool::new(name, 1), Arc::new(Notify::new()));
    let own_pool = pool.clone();
    let mut work_off = move || {
        loop {
            let stepped = step(&db);
            report(&db, name, UNWRITABLE, stepped.as_ref().err());
            match stepped? {
                Backlog::None => return io::Result::Ok(Backlog::None),
                left if own_pool.must_give_way() => return Ok(left),
                Backlog::Large => {}
                Backlog::Some => thread::sleep(pause),
            }
        }
    };
    let rung = bell.clone();
    tokio::spawn(async move {
        loop {
            let result;
            (result, work_off) = pool.run(move || (work_off(), work_off)).await;
            if let Ok(Backlog::None) = result {
                let _ = timeout(LOOK_AROUND, rung.notified()).await;
            }
            sleep(result.map_or(LOOK_AROUND, |_| pause)).await;
        }
    });
    bell
}

/// Keeps a task's error for the status, and logs when it starts and ends.
fn report(db: &Database, task: &'static str, what: &str, error: Option<impl fmt::Display>) {
    let trouble = error.map(|error| format!("{what}: {error}"));
    match (db.note_trouble(task, trouble.clone()), trouble) {
        (None, Some(trouble)) => warn!(task, ?trouble, "history is in trouble; still trying"),
        (Some(_), None) => info!(task, "history works again"),
        _ => {}
    }
}
