//! Tells a data folder that was copied or restored from the one that the last process left.
//!
//! A backup looks just like a log whose process was killed. Only the file system knows better.

use std::fs::{self, Metadata};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::UNIX_EPOCH;

use headwater_files::{Readers, replace};

/// Which folder this one was, when a process last took it for its own.
const ORIGIN_FILE: &str = "origin";
/// A file whose inode changed this long after its last write may have been copied, with its dates.
const COPIED_AFTER_S: i64 = 2;

/// An inode's number may be used again, but not with the same date.
fn origin_of(data: &Path) -> io::Result<String> {
    let place = |file: Metadata| {
        let created = file.created().ok().and_then(|it| it.duration_since(UNIX_EPOCH).ok());
        format!("{} {}", file.ino(), created.unwrap_or_default().as_nanos())
    };
    // A backup of hard links has the same files, in another folder.
    let (folder, identity) = (fs::metadata(data)?, fs::metadata(data.join("identity"))?);
    Ok(format!("{} {}\n", place(folder), place(identity)))
}

/// Also true if that cannot be told, as of an earlier release's folder. Call it before the store
/// is opened, which writes to the log.
pub fn may_be_copy(data: &Path) -> bool {
    let noted = fs::read_to_string(data.join(ORIGIN_FILE)).ok();
    noted.is_none() || noted != origin_of(data).ok() || is_log_restored(data).unwrap_or(true)
}

/// A restore over the old folder replaces only the files that have changed since the backup.
fn is_log_restored(data: &Path) -> io::Result<bool> {
    let was_copied = |file: &Metadata| file.mtime() + COPIED_AFTER_S <= file.ctime();
    let mut segments = Vec::new();
    for entry in fs::read_dir(data)? {
        let entry = entry?;
        if entry.file_name().to_string_lossy().starts_with("log-") {
            segments.push(entry.metadata()?);
        }
    }
    Ok(segments.iter().max_by_key(|it| it.modified().ok()).is_some_and(was_copied))
}

/// Call it only once the log has the doubt that a copy is in. If it fails, the next start doubts again.
pub fn adopt(data: &Path) {
    if let Ok(origin) = origin_of(data) {
        let _ = replace(&data.join(ORIGIN_FILE), origin, Readers::OwnerOnly);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_folder_is_a_copy_once_its_files_have_been_restored() {
        let [own, other] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let (own, other, names) = (own.path(), other.path(), ["identity", "log-1", ORIGIN_FILE]);
        names[..2].iter().for_each(|name| fs::write(own.join(name), name).unwrap());
        assert!(may_be_copy(own));
        adopt(own);
        assert!(!may_be_copy(own));
        names.iter().for_each(|name| fs::hard_link(own.join(name), other.join(name)).unwrap());
        assert!(may_be_copy(other));

        let segment = fs::File::options().write(true).open(own.join("log-1")).unwrap();
        segment.set_modified(UNIX_EPOCH).unwrap();
        assert!(may_be_copy(own));
    }

    mod known_issues {
        use super::*;

        /// A new link or owner changes a file's inode, just as a restore does.
        #[test]
        #[should_panic(expected = "known issue: ")]
        fn a_quiet_folder_is_still_its_own_after_a_backup_of_links() {
            let own = folder_with_log();
            std::thread::sleep(std::time::Duration::from_secs(COPIED_AFTER_S as u64 + 1));
            fs::hard_link(own.path().join("log-1"), own.path().join("backup")).unwrap();
            assert!(!may_be_copy(own.path()), "known issue: it starts no close until vouched for");
        }

        #[test]
        #[should_panic(expected = "known issue: ")]
        fn a_folder_that_was_overwritten_without_dates_is_a_copy() {
            let own = folder_with_log();
            fs::write(own.path().join("log-1"), "an older log").unwrap();
            assert!(may_be_copy(own.path()), "known issue: it passes for the node's own disk");
        }

        fn folder_with_log() -> tempfile::TempDir {
            let own = tempfile::tempdir().unwrap();
            ["identity", "log-1"].iter().for_each(|it| fs::write(own.path().join(it), it).unwrap());
            adopt(own.path());
            own
        }

        /// It cannot be told from that release's backup.
        #[test]
        #[should_panic(expected = "known issue: ")]
        fn the_folder_that_an_earlier_release_left_is_its_own() {
            let own = tempfile::tempdir().unwrap();
            ["identity", "log-1"].iter().for_each(|it| fs::write(own.path().join(it), it).unwrap());
            assert!(!may_be_copy(own.path()), "known issue: it starts no close until vouched for");
        }
    }
}
