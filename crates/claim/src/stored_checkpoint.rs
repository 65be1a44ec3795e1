//! Reads the checkpoint that an object store has in place of its expired parts.

use std::path::{Path, PathBuf};
use std::{cmp::Reverse, fs, io};

use anyhow::{Context, Result, ensure};
use headwater_format::{CheckpointRef, Manifest};
use headwater_state::State;
use headwater_store::{
    CHECKPOINTS_FOLDER, CheckpointObject, checkpoint_digest, decode_piece_list, piece_hash,
};

/// It is checked only for damage. A store can forge it, unless a header has its `name`.
pub struct Stored {
    pub name: CheckpointRef,
    pub state: State,
}

/// The newest sound one up to snapshot `last`, from any of the folders. None if they have none at all.
pub fn newest_in(archive: &[PathBuf], manifest: &Manifest, last: u64) -> Result<Option<Stored>> {
    let mut lists = Vec::new();
    for folder in archive.iter().map(|it| it.join(CHECKPOINTS_FOLDER)) {
        if folder.try_exists()? {
            let entries = fs::read_dir(&folder)?.collect::<io::Result<Vec<_>>>()?;
            let objects =
                entries.iter().filter_map(|it| CheckpointObject::parse(it.file_name().to_str()?));
            let usable = objects.filter(|it| it.piece.is_none() && it.number <= last);
            lists.extend(usable.map(|it| (it.number, folder.clone())));
        }
    }
    lists.sort_by_key(|it| Reverse(it.0));
    let mut copies = lists.into_iter().map(|(number, folder)| {
        restore(&folder, manifest, number).with_context(|| format!("checkpoint {number}"))
    });
    let newest = copies.next();
    newest.map(|it| it.or_else(|error| copies.find_map(Result::ok).ok_or(error))).transpose()
}

fn restore(folder: &Path, manifest: &Manifest, number: u64) -> Result<Stored> {
    let read = |piece| fs::read(folder.join(CheckpointObject { number, piece }.to_string()));
    let hashes = decode_piece_list(&read(None)?).context("its list of pieces is damaged")?;
    let name = CheckpointRef { number, digest: checkpoint_digest(&hashes) };
    let pieces = hashes.into_iter().enumerate().map(|(index, hash)| {
        let piece = Some(read(Some(index))?).filter(|piece| piece_hash(piece) == hash);
        piece.ok_or_else(|| io::Error::other(format!("piece {index} is damaged")))
    });
    let state = State::restore(manifest, rand::random(), pieces)?;
    ensure!(state.header().number == number, "it is a copy of another checkpoint");
    Ok(Stored { name, state })
}
