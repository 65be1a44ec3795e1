//! Who may spend an entry, and who is paid for it when a head ends.

use std::{fmt, io};

use bech32::{Bech32m, Hrp, primitives::decode::CheckedHrpstring};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use serde_with::{DeserializeFromStr, DisplayFromStr, SerializeDisplay, serde_as};

use crate::{PublicKey, encode};

const PREFIX: Hrp = Hrp::parse_unchecked("hw");
/// The only kind of address in a transfer.
pub(crate) const KEY_KIND: u8 = 0;

/// Either key can spend. When a head ends, the owner is paid.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, SerializeDisplay, DeserializeFromStr,
)]
pub struct Address {
    pub owner: PublicKey,
    pub account: Option<PublicKey>,
}

impl Address {
    pub fn owner_only(owner: PublicKey) -> Self {
        Self { owner, account: None }
    }

    pub fn is_spendable_by(&self, key: &PublicKey) -> bool {
        self.owner == *key || self.account.as_ref() == Some(key)
    }

    pub fn has_small_order_key(&self) -> bool {
        self.owner.has_small_order() || self.account.is_some_and(|key| key.has_small_order())
    }
}

impl BorshSerialize for Address {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        BorshSerialize::serialize(&(KEY_KIND, &self.owner, &self.account), writer)
    }
}

impl BorshDeserialize for Address {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        match <(u8, _, _)>::deserialize_reader(reader)? {
            (KEY_KIND, owner, account) => Ok(Self { owner, account }),
            _ => Err(io::Error::new(io::ErrorKind::InvalidData, "unknown kind of address")),
        }
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write_bech32m(f, &encode(self))
    }
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum BadAddress {
    #[error("the address fails its checksum: it was mistyped or cut short, so copy it again")]
    Checksum,
    #[error("not a Headwater address: those start with hw1")]
    Foreign,
    #[error("the address has a key that anyone could sign for")]
    SmallOrder,
    #[error("the address names a head, and a plain one is needed here")]
    NamesHead,
}

pub(crate) fn write_bech32m(f: &mut fmt::Formatter<'_>, bytes: &[u8]) -> fmt::Result {
    bech32::encode_lower_to_fmt::<Bech32m, _>(f, PREFIX, bytes).map_err(|_| fmt::Error)
}

pub(crate) fn from_bech32m(text: &str) -> Result<Vec<u8>, BadAddress> {
    let text = text.trim();
    if !text.get(..3).is_some_and(|start| start.eq_ignore_ascii_case("hw1")) {
        return Err(BadAddress::Foreign);
    }
    let checked = CheckedHrpstring::new::<Bech32m>(text).map_err(|_| BadAddress::Checksum)?;
    // Otherwise one address would have several spellings.
    checked.validate_segwit_padding().map_err(|_| BadAddress::Checksum)?;
    (checked.hrp() == PREFIX).then(|| checked.byte_iter().collect()).ok_or(BadAddress::Foreign)
}

/// An unspent output.
#[serde_as]
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct Entry {
    #[serde_as(as = "DisplayFromStr")]
    pub amount: u64,
    #[serde(deserialize_with = "of_any_key")]
    pub address: Address,
}

/// A head of liars can have the main ledger pay a key that anyone could sign for. Its blocks must
/// stay readable. Whatever makes an entry for an honest party refuses such a key itself.
fn of_any_key<'de, D: serde::Deserializer<'de>>(deserializer: D) -> Result<Address, D::Error> {
    let text: String = Deserialize::deserialize(deserializer)?;
    let address = text.parse().or_else(|bad| match bad {
        BadAddress::SmallOrder => crate::decode(&from_bech32m(&text)?).or(Err(bad)),
        bad => Err(bad),
    });
    address.map_err(serde::de::Error::custom)
}
