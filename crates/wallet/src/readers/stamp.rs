//! Tells whether anyone but the wallet has changed the folder of facts, as a restore in place does.
//! A file there names the time of the folder's last change, which no program can set.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::sync::{Mutex, PoisonError};

use anyhow::Result;
use headwater_format::{Hash, hash_of};

const FILE: &str = "stamp";

/// Keeps an older time from being written over a newer one.
static RENEWING: Mutex<()> = Mutex::new(());

pub fn is_intact(folder: &Path) -> Result<bool> {
    match fs::read(folder.join(FILE)) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(false),
        found => Ok(found? == stamp_of(folder)?.0),
    }
}

/// Call it straight after each change. A crash between the two looks like a restore, which is safe.
pub fn renew(folder: &Path) -> Result<()> {
    let file = File::options().write(true).create(true).truncate(false).open(folder.join(FILE))?;
    {
        let _alone = RENEWING.lock().unwrap_or_else(PoisonError::into_inner);
        file.write_all_at(&stamp_of(folder)?.0, 0)?;
    }
    Ok(file.sync_all()?)
}

fn stamp_of(folder: &Path) -> Result<Hash> {
    let about = fs::metadata(folder)?;
    Ok(hash_of("wallet readers", &(about.ctime(), about.ctime_nsec())))
}
