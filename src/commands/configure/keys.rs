//! The keys that a new node's file must not name, or lie beside.

use std::path::Path;
use std::time::Duration;

use anyhow::{Result, ensure};
use headwater_format::{Manifest, PublicKey};
use headwater_ledger_net::{LedgerClient, Stamp};

use crate::output::Output;

const PATIENCE: Duration = Duration::from_secs(2);
/// A key's file is one short line.
const MOST_KEY_BYTES: u64 = 1024;

/// An old backup has the manifest and the keys from before an amendment, and they fit each other.
pub async fn refuse_replaced_keys(
    ledger: &LedgerClient,
    manifest: &Manifest,
    member: usize,
    out: Output,
) -> Result<()> {
    let ledger = ledger.expecting(Stamp { ledger: manifest.ledger, final_height: 0 });
    let Ok(Ok(head)) = tokio::time::timeout(PATIENCE, ledger.head(manifest.life())).await else {
        out.progress("warning: cannot ask the main ledger whether these keys have been replaced");
        return Ok(());
    };
    let (own, newest) = (manifest.members[member].keys, head.map(|it| it.newest_manifest()));
    let mut later =
        newest.iter().filter(|it| it.edition() > manifest.edition()).flat_map(|it| &it.members);
    ensure!(
        !later.any(|card| card.keys.funds == own.funds && card.keys != own),
        "an amendment has replaced head.key: put the present keys in its place and in fuel.key's, \
         and the manifest from `headwater amend fetch` in manifest.json"
    );
    Ok(())
}

/// Under any name, and in any subfolder.
pub fn refuse_funds_key(folder: &Path, funds: PublicKey) -> Result<()> {
    for entry in folder.read_dir().into_iter().flatten().flatten() {
        let path = entry.path();
        if entry.file_type().is_ok_and(|it| it.is_dir()) {
            refuse_funds_key(&path, funds)?;
        } else if path.metadata().is_ok_and(|it| it.is_file() && it.len() <= MOST_KEY_BYTES) {
            let text = headwater_files::read_text(&path).unwrap_or_default();
            ensure!(
                !(text.contains("headwater-secret-key") && text.contains(&funds.to_string())),
                "{} is the funds key, and this folder is copied to every node: move that key to an \
                 offline machine first",
                path.display()
            );
        }
    }
    Ok(())
}
