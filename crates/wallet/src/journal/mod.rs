//! Every payment id that the wallet has ever taken. Losing one could pay it twice, so a journal that
//! is missing, shared or cut short is refused, never started afresh.

mod migration;
mod recovery;

use std::collections::HashMap;
use std::fs::{self, DirBuilder, File, TryLockError};
use std::os::unix::fs::{DirBuilderExt, FileExt};
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use headwater_files::{Readers, write_new};
use headwater_format::{HeadId, decode, encode};

pub(crate) use recovery::{AccountRows, Bookmark, Unknown};

use crate::mark::IdHash;
use crate::payment::{EndedRecord, OpenRecord, PaymentId};
use crate::tables::{Table, Tables};

const VERSION: u8 = 2;
const TABLES_FOLDER: &str = "tables";
/// Locked while a wallet runs. It holds the number of commits, written after each is durable.
const COMMITS_FILE: &str = "commits";
/// Each table has these two rows. No payment id starts with `#`.
const IDENTITY_KEY: &[u8] = b"#identity";
const COMMITS_KEY: &[u8] = b"#commits";

pub struct Journal {
    tables: Tables,
    commits: u64,
    commits_file: File,
    /// Since the last commit.
    opened: HashMap<PaymentId, Vec<u8>>,
    ended: HashMap<PaymentId, EndedRecord>,
    rows: HashMap<(Table, Vec<u8>), Option<Vec<u8>>>,
}

impl Journal {
    /// Makes an empty journal in a folder that is new or empty.
    pub fn create(folder: &Path, head: HeadId) -> Result<()> {
        let name = folder.display();
        let made = DirBuilder::new().recursive(true).mode(0o700).create(folder);
        let mut files = made
            .and_then(|()| fs::read_dir(folder))
            .with_context(|| format!("cannot use {name}"))?;
        ensure!(files.next().is_none(), "{name} is not empty, and is left as it is");
        let identity = Table::ALL.map(|it| (it, IDENTITY_KEY, Some(encode(&(VERSION, head)))));
        Tables::open(&folder.join(TABLES_FOLDER))?.write(identity)?;
        write_new(&folder.join(COMMITS_FILE), encode(&0u64), Readers::OwnerOnly)
    }

    pub(crate) fn open(folder: &Path, head: HeadId) -> Result<Self> {
        let (name, commits_path) = (folder.display(), folder.join(COMMITS_FILE));
        ensure!(
            commits_path.exists() && folder.join(TABLES_FOLDER).exists(),
            "there is no journal in {name}. If this wallet has ever paid, find its journal or \
             a backup. If it is new, or those are lost, run `headwater wallet init`"
        );
        let commits_file = File::options().read(true).write(true).open(&commits_path);
        let commits_file = commits_file.with_context(|| format!("cannot open {name}"))?;
        match commits_file.try_lock() {
            Err(TryLockError::WouldBlock) => {
                bail!(
                    "another wallet is running on the journal in {name}: use that one, or stop it"
                )
            }
            locked => locked.with_context(|| format!("cannot lock {name}"))?,
        }
        let damaged = || {
            format!(
                "the journal in {name} is damaged. Move it aside, and restore a backup or run \
                 `headwater wallet init`: the wallet then catches up from the head"
            )
        };
        let tables = Tables::open(&folder.join(TABLES_FOLDER)).with_context(damaged)?;
        let mut commits: u64 = decode(&fs::read(&commits_path)?).with_context(damaged)?;
        // Without a word, the store starts a table afresh if it lacks a file, and takes some damage
        // in the middle of its log for a torn tail.
        for table in Table::ALL {
            let get = |key| tables.get(table, key).with_context(damaged);
            let identity = get(IDENTITY_KEY)?.with_context(damaged)?;
            let (version, its_head) = identity.split_first().with_context(damaged)?;
            ensure!(*version <= VERSION, "{name} is from a newer headwater: upgrade");
            ensure!(
                its_head == encode(&head),
                "the journal in {name} is for another head: give each head its own"
            );
            let kept = get(COMMITS_KEY)?.map_or(Ok(0), |it| decode(&it))?;
            ensure!(kept >= commits, "{}. It has {kept} of its {commits} commits", damaged());
            commits = kept;
        }
        let (opened, ended, rows) = Default::default();
        Ok(Self { tables, commits, commits_file, opened, ended, rows })
    }

    /// In the order of their arrival.
    pub(crate) fn open_payments(&self) -> Result<Vec<(PaymentId, OpenRecord)>> {
        let mut payments = Vec::new();
        for row in self.tables.all(Table::Open) {
            let (key, record) = row?;
            if let Some(id) = payment_id(&key)? {
                payments.push((id, decode::<OpenRecord>(&record)?));
            }
        }
        payments.sort_by_key(|(_, record)| record.arrival);
        Ok(payments)
    }

    /// Also sees what is not yet committed.
    pub(crate) fn ended(&self, id: &PaymentId) -> Result<Option<EndedRecord>> {
        let own = match self.ended.get(id) {
            Some(record) => Some(record.clone()),
            None => {
                self.tables.get(Table::Ended, id.as_bytes())?.map(|it| decode(&it)).transpose()?
            }
        };
        if own.as_ref().is_some_and(|it| it.is_paid() && it.order.is_some()) {
            return Ok(own);
        }
        // A payment in history outranks the journal's word that there was none, and may show its order.
        Ok(match self.found(IdHash::of(id))? {
            Some(found) if found.is_paid() => Some(found),
            found => own.or(found),
        })
    }

