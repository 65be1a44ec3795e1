//! Histories and findings as files.

use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Read, Write};
use std::path::Path;

use anyhow::{Context, Result};
use headwater_files::first_bytes;

use crate::audit::{Findings, audit};
use crate::history::History;

const HISTORY_MAGIC: &[u8] = b"headwater history 3\n";
/// An older file ends before so many of the last fields, which are lists.
const VERSIONS: [(&[u8], usize); 3] =
    [(HISTORY_MAGIC, 0), (b"headwater history 2\n", 2), (b"headwater history 1\n", 3)];
const EMPTY_LIST: [u8; 4] = [0; 4];

pub fn write_history(file: impl Write, history: &History) -> Result<()> {
    let mut writer = BufWriter::new(file);
    writer.write_all(HISTORY_MAGIC)?;
    borsh::to_writer(&mut writer, history)?;
    Ok(writer.flush()?)
}

pub fn write_findings(file: impl Write, findings: &Findings) -> Result<()> {
    let mut writer = BufWriter::new(file);
    serde_json::to_writer(&mut writer, findings)?;
    Ok(writer.flush()?)
}

/// Whether one of the two functions above wrote this file.
pub fn is_output(file: File) -> bool {
    let start = first_bytes(file);
    VERSIONS.iter().any(|it| start.starts_with(it.0)) || start.starts_with(br#"{"run":{"#)
}

pub fn read_history(path: &Path) -> Result<Option<History>> {
    let mut reader = BufReader::new(File::open(path)?);
    let start = reader.fill_buf()?;
    let Some((magic, lacking)) = VERSIONS.into_iter().find(|it| start.starts_with(it.0)) else {
        return Ok(None);
    };
    reader.consume(magic.len());
    let lacking = EMPTY_LIST.repeat(lacking);
    let mut reader = reader.chain(&lacking[..]);
    Ok(Some(borsh::from_reader(&mut reader).context("the history is damaged or cut short")?))
}

/// Audits a history, or reads the findings of a host that audited its own.
pub fn findings_in(path: &Path) -> Result<Findings> {
    let findings = || match read_history(path)? {
        Some(history) => audit(&history),
        None => serde_json::from_reader(BufReader::new(File::open(path)?))
            .context("it is not from `headwater bench --history` or `--findings`"),
    };
    findings().with_context(|| format!("cannot audit {}", path.display()))
}
