//! Manifests and exit kits, as JSON files.

use std::path::Path;

use anyhow::{Context, Result};
use headwater_format::{Certificate, Hash, HeadId, Manifest};
use serde::{Deserialize, Serialize};

use crate::{Readers, make_way, pretty_json, read_json, replace, write_new};

/// The head's id vouches only for a first manifest. An amended one is as good as the file's source.
pub fn read_manifest(path: &Path) -> Result<Manifest> {
    let manifest: Manifest = read_json(path)?;
    manifest.check().with_context(|| path.display().to_string())?;
    Ok(manifest)
}

pub fn write_manifest(path: &Path, manifest: &Manifest) -> Result<()> {
    write_new(path, pretty_json(manifest), Readers::Anyone)
}

/// That of the head's first manifest.
pub fn fingerprint(head: HeadId) -> String {
    Hash(head.0).fingerprint()
}

/// Its name in the data folder of a node or a watchtower.
pub const KIT_FILE: &str = "exit-kit.json";
/// Where a node sets aside a kit that it cannot read.
pub const UNREAD_KIT_FILE: &str = "exit-kit.unread.json";

/// With a member's key and some fuel, all that it needs to leave the head. It holds no secret.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ExitKit {
    pub manifest: Manifest,
    pub certificate: Certificate,
}

impl ExitKit {
    /// None if the certificate is of a later manifest than `known`.
    pub fn of(known: &Manifest, certificate: Certificate) -> Option<Self> {
        let edition = certificate.header.edition();
        (edition <= known.edition()).then(|| Self { manifest: known.through(edition), certificate })
    }

    /// Checks the manifest and every signature.
    pub fn read(path: &Path) -> Result<Self> {
        let kit: Self = read_json(path)?;
        kit.manifest.check().with_context(|| path.display().to_string())?;
        kit.certificate
            .verify_in_its_edition(&kit.manifest)
            .with_context(|| path.display().to_string())?;
        Ok(kit)
    }

    /// Replaces an earlier kit.
    pub fn write(&self, path: &Path) -> Result<()> {
        make_way(path, || read_json::<Self>(path).is_ok())?;
        replace(path, pretty_json(self), Readers::OwnerOnly)
    }
}
