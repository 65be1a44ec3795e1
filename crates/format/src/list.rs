//! Lists of withdrawals.
//!
//! A certificate must fit a ledger transaction, so it has room for few unpaid withdrawals. A link
//! that makes nothing but withdrawals takes only one such place, with their sum and their hash. The
//! ledger sets that sum aside, and pays it to whoever the list names once anyone shows the list.

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_mutants::mutant;
use serde::{Deserialize, Serialize};

use crate::limits::MAX_LISTED;
use crate::{Address, Asset, BodyView, Entry, Hash, PublicKey, hash_of};

/// The outputs of such a link, in order.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct List(pub Vec<Entry>);

/// What a certificate has of a list.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ListRef {
    pub hash: Hash,
    pub count: u32,
    pub asset: Asset,
    pub amount: u64,
    /// A bit for each place whose account key the head had replaced. Its owner alone is paid.
    pub replaced: u128,
}

impl BodyView<'_> {
    #[inline]
    pub fn makes_list(&self) -> bool {
        let asset = || self.outputs.iter().next().map(|it| it.asset);
        !self.is_plain()
            && (2..=MAX_LISTED).contains(&self.outputs.len())
            && self.outputs.iter().all(|it| it.to_main_ledger && Some(it.asset) == asset())
    }

    pub fn list(&self) -> Option<List> {
        self.makes_list().then(|| List(self.outputs.iter().map(|it| it.entry()).collect()))
    }

    /// How many withdrawal numbers it takes, and so how many unpaid places.
    #[inline]
    pub fn withdrawal_numbers(&self) -> u64 {
        match self.makes_list() {
            true => 1,
            false => self.outputs.iter().filter(|it| it.to_main_ledger).count() as u64,
        }
    }
}

impl List {
    pub fn hash(&self) -> Hash {
        hash_of("list", self)
    }

    /// For the list of a link that is well formed.
    pub fn reference(&self, is_replaced: impl Fn(Address) -> bool) -> ListRef {
        let places = self.0.iter().enumerate();
        ListRef {
            hash: self.hash(),
            count: self.0.len() as u32,
            asset: self.0[0].asset,
            amount: self.0.iter().map(|it| it.amount).sum(),
            replaced: places.map(|(at, it)| u128::from(is_replaced(it.address)) << at).sum(),
        }
    }
}

impl ListRef {
    /// No withdrawal can pay a sub-account, so among the unpaid that form of entry stands for a list.
    pub fn entry(&self) -> Entry {
        // The ones keep it from being a key of small order, which readers refuse.
        let mut bits = [1; 32];
        bits[..16].copy_from_slice(&self.replaced.to_le_bytes());
        let account = (self.replaced != 0).then_some(PublicKey(bits));
        let address = Address { owner: PublicKey(self.hash.0), account, number: self.count };
        Entry { amount: self.amount, address, asset: self.asset }
    }

    pub fn in_entry(&Entry { amount, address, asset }: &Entry) -> Option<Self> {
        let bits = |key: PublicKey| u128::from_le_bytes(std::array::from_fn(|at| key.0[at]));
        let (hash, count, replaced) =
            (Hash(address.owner.0), address.number, address.account.map_or(0, bits));
        (2..=MAX_LISTED).contains(&(count as usize)).then_some(Self {
            hash,
            count,
            asset,
            amount,
            replaced,
        })
    }

    /// Who is paid at that place of the list, which names `address`.
    pub fn payee(&self, place: usize, address: Address) -> Address {
        match self.replaced >> place & 1 {
            1 if !mutant("list-pays-replaced-keys") => Address::owner_only(address.owner),
            _ => address,
        }
    }

    /// The entries to make on the main ledger. None unless this is the list, and it adds up.
    pub fn payouts(&self, list: &List) -> Option<Vec<Entry>> {
        let is_it = (list.hash() == self.hash || mutant("pay-any-list"))
            && list.0.len() == self.count as usize
            && list
                .0
                .iter()
                .all(|it| it.asset == self.asset && it.amount > 0 && !it.address.is_sub_account())
            && list.0.iter().map(|it| u128::from(it.amount)).sum::<u128>() == self.amount.into();
        let payout = |(at, entry): (usize, &Entry)| Entry {
            address: self.payee(at, entry.address),
            ..*entry
        };
        is_it.then(|| list.0.iter().enumerate().map(payout).collect())
    }
}
