//! The rows that let a journal catch up with the head. Their keys start with `#`, as no payment id does.

use std::collections::HashMap;

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::{Address, EntryId, TransferId, decode, encode};

use super::Journal;
use crate::Setup;
use crate::mark::{IdHash, Mark, short_hash};
use crate::payment::{EndedRecord, Ending, PaymentId};
use crate::tables::Table;

const PREFIX: &[u8] = b"#+";

type AccountKey = [u8; 12];

/// Journals store these by position, so new ones go last.
#[derive(BorshSerialize, BorshDeserialize)]
enum Key {
    /// Missing only in a journal from before payments had marks.
    HasBookmarks,
    Bookmark(AccountKey),
    Held(AccountKey, EntryId),
    OwedNote(AccountKey, Mark),
    Found(IdHash),
}

impl Key {
    fn row(&self) -> (Table, Vec<u8>) {
        let table = if matches!(self, Self::Found(_)) { Table::Ended } else { Table::Open };
        (table, [PREFIX, &encode(self)].concat())
    }
}

/// Where an account's search of history starts.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Bookmark {
    /// The journal knows every payment that was saved before this one.
    pub snapshot: u64,
    /// The next search may pass over history that no member keeps.
    pub may_skip: bool,
}

impl Default for Bookmark {
    fn default() -> Self {
        Self { snapshot: 1, may_skip: false }
    }
}

#[derive(Default)]
pub struct AccountRows {
    pub bookmark: Bookmark,
    pub held: HashMap<EntryId, Option<EntryId>>,
    pub owed_notes: Vec<Mark>,
}

impl Journal {
    /// Lets the next start pass over history that no member keeps. `paid` lists what was paid in it:
    /// a payment id and its transfer on each line. Returns how many it lists.
    pub fn accept_gap(setup: &Setup, paid: &str) -> Result<usize> {
        let mut journal = Self::open(&setup.journal, setup.head)?;
        let lines = (1..).zip(paid.lines()).filter(|(_, line)| !line.trim().is_empty());
        let mut count = 0;
        for (number, line) in lines {
            journal.put_paid(line).with_context(|| format!("line {number} of the paid ids"))?;
            count += 1;
        }
        let addresses: Vec<_> = setup.addresses().into_values().collect();
        for (address, rows) in addresses.iter().zip(journal.accounts(&addresses)?) {
            journal.put_bookmark(address, Bookmark { may_skip: true, ..rows.bookmark });
        }
        journal.commit().map(|()| count)
    }

    pub(crate) fn put_paid(&mut self, line: &str) -> Result<()> {
        let words = line.trim().split_once(char::is_whitespace);
        let (id, transfer) = words.context("give a payment id, a space, and its transfer's id")?;
        let id: PaymentId = id.parse().map_err(anyhow::Error::msg)?;
        let transfer: TransferId = transfer.trim().parse().context("the transfer's id")?;
        let Some(known) = self.ended(&id)?.filter(EndedRecord::is_paid) else {
            let ending = Ending::Saved { transfer, snapshot: None };
            return self.put_found(IdHash::of(&id), &EndedRecord { order: None, ending });
        };
        ensure!(
            matches!(known.ending, Ending::Saved { transfer: by, .. } if by == transfer),
            "{id} was paid by another transfer: check the line"
        );
        Ok(())
    }

    /// The committed rows of each of `addresses`.
    pub(crate) fn accounts(&mut self, addresses: &[Address]) -> Result<Vec<AccountRows>> {
        let (mut accounts, mut has_bookmarks) = (HashMap::<_, AccountRows>::new(), false);
        for (key, value) in self.tables.all(Table::Open)? {
            match key.strip_prefix(PREFIX).map(decode).transpose()? {
                Some(Key::HasBookmarks) => has_bookmarks = true,
                Some(Key::Bookmark(of)) => {
                    accounts.entry(of).or_default().bookmark = decode(&value)?
                }
                Some(Key::Held(of, id)) => {
                    accounts.entry(of).or_default().held.insert(id, decode(&value)?);
                }
                Some(Key::OwedNote(of, mark)) => {
                    accounts.entry(of).or_default().owed_notes.push(mark);
                }
                Some(Key::Found(_)) | None => {}
            }
        }
        let rows = addresses.iter().map(|it| accounts.remove(&account_key(it)).unwrap_or_default());
        let mut rows: Vec<_> = rows.collect();
        // Its payments have no marks, so history could not vouch for it: it is believed, once.
        if !has_bookmarks {
            self.put(Key::HasBookmarks, Some(()));
            for (address, rows) in addresses.iter().zip(&mut rows) {
                rows.bookmark.may_skip = true;
                self.put_bookmark(address, rows.bookmark);
            }
        }
        Ok(rows)
    }

    pub(super) fn has_bookmarks_row() -> (Table, Vec<u8>) {
        Key::HasBookmarks.row()
    }

    /// An ending that history showed. Also sees what is not yet committed.
    pub(crate) fn found(&self, id: IdHash) -> Result<Option<EndedRecord>> {
        let row = Key::Found(id).row();
        let value = match self.rows.get(&row) {
            Some(value) => value.clone(),
            None => self.tables.get(row.0, &row.1)?,
        };
        Ok(value.map(|it| decode(&it)).transpose()?)
    }

    /// A note that an id is unpaid never replaces its payment.
    pub(crate) fn put_found(&mut self, id: IdHash, record: &EndedRecord) -> Result<()> {
        if record.is_paid() || self.found(id)?.is_none() {
            self.put(Key::Found(id), Some(record));
        }
        Ok(())
    }

    pub(crate) fn put_bookmark(&mut self, account: &Address, bookmark: Bookmark) {
        self.put(Key::Bookmark(account_key(account)), Some(bookmark));
    }

    /// Each entry with its heir, or with None if it is no longer held.
    pub(crate) fn put_held(
        &mut self,
        account: &Address,
        changes: impl Iterator<Item = (EntryId, Option<Option<EntryId>>)>,
    ) {
        let account = account_key(account);
        changes.for_each(|(id, heir)| self.put(Key::Held(account, id), heir));
    }

    pub(crate) fn put_note(&mut self, account: &Address, mark: Mark, is_owed: bool) {
        self.put(Key::OwedNote(account_key(account), mark), is_owed.then_some(()));
    }

    fn put(&mut self, key: Key, value: Option<impl BorshSerialize>) {
        self.rows.insert(key.row(), value.map(|it| encode(&it)));
    }
}

fn account_key(address: &Address) -> AccountKey {
    short_hash("wallet account", address)
}

#[cfg(test)]
impl Journal {
    /// Leaves the rows that version 0.1.0 wrote.
    pub(crate) fn drop_recovery_rows(&mut self) {
        let rows = self.tables.all(Table::Open).unwrap();
        let keys = rows.iter().map(|(key, _)| &key[..]).filter(|key| key.starts_with(PREFIX));
        self.tables.write(keys.map(|key| (Table::Open, key, None))).unwrap();
    }
}
