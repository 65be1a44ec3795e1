//! A member's payout, broken down by account, as CSV. No field needs quoting.

use std::fmt::Write;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use headwater_format::{Asset, Entry, EntryId, Unit};
use serde::Serialize;

use crate::{Readers, Replaces, first_bytes, write};

/// Its name in a node's data folder.
pub const PAYOUT_FILE: &str = "payout.csv";
const HEADING: &str = "kind,snapshot,address,amount,ledger_entry";
/// The columns that follow in a file of another asset than the coin.
const UNIT_HEADING: &str = ",asset,code,decimals";

#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct Payout {
    /// The one that the head settled on.
    pub snapshot: u64,
    pub accounts: Vec<Entry>,
    /// What the main ledger paid, and to whom.
    pub total: Entry,
    /// None if the total is zero.
    pub ledger_entry: Option<EntryId>,
    /// None for the coin.
    #[serde(flatten)]
    pub unit: Option<Unit>,
}

impl Payout {
    /// Each asset has a file of its own, so that no reader of the coin's counts another.
    pub fn file_name(code: Option<&str>) -> String {
        code.map_or(PAYOUT_FILE.into(), |code| format!("payout-{code}.csv"))
    }

    pub fn write(&self, path: &Path) -> Result<()> {
        self.check()?;
        let cells =
            |it: &Unit| (UNIT_HEADING, format!(",{},{},{}", it.asset.0, it.code, it.decimals));
        let (more_names, more) = self.unit.as_ref().map(cells).unwrap_or_default();
        let unit = self.unit.clone().unwrap_or_default();
        let (mut text, snapshot) = (format!("{HEADING}{more_names}\n"), self.snapshot);
        for Entry { amount, address, .. } in &self.accounts {
            writeln!(text, "account,{snapshot},{address},{},{more}", unit.number(*amount))?;
        }
        let entry = self.ledger_entry.map(|entry| entry.to_string()).unwrap_or_default();
        let (address, total) = (self.total.address, unit.number(self.total.amount));
        writeln!(text, "total,{snapshot},{address},{total},{entry}{more}")?;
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
            let cells: Vec<_> = line.split(',').collect();
            let (&[kind, snapshot, address, amount, entry], more) = cells.split_first_chunk()?;
            let unit = match *more {
                [] => Unit::coin(),
                [asset, code, decimals] => Unit {
                    asset: Asset(asset.parse().ok()?),
                    code: code.into(),
                    decimals: decimals.parse().ok()?,
                },
                _ => return None,
            };
            let row = Entry {
                amount: unit.parse(amount).ok()?,
                address: address.parse().ok()?,
                asset: unit.asset,
            };
            if kind == "total" {
                let (snapshot, ledger_entry) = (snapshot.parse().ok()?, entry.parse().ok());
                return Some(Self {
                    snapshot,
                    accounts,
                    total: row,
                    ledger_entry,
                    unit: unit.unless_coin(),
                });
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
        let payout =
            |snapshot| Payout { snapshot, accounts: vec![], total, ledger_entry: None, unit: None };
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
