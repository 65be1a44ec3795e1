//! Reads the checkpoint that an object store has in place of its expired parts.

use std::{fs, io, path::Path};

use anyhow::{Context, Result};
use headwater_format::Manifest;
use headwater_state::State;
use headwater_store::{CHECKPOINTS_FOLDER, CheckpointObject, decode_piece_list, piece_hash};

/// The newest one up to snapshot `last`. None if the archive has none.
///
/// It is checked only for damage, so use it only for what the main ledger will check.
pub fn newest_in(archive: &Path, manifest: &Manifest, last: u64) -> Result<Option<State>> {
    let folder = archive.join(CHECKPOINTS_FOLDER);
    if !folder.try_exists()? {
        return Ok(None);
    }
    let entries = fs::read_dir(&folder)?.collect::<io::Result<Vec<_>>>()?;
    let objects = entries.iter().filter_map(|it| CheckpointObject::parse(it.file_name().to_str()?));
    let newest = objects.filter(|it| it.piece.is_none() && it.number <= last).max();
    let Some(CheckpointObject { number, .. }) = newest else { return Ok(None) };
    restore(&folder, manifest, number).map(Some).with_context(|| format!("checkpoint {number}"))
}

fn restore(folder: &Path, manifest: &Manifest, number: u64) -> Result<State> {
    let read = |piece| fs::read(folder.join(CheckpointObject { number, piece }.to_string()));
    let hashes = decode_piece_list(&read(None)?).context("its list of pieces is damaged")?;
    let pieces = hashes.into_iter().enumerate().map(|(index, hash)| {
        let piece = Some(read(Some(index))?).filter(|piece| piece_hash(piece) == hash);
        piece.ok_or_else(|| io::Error::other(format!("piece {index} is damaged")))
    });
    Ok(State::restore(manifest, rand::random(), pieces)?)
}
