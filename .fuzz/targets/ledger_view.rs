//! No view from a ledger's URL causes a panic when it is read.
#![no_main]

use borsh::BorshDeserialize;
use headwater_format::{HeadOnLedger, HeadView};
use headwater_fuzz::HEAD;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    if let Ok(head) = HeadOnLedger::deserialize(&mut &*bytes) {
        let _ = (head.announced(), head.accepts(&head.certificate));
    }
    if let Ok(view) = HeadView::deserialize(&mut &*bytes) {
        let _ = (view.manifest_after(&HEAD.manifest), view.terms(&HEAD.manifest));
    }
});
