//! Sorted rows that pile up for years. Neither a start nor a write costs more for the rows before it.
//!
//! **A read gives what was written, or fails with `InvalidData`.** That holds for a row's absence too.
//! Each byte that a read rests on has a checksum, which depends on its file and its place there. The
//! one exception is that a crash, or a copy, can lack the newest writes.
//!
//! | File | Holds |
//! |---|---|
//! | `contents` | Which of the others count |
//! | `N.log` | The newest writes, which are also in memory |
//! | `values` | The older rows' values. It only grows, so a value is never written again. |
//! | `ID.run` | The older rows' keys, sorted. Runs of like size are merged. |
//!
//! No row can be removed, and a value that is replaced after it has left the log keeps its room.
//! `journal/decisions/the-wallets-store.md` says why no library does this job.

mod block;
mod chores;
mod contents;
mod filter;
mod log;
mod merged;
mod recent;
mod run;
#[cfg(test)]
mod tests;
mod values;

use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::thread::JoinHandle;

use headwater_store::{Disk, RealDisk};
use parking_lot::{Condvar, Mutex};

use contents::Contents;
use filter::{Filter, Probe};
use log::Log;
use merged::{Merged, Source};
use recent::Recent;
use run::Run;
use values::Values;

/// Says what was found wrong. The folder then never opens again.
const DAMAGE_FILE: &str = "damage";
/// With so many logs, a write waits for the oldest to become a run.
const MAX_LOGS: usize = 4;

#[derive(Debug, Clone, Copy)]
pub struct Settings {
    /// A key that starts with this byte goes on with a hash of at least eight bytes. Only for such
    /// keys is it quick to find that there is no row. It must be the same at every start.
    pub hashed: u8,
    /// A log is full with so many bytes of rows. It bounds what a start replays.
    pub log_bytes: usize,
    /// The most that filters take in memory. Those of the oldest runs are left in their files.
    pub filter_bytes: u64,
    /// A start checks every file if they have no more than this. Else that goes on in the background.
    pub checked_bytes: u64,
}

impl Settings {
    pub const fn new(hashed: u8) -> Self {
        Self { hashed, log_bytes: 16 << 20, filter_bytes: 128 << 20, checked_bytes: 8 << 20 }
    }
}

pub struct Pile {
    shared: Arc<Shared>,
    /// Held through each write.
    writing: Mutex<()>,
    chores: Option<JoinHandle<()>>,
}

struct Shared {
    disk: Arc<dyn Disk>,
    settings: Settings,
    values: Values,
    view: Mutex<Arc<View>>,
    /// As the file has them. It is held while that is replaced.
    contents: Mutex<Contents>,
    wishes: Mutex<Wishes>,
    /// Rung when the wishes or the view change, or at a failure.
    bell: Condvar,
    is_closing: AtomicBool,
    /// The first error of a write or a chore, or the first damage. No write follows it.
    failure: OnceLock<(ErrorKind, String)>,
}

/// Where the rows are, oldest first. Writes go to the last of `recents`.
#[derive(Clone)]
struct View {
    runs: Vec<(Arc<Run>, Option<Arc<Filter>>)>,
    recents: Vec<Arc<Recent>>,
}

#[derive(Default)]
struct Wishes {
    sync: bool,
    /// A log is full, or a merge has ended.
    review: bool,
}

fn damaged(what: impl Into<String>) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, what.into())
}

/// None if it is missing.
fn read_file(folder: &dyn Disk, name: &str) -> io::Result<Option<Vec<u8>>> {
    match folder.open(name) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        file => file.and_then(|it| it.read_vec(0, it.size()? as usize)).map(Some),
    }
}

impl Pile {
    /// Makes an empty one if the folder is missing, or has none of its files.
    pub fn open(folder: &Path, settings: Settings) -> io::Result<Self> {
        Self::on(Arc::new(RealDisk::open(folder)?), settings)
    }

