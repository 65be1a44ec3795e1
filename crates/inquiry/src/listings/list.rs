//! The entries that one node has listed for one address.

use std::hash::BuildHasher;
use std::sync::Arc;

use anyhow::Result;
use foldhash::HashSet;
use headwater_book::Coin;
use headwater_format::Address;
use headwater_mutants::mutant;

use crate::lie;

#[derive(Default)]
pub struct List {
    pub entries: Arc<Vec<Coin>>,
    pub worth: u64,
    /// The ids' hashes, which take a quarter of the room of the ids.
    seen: HashSet<u64>,
}

impl List {
    /// The main ledger holds less than would overflow, and paging gives no entry twice.
    pub fn add(&mut self, page: Vec<Coin>, address: Address) -> Result<()> {
        let entries = Arc::make_mut(&mut self.entries);
        for coin in page {
            if !self.seen.insert(self.seen.hasher().hash_one(coin.id))
                && entries.iter().any(|it| it.id == coin.id)
                && !mutant("wallet-counts-an-entry-twice")
            {
                Err(lie(format!("it lists an entry of {address} twice")))?;
            }
            let worth = self.worth.checked_add(coin.amount);
            self.worth =
                worth.ok_or_else(|| lie(format!("{address} has more money than there is")))?;
            entries.push(coin);
        }
        Ok(())
    }
}
