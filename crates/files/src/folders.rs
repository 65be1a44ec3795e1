//! Making and removing names so that a power cut does not undo it.

use std::fs::{DirBuilder, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::Path;

use anyhow::{Context, Result};

use crate::Readers;

/// Makes `folder` and its missing parents. On return it survives a power cut, with every name in it.
///
/// Call it also for a folder that exists: whoever made it may have been killed before syncing.
pub fn create_folder(folder: &Path, readers: Readers) -> Result<()> {
    create_with(folder, readers, sync_folder)
        .with_context(|| format!("cannot make the folder {}", folder.display()))
}

/// Removes a file for good.
pub fn remove(path: &Path) -> Result<()> {
    std::fs::remove_file(path)
        .and_then(|()| sync_folder(folder_of(path)))
        .with_context(|| format!("cannot remove {}", path.display()))
}

pub(crate) fn folder_of(path: &Path) -> &Path {
    path.parent().filter(|folder| !folder.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

pub(crate) fn sync_folder(folder: &Path) -> io::Result<()> {
    File::open(folder)?.sync_all()
}

fn create_with(
    folder: &Path,
    readers: Readers,
    mut sync: impl FnMut(&Path) -> io::Result<()>,
) -> io::Result<()> {
    let mode = if readers == Readers::OwnerOnly { 0o700 } else { 0o777 };
    DirBuilder::new().recursive(true).mode(mode).create(folder)?;
    let folder = folder.canonicalize()?;
    sync(&folder)?;
    let device = folder.metadata()?.dev();
    for parent in folder.ancestors().skip(1) {
        // Beyond the mount point nothing holds our name, and a read-only system may refuse a sync.
        if parent.metadata()?.dev() != device {
            break;
        }
        match sync(parent) {
            // A folder that we may only pass through is not one that we made.
            Err(error) if error.kind() == ErrorKind::PermissionDenied => {}
            synced => synced?,
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_folder_on_the_way_is_synced_even_if_it_was_there() {
        let root = tempfile::tempdir().unwrap();
        let root = root.path().canonicalize().unwrap();
        let folder = root.join("a/b");
        for _ in 0..2 {
            let mut synced = Vec::new();
            let record = |path: &Path| {
                synced.push(path.to_owned());
                Ok(())
            };
            create_with(&folder, Readers::OwnerOnly, record).unwrap();
            assert_eq!(synced[..3], [folder.clone(), root.join("a"), root.clone()]);
        }
        assert_eq!(folder.metadata().unwrap().mode() & 0o777, 0o700);
    }

    #[test]
    fn a_failed_sync_of_a_parent_is_an_error() {
        let root = tempfile::tempdir().unwrap();
        let fail = |path: &Path| match path.ends_with("new") {
            true => Ok(()),
            false => Err(io::Error::other("the disk failed")),
        };
        assert!(create_with(&root.path().join("new"), Readers::Anyone, fail).is_err());
    }
}
