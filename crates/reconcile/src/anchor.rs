//! Ties a statement's rounds to its closing header, and that to the present members.
//!
//! Former members can go on signing under their manifest. See `journal/bugs/former-members.md`.

use anyhow::{Context, Result, ensure};
use headwater_client::Client;
use headwater_format::{Header, Manifest};

use crate::source::{Backing, Source, fetch_ancestors, recent_certificate};
use crate::{Archive, Lineage};

pub(crate) struct Anchor {
    pub manifest: Manifest,
    /// The edition of the closing certificate, unless that itself counts only as an ancestor.
    signers: Option<u32>,
    lineage: Lineage,
}

impl Anchor {
    /// Fails unless a member's two ends lead to what all of `manifest`'s members have signed.
    /// An archive's must lead to its last certificate.
    pub async fn new(
        source: &Source,
        manifest: &Manifest,
        ends: [&(Header, Option<Backing>); 2],
    ) -> Result<Self> {
        let [opening, closing] = ends.map(|(header, backing)| {
            backing.as_ref().map(|it| (header, it.certificate.header.edition()))
        });
        let signers = closing.map(|it| it.1).filter(|it| manifest.at(*it).speaks_for(manifest));
        let anchor = Self { signers, ..Self::with_no_ends(manifest) };
        let Some((last, _)) = closing else { return Ok(anchor) };
        let client = match source {
            Source::Member(client, _) => client,
            Source::Archive(..) if signers.is_some() => return Ok(anchor),
            Source::Archive(archive, _) => {
                return anchor.require_in(archive, last).await.map(|()| anchor);
            }
        };
        if signers.is_some() {
            anchor.lineage.trust(last.reference());
        } else {
            anchor.trust_present_members(client).await?;
        }
        for (header, edition) in closing.into_iter().chain(opening) {
            anchor.require_tied(client, header, edition).await?;
        }
        Ok(anchor)
    }

    /// For the headers whose times choose the ends.
    pub fn with_no_ends(manifest: &Manifest) -> Self {
        Self {
            manifest: manifest.clone(),
            signers: None,
            lineage: Lineage::new(manifest.head_id()),
        }
    }

    /// Fails if former keys signed `backing`, and `header` leads to nothing by the present ones.
    pub async fn require_true(
        &self,
        source: &Source,
        header: &Header,
        backing: &Backing,
    ) -> Result<()> {
        let edition = backing.certificate.header.edition();
        let above = self.lineage.above(header.number);
        if self.manifest.at(edition).speaks_for(&self.manifest) || above == Some(header.reference())
        {
            return Ok(());
        }
        match source {
            Source::Archive(archive, _) => self.require_in(archive, header).await,
            Source::Member(client, _) => {
                if above.is_none() {
                    self.trust_present_members(client).await?;
                }
                self.require_tied(client, header, edition).await
            }
        }
    }

    async fn trust_present_members(&self, client: &Client) -> Result<()> {
        let later = recent_certificate(client, &self.manifest).await?;
        later
            .verify(&self.manifest)
            .context("the member has no certificate of all present members yet")?;
        self.lineage.trust(later.header.reference());
        Ok(())
    }

    /// Every round of an archive is read, which ties the earlier ones to `closing`.
    async fn require_in(&self, archive: &Archive, closing: &Header) -> Result<()> {
        let last = archive.last_certificate()?;
        last.verify_in_its_edition(&self.manifest)
            .context("the archive's last certificate is false")?;
        self.lineage.trust(last.header.reference());
        let path = |from, to| std::future::ready(archive.ancestors(from, to));
        ensure!(
            self.lineage.has(closing.reference(), path).await?,
            "the archive's snapshot {} does not lead to what the members have signed since",
            closing.number
        );
        Ok(())
    }

    /// For a header that leads to a certificate of that edition. It goes by the closing certificate's
    /// members, as the member could have made up a later manifest with fewer.
    pub async fn require_tied(&self, client: &Client, header: &Header, edition: u32) -> Result<()> {
        let Self { manifest, signers, lineage } = self;
        let path = |from, to| fetch_ancestors(client, from, to);
        ensure!(
            signers.is_some_and(|it| manifest.at(edition).speaks_for(manifest.at(it)))
                || lineage.has(header.reference(), path).await?,
            "the member's snapshot {} does not lead to what the members have signed since",
            header.number
        );
        Ok(())
    }
}
