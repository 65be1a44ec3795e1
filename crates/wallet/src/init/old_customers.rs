//! Which sub-accounts may have had income in the old head. Any other is new, and its feed lacks nothing.
//!
//! Income has stayed there or was spent. Only a move sees the balances, so it notes them in the old
//! journals, for a standby's `wallet init`.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use headwater_files::Found;
use headwater_format::{Address, HeadId};
use tracing::warn;

use super::{Legacy, OldJournal};
use crate::doubled;
use crate::sub_accounts::SubAccounts;

const FILE: &str = "funded-sub-accounts";

/// The numbers of some sub-accounts. Nothing is known of an account that it lacks.
pub type Customers = BTreeMap<Address, BTreeSet<u32>>;

fn add(customers: &mut Customers, addresses: impl IntoIterator<Item = Address>) {
    for address in addresses.into_iter().filter(Address::is_sub_account) {
        customers.entry(address.account()).and_modify(|it| _ = it.insert(address.number));
    }
}

impl Legacy {
    /// `funded` has each address of these `accounts` that had a balance when the journals' head settled.
    pub(crate) fn note_balances(&mut self, accounts: Vec<Address>, funded: &[Address]) {
        let mut all = Customers::from_iter(accounts.into_iter().map(|it| (it, BTreeSet::new())));
        add(&mut all, funded.iter().copied());
        for OldJournal { folder, contents, .. } in &self.journals {
            if let Err(why) = doubled::write(&folder.join(FILE), &(contents.head, &all)) {
                warn!("a standby's feeds of new sub-accounts will begin with a gap: {why:#}");
            }
        }
        self.funded = all;
    }

    pub(super) fn old_customers(&self) -> Result<Customers> {
        let (mut all, mut known) = (self.funded.clone(), BTreeSet::<Address>::new());
        if self.settled.is_none() {
            return Ok(Customers::new());
        }
        for OldJournal { folder, contents, accounts, is_whole, .. } in &self.journals {
            if let Found::Is((head, noted)) =
                Found::<(HeadId, Customers)>::of(doubled::read(&folder.join(FILE)))?
                && head == contents.head
            {
                noted.into_iter().for_each(|it| all.entry(it.0).or_default().extend(it.1));
            }
            // It has all of the book, and so what any copy of the wallet has spent.
            if *is_whole && contents.cache.readers()?.is_some() {
                let listed = contents.cache.coverage(self.settled)?.addresses;
                let formers = contents.cache.past()?.all_formers.into_iter();
                known.extend(formers.filter(|it| listed.contains(it)).chain(accounts.clone()));
            }
        }
        all.retain(|account, _| known.contains(account));
        for OldJournal { folder, contents, .. } in
            self.journals.iter().filter(|_| !known.is_empty())
        {
            add(&mut all, SubAccounts::opened_in(folder, contents.head)?);
            add(&mut all, contents.cache.paying_sub_accounts()?);
        }
        Ok(all)
    }
}
