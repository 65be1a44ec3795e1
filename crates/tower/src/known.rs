//! The newest manifest that a process knows its head to have.

use std::sync::Arc;

use headwater_format::{HeadView, Manifest};
use tokio::sync::watch;

/// Clones share it.
#[derive(Clone)]
pub struct KnownManifest(watch::Sender<Arc<Manifest>>);

impl KnownManifest {
    pub fn new(manifest: Manifest) -> Self {
        Self(watch::Sender::new(Arc::new(manifest)))
    }

    pub fn get(&self) -> Arc<Manifest> {
        self.0.borrow().clone()
    }

    /// Anyone can write a later manifest, so it must come from the ledger or the process's own disk.
    pub fn learn(&self, found: &Manifest) {
        self.0.send_modify(|known| {
            if found.edition() > known.edition() && found.includes(known) {
                *known = Arc::new(found.clone());
            }
        });
    }

    pub(crate) fn on_view(&self, view: &HeadView) {
        view.manifest_after(&self.get()).into_iter().for_each(|newer| self.learn(newer));
    }
}
