//! Ties a statement's rounds to its closing header, which is the one that its reader can verify.
//!
//! Former members can go on signing under their manifest. See `journal/former-members.md`.

use anyhow::{Result, ensure};
use headwater_client::Client;
use headwater_format::{Header, Manifest};

use crate::Lineage;
use crate::source::{Backing, once_here};

pub(crate) struct Anchor {
    pub manifest: Manifest,
    /// The edition of the closing certificate, unless that itself counts only as an ancestor.
    signers: Option<u32>,
    lineage: Lineage,
}

impl Anchor {
    pub fn new(manifest: &Manifest, (closing, backing): &(Header, Option<Backing>)) -> Self {
        let edition = backing.as_ref().map(|it| it.certificate.header.edition());
        let signers = edition.filter(|it| manifest.at(*it).speaks_for(manifest));
        let lineage = Lineage::new(manifest.head_id());
        lineage.trust(closing.reference());
        Self { manifest: manifest.clone(), signers, lineage }
    }

    /// For a header that leads to a certificate of that edition. It goes by the closing certificate's
    /// members, as the member could have made up a later manifest with fewer.
    pub async fn require_tied(&self, client: &Client, header: &Header, edition: u32) -> Result<()> {
        let Self { manifest, signers, lineage } = self;
        let path = |from, to| async move { Ok(once_here(|| client.ancestors(from, to)).await?) };
        ensure!(
            signers.is_some_and(|it| manifest.at(edition).speaks_for(manifest.at(it)))
                || lineage.has(header.reference(), path).await?,
            "the member's snapshot {} does not lead to the statement's last one",
            header.number
        );
        Ok(())
    }
}
