//! Lists a folder of an object store, whatever else has been put into it.

use std::fs::DirEntry;
use std::io::{self, ErrorKind};
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result};
use tokio::time::timeout;

/// For each next step of a listing.
pub const LISTING_PATIENCE: Duration = Duration::from_secs(10);

pub struct Object {
    /// What follows the folder or prefix that was listed.
    pub name: String,
    pub bytes: u64,
    pub written_ms: u64,
}

pub fn of_folder(folder: &Path) -> impl Iterator<Item = Result<Object>> {
    let (entries, error) = match folder.read_dir() {
        Ok(entries) => (Some(entries), None),
        Err(error) => (None, Some(error).filter(|it| it.kind() != ErrorKind::NotFound)),
    };
    let entries = entries.into_iter().flatten().chain(error.map(Err));
    entries.filter_map(|entry| file_of(entry).transpose())
}

fn file_of(entry: io::Result<DirEntry>) -> Result<Option<Object>> {
    let entry = entry?;
    let found = match entry.path().metadata() {
        // It has just been deleted, or is a link that leads nowhere.
        Err(error) if error.kind() == ErrorKind::NotFound || entry.path().is_symlink() => {
            return Ok(None);
        }
        found => found?,
    };
    let written_ms =
        found.modified()?.duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64;
    let name = entry.file_name().to_string_lossy().into();
    Ok(found.is_file().then_some(Object { name, bytes: found.len(), written_ms }))
}

pub async fn within<T>(patience: Duration, call: impl Future<Output = Result<T>>) -> Result<T> {
    timeout(patience, call).await.context("it did not answer in time")?
}

#[test]
fn strays_in_a_folder_hide_no_object() {
    use std::os::unix::{ffi::OsStrExt, fs::symlink};
    let folder = tempfile::tempdir().unwrap();
    let at = |name: &[u8]| folder.path().join(std::ffi::OsStr::from_bytes(name));
    [&b"part"[..], b"\xff\n"].into_iter().for_each(|name| std::fs::write(at(name), "abc").unwrap());
    symlink(at(b"loop"), at(b"loop")).and_then(|()| std::fs::create_dir(at(b"inner"))).unwrap();
    let found: Vec<_> = of_folder(folder.path()).map(Result::unwrap).collect();
    assert_eq!(found.len(), 2);
    assert!(found.iter().any(|it| (&*it.name, it.bytes) == ("part", 3)));
    assert_eq!(of_folder(&at(b"missing")).count(), 0);
}
