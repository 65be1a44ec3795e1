//! Which of the firm's programs read `/v1/incoming`, and whether each is past the head's settlement.
//! The next head shows a moved balance as a sweep, so income that a reader has not seen by then is
//! never credited.
//!
//! Each fact is an empty file, whose name is its content. So no damage can change it.

use std::collections::{BTreeSet, HashSet};
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard, PoisonError};

use anyhow::{Context, Result};
use headwater_files::create_folder;
use headwater_format::{Address, Asset};
use headwater_http::TokenId;

use crate::incoming::Part;

const FOLDER: &str = "readers";
const DONE: &str = ".done";

pub struct Readers {
    folder: PathBuf,
    written: Mutex<HashSet<String>>,
}

/// One feed, as one token reads it.
pub struct Reader {
    pub account: Address,
    pub part: Part,
    /// None for all.
    pub asset: Option<Asset>,
    pub token: TokenId,
}

impl Readers {
    pub fn new(journal: &Path) -> Self {
        Self { folder: journal.join(FOLDER), written: Mutex::default() }
    }

    /// Durable on return. A reader `is_done` once it has sent a cursor after which the settled head has nothing for it.
    pub async fn note(&self, reader: &Reader, is_done: bool) -> Result<()> {
        let Reader { account, part, asset, token } = reader;
        let sub = match part {
            Part::Own => "none".into(),
            Part::SubAccount(number) => number.to_string(),
            Part::SubAccounts | Part::All => "all".into(),
        };
        let asset = asset.map_or("all".into(), |it| it.0.to_string());
        let token = token.label();
        let name = format!(
            "{account},sub={sub},asset={asset},token={token}{}",
            if is_done { DONE } else { "" }
        );
        if !self.written().contains(&name) {
            let (folder, file) = (self.folder.clone(), self.folder.join(&name));
            let write = move || {
                create_folder(&folder, headwater_files::Readers::OwnerOnly)?;
                File::create(file)?.sync_all()?;
                anyhow::Ok(File::open(folder)?.sync_all()?)
            };
            tokio::task::spawn_blocking(write).await?.context("cannot write the journal")?;
            self.written().insert(name);
        }
        Ok(())
    }

    fn written(&self) -> MutexGuard<'_, HashSet<String>> {
        self.written.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// The readers that none of these journals has seen to be done, each with its account.
pub fn unfinished<'a>(
    journals: impl Iterator<Item = &'a Path>,
) -> io::Result<Vec<(Address, String)>> {
    let mut names = BTreeSet::new();
    for journal in journals {
        match fs::read_dir(journal.join(FOLDER)) {
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            files => {
                for file in files? {
                    names.insert(file?.file_name().to_string_lossy().into_owned());
                }
            }
        }
    }
    let behind =
        names.iter().filter(|it| !it.ends_with(DONE) && !names.contains(&format!("{it}{DONE}")));
    let parts = behind.filter_map(|it| it.split_once(','));
    Ok(parts.filter_map(|(account, rest)| Some((account.parse().ok()?, rest.into()))).collect())
}
