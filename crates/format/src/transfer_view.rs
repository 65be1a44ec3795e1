//! A transfer as the rules read it: borrowed, either from its bytes or from a [`Transfer`].
//!
//! A member handles each transfer many times, so a view is made without allocating.

use std::borrow::Cow;

use crate::outline::{Outline, take_link, take_output};
use crate::{
    Address, Asset, Body, Claim, Domain, Entry, EntryId, Hash, HeadEntry, Offer, Offered,
    Operation, Output, PublicKey, Rekey, Transfer, TransferId, Witness, decode,
};

const PARSED: &str = "the outline has read these bytes";

#[derive(Debug, Clone, Copy)]
pub struct TransferView<'a> {
    pub body: BodyView<'a>,
    pub witnesses: &'a [Witness],
}

impl<'a> TransferView<'a> {
    /// Takes exactly the bytes that decode as a [`Transfer`].
    #[inline]
    pub fn parse(bytes: &'a [u8]) -> Option<Self> {
        Some(Outline::of(bytes)?.view(bytes))
    }

    /// The signatures that must all be valid, given this transfer's `id`.
    pub fn claims(&self, id: TransferId) -> impl Iterator<Item = Claim> + use<'a> {
        self.witnesses.iter().map(move |witness| Claim {
            domain: Domain::Transfer,
            hash: Hash(id.0),
            key: witness.key,
            signature: witness.signature,
        })
    }

    #[inline]
    pub fn is_witnessed_by(&self, key: &PublicKey) -> bool {
        self.witnesses.iter().any(|witness| witness.key == *key)
    }
}

/// Has the fields of a [`Body`].
#[derive(Debug, Clone, Copy)]
pub struct BodyView<'a> {
    pub version: u8,
    pub inputs: &'a [EntryId],
    pub outputs: Outputs<'a>,
    pub fee: u64,
    pub valid_from: Option<u64>,
    pub valid_until: Option<u64>,
    pub(crate) operation: Option<Borrowed<'a, Operation>>,
}

/// A rare or large part, which is decoded only when it is asked for.
#[derive(Debug)]
pub(crate) enum Borrowed<'a, T: ?Sized> {
    Decoded(&'a T),
    Encoded(&'a [u8]),
}

impl<T: ?Sized> Copy for Borrowed<'_, T> {}

impl<T: ?Sized> Clone for Borrowed<'_, T> {
    fn clone(&self) -> Self {
        *self
    }
}

impl<'a> BodyView<'a> {
    /// Whether it has no operation.
    #[inline]
    pub fn is_plain(&self) -> bool {
        self.operation.is_none()
    }

    #[inline]
    pub fn link(&self) -> Option<LinkView<'a>> {
        match self.operation? {
            Borrowed::Decoded(Operation::Link(link)) => {
                let takes = link.takes.as_deref().map(Borrowed::Decoded);
                Some(LinkView { book: link.book, from: link.from, note: &link.note, takes })
            }
            Borrowed::Decoded(_) => None,
            Borrowed::Encoded(mut bytes) => take_link(&mut bytes),
        }
    }

    #[inline]
    pub fn rekey(&self) -> Option<Rekey> {
        if self.is_plain() {
            return None;
        }
        match *self.rare_operation()? {
            Operation::Rekey(rekey) => Some(rekey),
            _ => None,
        }
    }

    /// The operation, unless it is a link.
    pub(crate) fn rare_operation(&self) -> Option<Cow<'a, Operation>> {
        Some(match self.operation.filter(|_| self.link().is_none())? {
            Borrowed::Decoded(operation) => Cow::Borrowed(operation),
            Borrowed::Encoded(bytes) => Cow::Owned(decode(bytes).expect(PARSED)),
        })
    }
}

/// Has the fields of a [`crate::Link`].
#[derive(Debug, Clone, Copy)]
pub struct LinkView<'a> {
    pub book: Address,
    pub from: Address,
    pub note: &'a [u8],
    pub(crate) takes: Option<Borrowed<'a, Offered>>,
}

impl LinkView<'_> {
    pub fn takes(&self) -> Option<Offered> {
        self.takes.map(Borrowed::get)
    }
}

impl<T: Copy + borsh::BorshDeserialize> Borrowed<'_, T> {
    #[inline]
    fn get(self) -> T {
        match self {
            Self::Decoded(value) => *value,
            Self::Encoded(bytes) => decode(bytes).expect(PARSED),
        }
    }
}

#[derive(Debug, Clone, Copy)]
pub struct Outputs<'a> {
    pub(crate) count: usize,
    pub(crate) list: Borrowed<'a, [Output]>,
}

impl<'a> Outputs<'a> {
    #[inline]
    pub fn len(&self) -> usize {
        self.count
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    #[inline]
    pub fn iter(&self) -> OutputsIter<'a> {
        OutputsIter(self.list)
    }
}

impl<'a> From<&'a [Output]> for Outputs<'a> {
    fn from(outputs: &'a [Output]) -> Self {
        Self { count: outputs.len(), list: Borrowed::Decoded(outputs) }
    }
}

#[derive(Debug, Clone)]
pub struct OutputsIter<'a>(Borrowed<'a, [Output]>);

impl<'a> Iterator for OutputsIter<'a> {
    type Item = OutputView<'a>;

    // Inlined, it copies only the fields that its caller reads.
    #[inline(always)]
    fn next(&mut self) -> Option<OutputView<'a>> {
        match &mut self.0 {
            Borrowed::Decoded(outputs) => outputs.split_off_first().map(Output::view),
            Borrowed::Encoded(bytes) => take_output(bytes),
        }
    }
}

/// Has the fields of an [`Output`].
#[derive(Debug, Clone, Copy)]
pub struct OutputView<'a> {
    pub amount: u64,
    pub address: Address,
    pub asset: Asset,
    pub reference: &'a [u8],
    pub to_main_ledger: bool,
    pub(crate) offer: Option<Borrowed<'a, Offer>>,
}

impl OutputView<'_> {
    #[inline]
    pub fn offer(&self) -> Option<Offer> {
        self.offer.map(Borrowed::get)
    }

    #[inline]
    pub fn entry(&self) -> Entry {
        Entry { amount: self.amount, address: self.address, asset: self.asset }
    }

    #[inline]
    pub fn head_entry(&self) -> HeadEntry {
        HeadEntry { entry: self.entry(), offer: self.offer().map(Box::new) }
    }
}

impl Output {
    #[inline]
    pub fn view(&self) -> OutputView<'_> {
        let &Self { amount, address, asset, ref reference, to_main_ledger, ref offer } = self;
        let offer = offer.as_deref().map(Borrowed::Decoded);
        OutputView { amount, address, asset, reference, to_main_ledger, offer }
    }
}

impl Body {
    pub fn view(&self) -> BodyView<'_> {
        let &Self { version, ref inputs, fee, valid_from, valid_until, .. } = self;
        let outputs = self.outputs[..].into();
        let operation = self.operation.as_deref().map(Borrowed::Decoded);
        BodyView { version, inputs, outputs, fee, valid_from, valid_until, operation }
    }
}

impl Transfer {
    pub fn view(&self) -> TransferView<'_> {
        TransferView { body: self.body.view(), witnesses: &self.witnesses }
    }
}

impl<'a> From<&'a Transfer> for TransferView<'a> {
    fn from(transfer: &'a Transfer) -> Self {
        transfer.view()
    }
}
