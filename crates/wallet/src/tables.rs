//! The embedded store under the journal.

use std::path::Path;

use anyhow::Result;
use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition};

const CACHE_BYTES: usize = 32 << 20;

#[derive(Clone, Copy)]
pub enum Table {
    Open,
    Ended,
    Facts,
}

/// A key with no value is removed.
pub type Change<'a> = (Table, &'a [u8], Option<Vec<u8>>);

const TABLES: [TableDefinition<&[u8], &[u8]>; 3] =
    [TableDefinition::new("open"), TableDefinition::new("ended"), TableDefinition::new("facts")];

pub struct Tables(Database);

impl Tables {
    pub fn open(path: &Path) -> Result<Self> {
        let tables = Self(Database::builder().set_cache_size(CACHE_BYTES).create(path)?);
        tables.write([])?;
        Ok(tables)
    }

    pub fn get(&self, table: Table, key: &[u8]) -> Result<Option<Vec<u8>>> {
        let table = self.0.begin_read()?.open_table(TABLES[table as usize])?;
        Ok(table.get(key)?.map(|value| value.value().to_vec()))
    }

    pub fn all(&self, table: Table) -> Result<Vec<(Vec<u8>, Vec<u8>)>> {
        let table = self.0.begin_read()?.open_table(TABLES[table as usize])?;
        let rows = table
            .iter()?
            .map(|row| row.map(|(key, value)| (key.value().into(), value.value().into())));
        Ok(rows.collect::<Result<_, _>>()?)
    }

    /// All or nothing, and durable on return.
    pub fn write<'a>(&self, changes: impl IntoIterator<Item = Change<'a>>) -> Result<()> {
        let batch = self.0.begin_write()?;
        let mut tables =
            TABLES.map(|it| batch.open_table(it)).into_iter().collect::<Result<Vec<_>, _>>()?;
        for (table, key, value) in changes {
            match value {
                Some(value) => tables[table as usize].insert(key, &value[..])?,
                None => tables[table as usize].remove(key)?,
            };
        }
        drop(tables);
        Ok(batch.commit()?)
    }
}
