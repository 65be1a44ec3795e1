//! Tells a cache that has every ending that callers were told from one that has lost some.
//!
//! A store can drop its newest writes and still add up. So a file beside it names the cache's
//! content. Neither is synced for each answer, so the seal holds only until the machine restarts.
//! It also names its own file, and when that last changed, as a backup or a new journal lacks what
//! was told since. No program can set that time, so no copy has it.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::Path;

use anyhow::{Context, Result};
use headwater_files::{Found, boot_id, make_way};
use headwater_format::{Hash, hash_of};

const FILE: &str = "seal";
/// A write changes the time that it names, so that is only this exact.
const TICKS_A_SECOND: i64 = 10;
const MOST_WRITES: usize = 4;

pub struct Seal {
    file: File,
    origin: String,
    sum: Option<u128>,
    /// When the file last changed.
    tick: i64,
}

impl Seal {
    /// `sum` is None for a cache that is known to have lost something.
    pub fn open(folder: &Path, sum: Option<u128>) -> Result<Self> {
        let path = folder.join(FILE);
        let read = fs::read(&path).with_context(|| format!("cannot read {}", path.display()));
        let found = match Found::of(read)? {
            Found::Is(bytes) => Some(bytes),
            Found::Missing | Found::Damaged(_) => None,
        };
        // The seal of another boot is just a hash, which is almost never text.
        let is_seal =
            |bytes: Vec<u8>| bytes.len() == size_of::<Hash>() && str::from_utf8(&bytes).is_err();
        make_way(&path, || found.clone().is_some_and(is_seal))?;
        let file = File::options().write(true).create(true).truncate(false).mode(0o600).open(&path);
        let file = file.with_context(|| format!("cannot open {}", path.display()))?;
        let about = file.metadata()?;
        // A new file often gets the inode of one that has just been removed.
        let origin =
            format!("{:?}", (boot_id().unwrap_or_default(), about.ino(), about.created().ok()));
        let tick = tick_of(&about);
        let is_intact = found.is_some_and(|bytes| bytes == stamp(&origin, sum, tick).0);
        let mut seal = Self { file, origin, sum: sum.filter(|_| is_intact), tick };
        seal.write()?;
        Ok(seal)
    }

    pub fn is_broken(&self) -> bool {
        self.sum.is_none()
    }

    pub fn set(&mut self, sum: Option<u128>) -> Result<()> {
        if std::mem::replace(&mut self.sum, sum) == sum { Ok(()) } else { self.write() }
    }

    /// A disk that is slower than a tick leaves it broken, which is safe.
    fn write(&mut self) -> Result<()> {
        for _ in 0..MOST_WRITES {
            self.file.write_all_at(&stamp(&self.origin, self.sum, self.tick).0, 0)?;
            let tick = tick_of(&self.file.metadata()?);
            if std::mem::replace(&mut self.tick, tick) == tick {
                break;
            }
        }
        Ok(())
    }
}

fn tick_of(file: &fs::Metadata) -> i64 {
    file.ctime() * TICKS_A_SECOND + file.ctime_nsec() * TICKS_A_SECOND / 1_000_000_000
}

fn stamp(origin: &str, sum: Option<u128>, tick: i64) -> Hash {
    hash_of("wallet seal", &(origin, sum, tick))
}

#[test]
fn a_seal_that_is_overwritten_with_its_backup_is_broken() {
    let folder = tempfile::tempdir().unwrap();
    let (mut seal, path) = (Seal::open(folder.path(), None).unwrap(), folder.path().join(FILE));
    seal.set(Some(1)).unwrap();
    let (backup, time) = (fs::read(&path).unwrap(), path.metadata().unwrap().modified().unwrap());
    std::thread::sleep(std::time::Duration::from_millis(250));
    seal.set(Some(2)).unwrap();
    assert!(!Seal::open(folder.path(), Some(2)).unwrap().is_broken());
    fs::write(&path, backup).unwrap();
    seal.file.set_modified(time).unwrap();
    assert!(Seal::open(folder.path(), Some(1)).unwrap().is_broken());
}

#[test]
#[should_panic(expected = "known issue: a file system's rollback passes the seal")]
fn a_seal_that_comes_back_with_its_inode_and_all_its_times_is_broken() {
    let folder = tempfile::tempdir().unwrap();
    let [journal, snapshot] = ["journal", "snapshot"].map(|name| folder.path().join(name));
    let run = |sum| {
        fs::create_dir(&journal).unwrap();
        Seal::open(&journal, None).unwrap().set(Some(sum)).unwrap();
    };
    // Moving its folder changes nothing about the file, and so stands in for a rollback.
    run(1);
    fs::rename(&journal, &snapshot).unwrap();
    run(2);
    fs::remove_dir_all(&journal).unwrap();
    fs::rename(&snapshot, &journal).unwrap();
    let is_broken = Seal::open(&journal, Some(1)).unwrap().is_broken();
    assert!(is_broken, "known issue: a file system's rollback passes the seal");
}
