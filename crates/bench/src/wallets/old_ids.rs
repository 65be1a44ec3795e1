//! Making a wallet's journal look years old. Paying so many ids would take a head hours, and fill its disks.

use std::{io, path::Path};

use anyhow::Result;
use headwater_book::{Cache, Durable, Order, Rows, Written};
use headwater_format::{Address, Output, TransferId, hash_of};
use headwater_pile::{Pile, Settings};

const IDS_AT_ONCE: u64 = 1000;
const SUB_ACCOUNTS: u64 = 1_000_000;

struct Store(Pile);

impl Rows for Store {
    const CHECKS_READS: bool = true;

    fn get(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        self.0.get(key)
    }

    fn scan(&self, first: &[u8], visit: impl FnMut(&[u8], &[u8]) -> bool) -> io::Result<()> {
        self.0.scan(first, visit)
    }

    fn write(&mut self, rows: Written, _: Durable) -> io::Result<()> {
        self.0.write(&rows)
    }
}

/// Its id, and the transfer that is said to have paid it.
pub fn payment(number: u64) -> (String, TransferId) {
    (format!("old-{number}"), TransferId(hash_of("old id", &number).0))
}

pub fn add(journal: &Path, account: Address, count: u64) -> Result<()> {
    let pile = Pile::open(&journal.join("cache/rows"), Settings::new(Store::HASHED))?;
    let mut cache = Cache::open(Store(pile))?;
    for number in 0..count {
        let (id, transfer) = payment(number);
        let drawn = |at: usize| u64::from_le_bytes(transfer.0.as_chunks().0[at]);
        let [from, to] = [0, 1].map(|at| account.sub_account((drawn(at) % SUB_ACCOUNTS) as u32));
        cache.make_up_payment(
            id,
            Order::new(from, Output::new(1 + drawn(2) % 100_000, to)),
            transfer,
        )?;
        if number % IDS_AT_ONCE == 0 {
            cache.write(false)?;
        }
    }
    Ok(cache.write(true)?)
}
