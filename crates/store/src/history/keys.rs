//! What the index of history is asked for, and what it holds.

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::{Address, AppliedRound, EntryId, EventKind, PublicKey, TransferId};

use super::block::{Place, SLICE_TRANSFERS};
use crate::frame::checksum;

/// With 2^40 keys, one look-up in 256 reads a slice in vain.
const HASH_BITS: u32 = 48;

#[derive(Debug, Clone, Copy)]
pub enum Key {
    Transfer(TransferId),
    Spent(EntryId),
    Address(Address),
    Owner(PublicKey),
}

impl Key {
    /// Seeded by a secret, so that nobody can grind keys that collide.
    pub fn hash(&self, secret: u64) -> u64 {
        let whole = match self {
            Self::Transfer(id) => checksum(secret, 0, &id.0),
            Self::Spent(id) => checksum(secret, 1, &id.0),
            Self::Owner(owner) => checksum(secret, 2, &owner.0),
            Self::Address(Address { owner, account }) => {
                checksum(secret, 3, [owner.0, account.unwrap_or_default().0].as_flattened())
            }
        };
        whole >> (u64::BITS - HASH_BITS)
    }
}

/// Says that a key with this hash is in that slice.
#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub struct Posting {
    pub hash: u64,
    pub place: Place,
}

/// Adds the postings of `round`, whose transfers have these `ids`, in the order of their places.
pub fn post(secret: u64, round: &AppliedRound, ids: &[TransferId], postings: &mut Vec<Posting>) {
    // A few owners and addresses are in nearly every transfer.
    let mut recent = [Posting::default(); 256];
    let mut add = |slice: usize, key: Key| {
        let place = Place::new(round.header.number, slice);
        let posting = Posting { hash: key.hash(secret), place };
        if std::mem::replace(&mut recent[usize::from(posting.hash as u8)], posting) != posting {
            postings.push(posting);
        }
    };
    let keys = |address: Address| [Key::Address(address), Key::Owner(address.owner)];
    for event in &round.events {
        if let EventKind::Absorbed { entries, .. } = &event.kind {
            entries.iter().flat_map(|entry| keys(entry.address)).for_each(|key| add(0, key));
        }
    }
    for (index, (applied, id)) in round.transfers.iter().zip(ids).enumerate() {
        let (slice, body) = (index / SLICE_TRANSFERS, &applied.transfer.body);
        add(slice, Key::Transfer(*id));
        body.inputs.iter().for_each(|input| add(slice, Key::Spent(*input)));
        let payers = applied.debits.iter().map(|debit| debit.address);
        let payees = body.outputs.iter().map(|output| output.address);
        payers.chain(payees).flat_map(keys).for_each(|key| add(slice, key));
    }
}
