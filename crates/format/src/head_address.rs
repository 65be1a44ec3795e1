//! An address as people hand it to a payer. It may name its head, so that it is paid nowhere else.

use std::{fmt, str::FromStr};

use serde_with::{DeserializeFromStr, SerializeDisplay};

use crate::address::{from_bech32m, write_bech32m};
use crate::{Address, BadAddress, HeadId, encode};

/// The bit of an address's kind that says that it names a head. Only text has it.
const NAMED: u8 = 1;

/// The start of a head's id: the first 16 digits of its fingerprint.
pub type HeadTag = [u8; 8];

#[derive(Debug, Clone, Copy, PartialEq, Eq, SerializeDisplay, DeserializeFromStr)]
pub struct HeadAddress {
    address: Address,
    head: Option<HeadTag>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error(
    "the address is for head {}..., and this is head {}...: use a member of that head, or ask \
     for an address in this one",
    hex::encode(named),
    hex::encode(here)
)]
pub struct OtherHead {
    pub named: HeadTag,
    here: HeadTag,
}

impl HeadId {
    pub fn tag(self) -> HeadTag {
        *self.0.first_chunk().expect("a tag is shorter than an id")
    }
}

impl Address {
    pub fn named(self, head: HeadId) -> HeadAddress {
        HeadAddress { address: self, head: Some(head.tag()) }
    }
}

impl HeadAddress {
    /// The address to use in `head`. A plain one serves in any.
    pub fn in_head(self, head: HeadId) -> Result<Address, OtherHead> {
        match self.head {
            Some(named) if named != head.tag() => Err(OtherHead { named, here: head.tag() }),
            _ => Ok(self.address),
        }
    }

    /// Another address in the head that this one names, if it names any.
    pub fn beside(self, address: Address) -> Self {
        Self { address, ..self }
    }

    /// Its keys, for where no head is involved. Never pay these in a head.
    pub fn plain(self) -> Address {
        self.address
    }
}

impl From<Address> for HeadAddress {
    fn from(address: Address) -> Self {
        Self { address, head: None }
    }
}

impl fmt::Display for HeadAddress {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut bytes = encode(&self.address);
        if let Some(head) = self.head {
            bytes[0] |= NAMED;
            bytes.extend(head);
        }
        write_bech32m(f, &bytes)
    }
}

impl FromStr for HeadAddress {
    type Err = BadAddress;

    fn from_str(text: &str) -> Result<Self, BadAddress> {
        let bytes = from_bech32m(text)?;
        let (plain, head) = match bytes.split_last_chunk() {
            Some(([kind, rest @ ..], head)) if kind & NAMED != 0 => {
                ([&[kind & !NAMED], rest].concat(), Some(*head))
            }
            _ => (bytes, None),
        };
        match crate::decode::<Address>(&plain) {
            Ok(address) if address.has_small_order_key() => Err(BadAddress::SmallOrder),
            Ok(address) => Ok(Self { address, head }),
            Err(_) => Err(BadAddress::Foreign),
        }
    }
}

/// Takes only a plain address, so that no code can drop a head's name unchecked.
impl FromStr for Address {
    type Err = BadAddress;

    fn from_str(text: &str) -> Result<Self, BadAddress> {
        let HeadAddress { address, head } = text.parse()?;
        head.map_or(Ok(address), |_| Err(BadAddress::NamesHead))
    }
}
