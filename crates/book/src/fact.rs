//! What every journal of a wallet must know, and so is kept in the book.
//!
//! A fact has the form of a [`Note::Nonce`], as release 0.8.0 takes a new kind of note for ids that it
//! cannot read. See `journal/decisions/what-a-move-may-believe.md`.

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::Address;

use crate::{Note, short_hash};

/// A nonce that starts with one of these is a fact. Only release 0.9.0 wrote the first kind, for each
/// reader of a feed, and nothing goes by it.
const READER: [u8; 3] = *b"rdr";
const FORMER: [u8; 3] = *b"fmr";

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Fact {
    kind: [u8; 3],
    subject: [u8; 5],
}

impl Fact {
    /// The address was given up before this head.
    pub fn former(address: Address) -> Self {
        Self { kind: FORMER, subject: short_hash("wallet former", &address) }
    }

    pub fn in_note(note: Note) -> Option<Self> {
        let Note::Nonce(nonce) = note else { return None };
        let [a, b, c, subject @ ..] = nonce.to_le_bytes();
        Some(Self { kind: [a, b, c], subject }).filter(|it| [READER, FORMER].contains(&it.kind))
    }

    pub(crate) fn is_reader(self) -> bool {
        self.kind == READER
    }

    pub fn note(self) -> Note {
        let Self { kind: [a, b, c], subject: [d, e, f, g, h] } = self;
        Note::Nonce(u64::from_le_bytes([a, b, c, d, e, f, g, h]))
    }
}
