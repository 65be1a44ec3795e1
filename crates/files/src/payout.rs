//! A member's payout, broken down by account, as CSV. No field needs quoting.

use std::fmt::Write;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use headwater_format::{Entry, EntryId};
use serde::Serialize;

use crate::{Readers, Replaces, first_bytes, write};

/// Its name in a node's data folder.
pub const PAYOUT_FILE: &str = "payout.csv";
const HEADING: &str = "kind,snapshot,address,amount,ledger_entry";

#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct Payout {
    /// The one that the head settled on.
    pub snapshot: u64,
    pub accounts: Vec<Entry>,
    /// What the main ledger paid, and to whom.
    pub total: Entry,
    /// None if the total is zero.
    pub ledger_entry: Option<EntryId>,
}

impl Payout {
    pub fn write(&self, path: &Path) -> Result<()> {
        self.check()?;
        let (mut text, snapshot) = (format!("{HEADING}\n"), self.snapshot);
        for Entry { amount, address, .. } in &self.accounts {
            writeln!(text, "account,{snapshot},{address},{amount},")?;
        }
        let entry = self.ledger_entry.map(|entry| entry.to_string()).unwrap_or_default();
        writeln!(text, "total,{snapshot},{},{},{entry}", self.total.address, self.total.amount)?;
        let is_payout = |file| first_bytes(file).starts_with(HEADING.as_bytes());
        write(path, text, Readers::OwnerOnly, Replaces::Earlier(is_payout))
    }

    pub fn read(path: &Path) -> Result<Self> {
        let name = path.display();
        let text = std::fs::read_to_string(path).with_context(|| format!("cannot read {name}"))?;
        let payout =
            Self::parse(&text).with_context(|| format!("{name} is not a whole payout file"))?;
        payout.check().with_context(|| name.to_string())?;
        Ok(payout)
    }

    fn parse(text: &str) -> Option<Self> {
        let mut accounts = Vec::new();
        for line in text.strip_prefix(HEADING)?.lines().skip(1) {
            let [kind, snapshot, address, amount, entry] =
                line.split(',').collect::<Vec<_>>().try_into().ok()?;
            let row = Entry::new(amount.parse().ok()?, address.parse().ok()?);
            if kind == "total" {
                let (snapshot, ledger_entry) = (snapshot.parse().ok()?, entry.parse().ok());
                return Some(Self { snapshot, accounts, total: row, ledger_entry });
            }
            accounts.push(row);
        }
        None
    }

    fn check(&self) -> Result<()> {
        let sum: u128 = self.accounts.iter().map(|account| u128::from(account.amount)).sum();
        let total = self.total.amount;
        ensure!(sum == total.into(), "the accounts add up to {sum}, but the payout is {total}");
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use headwater_format::{Address, SecretKey};

    use super::*;

    #[test]
    fn a_payout_replaces_only_a_payout() {
        let total = Entry::new(0, Address::owner_only(SecretKey::from_seed([1; 32]).public()));
        let payout = |snapshot| Payout { snapshot, accounts: vec![], total, ledger_entry: None };
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join(PAYOUT_FILE);
        for snapshot in [1, 2] {
            payout(snapshot).write(&path).unwrap();
            assert_eq!(Payout::read(&path).unwrap(), payout(snapshot));
        }
        std::fs::write(&path, "id,to,amount\n").unwrap();
        assert!(payout(3).write(&path).is_err());
        assert_eq!(std::fs::read_to_string(&path).unwrap(), "id,to,amount\n");
    }
}
