//! Who may spend an entry, and who is paid for it when a head ends.

use std::{fmt, io, num::NonZeroU32};

use bech32::{Bech32m, Hrp, primitives::decode::CheckedHrpstring};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use serde_with::{DeserializeFromStr, DisplayFromStr, SerializeDisplay, serde_as};

use crate::{Asset, PublicKey, encode};

const PREFIX: Hrp = Hrp::parse_unchecked("hw");
pub(crate) const PLAIN_KIND: u8 = 0;
pub(crate) const SUB_ACCOUNT_KIND: u8 = 2;

/// Either key can spend. When a head ends, the owner is paid.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, SerializeDisplay, DeserializeFromStr,
)]
pub struct Address {
    pub owner: PublicKey,
    /// The account's first key. In a head, a [`crate::Rekey`] can replace it.
    pub account: Option<PublicKey>,
    /// Of a sub-account, from 1. The account itself has 0.
    pub number: u32,
}

impl Address {
    pub const fn new(owner: PublicKey, account: Option<PublicKey>) -> Self {
        Self { owner, account, number: 0 }
    }

    pub fn owner_only(owner: PublicKey) -> Self {
        Self::new(owner, None)
    }

    pub fn sub_account(self, number: u32) -> Self {
        Self { number, ..self }
    }

    /// The address without its number.
    pub fn account(self) -> Self {
        self.sub_account(0)
    }

    pub fn is_sub_account(&self) -> bool {
        self.number != 0
    }

    /// Whether `other` is this address, or one of this account's sub-accounts.
    pub fn covers(&self, other: &Self) -> bool {
        self == other || *self == other.account()
    }

    /// By the address alone. In a head, ask the account's record: see [`crate::Account::can_spend`].
    pub fn is_spendable_by(&self, key: &PublicKey) -> bool {
        self.owner == *key || self.account.as_ref() == Some(key)
    }

    pub fn has_small_order_key(&self) -> bool {
        self.owner.has_small_order() || self.account.is_some_and(|key| key.has_small_order())
    }

    /// Reads what follows the byte of its `kind`.
    pub(crate) fn read_after(kind: u8, reader: &mut impl io::Read) -> io::Result<Self> {
        let (owner, account) = BorshDeserialize::deserialize_reader(reader)?;
        let number = match kind {
            PLAIN_KIND => 0,
            SUB_ACCOUNT_KIND => NonZeroU32::deserialize_reader(reader)?.get(),
            _ => return Err(io::Error::new(io::ErrorKind::InvalidData, "unknown kind of address")),
        };
        Ok(Self { owner, account, number })
    }
}

impl BorshSerialize for Address {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { owner, account, number } = self;
        match number {
            0 => BorshSerialize::serialize(&(PLAIN_KIND, owner, account), writer),
            _ => BorshSerialize::serialize(&(SUB_ACCOUNT_KIND, owner, account, number), writer),
        }
    }
}

impl BorshDeserialize for Address {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Self::read_after(u8::deserialize_reader(reader)?, reader)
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
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    #[serde_as(as = "DisplayFromStr")]
    pub amount: u64,
    #[serde(deserialize_with = "of_any_key")]
    pub address: Address,
    #[serde(default, skip_serializing_if = "Asset::is_coin")]
    pub asset: Asset,
}

impl Entry {
    /// Where an address's kind would be, this says that an asset comes first. The coin has none.
    pub const ASSET_TAG: u8 = 4;

    /// Whether the main ledger makes this entry for that withdrawal. If the head has replaced the key
    /// of its address, the owner alone is paid.
    pub fn pays_out(&self, withdrawal: &Self) -> bool {
        let address = Address::owner_only(withdrawal.address.owner);
        [*withdrawal, Self { address, ..*withdrawal }].contains(self)
    }

    /// Of the coin.
    pub const fn new(amount: u64, address: Address) -> Self {
        Self { amount, address, asset: Asset::COIN }
    }

    pub fn value(&self) -> (Asset, u64) {
        (self.asset, self.amount)
    }

    /// Reads what follows its `amount`.
    pub(crate) fn read_after(amount: u64, reader: &mut impl io::Read) -> io::Result<Self> {
        let tag = u8::deserialize_reader(reader)?;
        if tag != Self::ASSET_TAG {
            return Ok(Self::new(amount, Address::read_after(tag, reader)?));
        }
        let (asset, address) = <(NonZeroU32, _)>::deserialize_reader(reader)?;
        Ok(Self { amount, address, asset: Asset(asset.get()) })
    }
}

impl BorshSerialize for Entry {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { amount, address, asset } = self;
        match asset.is_coin() {
            true => BorshSerialize::serialize(&(amount, address), writer),
            false => BorshSerialize::serialize(&(amount, Self::ASSET_TAG, asset, address), writer),
        }
    }
}

impl BorshDeserialize for Entry {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Self::read_after(u64::deserialize_reader(reader)?, reader)
    }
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
