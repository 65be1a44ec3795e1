//! What a driver does when its member takes its place under a manifest with other members or keys.

use std::sync::Arc;
use std::time::Duration;

use headwater_format::{Manifest, SecretKey};
use headwater_head::Incarnation;

use super::Driver;

/// Closing a link at once could reset it before the peer has read the old manifest's last votes.
const LINGERING: Duration = Duration::from_secs(2);

impl Driver {
    pub(super) fn reseat(
        &mut self,
        manifest: Arc<Manifest>,
        key: SecretKey,
        incarnation: Incarnation,
    ) {
        let old = self.links.extract_if(.., |_, link| link.remote.peer().is_some());
        let mut old: Vec<_> = old.map(|(_, link)| link).collect();
        old.iter_mut().for_each(|link| _ = link.flush());
        tokio::spawn(async move {
            tokio::time::sleep(LINGERING).await;
            drop(old);
        });
        self.outlets.membership.set_seat(&manifest);
        self.outlets.peers.reseat(manifest, key, incarnation, &self.outlets.inputs);
    }
}
