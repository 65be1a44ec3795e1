//! Who is in a head, and on what terms.

use std::collections::BTreeSet;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use serde_with::{DisplayFromStr, serde_as};

use crate::limits::{MAX_ASSETS, MAX_MEMBERS, MIN_MEMBERS, MIN_WINDOW_BLOCKS};
use crate::{
    Amends, BadUnit, Claim, Domain, Hash, HeadAsset, HeadId, LedgerId, Life, PublicKey, SecretKey,
    Signature, all_valid, hash_of,
};

/// Far beyond any real use, and small enough that sums of heights cannot overflow.
const MAX_TERM_BLOCKS: u64 = 1_000_000;
/// Entries are numbered in 32 bits, and credited deposits may pass the manifest's limit.
const MAX_ENTRIES: u64 = 1 << 30;

#[derive(
    Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct MemberKeys {
    /// Signs snapshots and peer links.
    pub head: PublicKey,
    /// Pays ledger fees.
    pub fuel: PublicKey,
    /// Owns the member's money. The node never needs its secret.
    pub funds: PublicKey,
}

impl MemberKeys {
    /// One key's proof of possession. It covers all three keys, so it cannot be reused.
    pub fn prove(&self, key: &SecretKey) -> Signature {
        key.sign(Domain::Possession, &self.digest())
    }

    fn digest(&self) -> Hash {
        hash_of("member", self)
    }

    pub(crate) fn all(&self) -> [PublicKey; 3] {
        [self.head, self.fuel, self.funds]
    }
}

/// A member's keys, with proof that it holds them.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MemberCard {
    pub keys: MemberKeys,
    /// By the head, fuel and funds keys, in that order.
    pub proofs: [Signature; 3],
}

impl MemberCard {
    pub fn new(head: &SecretKey, fuel: &SecretKey, funds: &SecretKey) -> Self {
        let keys = MemberKeys { head: head.public(), fuel: fuel.public(), funds: funds.public() };
        Self { keys, proofs: [head, fuel, funds].map(|key| keys.prove(key)) }
    }

    pub fn is_proven(&self) -> bool {
        let (domain, hash) = (Domain::Possession, self.keys.digest());
        let pairs = self.keys.all().into_iter().zip(self.proofs);
        let claims = pairs.map(|(key, signature)| Claim { domain, hash, key, signature });
        all_valid(&claims.collect::<Vec<_>>())
    }
}

#[serde_as]
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct Terms {
    /// Uncongested blocks in which a close can be contested.
    pub window_blocks: u64,
    /// The least fee of a `Close`, `Contest` or `Settle`.
    #[serde_as(as = "DisplayFromStr")]
    pub dispute_fee: u64,
    /// A member closes by itself once work has waited this long.
    pub stall_limit_blocks: u64,
    #[serde_as(as = "DisplayFromStr")]
    pub min_deposit: u64,
    pub max_entries: u64,
    /// The least work between checkpoints, counted in transfers.
    pub checkpoint_transfers: u64,
}

