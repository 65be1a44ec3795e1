//! What a link says of ids. The head does not read it.

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::{Address, Hash, TransferId, decode, encode, hash_of};
use headwater_mutants::mutant;

use crate::{IdHash, Scope, Unpaid};

/// A link with an empty note has none of these. New kinds go last.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Note {
    /// The link's first output is the payment.
    Paid(IdHash),
    Unpaid(IdHash, Unpaid),
    /// Adopts an address's memos. `heir` is the account whose former address it is. The `digest` is
    /// None if the writer did not read them all from history, or the address was swept away.
    Memos {
        of: Scope,
        heir: Option<Address>,
        digest: Option<Digest>,
        vouches: Vouches,
    },
    /// Adopts another book up to the link `last`, or to its end if the writer could not read that.
    Book {
        of: Scope,
        last: Option<TransferId>,
    },
    /// Ends nothing. No other link is the same, so once it is saved, its writer has missed none.
    Nonce(u64),
    /// The link makes a list of withdrawals. Their ids follow: see [`Note::listing`].
    List,
}

/// Memos can show that their ids were shared with other addresses. This says which of those an
/// adopter knew, so that the book has them too.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Vouches {
    /// It was a service, which lists them all. A command knows only one.
    pub accounts: bool,
    /// It lacked none of the address's history, so it saw each sweep that came in.
    pub formers: bool,
}

impl Vouches {
    pub const ALL: Self = Self { accounts: true, formers: true };

    pub(crate) fn with(self, other: Self) -> Self {
        Self { accounts: self.accounts || other.accounts, formers: self.formers || other.formers }
    }
}

/// Shows a later reader that it has been given every transfer that bears on an address's memos.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Digest {
    pub count: u64,
    pub hash: Hash,
}

impl Digest {
    pub fn add(&mut self, transfer: TransferId) {
        *self = Self { count: self.count + 1, hash: hash_of("memos", &(self.hash, transfer)) };
    }
}

impl Note {
    pub fn bytes(&self) -> Vec<u8> {
        encode(self)
    }

    /// None if it is empty, or of no kind that this release knows.
    pub fn read(bytes: &[u8]) -> Option<Self> {
        match Self::listed(bytes) {
            Some(_) => Some(Self::List),
            None => decode(bytes).ok().filter(|it| *it != Self::List),
        }
    }

    /// Whether it names an address that no account can have. It then counts as empty.
    pub(crate) fn names_no_account(&self) -> bool {
        let is_impossible = |it: &Address| it.is_sub_account() || it.has_small_order_key();
        match self {
            _ if mutant("wallet-follows-any-address") => false,
            Self::Memos { of, heir, .. } => heir.iter().chain([&of.account]).any(is_impossible),
            Self::Book { of, .. } => is_impossible(&of.account),
            _ => false,
        }
    }

    /// The note of a list whose outputs pay these ids.
    pub fn listing(keys: &[IdHash]) -> Vec<u8> {
        encode(&(Self::List, keys))
    }

    pub fn listed(mut bytes: &[u8]) -> Option<Vec<IdHash>> {
        (Self::deserialize(&mut bytes).ok()? == Self::List).then(|| decode(bytes).ok())?
    }
}