    fn on(disk: Arc<dyn Disk>, settings: Settings) -> io::Result<Self> {
        let folder = &*disk;
        if let Some(what) = read_file(folder, DAMAGE_FILE)? {
            return Err(damaged(String::from_utf8_lossy(&what)));
        }
        let contents = Contents::open(folder)?;
        let values = Values::open(folder, &contents.values)?;
        let run = |about| Ok((Arc::new(Run::open(folder, about)?), None));
        let runs = contents.runs.iter().copied().map(run).collect::<io::Result<_>>()?;
        let (mut recents, mut chain) = (Vec::new(), contents.chain);
        for number in contents.logs(folder)? {
            let (log, writes) = Log::open(folder, number, chain)?;
            chain = log.chain();
            let recent = Recent::new(log, &settings);
            writes.into_iter().for_each(|rows| recent.add(rows));
            recents.push(Arc::new(recent));
        }
        let shared = Arc::new(Shared {
            disk: disk.clone(),
            settings,
            values,
            view: Arc::new(View { runs, recents }).into(),
            contents: contents.clone().into(),
            wishes: Wishes { sync: false, review: true }.into(),
            bell: Condvar::new(),
            is_closing: false.into(),
            failure: OnceLock::new(),
        });
        let is_small = contents.bytes() <= settings.checked_bytes;
        if is_small {
            chores::check_all(&shared, || true)?;
        }
        contents.remove_others(folder)?;
        let chores = Some(chores::start(shared.clone(), !is_small)?);
        Ok(Self { shared, writing: Mutex::new(()), chores })
    }

    pub fn get(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        self.shared.noted(self.find(key))
    }

    /// Has the processor fetch the filters' lines for keys that are about to be asked for.
    pub fn warm<'a>(&self, keys: impl Iterator<Item = &'a [u8]>) {
        let view = self.shared.view();
        for probe in keys.filter_map(|key| Probe::of(key, self.shared.settings.hashed)) {
            view.recents.iter().for_each(|it| it.warm(probe));
            view.runs.iter().flat_map(|it| &it.1).for_each(|it| it.warm(probe));
        }
    }

    fn find(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        let (view, probe) = (self.shared.view(), Probe::of(key, self.shared.settings.hashed));
        if let Some(value) = view.recents.iter().rev().find_map(|it| it.get(key, probe)) {
            return Ok(Some(value));
        }
        for (run, filter) in view.runs.iter().rev() {
            if probe.map_or(Ok(true), |probe| run.may_have(probe, filter.as_deref()))?
                && let Some((found, value)) = run.rows_from(key)?.row()
                && found == key
            {
                return self.shared.values.read(value).map(|it| Some(it.into()));
            }
        }
        Ok(None)
    }

    /// Visits the rows from `first` on, until `visit` returns false. It may miss a write that is made meanwhile.
    pub fn scan(
        &self,
        first: &[u8],
        mut visit: impl FnMut(&[u8], &[u8]) -> bool,
    ) -> io::Result<()> {
        let mut scan = || {
            let (view, mut sources) = (self.shared.view(), Vec::<Box<dyn Source>>::new());
            for (run, _) in &view.runs {
                sources.push(Box::new(run.rows_from(first)?));
            }
            sources.extend(view.recents.iter().map(|it| Box::new(it.rows_from(first)) as _));
            let mut rows = Merged::new(sources);
            while let Some((key, value)) = rows.row()
                && visit(key, &self.shared.values.read(value)?)
            {
                rows.advance()?;
            }
            Ok(())
        };
        self.shared.noted(scan())
    }

    /// All of them or none. It outlasts the process at once, and the machine after [`Self::sync`].
    pub fn write<'a, K: AsRef<[u8]> + 'a>(
        &self,
        rows: impl IntoIterator<Item = (&'a K, &'a Vec<u8>)>,
    ) -> io::Result<()> {
        let (shared, _turn) = (&self.shared, self.writing.lock());
        shared.check()?;
        // Sorted, they go into the tree along the same paths.
        let mut rows = Vec::from_iter(rows.into_iter().map(|(key, value)| (key.as_ref(), value)));
        rows.sort_unstable_by_key(|it| it.0);
        let mut bytes = Vec::with_capacity(rows.iter().map(|it| block::room(it.0, it.1)).sum());
        rows.iter().for_each(|(key, value)| block::push_row(&mut bytes, key, &[value]));
        let recent = shared.newest();
        shared.fatal(recent.log.append(&bytes))?;
        recent.add(bytes);
        if recent.bytes() >= shared.settings.log_bytes {
            shared.fatal(self.begin_log())?;
        }
        Ok(())
    }

    fn begin_log(&self) -> io::Result<()> {
        let shared = &self.shared;
        let mut wishes = shared.wishes.lock();
        while shared.view().recents.len() >= MAX_LOGS {
            shared.check()?;
            shared.bell.wait(&mut wishes);
        }
        drop(wishes);
        let next = Recent::new(shared.newest().log.next(&*shared.disk)?, &shared.settings);
        shared.edit_view(|view| view.recents.push(next.into()));
        shared.wish(|wishes| wishes.review = true);
        Ok(())
    }

    /// Makes all earlier writes durable. Writes go on meanwhile.
    pub fn sync(&self) -> io::Result<()> {
        self.shared.sync()
    }

    /// The same in the background. If that fails, so does a later write.
    pub fn sync_soon(&self) {
        self.shared.wish(|wishes| wishes.sync = true);
    }
}

