//! Brings a journal of version 1, from headwater 0.1.0 or 0.2.0, up to date.

use std::collections::HashSet;

use anyhow::Result;
use headwater_format::{Address, decode};

use super::recovery::{Key, account_key};
use super::{Bookmark, IDENTITY_KEY, Journal, VERSION};
use crate::payment::Ending;
use crate::tables::Table;

impl Journal {
    /// In one commit.
    pub(super) fn migrate(&mut self, addresses: &[Address]) -> Result<()> {
        let identity = self.tables.get(Table::Open, IDENTITY_KEY)?;
        let Some(mut identity) = identity.filter(|it| it[0] != VERSION) else { return Ok(()) };
        let mut has_bookmarks = false;
        for (key, value) in self.recovery_rows()? {
            match key {
                Key::HasBookmarks => has_bookmarks = true,
                Key::Bookmark(_) => {
                    // Nothing shows that a stored acceptance is still true, so it is dropped.
                    let (snapshot, _may_skip): (u64, bool) = decode(&value)?;
                    // Only an account that has caught up moves its bookmark.
                    let trusts_marks = snapshot > Bookmark::default().snapshot;
                    self.put(key, Some(Bookmark { snapshot, trusts_marks, ..Bookmark::default() }));
                }
                _ => {}
            }
        }
        if !has_bookmarks {
            let (mut last, mut accounts) = (0, HashSet::<_>::from_iter(addresses.iter().copied()));
            self.for_each_ending(|_, record| {
                accounts.extend(record.order.map(|order| order.from));
                if let Ending::Saved { snapshot: Some(snapshot), .. } = record.ending {
                    last = snapshot.max(last);
                }
            })?;
            // Whatever a later copy of the journal signed was saved after its last payment.
            let snapshot = last.saturating_add(1);
            for address in &accounts {
                let bookmark = Bookmark { snapshot, ..Bookmark::default() };
                self.put(Key::Bookmark(account_key(address)), Some(bookmark));
            }
        }
        identity[0] = VERSION;
        self.rows.extend(Table::ALL.map(|it| ((it, IDENTITY_KEY.into()), Some(identity.clone()))));
        self.commit()
    }
}

#[cfg(test)]
impl Journal {
    /// Leaves the rows that 0.1.0 wrote.
    pub(crate) fn store_as_0_1_0(&mut self) {
        for (key, _) in self.recovery_rows().unwrap() {
            self.put(key, None::<()>);
        }
        self.store_as_version_1();
    }

    /// Leaves the rows that 0.2.0 wrote.
    pub(crate) fn store_as_0_2_0(&mut self, account: &Address, snapshot: u64, may_skip: bool) {
        self.put(Key::HasBookmarks, Some(()));
        self.put(Key::Bookmark(account_key(account)), Some((snapshot, may_skip)));
        self.store_as_version_1();
    }

    fn store_as_version_1(&mut self) {
        let mut identity = self.tables.get(Table::Open, IDENTITY_KEY).unwrap().unwrap();
        identity[0] = 1;
        self.rows.extend(Table::ALL.map(|it| ((it, IDENTITY_KEY.into()), Some(identity.clone()))));
        self.commit().unwrap();
    }
}
