//! Small files whose content stands twice, so that a flipped bit loses nothing.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use headwater_files::{Readers, make_way, replace};
use headwater_format::{decode, encode};
use xxhash_rust::xxh3::xxh3_64;

/// Durable on return.
pub fn write<T: BorshSerialize>(path: &Path, content: &T) -> Result<()> {
    let body = encode(content);
    let copy = [&xxh3_64(&body).to_le_bytes()[..], &body].concat();
    make_way(path, || read_with(path, |_| Ok(())).is_ok())?;
    replace(path, copy.repeat(2), Readers::OwnerOnly)
}

pub fn read<T: BorshDeserialize>(path: &Path) -> Result<T> {
    read_with(path, |body| Ok(decode(body)?))
}

fn read_with<T>(path: &Path, decode: impl Fn(&[u8]) -> Result<T>) -> Result<T> {
    let parse = |copy: &[u8]| {
        let (checksum, body) = copy.split_first_chunk().context("it is cut short")?;
        ensure!(xxh3_64(body).to_le_bytes() == *checksum, "it fails its checksum");
        decode(body)
    };
    let name = || path.display().to_string();
    let bytes = fs::read(path).with_context(name)?;
    let (first, second) = bytes.split_at(bytes.len() / 2);
    parse(first).or_else(|_| parse(second)).with_context(name)
}

pub fn read_if_there<T: BorshDeserialize>(path: &Path) -> Result<Option<T>> {
    path.try_exists()?.then(|| read(path)).transpose()
}
