//! A note beside a key file, which tells commands that a service lists the account.
//!
//! History shows that only once the service has found money there.

use std::path::{Path, PathBuf};

use anyhow::Result;
use headwater_files::{Readers, fingerprint, replace};
use headwater_wallet_engine::{Scope, short_hash};

pub fn note(key_file: &Path, scope: Scope) -> Result<()> {
    if is_noted(key_file, scope) {
        return Ok(());
    }
    let (account, head) = (scope.account, fingerprint(scope.head));
    let text = format!("A wallet service pays the ids of {account} in the head {head}.\n");
    replace(&path(key_file, scope), text, Readers::Anyone)
}

pub fn is_noted(key_file: &Path, scope: Scope) -> bool {
    path(key_file, scope).exists()
}

/// Every link to the key leads to the same one.
fn path(key_file: &Path, scope: Scope) -> PathBuf {
    let key_file = key_file.canonicalize().unwrap_or_else(|_| key_file.into());
    let name = u64::from_be_bytes(short_hash("served account", &scope));
    key_file.with_added_extension(format!("served-{name:016x}"))
}
