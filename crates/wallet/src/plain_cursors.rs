//! A partner of release 0.8.0 goes on giving limited tokens plain cursors after this wallet's upgrade.
//! Those must stay good, so the journal keeps the last snapshot that such a cursor can be in.

use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::{Context, Result};
use headwater_files::Found;
use tokio::task::spawn_blocking;

use crate::doubled;
use crate::questions::Members;

const FILE: &str = "plain-cursors";
/// While that partner may still run.
const OPEN: u64 = u64::MAX;
const PATIENCE: std::time::Duration = std::time::Duration::from_secs(1);

pub struct PlainCursors {
    file: PathBuf,
    through: AtomicU64,
}

impl PlainCursors {
    /// If the file is lost, such a cursor gets an error that says where to go on.
    pub fn read(journal: &Path) -> Result<Self> {
        let file = journal.join(FILE);
        let through = match Found::of(doubled::read(&file))? {
            Found::Is(snapshot) => snapshot,
            Found::Missing | Found::Damaged(_) => 0,
        };
        Ok(Self { file, through: AtomicU64::new(through) })
    }

    pub fn through(&self) -> u64 {
        self.through.load(Relaxed)
    }

    /// `is_old` is false for a wallet that has no partner. It fails only if the disk does.
    pub async fn note_partner(&self, is_old: bool, members: &Members) -> Result<()> {
        let through = match (is_old, self.through() == OPEN) {
            (true, false) => OPEN,
            (false, true) => match tokio::time::timeout(PATIENCE, members.newest_saved()).await {
                Ok(Ok(newest)) => newest,
                _ => return Ok(()),
            },
            _ => return Ok(()),
        };
        let file = self.file.clone();
        spawn_blocking(move || doubled::write(&file, &through))
            .await?
            .context("cannot write the journal")?;
        self.through.store(through, Relaxed);
        Ok(())
    }

    /// For a wallet that has no partner any more. Ends only if the disk fails.
    pub async fn close(&self, members: &Members) -> Result<()> {
        while self.through() == OPEN {
            self.note_partner(false, members).await?;
            tokio::time::sleep(PATIENCE).await;
        }
        std::future::pending().await
    }
}
