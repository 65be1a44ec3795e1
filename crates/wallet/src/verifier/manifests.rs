//! Follows the head's amendments. A member could make up a later manifest, so the main ledger must
//! show it, or the known keys sign it. Former members could make up earlier history, so that
//! must lead to a certificate of the present ones. See `journal/bugs/former-members.md`.

mod lives;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Result, ensure};
use headwater_client::{Client, ShownManifest, api::ErrorCode};
use headwater_format::{
    Asset, BadCertificate, BadReceipt, HeadAsset, Header, HeaderProof, HeaderRef, KnownManifest,
    Manifest, Unit,
};
use headwater_reconcile::recent_certificate;

use super::{Verifier, lie};
use crate::Node;
use crate::learnt::Learnt;

const NOT_ON_LEDGER: &str = "it has a manifest that the main ledger does not show";
const UNCONFIRMED: &str = "the main ledger has not been heard lately, so the head's keys may have \
                           been replaced: until it is, only the firm's own member is believed";

impl Verifier {
    /// The newest that it knows to be in force. Ask again at each use.
    pub fn manifest(&self) -> Arc<Manifest> {
        self.word.known.borrow().manifest.trusted().clone()
    }

    /// The manifest with a unit for each of these, also one that only an earlier head had. None while
    /// the first has no unit. The others are prices, and a maker can ask for anything.
    pub(crate) fn naming(&self, assets: &[Asset]) -> Option<Arc<Manifest>> {
        let known = self.word.known.borrow();
        let mut manifest = known.manifest.newest().clone();
        let has = |manifest: &Manifest, asset: Asset| {
            asset.is_coin() || manifest.assets.iter().any(|it| it.unit.asset == asset)
        };
        for &asset in assets {
            if !has(&manifest, asset) {
                let earlier = self.earlier_units.lock();
                let mut units = earlier.iter().chain(known.issued.iter().flatten());
                let unit = units.find(|unit| unit.asset == asset).cloned();
                let added = unit.map(|unit| HeadAsset { unit, min_deposit: 1 });
                Arc::make_mut(&mut manifest).assets.extend(added);
            }
        }
        assets.first().is_none_or(|first| has(&manifest, *first)).then_some(manifest)
    }

    fn known(&self) -> KnownManifest {
        self.word.known.borrow().manifest.clone()
    }

    pub(super) fn learn(&self, learn: impl FnOnce(&mut KnownManifest) -> bool) {
        self.word.known.send_if_modified(|known| learn(&mut known.manifest));
    }

    /// The firm's own among these follow the ledger themselves, and show no forged history.
    pub fn note_own(&self, nodes: &[Node]) {
        let own = nodes.iter().filter(|node| node.is_own).map(|node| node.client.url());
        *self.own_urls.lock() = own.collect();
    }

    /// Whether what this member shows can be from no replaced keys. A command that was given no
    /// ledger has its user's word for the manifest.
    pub(super) fn is_confirmed_for(&self, client: &Client) -> bool {
        self.heard_height().is_some() || self.needs_no_ledger(client)
    }

    fn needs_no_ledger(&self, client: &Client) -> bool {
        !self.has_ledger() || self.own_urls.lock().contains(&client.url())
    }

    pub(super) async fn require_confirmed(&self, client: &Client) -> Result<()> {
        ensure!(self.is_confirmed_for(client) || self.word.is_recent().await, UNCONFIRMED);
        Ok(())
    }

    /// Waits until the main ledger, if it has one, has been heard lately.
    pub async fn confirmed_manifest(&self) -> Arc<Manifest> {
        while self.has_ledger() && !self.word.is_recent().await {}
        self.manifest()
    }

    /// Takes up the member's newest manifest, which may only be announced, if that is a later one.
    pub async fn follow_amendments(&self, client: &Client) -> Result<Arc<Manifest>> {
        let shown = client.newest_manifest().await?;
        // A stay replaces an announced manifest that a rollback has erased, under the same edition.
        let is_known = || shown.is_within(self.known().newest());
        if !is_known() {
            if self.word.is_renewed().await {
                if let Some(gone_on) = self.gone_on().filter(|_| !is_known()) {
                    return Err(gone_on.into());
                }
                ensure!(is_known(), NOT_ON_LEDGER);
            } else {
                // Replaced keys could sign an amendment too, and nothing would ever undo that.
                ensure!(self.needs_no_ledger(client), UNCONFIRMED);
                self.prove_by_keys(client, &shown).await?;
            }
        }
        Ok(self.known().newest().clone())
    }

