//! What a client knows of its head without asking the member, and so can check the member by.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use headwater_files::read_manifest;
use headwater_format::{BadReceipt, Header, Manifest};

use crate::{Client, Error};

pub const OR_OWN: &str = "`on_its_word` if the member is your firm's own";

/// A member could show a head of its own making, so it never chooses the manifest.
#[derive(Clone, Default)]
pub struct Trust {
    manifest: Arc<OnceLock<Manifest>>,
    pub settled: Option<Arc<Header>>,
    /// Shared with clones, so that a wallet can pass on its caller's word.
    is_believed: Arc<AtomicBool>,
}

impl Trust {
    pub fn is_believed(&self) -> bool {
        self.is_believed.load(Relaxed)
    }

    pub fn believe(&self) {
        self.is_believed.store(true, Relaxed);
    }

    pub fn require_believed(&self, what: &str) -> Result<(), Error> {
        let why = || format!("no proof comes with {what}: use a wallet service, or {OR_OWN}");
        self.is_believed().then_some(()).ok_or_else(|| Error::Unproven(why()))
    }

    /// Fails if the caller has not said which head it means.
    pub fn manifest(&self) -> Result<&Manifest, Error> {
        if let Some(known) = self.manifest.get() {
            return Ok(known);
        }
        let path = std::env::var_os("HEADWATER_MANIFEST").filter(|it| !it.is_empty());
        let path = path.ok_or_else(|| {
            Error::Unproven(format!(
                "there is no manifest to check the member by: use `with_manifest`, set \
                 HEADWATER_MANIFEST, or use {OR_OWN}"
            ))
        })?;
        let read = read_manifest(path.as_ref())
            .map_err(|why| Error::Unproven(format!("HEADWATER_MANIFEST: {why:#}")))?;
        Ok(self.manifest.get_or_init(|| read))
    }
}

impl Client {
    /// A client that checks proofs against your own copy of the manifest. By default that is the
    /// file in `HEADWATER_MANIFEST`.
    pub fn with_manifest(&self, manifest: Manifest) -> Self {
        self.changed(|trust| trust.manifest = Arc::new(manifest.into()))
    }

    /// Once the head has ended, some proofs need the header that it finally settled on.
    pub fn with_settled(&self, header: Header) -> Self {
        self.changed(|trust| trust.settled = Some(header.into()))
    }

    /// A client that asks for no proof. It is for your firm's own member, or for a caller that
    /// checks each answer itself.
    pub fn on_its_word(&self) -> Self {
        self.changed(|trust| trust.is_believed = Arc::new(true.into()))
    }

    fn changed(&self, change: impl FnOnce(&mut Trust)) -> Self {
        let mut changed = self.clone();
        change(&mut changed.trust);
        changed
    }

    /// Verifies under the known manifest, or under a later one of that life that has all its head keys.
    pub(crate) async fn check<T>(
        &self,
        verify: impl Fn(&Manifest) -> Result<T, BadReceipt>,
    ) -> Result<Result<T, BadReceipt>, Error> {
        let known = self.trust.manifest()?;
        let flaw = match verify(known) {
            Err(flaw @ (BadReceipt::LaterManifest | BadReceipt::Holds)) => flaw,
            verdict => return Ok(verdict),
        };
        let shown = self.newest_manifest().await?.on_its_word().within_life_of(known);
        let later = (known.edition() + 1..=shown.edition()).map(|it| shown.through(it));
        let mut sound = later.filter(|it| it.includes(known) && it.speaks_for(known));
        Ok(sound.find_map(|it| verify(&it).ok()).ok_or(flaw))
    }
}
