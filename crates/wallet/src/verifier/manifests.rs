//! Follows the head's amendments. A member could make up a later manifest, so the main ledger must
//! show one that has other members or keys.

use std::sync::{Arc, PoisonError};

use anyhow::{Context, Result, ensure};
use headwater_client::Client;
use headwater_format::{BadReceipt, Header, Manifest};

use super::Verifier;

impl Verifier {
    /// The newest that it knows.
    pub fn manifest(&self) -> Arc<Manifest> {
        self.manifest.read().unwrap_or_else(PoisonError::into_inner).clone()
    }

    /// Takes up the newest manifest, if the member has a later one.
    pub async fn follow_amendments(&self, client: &Client) -> Result<Arc<Manifest>> {
        let shown = client.newest_manifest().await?;
        if shown.edition() > self.manifest().edition() {
            self.vouch_for(&shown, &self.manifest()).await?;
            let mut known = self.manifest.write().unwrap_or_else(PoisonError::into_inner);
            if shown.includes(&known) {
                *known = Arc::new(shown);
            }
        }
        Ok(self.manifest())
    }

    /// Fails unless what the keys of `later` sign is as good as what those of `trusted` do.
    pub(crate) async fn vouch_for(&self, later: &Manifest, trusted: &Manifest) -> Result<()> {
        let has_same_keys = later.seating(later.edition()) <= trusted.edition();
        let cannot_ask = self.ledger.is_none() || later.edition() == 0;
        if (has_same_keys && cannot_ask) || self.manifest().includes(later) {
            return Ok(());
        }
        let ledger = self.ledger.as_ref().context(
            "the head's members or keys have changed: give the main ledger's URL, or the manifest \
             that `headwater amend fetch` writes",
        )?;
        let on_ledger = ledger.head(later.head_id()).await?;
        let is_shown = on_ledger.is_some_and(|head| head.newest_manifest().includes(later));
        ensure!(is_shown, "it has a manifest that the main ledger does not show");
        Ok(())
    }

    /// One that has that header's edition, unless the member lies.
    pub(super) async fn manifest_for(
        &self,
        client: &Client,
        header: &Header,
    ) -> Result<Arc<Manifest>> {
        match self.manifest() {
            known if header.edition() <= known.edition() => Ok(known),
            _ => self.follow_amendments(client).await,
        }
    }

    pub(super) async fn check_proof<T>(
        &self,
        client: &Client,
        verify: impl Fn(&Manifest) -> Result<T, BadReceipt>,
    ) -> Result<Result<T, BadReceipt>> {
        Ok(match verify(&self.manifest()) {
            Err(BadReceipt::LaterManifest) => verify(&*self.follow_amendments(client).await?),
            verdict => verdict,
        })
    }
}
