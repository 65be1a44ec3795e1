//! What an amount is an amount of.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_mutants::mutant;
use serde::{Deserialize, Serialize};
use serde_with::{DisplayFromStr, serde_as};

use crate::limits::{
    MAX_ASSETS, MAX_MEMBERS, MAX_UNCREDITED, MAX_UNCREDITED_WITH_ASSETS, MAX_UNPAID,
};
use crate::{Deposit, Header, HeaderVersion, Manifest, Sum, Unit};

#[derive(
    Debug,
    Clone,
    Copy,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct Asset(pub u32);

impl Asset {
    /// The main ledger's own, in which fees are paid.
    pub const COIN: Self = Self(0);

    pub fn is_coin(&self) -> bool {
        *self == Self::COIN
    }
}

/// An asset other than the coin that a head takes. The main ledger must list it as `unit` does.
#[serde_as]
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HeadAsset {
    #[serde(flatten)]
    pub unit: Unit,
    #[serde_as(as = "DisplayFromStr")]
    pub min_deposit: u64,
}

/// A sum in each asset. Only those above zero are listed.
#[serde_as]
#[derive(
    Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct Amounts(
    #[serde_as(as = "BTreeMap<DisplayFromStr, DisplayFromStr>")] BTreeMap<u32, u128>,
);

impl Amounts {
    pub fn of(&self, asset: Asset) -> u128 {
        self.0.get(&asset.0).copied().unwrap_or(0)
    }

    pub fn add(&mut self, asset: Asset, amount: impl Into<u128>) {
        let amount = amount.into();
        if amount > 0 {
            self.0.insert(asset.0, self.of(asset).saturating_add(amount));
        }
    }

    /// None, with no change, if there is less than that.
    pub fn take(&mut self, asset: Asset, amount: impl Into<u128>) -> Option<()> {
        match self.of(asset).checked_sub(amount.into())? {
            0 => self.0.remove(&asset.0),
            rest => self.0.insert(asset.0, rest),
        };
        Some(())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// By rising asset.
    pub fn iter(&self) -> impl Iterator<Item = (Asset, u128)> {
        self.0.iter().map(|(&asset, &amount)| (Asset(asset), amount))
    }

    /// Whether it is at least `other` in every asset.
    pub fn covers(&self, other: &Self) -> bool {
        other.iter().all(|(asset, amount)| self.of(asset) >= amount)
    }

    pub fn without_coin(&self) -> Self {
        self.iter().filter(|(asset, _)| !asset.is_coin()).collect()
    }
}

impl<A: Into<u128>> Extend<(Asset, A)> for Amounts {
    fn extend<I: IntoIterator<Item = (Asset, A)>>(&mut self, amounts: I) {
        amounts.into_iter().for_each(|(asset, amount)| self.add(asset, amount));
    }
}

impl<A: Into<u128>> FromIterator<(Asset, A)> for Amounts {
    fn from_iter<I: IntoIterator<Item = (Asset, A)>>(amounts: I) -> Self {
        let mut sums = Self::default();
        sums.extend(amounts);
        sums
    }
}

/// A header's sums in one asset.
#[serde_as]
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct AssetTotals {
    pub asset: Asset,
    #[serde_as(as = "Vec<DisplayFromStr>")]
    pub member_totals: Vec<u64>,
    #[serde_as(as = "DisplayFromStr")]
    pub other_total: u64,
    #[serde_as(as = "DisplayFromStr")]
    pub deposited: u128,
    #[serde_as(as = "DisplayFromStr")]
    pub withdrawn: u128,
}

impl AssetTotals {
    pub fn conserves_value(&self) -> bool {
        let held = self.member_totals.iter().chain([&self.other_total]).map(|&it| u128::from(it));
        held.sum::<u128>().checked_add(self.withdrawn) == Some(self.deposited)
    }
}

impl Header {
    /// All zeros for an asset that the head has never held.
    pub fn totals(&self, asset: Asset) -> AssetTotals {
        let found = self.all_totals().find(|it| it.asset == asset);
        found.unwrap_or_else(|| {
            let member_totals = vec![0; self.member_totals.len()];
            AssetTotals { asset, member_totals, other_total: 0, deposited: 0, withdrawn: 0 }
        })
    }

