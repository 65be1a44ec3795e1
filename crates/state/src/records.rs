//! The fixed-size records of the state. Version 1 images have the bytes of the first two kinds, so a
//! change of layout must leave a copy of them in `book/version_1.rs`.

use borsh::BorshDeserialize;
use bytemuck::{Pod, Zeroable};
use headwater_format::limits::MAX_MEMBERS;
use headwater_format::{Asset, PublicKey};

pub const NO_SLOT: u32 = u32::MAX;
/// Stands for all owners who are not members, where a member has its place.
pub const OTHERS: u32 = MAX_MEMBERS as u32;

/// A record's place in its parent's list, or in the list of free slots.
#[derive(Clone, Copy, Default, Pod, Zeroable)]
#[repr(C)]
pub struct Link {
    /// Rises with each record made in a table. Zero marks a free slot.
    pub sequence: u64,
    pub previous: u32,
    pub next: u32,
}

/// A parent's records, oldest first.
#[derive(Clone, Copy, Pod, Zeroable, BorshDeserialize)]
#[repr(C)]
pub struct List {
    pub first: u32,
    pub last: u32,
    pub len: u32,
}

impl List {
    pub const EMPTY: Self = Self { first: NO_SLOT, last: NO_SLOT, len: 0 };
}

pub trait Record: Pod {
    fn link(&self) -> &Link;
    fn link_mut(&mut self) -> &mut Link;
    /// The slot, in the table above, of the record whose list this one is in.
    fn parent(&self) -> u32;
}

/// The lane whose room an entry takes: 1 and its member's number, or 0 for none.
#[derive(Clone, Copy, PartialEq, Eq, Pod, Zeroable)]
#[repr(transparent)]
pub struct Charge(pub u32);

impl Charge {
    pub const NONE: Self = Self(0);

    pub fn to(lane: usize) -> Self {
        Self(lane as u32 + 1)
    }
}

/// One cache line.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
pub struct EntryRecord {
    pub id: [u8; 32],
    pub amount: u64,
    pub link: Link,
    pub account: u32,
    pub charge: Charge,
}

/// An address that has entries of its owner record's asset.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct AccountRecord {
    pub key: [u8; 32],
    pub balance: u64,
    pub link: Link,
    pub entries: List,
    pub owner: u32,
    /// Zero for an owner-only address.
    pub has_key: u32,
    /// Of a sub-account. Version 1 images have zeros here.
    pub number: u32,
}

/// What one owner has of one asset. Its accounts and their entries are all of that asset.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct OwnerRecord {
    pub key: [u8; 32],
    pub total: u64,
    pub link: Link,
    pub accounts: List,
    /// Its place among the other owners. `NO_SLOT` for a member, and until its first round ends.
    pub leaf: u32,
    pub asset: u32,
    /// The place of the member whose funds key this is, or [`OTHERS`]. A member's records stay.
    pub member: u32,
}

impl EntryRecord {
    pub fn new(id: [u8; 32], amount: u64, account: u32, charge: Charge) -> Self {
        Self { id, amount, link: Link::default(), account, charge }
    }
}

impl AccountRecord {
    pub fn new(key: Option<[u8; 32]>, number: u32, owner: u32) -> Self {
        let (has_key, key) = (key.is_some().into(), key.unwrap_or_default());
        let (link, entries) = (Link::default(), List::EMPTY);
        Self { key, balance: 0, link, entries, owner, has_key, number }
    }

    pub fn key(&self) -> Option<[u8; 32]> {
        (self.has_key != 0).then_some(self.key)
    }
}

impl OwnerRecord {
    /// `members` are the funds keys, in order.
    pub fn new(key: [u8; 32], Asset(asset): Asset, members: &[PublicKey]) -> Self {
        let member = members.iter().position(|it| it.0 == key).map_or(OTHERS, |it| it as u32);
        let (link, accounts) = (Link::default(), List::EMPTY);
        Self { key, total: 0, link, accounts, leaf: NO_SLOT, asset, member }
    }
}

macro_rules! record {
    ($name:ident, $parent:expr) => {
        impl Record for $name {
            fn link(&self) -> &Link {
                &self.link
            }

            fn link_mut(&mut self) -> &mut Link {
                &mut self.link
            }

            fn parent(&self) -> u32 {
                $parent(self)
            }
        }
    };
}

record!(EntryRecord, |entry: &Self| entry.account);
record!(AccountRecord, |account: &Self| account.owner);
record!(OwnerRecord, |_| 0);
