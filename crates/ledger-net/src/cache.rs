//! What spares a start from replaying the whole journal: a snapshot of the ledger's memory, and
//! tables of what has left it. The journal stays the record, so damage here costs only time.

use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::{fs, io};

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use headwater_files::{Draft, Readers, Replaces, create_folder};
use headwater_format::{decode, encode};
use headwater_ledger::{Archive, Config, Ledger, Rows};
use tokio::sync::watch;

use crate::ServerOptions;
use crate::journal::{HEADER_BYTES, Journal};
use crate::record::{Record, Replayed};
use crate::tables::{Tables, is_from_the_disk, look_up};

pub(crate) const FOLDER: &str = "headwater-cache";
const SNAPSHOT_FILE: &str = "snapshot";
/// Keys the snapshot's checksum. Change it in a release that encodes the ledger's memory or rows otherwise.
const LAYOUT: &str = "headwater ledger cache 4";
const PRINT_BYTES: u64 = 64 << 10;

/// The cache may then have blocks that nothing else has, so only an operator removes it.
#[derive(Debug, thiserror::Error)]
#[error(
    "it is damaged, or is older than the folder {FOLDER} beside it, or another ledger's; restore \
     it from a copy, or remove that folder to go on from the journal as it is"
)]
pub(crate) struct OtherJournal;

/// What a snapshot holds besides the ledger.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Preface {
    /// How much of the journal it stands for.
    pub position: u64,
    pub launched_with: Config,
    pub leases_ms: u64,
}

pub(crate) struct Cache {
    folder: PathBuf,
    journal: PathBuf,
    /// None until there is something to keep.
    tables: Option<Arc<Tables>>,
    errors: watch::Sender<Option<String>>,
    /// Of the newest snapshot.
    pub position: u64,
    snapshot_bytes: u64,
}

impl Cache {
    /// Failed reads are reported to `errors`.
    pub fn new(options: &ServerOptions, errors: watch::Sender<Option<String>>) -> Self {
        let (folder, journal) = (options.data_dir.join(FOLDER), options.journal());
        Self { folder, journal, tables: None, errors, position: HEADER_BYTES, snapshot_bytes: 0 }
    }

    /// None if all of the journal must be replayed. The cache is then empty.
    pub fn load(&mut self, journal: &mut Journal) -> Result<Option<Replayed>> {
        if !self.folder.try_exists()? {
            return Ok(None);
        }
        // One error from the disk may pass. A second counts as damage.
        let read = self.read_snapshot().or_else(|error| match refusal_in(&error) {
            Some(_) => self.read_snapshot(),
            None => Err(error),
        });
        let error = match read {
            Ok(replayed) => return Ok(Some(replayed)),
            Err(error) => error,
        };
        if error.is::<OtherJournal>() || refusal_in(&error).is_some_and(|it| !is_from_the_disk(it))
        {
            return Err(error);
        }
        // Until the journal has proved whole, the cache may have the only copy of some blocks.
        let newest = self.tables().ok().and_then(|tables| tables.newest_readable_block());
        ensure!(newest < Some(highest_block(journal)?), OtherJournal);
        tracing::warn!("{} is made again from the journal: {error:#}", self.folder.display());
        self.tables = None;
        self.errors.send_replace(None);
        // First, or a crash could leave it beside half of its tables.
        let snapshot = self.folder.join(SNAPSHOT_FILE);
        if snapshot.try_exists()? {
            headwater_files::remove(&snapshot)?;
        }
        fs::remove_dir_all(&self.folder)?;
        Ok(None)
    }

    pub fn check_workers(&self) {
        self.tables.iter().for_each(|tables| tables.check_workers());
    }

