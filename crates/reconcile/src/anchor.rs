//! Ties a statement's rounds to its closing header, and that to the present members.
//!
//! Former members can go on signing under their manifest. See `journal/bugs/former-members.md`.

use anyhow::{Context, Result, ensure};
use headwater_client::Client;
use headwater_format::{Header, Manifest};

use crate::Lineage;
use crate::source::{Backing, Source, once_here, recent_certificate};

pub(crate) struct Anchor {
    pub manifest: Manifest,
    /// The edition of the closing certificate, unless that itself counts only as an ancestor.
    signers: Option<u32>,
    lineage: Lineage,
}

impl Anchor {
    /// Fails unless a member's two ends lead to what all of `manifest`'s members have signed.
    /// `archive verify` checks that of an archive.
    pub async fn new(
        source: &Source,
        manifest: &Manifest,
        ends: [&(Header, Option<Backing>); 2],
    ) -> Result<Self> {
        let [opening, closing] = ends.map(|(header, backing)| {
            backing.as_ref().map(|it| (header, it.certificate.header.edition()))
        });
        let signers = closing.map(|it| it.1).filter(|it| manifest.at(*it).speaks_for(manifest));
        let lineage = Lineage::new(manifest.head_id());
        let anchor = Self { manifest: manifest.clone(), signers, lineage };
        let (Source::Member(client, _), Some((last, _))) = (source, closing) else {
            return Ok(anchor);
        };
        if signers.is_some() {
            anchor.lineage.trust(last.reference());
        } else {
            let later = recent_certificate(client, manifest).await?;
            later
                .verify(manifest)
                .context("the member has no certificate of all present members yet")?;
            anchor.lineage.trust(later.header.reference());
        }
        for (header, edition) in closing.into_iter().chain(opening) {
            anchor.require_tied(client, header, edition).await?;
        }
        Ok(anchor)
    }

    /// For a header that leads to a certificate of that edition. It goes by the closing certificate's
    /// members, as the member could have made up a later manifest with fewer.
    pub async fn require_tied(&self, client: &Client, header: &Header, edition: u32) -> Result<()> {
        let Self { manifest, signers, lineage } = self;
        let path = |from, to| async move { Ok(once_here(|| client.ancestors(from, to)).await?) };
        ensure!(
            signers.is_some_and(|it| manifest.at(edition).speaks_for(manifest.at(it)))
                || lineage.has(header.reference(), path).await?,
            "the member's snapshot {} does not lead to what the members have signed since",
            header.number
        );
        Ok(())
    }
}
