//! The items of a checkpoint image, and their bytes.
//!
//! An image lists each owner, followed by its accounts, each followed by its entries, all oldest
//! first. Nothing in it depends on where a record lies in memory.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::limits::MAX_MEMBERS;
use integer_encoding::VarInt;

use crate::image::damaged;
use crate::records::Charge;

/// In every piece but the last.
pub const PIECE_ITEMS: u64 = 2048;

const OWNER: u8 = 0;
const PLAIN_ACCOUNT: u8 = 1;
const KEYED_ACCOUNT: u8 = 2;
/// An entry's tag is this and its charge.
const ENTRY: u8 = 3;
const LAST_ENTRY: u8 = ENTRY + MAX_MEMBERS as u8;
/// Added to the tag of an address that has a number.
const NUMBERED: u8 = 32;

/// An item's sequence number, after those of its parents, and then zeros. Images are in this order.
#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub struct Place {
    pub owner: u64,
    pub account: u64,
    pub entry: u64,
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Contents {
    pub items: u64,
    /// The last sequence number that each of the three tables had given out.
    pub newest: Place,
}

#[derive(Clone, Copy)]
pub enum Item {
    Owner { key: [u8; 32], leaf: u32, asset: u32 },
    Account { key: Option<[u8; 32]>, number: u32 },
    Entry { id: [u8; 32], amount: u64, charge: Charge },
}

pub fn malformed() -> io::Error {
    damaged("an item is malformed")
}

impl Contents {
    pub fn pieces(&self) -> usize {
        self.items.div_ceil(PIECE_ITEMS) as usize
    }
}

impl Place {
    /// Whether the item had been made when the tables had reached `newest`.
    #[inline]
    pub fn is_as_old_as(self, newest: Self) -> bool {
        self.owner <= newest.owner && self.account <= newest.account && self.entry <= newest.entry
    }
}

impl Item {
    /// `last` is the place of the item before it in the image.
    pub fn write(self, place: Place, last: Place, bytes: &mut Vec<u8>) {
        let (tag, step, key, number) = match self {
            Self::Owner { key, leaf, asset } => {
                let number = u64::from(asset) << 32 | u64::from(leaf.wrapping_add(1));
                (OWNER, place.owner - last.owner, Some(key), Some(number))
            }
            Self::Account { key, number } => {
                let tag = if key.is_some() { KEYED_ACCOUNT } else { PLAIN_ACCOUNT };
                let number = (number != 0).then_some(number.into());
                let tag = if number.is_some() { tag + NUMBERED } else { tag };
                (tag, place.account - last.account, key, number)
            }
            Self::Entry { id, amount, charge } => {
                (ENTRY + charge.0 as u8, place.entry - last.entry, Some(id), Some(amount))
            }
        };
        bytes.push(tag);
        write_number(step, bytes);
        key.inspect(|key| bytes.extend_from_slice(key));
        number.inspect(|&number| write_number(number, bytes));
    }

    /// Moves `place` on from that of the item before. None unless an item starts here.
    #[inline(always)]
    pub fn read(bytes: &mut &[u8], place: &mut Place) -> Option<Self> {
        let tag = *bytes.split_off_first()?;
        let step = read_number(bytes).filter(|&step| step > 0)?;
        Some(match tag {
            OWNER => {
                *place = Place { owner: place.owner.checked_add(step)?, account: 0, entry: 0 };
                let (key, number) = (read_key(bytes)?, read_number(bytes)?);
                Self::Owner {
                    key,
                    leaf: (number as u32).wrapping_sub(1),
                    asset: (number >> 32) as u32,
                }
            }
            _ if matches!(tag & !NUMBERED, PLAIN_ACCOUNT | KEYED_ACCOUNT) && place.owner > 0 => {
                (place.account, place.entry) = (place.account.checked_add(step)?, 0);
                let has_key = tag & !NUMBERED == KEYED_ACCOUNT;
                let key = if has_key { Some(read_key(bytes)?) } else { None };
                let number = if tag > NUMBERED { read_number(bytes)? } else { 0 };
                Self::Account { key, number: number.try_into().ok()? }
            }
            ENTRY..=LAST_ENTRY if place.account > 0 => {
                place.entry = place.entry.checked_add(step)?;
                let charge = Charge((tag - ENTRY).into());
                Self::Entry { id: read_key(bytes)?, amount: read_number(bytes)?, charge }
            }
            _ => return None,
        })
    }
}

fn write_number(number: u64, bytes: &mut Vec<u8>) {
    let (mut buffer, start) = ([0; 10], bytes.len());
    let length = number.encode_var(&mut buffer);
    // A copy of fixed length needs no call.
    bytes.extend_from_slice(&buffer);
    bytes.truncate(start + length);
}

#[inline(always)]
fn read_number(bytes: &mut &[u8]) -> Option<u64> {
    let (number, length) = u64::decode_var(bytes)?;
    *bytes = &bytes[length..];
    Some(number)
}

#[inline]
fn read_key(bytes: &mut &[u8]) -> Option<[u8; 32]> {
    let (key, rest) = bytes.split_first_chunk()?;
    *bytes = rest;
    Some(*key)
}
