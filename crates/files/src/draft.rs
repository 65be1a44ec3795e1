//! The one way in which a file is written: whole, durably, and never over somebody else's.

use std::fs::{File, Permissions};
use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use tempfile::NamedTempFile;

use crate::folders::{create_folder, folder_of, sync_folder};

/// Who may read a file that is written.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Readers {
    OwnerOnly,
    Anyone,
}

/// Which file a write may take the place of.
#[derive(Clone, Copy)]
pub enum Replaces {
    Nothing,
    /// A plain file that this test knows as an earlier output of the same writer, or an empty one.
    Earlier(fn(File) -> bool),
    /// Only for a name that no person would choose, a file that was just read, or after [`make_way`].
    Anything,
}

/// A file that gets its name only once it is whole. It vanishes if it is dropped.
pub struct Draft {
    file: NamedTempFile,
    path: PathBuf,
    replaces: Replaces,
}

impl Draft {
    /// Fails at once if the name is taken, so that no work is wasted.
    pub fn new(path: &Path, readers: Readers, replaces: Replaces) -> Result<Self> {
        let folder = folder_of(path);
        // A file that is replaced often should not pay for syncing every parent each time.
        if !(may_replace(path, replaces)? && path.exists()) {
            create_folder(folder, Readers::Anyone).with_context(|| unwritable(path))?;
        }
        let mode =
            Permissions::from_mode(if readers == Readers::OwnerOnly { 0o600 } else { 0o644 });
        let file = tempfile::Builder::new().permissions(mode).tempfile_in(folder);
        Ok(Self { file: file.with_context(|| unwritable(path))?, path: path.into(), replaces })
    }

    pub fn file(&self) -> &File {
        self.file.as_file()
    }

    pub fn finish(self) -> Result<()> {
        let Self { file, path, replaces } = self;
        file.as_file().sync_all().with_context(|| unwritable(&path))?;
        let named = match may_replace(&path, replaces)? {
            true => file.persist(&path),
            false => file.persist_noclobber(&path),
        };
        let synced = named.map_err(io::Error::from).and_then(|_| sync_folder(folder_of(&path)));
        synced.with_context(|| unwritable(&path))
    }
}

/// False if the name is free. It fails if the name is somebody else's.
fn may_replace(path: &Path, replaces: Replaces) -> Result<bool> {
    let is_earlier = match replaces {
        Replaces::Anything => return Ok(true),
        Replaces::Earlier(test) => Some(test),
        Replaces::Nothing => None,
    };
    let found = match path.symlink_metadata() {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(false),
        found => found.with_context(|| unwritable(path))?,
    };
    let is_spare = |test| found.len() == 0 || File::open(path).is_ok_and(test);
    ensure!(
        found.is_file() && is_earlier.is_some_and(is_spare),
        "{} exists already, and is left as it is: choose another name",
        path.display()
    );
    Ok(true)
}

fn unwritable(path: &Path) -> String {
    format!("cannot write {}", path.display())
}

/// The start of a file, by which [`Replaces::Earlier`] can know it.
pub fn first_bytes(file: impl Read) -> Vec<u8> {
    let mut bytes = Vec::new();
    file.take(4096).read_to_end(&mut bytes).map_or(Vec::new(), |_| bytes)
}

/// A crash leaves the old contents or the new.
pub fn write(
    path: &Path,
    contents: impl AsRef<[u8]>,
    readers: Readers,
    replaces: Replaces,
) -> Result<()> {
    let draft = Draft::new(path, readers, replaces)?;
    draft.file().write_all(contents.as_ref()).with_context(|| unwritable(path))?;
    draft.finish()
}

/// Fails if the file exists.
pub fn write_new(path: &Path, contents: impl AsRef<[u8]>, readers: Readers) -> Result<()> {
    write(path, contents, readers, Replaces::Nothing)
}

/// The same, but a file that has these very contents will do, so that its command can be run again.
pub fn write_once(path: &Path, contents: impl AsRef<[u8]>, readers: Readers) -> Result<()> {
    let contents = contents.as_ref();
    let has_size =
        path.metadata().is_ok_and(|it| it.is_file() && it.len() == contents.len() as u64);
    match has_size && std::fs::read(path).is_ok_and(|it| it == contents) {
        true => create_folder(folder_of(path), Readers::Anyone),
        false => write_new(path, contents, readers),
    }
}

/// See [`Replaces::Anything`].
pub fn replace(path: &Path, contents: impl AsRef<[u8]>, readers: Readers) -> Result<()> {
    write(path, contents, readers, Replaces::Anything)
}

/// Frees one of the program's plain names, unless the file there is empty or `is_own`. Damage and a
/// user's file look the same, so both are kept, under [another name](kept_name).
pub fn make_way(path: &Path, is_own: impl FnOnce() -> bool) -> Result<()> {
    let found = match path.metadata() {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
        found => found.with_context(|| unwritable(path))?,
    };
    if found.is_file() && (found.len() == 0 || is_own()) {
        return Ok(());
    }
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    let kept = kept_name(&name, |it| path.with_file_name(it).symlink_metadata().is_ok());
    std::fs::rename(path, path.with_file_name(&kept)).with_context(|| unwritable(path))?;
    tracing::warn!("{} is damaged or not this program's, and is kept as {kept}", path.display());
    Ok(())
}

/// The program never reads, changes or removes a file with such a name.
pub fn kept_name(name: &str, is_taken: impl Fn(&String) -> bool) -> String {
    let mut names = (1u64..).map(|number| format!("{name}.kept-{number}"));
    names.find(|it| !is_taken(it)).expect("no folder has them all")
}
