//! Tells a cache that has every ending that callers were told from one that has lost some.
//!
//! A store can drop its newest writes and still add up, and so does a backup. So a seal names the
//! cache's content. It is kept in shared memory, where it outlasts the process, and where no restore
//! or rollback of the journal's disk reaches it. It ends with the machine's unsynced writes.

use std::fs::File;
use std::io::Read;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use headwater_files::boot_id;
use headwater_format::{Hash, hash_of};
use rustix::process::geteuid;
use rustix::shm::{self, Mode, OFlags};
use tracing::warn;

pub struct Seal {
    /// With none, no later start can know that the cache is whole.
    file: Option<File>,
    origin: String,
    sum: Option<u128>,
}

impl Seal {
    /// `sum` is None for a cache that is known to have lost something.
    pub fn open(folder: &Path, sum: Option<u128>) -> Result<Self> {
        let name = hash_of("wallet seal", &folder.canonicalize()?.as_os_str().as_bytes());
        let name = format!("/headwater-{}-{:.32}", geteuid().as_raw(), name.to_string());
        let about = folder.metadata()?;
        // A new folder often gets the inode of one that has just been removed.
        let origin = format!("{:?}", (boot_id(), about.ino(), about.created().ok()));
        let open = || {
            let (mut file, mut found) = (open_own(&name)?, Vec::new());
            file.read_to_end(&mut found)?;
            let sum = sum.filter(|_| found == stamp(&origin, sum).0);
            file.write_all_at(&stamp(&origin, sum).0, 0)?;
            anyhow::Ok((Some(file), sum))
        };
        // Any user of the machine can fill shared memory, which must not keep a wallet from starting.
        let (file, sum) = open().unwrap_or_else(|why| {
            warn!("each start must first catch up, as /dev/shm{name} cannot be used: {why:#}");
            (None, None)
        });
        Ok(Self { file, origin, sum })
    }

    pub fn is_broken(&self) -> bool {
        self.sum.is_none()
    }

    pub fn set(&mut self, sum: Option<u128>) -> Result<()> {
        if std::mem::replace(&mut self.sum, sum) == sum { Ok(()) } else { self.write() }
    }

    fn write(&self) -> Result<()> {
        let Some(file) = &self.file else { return Ok(()) };
        file.write_all_at(&stamp(&self.origin, self.sum).0, 0).context("cannot write to /dev/shm")
    }
}

fn open_own(name: &str) -> Result<File> {
    let file = File::from(shm::open(name, OFlags::CREATE | OFlags::RDWR, Mode::RUSR | Mode::WUSR)?);
    let about = file.metadata()?;
    ensure!(about.uid() == geteuid().as_raw() && about.nlink() == 1, "another user has made it");
    Ok(file)
}

fn stamp(origin: &str, sum: Option<u128>) -> Hash {
    hash_of("wallet seal", &(origin, sum))
}

#[test]
fn a_cache_that_goes_back_in_place_breaks_the_seal_for_good() {
    let folder = tempfile::tempdir().unwrap();
    let mut seal = Seal::open(folder.path(), None).unwrap();
    [1, 2].into_iter().for_each(|sum| seal.set(Some(sum)).unwrap());
    assert_eq!(folder.path().read_dir().unwrap().count(), 0, "a backup could bring that back");
    let verdicts =
        [2, 1, 1, 2].map(|sum| Seal::open(folder.path(), Some(sum)).unwrap().is_broken());
    assert_eq!(verdicts, [false, true, true, true]);
}

#[test]
fn a_journal_that_comes_back_with_its_inodes_and_all_their_times_has_no_seal() {
    use std::fs;
    let folder = tempfile::tempdir().unwrap();
    let [journal, snapshot] = ["journal", "snapshot"].map(|name| folder.path().join(name));
    let run = |sum| {
        fs::create_dir(&journal).unwrap();
        Seal::open(&journal, None).unwrap().set(Some(sum)).unwrap();
    };
    // Moving its folder changes nothing about a file, and so stands in for a rollback.
    run(1);
    fs::rename(&journal, &snapshot).unwrap();
    run(2);
    fs::remove_dir_all(&journal).unwrap();
    fs::rename(&snapshot, &journal).unwrap();
    assert!(Seal::open(&journal, Some(1)).unwrap().is_broken());
}
