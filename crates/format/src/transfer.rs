//! The one transaction type of the main ledger and the heads.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use serde_with::{DisplayFromStr, hex::Hex, serde_as};

use crate::{
    Address, Asset, Claim, DepositId, Domain, Entry, EntryId, Hash, HeadEntry, HeadId, LedgerId,
    LifeId, Offer, Operation, PublicKey, SecretKey, Signature, TransferId, Undecodable, VERSION,
    decode, encoded_len, hash_bytes, hash_many, hash_of,
};

const ID_DOMAIN: &str = "transfer";
/// The bits of an output's last byte.
pub(crate) const WITHDRAWAL_FLAG: u8 = 1;
pub(crate) const OFFER_FLAG: u8 = 2;

#[serde_as]
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Output {
    #[serde_as(as = "DisplayFromStr")]
    pub amount: u64,
    pub address: Address,
    #[serde(default, skip_serializing_if = "Asset::is_coin")]
    pub asset: Asset,
    /// The payer's note to the payee. Empty for none.
    #[serde_as(as = "Hex")]
    #[serde(default)]
    pub reference: Vec<u8>,
    /// Makes this a withdrawal: it leaves the head and is paid on the main ledger.
    #[serde(default)]
    pub to_main_ledger: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub offer: Option<Box<Offer>>,
}

impl Output {
    /// Of the coin.
    pub fn new(amount: u64, address: Address) -> Self {
        Entry::new(amount, address).into()
    }

    pub fn head_entry(&self) -> HeadEntry {
        self.view().head_entry()
    }

    pub fn entry(&self) -> Entry {
        self.view().entry()
    }
}

impl From<Entry> for Output {
    fn from(Entry { amount, address, asset }: Entry) -> Self {
        Self { amount, address, asset, reference: Vec::new(), to_main_ledger: false, offer: None }
    }
}

impl BorshSerialize for Output {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let flags = u8::from(self.to_main_ledger) * WITHDRAWAL_FLAG
            + u8::from(self.offer.is_some()) * OFFER_FLAG;
        BorshSerialize::serialize(&(self.entry(), &self.reference, flags), writer)?;
        self.offer.iter().try_for_each(|offer| BorshSerialize::serialize(offer, writer))
    }
}

impl BorshDeserialize for Output {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (Entry { amount, address, asset }, reference, flags) =
            <(_, _, u8)>::deserialize_reader(reader)?;
        let offer = match flags & !WITHDRAWAL_FLAG {
            0 => None,
            OFFER_FLAG => Some(Box::new(Offer::deserialize_reader(reader)?)),
            _ => return Err(io::Error::new(io::ErrorKind::InvalidData, "unknown kind of output")),
        };
        let to_main_ledger = flags & WITHDRAWAL_FLAG != 0;
        Ok(Self { amount, address, asset, reference, to_main_ledger, offer })
    }
}

/// None unless the reference is printable text.
pub fn reference_text(reference: &[u8]) -> Option<&str> {
    let text = str::from_utf8(reference).ok()?;
    (!text.is_empty() && !text.contains(char::is_control)).then_some(text)
}

/// All that a transfer's id covers.
#[serde_as]
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Body {
    pub version: u8,
    pub inputs: Vec<EntryId>,
    pub outputs: Vec<Output>,
    #[serde_as(as = "DisplayFromStr")]
    pub fee: u64,
    /// The first main-ledger height at which it is valid.
    pub valid_from: Option<u64>,
    /// The last main-ledger height at which it is valid.
    pub valid_until: Option<u64>,
    /// In a head, only a link or a `Rekey`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub operation: Option<Box<Operation>>,
}

impl Body {
    /// With no fee, no validity interval and no operation.
    pub fn new(inputs: Vec<EntryId>, outputs: Vec<Output>) -> Self {
        let (valid_from, valid_until, operation) = (None, None, None);
        Self { version: VERSION, inputs, outputs, fee: 0, valid_from, valid_until, operation }
    }

    pub fn id(&self) -> TransferId {
        TransferId(hash_of(ID_DOMAIN, self).0)
    }

    pub fn id_of_encoded(body: &[u8]) -> TransferId {
        TransferId(hash_bytes(ID_DOMAIN, &[body]).0)
    }

    pub fn sign<'a>(self, keys: impl IntoIterator<Item = &'a SecretKey>) -> Transfer {
        let id = self.id();
        let witnesses = keys.into_iter().map(|key| Witness::new(key, id)).collect();
        Transfer { body: self, witnesses }
    }
}

