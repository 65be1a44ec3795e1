//! The embedded store under the cache.

use std::{collections::BTreeMap, io, path::Path};

use headwater_book::Rows;
use headwater_table::Table;

pub struct Store(pub(super) Table);

impl Store {
    pub fn open(folder: &Path, table: &str) -> io::Result<Self> {
        Table::open(folder, table).map(Self)
    }

    pub fn open_unless_only(folder: &Path, table: &str, other: &str) -> io::Result<Option<Self>> {
        Ok(Table::open_unless_only(folder, table, other)?.map(Self))
    }

    pub fn with_short_log(self, table: &str) -> io::Result<Self> {
        self.0.with_short_log(table).map(Self)
    }

    pub fn sibling(&self, table: &str) -> io::Result<Self> {
        self.0.sibling(table).map(Self)
    }
}

impl Rows for Store {
    fn get(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        self.0.get(key)
    }

    fn scan(&self, first: &[u8], visit: impl FnMut(&[u8], &[u8]) -> bool) -> io::Result<()> {
        self.0.scan(first.., visit)
    }

    fn write(&mut self, rows: BTreeMap<Vec<u8>, Vec<u8>>, is_durable: bool) -> io::Result<()> {
        self.0.write(rows, is_durable)
    }
}