    /// The coin's, and then those of each asset that the head has held.
    pub fn all_totals(&self) -> impl Iterator<Item = AssetTotals> {
        let coin = AssetTotals {
            asset: Asset::COIN,
            member_totals: self.member_totals.clone(),
            other_total: self.other_owners.total,
            deposited: self.deposits.total,
            withdrawn: self.withdrawals.total,
        };
        [coin].into_iter().chain(self.assets().iter().cloned())
    }

    /// The row of an asset other than the coin, which is added if there is none.
    ///
    /// # Panics
    /// Before version 3. No release that seals an earlier one can read a manifest with assets.
    pub fn asset_mut(&mut self, asset: Asset) -> &mut AssetTotals {
        let place = self.assets().binary_search_by_key(&asset, |it| it.asset);
        let row = place.is_err().then(|| self.totals(asset));
        let (Ok(place) | Err(place)) = place;
        let HeaderVersion::V3 { assets, .. } = &mut self.version else {
            panic!("only a header of version 3 has assets")
        };
        assets.splice(place..place, row);
        &mut assets[place]
    }

    /// What `Settle` would pay this member.
    pub fn member_amounts(&self, member: usize) -> Amounts {
        self.all_totals()
            .filter_map(|it| Some((it.asset, *it.member_totals.get(member)?)))
            .collect()
    }

    pub fn deposited(&self) -> Amounts {
        self.all_totals().map(|it| (it.asset, it.deposited)).collect()
    }

    pub fn withdrawn(&self) -> Amounts {
        self.all_totals().map(|it| (it.asset, it.withdrawn)).collect()
    }
}

impl Manifest {
    /// From the coin.
    pub fn units(&self) -> Vec<Unit> {
        [Unit::coin()].into_iter().chain(self.assets.iter().map(|it| it.unit.clone())).collect()
    }

    pub fn unit(&self, asset: Asset) -> Unit {
        let named = self.assets.iter().find(|it| it.unit.asset == asset);
        named.map_or_else(|| Unit::unnamed(asset), |it| it.unit.clone())
    }

    /// All of `amounts` but the coin.
    pub fn other_sums(&self, amounts: &Amounts) -> Vec<Sum> {
        amounts.without_coin().iter().map(|(asset, amount)| self.unit(asset).sum(amount)).collect()
    }

    /// None if the head does not take that asset.
    pub fn min_deposit(&self, asset: Asset) -> Option<u64> {
        let listed = self.assets.iter().find(|it| it.unit.asset == asset).map(|it| it.min_deposit);
        if asset.is_coin() { Some(self.terms.min_deposit) } else { listed }
    }

    /// How many absorbed deposits may wait to be credited, while the main ledger has `header`.
    pub fn most_uncredited(&self, header: &Header) -> usize {
        if self.may_settle_assets(header) { MAX_UNCREDITED_WITH_ASSETS } else { MAX_UNCREDITED }
    }

    /// The most entries that a `Settle` could pay from there.
    pub fn most_payouts(&self, header: &Header) -> usize {
        let assets = if self.may_settle_assets(header) { MAX_ASSETS } else { 1 };
        MAX_MEMBERS * assets + MAX_UNPAID + self.most_uncredited(header)
    }

    /// An amendment may bring some.
    fn may_settle_assets(&self, header: &Header) -> bool {
        !self.assets.is_empty() || header.changing().is_some()
    }

    pub fn takes(&self, deposit: &Deposit) -> bool {
        let is_paid = |key| deposit.entries.iter().any(|it| it.address.owner == key);
        self.min_deposit(deposit.asset()).is_some_and(|least| deposit.value() >= least.into())
            && (!self.paid_out().any(|it| is_paid(it.funds)) || mutant("deposits-to-paid-out-keys"))
    }

    /// Nothing prices another asset in the coin, so what the head would have taken is worth any fee.
    pub fn is_worth_refunding(&self, deposit: &Deposit, fee: u64) -> bool {
        if deposit.asset().is_coin() { deposit.value() > fee.into() } else { self.takes(deposit) }
    }
}
