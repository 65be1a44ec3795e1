//! The accounts' records, which stay for good.

mod tree;

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::{
    Account, AccountProof, Address, Body, EntryId, HeadId, Header, HeaderVersion, Neighbour,
    TransferId, account_path, decode, encode,
};
use headwater_mutants::mutant;
use rpds::HashTrieMapSync;

use self::tree::Tree;
use crate::image::{Pieces, damaged};
use crate::slab::Slab;

/// In every piece of an image but the last. So many fit in the size of the other pieces.
const PIECE_RECORDS: u32 = 512;

/// The records after some round. A copy costs nothing, and later rounds leave it as it is.
#[derive(Clone, Default)]
pub struct Records(HashTrieMapSync<Address, Account>);

impl Records {
    pub fn get(&self, address: &Address) -> Option<Account> {
        // Most heads' traffic would otherwise hash an address for nothing.
        if self.0.is_empty() { None } else { self.0.get(&address.account()).copied() }
    }

    pub fn or_initial(&self, address: &Address) -> Account {
        let first = Account::initial(address);
        match self.get(address) {
            Some(record) if mutant("first-key-still-spends") => {
                Account { key: first.key, ..record }
            }
            Some(record) if mutant("first-tip-still-spends") => {
                Account { last: first.last, ..record }
            }
            Some(record) if mutant("ignore-bindings") => Account { book: None, ..record },
            record => record.unwrap_or(first),
        }
    }

    pub fn payable(&self, to: Address) -> Address {
        if mutant("withdraw-to-replaced-keys") { to } else { self.or_initial(&to).payable(to) }
    }

    /// Whether its first input is the present tip of its book, or key entry of its account.
    pub fn is_next(&self, head: HeadId, body: &Body) -> bool {
        let Some(account) = body.chained_account() else { return false };
        let Account { rekeys, last, .. } = self.or_initial(&account);
        match body.link() {
            Some(_) => body.follows(head, last),
            None => body.inputs == [EntryId::of_key(head, &account, rekeys)],
        }
    }
}

pub struct Accounts {
    head: HeadId,
    records: Records,
    oldest_first: Slab<Address>,
    /// As of the end of the last round.
    tree: Tree,
    changed: Vec<Address>,
    /// The records of the frozen image, and how many of them have been listed.
    frozen: Option<(Records, u32)>,
}

/// How many records an image has.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub struct RecordCount(u32);

impl RecordCount {
    pub fn pieces(self) -> usize {
        self.0.div_ceil(PIECE_RECORDS) as usize
    }
}

impl Accounts {
    pub fn new(head: HeadId) -> Self {
        let (records, oldest_first, tree, changed, frozen) = Default::default();
        Self { head, records, oldest_first, tree, changed, frozen }
    }

    pub fn records(&self) -> &Records {
        &self.records
    }

    pub fn count(&self) -> u64 {
        self.oldest_first.len().into()
    }

    /// For a transfer that has passed every check.
    pub fn apply(&mut self, id: TransferId, body: &Body) {
        for account in body.accounts() {
            let before = self.records.get(&account);
            let after =
                body.record_after(id, &account, before.unwrap_or(Account::initial(&account)));
            if before != Some(after) {
                self.set(account, after);
            }
        }
    }

    fn set(&mut self, account: Address, record: Account) {
        self.records.0.insert_mut(account, record);
        if self.records.0.size() as u64 > self.count() {
            self.oldest_first.push(account);
        }
        self.changed.push(account);
    }

    /// Hashes each changed record, and each node above one, once.
    pub fn close_round(&mut self, header: &mut Header) {
        let mut changed = std::mem::take(&mut self.changed);
        changed.sort_unstable();
        changed.dedup();
        let leaf = |account: &Address| Neighbour {
            path: account_path(self.head, account),
            record: self.records.0[account].digest(),
        };
        self.tree.update(changed.iter().map(leaf).collect());
        if let HeaderVersion::V3 { accounts, .. } = &mut header.version {
            *accounts = self.tree.root();
        }
    }

    /// `header` is that of the last round.
    pub fn proof(&self, address: &Address, header: &Header) -> AccountProof {
        let (end, siblings) = self.tree.follow(&account_path(self.head, address));
        let record = self.records.get(address);
        let neighbour = end.filter(|_| record.is_none());
        AccountProof { record, neighbour, siblings, salt: header.accounts_salt() }
    }

    pub fn freeze(&mut self) -> RecordCount {
        self.frozen = Some((self.records.clone(), 0));
        RecordCount(self.oldest_first.len())
    }

    pub fn thaw(&mut self) {
        self.frozen = None;
    }

    pub fn next_piece(&mut self) -> Option<Vec<u8>> {
        let (records, listed) = self.frozen.as_mut()?;
        let end = (records.0.size() as u32).min(*listed + PIECE_RECORDS);
        let accounts = (std::mem::replace(listed, end)..end).map(|at| self.oldest_first[at]);
        let piece: Vec<_> = accounts.map(|it| (it, records.0[&it])).collect();
        (!piece.is_empty()).then(|| encode(&piece))
    }

    pub fn load(&mut self, count: RecordCount, pieces: &mut Pieces) -> io::Result<()> {
        for _ in 0..count.pieces() {
            let piece = pieces.next().ok_or_else(|| damaged("it is cut short"))??;
            let listed: Vec<_> = decode(&piece).map_err(|_| damaged("a record is malformed"))?;
            listed.into_iter().for_each(|(account, record): (Address, _)| {
                self.set(account.account(), record);
            });
        }
        Ok(())
    }
}
