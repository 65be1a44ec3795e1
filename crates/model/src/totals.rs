//! The sums that a header states.

use std::collections::BTreeMap;

use headwater_format::{Asset, AssetTotals, Beginning, Header};

/// `Key` names an owner who is no member.
#[derive(Debug, Clone, Copy)]
pub enum Owner<Key> {
    Member(usize),
    Other(Key),
}

#[derive(Clone)]
pub struct Totals<Key> {
    /// For the coin, and for each asset that the head has held.
    assets: BTreeMap<Asset, AssetTotals>,
    /// None of them is zero.
    others: BTreeMap<(Key, Asset), u64>,
    deposits: u64,
    withdrawals: u64,
}

fn zeros(asset: Asset, members: usize) -> AssetTotals {
    AssetTotals {
        asset,
        member_totals: vec![0; members],
        other_total: 0,
        deposited: 0,
        withdrawn: 0,
    }
}

impl<Key: Ord + Copy> Totals<Key> {
    pub fn new(members: usize) -> Self {
        let assets = [(Asset::COIN, zeros(Asset::COIN, members))].into();
        Self { assets, others: BTreeMap::new(), deposits: 0, withdrawals: 0 }
    }

    pub fn member(&self, member: usize, asset: Asset) -> u64 {
        self.assets.get(&asset).map_or(0, |it| it.member_totals[member])
    }

    pub fn others(&self) -> &BTreeMap<(Key, Asset), u64> {
        &self.others
    }

    /// For an entry that is made.
    pub fn add(&mut self, owner: Owner<Key>, (asset, amount): (Asset, u64)) {
        self.change(owner, asset, |total| total + amount);
    }

    /// For an entry that is spent.
    pub fn take(&mut self, owner: Owner<Key>, (asset, amount): (Asset, u64)) {
        self.change(owner, asset, |total| total - amount);
    }

    pub fn count_deposit(&mut self, entries: impl IntoIterator<Item = (Asset, u64)>) {
        self.deposits += 1;
        entries.into_iter().for_each(|(asset, it)| self.of(asset).deposited += u128::from(it));
    }

    pub fn count_withdrawal(&mut self, (asset, amount): (Asset, u64)) {
        self.withdrawals += 1;
        self.of(asset).withdrawn += u128::from(amount);
    }

    /// For a stay. `places` has each member's next one, if it stays.
    pub fn pay_out(&mut self, places: &[Option<usize>], beginning: &Beginning) {
        self.deposits += beginning.refunds;
        beginning.refunded.iter().for_each(|(asset, sum)| self.of(asset).deposited += sum);
        self.others.clear();
        for sums in self.assets.values_mut() {
            let mut places = places.iter();
            sums.member_totals.retain(|_| places.next().is_some_and(Option::is_some));
            let kept: u128 = sums.member_totals.iter().map(|&it| u128::from(it)).sum();
            (sums.other_total, sums.withdrawn) = (0, sums.deposited - kept);
        }
    }

    pub fn are_those_of(&self, header: &Header) -> bool {
        header.all_totals().eq(self.assets.values().cloned())
            && header.other_owners.count == self.others.len() as u64
            && (header.deposits.count, header.withdrawals.count)
                == (self.deposits, self.withdrawals)
    }

    fn of(&mut self, asset: Asset) -> &mut AssetTotals {
        let members = self.assets[&Asset::COIN].member_totals.len();
        self.assets.entry(asset).or_insert_with(|| zeros(asset, members))
    }

    fn change(&mut self, owner: Owner<Key>, asset: Asset, by: impl Fn(u64) -> u64) {
        let sums = self.of(asset);
        match owner {
            Owner::Member(member) => sums.member_totals[member] = by(sums.member_totals[member]),
            Owner::Other(key) => {
                sums.other_total = by(sums.other_total);
                let total = self.others.entry((key, asset)).or_default();
                *total = by(*total);
                if *total == 0 {
                    self.others.remove(&(key, asset));
                }
            }
        }
    }
}
