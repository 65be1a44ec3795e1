//! Follows the head's amendments. A member could make up a later manifest, so the main ledger must
//! show it, or the known keys sign it. Former members could make up earlier history, so that
//! must lead to a certificate of the present ones. See `journal/bugs/former-members.md`.

use std::sync::{Arc, PoisonError, RwLock};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use headwater_client::{Client, ShownManifest, api::ErrorCode};
use headwater_format::{
    BadCertificate, BadReceipt, HeadId, Header, HeaderProof, HeaderRef, Manifest,
};
use headwater_reconcile::recent_certificate;
use tokio::time::timeout;

use super::{Verifier, lie};

/// Far less than the blocks in which old keys retire.
const ASK_EVERY: Duration = Duration::from_secs(3);
/// Payments go on while the ledger is away.
const LEDGER_PATIENCE: Duration = Duration::from_secs(1);
const NOT_ON_LEDGER: &str = "it has a manifest that the main ledger does not show";

/// The newest manifest that a wallet has reason to believe.
pub struct Known(RwLock<Arc<Manifest>>);

impl Known {
    pub fn new(manifest: Manifest) -> Arc<Self> {
        Arc::new(Self(Arc::new(manifest).into()))
    }

    fn learn(&self, found: Arc<Manifest>) {
        let mut known = self.0.write().unwrap_or_else(PoisonError::into_inner);
        if found.edition() > known.edition() && found.includes(&known) {
            *known = found;
        }
    }
}

impl Verifier {
    /// The newest that it knows.
    pub fn manifest(&self) -> Arc<Manifest> {
        self.manifest.0.read().unwrap_or_else(PoisonError::into_inner).clone()
    }

    /// Takes up the newest manifest, if the member has a later one.
    pub async fn follow_amendments(&self, client: &Client) -> Result<Arc<Manifest>> {
        let shown = client.newest_manifest().await?;
        if shown.edition() > self.manifest().edition() {
            self.manifest.learn(Arc::new(match self.has_ledger() {
                true => self.on_ledger(self.head, shown.edition()).await?,
                false => self.certified_manifest(client, &shown).await?,
            }));
        }
        Ok(self.manifest())
    }

    /// A member could keep quiet about an amendment. Only a wallet that has been idle waits here.
    async fn follow_ledger(&self) {
        let Some(ledger) = &self.ledger else { return };
        let mut asked_at = self.asked_at.lock().await;
        let age = asked_at.map_or(Duration::MAX, |at| at.elapsed());
        if age < ASK_EVERY {
            return;
        }
        let (ledger, head, known) = (ledger.clone(), self.head, self.manifest.clone());
        let asking = tokio::spawn(async move {
            if let Ok(Some(status)) = ledger.head(head).await {
                known.learn(status.manifest);
            }
        });
        if age > 2 * ASK_EVERY {
            let _ = timeout(LEDGER_PATIENCE, asking).await;
        }
        *asked_at = Some(Instant::now());
    }

    /// Fails unless the head's id or the main ledger vouches for it. It may be another head's.
    pub(crate) async fn vouch_for(&self, manifest: &Manifest) -> Result<()> {
        if manifest.edition() > 0 {
            let shown = self.on_ledger(manifest.head_id(), manifest.edition()).await?;
            ensure!(shown.includes(manifest), NOT_ON_LEDGER);
        }
        Ok(())
    }

    async fn on_ledger(&self, head: HeadId, edition: u32) -> Result<Manifest> {
        let newest = self.ledger()?.head(head).await?.map(|head| head.newest_manifest());
        Ok(newest.filter(|it| it.edition() >= edition).context(NOT_ON_LEDGER)?.through(edition))
    }

    /// Without the ledger, only the keys that it knows can vouch for a later manifest.
    async fn certified_manifest(&self, client: &Client, shown: &ShownManifest) -> Result<Manifest> {
        let certificate = match client.exit_kit().await {
            // A limited token sees no certificate, and can still pay in the assets that it knows.
            Err(error) if error.code() == Some(ErrorCode::Forbidden) => return Ok(shown.first()),
            kit => kit?.certificate,
        };
        let proven = shown.proven_by(&self.manifest(), [&certificate]);
        ensure!(
            proven.edition() >= shown.edition(),
            "the member shows a later manifest, which the head's known keys have not signed: give \
             the main ledger's URL, or the manifest that `headwater amend fetch` writes"
        );
        Ok(proven)
    }

    /// One that has that header's edition, unless the member lies.
    async fn manifest_with(&self, client: &Client, header: &Header) -> Result<Arc<Manifest>> {
        self.follow_ledger().await;
        match self.manifest() {
            known if header.edition() <= known.edition() => Ok(known),
            _ => self.follow_amendments(client).await,
        }
    }

    /// The same, and a certificate under that edition is then proof enough of the header.
    pub(super) async fn manifest_for(
        &self,
        client: &Client,
        header: &Header,
    ) -> Result<Arc<Manifest>> {
        let manifest = self.manifest_with(client, header).await?;
        if !manifest.at(header.edition()).speaks_for(&manifest) {
            self.require_ancestor(client, header.reference()).await?;
        }
        Ok(manifest)
    }

    pub(super) async fn check_proof<T>(
        &self,
        client: &Client,
        proof: &HeaderProof,
        verify: impl Fn(&Manifest) -> Result<T, BadReceipt>,
    ) -> Result<Result<T, BadReceipt>> {
        self.follow_ledger().await;
        let verdict = match verify(&self.manifest()) {
            Err(BadReceipt::LaterManifest) => verify(&*self.follow_amendments(client).await?),
            verdict => verdict,
        };
        // The way was too long for the proof to carry, or the proof was made just before the turn.
        let (manifest, certified) = (self.manifest(), &proof.certificate.header);
        if let Err(BadReceipt::Certificate(BadCertificate::FormerMembers)) = verdict
            && let Some((header, its)) =
                certified.reference().zip(certified.manifest_among(&manifest))
        {
            self.require_ancestor(client, header).await?;
            return Ok(verify(&manifest.through(its.edition())));
        }
        Ok(verdict)
    }

    async fn require_ancestor(&self, client: &Client, header: HeaderRef) -> Result<()> {
        if self.lineage.above(header.number).is_none() {
            let later = recent_certificate(client, &self.manifest()).await?;
            let verdict = later.verify(&*self.manifest_with(client, &later.header).await?);
            ensure!(
                verdict != Err(BadCertificate::FormerMembers),
                "it has no certificate yet that all members of the amended manifest have signed"
            );
            verdict.map_err(lie)?;
            self.lineage.trust(later.header.reference());
        }
        let path = |from, to| async move { Ok(client.ancestors(from, to).await?) };
        if !self.lineage.has(header, path).await? {
            let number = header.number;
            Err(lie(format!("its snapshot {number} does not lead to what the members now sign")))?;
        }
        Ok(())
    }
}