#[derive(
    Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
#[derive(bytemuck::Pod, bytemuck::Zeroable)]
#[repr(C)]
pub struct Witness {
    pub key: PublicKey,
    pub signature: Signature,
}

impl Witness {
    pub fn new(key: &SecretKey, id: TransferId) -> Self {
        Self { key: key.public(), signature: key.sign(Domain::Transfer, &Hash(id.0)) }
    }
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Transfer {
    pub body: Body,
    pub witnesses: Vec<Witness>,
}

impl Transfer {
    pub fn id(&self) -> TransferId {
        self.body.id()
    }

    /// Decodes, and hashes the id from the given bytes instead of encoding the body again.
    pub fn decode_with_id(bytes: &[u8]) -> Result<(TransferId, Self), Undecodable> {
        let transfer: Self = decode(bytes)?;
        let body = &bytes[..bytes.len() - encoded_len(&transfer.witnesses)];
        Ok((Body::id_of_encoded(body), transfer))
    }

    /// The signatures that must all be valid, given this transfer's `id`.
    pub fn claims(&self, id: TransferId) -> impl Iterator<Item = Claim> + '_ {
        self.view().claims(id)
    }

    pub fn is_witnessed_by(&self, key: &PublicKey) -> bool {
        self.view().is_witnessed_by(key)
    }
}

impl TransferId {
    /// The ids of these encoded bodies, hashed many at once.
    pub fn of_bodies(bodies: &[&[u8]]) -> impl Iterator<Item = Self> + use<> {
        hash_many(ID_DOMAIN, bodies).into_iter().map(|hash| Self(hash.0))
    }
}

/// Each way of making an entry has its own tag, so nothing signed for one ledger spends on another.
impl EntryId {
    fn derive(tag: u8, source: &[u8; 32], index: u64) -> Self {
        Self(hash_bytes("entry", &[&Self::origin(tag, source, index)]).0)
    }

    fn origin(tag: u8, source: &[u8; 32], index: u64) -> [u8; 41] {
        let mut bytes = [tag; 41];
        bytes[1..33].copy_from_slice(source);
        bytes[33..].copy_from_slice(&index.to_le_bytes());
        bytes
    }

    /// As [`Self::of_output`] for each, hashed many at once.
    pub fn of_outputs(outputs: impl Iterator<Item = (TransferId, usize)>) -> Vec<Self> {
        let origins: Vec<_> =
            outputs.map(|(transfer, index)| Self::origin(0, &transfer.0, index as u64)).collect();
        hash_many("entry", &origins).into_iter().map(|hash| Self(hash.0)).collect()
    }

    /// `index` counts all of the transfer's outputs, withdrawals too.
    pub fn of_output(transfer: TransferId, index: usize) -> Self {
        Self::derive(0, &transfer.0, index as u64)
    }

    pub fn of_deposit(deposit: DepositId, index: usize) -> Self {
        Self::derive(1, &deposit.0, index as u64)
    }

    pub fn of_refund(deposit: DepositId) -> Self {
        Self::derive(2, &deposit.0, 0)
    }

    pub fn of_withdrawal(head: HeadId, number: u64) -> Self {
        Self::of_listed(head, number, 0)
    }

    pub fn of_listed(head: HeadId, number: u64, place: u8) -> Self {
        Self::derive(3, &head.0, u64::from(place) << 56 | number)
    }

    pub fn of_member_payout(life: LifeId, member: usize, asset: Asset) -> Self {
        Self::derive(4, &life.0, u64::from(asset.0) << 32 | member as u64)
    }

    /// An owner who is no member has one `leaf` for each of its assets.
    pub fn of_owner_payout(life: LifeId, leaf: u64) -> Self {
        Self::derive(5, &life.0, leaf)
    }

    /// Money that a ledger starts with.
    pub fn of_genesis(ledger: LedgerId, index: u64) -> Self {
        Self::derive(6, &ledger.0, index)
    }

    /// The entry of no value that an account's next `Rekey` spends.
    pub fn of_key(head: HeadId, account: &Address, rekeys: u32) -> Self {
        Self(hash_of("entry", &(7u8, head, account.account(), rekeys)).0)
    }

    /// The entry of no value that the link after `last` spends.
    pub fn of_tip(head: HeadId, book: &Address, last: TransferId) -> Self {
        Self(hash_of("entry", &(8u8, head, book.account(), last)).0)
    }
}
