//! Whose money a statement or a balance counts.

use std::collections::HashSet;

use anyhow::{Result, bail};
use headwater_format::{Address, PublicKey};
use headwater_store::Party;

use crate::lines::Line;

/// One address, an account with its sub-accounts, or an owner. Anyone can make an address from an
/// owner's key and an account key of their own, and spend from it. So an owner has only its plain
/// address and the accounts it lists, each with its sub-accounts.
pub struct Holder {
    party: Party,
    own: HashSet<Address>,
}

impl Holder {
    pub fn address(address: Address) -> Self {
        Self { party: Party::Address(address), own: [address].into() }
    }

    /// With its sub-accounts, unless it is one itself.
    pub fn account(account: Address) -> Self {
        match account.is_sub_account() {
            true => Self::address(account),
            false => Self { party: Party::Account(account), own: [account].into() },
        }
    }

    /// Gives each of `accounts` to its owner.
    pub fn owners(owners: &[PublicKey], accounts: &[Address]) -> Result<Vec<Self>> {
        if let Some(stray) = accounts.iter().find(|it| !owners.contains(&it.owner)) {
            bail!("the account {stray} has another owner than --owner: {}", stray.owner);
        }
        let holder = |&owner: &PublicKey| {
            let listed = accounts.iter().copied().filter(|it| it.owner == owner);
            // Whoever has the key of one sub-account has the key of all.
            let own = listed.map(Address::account).chain([Address::owner_only(owner)]).collect();
            Self { party: Party::Owner(owner), own }
        };
        Ok(owners.iter().map(holder).collect())
    }

    /// Its own addresses, and those under its key that others can spend from.
    pub(crate) fn party(&self) -> Party {
        self.party
    }

    pub fn owns(&self, address: &Address) -> bool {
        self.own_entry(address).is_some()
    }

    /// Whether the line counts as its own. An offer is money that another can spend.
    pub(crate) fn can_spend(&self, line: &Line) -> bool {
        self.owns(&line.address) && !line.is_of_offers
    }

    /// The one of [`Self::own`] whose balance counts this address.
    pub(crate) fn own_entry(&self, address: &Address) -> Option<&Address> {
        self.own.get(&if self.counts_sub_accounts() { address.account() } else { *address })
    }

    pub(crate) fn counts_sub_accounts(&self) -> bool {
        !matches!(self.party, Party::Address(_))
    }

    pub(crate) fn own(&self) -> impl Iterator<Item = &Address> {
        self.own.iter()
    }
}

/// An amount of a [`Holder`]'s party, in its two parts.
#[derive(Debug, Clone, Copy, Default)]
pub struct Holding {
    pub own: i128,
    /// What others can spend.
    pub others: i128,
}

impl Holding {
    pub fn add(&mut self, is_own: bool, amount: i128) {
        *if is_own { &mut self.own } else { &mut self.others } += amount;
    }

    pub fn total(self) -> i128 {
        self.own + self.others
    }
}
