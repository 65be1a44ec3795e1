//! The exit kit: with a member's key and some fuel, all that it needs to leave.

use headwater_format::{BadCertificate, BadManifest, Certificate, Manifest};
use serde::{Deserialize, Serialize};

const KIT_VERSION: u8 = 1;

/// Stored and served as JSON. It holds no secret.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExitKit {
    pub version: u8,
    pub manifest: Manifest,
    pub certificate: Certificate,
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum BadKit {
    #[error("the exit kit has version {0}, and this program reads version {KIT_VERSION}")]
    Version(u8),
    #[error(transparent)]
    Manifest(#[from] BadManifest),
    #[error(transparent)]
    Certificate(#[from] BadCertificate),
}

impl ExitKit {
    pub fn new(manifest: Manifest, certificate: Certificate) -> Self {
        Self { version: KIT_VERSION, manifest, certificate }
    }

    pub fn verify(&self) -> Result<(), BadKit> {
        if self.version != KIT_VERSION {
            return Err(BadKit::Version(self.version));
        }
        self.manifest.check()?;
        Ok(self.certificate.verify(&self.manifest)?)
    }
}
