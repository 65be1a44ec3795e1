//! A view of any bytes shows what the decoder makes of them.
#![no_main]

#[path = "../../crates/format/tests/format/views/compare.rs"]
mod compare;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    compare::compare(bytes);
    for mut edited in headwater_fuzz::sample_transfers() {
        headwater_fuzz::edit(&mut edited, bytes);
        compare::compare(&edited);
    }
});
