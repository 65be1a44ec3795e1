//! What goes on in the background: syncs, turning full logs into runs, merges, and a check of all files.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::{self, JoinHandle, Scope};
use std::time::Duration;

use parking_lot::Mutex;

use crate::merged::{Merged, Source};
use crate::run::{self, Run};
use crate::{Shared, Wishes, log};

/// About so many runs of one size are merged. A key is then written once more for each eightfold
/// growth, and a look-up asks some four more filters.
const FAN_IN: u64 = 8;
/// A longer merge is given up when the pile closes. Shorter ones end, or a program that runs for only
/// a moment would never merge.
const SHORT_MERGE_ROWS: u64 = 2_000_000;
/// The check in the background reads up to some 30 MB a second.
const BLOCKS_BETWEEN_PAUSES: u32 = 100;
const PAUSE: Duration = Duration::from_millis(10);

/// The ids of the runs that are being merged.
type Busy = Mutex<BTreeSet<u64>>;

pub fn start(shared: Arc<Shared>, checks_all: bool) -> io::Result<JoinHandle<()>> {
    thread::Builder::new().name("pile".into()).spawn(move || {
        let (shared, busy) = (&*shared, &Busy::default());
        thread::scope(|scope| {
            if checks_all {
                beside(scope, shared, "pile-check", || check_slowly(shared));
            }
            let _ = shared.fatal(serve(shared, busy, scope));
        })
    })
}

/// False if there is no thread for it. No chore is so urgent that the pile should fail for that.
fn beside<'a>(
    scope: &'a Scope<'a, '_>,
    shared: &'a Shared,
    name: &str,
    chore: impl FnOnce() -> io::Result<()> + Send + 'a,
) -> bool {
    let chore = || _ = shared.fatal(chore());
    thread::Builder::new().name(name.into()).spawn_scoped(scope, chore).is_ok()
}

fn serve<'a>(shared: &'a Shared, busy: &'a Busy, scope: &'a Scope<'a, '_>) -> io::Result<()> {
    loop {
        let mut wishes = shared.wishes.lock();
        shared.bell.wait_while(&mut wishes, |it| !it.sync && !it.review);
        let Wishes { sync, .. } = std::mem::take(&mut *wishes);
        drop(wishes);
        let is_closing = shared.is_closing.load(Relaxed);
        shared.check()?;
        if sync {
            shared.sync()?;
        }
        while shared.view().recents.len() > 1 {
            make_run(shared)?;
        }
        let runs = next_merge(shared, busy);
        let ids = BTreeSet::from_iter(runs.iter().map(|it| it.about.id));
        busy.lock().extend(&ids);
        if !runs.is_empty()
            && !beside(scope, shared, "pile-merge", move || merge(shared, busy, runs))
        {
            busy.lock().retain(|it| !ids.contains(it));
        }
        if is_closing {
            return Ok(());
        }
        fit_filters(shared)?;
    }
}

/// Of the oldest log, which must not be the only one.
fn make_run(shared: &Shared) -> io::Result<()> {
    let view = shared.view();
    let (recent, next) = (&view.recents[0], &view.recents[1]);
    let mut values = shared.values.draft(shared.contents.lock().values);
    let run = Run::write(&*shared.disk, (shared.settings.hashed, recent.count_hashed()), |run| {
        let mut rows = recent.rows_from(&[]);
        while let Some((key, value)) = rows.row() {
            run.add(key, values.add(value)?)?;
            rows.advance()?;
        }
        Ok(())
    })?;
    let (values, filter) = (values.finish()?, run.read_filter()?);
    let mut contents = shared.contents.lock();
    contents.runs.push(run.about);
    (contents.values, contents.first_log) = (values, next.log.number);
    contents.chain = recent.log.chain();
    contents.write(&*shared.disk)?;
    shared.edit_view(|view| {
        view.runs.push((run.into(), Some(filter.into())));
        view.recents.remove(0);
    });
    drop(contents);
    shared.wish(|_| {});
    shared.disk.remove(&log::name(recent.log.number))
}

