//! Reading text files.

use std::path::Path;

use anyhow::{Context, Result, anyhow, ensure};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::in_force;

const MAX_FILE_BYTES: u64 = 16 << 20;

/// Takes UTF-8, and UTF-16 with a byte order mark, as Windows saves it.
pub fn read_text(path: &Path) -> Result<String> {
    read_text_up_to(path, MAX_FILE_BYTES)
}

/// As [`read_text`], for a file that can be long.
pub fn read_text_up_to(path: &Path, max_bytes: u64) -> Result<String> {
    Ok(text_and_mode(path, max_bytes)?.0)
}

/// For PEM, whose parser skips what is not text.
pub fn read_bytes(path: &Path) -> std::io::Result<Vec<u8>> {
    Ok(in_force::read(path, MAX_FILE_BYTES)?.0)
}

fn text_and_mode(path: &Path, max_bytes: u64) -> Result<(String, u32)> {
    let name = path.display();
    let (bytes, mode) = in_force::read(path, max_bytes.saturating_add(1))
        .with_context(|| format!("cannot read {name}"))?;
    ensure!(bytes.len() as u64 <= max_bytes, "{name} is too large: over {} MiB", max_bytes >> 20);
    let (text, encoding, is_malformed) = encoding_rs::UTF_8.decode(&bytes);
    ensure!(!is_malformed, "{name} is not valid {}: save it as UTF-8 text", encoding.name());
    Ok((text.into_owned(), mode))
}

/// Refuses a file that strangers can read, or that any but its owner can change. Its group may read
/// it, as that is how systemd and Kubernetes hand a secret to a service.
pub fn read_secret(path: &Path) -> Result<String> {
    let ((text, mode), name) = (text_and_mode(path, MAX_FILE_BYTES)?, path.display());
    ensure!(
        mode & 0o037 == 0,
        "{name} holds a secret, but is open to other users: run `chmod 600 {name}`"
    );
    Ok(text)
}

pub fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T> {
    let text = read_text(path)?;
    let mut json = serde_json::Deserializer::from_str(&text);
    let value = serde_path_to_error::deserialize(&mut json).map_err(|error| {
        match error.inner().is_data() {
            true => at(path, error),
            false => anyhow!("{} is not valid JSON: {}", path.display(), error.inner()),
        }
    })?;
    json.end().with_context(|| path.display().to_string())?;
    Ok(value)
}

pub fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T> {
    parse_toml(path, &read_text(path)?)
}

/// `path` is for the error.
pub fn parse_toml<T: DeserializeOwned>(path: &Path, text: &str) -> Result<T> {
    let toml = toml::Deserializer::parse(text).map_err(|it| anyhow!("{}: {it}", path.display()));
    let read = toml.and_then(|it| serde_path_to_error::deserialize(it).map_err(|it| at(path, it)));
    read.map_err(|error| anyhow!(Vec::from_iter(error.to_string().lines().map(shown)).join("\n")))
}

/// The parser's messages quote the file, where a URL may have a password.
fn shown(line: &str) -> &str {
    if line.contains("://") && line.contains('@') {
        "(not shown, as it has a password)"
    } else {
        line
    }
}

fn at<E: std::fmt::Display>(path: &Path, error: serde_path_to_error::Error<E>) -> anyhow::Error {
    let cause = error.inner().to_string();
    match error.path().iter().next() {
        Some(_) => anyhow!("{}: `{}`: {}", path.display(), error.path(), cause.trim_end()),
        None => anyhow!("{}: {}", path.display(), cause.trim_end()),
    }
}

pub fn pretty_json(value: &impl Serialize) -> String {
    serde_json::to_string_pretty(value).expect("documents have string keys") + "\n"
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read(bytes: impl AsRef<[u8]>, max_bytes: u64) -> Result<String> {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, bytes).unwrap();
        read_text_up_to(file.path(), max_bytes)
    }

    #[test]
    fn text_is_the_same_however_it_was_saved() {
        let (text, marked) = ("é 1\r\n", "\u{feff}é 1\r\n");
        let utf16 = |order: fn(u16) -> [u8; 2]| marked.encode_utf16().flat_map(order).collect();
        let saved: [Vec<u8>; _] =
            [text.into(), marked.into(), utf16(u16::to_le_bytes), utf16(u16::to_be_bytes)];
        for bytes in saved {
            assert_eq!(read(bytes, 100).unwrap(), text);
        }
        assert!(read(b"\xe9 1", 100).unwrap_err().to_string().contains("save it as UTF-8"));
    }

    #[test]
    fn the_caller_sets_the_limit() {
        let long = "a".repeat(MAX_FILE_BYTES as usize + 1);
        assert!(read(&long, MAX_FILE_BYTES).unwrap_err().to_string().contains("too large"));
        assert!(read(&long, MAX_FILE_BYTES + 1).unwrap() == long);
    }

    #[test]
    fn a_mistake_in_a_settings_file_shows_no_password() {
        let file = tempfile::NamedTempFile::new().unwrap();
        for line in ["a = https://me:hunter@b", "a = 'https://me:hunter@b'"] {
            std::fs::write(&file, line).unwrap();
            let error = read_toml::<std::collections::BTreeMap<String, u8>>(file.path());
            let error = format!("{:#}", error.unwrap_err());
            assert!(error.contains("line 1") && !error.contains("hunter"), "{error}");
        }
    }
}
