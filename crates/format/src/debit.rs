//! What an applied transfer took, which its own bytes do not say.

use std::{io, ops::Deref};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Entry, EntryId, HeadEntry, Offer};

/// No debit has this amount. In its place, it says that an offer comes first.
const OFFER_FOLLOWS: u64 = 0;

/// All that a transfer took of one asset from one address, or the one offer that it spent.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Debit {
    pub entry: Entry,
    pub offer: Option<Box<(EntryId, Offer)>>,
}

impl Debit {
    /// Adds the next input of the transfer at `position` to a round's debits.
    #[inline]
    pub fn note(
        debits: &mut Vec<(u32, Self)>,
        position: u32,
        input: &EntryId,
        spent: impl Into<HeadEntry>,
    ) {
        let HeadEntry { entry, offer } = spent.into();
        let mut own = debits.iter_mut().rev().take_while(|(at, _)| *at == position);
        let is_alike = |it: &Self| {
            (it.address, it.asset) == (entry.address, entry.asset) && it.offer.is_none()
        };
        match own.find(|(_, it)| offer.is_none() && is_alike(it)) {
            Some((_, it)) => it.entry.amount = it.amount.saturating_add(entry.amount),
            None => {
                let offer = offer.map(|offer| Box::new((*input, *offer)));
                debits.push((position, Self { entry, offer }));
            }
        }
    }
}

impl From<Entry> for Debit {
    fn from(entry: Entry) -> Self {
        Self { entry, offer: None }
    }
}

impl Deref for Debit {
    type Target = Entry;

    fn deref(&self) -> &Entry {
        &self.entry
    }
}

impl BorshSerialize for Debit {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.offer.iter().try_for_each(|offer| (OFFER_FOLLOWS, offer).serialize(writer))?;
        self.entry.serialize(writer)
    }
}

impl BorshDeserialize for Debit {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        match u64::deserialize_reader(reader)? {
            OFFER_FOLLOWS => {
                let (offer, entry) = <_>::deserialize_reader(reader)?;
                Ok(Self { entry, offer: Some(Box::new(offer)) })
            }
            amount => Entry::read_after(amount, reader).map(Self::from),
        }
    }
}
