//! What a wallet writes into the head, which makes history the record of its ids.
//!
//! A memo is the reference of an output that returns to the account. It counts only in a transfer
//! that spends from that account, so only a holder of its keys can make one.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::{Address, EntryId, Output, TransferId, decode, encode, hash_of};
use headwater_mutants::mutant;

use crate::{Ending, Order, Record, Unpaid};

/// Not UTF-8, so no caller's reference passes for a memo.
const MAGIC: &[u8] = b"\xffw";

/// What a service lends to an empty account.
pub(crate) const LOAN: u64 = 1;

/// Keeps apart the transfers of two wallets that list the same entries.
type Nonce = [u8; 7];

/// Stands for a payment id, which is too long for a reference.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct IdHash(pub [u8; 16]);

impl IdHash {
    pub fn of(id: &str) -> Self {
        Self(short_hash("wallet id", &id.as_bytes()))
    }
}

/// Histories store these by position, so new ones go last.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Memo {
    /// This transfer's first output is the payment. Only releases before 0.6.0 wrote it.
    Paid(IdHash),
    /// The payment spends this entry alone into that output. So its receipt shows no change.
    Earmarked {
        id: IdHash,
        output: [u8; 10],
    },
    Cancelled(IdHash),
    TooLittle(IdHash),
    /// A wallet takes the account over. A command will soon be gone again, and a service will not.
    Sweep {
        wallet: [u8; 8],
        is_service: bool,
    },
    Stopped(IdHash),
    /// On what leaves for the account's new address, at a change of key.
    Moved,
    /// On a unit that a service sends to an empty account of its own, and on its way back.
    Lent,
    Repaid,
}

impl Memo {
    pub(crate) fn earmark(id: IdHash, output: &Output) -> Self {
        Self::Earmarked { id, output: output_hash(output) }
    }

    pub(crate) fn unpaid(id: IdHash, why: Unpaid) -> Self {
        match why {
            Unpaid::Cancelled => Self::Cancelled(id),
            Unpaid::TooLittle => Self::TooLittle(id),
            Unpaid::Stopped => Self::Stopped(id),
        }
    }

    pub fn reference(self, nonce: Nonce) -> Vec<u8> {
        [MAGIC, &encode(&(self, nonce))].concat()
    }

    /// The memo on an output of a transfer that spends from `account`.
    pub fn on(output: &Output, account: Address) -> Option<Self> {
        Self::in_reference(&output.reference).filter(|_| returns_to(account, output))
    }

    /// Whether this is a loan within a wallet or its return, and so no new money.
    pub fn is_loan(amount: u64, reference: &[u8]) -> bool {
        amount == LOAN && matches!(Self::in_reference(reference), Some(Self::Lent | Self::Repaid))
    }

    pub fn in_reference(reference: &[u8]) -> Option<Self> {
        decode::<(Self, Nonce)>(reference.strip_prefix(MAGIC)?).ok().map(|(memo, _)| memo)
    }
}

pub(crate) fn returns_to(account: Address, output: &Output) -> bool {
    output.address == account && !output.to_main_ledger
}

/// A saved transfer that took entries from an account.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Spend<'a> {
    pub from: Address,
    pub transfer: TransferId,
    pub snapshot: u64,
    pub inputs: &'a [EntryId],
    pub outputs: &'a [Output],
}

impl Spend<'_> {
    /// That of its last output.
    pub fn memo(&self) -> Option<Memo> {
        Memo::on(self.outputs.last()?, self.from)
    }

    /// The payee, if this has one output, with that memo.
    pub fn sends(&self, memo: Memo) -> Option<Address> {
        let [only] = self.outputs else { return None };
        (Memo::in_reference(&only.reference) == Some(memo)).then_some(only.address)
    }
}

/// One account's unspent earmarked entries.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Earmarks(BTreeMap<EntryId, (IdHash, [u8; 10])>);

impl Earmarks {
    pub fn insert(&mut self, entry: EntryId, id: IdHash, output: &Output) {
        self.0.insert(entry, (id, output_hash(output)));
    }

    pub fn extend(&mut self, others: Self) {
        self.0.extend(others.0);
    }

    /// The ids that `spend` ended. It needs to have read the spends that made its inputs.
    pub fn read(&mut self, spend: Spend) -> Vec<(IdHash, Record)> {
        let Spend { from, transfer, snapshot, inputs, outputs } = spend;
        let record = |ending| Record::new(ending, Some(snapshot));
        let paid = || Record {
            order: outputs.first().map(|output| Order { from, output: output.clone() }),
            ..record(Ending::Saved(transfer))
        };
        let spent: Vec<_> = inputs.iter().filter_map(|input| self.0.remove(input)).collect();
        if let ([(id, earmarked)], [only]) = (&spent[..], outputs)
            && *earmarked == output_hash(only)
        {
            return vec![(*id, paid())];
        }
        let mut ended = Vec::new();
        for (index, output) in outputs.iter().enumerate() {
            ended.extend(match Memo::on(output, from) {
                Some(Memo::Paid(id)) => Some((id, paid())),
                Some(Memo::Cancelled(id)) => Some((id, record(Ending::Unpaid(Unpaid::Cancelled)))),
                Some(Memo::TooLittle(id)) => Some((id, record(Ending::Unpaid(Unpaid::TooLittle)))),
                Some(Memo::Stopped(id)) => Some((id, record(Ending::Unpaid(Unpaid::Stopped)))),
                Some(Memo::Earmarked { .. }) if mutant("wallet-ignores-earmarks") => None,
                Some(Memo::Earmarked { id, output }) => {
                    self.0.insert(EntryId::of_output(transfer, index), (id, output));
                    None
                }
                Some(Memo::Sweep { .. } | Memo::Moved | Memo::Lent | Memo::Repaid) | None => None,
            });
        }
        ended
    }
}

fn output_hash(output: &Output) -> [u8; 10] {
    short_hash("wallet output", output)
}

pub fn short_hash<const BYTES: usize>(domain: &str, value: &impl BorshSerialize) -> [u8; BYTES] {
    let hash = hash_of(domain, value);
    std::array::from_fn(|at| hash.0[at])
}
