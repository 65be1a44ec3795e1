//! What a process knows of its head's manifests, and on whose word.
//! See `journal/decisions/one-known-manifest.md`.

use std::sync::Arc;

use headwater_mutants::mutant;

use crate::{HeadView, Header, Manifest};

/// Nodes, watchtowers, wallets and commands each keep one, and ask it at every use: a copy that is
/// kept while waiting goes stale. An edition that has been proven is never lowered or replaced.
///
/// Each method that learns returns whether anything has changed.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct KnownManifest {
    in_force: Arc<Manifest>,
    /// Includes `in_force`.
    proven: Arc<Manifest>,
    /// Later than `in_force`, and on one chain with `proven`.
    given: Option<Arc<Manifest>>,
}

impl KnownManifest {
    /// From the settings, or from a log of 0.8.0. It may be a proposal that is later dropped, so
    /// only its first edition, for which the head's id vouches, counts as proven.
    pub fn given(manifest: Manifest) -> Self {
        let first = Arc::new(manifest.first().clone());
        let given = (manifest.edition() > first.edition()).then(|| Arc::new(manifest));
        Self { in_force: first.clone(), proven: first, given }
    }

    /// The newest under which a header is known to be certified.
    pub fn in_force(&self) -> &Arc<Manifest> {
        &self.in_force
    }

    /// A later one that all have agreed to. It never comes into force if the head closes first.
    pub fn announced(&self) -> Option<&Arc<Manifest>> {
        (self.proven.edition() > self.in_force.edition()).then_some(&self.proven)
    }

    /// The announced one, or else the one in force. Store this one, and judge approvals by it.
    pub fn proven(&self) -> &Arc<Manifest> {
        &self.proven
    }

    /// What a reader checks certificates with: the one in force, or a later one that was given.
    pub fn trusted(&self) -> &Arc<Manifest> {
        self.given.as_ref().unwrap_or(&self.in_force)
    }

    /// The latest from any source. It includes all the others.
    pub fn newest(&self) -> &Arc<Manifest> {
        let later = self.given.as_ref().filter(|given| given.edition() > self.proven.edition());
        later.unwrap_or(&self.proven)
    }

    /// Takes one more [given](Self::given) manifest, if it extends all that is known.
    pub fn give(&mut self, manifest: &Manifest) -> bool {
        let is_later =
            manifest.edition() > self.newest().edition() && manifest.includes(self.newest());
        if is_later {
            self.given = Some(Arc::new(manifest.clone()));
        }
        is_later
    }

    /// Takes `manifest` as agreed, and its edition `in_force` as signed under. Anyone can write a
    /// later manifest, so it must come from the ledger, from a certificate of all the trusted keys,
    /// or from [`Self::proven`] as it was stored. A given manifest that it contradicts is dropped.
    ///
    /// It leads into no life that has not been given or [entered](Self::enter). A stay that a
    /// rollback has erased bears all its signatures too.
    pub fn prove(&mut self, manifest: &Manifest, in_force: u32) -> bool {
        let knows_life = || self.newest().editions().any(|it| it.life() == manifest.life());
        let is_later = manifest.edition() > self.proven.edition()
            && manifest.includes(&self.proven)
            && (knows_life() || mutant("stay-proven-by-keys"));
        if is_later {
            self.proven = Arc::new(manifest.clone());
            self.given.take_if(|given| !given.includes(manifest) && !manifest.includes(given));
        }
        let signed = manifest.at(in_force);
        let has_turned = signed.edition() > self.in_force.edition() && self.proven.includes(signed);
        if has_turned {
            self.in_force = Arc::new(self.proven.through(signed.edition()));
            self.given.take_if(|given| given.edition() <= signed.edition());
        }
        is_later || has_turned
    }

    /// Goes on in the life of `manifest`, which must come from a final block, or from
    /// [`Self::proven`] as it was stored. Lying stayers can sign anything there, so only those whose
    /// owner has stayed may call it. It replaces an announced manifest, which a rollback has erased.
    pub fn enter(&mut self, manifest: &Manifest) -> bool {
        let first = manifest.stays().next_back().map_or(0, |(first, _)| first.edition());
        let is_later = first > self.in_force.edition() && manifest.includes(&self.in_force);
        if is_later {
            self.in_force = Arc::new(manifest.through(first));
            if !self.proven.includes(&self.in_force) {
                self.proven = self.in_force.clone();
            }
            self.given.take_if(|it| it.edition() <= first || !it.includes(&self.in_force));
        }
        is_later
    }

    /// Takes what the ledger shows.
    pub fn on_view(&mut self, view: &HeadView) -> bool {
        let Some(head) = &view.head else { return false };
        let in_force = head.certificate.header.edition();
        head.amended.as_ref().is_some_and(|amended| self.prove(&amended.manifest, in_force))
    }

    /// As [`Self::on_view`], for one who asks for a later life's view only once that is final, and may
    /// [enter](Self::enter) it.
    pub fn follow(&mut self, view: &HeadView) -> bool {
        let amended = view.head.as_ref().and_then(|it| it.amended.as_ref());
        amended.is_some_and(|it| self.enter(&it.manifest)) | self.on_view(view)
    }

    /// For a header whose certificate has passed under [`Self::newest`].
    pub fn on_certified(&mut self, header: &Header) -> bool {
        let edition = header.edition();
        edition > self.in_force.edition()
            && self.newest().at(edition).hash() == header.manifest_hash()
            && self.prove(&self.newest().through(edition), edition)
    }
}
