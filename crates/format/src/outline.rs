//! Finds the parts of a transfer in its bytes, without decoding them.
//!
//! It must take exactly what the Borsh decoder of [`crate::Transfer`] takes. A property test and the
//! fuzz target `view` compare the two.

use borsh::BorshDeserialize;

use crate::address::{PLAIN_KIND, SUB_ACCOUNT_KIND};
use crate::transfer::{OFFER_FLAG, WITHDRAWAL_FLAG};
use crate::transfer_view::Borrowed;
use crate::{
    Address, Asset, BodyView, Entry, EntryId, LinkView, Offer, Offered, Operation, OutputView,
    Outputs, PublicKey, TransferView, Witness,
};

const COUNT_BYTES: usize = 4;
const INPUTS_START: usize = 1 + COUNT_BYTES;
/// The place of [`Operation::Link`] among the operations.
const LINK_TAG: u8 = 9;

/// Where the parts of one encoded transfer end. Its methods need the bytes that it was made of.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Outline {
    inputs_end: u32,
    outputs_end: u32,
    body_end: u32,
}

impl Outline {
    #[inline]
    pub fn of(bytes: &[u8]) -> Option<Self> {
        let (outline, rest) = Self::at_start(bytes)?;
        rest.is_empty().then_some(outline)
    }

    /// Of the transfer that `bytes` start with. Also returns what follows it.
    #[inline(always)]
    pub fn at_start(bytes: &[u8]) -> Option<(Self, &[u8])> {
        let length = u32::try_from(bytes.len()).ok()?;
        let (rest, offset) = (&mut &*bytes, |rest: &[u8]| length - rest.len() as u32);
        let [_version] = take(rest)?;
        take_list(rest, size_of::<EntryId>())?;
        let inputs_end = offset(rest);
        for _ in 0..take_u32(rest)? {
            take_output(rest)?;
        }
        let outputs_end = offset(rest);
        take_terms(rest)?;
        if take_flag(rest)? {
            match rest.first() == Some(&LINK_TAG) {
                true => _ = take_link(rest)?,
                false => _ = take_encoded::<Operation>(rest)?,
            }
        }
        let body_end = offset(rest);
        take_list(rest, size_of::<Witness>())?;
        Some((Self { inputs_end, outputs_end, body_end }, *rest))
    }

    #[inline]
    pub fn view<'a>(&self, bytes: &'a [u8]) -> TransferView<'a> {
        const OWN: &str = "an outline is used with its own bytes";
        let mut rest = &bytes[self.outputs_end as usize..self.body_end as usize];
        let (fee, valid_from, valid_until) = take_terms(&mut rest).expect(OWN);
        let operation = take_flag(&mut rest).expect(OWN).then_some(Borrowed::Encoded(rest));
        let mut outputs = &bytes[self.inputs_end as usize..self.outputs_end as usize];
        let count = take_u32(&mut outputs).expect(OWN) as usize;
        let outputs = Outputs { count, list: Borrowed::Encoded(outputs) };
        let (version, inputs) = (bytes[0], self.inputs(bytes));
        let body = BodyView { version, inputs, outputs, fee, valid_from, valid_until, operation };
        TransferView { body, witnesses: self.witnesses(bytes) }
    }

    /// What the transfer's id is the hash of.
    #[inline]
    pub fn body<'a>(&self, bytes: &'a [u8]) -> &'a [u8] {
        &bytes[..self.body_end as usize]
    }

    #[inline]
    pub fn inputs<'a>(&self, bytes: &'a [u8]) -> &'a [EntryId] {
        bytemuck::cast_slice(&bytes[INPUTS_START..self.inputs_end as usize])
    }

    #[inline]
    pub fn witnesses<'a>(&self, bytes: &'a [u8]) -> &'a [Witness] {
        bytemuck::cast_slice(&bytes[self.body_end as usize + COUNT_BYTES..])
    }

    /// Gives the offset of each part that other transfers are likely to have too, in order: the
    /// payees' keys, the fee with the validity interval, and the witnesses' keys.
    #[inline]
    pub fn common_parts(&self, bytes: &[u8], mut found: impl FnMut(usize)) {
        let end = self.outputs_end as usize;
        let mut rest = &bytes[self.inputs_end as usize + COUNT_BYTES..end];
        while let (start, Some(output)) = (end - rest.len(), take_output(&mut rest)) {
            output.entry().key_offsets().for_each(|offset| found(start + offset));
        }
        found(end);
        let witnesses = self.body_end as usize + COUNT_BYTES..bytes.len();
        witnesses.step_by(size_of::<Witness>()).for_each(found);
    }
}

