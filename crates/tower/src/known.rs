//! The newest manifest that a process knows its head to have.

use std::sync::Arc;

use headwater_format::{HeadView, Manifest};
use tokio::sync::watch;

/// Clones share it.
#[derive(Clone)]
pub struct KnownManifest(watch::Sender<headwater_format::KnownManifest>);

impl KnownManifest {
    pub fn new(manifest: Manifest) -> Self {
        Self(watch::Sender::new(headwater_format::KnownManifest::given(manifest)))
    }

    pub fn get(&self) -> Arc<Manifest> {
        self.0.borrow().newest().clone()
    }

    /// Anyone can write a later manifest, so it must come from the ledger or a verified certificate.
    pub fn learn(&self, found: &Manifest) {
        self.0.send_if_modified(|known| known.give(found));
    }

    pub(crate) fn on_view(&self, view: &HeadView) {
        self.0.send_if_modified(|known| known.follow(view));
    }
}
