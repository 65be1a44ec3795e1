//! Which certificate a watchtower, or a member on its way out, keeps.

use headwater_format::{BadCertificate, Certificate, Manifest};

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum Unwanted {
    #[error(transparent)]
    Invalid(#[from] BadCertificate),
    /// Acknowledging it would let a member hold a snapshot that the keeper cannot enforce.
    #[error("all members signed two different snapshots numbered {0}: close the head")]
    Forked(u64),
}

/// Whether `offered` must be stored in place of `kept`. False means that `kept` already covers it.
pub fn supersedes(
    offered: &Certificate,
    kept: Option<&Certificate>,
    manifest: &Manifest,
) -> Result<bool, Unwanted> {
    offered.verify_in_its_edition(manifest)?;
    match kept {
        Some(kept) if kept.rank() == offered.rank() && kept.header != offered.header => {
            Err(Unwanted::Forked(kept.number()))
        }
        _ => Ok(offered.outranks(kept)),
    }
}
