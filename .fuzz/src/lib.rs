//! What the fuzz targets share.

use std::sync::LazyLock;

use headwater_format::{Address, Body, EntryId, LedgerId, Output, encode};
use headwater_ledger::testkit::{self, TestHead};

pub static HEAD: LazyLock<TestHead> =
    LazyLock::new(|| TestHead::new(LedgerId::default(), 1, 2, testkit::terms()));

pub fn sample_transfer() -> Vec<u8> {
    let key = testkit::key("payer", 0);
    let output = Output::new(5, Address::owner_only(key.public()));
    encode(&Body::new(vec![EntryId::default()], vec![output]).sign([&key]))
}

/// Reads `edits` as (offset, byte) pairs and makes them, to reach states that need a valid start.
pub fn edit(bytes: &mut [u8], edits: &[u8]) {
    for edit in edits.chunks_exact(3) {
        bytes[usize::from(u16::from_le_bytes([edit[0], edit[1]])) % bytes.len()] = edit[2];
    }
}
