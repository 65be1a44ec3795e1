//! The files that a service runs with, as they were when it took them up.
//!
//! A service that starts itself again unasked reads these, and not what the disk has by then. Its
//! start is one part, and each thing that it reloads is another, since each reload can fail alone.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Read};
use std::marker::PhantomData;
use std::os::unix::{ffi::OsStrExt, fs::PermissionsExt};
use std::path::Path;
use std::sync::{Mutex, MutexGuard, PoisonError};

use headwater_format::{decode, encode};

/// Each file's bytes and mode, by its path.
pub type Files = BTreeMap<Vec<u8>, (Vec<u8>, u32)>;

thread_local! {
    static READ: RefCell<Option<Files>> = const { RefCell::new(None) };
}

fn parts() -> MutexGuard<'static, BTreeMap<String, Files>> {
    static PARTS: Mutex<BTreeMap<String, Files>> = Mutex::new(BTreeMap::new());
    PARTS.lock().unwrap_or_else(PoisonError::into_inner)
}

/// While it lasts, this thread reads no file twice from the disk.
pub struct Reading {
    outer: Option<Files>,
    on_this_thread: PhantomData<*const ()>,
}

impl Reading {
    /// `files` count as read.
    pub fn begin(files: Files) -> Self {
        Self { outer: READ.replace(Some(files)), on_this_thread: PhantomData }
    }

    pub fn end_as(self, part: &str) {
        keep(part, read_so_far());
    }
}

impl Drop for Reading {
    fn drop(&mut self) {
        READ.set(self.outer.take());
    }
}

/// In this thread's [`Reading`].
pub fn read_so_far() -> Files {
    READ.with_borrow(Clone::clone).unwrap_or_default()
}

pub fn keep(part: &str, files: Files) {
    parts().insert(part.into(), files);
}

pub fn kept(part: &str) -> Option<Files> {
    parts().get(part).cloned()
}

/// Every part, with its secrets.
pub fn pack() -> Vec<u8> {
    encode(&*parts())
}

/// Takes what this same program has packed.
pub fn unpack(bytes: &[u8]) {
    *parts() = decode(bytes).unwrap_or_default();
}

/// The file's first bytes, and its mode.
pub(crate) fn read(path: &Path, most_bytes: u64) -> io::Result<(Vec<u8>, u32)> {
    let name = path.as_os_str().as_bytes();
    if let Some(found) = READ.with_borrow(|files| files.as_ref()?.get(name).cloned()) {
        return Ok(found);
    }
    let (file, mut bytes) = (File::open(path)?, Vec::new());
    let mode = file.metadata()?.permissions().mode();
    file.take(most_bytes).read_to_end(&mut bytes)?;
    READ.with_borrow_mut(|files| Some(files.as_mut()?.insert(name.into(), (bytes.clone(), mode))));
    Ok((bytes, mode))
}

#[test]
fn a_part_outlasts_its_files_but_only_for_who_asks_for_it() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let path = file.path().to_owned();
    std::fs::write(&path, "secret").unwrap();
    let reading = Reading::begin(Files::new());
    crate::read_secret(&path).unwrap();
    reading.end_as("part");
    drop(file);

    unpack(&pack());
    let reading = Reading::begin(kept("part").unwrap());
    assert_eq!(crate::read_secret(&path).unwrap(), "secret");
    drop(reading);
    assert!(crate::read_secret(&path).is_err());
}
