//! The file that says which of the others count. It is replaced whole.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_store::Disk;
use xxhash_rust::xxh3::xxh3_64;

use crate::{damaged, log, read_file, run, values};

const FILE: &str = "contents";
const DRAFT: &str = "new-contents";
const VERSION: u8 = 1;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Contents {
    pub values: values::About,
    /// Oldest first.
    pub runs: Vec<run::About>,
    /// They have all that came before this log, whose first write follows `chain`.
    pub first_log: u64,
    pub chain: u64,
}

fn log_number(name: &str) -> Option<u64> {
    name.strip_suffix(log::SUFFIX)?.parse().ok().filter(|it| log::name(*it) == name)
}

fn run_id(name: &str) -> Option<u64> {
    let id = u64::from_str_radix(name.strip_suffix(run::SUFFIX)?, 16).ok()?;
    (run::name(id) == name).then_some(id)
}

impl Contents {
    pub fn open(folder: &dyn Disk) -> io::Result<Self> {
        let Some(bytes) = read_file(folder, FILE)? else { return Self::begin(folder) };
        let sound = bytes.split_last_chunk().filter(|it| xxh3_64(it.0).to_le_bytes() == *it.1);
        match sound.and_then(|it| it.0.split_first()) {
            Some((&VERSION, body)) => borsh::from_slice(body),
            Some(_) => Err(io::Error::other("a later release has written it: run that one")),
            None => Err(damaged(format!("{FILE} fails its checksum"))),
        }
    }

    /// It is the first file of all.
    fn begin(folder: &dyn Disk) -> io::Result<Self> {
        let is_own = |it: &String| it == values::FILE || log_number(it).or(run_id(it)).is_some();
        if folder.list()?.iter().any(is_own) {
            return Err(damaged(format!("{FILE} is missing")));
        }
        let values = values::About::empty();
        let contents = Self { values, runs: Vec::new(), first_log: 0, chain: rand::random() };
        contents.write(folder).map(|()| contents)
    }

    pub fn write(&self, folder: &dyn Disk) -> io::Result<()> {
        let mut bytes = borsh::to_vec(&(VERSION, self))?;
        bytes.extend(xxh3_64(&bytes).to_le_bytes());
        let draft = folder.create(DRAFT)?;
        draft.write_at(0, &bytes)?;
        draft.sync()?;
        folder.rename(DRAFT, FILE)?;
        folder.sync_directory()
    }

    pub fn bytes(&self) -> u64 {
        self.values.end + self.runs.iter().map(|it| it.end).sum::<u64>()
    }

    /// The numbers of those that count, in order.
    pub fn logs(&self, folder: &dyn Disk) -> io::Result<Vec<u64>> {
        let mut numbers = Vec::from_iter(folder.list()?.iter().filter_map(|it| log_number(it)));
        numbers.retain(|it| *it >= self.first_log);
        numbers.sort_unstable();
        match numbers.first() {
            Some(first) if *first == self.first_log => Ok(numbers),
            None if self.first_log == 0 => Ok(vec![0]),
            _ => Err(damaged(format!("{} is missing", log::name(self.first_log)))),
        }
    }

    /// What a crash has left of a merge, or of a log that had become a run. File servers and
    /// backups add entries of their own, which are left alone.
    pub fn remove_others(&self, folder: &dyn Disk) -> io::Result<()> {
        // Whoever wrote these contents may have been killed before that was durable.
        folder.sync_directory()?;
        let is_left = |name: &String| {
            log_number(name).is_some_and(|it| it < self.first_log)
                || run_id(name).is_some_and(|id| self.runs.iter().all(|it| it.id != id))
        };
        folder.list()?.into_iter().filter(is_left).try_for_each(|it| folder.remove(&it))
    }
}
