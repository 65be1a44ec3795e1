//! Paying the owners who are not members, a page at a time.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use serde_with::{DisplayFromStr, serde_as};

use crate::limits::PAGE_OWNERS;
use crate::{Address, Asset, Entry, Hash, OtherOwners, PublicKey, hash_bytes, hash_many, merkle};

const LEAF_DOMAIN: &str = "owner";

/// No page has this index. In its place, it says that the index follows, and that leaves have assets.
const WITH_ASSETS: u64 = u64::MAX;

/// All that one owner has of one asset.
#[serde_as]
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct OwnerTotal {
    pub owner: PublicKey,
    #[serde_as(as = "DisplayFromStr")]
    pub total: u64,
    #[serde(default, skip_serializing_if = "Asset::is_coin")]
    pub asset: Asset,
}

impl OwnerTotal {
    /// Of the coin.
    pub const fn new(owner: PublicKey, total: u64) -> Self {
        Self { owner, total, asset: Asset::COIN }
    }

    pub fn leaf(&self) -> Hash {
        let (bytes, length) = self.leaf_bytes();
        hash_bytes(LEAF_DOMAIN, &[&bytes[..length]])
    }

    /// The [`Self::leaf`] of each, hashed many at once.
    pub fn leaves(all: impl Iterator<Item = Self>) -> Vec<Hash> {
        let all: Vec<_> = all.map(|it| it.leaf_bytes()).collect();
        hash_many(LEAF_DOMAIN, &Vec::from_iter(all.iter().map(|(bytes, length)| &bytes[..*length])))
    }

    /// With how many of them count. The coin goes unnamed.
    fn leaf_bytes(&self) -> ([u8; 44], usize) {
        let mut bytes = [0; _];
        borsh::to_writer(&mut bytes[..], &(self.owner, self.total, self.asset.0))
            .expect("they fit");
        (bytes, bytes.len() - if self.asset.is_coin() { size_of::<Asset>() } else { 0 })
    }

    /// What the main ledger pays for it.
    pub fn payout(&self) -> Entry {
        Entry { amount: self.total, address: Address::owner_only(self.owner), asset: self.asset }
    }
}

/// An aligned run of other owners' leaves, and its path to their root.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Page {
    pub index: u64,
    pub owners: Vec<OwnerTotal>,
    pub proof: Vec<Hash>,
}

impl OtherOwners {
    pub fn page_count(&self) -> u64 {
        self.count.div_ceil(PAGE_OWNERS as u64)
    }
}

impl Page {
    pub fn belongs_to(&self, all: &OtherOwners) -> bool {
        let (pages, full) = (all.page_count(), PAGE_OWNERS as u64);
        if self.index >= pages
            || self.owners.len() as u64 != full.min(all.count - self.index * full)
        {
            return false;
        }
        let page_root = merkle::root(self.owners.iter().map(OwnerTotal::leaf).collect());
        merkle::root_from_proof(page_root, self.index, pages, &self.proof) == Some(all.root)
    }
}

impl BorshSerialize for Page {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { index, owners, proof } = self;
        if is_all_coin(owners) {
            let owners: Vec<_> = owners.iter().map(|it| (it.owner, it.total)).collect();
            return BorshSerialize::serialize(&(index, owners, proof), writer);
        }
        let owners: Vec<_> = owners.iter().map(|it| (it.owner, it.total, it.asset)).collect();
        BorshSerialize::serialize(&(WITH_ASSETS, index, owners, proof), writer)
    }
}

impl BorshDeserialize for Page {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let index = u64::deserialize_reader(reader)?;
        if index != WITH_ASSETS {
            let (owners, proof) = <(Vec<_>, _)>::deserialize_reader(reader)?;
            let owners = owners.into_iter().map(|(owner, total)| OwnerTotal::new(owner, total));
            return Ok(Self { index, owners: owners.collect(), proof });
        }
        let (index, owners, proof) = <(_, Vec<_>, _)>::deserialize_reader(reader)?;
        let leaf = |(owner, total, asset)| OwnerTotal { owner, total, asset };
        let owners: Vec<_> = owners.into_iter().map(leaf).collect();
        // Otherwise one transfer would have two encodings.
        if is_all_coin(&owners) {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "the page has only the coin"));
        }
        Ok(Self { index, owners, proof })
    }
}

fn is_all_coin(owners: &[OwnerTotal]) -> bool {
    owners.iter().all(|it| it.asset.is_coin())
}
