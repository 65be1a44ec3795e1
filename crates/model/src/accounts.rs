//! The rules of keys and books, as docs/format.md states them.

use headwater_format::{
    Account, Address, EntryId, Hash, Operation, RecordLeaf, Transfer, fork_hash, goes_right,
};

use crate::Model;

impl Model {
    pub fn record(&self, address: Address) -> Account {
        let first = Account::initial(&address);
        self.records.get(&address.account()).map_or(first, |(record, _)| *record)
    }

    /// The entry of no value that it must spend first, and the accounts that it changes.
    pub(crate) fn named_by(&self, transfer: &Transfer) -> Option<(EntryId, Vec<Address>)> {
        match transfer.body.operation.as_deref()? {
            Operation::Rekey(it) => {
                let rekeys = self.record(it.account).rekeys;
                Some((EntryId::of_key(self.head, &it.account, rekeys), vec![it.account]))
            }
            Operation::Link(it) => {
                let mut accounts = vec![it.book, it.from.account()];
                accounts.dedup();
                Some((EntryId::of_tip(self.head, &it.book, self.record(it.book).last), accounts))
            }
            _ => None,
        }
    }

    pub(crate) fn change_records(&mut self, lane: usize, transfer: &Transfer) {
        for account in self.named_by(transfer).unwrap_or_default().1 {
            if !self.records.contains_key(&account) {
                self.leaves.push(RecordLeaf::new(account, self.inputs, &transfer.witnesses));
            }
            let (record, _) =
                self.records.entry(account).or_insert((Account::initial(&account), lane));
            if let Some(rekey) = transfer.body.rekey() {
                (record.key, record.rekeys) = (rekey.key, record.rekeys + 1);
                record.book = rekey.book.or(record.book);
            }
            if let Some(link) = transfer.body.link() {
                record.book = Some(link.book);
                if account == link.book {
                    record.last = transfer.id();
                }
            }
        }
    }

    /// None before version 3.
    pub fn accounts_root(&self) -> Option<Hash> {
        (self.version == 3).then(|| self.root(&self.leaves, 0))
    }

    fn root(&self, leaves: &[RecordLeaf], depth: usize) -> Hash {
        if leaves.len() < 2 {
            return leaves.first().map(|it| it.hash(&self.record(it.account))).unwrap_or_default();
        }
        let salt = leaves[0].fork_salt(depth);
        let (right, left): (Vec<_>, _) =
            leaves.iter().partition(|it| goes_right(&salt, &it.account));
        fork_hash(&salt, [left, right].map(|side| self.root(&side, depth + 1)))
    }
}
