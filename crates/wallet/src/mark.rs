//! What the wallet writes into the head, so that a journal can be rebuilt from history.
//!
//! A mark is the reference of a transfer's last output, which returns to the account. It counts only
//! in a transfer that spends from that account, so only a holder of its keys can make one.

use std::collections::HashMap;

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_client::api::{Payment, PaymentKind};
use headwater_format::{EntryId, Output, TransferId, decode, encode, hash_of};

use crate::payment::{EndedRecord, Ending, Order, PaymentId};

/// Not UTF-8, so no caller's reference passes for a mark.
const MAGIC: &[u8] = b"\xffw";
/// Keeps apart the transfers of two wallets that share a key.
const NONCE_BYTES: usize = 7;

/// Stands for a payment id, which is too long for a reference.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct IdHash([u8; 16]);

impl IdHash {
    pub fn of(id: &PaymentId) -> Self {
        Self(short_hash("wallet id", &id.as_bytes()))
    }
}

/// Histories store these by position, so new ones go last.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Mark {
    /// This transfer's first output is the payment.
    Paid(IdHash),
    /// A payment with no change has no room for a mark. It spends this entry into that output.
    Earmarked {
        id: IdHash,
        output: [u8; 10],
    },
    Cancelled(IdHash),
    TooLittle(IdHash),
}

impl Mark {
    pub fn earmark(id: &PaymentId, output: &Output) -> Self {
        Self::Earmarked { id: IdHash::of(id), output: output_hash(output) }
    }

    pub fn reference(self) -> Vec<u8> {
        [MAGIC, &encode(&(self, rand::random::<[u8; NONCE_BYTES]>()))].concat()
    }

    pub fn read(reference: &[u8]) -> Option<Self> {
        let (mark, _): (_, [u8; NONCE_BYTES]) = decode(reference.strip_prefix(MAGIC)?).ok()?;
        Some(mark)
    }
}

/// A transfer that spent from the account.
pub struct Spend {
    pub transfer: TransferId,
    pub snapshot: u64,
    /// What its mark says.
    pub ending: Option<(IdHash, EndedRecord)>,
    /// It pays out of the account, and no mark has been read yet. So 0.1.0 may have made it.
    pub predates_marks: bool,
    /// It pays out with no change. If its earmark is pruned, nothing shows its id.
    pub lacks_change: bool,
}

impl Spend {
    pub fn paid_id(&self) -> Option<IdHash> {
        self.ending.as_ref().filter(|(_, record)| record.is_paid()).map(|(id, _)| *id)
    }
}

/// Turns one account's feed, read in order, back into the endings of its payments.
#[derive(Default)]
pub struct MarkReader {
    /// Those that are unspent so far.
    earmarks: HashMap<EntryId, (IdHash, [u8; 10])>,
    has_read_mark: bool,
}

impl MarkReader {
    pub fn read(&mut self, item: Payment) -> Option<Spend> {
        let PaymentKind::Spent { outputs, .. } = &item.kind else { return None };
        let pays_out = outputs.iter().any(|it| it.address != item.address || it.to_main_ledger);
        let lacks_change = pays_out && outputs.len() == 1;
        let (transfer, snapshot, ending) = (item.id, item.snapshot, self.ending(item));
        let predates_marks = pays_out && !self.has_read_mark;
        Some(Spend { transfer, snapshot, ending, predates_marks, lacks_change })
    }

    fn ending(&mut self, item: Payment) -> Option<(IdHash, EndedRecord)> {
        let Payment { id: transfer, address: from, snapshot, kind, .. } = item;
        let PaymentKind::Spent { inputs, outputs } = kind else { return None };
        let (first, last) = (outputs.first()?, outputs.last()?);
        let paid = EndedRecord {
            order: Some(Order { from, output: first.clone() }),
            ending: Ending::Saved { transfer, snapshot: Some(snapshot) },
        };
        let unpaid = |ending| EndedRecord { order: None, ending };
        let spent: Vec<_> = inputs.iter().filter_map(|it| self.earmarks.remove(it)).collect();
        if let ([(id, output)], [only]) = (&spent[..], &outputs[..])
            && *output == output_hash(only)
        {
            return Some((*id, paid));
        }
        let mark = Mark::read(&last.reference).filter(|_| last.address == from)?;
        self.has_read_mark = true;
        match mark {
            Mark::Paid(id) => Some((id, paid)),
            Mark::Cancelled(id) => Some((id, unpaid(Ending::Cancelled))),
            Mark::TooLittle(id) => Some((id, unpaid(Ending::TooLittle))),
            Mark::Earmarked { id, output } => {
                self.earmarks.insert(EntryId::of_output(transfer, 0), (id, output));
                None
            }
        }
    }
}

fn output_hash(output: &Output) -> [u8; 10] {
    short_hash("wallet output", output)
}

pub fn short_hash<const BYTES: usize>(domain: &str, value: &impl BorshSerialize) -> [u8; BYTES] {
    let hash = hash_of(domain, value);
    std::array::from_fn(|at| hash.0[at])
}
