//! The addresses by which an owner brings its accounts over from an earlier head.
//!
//! A head treats them as any others. Their account keys are hashes, for which nobody has a secret,
//! so whatever happens there is the owner's doing.

use crate::{Address, HeadTag, PublicKey, hash_of};

impl Address {
    /// The owner's account from which balances are paid back.
    pub fn carrier(owner: PublicKey) -> Self {
        Self::new(owner, Some(PublicKey(hash_of("carrier", &()).0)))
    }

    /// Whether money from these addresses is this one's balance from an earlier head.
    pub fn is_carried_by(&self, from: &[Self]) -> bool {
        matches!(from, [it] if it.owner == self.owner && it.account() == Self::carrier(it.owner))
    }

    /// A `Rekey` of the result says that this account has moved here from the head with that tag.
    /// Only releases up to 0.10.0 moved accounts.
    pub fn signpost(self, from: HeadTag) -> Self {
        let mut key = hash_of("signpost", &self.account()).0;
        key[..from.len()].copy_from_slice(&from);
        Self::new(self.owner, Some(PublicKey(key)))
    }
}
