//! What reading a stored file can give.

use std::io::{self, ErrorKind};

use anyhow::{Error, Result};

/// It has no default, so that each caller decides what a missing or damaged file means.
#[derive(Debug)]
pub enum Found<T> {
    /// There is no such file. The caller may make it.
    Missing,
    /// It was read to its end, and is not sound. Reading it again will not help, so the caller must
    /// report it, or get the contents from elsewhere.
    Damaged(Error),
    Is(T),
}

impl<T> Found<T> {
    /// Sorts the result of reading and checking a file.
    ///
    /// An error says nothing of what the file has. The caller must fail or try again, and must not
    /// write over it.
    pub fn of(read: Result<T>) -> Result<Self> {
        let error = match read {
            Ok(value) => return Ok(Self::Is(value)),
            Err(error) => error,
        };
        match error.downcast_ref::<io::Error>().map(io::Error::kind) {
            Some(ErrorKind::NotFound) => Ok(Self::Missing),
            // Decoders give the first two.
            Some(ErrorKind::InvalidData | ErrorKind::UnexpectedEof | ErrorKind::IsADirectory)
            | None => Ok(Self::Damaged(error)),
            Some(_) => Err(error),
        }
    }
}

#[test]
fn only_a_file_that_was_read_can_be_damaged() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("number");
    let read = |path| Found::<u8>::of(crate::read_json(path));
    assert!(matches!(read(&path), Ok(Found::Missing)));
    std::fs::write(&path, "x").unwrap();
    assert!(matches!(read(&path), Ok(Found::Damaged(_))));
    std::fs::write(&path, "7").unwrap();
    assert!(matches!(read(&path), Ok(Found::Is(7))));
    assert!(matches!(read(folder.path()), Ok(Found::Damaged(_))));
    let undecodable = headwater_format::decode::<u64>(&[1]).map_err(Error::from);
    assert!(matches!(Found::of(undecodable), Ok(Found::Damaged(_))));
    let unreadable = folder.path().join("loop");
    std::os::unix::fs::symlink(&unreadable, &unreadable).unwrap();
    assert!(read(&unreadable).is_err());
}
