//! A cursor that a caller brings back is refused, or names a place that can be written again.
#![no_main]

// Taken by its path, so that the fuzzer need not build the wallet and its client.
#[path = "../../crates/wallet/src/cursors.rs"]
#[allow(dead_code)]
mod cursors;
extern crate self as headwater_client;

use cursors::{read_ended, read_incoming, read_through, write_ended, write_incoming};
use headwater_api as api;

libfuzzer_sys::fuzz_target!(|text: &str| {
    let head = headwater_fuzz::HEAD.manifest.head_id();
    read_through(text);
    if let Ok(cursor) = read_incoming(text, head) {
        assert_eq!(read_incoming(&write_incoming(cursor, head), head).ok(), Some(cursor));
    }
    if let Ok(place) = read_ended(text, head) {
        assert_eq!(read_ended(&write_ended(place, head), head).ok(), Some(place));
    }
});
