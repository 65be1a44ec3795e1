//! Calls to the firms that a turn has taken out. Until the new members have signed a header, those
//! may be the only ones with the last rounds. A firm that a stay has left out calls the stayers in the same way.

use std::sync::Arc;

use headwater_format::{Manifest, SecretKey};

use crate::config::LinkId;

/// Between the ids of links to peers and those that stand for calls to peers.
const FIRST_LEAVER_LINK: LinkId = 1 << 61;

/// How to call one as a guest, which it admits under the last manifest that it had.
#[derive(Clone)]
pub struct Leaver {
    pub manifest: Arc<Manifest>,
    /// Its place there.
    pub place: usize,
    /// This member's head key there.
    pub own_key: SecretKey,
}

impl Leaver {
    /// On which its replies are to be reported.
    pub fn link(&self) -> LinkId {
        FIRST_LEAVER_LINK + self.place as LinkId
    }
}

impl std::fmt::Debug for Leaver {
    fn fmt(&self, to: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(to, "former member {}", self.place)
    }
}