    pub(crate) fn put_open(&mut self, id: &PaymentId, record: &OpenRecord) {
        self.opened.insert(id.clone(), encode(record));
    }

    pub(crate) fn put_ended(&mut self, id: &PaymentId, record: EndedRecord) {
        self.opened.remove(id);
        self.ended.insert(id.clone(), record);
    }

    /// Makes all that was put durable, with one sync.
    pub(crate) fn commit(&mut self) -> Result<()> {
        if self.opened.is_empty() && self.ended.is_empty() && self.rows.is_empty() {
            return Ok(());
        }
        self.commits += 1;
        let opened = self.opened.iter_mut();
        let opened = opened.map(|(id, it)| (Table::Open, id.as_bytes(), Some(std::mem::take(it))));
        let ended = self.ended.iter().flat_map(|(id, record)| {
            [
                (Table::Open, id.as_bytes(), None),
                (Table::Ended, id.as_bytes(), Some(encode(record))),
            ]
        });
        let counts = Table::ALL.map(|it| (it, COMMITS_KEY, Some(encode(&self.commits))));
        let rows = self.rows.iter_mut().map(|((table, key), it)| (*table, &key[..], it.take()));
        self.tables.write(opened.chain(ended).chain(rows).chain(counts))?;
        self.rows.clear();
        self.opened.clear();
        self.ended.clear();
        Ok(self.commits_file.write_all_at(&encode(&self.commits), 0)?)
    }
}

/// None for the journal's own rows.
fn payment_id(key: &[u8]) -> Result<Option<PaymentId>> {
    if key.starts_with(b"#") {
        return Ok(None);
    }
    str::from_utf8(key)?.parse().map(Some).map_err(anyhow::Error::msg)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::payment::Ending;

    impl Journal {
        pub(crate) fn fail_commits(&mut self, folder: &Path) {
            self.commits_file = File::open(folder.join(COMMITS_FILE)).unwrap();
        }
    }

    #[test]
    fn a_table_that_lacks_a_file_is_refused_or_has_lost_nothing() {
        let (id, head) = ("a".parse().unwrap(), HeadId([1; 32]));
        let record = EndedRecord { order: None, ending: Ending::Cancelled };
        // With filler, the store has dropped the log that could rebuild the table.
        for (table, filler_mib) in [(1, 0), (2, 0), (1, 200), (2, 200)] {
            let folder = tempfile::tempdir().unwrap();
            Journal::create(folder.path(), head).unwrap();
            let mut journal = Journal::open(folder.path(), head).unwrap();
            journal.put_ended(&id, record.clone());
            journal.commit().unwrap();
            let mut filler = vec![0; 1 << 20];
            rand::fill(&mut filler[..]);
            for _ in 0..filler_mib {
                journal.tables.write([(Table::Ended, &b"b"[..], Some(filler.clone()))]).unwrap();
            }
            drop(journal);
            fs::remove_file(folder.path().join(format!("tables/keyspaces/{table}/current")))
                .unwrap();
            for _start in 0..3 {
                match Journal::open(folder.path(), head) {
                    Ok(journal) => assert_eq!(journal.ended(&id).unwrap().as_ref(), Some(&record)),
                    Err(error) => assert!(error.to_string().contains("damaged"), "{error}"),
                }
            }
        }
    }

    #[test]
    fn a_flipped_bit_in_a_manifest_is_named_with_the_way_out() {
        let (folder, head) = (tempfile::tempdir().unwrap(), HeadId([1; 32]));
        Journal::create(folder.path(), head).unwrap();
        let manifest = folder.path().join("tables/keyspaces/2/v0");
        let whole = fs::read(&manifest).unwrap();
        for bit in 0..whole.len() * 8 {
            let mut flipped = whole.clone();
            flipped[bit / 8] ^= 1 << (bit % 8);
            fs::write(&manifest, flipped).unwrap();
            let error = format!("{:#}", Journal::open(folder.path(), head).err().unwrap());
            assert!(error.contains("2/v0") && error.contains("restore a backup"), "{error}");
        }
        fs::write(&manifest, whole).unwrap();
        Journal::open(folder.path(), head).unwrap();
    }

    #[test]
    fn a_journal_that_is_missing_foreign_shared_or_cut_short_is_refused() {
        let folder = tempfile::tempdir().unwrap();
        let (path, head) = (folder.path(), HeadId([1; 32]));
        let complaint = |head| Journal::open(path, head).err().unwrap().to_string();
        assert!(complaint(head).contains("no journal"));
        Journal::create(path, head).unwrap();
        assert!(Journal::create(path, head).is_err());
        assert!(complaint(HeadId([2; 32])).contains("another head"));

        let (id, record) =
            ("a".parse().unwrap(), EndedRecord { order: None, ending: Ending::Cancelled });
        let mut journal = Journal::open(path, head).unwrap();
        journal.put_ended(&id, record.clone());
        journal.commit().unwrap();
        assert!(complaint(head).contains("another wallet"));
        drop(journal);
        assert_eq!(Journal::open(path, head).unwrap().ended(&id).unwrap(), Some(record));

        fs::write(path.join(COMMITS_FILE), encode(&2u64)).unwrap();
        assert!(complaint(head).contains("1 of its 2 commits"));
    }
}