    fn read_snapshot(&mut self) -> Result<Replayed> {
        let file = fs::read(self.folder.join(SNAPSHOT_FILE)).context("it has no snapshot")?;
        let (mut rest, sum) = file.split_last_chunk().context("its snapshot is cut short")?;
        ensure!(checksum(&[rest]) == *sum, "its snapshot is damaged, or of another release");
        let Preface { position, launched_with, leases_ms } = Preface::deserialize(&mut rest)?;
        let print = <[u8; 32]>::deserialize(&mut rest)?;
        ensure!(self.journal.metadata()?.len() >= position, OtherJournal);
        ensure!(self.print_of_journal(position)? == print, OtherJournal);
        let tables = self.tables()?;
        let ledger = look_up(|| Ledger::from_snapshot(rest, tables))?;
        let ledger = ledger.context("its snapshot does not fit its tables")?;
        (self.position, self.snapshot_bytes) = (position, file.len() as u64);
        Ok(Replayed { ledger, launched_with, leases_ms })
    }

    /// Tells the journal's first `len` bytes from another's: the ledger's id is at their start, and
    /// its latest calls are at their end.
    fn print_of_journal(&self, len: u64) -> io::Result<[u8; 32]> {
        let (file, each) = (fs::File::open(&self.journal)?, (len - HEADER_BYTES).min(PRINT_BYTES));
        let (mut first, mut last) = (vec![0; each as usize], vec![0; each as usize]);
        file.read_exact_at(&mut first, HEADER_BYTES)?;
        file.read_exact_at(&mut last, len - each)?;
        Ok(checksum(&[&first, &last]))
    }

    fn tables(&mut self) -> Result<Arc<Tables>> {
        if let Some(tables) = &self.tables {
            return Ok(tables.clone());
        }
        create_folder(&self.folder, Readers::Anyone)?;
        let tables = Tables::open(&self.folder.join("tables"), self.errors.clone())?;
        Ok(self.tables.insert(Arc::new(tables)).clone())
    }

    /// Durably.
    pub fn store(&mut self, rows: Rows) -> Result<Arc<dyn Archive>> {
        let tables = self.tables()?;
        tables.store(rows)?;
        Ok(tables)
    }

    /// The journal must be durable up to the preface's position.
    pub fn write_snapshot(&mut self, preface: &Preface, ledger: &[u8]) -> Result<()> {
        let (path, print) =
            (self.folder.join(SNAPSHOT_FILE), self.print_of_journal(preface.position)?);
        let (draft, first) =
            (Draft::new(&path, Readers::Anyone, Replaces::Anything)?, encode(&(preface, print)));
        for bytes in [&first, ledger, &checksum(&[&first, ledger])] {
            io::Write::write_all(&mut draft.file(), bytes)?;
        }
        draft.finish()?;
        (self.position, self.snapshot_bytes) = (preface.position, ledger.len() as u64);
        Ok(())
    }

    /// A large snapshot waits until the replay that it spares takes about as long as loading it.
    pub fn is_due(&self, journal_bytes: u64, least_bytes: u64) -> bool {
        journal_bytes - self.position >= least_bytes.max(self.snapshot_bytes / 8)
    }
}

/// Reads all of the journal, and fails if it is damaged.
fn highest_block(journal: &mut Journal) -> Result<u64> {
    let (mut height, mut highest) = (0u64, 0);
    journal.replay(HEADER_BYTES, |record, _| {
        height = match decode(record)? {
            Record::Mined { .. } => height + 1,
            Record::RolledBack(it) => height.saturating_sub(it.depth) + it.fork.len() as u64,
            _ => height,
        };
        highest = height.max(highest);
        Ok(())
    })?;
    Ok(highest)
}

/// The system's error, unless it only says that a file is missing or of another kind.
fn refusal_in(error: &anyhow::Error) -> Option<&io::Error> {
    use io::ErrorKind::{IsADirectory, NotADirectory, NotFound};
    let error = error.downcast_ref::<io::Error>().filter(|it| it.raw_os_error().is_some());
    error.filter(|it| !matches!(it.kind(), NotFound | NotADirectory | IsADirectory))
}

fn checksum(pieces: &[&[u8]]) -> [u8; 32] {
    let mut hasher = blake3::Hasher::new_derive_key(LAYOUT);
    pieces.iter().for_each(|piece| _ = hasher.update(piece));
    hasher.finalize().into()
}
