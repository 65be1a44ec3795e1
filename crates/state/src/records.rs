//! The fixed-size records of the state.

use bytemuck::Zeroable;
use headwater_format::limits::MAX_MEMBERS;
use headwater_format::{Asset, PublicKey};

use crate::shared::{Key, U32, U64, prefetch};

pub const NO_SLOT: u32 = u32::MAX;
/// Stands for all owners who are not members, where a member has its place.
pub const OTHERS: u32 = MAX_MEMBERS as u32;

/// A record's place in its parent's list.
#[derive(Zeroable)]
pub struct Link {
    /// Rises with each record made in a table.
    pub sequence: U64,
    /// Once the record has gone, this says when.
    pub previous: U32,
    pub next: U32,
}

/// A parent's records, oldest first.
#[derive(Zeroable)]
pub struct List {
    pub first: U32,
    pub last: U32,
    pub len: U32,
}

impl Default for List {
    fn default() -> Self {
        let list = Self::zeroed();
        list.clear();
        list
    }
}

impl List {
    pub fn clear(&self) {
        self.set([NO_SLOT, NO_SLOT, 0]);
    }

    pub fn set(&self, [first, last, len]: [u32; 3]) {
        self.first.set(first);
        self.last.set(last);
        self.len.set(len);
    }
}

pub trait Record: Zeroable + Send + Sync {
    fn link(&self) -> &Link;
    /// The slot, in the table above, of the record whose list this one is in.
    fn parent(&self) -> u32;
    fn prefetch(&self);
}

/// The lane whose room an entry takes: 1 and its member's number, or 0 for none.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Charge(pub u32);

impl Charge {
    pub const NONE: Self = Self(0);

    pub fn to(lane: usize) -> Self {
        Self(lane as u32 + 1)
    }
}

/// One cache line.
#[derive(Zeroable)]
#[repr(C, align(64))]
pub struct EntryRecord {
    pub id: Key,
    pub amount: U64,
    pub link: Link,
    pub account: U32,
    /// With a stamp, once a firm has left. Only the book's seatings can read it.
    pub charge: U32,
}

/// An address that has entries of its owner record's asset.
#[derive(Zeroable)]
#[repr(C, align(16))]
pub struct AccountRecord {
    pub key: Key,
    pub balance: U64,
    pub link: Link,
    pub entries: List,
    pub owner: U32,
    /// Zero for an owner-only address.
    pub has_key: U32,
    /// Of a sub-account.
    pub number: U32,
}

/// What one owner has of one asset. Its accounts and their entries are all of that asset.
#[derive(Zeroable)]
#[repr(C, align(16))]
pub struct OwnerRecord {
    pub key: Key,
    pub total: U64,
    pub link: Link,
    pub accounts: List,
    /// Its place among the other owners. `NO_SLOT` for a member, and until its first round ends.
    pub leaf: U32,
    pub asset: U32,
    /// The place of the member whose funds key this is, or [`OTHERS`]. A member's records stay.
    pub member: U32,
}

impl EntryRecord {
    #[inline]
    pub fn fill(&self, id: &[u8; 32], amount: u64, account: u32, charge: Charge) {
        self.id.set(id);
        self.amount.set(amount);
        self.account.set(account);
        self.charge.set(charge.0);
    }
}

impl AccountRecord {
    #[inline]
    pub fn fill(&self, key: Option<[u8; 32]>, number: u32, owner: u32) {
        self.key.set(&key.unwrap_or_default());
        self.balance.set(0);
        self.entries.clear();
        self.owner.set(owner);
        self.has_key.set(key.is_some().into());
        self.number.set(number);
    }

    #[inline]
    pub fn key(&self) -> Option<[u8; 32]> {
        (self.has_key.get() != 0).then(|| self.key.get())
    }
}

impl OwnerRecord {
    /// It has neither an entry nor an offer.
    pub fn is_empty(&self) -> bool {
        self.accounts.len.get() == 0 && self.total.get() == 0
    }

    /// `members` are the funds keys, in order.
    #[inline]
    pub fn fill(&self, key: &[u8; 32], Asset(asset): Asset, leaf: u32, members: &[PublicKey]) {
        self.key.set(key);
        self.total.set(0);
        self.accounts.clear();
        self.leaf.set(leaf);
        self.asset.set(asset);
        self.member.set(members.iter().position(|it| it.0 == *key).map_or(OTHERS, |it| it as u32));
    }
}

/// A record that lies across two cache lines names its `last` field.
macro_rules! record {
    ($name:ident, $parent:expr $(, $last:ident)?) => {
        impl Record for $name {
            #[inline]
            fn link(&self) -> &Link {
                &self.link
            }

            #[inline]
            fn parent(&self) -> u32 {
                $parent(self)
            }

            #[inline]
            fn prefetch(&self) {
                prefetch(self);
                $(prefetch(&self.$last);)?
            }
        }
    };
}

record!(EntryRecord, |entry: &Self| entry.account.get());
record!(AccountRecord, |account: &Self| account.owner.get(), number);
record!(OwnerRecord, |_| 0, member);
