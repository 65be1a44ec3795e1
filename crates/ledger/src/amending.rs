//! The rules by which a head's manifest is replaced. See `journal/decisions/amendments.md`.

use std::cell::Cell;
use std::sync::{Arc, Mutex, PoisonError};

use headwater_format::{
    Amended, BadAmendment, BadCertificate, Certificate, EventKind, Hash, Manifest,
};
use headwater_mutants::mutant;

use crate::Violation;
use crate::error::require;
use crate::state::{HeadRecord, Stage};

thread_local! {
    static COMPARISONS: Cell<u64> = const { Cell::new(0) };
}

/// How often this thread has compared a manifest with all of its head's earlier ones.
pub fn manifest_comparisons_of_this_thread() -> u64 {
    COMPARISONS.get()
}

/// Whether the first of two manifests, by their hashes, may replace the second.
type Verdict = ([Hash; 2], Result<(), BadAmendment>);

/// The last one, shared by all copies of a head's record. Each waiting `Amend` needs it in every
/// block, and it takes milliseconds for a head with many manifests.
#[derive(Debug, Clone, Default)]
pub(crate) struct KeptVerdict(Arc<Mutex<Option<Verdict>>>);

impl HeadRecord {
    fn may_take(&self, manifest: &Manifest, hash: Hash) -> Result<(), BadAmendment> {
        let pair = [hash, self.certificate.header.manifest_hash()];
        let mut kept = self.verdict.0.lock().unwrap_or_else(PoisonError::into_inner);
        kept.take_if(|(judged, _)| *judged != pair);
        let judge = || {
            COMPARISONS.set(COMPARISONS.get() + 1);
            (pair, manifest.may_replace(&self.manifests(None)))
        };
        kept.get_or_insert_with(judge).1
    }

    pub fn announce(&mut self, manifest: &Manifest) -> Result<EventKind, Violation> {
        let hash = manifest.hash();
        require(self.stage == Stage::Open, Violation::NotOpen)?;
        let is_next = self.certificate.header.next() == Some(hash);
        require(is_next || mutant("announce-any-manifest"), Violation::NotNext)?;
        let is_news = self.announced.as_ref().is_none_or(|it| it.hash() != hash);
        require(is_news, Violation::AlreadyAnnounced)?;
        self.may_take(manifest, hash).map_err(|bad| Violation::Manifest(bad.to_string()))?;
        self.announced = Some(Arc::new(manifest.alone()));
        Ok(EventKind::Announced { manifest: hash })
    }

    /// The manifest that `certificate` is under, if the ledger takes such ones now. Keys that have
    /// left the head can sign anything, so an earlier manifest's do not even approve a deposit.
    pub fn manifest_of(&self, certificate: &Certificate) -> Result<&Arc<Manifest>, Violation> {
        let (hash, own) = (certificate.header.manifest_hash(), &self.certificate.header);
        if hash == own.manifest_hash() {
            return Ok(&self.manifest);
        }
        let is_next = own.next() == Some(hash) || mutant("announced-for-good");
        let next = self.announced.iter().filter(|_| is_next);
        let earlier = self.earlier.iter().filter(|_| mutant("old-keys-stay-good"));
        next.chain(earlier).find(|it| it.hash() == hash).ok_or(
            match certificate.header.head == own.head {
                true => Violation::OtherManifest,
                false => BadCertificate::OtherHead.into(),
            },
        )
    }

    pub fn with_edition(&self, edition: u32) -> Option<&Arc<Manifest>> {
        self.earlier.iter().chain([&self.manifest]).chain(&self.announced).nth(edition as usize)
    }

    /// Goes over to the manifest of a `certificate` that is about to become the ledger's.
    pub fn turn_to(&mut self, certificate: &Certificate) -> Result<Option<EventKind>, Violation> {
        let manifest = self.manifest_of(certificate)?.clone();
        if manifest.edition() == self.manifest.edition() {
            return Ok(None);
        }
        // Members and watchtowers have counted on the window and fee that the close began with.
        if self.stage == Stage::Open || mutant("new-terms-in-a-close") {
            self.terms = manifest.terms;
        }
        self.earlier.push(std::mem::replace(&mut self.manifest, manifest));
        self.announced = None;
        Ok(Some(EventKind::Turned { manifest: certificate.header.manifest_hash() }))
    }

    /// The header's manifest, or else `next`, with all before it.
    pub fn manifests(&self, next: Option<&Arc<Manifest>>) -> Manifest {
        let all = self.earlier.iter().chain([&self.manifest]).chain(next);
        Manifest::of_editions(all.map(|it| it.alone()).collect()).expect("a head has a manifest")
    }

    pub fn amended(&self) -> Option<Arc<Amended>> {
        let amended =
            || Amended { manifest: self.manifests(self.announced.as_ref()), terms: self.terms };
        (self.announced.is_some() || !self.earlier.is_empty()).then(|| Arc::new(amended()))
    }
}
