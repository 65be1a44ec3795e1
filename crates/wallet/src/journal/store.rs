//! The store under the cache.

use std::collections::VecDeque;
use std::sync::Arc;
use std::{io, path::Path};

use headwater_book::{Durable, Rows, Written};
use headwater_pile::{Pile, Settings};
use parking_lot::Mutex;

type Write = Arc<(Written, Durable)>;

/// In the cache's folder. Releases before 0.11.0 have their [own files](super::old_store) there.
pub const ROWS_FOLDER: &str = "rows";

/// A clone is the same store.
#[derive(Clone)]
pub struct Store(Arc<Shared>);

struct Shared {
    pile: Pile,
    queue: Mutex<Queue>,
    /// How many writes the pile has had. It is held during each.
    written: Mutex<u64>,
}

#[derive(Default)]
struct Queue {
    is_deferred: bool,
    /// Each stays until the pile has it.
    writes: VecDeque<Write>,
    count: u64,
}

impl Store {
    /// `cache` is the cache's folder.
    pub fn open(cache: &Path) -> io::Result<Self> {
        Self::at(&cache.join(ROWS_FOLDER))
    }

    pub(super) fn at(folder: &Path) -> io::Result<Self> {
        let pile = Pile::open(folder, Settings::new(Self::HASHED))?;
        Ok(Self(Arc::new(Shared { pile, queue: Mutex::default(), written: 0.into() })))
    }

    /// From now on a write can be read at once, and reaches the pile only by [`Self::write_through`].
    pub(crate) fn defer(&self) {
        self.0.queue.lock().is_deferred = true;
    }

    pub(crate) fn writes(&self) -> u64 {
        self.0.queue.lock().count
    }

    /// Returns once the pile has the first `count` writes.
    pub(crate) fn write_through(&self, count: u64) -> io::Result<()> {
        let mut written = self.0.written.lock();
        while *written < count {
            let write = self.0.queue.lock().writes[0].clone();
            self.0.pile.write(&write.0)?;
            match write.1 {
                Durable::Later => {}
                Durable::Soon => self.0.pile.sync_soon(),
                Durable::Now => self.0.pile.sync()?,
            }
            self.0.queue.lock().writes.pop_front();
            *written += 1;
        }
        Ok(())
    }
}

impl Rows for Store {
    const CHECKS_READS: bool = true;

    fn get(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        let queued = self.0.queue.lock().writes.iter().rev().find_map(|it| it.0.get(key).cloned());
        queued.map_or_else(|| self.0.pile.get(key), |it| Ok(Some(it)))
    }

    fn scan(&self, first: &[u8], visit: impl FnMut(&[u8], &[u8]) -> bool) -> io::Result<()> {
        self.write_through(self.writes())?;
        self.0.pile.scan(first, visit)
    }

    fn write(&mut self, rows: Written, durable: Durable) -> io::Result<()> {
        let is_deferred = {
            let mut queue = self.0.queue.lock();
            queue.writes.push_back((rows, durable).into());
            queue.count += 1;
            queue.is_deferred
        };
        if is_deferred { Ok(()) } else { self.write_through(self.writes()) }
    }

    fn warm(&self, keys: &[[u8; 17]]) {
        self.0.pile.warm(keys.iter().map(|it| &it[..]));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_deferred_write_is_read_at_once_and_reaches_the_pile_in_its_turn() {
        let folder = tempfile::tempdir().unwrap();
        let mut store = Store::open(folder.path()).unwrap();
        store.defer();
        (1..=3).for_each(|value| {
            store
                .write(Written::from_iter([([0][..].into(), vec![value])]), Durable::Later)
                .unwrap()
        });
        for count in 0..=2 {
            store.write_through(count.into()).unwrap();
            assert_eq!(store.0.pile.get(&[0]).unwrap(), (count > 0).then(|| vec![count]));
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
