//! Tells a data folder that was copied or restored from the one that the last process left.
//!
//! A backup looks just like a log whose process was killed. Only the file system knows better.

use std::fs::{self, File, Metadata};
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::Path;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use headwater_files::{Readers, remove, replace};
use serde::{Deserialize, Serialize};

/// Which folder this one was, when a process last took it for its own.
const ORIGIN_FILE: &str = "origin";
/// Has a [`Rest`], from a pause of the log until its next append.
const REST_FILE: &str = "at-rest";
/// Has the name and inode of each segment, also while the log is busy.
const INODES_FILE: &str = "segment-inodes";
const INODES_INTERVAL: Duration = Duration::from_secs(1);
/// A file whose inode changed this long after the last write may have been copied, with its dates.
const COPIED_AFTER_S: i64 = 2;

/// An inode's number may be used again, but not with the same date of birth.
type Inode = (u64, u128);

/// Each is in a new file, which it names. So no restore can bring back an earlier one unseen.
#[derive(Serialize, Deserialize)]
struct Rest {
    own: Inode,
    /// Each with the time of its last write.
    segments: Vec<(String, Inode, u128)>,
}

fn nanos(time: io::Result<SystemTime>) -> u128 {
    time.ok().and_then(|it| it.duration_since(UNIX_EPOCH).ok()).unwrap_or_default().as_nanos()
}

fn inode(file: &Metadata) -> Inode {
    (file.ino(), nanos(file.created()))
}

fn origin_of(data: &Path) -> io::Result<String> {
    // A backup of hard links has the same files, in another folder.
    let (folder, identity) = (fs::metadata(data)?, fs::metadata(data.join("identity"))?);
    // Only a copy that keeps no dates writes to the identity again.
    Ok(format!("{:?}\n", (inode(&folder), inode(&identity), nanos(identity.modified()))))
}

/// Also true if the folder does not say, as an earlier release's. An error may pass. Call it before
/// the store is opened, which writes to the log.
pub fn may_be_copy(data: &Path) -> io::Result<bool> {
    let is_own = || {
        let is_same = fs::read(data.join(ORIGIN_FILE))? == origin_of(data)?.as_bytes();
        Ok(is_same && !is_log_restored(data)?)
    };
    Ok(if_there(is_own())? != Some(true))
}

fn if_there<T>(read: io::Result<T>) -> io::Result<Option<T>> {
    match read {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        read => read.map(Some),
    }
}

/// A restore over the old folder may replace only the files that have changed since the backup.
fn is_log_restored(data: &Path) -> io::Result<bool> {
    let (path, segments) = (data.join(REST_FILE), segments(data)?);
    let inodes = if_there(fs::read(data.join(INODES_FILE)))?.unwrap_or_default();
    let is_replaced = |(name, was): &(String, Inode)| {
        segments.iter().any(|(now, it)| now == name && inode(it) != *was)
    };
    if serde_json::from_slice::<Vec<_>>(&inodes).is_ok_and(|all| all.iter().any(is_replaced)) {
        return Ok(true);
    }
    let note = if_there(fs::read(&path))?.unwrap_or_default();
    if let Ok(rest) = serde_json::from_slice::<Rest>(&note) {
        let went_back = |(name, was, written): &(String, Inode, u128)| {
            let now = segments.iter().find(|it| it.0 == *name);
            now.is_some_and(|(_, it)| inode(it) != *was || nanos(it.modified()) < *written)
        };
        return Ok(rest.own != inode(&fs::metadata(path)?) || rest.segments.iter().any(went_back));
    }
    // A new link or owner shows in the same way, but nothing here speaks for the folder.
    let Some((_, newest)) = segments.iter().max_by_key(|(_, it)| it.modified().ok()) else {
        return Ok(false);
    };
    let changed = newest.ctime().max(fs::metadata(data.join("identity"))?.ctime());
    Ok(newest.mtime() + COPIED_AFTER_S <= changed)
}

fn segments(data: &Path) -> io::Result<Vec<(String, Metadata)>> {
    let mut segments = Vec::new();
    for entry in fs::read_dir(data)?.collect::<io::Result<Vec<_>>>()? {
        let name = entry.file_name().to_string_lossy().into_owned();
        if name.starts_with("log-") {
            // Upkeep may remove one at any moment.
            segments.extend(if_there(entry.metadata())?.map(|it| (name, it)));
        }
    }
    Ok(segments)
}

/// Opening the store gives a restored log new dates, so the folder must first stop passing for its
/// own. A disk that refuses this takes no other write either.
pub fn disown(data: &Path) {
    let _ = remove(&data.join(ORIGIN_FILE));
    let _ = fs::remove_file(data.join(INODES_FILE));
    end_rest(data);
}

/// Call it only once the log has the doubt that a copy is in. If it fails, the next start doubts again.
pub fn adopt(data: &Path) {
    if let Ok(origin) = origin_of(data) {
        let _ = replace(&data.join(ORIGIN_FILE), origin, Readers::OwnerOnly);
    }
}

/// Waits for no disk: a note that is lost or torn only leaves the next start to go by dates.
pub fn begin_rest(data: &Path) -> io::Result<()> {
    let describe = |(name, it): (String, Metadata)| (name, inode(&it), nanos(it.modified()));
    let segments = segments(data)?.into_iter().map(describe).collect();
    end_rest(data);
    let mut file = create(&data.join(REST_FILE))?;
    let own = inode(&file.metadata()?);
    // With no date of birth, a later file can have the same inode.
    if own.1 == 0 { Ok(()) } else { file.write_all(&serde_json::to_vec(&Rest { own, segments })?) }
}

fn create(path: &Path) -> io::Result<File> {
    File::options().write(true).create_new(true).mode(0o600).open(path)
}

/// Shows up a restore that makes new files with new dates, as `rsync -r` does.
#[derive(Default)]
pub struct SegmentInodes {
    noted: Vec<(String, Inode)>,
    looked_at: Option<Instant>,
}

impl SegmentInodes {
    /// Call it after each append. It waits for no disk, and seldom writes.
    pub fn note(&mut self, data: &Path) -> io::Result<()> {
        if self.looked_at.is_some_and(|at| at.elapsed() < INODES_INTERVAL) {
            return Ok(());
        }
        self.looked_at = Some(Instant::now());
        let mut now: Vec<_> =
            segments(data)?.into_iter().map(|(name, it)| (name, inode(&it))).collect();
        now.sort();
        if now != self.noted {
            // A backup of links may share the old file.
            let path = data.join(INODES_FILE);
            if_there(fs::remove_file(&path))?;
            create(&path)?.write_all(&serde_json::to_vec(&now)?)?;
            self.noted = now;
        }
        Ok(())
    }
}

/// Call it before the log is written to.
pub fn end_rest(data: &Path) {
    let _ = fs::remove_file(data.join(REST_FILE));
}

#[cfg(test)]
mod tests;