/// The newest runs, back to one that is much smaller than all after it. None of them is being merged.
fn next_merge(shared: &Shared, busy: &Busy) -> Vec<Arc<Run>> {
    // A merge that ends changes the view first, so this order shows none of its runs as free.
    let busy = busy.lock();
    let (view, mut newer) = (shared.view(), 0);
    for (at, (run, _)) in view.runs.iter().enumerate().rev() {
        if busy.contains(&run.about.id) {
            break;
        } else if newer > 0 && run.about.rows * (FAN_IN - 1) <= newer {
            return view.runs[at..].iter().map(|it| it.0.clone()).collect();
        }
        newer += run.about.rows;
    }
    Vec::new()
}

fn merge(shared: &Shared, busy: &Busy, runs: Vec<Arc<Run>>) -> io::Result<()> {
    let is_short = runs.iter().map(|it| it.about.rows).sum::<u64>() <= SHORT_MERGE_ROWS;
    let hashed = (shared.settings.hashed, runs.iter().map(|it| it.about.hashed_rows).sum());
    let merged = Run::write(&*shared.disk, hashed, |run| {
        let sources = runs.iter().map(|it| Ok(Box::new(it.rows_from(&[])?) as Box<dyn Source>));
        let mut rows = Merged::new(sources.collect::<io::Result<_>>()?);
        while let Some((key, value)) = rows.row() {
            if !is_short && shared.is_closing.load(Relaxed) {
                return Err(ErrorKind::Interrupted.into());
            }
            run.add(key, value)?;
            rows.advance()?;
        }
        Ok(())
    })?;
    let ids = Vec::from_iter(runs.iter().map(|it| it.about.id));
    let mut contents = shared.contents.lock();
    // After a failure, they may not be as the file has them.
    shared.check()?;
    let first = contents.runs.iter().position(|it| it.id == ids[0]).expect("they were busy");
    contents.runs.splice(first..first + ids.len(), [merged.about]);
    contents.write(&*shared.disk)?;
    shared
        .edit_view(|view| _ = view.runs.splice(first..first + ids.len(), [(merged.into(), None)]));
    drop(contents);
    busy.lock().retain(|it| !ids.contains(it));
    shared.wish(|wishes| wishes.review = true);
    ids.into_iter().try_for_each(|id| shared.disk.remove(&run::name(id)))
}

/// Keeps those of the newest runs in memory, as a small run's costs as much to ask as a large one's.
fn fit_filters(shared: &Shared) -> io::Result<()> {
    let mut room = shared.settings.filter_bytes;
    for (run, filter) in shared.view().runs.iter().rev() {
        let left = room.checked_sub(run.about.filter_bytes());
        room = left.unwrap_or(room);
        if left.is_some() != filter.is_some() && !shared.is_closing.load(Relaxed) {
            let filter = left.map(|_| run.read_filter()).transpose()?.map(Arc::new);
            shared.edit_view(|view| {
                let place = view.runs.iter_mut().find(|it| Arc::ptr_eq(&it.0, run));
                place.into_iter().for_each(|it| it.1 = filter.clone());
            });
        }
    }
    Ok(())
}

/// So damage shows while it can still be mended, and not only once that row is needed.
pub fn check_all(shared: &Shared, mut goes_on: impl FnMut() -> bool) -> io::Result<()> {
    let (runs, end) = (shared.view().runs.clone(), shared.contents.lock().values.end);
    // A merge checks the runs that it replaces.
    let runs = Vec::from_iter(runs.into_iter().map(|it| Arc::downgrade(&it.0)));
    runs.iter().filter_map(|it| it.upgrade()).try_for_each(|run| run.check(&mut goes_on))?;
    shared.values.0.check(0, end, &mut goes_on)
}

fn check_slowly(shared: &Shared) -> io::Result<()> {
    let mut count = 0;
    check_all(shared, || {
        count = (count + 1) % BLOCKS_BETWEEN_PAUSES;
        if count == 0 {
            thread::sleep(PAUSE);
        }
        !shared.is_closing.load(Relaxed)
    })
}