impl Default for Terms {
    fn default() -> Self {
        Self {
            window_blocks: 180,
            dispute_fee: 10_000,
            stall_limit_blocks: 180,
            min_deposit: 1,
            max_entries: 25_000_000,
            checkpoint_transfers: 100_000,
        }
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Manifest {
    /// 1, or 2 if it has any of the fields after `members`, or 3 after the head's first life.
    pub version: u8,
    pub ledger: LedgerId,
    /// Tells apart heads of the same members.
    pub nonce: Hash,
    pub terms: Terms,
    pub members: Vec<MemberCard>,
    /// None in a head's first manifest.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub amends: Option<Box<Amends>>,
    /// Besides the coin.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub assets: Vec<HeadAsset>,
    /// The head's manifests before this one, from the first, for checking what was signed under
    /// them. They are in neither its bytes nor its hash, as `amends` pins them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub earlier: Vec<Self>,
}

impl BorshSerialize for Manifest {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { version, ledger, nonce, terms, members, amends, assets, earlier: _ } = self;
        BorshSerialize::serialize(&(version, ledger, nonce, terms, members), writer)?;
        // The hash must cover every field, even of a manifest with the wrong version.
        let version = self.version.max(self.version_needed());
        if version > 1 {
            BorshSerialize::serialize(&(amends, assets), writer)?;
        }
        match amends {
            Some(amends) if version > 2 => BorshSerialize::serialize(&amends.life, writer),
            _ => Ok(()),
        }
    }
}

impl BorshDeserialize for Manifest {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (version, ledger, nonce, terms, members) = <_>::deserialize_reader(reader)?;
        let (mut amends, assets): (Option<Box<Amends>>, _) =
            if version > 1 { <_>::deserialize_reader(reader)? } else { <_>::default() };
        if let Some(amends) = amends.as_mut().filter(|_| version > 2) {
            amends.life = <_>::deserialize_reader(reader)?;
        }
        Ok(Self { version, ledger, nonce, terms, members, amends, assets, earlier: Vec::new() })
    }
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum BadManifest {
    #[error("the manifest's version is unknown, or does not fit its fields")]
    Version,
    #[error("this needs the head's first manifest, and not an amended one")]
    NotFirst,
    #[error("a head has {MIN_MEMBERS} to {MAX_MEMBERS} members")]
    MemberCount,
    #[error("member {0} has a key that is listed twice, or that anyone could sign for")]
    Key(usize),
    #[error("member {0} has a wrong proof of possession")]
    Proof(usize),
    #[error("{name} must be from {least} to {most}")]
    Term { name: &'static str, least: u64, most: u64 },
    #[error("a head has at most {MAX_ASSETS} assets, counting the coin")]
    AssetCount,
    #[error(transparent)]
    Unit(#[from] BadUnit),
    #[error("the manifests that it lists as earlier are not those that it follows")]
    Earlier,
}

impl Manifest {
    /// A head's first manifest.
    pub fn new(ledger: LedgerId, nonce: Hash, terms: Terms, members: Vec<MemberCard>) -> Self {
        let (amends, assets, earlier) = Default::default();
        Self { version: 1, ledger, nonce, terms, members, amends, assets, earlier }
    }

    /// With these after the assets that it has.
    pub fn with_assets(mut self, assets: impl IntoIterator<Item = HeadAsset>) -> Self {
        self.assets.extend(assets);
        Self { version: self.version_needed(), ..self }
    }

    /// What headers name, and operators compare.
    pub fn hash(&self) -> Hash {
        hash_of("head", self)
    }

    /// The hash of the head's first manifest. So it vouches for no other; see [`Amends`].
    pub fn head_id(&self) -> HeadId {
        self.amends.as_ref().map_or_else(|| HeadId(self.hash().0), |amends| amends.head)
    }

    /// How many manifests its head had before it.
    pub fn edition(&self) -> u32 {
        self.amends.as_ref().map_or(0, |amends| amends.edition)
    }

    /// The place of the member with this funds key. A place names a member only within one
    /// manifest, and its funds key in all of them.
    pub fn member_funded_by(&self, funds: &PublicKey) -> Option<usize> {
        self.members.iter().position(|card| card.keys.funds == *funds)
    }

    pub fn funds_keys(&self) -> Vec<PublicKey> {
        self.members.iter().map(|card| card.keys.funds).collect()
    }

    /// The funds keys of the head's first manifest. What was stored under a place there keeps it.
    pub fn founders(&self) -> Vec<PublicKey> {
        self.amends.as_ref().map_or_else(|| self.funds_keys(), |amends| amends.founders.clone())
    }

    /// For whoever trusts a manifest because it gives the right [`Self::head_id`].
    pub fn into_first(self) -> Result<Self, BadManifest> {
        if self.amends.is_none() { Ok(self) } else { Err(BadManifest::NotFirst) }
    }

    pub(crate) fn version_needed(&self) -> u8 {
        let has_more = self.amends.is_some() || !self.assets.is_empty();
        1 + u8::from(has_more) + u8::from(!self.is_of_first_life())
    }

    /// The member whose head key this is.
    pub fn member_of(&self, head_key: &PublicKey) -> Option<usize> {
        self.members.iter().position(|card| card.keys.head == *head_key)
    }

    /// The member whose head key or funds key this is. Either can close the head.
    pub fn member_closing_with(&self, key: &PublicKey) -> Option<usize> {
        self.members.iter().position(|card| [card.keys.head, card.keys.funds].contains(key))
    }

    pub fn check(&self) -> Result<(), BadManifest> {
        let mut pairs = self.editions().zip(self.editions().skip(1));
        let is_next = |(old, new): (&Self, &Self)| {
            let mut next = old.next_amends();
            next.life = new.beginning().cloned().map_or(next.life, Life::Begins);
            old.earlier.is_empty() && new.amends.as_deref() == Some(&next)
        };
        if self.first().amends.is_some() || !pairs.all(is_next) {
            return Err(BadManifest::Earlier);
        }
        self.check_alone()
    }

    /// Leaves out [`Self::earlier`].
    pub fn check_alone(&self) -> Result<(), BadManifest> {
        if self.version != self.version_needed() {
            return Err(BadManifest::Version);
        }
        if !(MIN_MEMBERS..=MAX_MEMBERS).contains(&self.members.len()) {
            return Err(BadManifest::MemberCount);
        }
        if self.assets.len() >= MAX_ASSETS {
            return Err(BadManifest::AssetCount);
        }
        for (place, HeadAsset { unit, .. }) in self.assets.iter().enumerate() {
            unit.check(self.assets[..place].iter().map(|it| &it.unit))?;
        }
        let terms = &self.terms;
        let min_deposit =
            self.assets.iter().fold(terms.min_deposit, |all, it| all.min(it.min_deposit));
        for (name, value, least, most) in [
            ("window_blocks", terms.window_blocks, MIN_WINDOW_BLOCKS, MAX_TERM_BLOCKS),
            ("dispute_fee", terms.dispute_fee, 1, u64::from(u32::MAX)),
            ("stall_limit_blocks", terms.stall_limit_blocks, 1, MAX_TERM_BLOCKS),
            ("min_deposit", min_deposit, 1, u64::MAX),
            ("max_entries", terms.max_entries, 1, MAX_ENTRIES),
            ("checkpoint_transfers", terms.checkpoint_transfers, 1, MAX_ENTRIES),
        ] {
            if !(least..=most).contains(&value) {
                return Err(BadManifest::Term { name, least, most });
            }
        }
        let mut seen = BTreeSet::new();
        for (member, card) in self.members.iter().enumerate() {
            if card.keys.all().into_iter().any(|key| key.has_small_order() || !seen.insert(key)) {
                return Err(BadManifest::Key(member));
            }
            if !card.is_proven() {
                return Err(BadManifest::Proof(member));
            }
        }
        Ok(())
    }
}
