//! What the fuzz targets share.

use std::sync::LazyLock;

use headwater_format::{Address, Asset, Body, EntryId, LedgerId, Link, Output, Rekey, encode};
use headwater_ledger::testkit::{self, TestHead};

pub static HEAD: LazyLock<TestHead> =
    LazyLock::new(|| TestHead::new(LedgerId::default(), 1, 2, testkit::terms()));

pub fn sample_transfer() -> Vec<u8> {
    let key = testkit::key("payer", 0);
    let output = Output::new(5, Address::owner_only(key.public()));
    encode(&Body::new(vec![EntryId::default()], vec![output]).sign([&key]))
}

/// That transfer, a link that pays another asset to a sub-account, and a `Rekey`.
pub fn sample_transfers() -> [Vec<u8>; 3] {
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
