//! Histories and findings as files.

use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Read, Write};
use std::path::Path;

use anyhow::{Context, Result};
use headwater_files::first_bytes;

use crate::audit::{Findings, audit};
use crate::history::History;

const HISTORY_MAGIC: &[u8] = b"headwater history 2\n";
/// Such a file ends before the last field, which is a list.
const VERSION_1_MAGIC: &[u8] = b"headwater history 1\n";
const EMPTY_LIST: &[u8] = &[0; 4];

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
    [HISTORY_MAGIC, VERSION_1_MAGIC, br#"{"run":{"#].iter().any(|it| start.starts_with(it))
}

pub fn read_history(path: &Path) -> Result<Option<History>> {
    let mut reader = BufReader::new(File::open(path)?);
    let lacking = match reader.fill_buf()?.get(..HISTORY_MAGIC.len()) {
        Some(HISTORY_MAGIC) => &[],
        Some(VERSION_1_MAGIC) => EMPTY_LIST,
        _ => return Ok(None),
    };
    reader.consume(HISTORY_MAGIC.len());
    let mut reader = reader.chain(lacking);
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
