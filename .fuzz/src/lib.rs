//! What the fuzz targets share.

use std::sync::LazyLock;

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::{
    Address, Asset, Body, EntryId, LedgerId, Link, Output, Rekey, Transfer, decode, encode,
};
use headwater_ledger::testkit::{self, TestHead};
use serde::de::DeserializeOwned;

pub static HEAD: LazyLock<TestHead> =
    LazyLock::new(|| TestHead::new(LedgerId::default(), 1, 2, testkit::terms()));

pub const TRADES: &str = include_str!("../../vectors/trades.json");
pub const AMENDMENTS: &str = include_str!("../../vectors/amendments.json");

/// The part at `pointer` of each item in one of a file's lists.
pub fn listed<T: DeserializeOwned>(vectors: &str, list: &str, pointer: &str) -> Vec<T> {
    let all: serde_json::Value = serde_json::from_str(vectors).unwrap();
    let items = all[list].as_array().map_or(std::slice::from_ref(&all[list]), Vec::as_slice);
    items.iter().map(|it| T::deserialize(it.pointer(pointer).unwrap()).unwrap()).collect()
}

/// Takes the value at the start of `bytes`, as few inputs end just where it does.
pub fn first<T: BorshDeserialize + BorshSerialize>(bytes: &[u8]) -> Option<T> {
    let mut rest = bytes;
    let value = T::deserialize(&mut rest).ok()?;
    let taken = &bytes[..bytes.len() - rest.len()];
    assert_eq!(encode(&value), taken);
    assert!(decode::<T>(taken).is_ok());
    Some(value)
}

/// What the encoding of `value` decodes to after an [`edit`].
pub fn edited<T: BorshDeserialize + BorshSerialize>(value: &T, edits: &[u8]) -> Option<T> {
    let mut bytes = encode(value);
    edit(&mut bytes, edits);
    first(&bytes)
}

pub fn sample_transfer() -> Vec<u8> {
    let key = testkit::key("payer", 0);
    let output = Output::new(5, Address::owner_only(key.public()));
    encode(&Body::new(vec![EntryId::default()], vec![output]).sign([&key]))
}

/// That transfer, a link that pays another asset to a sub-account, a `Rekey`, and the published trades.
pub fn sample_transfers() -> Vec<Vec<u8>> {
    static ALL: LazyLock<Vec<Vec<u8>>> = LazyLock::new(|| {
        let trades = listed::<Transfer>(TRADES, "valid", "/transfer");
        made_transfers().into_iter().chain(trades.iter().map(encode)).collect()
    });
    ALL.clone()
}

fn made_transfers() -> [Vec<u8>; 3] {
    let (key, head) = (testkit::key("payer", 0), HEAD.manifest.head_id());
    let account = Address::new(key.public(), Some(testkit::key("desk", 0).public()));
    let output = Output { asset: Asset(1), ..Output::new(5, account.sub_account(2)) };
    let link = Link::new(account, account.sub_account(1), vec![1, 2, 3]);
    let link = link.into_body(head, Default::default(), vec![EntryId::default()], vec![output]);
    let rekey = Rekey { account, key: Some(key.public()), book: Some(account) }.into_body(head, 0);
    [sample_transfer(), encode(&link.sign([&key])), encode(&rekey.sign([&key]))]
}

/// Reads `edits` as (offset, byte) pairs and makes them, to reach states that need a valid start.
pub fn edit(bytes: &mut [u8], edits: &[u8]) {
    for edit in edits.chunks_exact(3) {
        bytes[usize::from(u16::from_le_bytes([edit[0], edit[1]])) % bytes.len()] = edit[2];
    }
}
