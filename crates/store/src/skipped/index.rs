//! Says which files may have an id, from a few sorted runs on the disk, as history's index does.
//!
//! All of it can be made again from the files. Those that it lacks are searched one by one.

use std::{io, sync::Arc};

use parking_lot::Mutex;
use rangemap::RangeSet;

use super::filed::ShortId;
use crate::Disk;
use crate::files::{STEP_BYTES, SteppedFile};
use crate::history::{Place, Posting, Run, RunWriter, run_id};

const DRAFT: &str = "headwater-draft-index";

pub struct Index {
    disk: Arc<dyn Disk>,
    runs: Mutex<Vec<Arc<Run>>>,
}

/// Ids are hashes already, and a run stays balanced whatever they are.
fn hash(id: &ShortId) -> u64 {
    u64::from_le_bytes(*id) >> 16
}

fn files_of(runs: &[Arc<Run>]) -> RangeSet<u64> {
    runs.iter().flat_map(|run| run.rounds()).collect()
}

impl Index {
    pub fn open(disk: Arc<dyn Disk>, names: &[String]) -> io::Result<Self> {
        let mut runs = Vec::new();
        for (name, id) in names.iter().filter_map(|name| Some((name, run_id(name)?))) {
            match Run::open(&*disk, id).ok() {
                Some(run) => runs.push(Arc::new(run)),
                None => _ = disk.remove(name),
            }
        }
        Ok(Self { disk, runs: Mutex::new(runs) })
    }

    pub fn files(&self) -> RangeSet<u64> {
        files_of(&self.runs.lock())
    }

    /// For each id, the files that may have it. Also all the files that this has looked in.
    pub fn find(&self, ids: &[ShortId]) -> io::Result<(Vec<Vec<u64>>, RangeSet<u64>)> {
        let (runs, mut sound) = (self.runs.lock().clone(), Vec::new());
        let mut found = vec![Vec::new(); ids.len()];
        for run in runs {
            let search = |(id, files): (&ShortId, &mut Vec<u64>)| {
                let mut postings = run.seek(Posting { hash: hash(id), ..Posting::default() })?;
                while let Some(posting) = postings.current().filter(|it| it.hash == hash(id)) {
                    files.push(posting.place.round());
                    postings.advance()?;
                }
                io::Result::Ok(())
            };
            match ids.iter().zip(&mut found).try_for_each(search).ok() {
                Some(()) => sound.push(run),
                None => self.remove(&run),
            }
        }
        Ok((found, files_of(&sound)))
    }

    /// Takes files' numbers, each with its ids. One caller at a time, as for [`Self::merge`].
    pub fn add(&self, files: &[(u64, Vec<ShortId>)]) -> io::Result<()> {
        let mut postings = Vec::new();
        for (file, ids) in files {
            let place = Place::new(*file, 0);
            postings.extend(ids.iter().map(|id| Posting { hash: hash(id), place }));
        }
        postings.sort_unstable();
        let mut writer = self.writer(&files.iter().map(|(file, _)| *file..file + 1).collect())?;
        writer.extend(&postings)?;
        self.finish(writer)
    }

    /// Makes one of two runs of about the same size, and drops those that have only files before
    /// `first`. False if there are no such two.
    pub fn merge(&self, first: u64) -> io::Result<bool> {
        let runs = self.runs.lock().clone();
        let expired = runs.iter().filter(|run| run.rounds().all(|files| files.end <= first));
        expired.for_each(|run| self.remove(run));
        let mut runs = self.runs.lock().clone();
        runs.sort_by_key(|run| run.postings());
        let Some(pair) = runs.array_windows().find(|[a, b]| b.postings() <= 2 * a.postings())
        else {
            return Ok(false);
        };
        let (mut writer, mut inputs) = (self.writer(&files_of(pair))?, Vec::new());
        for run in pair {
            match run.seek(Posting::default()).ok() {
                Some(input) => inputs.push(input),
                None => {
                    self.remove(run);
                    return Ok(true);
                }
            }
        }
        while let Some((posting, input)) =
            inputs.iter_mut().filter_map(|it| Some((it.current()?, it))).min_by_key(|it| it.0)
        {
            writer.extend(&[posting])?;
            if input.advance().is_err() {
                self.remove(input.run());
                return Ok(true);
            }
        }
        self.finish(writer)?;
        pair.iter().for_each(|run| self.remove(run));
        Ok(true)
    }

    fn writer(&self, files: &RangeSet<u64>) -> io::Result<RunWriter> {
        let file = SteppedFile::new(self.disk.create(DRAFT)?, STEP_BYTES);
        Ok(RunWriter::new(file, DRAFT.into(), self.disk.secret(), 0, files))
    }

    fn finish(&self, writer: RunWriter) -> io::Result<()> {
        let run = Arc::new(writer.finish(&*self.disk)?);
        self.runs.lock().push(run);
        Ok(())
    }

    /// If its file stays, the next start finds it again, which does no harm.
    fn remove(&self, run: &Arc<Run>) {
        self.runs.lock().retain(|other| !Arc::ptr_eq(other, run));
        let _ = self.disk.remove(&run.name());
    }
}