impl Entry {
    /// Where the keys of its address start in its encoding.
    #[inline]
    pub fn key_offsets(&self) -> impl Iterator<Item = usize> + use<> {
        let asset_bytes = if self.asset.is_coin() { 0 } else { 1 + size_of::<Asset>() };
        let owner = size_of::<u64>() + asset_bytes + 1;
        let account = self.address.account.map(|_| owner + size_of::<PublicKey>() + 1);
        [owner].into_iter().chain(account)
    }
}

#[inline(always)]
pub(crate) fn take_output<'a>(rest: &mut &'a [u8]) -> Option<OutputView<'a>> {
    let amount = take_u64(rest)?;
    let asset = match rest.strip_prefix(&[Entry::ASSET_TAG]) {
        Some(after) => {
            *rest = after;
            Asset(take_nonzero(rest)?)
        }
        None => Asset::COIN,
    };
    let (address, reference, [flags]) = (take_address(rest)?, take_list(rest, 1)?, take(rest)?);
    let offer = match flags & !WITHDRAWAL_FLAG {
        0 => None,
        OFFER_FLAG => Some(Borrowed::Encoded(take_encoded::<Offer>(rest)?)),
        _ => return None,
    };
    let to_main_ledger = flags & WITHDRAWAL_FLAG != 0;
    Some(OutputView { amount, address, asset, reference, to_main_ledger, offer })
}

/// None for any other operation.
#[inline]
pub(crate) fn take_link<'a>(rest: &mut &'a [u8]) -> Option<LinkView<'a>> {
    let [LINK_TAG] = take(rest)? else { return None };
    let (book, from) = (take_address(rest)?, take_address(rest)?);
    let note = take_list(rest, 1)?;
    let takes = if take_flag(rest)? { Some(take_encoded::<Offered>(rest)?) } else { None };
    Some(LinkView { book, from, note, takes: takes.map(Borrowed::Encoded) })
}

#[inline(always)]
fn take_address(rest: &mut &[u8]) -> Option<Address> {
    let ([kind], owner, account) = (take(rest)?, take(rest)?, take_option(rest)?);
    let number = match kind {
        PLAIN_KIND => 0,
        SUB_ACCOUNT_KIND => take_nonzero(rest)?,
        _ => return None,
    };
    Some(Address { owner: PublicKey(owner), account: account.map(PublicKey), number })
}

/// The fee and the validity interval.
#[inline(always)]
fn take_terms(rest: &mut &[u8]) -> Option<(u64, Option<u64>, Option<u64>)> {
    let (fee, from, until) = (take_u64(rest)?, take_option(rest)?, take_option(rest)?);
    Some((fee, from.map(u64::from_le_bytes), until.map(u64::from_le_bytes)))
}

/// The bytes of a part that is too rare to need a reader here.
#[cold]
fn take_encoded<'a, T: BorshDeserialize>(rest: &mut &'a [u8]) -> Option<&'a [u8]> {
    let start = *rest;
    T::deserialize(rest).ok()?;
    Some(&start[..start.len() - rest.len()])
}

#[inline(always)]
fn take_list<'a>(rest: &mut &'a [u8], item_bytes: usize) -> Option<&'a [u8]> {
    let count = take_u32(rest)? as usize;
    rest.split_off(..count.checked_mul(item_bytes)?)
}

#[inline(always)]
fn take_option<const N: usize>(rest: &mut &[u8]) -> Option<Option<[u8; N]>> {
    if take_flag(rest)? { take(rest).map(Some) } else { Some(None) }
}

#[inline(always)]
fn take_flag(rest: &mut &[u8]) -> Option<bool> {
    let [flag @ (0 | 1)] = take(rest)? else { return None };
    Some(flag == 1)
}

#[inline(always)]
fn take_nonzero(rest: &mut &[u8]) -> Option<u32> {
    take_u32(rest).filter(|&number| number != 0)
}

#[inline(always)]
fn take_u32(rest: &mut &[u8]) -> Option<u32> {
    take(rest).map(u32::from_le_bytes)
}

#[inline(always)]
fn take_u64(rest: &mut &[u8]) -> Option<u64> {
    take(rest).map(u64::from_le_bytes)
}

#[inline(always)]
fn take<const N: usize>(rest: &mut &[u8]) -> Option<[u8; N]> {
    let (first, after) = rest.split_first_chunk()?;
    *rest = after;
    Some(*first)
}
