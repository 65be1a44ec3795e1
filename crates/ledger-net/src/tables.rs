//! The cache's tables, as the ledger's archive. A read that fails never passes for "no such row".

use std::cell::RefCell;
use std::io::{self, ErrorKind};
use std::ops::RangeInclusive;
use std::{fmt, path::Path};

use headwater_ledger::{Archive, Rows, Shelf};
use headwater_table::Table;
use tokio::sync::watch;

const EIO: i32 = 5;

thread_local! {
    /// Some during [`look_up`], with the errors that may pass.
    static PASSING: RefCell<Option<Vec<io::Error>>> = const { RefCell::new(None) };
}

/// Runs a `query` that changes nothing. An error fails only this query, which may be tried again.
///
/// Anywhere else a failed read stops the ledger, as it may have acted on the result.
pub(crate) fn look_up<T>(query: impl FnOnce() -> T) -> io::Result<T> {
    PASSING.set(Some(Vec::new()));
    let answer = query();
    PASSING.take().into_iter().flatten().next().map_or(Ok(answer), Err)
}

/// As from a bad sector, and unlike a lack of memory, files or permission.
pub(crate) fn is_from_the_disk(error: &io::Error) -> bool {
    error.raw_os_error() == Some(EIO)
}

pub(crate) struct Tables {
    blocks: Table,
    index: Table,
    /// Whatever is sent here stops the ledger.
    errors: watch::Sender<Option<String>>,
}

impl Tables {
    pub fn open(folder: &Path, errors: watch::Sender<Option<String>>) -> io::Result<Self> {
        let blocks = Table::open(folder, "blocks")?;
        Ok(Self { index: blocks.sibling("index")?, blocks, errors })
    }

    /// Durably.
    pub fn store(&self, rows: Rows) -> io::Result<()> {
        rows.into_iter().try_for_each(|(shelf, rows)| self.of(shelf).ingest(rows))
    }

    /// Its height. For tables that may be damaged, which then tell nothing.
    pub fn newest_readable_block(&self) -> Option<u64> {
        Some(u64::from_be_bytes(self.blocks.last_key().ok()??.try_into().ok()?))
    }

    /// Stops the ledger if merging has met damage.
    pub fn check_workers(&self) {
        if let Err(error) = self.index.check_workers() {
            self.stop(error);
        }
    }

    fn of(&self, shelf: Shelf) -> &Table {
        match shelf {
            Shelf::Blocks => &self.blocks,
            Shelf::Index => &self.index,
        }
    }

    fn stop(&self, why: impl fmt::Display) {
        self.errors.send_replace(Some(format!("{self:?}: {why}")));
    }

    /// The next start then makes the cache again.
    fn stop_as_damaged(&self, why: &str) {
        self.index.note_damage(why);
        self.stop(why);
    }

    fn report(&self, error: io::Error, read_again: impl FnOnce() -> io::Result<()>) {
        let repeats =
            is_from_the_disk(&error) && read_again().is_err_and(|it| is_from_the_disk(&it));
        if repeats || error.kind() == ErrorKind::InvalidData {
            return self.stop_as_damaged(&error.to_string());
        }
        PASSING.with_borrow_mut(|passing| match passing {
            Some(errors) => errors.push(error),
            None => self.stop(error),
        });
    }
}

impl fmt::Debug for Tables {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(crate::cache::FOLDER)
    }
}

impl Archive for Tables {
    fn get(&self, shelf: Shelf, key: &[u8]) -> Option<Vec<u8>> {
        let read = || self.of(shelf).get(key);
        read().map_err(|error| self.report(error, || read().map(drop))).ok()?
    }

    fn scan(
        &self,
        shelf: Shelf,
        keys: RangeInclusive<&[u8]>,
        visit: &mut dyn FnMut(&[u8]) -> bool,
    ) {
        let (table, mut visited) = (self.of(shelf), 0);
        let scanned = table.scan(keys.clone(), |_, value| {
            visited += 1;
            visit(value)
        });
        if let Err(error) = scanned {
            let mut sound_rows = 0..visited;
            self.report(error, || table.scan(keys, |_, _| sound_rows.next().is_some()));
        }
    }

    fn report_missing(&self) {
        let may_pass = PASSING.with_borrow(|errors| errors.iter().flatten().next().is_some());
        if !may_pass && self.errors.borrow().is_none() {
            self.stop_as_damaged("it lacks a block");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const EMFILE: i32 = 24;

    /// Whether the ledger stops, and whether its next start finds the cache damaged.
    fn after(harm: impl FnOnce(&Tables, &Path)) -> (bool, bool) {
        let (folder, errors) = (tempfile::tempdir().unwrap(), watch::Sender::new(None));
        let open = || Tables::open(folder.path(), errors.clone());
        harm(&open().unwrap(), folder.path());
        let stops = errors.borrow().is_some();
        (stops, open().is_err())
    }

    #[test]
    fn only_a_disk_error_that_repeats_is_damage() {
        let error = io::Error::from_raw_os_error;
        for (first, second, is_damage) in
            [(EIO, None, false), (EMFILE, Some(EMFILE), false), (EIO, Some(EIO), true)]
        {
            let outcome = after(|tables, _| {
                let asked = look_up(|| {
                    tables.report(error(first), || second.map(error).map_or(Ok(()), Err));
                    tables.report_missing();
                });
                assert_eq!(asked.is_err(), !is_damage);
            });
            assert_eq!(outcome, (is_damage, is_damage));
        }
    }

    #[test]
    fn a_missing_block_is_damage() {
        assert_eq!(after(|tables, _| look_up(|| tables.report_missing()).unwrap()), (true, true));
    }

    #[test]
    fn damage_that_only_merging_meets_stops_the_ledger() {
        let rows = || {
            let row = |_| (rand::random::<[u8; 32]>().into(), rand::random::<[u8; 32]>().into());
            Rows::from([(Shelf::Index, (0..100).map(row).collect())])
        };
        let outcome = after(|tables, folder| {
            tables.store(rows()).unwrap();
            for file in folder.join("keyspaces/2/tables").read_dir().unwrap() {
                let file = std::fs::File::options().write(true).open(file.unwrap().path());
                std::os::unix::fs::FileExt::write_all_at(&file.unwrap(), b"rot", 100).unwrap();
            }
            while tables.errors.borrow().is_none() {
                let _ = tables.store(rows());
                std::thread::sleep(std::time::Duration::from_millis(100));
                tables.check_workers();
            }
        });
        assert_eq!(outcome, (true, true));
    }
}
