//! The accounts' records, which stay for good.

mod tree;

use std::collections::BTreeSet;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::quality::RandomState;
use headwater_format::{
    Account, AccountProof, Address, BodyView, EntryId, Hash, HeadId, Header, HeaderVersion,
    PublicKey, RecordLeaf, TransferId, TransferView, decode, encode,
};
use headwater_mutants::mutant;
use rpds::HashTrieMapSync;

use self::tree::{Leaves, Tree};
use crate::Steps;
use crate::image::{Pieces, damaged};

/// In every piece of an image but the last. So many fit in the size of the other pieces.
const PIECE_RECORDS: u32 = 256;

/// The records after some round, each with its leaf's number.
/// A copy costs nothing, and later rounds leave it as it is.
#[derive(Clone, Default)]
pub struct Records(HashTrieMapSync<Address, (Account, u32), RandomState>);

impl Records {
    pub fn get(&self, address: &Address) -> Option<Account> {
        // Most heads' traffic would otherwise hash an address for nothing.
        if self.0.is_empty() { None } else { self.0.get(&address.account()).map(|it| it.0) }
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
    pub fn is_next(&self, head: HeadId, body: &BodyView) -> bool {
        let Some(account) = body.chained_account() else { return false };
        let Account { rekeys, last, .. } = self.or_initial(&account);
        match body.link() {
            Some(_) => body.follows(head, last),
            None => body.inputs == [EntryId::of_key(head, &account, rekeys)],
        }
    }
}

#[derive(Default)]
pub struct Accounts {
    records: Records,
    tree: Tree,
    /// Those from which a key can spend that is not in their address.
    rekeyed: BTreeSet<Address>,
}

/// The records of a frozen image.
#[derive(Clone)]
pub struct FrozenRecords {
    records: Records,
    leaves: Leaves,
    listed: u32,
}

impl FrozenRecords {
    pub fn count(&self) -> RecordCount {
        RecordCount(self.records.0.size() as u32)
    }

    pub fn next_piece(&mut self) -> Option<Vec<u8>> {
        let end = self.count().0.min(self.listed + PIECE_RECORDS);
        let leaves =
            (std::mem::replace(&mut self.listed, end)..end).map(|at| &self.leaves[at as usize]);
        let piece: Vec<_> = leaves.map(|it| (it, self.records.0[&it.account].0)).collect();
        (!piece.is_empty()).then(|| encode(&piece))
    }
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
    pub fn records(&self) -> &Records {
        &self.records
    }

    pub fn count(&self) -> u64 {
        self.tree.len().into()
    }

    /// An account of `owner` from which a key can spend that is not in its address.
    pub fn rekeyed_account(&self, owner: &PublicKey) -> Option<Address> {
        let first = self.rekeyed.range(Address::owner_only(*owner)..).next();
        first.copied().filter(|it| it.owner == *owner)
    }

    fn note_key(&mut self, account: Address, key: Option<PublicKey>) {
        match key.is_some() && key != account.account {
            true => self.rekeyed.insert(account),
            false => self.rekeyed.remove(&account),
        };
    }

    /// For a transfer that has passed every check, in a round with the digest `inputs`.
    pub fn apply(&mut self, id: TransferId, transfer: &TransferView, inputs: Hash) {
        for account in transfer.body.accounts() {
            let found = self.records.0.get(&account).copied();
            let (before, leaf) = found.unwrap_or_else(|| {
                let leaf = RecordLeaf::new(account, inputs, transfer.witnesses);
                (Account::initial(&account), self.tree.insert(leaf))
            });
            let after = (transfer.body.record_after(id, &account, before), leaf);
            if after.0.key != before.key {
                self.note_key(account, after.0.key);
            }
            if found != Some(after) {
                self.records.0.insert_mut(account, after);
                self.tree.mark_changed(leaf);
            }
        }
    }

    pub fn write_root(&mut self, header: &mut Header, steps: &Steps) {
        if let HeaderVersion::V3 { accounts, .. } = &mut header.version {
            *accounts = self.tree.root(&|account| {
                steps.take_one();
                self.records.0[account].0
            });
        }
    }

    /// `header` is that of the last round.
    pub fn proof(&self, address: &Address, header: &Header) -> AccountProof {
        let (end, forks) = self.tree.follow(address);
        let leaf = end.map(|it| it.open(&self.records.0[&it.account].0, address));
        AccountProof {
            record: self.records.get(address),
            leaf,
            forks,
            salt: header.accounts_salt(),
        }
    }

    pub fn freeze(&self) -> FrozenRecords {
        FrozenRecords { records: self.records.clone(), leaves: self.tree.leaves.clone(), listed: 0 }
    }

    pub fn load(&mut self, count: RecordCount, pieces: &mut Pieces) -> io::Result<()> {
        for _ in 0..count.pieces() {
            let piece = pieces.next().ok_or_else(|| damaged("it is cut short"))??;
            let listed: Vec<(RecordLeaf, Account)> =
                decode(&piece).map_err(|_| damaged("a record is malformed"))?;
            for (leaf, record) in listed {
                if leaf.account.is_sub_account() || self.records.get(&leaf.account).is_some() {
                    return Err(damaged("an account has two records"));
                }
                self.note_key(leaf.account, record.key);
                self.records.0.insert_mut(leaf.account, (record, self.tree.insert(leaf)));
            }
        }
        Ok(())
    }
}