/// It leaves little for the next start to replay. A process may also just end.
impl Drop for Pile {
    fn drop(&mut self) {
        if self.shared.check().is_ok()
            && self.shared.newest().bytes() >= self.shared.settings.log_bytes / 16
        {
            let _ = self.begin_log();
        }
        self.shared.is_closing.store(true, Relaxed);
        self.shared.wish(|wishes| wishes.review = true);
        self.chores.take().into_iter().for_each(|it| _ = it.join());
    }
}

impl Shared {
    fn view(&self) -> Arc<View> {
        self.view.lock().clone()
    }

    fn edit_view(&self, edit: impl FnOnce(&mut View)) {
        // What the edit drops is freed outside the lock, by this or a later reader.
        let _old = self.view();
        edit(Arc::make_mut(&mut self.view.lock()));
    }

    fn newest(&self) -> Arc<Recent> {
        self.view().recents.last().expect("there is always a log").clone()
    }

    fn wish(&self, change: impl FnOnce(&mut Wishes)) {
        change(&mut self.wishes.lock());
        self.bell.notify_all();
    }

    fn sync(&self) -> io::Result<()> {
        self.check()?;
        self.fatal(self.view().recents.iter().try_for_each(|it| it.log.sync(&*self.disk)))
    }

    fn check(&self) -> io::Result<()> {
        self.failure.get().map_or(Ok(()), |(kind, why)| Err(io::Error::new(*kind, why.clone())))
    }

    /// A read that the system refuses can be tried again. Damage cannot.
    fn noted<T>(&self, outcome: io::Result<T>) -> io::Result<T> {
        match outcome {
            Err(error) if error.kind() == ErrorKind::InvalidData => self.fatal(Err(error)),
            outcome => outcome,
        }
    }

    fn fatal<T>(&self, outcome: io::Result<T>) -> io::Result<T> {
        outcome.inspect_err(|error| {
            if error.kind() == ErrorKind::InvalidData {
                let note = self.disk.create(DAMAGE_FILE);
                let _ = note.and_then(|it| it.write_at(0, error.to_string().as_bytes()));
            }
            self.failure.get_or_init(|| (error.kind(), error.to_string()));
            self.wish(|_| {});
        })
    }
}
