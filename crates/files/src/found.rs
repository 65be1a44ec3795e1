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
            Some(_) => Err(error),
            None => Ok(Self::Damaged(error)),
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
    assert!(read(folder.path()).is_err());
}
