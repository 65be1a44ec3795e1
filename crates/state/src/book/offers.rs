//! The entries that carry an offer. Each counts in its maker's total, and in no address's balance.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::{Address, Entry, EntryId, HeadEntry, Offer, PublicKey};
use rpds::RedBlackTreeMapSync;

use super::KeyHasher;
use crate::table::page;

/// An offer that nobody has taken, or taken back. It may have lapsed.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OpenOffer {
    pub id: EntryId,
    /// At its maker's address.
    pub entry: Entry,
    pub offer: Offer,
}

impl OpenOffer {
    pub(super) fn head_entry(&self) -> HeadEntry {
        HeadEntry { entry: self.entry, offer: Some(Box::new(self.offer)) }
    }
}

/// Each with its charge, by sequence number. A copy costs nothing, and later rounds leave it as it is.
pub type OfferList = RedBlackTreeMapSync<u64, (OpenOffer, u8)>;

pub struct Offers {
    pub all: OfferList,
    pub last_sequence: u64,
    /// Each offer's sequence number, after each of its [`Self::hashes`].
    index: BTreeSet<(u64, u64)>,
    hasher: KeyHasher,
}

impl Offers {
    pub(super) fn new(hasher: KeyHasher) -> Self {
        Self { all: OfferList::default(), last_sequence: 0, index: BTreeSet::new(), hasher }
    }

    pub fn insert(&mut self, sequence: u64, open: OpenOffer, charge: u8) {
        self.index.extend(self.hashes(&open).map(|hash| (hash, sequence)));
        self.all.insert_mut(sequence, (open, charge));
    }

    pub fn remove(&mut self, sequence: u64) -> OpenOffer {
        let open = self.all[&sequence].0;
        self.all.remove_mut(&sequence);
        for hash in self.hashes(&open) {
            self.index.remove(&(hash, sequence));
        }
        open
    }

    pub fn find(&self, id: &EntryId) -> Option<(u64, OpenOffer)> {
        self.under(self.hasher.key(&id.0), 0).find(|(_, it)| it.id == *id)
    }

    pub fn of(
        &self,
        (address, with_sub_accounts): (&Address, bool),
        after: Option<u64>,
        limit: usize,
    ) -> (Vec<OpenOffer>, Option<u64>) {
        let is_whole = with_sub_accounts && !address.is_sub_account();
        let is_party = |it: &Address| if is_whole { address.covers(it) } else { address == it };
        let hash = self.party_hashes(address)[usize::from(is_whole)];
        let found = self.under(hash, after.unwrap_or(0).saturating_add(1));
        page(
            found.filter(|(_, it)| is_party(&it.entry.address) || is_party(&it.offer.taker)),
            limit,
        )
    }

    pub fn made_by(
        &self,
        owner: &PublicKey,
        after: Option<u64>,
        limit: usize,
    ) -> (Vec<OpenOffer>, Option<u64>) {
        let offers = self.under(self.owner_hash(owner), after.unwrap_or(0).saturating_add(1));
        page(offers.filter(|(_, it)| it.entry.address.owner == *owner), limit)
    }

    fn under(&self, hash: u64, first: u64) -> impl Iterator<Item = (u64, OpenOffer)> {
        self.index.range((hash, first)..=(hash, u64::MAX)).map(|(_, it)| {
            #[cfg(test)]
            crate::read_costs::count_visit();
            (*it, self.all[it].0)
        })
    }

    fn hashes(&self, open: &OpenOffer) -> [u64; 6] {
        let [maker, taker] =
            [open.entry.address, open.offer.taker].map(|it| self.party_hashes(&it));
        let owner = self.owner_hash(&open.entry.address.owner);
        [self.hasher.key(&open.id.0), owner, maker[0], maker[1], taker[0], taker[1]]
    }

    fn owner_hash(&self, owner: &PublicKey) -> u64 {
        self.hasher.owner(&owner.0, 0)
    }

    /// For the address by itself, and for its account together with all sub-accounts.
    fn party_hashes(&self, address: &Address) -> [u64; 2] {
        [self.hasher.address(address, 0), self.hasher.address(&address.account(), 1)]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_owners_offers_are_found_without_a_walk_through_all() {
        let (mut offers, owner) = (Offers::new(KeyHasher::new(1)), PublicKey([1; 32]));
        let open = |number: u8, maker: u8| {
            let address = Address::new(PublicKey([maker; 32]), Some(PublicKey([number; 32])));
            let offer = Offer { taker: Address::owner_only(owner), price: None, until: None };
            OpenOffer { id: EntryId([number; 32]), entry: Entry::new(1, address), offer }
        };
        (1..=9).for_each(|number| offers.insert(number.into(), open(number, number % 3), 0));
        offers.remove(4);
        // Only a walk could find this one.
        offers.all.insert_mut(10, (open(10, 1), 0));
        let (first, next) = offers.made_by(&owner, None, 1);
        assert_eq!(first, [open(1, 1)]);
        assert_eq!(offers.made_by(&owner, next, 9), (vec![open(7, 1)], None));
    }
}
