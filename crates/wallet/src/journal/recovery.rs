//! The rows that let a journal catch up with the head. Their keys start with `#`, as no payment id does.

use std::collections::{HashMap, HashSet};
use std::fmt;

use anyhow::{Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::{Address, EntryId, TransferId, decode, encode};

use super::{Journal, payment_id};
use crate::mark::{IdHash, Mark, Spend, short_hash};
use crate::payment::{EndedRecord, Ending};
use crate::tables::Table;

const PREFIX: &[u8] = b"#+";

type AccountKey = [u8; 12];

/// Journals store these by position, so new ones go last.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) enum Key {
    /// Tells a journal of 0.2.0 from one of 0.1.0.
    HasBookmarks,
    Bookmark(AccountKey),
    Held(AccountKey, EntryId),
    OwedNote(AccountKey, Mark),
    Found(IdHash),
}

impl Key {
    fn read(key: &[u8]) -> Result<Option<Self>> {
        Ok(key.strip_prefix(PREFIX).map(decode).transpose()?)
    }

    fn account(&self) -> Option<AccountKey> {
        match self {
            Self::Bookmark(of) | Self::Held(of, _) | Self::OwedNote(of, _) => Some(*of),
            Self::HasBookmarks | Self::Found(_) => None,
        }
    }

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
    /// No wallet that makes no marks has paid since. A payment with none is then another key's.
    pub trusts_marks: bool,
    /// No open payment was saved before it. Up to 0.2.0, that held only for those with a mark.
    pub trails_all_payments: bool,
}

impl Bookmark {
    /// For an account that has caught up.
    pub fn sound(snapshot: u64) -> Self {
        Self { snapshot, trusts_marks: true, trails_all_payments: true }
    }

    /// Whether this may be a payment whose id history cannot show.
    pub fn suspects(self, spend: &Spend) -> bool {
        !self.trusts_marks && spend.predates_marks && spend.snapshot >= self.snapshot
    }
}

impl Default for Bookmark {
    fn default() -> Self {
        Self { snapshot: 1, trusts_marks: false, trails_all_payments: false }
    }
}

/// Payments in history that the journal has no id for.
pub struct Unknown {
    count: usize,
    first: TransferId,
    snapshot: u64,
}

impl fmt::Display for Unknown {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { count, first, snapshot } = self;
        write!(f, "{count} in all; the first is transfer {first}, in snapshot {snapshot}")
    }
}

#[derive(Default)]
pub struct AccountRows {
    pub bookmark: Bookmark,
    pub held: HashMap<EntryId, Option<EntryId>>,
    pub owed_notes: Vec<Mark>,
}

impl Journal {
    /// The committed rows of each of `addresses`. An older journal is migrated first.
    pub(crate) fn accounts(&mut self, addresses: &[Address]) -> Result<Vec<AccountRows>> {
        self.migrate(addresses)?;
        let mut accounts = HashMap::<_, AccountRows>::new();
        for (key, value) in self.recovery_rows()? {
            match key {
                Key::Bookmark(of) => accounts.entry(of).or_default().bookmark = decode(&value)?,
                Key::Held(of, id) => {
                    accounts.entry(of).or_default().held.insert(id, decode(&value)?);
                }
                Key::OwedNote(of, mark) => accounts.entry(of).or_default().owed_notes.push(mark),
                Key::HasBookmarks | Key::Found(_) => {}
            }
        }
        let rows = addresses.iter().map(|it| accounts.remove(&account_key(it)).unwrap_or_default());
        Ok(rows.collect())
    }

    /// Makes the journal remember these accounts. It must have no others: one that is left out
    /// cannot catch up, and a later copy of the journal may have paid from it.
    pub(crate) fn enroll(&mut self, addresses: &[Address]) -> Result<()> {
        let rows = self.recovery_rows()?.into_iter();
        let mut known: HashSet<_> = rows.filter_map(|(key, _)| key.account()).collect();
        for address in addresses {
            if !known.remove(&account_key(address)) {
                self.put_bookmark(address, Bookmark::default());
            }
        }
        ensure!(
            known.is_empty(),
            "`accounts` lacks {} of the journal's accounts, which may have paid ids that the journal \
             lacks. Put them back, or give `headwater wallet accept-gap --retire-removed` all that \
             they paid since this journal was last in use: see docs/wallet.md",
            known.len()
        );
        Ok(())
    }

    /// Forgets the other accounts, but not their ids.
    pub(crate) fn retire_all_but(&mut self, addresses: &[Address]) -> Result<()> {
        for (id, record) in self.open_payments()? {
            let from = record.order.from;
            ensure!(
                addresses.contains(&from),
                "payment {id} is pending from {from}: put that account back in `accounts`"
            );
        }
        let kept: HashSet<_> = addresses.iter().map(account_key).collect();
        for (key, _) in self.recovery_rows()? {
            if key.account().is_some_and(|it| !kept.contains(&it)) {
                self.put(key, None::<()>);
            }
        }
        self.commit()
    }

    /// All but the endings that were found.
    pub(super) fn recovery_rows(&self) -> Result<Vec<(Key, Vec<u8>)>> {
        let mut rows = Vec::new();
        for row in self.tables.all(Table::Open) {
            let (key, value) = row?;
            rows.extend(Key::read(&key)?.map(|key| (key, value.to_vec())));
        }
        Ok(rows)
    }

    /// Reads every committed ending, which is slow.
    pub(super) fn for_each_ending(&self, mut visit: impl FnMut(IdHash, EndedRecord)) -> Result<()> {
        for row in self.tables.all(Table::Ended) {
            let (key, record) = row?;
            let id = match (Key::read(&key)?, payment_id(&key)?) {
                (Some(Key::Found(id)), _) => id,
                (_, Some(id)) => IdHash::of(&id),
                _ => continue,
            };
            visit(id, decode(&record)?);
        }
        Ok(())
    }

    /// Each committed payment that is saved or signed: its id, unless that may be only an operator's
    /// word, and its transfer.
    pub(crate) fn for_each_transfer(
        &self,
        mut visit: impl FnMut(Option<IdHash>, TransferId),
    ) -> Result<()> {
        for (id, record) in self.open_payments()? {
            record.transfer.inspect(|transfer| visit(Some(IdHash::of(&id)), transfer.id()));
        }
        self.for_each_ending(|id, EndedRecord { ending, .. }| {
            if let Ending::Saved { transfer, snapshot } = ending {
                visit(snapshot.map(|_| id), transfer);
            }
        })
    }

    /// None if it knows all these transfers. Each comes with its snapshot.
    pub(crate) fn unknown_among(
        &self,
        mut transfers: HashMap<TransferId, u64>,
    ) -> Result<Option<Unknown>> {
        if !transfers.is_empty() {
            self.for_each_transfer(|_, known| _ = transfers.remove(&known))?;
        }
        let (count, first) = (transfers.len(), transfers.into_iter().min_by_key(|it| it.1));
        Ok(first.map(|(first, snapshot)| Unknown { count, first, snapshot }))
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

    pub(super) fn put(&mut self, key: Key, value: Option<impl BorshSerialize>) {
        self.rows.insert(key.row(), value.map(|it| encode(&it)));
    }
}

pub(super) fn account_key(address: &Address) -> AccountKey {
    short_hash("wallet account", address)
}
