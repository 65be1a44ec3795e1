//! The embedded store under the cache.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::{io, path::Path};

use headwater_book::Rows;
use headwater_table::Table;
use parking_lot::Mutex;

/// With whether it must be durable.
type Write = Arc<(BTreeMap<Vec<u8>, Vec<u8>>, bool)>;

/// A clone is the same store.
#[derive(Clone)]
pub struct Store(Arc<Shared>);

struct Shared {
    table: Table,
    queue: Mutex<Queue>,
    /// How many writes the table has had. It is held during each.
    written: Mutex<u64>,
}

#[derive(Default)]
struct Queue {
    is_deferred: bool,
    /// Each stays until the table has it.
    writes: VecDeque<Write>,
    count: u64,
}

impl Store {
    fn new(table: Table) -> Self {
        Self(Arc::new(Shared { table, queue: Mutex::default(), written: 0.into() }))
    }

    pub fn open(folder: &Path, table: &str) -> io::Result<Self> {
        Table::open(folder, table).map(Self::new)
    }

    pub fn open_unless_only(folder: &Path, table: &str, other: &str) -> io::Result<Option<Self>> {
        Ok(Table::open_unless_only(folder, table, other)?.map(Self::new))
    }

    pub fn with_short_log(self, table: &str) -> io::Result<Self> {
        let shared = Arc::into_inner(self.0).expect("it has just been opened");
        shared.table.with_short_log(table).map(Self::new)
    }

    pub fn sibling(&self, table: &str) -> io::Result<Self> {
        self.table().sibling(table).map(Self::new)
    }

    pub(super) fn table(&self) -> &Table {
        &self.0.table
    }

    /// From now on a write can be read at once, and reaches the table only by [`Self::write_through`].
    pub(crate) fn defer(&self) {
        self.0.queue.lock().is_deferred = true;
    }

    pub(crate) fn writes(&self) -> u64 {
        self.0.queue.lock().count
    }

    /// Returns once the table has the first `count` writes.
    pub(crate) fn write_through(&self, count: u64) -> io::Result<()> {
        let mut written = self.0.written.lock();
        while *written < count {
            let write = self.0.queue.lock().writes[0].clone();
            self.table().write(&write.0, write.1)?;
            self.0.queue.lock().writes.pop_front();
            *written += 1;
        }
        Ok(())
    }
}

impl Rows for Store {
    /// 32 MiB.
    const FILTER_WORDS: usize = 4 << 20;

    fn get(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        let queued = self.0.queue.lock().writes.iter().rev().find_map(|it| it.0.get(key).cloned());
        queued.map_or_else(|| self.table().get(key), |it| Ok(Some(it)))
    }

    fn scan(&self, first: &[u8], visit: impl FnMut(&[u8], &[u8]) -> bool) -> io::Result<()> {
        self.write_through(self.writes())?;
        self.table().scan(first.., visit)
    }

    fn write(&mut self, rows: BTreeMap<Vec<u8>, Vec<u8>>, is_durable: bool) -> io::Result<()> {
        let is_deferred = {
            let mut queue = self.0.queue.lock();
            queue.writes.push_back((rows, is_durable).into());
            queue.count += 1;
            queue.is_deferred
        };
        if is_deferred { Ok(()) } else { self.write_through(self.writes()) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_deferred_write_is_read_at_once_and_reaches_the_table_in_its_turn() {
        let folder = tempfile::tempdir().unwrap();
        let mut store = Store::open(folder.path(), "rows").unwrap();
        store.defer();
        (1..=3).for_each(|value| store.write([(vec![0], vec![value])].into(), false).unwrap());
        for count in 0..=2 {
            store.write_through(count.into()).unwrap();
            assert_eq!(store.table().get(&[0]).unwrap(), (count > 0).then(|| vec![count]));
            assert_eq!(store.get(&[0]).unwrap(), Some(vec![3]));
        }
        let mut seen = Vec::new();
        let visit = |_: &[u8], value: &[u8]| {
            seen.extend_from_slice(value);
            true
        };
        store.scan(&[], visit).unwrap();
        assert_eq!(seen, [3]);
    }
}
