//! Secrets that a process keeps in its own data folder. A volume's mount can let the group write to
//! every file there, as Kubernetes's `fsGroup` does, and [`crate::read_secret`] would then refuse them.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use headwater_format::hash_of;

use crate::{Readers, read_text, replace};

const GROUP_CHANGES: u32 = 0o030;
const OTHERS: u32 = 0o007;

/// Notes what the file holds, for [`mend_own_secret`]. Call it once its mode has been found good.
pub fn note_own_secret(path: &Path) {
    let noting = || {
        let (note, hash) = (note_beside(path), hash_in(path)?);
        match read_text(&note).is_ok_and(|it| it == hash) {
            true => Ok(()),
            false => replace(&note, hash, Readers::OwnerOnly),
        }
    };
    if let Err(error) = noting() {
        tracing::warn!("a change of mode would bar {}: {error:#}", path.display());
    }
}

/// Takes the group's right to change the file away again, if the file still holds what was noted.
pub fn mend_own_secret(path: &Path) -> Result<()> {
    let is_noted = |hash| read_text(&note_beside(path)).is_ok_and(|it| it == hash);
    mend_mode_if(path, || hash_in(path).is_ok_and(is_noted))
}

/// The same, if the file `is_unchanged`. One that all can read stays as it is: its secret may be out.
pub fn mend_mode_if(path: &Path, is_unchanged: impl FnOnce() -> bool) -> Result<()> {
    // Whoever reads the file reports that.
    let Ok(mode) = path.metadata().map(|it| it.permissions().mode()) else { return Ok(()) };
    if mode & GROUP_CHANGES != 0 && mode & OTHERS == 0 && is_unchanged() {
        fs::set_permissions(path, Permissions::from_mode(mode & !GROUP_CHANGES))
            .with_context(|| format!("cannot mend the mode of {}", path.display()))?;
        tracing::info!("its group could change {}, which is mended", path.display());
    }
    Ok(())
}

fn note_beside(path: &Path) -> PathBuf {
    path.with_added_extension("hash")
}

fn hash_in(path: &Path) -> Result<String> {
    Ok(format!("{}\n", hash_of("own secret", &read_text(path)?)))
}

#[test]
fn only_a_noted_secret_that_no_stranger_can_read_is_mended() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("token");
    let is_taken = |text: &str, mode| {
        fs::write(&path, text).unwrap();
        fs::set_permissions(&path, Permissions::from_mode(mode)).unwrap();
        mend_own_secret(&path).unwrap();
        crate::read_secret(&path).is_ok()
    };
    assert!(!is_taken("first", 0o660));
    note_own_secret(&path);
    assert!(is_taken("first", 0o660));
    assert!(!is_taken("second", 0o660));
    assert!(!is_taken("first", 0o664));
}
