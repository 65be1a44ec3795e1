//! The same log and id index on two storage libraries. Neither prunes, which favours them.

use std::path::Path;

use fjall::{CompressionType, Keyspace, KeyspaceCreateOptions, KvSeparationOptions, PersistMode};
use headwater_format::{EntryId, Round, TransferId, encode};
use headwater_store::Record;
use redb::{ReadableDatabase, ReadableTable, TableDefinition};

use crate::Engine;

fn record_key(record: &Record) -> Vec<u8> {
    match record {
        Record::Round(round) => [&round.header.number.to_be_bytes()[..], &[0]].concat(),
        Record::Certified(it) => [&it.number().to_be_bytes()[..], &[1]].concat(),
        _ => Vec::new(),
    }
}

/// Each transfer id and spent entry id, with its round and position.
fn index(round: &Round) -> impl Iterator<Item = ([u8; 32], Vec<u8>)> {
    round.inputs.transfers().zip(&round.results.ids).zip(0u32..).flat_map(
        |((mut bytes, id), at)| {
            let (_, inputs): (u8, Vec<EntryId>) =
                borsh::BorshDeserialize::deserialize(&mut bytes).unwrap();
            let place = encode(&(round.header.number, at));
            inputs
                .into_iter()
                .map(|input| input.0)
                .chain([id.0])
                .map(move |key| (key, place.clone()))
        },
    )
}

pub struct Fjall {
    database: fjall::Database,
    records: Keyspace,
    index: Keyspace,
}

impl Fjall {
    pub fn open(path: &Path) -> Self {
        let builder = fjall::Database::builder(path).journal_compression(CompressionType::None);
        let database = builder.open().unwrap();
        let blobs = KvSeparationOptions::default().compression(CompressionType::None);
        let options = || KeyspaceCreateOptions::default().with_kv_separation(Some(blobs));
        let records = database.keyspace("records", options).unwrap();
        let index = database.keyspace("index", KeyspaceCreateOptions::default).unwrap();
        Self { database, records, index }
    }
}

impl Engine for Fjall {
    fn append(&mut self, record: &Record) {
        let mut batch = self.database.batch().durability(Some(PersistMode::SyncData));
        batch.insert(&self.records, record_key(record), encode(record));
        if let Record::Round(round) = record {
            index(round).for_each(|(key, place)| batch.insert(&self.index, key, place));
        }
        batch.commit().unwrap();
    }

    fn has(&self, id: TransferId) -> bool {
        self.index.contains_key(id.0).unwrap()
    }
}

const RECORDS: TableDefinition<&[u8], &[u8]> = TableDefinition::new("records");
const INDEX: TableDefinition<[u8; 32], &[u8]> = TableDefinition::new("index");

pub struct Redb(redb::Database);

impl Redb {
    pub fn open(path: &Path) -> Self {
        Self(redb::Database::builder().set_cache_size(64 << 20).create(path).unwrap())
    }
}

impl Engine for Redb {
    fn append(&mut self, record: &Record) {
        let write = self.0.begin_write().unwrap();
        write
            .open_table(RECORDS)
            .unwrap()
            .insert(&record_key(record)[..], &encode(record)[..])
            .unwrap();
        if let Record::Round(round) = record {
            let mut table = write.open_table(INDEX).unwrap();
            index(round).for_each(|(key, place)| drop(table.insert(key, &place[..]).unwrap()));
        }
        write.commit().unwrap();
    }

    fn has(&self, id: TransferId) -> bool {
        self.0.begin_read().unwrap().open_table(INDEX).unwrap().get(id.0).unwrap().is_some()
    }
}
