//! A member's place in its head.

use std::sync::Arc;

use headwater_format::{HeadId, Manifest, PartSignature, PublicKey, Seal, SecretKey};

/// What never changes under one manifest.
pub struct Seat {
    pub manifest: Arc<Manifest>,
    pub head: HeadId,
    /// This member's place in the manifest.
    pub me: usize,
    pub key: SecretKey,
    /// Differs from one process to the next.
    pub nonce: u64,
    pub tick_us: u64,
    pub relay_above_bytes_per_s: u64,
}

impl Seat {
    pub fn members(&self) -> usize {
        self.manifest.members.len()
    }

    pub fn key_of(&self, member: usize) -> PublicKey {
        self.manifest.members[member].keys.head
    }

    pub fn is_sealed_by(&self, member: usize, seal: &Seal, signature: PartSignature) -> bool {
        seal.is_signed(self.head, self.key_of(member), &signature)
    }

    /// The other members.
    pub fn peers(&self) -> impl Iterator<Item = usize> + Clone + use<> {
        (0..self.me).chain(self.me + 1..self.members())
    }
}
