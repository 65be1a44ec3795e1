//! Finds a transfer's keys in its bytes. Decoding it would cost more than all else that the store does.

use borsh::BorshDeserialize;
use headwater_format::{Address, Entry, EntryId, Offer, PublicKey};

const KEY_BYTES: usize = 32;
/// The operation's flag, its tag, and the kind of the book's address.
const LINK_START: [u8; 3] = [1, 9, 0];
const WITNESS_BYTES: usize = KEY_BYTES + 64;

/// Of a transfer that decodes. From other bytes it gives what it can.
pub struct Layout<'a> {
    inputs: &'a [[u8; KEY_BYTES]],
    outputs_left: usize,
    /// Of the output that was read last.
    taker: Option<Address>,
    rest: &'a [u8],
}

fn take_length(bytes: &mut &[u8]) -> Option<usize> {
    take(bytes).map(|length| u32::from_le_bytes(length) as usize)
}

fn take<const N: usize>(bytes: &mut &[u8]) -> Option<[u8; N]> {
    let (first, rest) = bytes.split_first_chunk()?;
    *bytes = rest;
    Some(*first)
}

#[inline]
fn take_option<const N: usize>(bytes: &mut &[u8]) -> Option<Option<[u8; N]>> {
    if take(bytes)? == [0] { Some(None) } else { take(bytes).map(Some) }
}

#[inline]
fn take_account(bytes: &mut &[u8]) -> Option<Address> {
    Some(Address::new(PublicKey(take(bytes)?), take_option(bytes)?.map(PublicKey)))
}

impl<'a> Layout<'a> {
    pub fn of(mut rest: &'a [u8]) -> Self {
        let mut read = || {
            let [_version] = take(&mut rest)?;
            let count = take_length(&mut rest)?;
            let inputs = rest.split_off(..count.checked_mul(KEY_BYTES)?)?.as_chunks().0;
            Some((inputs, take_length(&mut rest)?))
        };
        let (inputs, outputs_left) = read().unwrap_or_default();
        Self { inputs, outputs_left, taker: None, rest }
    }

    pub fn inputs(&self) -> impl Iterator<Item = EntryId> + use<'a> {
        self.inputs.iter().copied().map(EntryId)
    }

    /// The address of each output, and each offer's taker.
    pub fn payees(&mut self) -> impl Iterator<Item = Address> {
        std::iter::from_fn(move || self.taker.take().or_else(|| Some(self.next_payee()?.1)))
    }

    /// With how far from the end its owner's key starts.
    #[inline]
    fn next_payee(&mut self) -> Option<(usize, Address)> {
        self.outputs_left = self.outputs_left.checked_sub(1)?;
        let rest = &mut self.rest;
        let (_amount, [mut kind]) = (take::<8>(rest)?, take(rest)?);
        if kind == Entry::ASSET_TAG {
            [.., kind] = take::<5>(rest)?;
        }
        let (left, account) = (rest.len(), take_account(rest)?);
        let number = if kind == 0 { 0 } else { u32::from_le_bytes(take(rest)?) };
        let reference_bytes = take_length(rest)?;
        let (_reference, [flags]) = (rest.split_off(..reference_bytes)?, take(rest)?);
        if flags > 1 {
            self.taker = Some(Offer::deserialize(rest).ok()?.taker);
        }
        Some((left, account.sub_account(number)))
    }

    /// If it is a link.
    #[inline]
    pub fn book(mut self) -> Option<Address> {
        self.payees().for_each(drop);
        let rest = &mut self.rest;
        let _fee_and_interval =
            (take::<8>(rest)?, take_option::<8>(rest)?, take_option::<8>(rest)?);
        take_account(&mut rest.strip_prefix(&LINK_START)?)
    }

    /// Notes where each key starts, and the fee and validity, given the offset of the transfer's `end`.
    pub fn note_repeats(mut self, end: usize, starts: &mut Vec<u32>) {
        while let Some((left, address)) = self.next_payee() {
            note_keys(end - left, &address, starts);
        }
        starts.push((end - self.rest.len()) as u32);
        // Unless it is a link or a `Rekey`, all before the witnesses is shorter than one of them.
        let witnesses = (1..=self.rest.len() / WITNESS_BYTES).rev();
        starts.extend(witnesses.map(|left| (end - left * WITNESS_BYTES) as u32));
    }
}

/// Of an address whose owner's key starts at `start`.
#[inline]
pub fn note_keys(start: usize, address: &Address, starts: &mut Vec<u32>) {
    starts.push(start as u32);
    starts.extend(address.account.map(|_| (start + KEY_BYTES + 1) as u32));
}

#[cfg(test)]
mod tests {
    use headwater_format::{Asset, Body, Link, Operation, Output, Rekey, Transfer, encode};
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn it_finds_what_decoding_does(
            inputs: Vec<[u8; 32]>,
            outputs: Vec<(u64, [u8; 32], Option<[u8; 32]>, Vec<u8>, bool, Option<u32>, Option<u32>)>,
            valid_from: Option<u64>,
            valid_until: Option<u64>,
            operation: Option<(bool, [u8; 32], Option<[u8; 32]>)>,
            cut: usize,
        ) {
            let output = |(amount, owner, account, reference, to_main_ledger, number, asset)| {
                let address = Address::new(PublicKey(owner), Option::map(account, PublicKey));
                let (address, asset) = (address.sub_account(Option::unwrap_or(number, 0)), Asset(Option::unwrap_or(asset, 0)));
                Output { amount, address, asset, reference, to_main_ledger, offer: None }
            };
            let inputs = inputs.into_iter().map(EntryId).collect();
            let body = Body::new(inputs, outputs.into_iter().map(output).collect());
            let operation = operation.map(|(is_link, owner, key)| {
                let account = Address::new(PublicKey(owner), key.map(PublicKey));
                Box::new(match is_link {
                    true => Operation::Link(Link { book: account, from: account.sub_account(1), note: vec![7] }),
                    false => Operation::Rekey(Rekey { account, key: None, book: Some(account) }),
                })
            });
            let body = Body { valid_from, valid_until, operation, ..body };
            let bytes = encode(&Transfer { body: body.clone(), witnesses: Vec::new() });
            prop_assert_eq!(Layout::of(&bytes).book(), body.link().map(|link| link.book));
            prop_assert!(Layout::of(&bytes).inputs().eq(body.inputs));
            prop_assert!(Layout::of(&bytes).payees().eq(body.outputs.iter().map(|it| it.address)));
            prop_assert!(Layout::of(&bytes[..cut % bytes.len()]).payees().count() <= body.outputs.len());
        }
    }
}
