//! A release's program in a data folder. Its name says which release it is, and its hash.
//!
//! The hash is keyed with the fuel key, so that a backup or a copied folder cannot bring code in.

use std::fs::File;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use headwater_format::{Hash, SecretKey, hash_of};

use crate::Release;

const PREFIX: &str = "headwater-release_";

#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Program {
    pub release: Release,
    hash: String,
    pub path: PathBuf,
}

impl Program {
    /// Under the name that this key gives these bytes.
    pub(crate) fn named(folder: &Path, release: Release, bytes: &[u8], fuel: &SecretKey) -> Self {
        let key = hash_of("staged program", &(fuel.seed(), release.to_string()));
        let hash = blake3::keyed_hash(&key.0, bytes).to_hex()[..32].to_owned();
        Self { path: folder.join(format!("{PREFIX}{release}_{hash}")), release, hash }
    }

    /// None unless `path` has a staged program's name.
    pub fn at(path: PathBuf) -> Option<Self> {
        let (release, hash) = path.file_name()?.to_str()?.strip_prefix(PREFIX)?.split_once('_')?;
        Some(Self { release: release.parse().ok()?, hash: hash.to_owned(), path })
    }

    /// Set if this process was started as a staged program.
    pub fn started_as() -> Option<Self> {
        Self::at(std::env::args_os().next()?.into())
    }

    /// Changes with any write to its file, and with the keys that may vouch for it.
    pub(crate) fn stamp(&self, fuel_keys: &[SecretKey]) -> Result<Hash> {
        let file = self.path.metadata().context("it cannot be read")?;
        let keys = Vec::from_iter(fuel_keys.iter().map(SecretKey::public));
        let (place, written) = ((file.dev(), file.ino()), (file.ctime(), file.ctime_nsec()));
        Ok(hash_of("program's file", &(&self.hash, keys, place, written, file.len())))
    }

    pub(crate) fn read(&self) -> Result<Vec<u8>> {
        std::fs::read(&self.path).context("it cannot be read")
    }

    /// Fails unless it has the name that one of these keys gives its `bytes`. It then gets those of
    /// the others too, and so outlasts a change of the fuel key.
    pub(crate) fn mark(&self, bytes: &[u8], fuel_keys: &[SecretKey]) -> Result<()> {
        let folder = self.path.with_file_name("");
        let name = |key| Self::named(&folder, self.release.clone(), bytes, key).path;
        let names: Vec<_> = fuel_keys.iter().map(name).collect();
        ensure!(
            names.iter().any(|name| name.exists()),
            "it is damaged, or was staged with another fuel key: stage it again"
        );
        for name in names.iter().filter(|name| !name.exists()) {
            // The file may be root's, which others cannot link to.
            std::os::unix::fs::symlink(self.path.file_name().unwrap_or_default(), name)?;
            File::open(&folder)?.sync_all()?;
        }
        Ok(())
    }
}