    /// It differs whenever [`Self::learnt`] has changed.
    pub(crate) fn progress(&self) -> [u64; 4] {
        let known = self.known();
        let [proven, in_force] = [known.proven(), known.in_force()].map(|it| it.edition().into());
        [proven, in_force, self.links_from.load(Relaxed), self.first_seen().unwrap_or(u64::MAX)]
    }

    pub(crate) fn learnt(&self) -> Learnt {
        let known = self.known();
        Learnt {
            editions: known.proven().editions().map(Manifest::alone).collect(),
            in_force: known.in_force().edition(),
            links_from: self.first_with_links(),
            first_seen: self.first_seen(),
            earlier_units: self.earlier_units.lock().clone(),
        }
    }

    pub(crate) fn recall(
        &self,
        Learnt { editions, in_force, links_from, first_seen, earlier_units }: Learnt,
    ) {
        self.note_earlier_units(earlier_units);
        let Some(manifest) = Manifest::of_editions(editions) else { return };
        if manifest.head_id() != self.head {
            return self.note_earlier_units(manifest.units());
        }
        self.learn(|known| known.enter(&manifest) | known.prove(&manifest, in_force));
        first_seen.into_iter().for_each(|snapshot| _ = self.first_seen.set(snapshot));
        self.links_from.fetch_min(links_from.unwrap_or(u64::MAX), Relaxed);
    }

    pub(crate) fn note_earlier_units(&self, units: Vec<Unit>) {
        let mut all = self.earlier_units.lock();
        all.retain(|known| units.iter().all(|unit| unit.asset != known.asset));
        all.extend(units);
    }

    /// Without the ledger, only the keys that it knows can vouch for a later manifest.
    async fn prove_by_keys(&self, client: &Client, shown: &ShownManifest) -> Result<()> {
        let certificate = match client.exit_kit().await {
            // A limited token sees no certificate, and can still pay in the assets that it knows.
            Err(error) if error.code() == Some(ErrorCode::Forbidden) => return Ok(()),
            kit => kit?.certificate,
        };
        let proven = shown.proven_by(&self.manifest(), [&certificate]);
        ensure!(
            proven.edition() >= shown.edition(),
            "the member shows a later manifest, which the head's known keys have not signed: give \
             the main ledger's URL, or the manifest that `headwater amend fetch` writes"
        );
        self.learn(|known| known.prove(&proven, certificate.header.edition()));
        Ok(())
    }

    /// One that has that header's edition, unless the member lies.
    async fn manifest_with(&self, client: &Client, header: &Header) -> Result<Arc<Manifest>> {
        match self.manifest() {
            known if header.edition() <= known.edition() => Ok(known),
            _ => {
                let newest = self.follow_amendments(client).await?;
                Ok(Arc::new(newest.through(header.edition().max(self.manifest().edition()))))
            }
        }
    }

    /// The same, and a certificate under that edition is then proof enough of the header.
    pub(super) async fn manifest_for(
        &self,
        client: &Client,
        header: &Header,
    ) -> Result<Arc<Manifest>> {
        self.require_confirmed(client).await?;
        let manifest = self.manifest_with(client, header).await?;
        if !manifest.at(header.edition()).speaks_for(&manifest) {
            self.require_ancestor(client, header.reference()).await?;
        }
        Ok(manifest)
    }

    /// Call [`Self::require_confirmed`] first, if a forged proof could do harm.
    pub(super) async fn check_proof<T>(
        &self,
        client: &Client,
        proof: &HeaderProof,
        verify: impl Fn(&Manifest) -> Result<T, BadReceipt>,
    ) -> Result<Result<T, BadReceipt>> {
        let verdict = match verify(&self.manifest()) {
            Err(BadReceipt::LaterManifest) => {
                let newest = self.follow_amendments(client).await?;
                let signers = proof.certificate.header.manifest_among(&newest).unwrap_or(&newest);
                let known = self.manifest().edition();
                let manifest = newest.through(signers.edition().max(known));
                let in_force =
                    |known: &mut KnownManifest| known.prove(&manifest, signers.edition());
                proof.verify_by_later((known, &newest), &verify).inspect(|_| self.learn(in_force))
            }
            // The oldest receipts have the newest members' holds.
            Err(BadReceipt::Holds) if proof.certificate.header.version_number() == Some(1) => {
                verify(&*self.follow_amendments(client).await?)
            }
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
            self.require_confirmed(client).await?;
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
