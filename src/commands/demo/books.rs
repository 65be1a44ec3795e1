//! The demo's own books, and their comparison with what the main ledger paid.

use std::fmt;

use anyhow::Result;
use headwater_format::{Address, Asset};
use headwater_ledger_net::LedgerClient;
use serde::Serialize;
use serde_with::{DisplayFromStr, serde_as};

#[serde_as]
#[derive(Serialize)]
pub struct Account {
    pub name: &'static str,
    pub address: Address,
    #[serde_as(as = "DisplayFromStr")]
    pub deposited: u64,
    #[serde_as(as = "DisplayFromStr")]
    pub received: u64,
    #[serde_as(as = "DisplayFromStr")]
    pub sent: u64,
    /// Spendable on the main ledger at the end: withdrawals and the payout.
    #[serde_as(as = "DisplayFromStr")]
    pub paid: u64,
    /// That it should have there too.
    #[serde_as(as = "DisplayFromStr")]
    pub bonds: u64,
}

impl Account {
    pub fn new(name: &'static str, address: Address) -> Self {
        Self { name, address, deposited: 0, received: 0, sent: 0, paid: 0, bonds: 0 }
    }

    fn owed(&self) -> u64 {
        self.deposited + self.received - self.sent
    }

    fn columns(&self) -> [u64; 5] {
        [self.deposited, self.received, self.sent, self.owed(), self.paid]
    }
}

#[derive(Serialize)]
pub struct Report {
    accounts: Vec<Account>,
    pub problems: Vec<String>,
}

impl Report {
    pub async fn audit(mut accounts: Vec<Account>, ledger: &LedgerClient) -> Result<Self> {
        let mut problems = Vec::new();
        for account in &mut accounts {
            let entries = ledger.all_entries(&account.address, Asset::COIN).await?;
            account.paid = entries.iter().map(|found| found.entry.amount).sum();
            let (name, owed, paid) = (account.name, account.owed(), account.paid);
            if paid != owed {
                problems.push(format!("{name} is owed {owed}, and was paid {paid}"));
            }
            let bonds = ledger.all_entries(&account.address, super::story::bond().asset).await?;
            if bonds.iter().map(|found| found.entry.amount).sum::<u64>() != account.bonds {
                problems.push(format!("{name} was not paid {} bonds", account.bonds));
            }
        }
        let supply = ledger.supply(Asset::COIN).await?;
        if !supply.adds_up() || supply.in_heads + supply.in_deposits > 0 {
            problems.push(format!("the main ledger's books are off: {supply:?}"));
        }
        Ok(Self { accounts, problems })
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f)?;
        row(f, "", ["deposited", "received", "sent", "owed", "on ledger"])?;
        for account in &self.accounts {
            row(f, account.name, account.columns())?;
        }
        let total = |column| self.accounts.iter().map(|it| it.columns()[column]).sum::<u64>();
        row(f, "total", std::array::from_fn(total))?;
        match self.problems.is_empty() {
            true => write!(f, "\nEvery coin adds up."),
            false => write!(f, "\n{}", self.problems.join("\n")),
        }
    }
}

fn row(f: &mut fmt::Formatter<'_>, name: &str, cells: [impl fmt::Display; 5]) -> fmt::Result {
    write!(f, "{name:<8}")?;
    cells.iter().try_for_each(|cell| write!(f, "{cell:>11}"))?;
    writeln!(f)
}
