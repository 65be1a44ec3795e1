//! Keys that their holder has set aside for a head's next manifest, or until then for its watchtower.
//!
//! Any head can put a firm's card into a manifest, so only the keys' own word shows which head they
//! are to serve. No block has it, and no rule of the contract reads it.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::{
    Address, Asset, Claim, Domain, Hash, HeadId, LedgerId, Manifest, PublicKey, SecretKey,
    Signature, all_valid, hash_of,
};
use serde::{Deserialize, Serialize};

use crate::Ledger;
use crate::state::HeadRecord;

/// A pledge has no fee, so each fuel key gets only so many.
const MAX_PLEDGES: u32 = 256;

#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Pledge {
    pub head: HeadId,
    pub edition: u32,
    /// The head key, and the fuel key.
    pub keys: [PublicKey; 2],
    pub signatures: [Signature; 2],
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Pledged {
    Kept,
    /// The head has settled, or is past that edition, or is not on the ledger.
    Needless,
    Serves {
        key: PublicKey,
        head: HeadId,
    },
    NoFuel,
    TooMany,
}

/// No rollback takes one out.
#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Pledges {
    /// Each key's head and edition.
    by_key: BTreeMap<PublicKey, (HeadId, u32)>,
    /// By fuel key.
    counts: BTreeMap<PublicKey, u32>,
}

impl Pledges {
    /// Whether `key` is set aside for a manifest that this head does not have yet.
    pub fn is_for(&self, key: PublicKey, head: &HeadRecord) -> bool {
        let is_ahead =
            |it: &(HeadId, u32)| it.1 > head.manifest.edition() && it.0 == head.head_id();
        self.by_key.get(&key).is_some_and(is_ahead)
    }
}

fn digest(ledger: LedgerId, head: HeadId, edition: u32, keys: [PublicKey; 2]) -> Hash {
    hash_of("pledge", &(ledger, head, edition, keys))
}

impl Pledge {
    pub fn new(next: &Manifest, secrets: [&SecretKey; 2]) -> Self {
        Self::until(next, next.edition(), secrets)
    }

    /// It lasts until the head of `manifest` reaches `edition`, or ends.
    pub fn until(manifest: &Manifest, edition: u32, secrets: [&SecretKey; 2]) -> Self {
        let (head, keys) = (manifest.head_id(), secrets.map(SecretKey::public));
        let digest = digest(manifest.ledger, head, edition, keys);
        Self {
            head,
            edition,
            keys,
            signatures: secrets.map(|it| it.sign(Domain::Possession, &digest)),
        }
    }

    pub fn is_signed_for(&self, ledger: LedgerId) -> bool {
        let (domain, hash) =
            (Domain::Possession, digest(ledger, self.head, self.edition, self.keys));
        let signed = self.keys.into_iter().zip(self.signatures);
        all_valid(&Vec::from_iter(signed.map(|(key, signature)| Claim {
            domain,
            hash,
            key,
            signature,
        })))
    }
}

impl Ledger {
    /// It must be [signed](Pledge::is_signed_for). Nothing takes it back, as seals that have left a
    /// member can still bring the amendment about.
    pub fn pledge(&mut self, pledge: &Pledge) -> Pledged {
        self.answer_without_change(pledge).unwrap_or_else(|| {
            for key in self.unpledged(pledge) {
                self.pledges.by_key.insert(key, (pledge.head, pledge.edition));
            }
            *self.pledges.counts.entry(pledge.keys[1]).or_default() += 1;
            Pledged::Kept
        })
    }

    /// None if [`Self::pledge`] would change the ledger.
    pub fn answer_without_change(&self, pledge: &Pledge) -> Option<Pledged> {
        if !self.awaits(pledge.head, pledge.edition) {
            return Some(Pledged::Needless);
        }
        let (keys, [_, fuel]) = (self.unpledged(pledge), pledge.keys);
        for &key in &keys {
            if let Some(head) = self.heads_served_by(key).into_iter().find(|it| *it != pledge.head)
            {
                return Some(Pledged::Serves { key, head });
            }
        }
        if keys.is_empty() {
            return Some(Pledged::Kept);
        }
        if self.entries(&Address::owner_only(fuel), Asset::COIN, None, 1).entries.is_empty() {
            return Some(Pledged::NoFuel);
        }
        self.pledges.counts.get(&fuel).filter(|it| **it >= MAX_PLEDGES).map(|_| Pledged::TooMany)
    }

    /// Those of its keys that the head neither has, nor has been pledged up to that edition.
    fn unpledged(&self, &Pledge { head, edition, keys, .. }: &Pledge) -> Vec<PublicKey> {
        let is_new = |key: &PublicKey| {
            !self.state.by_key.contains(&(*key, head))
                && self.pledges.by_key.get(key).is_none_or(|it| it.0 != head || it.1 < edition)
        };
        keys.into_iter().filter(is_new).collect()
    }

    pub(crate) fn pledged_to(&self, key: PublicKey) -> Option<HeadId> {
        let &(head, edition) = self.pledges.by_key.get(&key)?;
        self.awaits(head, edition).then_some(head)
    }

    fn awaits(&self, head: HeadId, edition: u32) -> bool {
        let newest = self.state.newest_life(head).filter(|it| it.head_id() == head);
        newest.is_some_and(|it| it.manifest.edition() < edition && !it.has_ended())
    }
}
