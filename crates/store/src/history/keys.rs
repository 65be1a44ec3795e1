//! What the index of history is asked for, and what it holds.

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::{
    Address, Asset, EntryId, EventKind, PublicKey, TransferId, TransferView, encode,
};

use super::block::{Place, SLICE_TRANSFERS};
use super::kept::KeptRound;
use crate::Party;
use crate::frame::checksum;

/// With 2^40 keys, one look-up in 256 reads a slice in vain.
pub const HASH_BITS: u32 = 48;
/// Two parties that shared a hash would get a wrong balance, so theirs are longer, and lie above the others.
pub const BALANCE_BITS: u32 = 60;

#[derive(Debug, Clone, Copy)]
pub enum Key {
    Transfer(TransferId),
    Spent(EntryId),
    /// Exactly this account or sub-account.
    Address(Address),
    /// Any sub-account of this account.
    SubAccounts(Address),
    /// A link of this book.
    Book(Address),
    Owner(PublicKey),
    /// These two hold [amounts](super::balances): the number of a snapshot, and a balance there.
    Balances,
    Balance(Party, Asset),
}

impl Key {
    /// Seeded by a secret, so that nobody can grind keys that collide.
    #[inline(always)]
    pub fn hash(&self, secret: u64) -> u64 {
        let of_keys = |kind, Address { owner, account, .. }: &Address| {
            checksum(secret, kind, [owner.0, account.unwrap_or_default().0].as_flattened())
        };
        let whole = match self {
            Self::Transfer(id) => checksum(secret, 0, &id.0),
            Self::Spent(id) => checksum(secret, 1, &id.0),
            Self::Owner(owner) => checksum(secret, 2, &owner.0),
            // For an account, this must stay the hash that earlier releases' indexes have.
            Self::Address(address) => of_keys(3 | u64::from(address.number) << u8::BITS, address),
            Self::SubAccounts(account) => of_keys(4, account),
            Self::Book(book) => of_keys(5, book),
            Self::Balances => return 1 << HASH_BITS,
            Self::Balance(party, asset) => return balance_hash(secret, *party, *asset),
        };
        whole >> (u64::BITS - HASH_BITS)
    }
}

fn balance_hash(secret: u64, party: Party, asset: Asset) -> u64 {
    1 << BALANCE_BITS | checksum(secret, 6, &encode(&(party, asset))) >> (u64::BITS - BALANCE_BITS)
}

/// Says that a key with this hash is in that slice.
#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub struct Posting {
    pub hash: u64,
    pub place: Place,
}

impl Posting {
    /// Sorts as postings do, and with no branch.
    pub fn rank(&self) -> u128 {
        u128::from(self.hash) << 64 | u128::from(self.place.0)
    }
}

/// Adds the postings of `round`, whose transfers have these `ids`, in the order of their places.
pub fn post(secret: u64, round: &KeptRound, ids: &[TransferId], postings: &mut Vec<Posting>) {
    // A few owners and addresses are in nearly every transfer.
    let mut recent = [Posting::default(); 256];
    let mut add_party = |postings: &mut Vec<Posting>, place, address: Address| {
        let mut add = |hash| {
            let posting = Posting { hash, place };
            let is_repeat =
                std::mem::replace(&mut recent[usize::from(hash as u8)], posting) == posting;
            // A branch here would often be guessed wrong.
            postings.push(posting);
            postings.truncate(postings.len() - usize::from(is_repeat));
        };
        add(Key::Address(address).hash(secret));
        add(Key::Owner(address.owner).hash(secret));
        if address.is_sub_account() {
            add(Key::SubAccounts(address).hash(secret));
        }
    };
    let place = |index| Place::new(round.header.number, index / SLICE_TRANSFERS);
    for event in round.events {
        if let EventKind::Absorbed { entries, .. } = &event.kind {
            entries.iter().for_each(|entry| add_party(postings, place(0), entry.address));
        }
    }
    let mut last_book = None;
    for (index, (transfer, id)) in round.transfers.iter().zip(ids).enumerate() {
        let place = place(index);
        postings.push(Posting { hash: Key::Transfer(*id).hash(secret), place });
        let Some(TransferView { body, .. }) = TransferView::parse(&transfer.bytes) else {
            continue;
        };
        let spent = body.inputs.iter().map(|input| Key::Spent(*input).hash(secret));
        postings.extend(spent.map(|hash| Posting { hash, place }));
        for debit in transfer.debits() {
            add_party(postings, place, debit.address);
            debit.offer.iter().for_each(|offer| add_party(postings, place, offer.1.taker));
        }
        for output in body.outputs.iter() {
            add_party(postings, place, output.address);
            output.offer().iter().for_each(|offer| add_party(postings, place, offer.taker));
        }
        // A book's links come in runs.
        let book = body.link().map(|it| Posting { hash: Key::Book(it.book).hash(secret), place });
        postings.extend(book.filter(|book| last_book.replace(*book) != Some(*book)));
    }
}
