//! Any bytes either fail to decode, or are the one encoding of a transfer.
#![no_main]

use headwater_format::{Transfer, Venue, check_shape, encode};
use headwater_state::check_transfers;

fn check(bytes: &[u8]) {
    let checked = check_transfers([bytes]).remove(0);
    let Ok((id, transfer)) = Transfer::decode_with_id(bytes) else {
        return assert!(checked.fault().is_some());
    };
    assert_eq!(encode(&transfer), bytes);
    assert_eq!((transfer.id(), checked.id), (id, id));
    if [Venue::MainLedger, Venue::Head].into_iter().any(|it| check_shape(&transfer, it).is_ok()) {
        let json = serde_json::to_string(&transfer).unwrap();
        assert!(serde_json::from_str::<Transfer>(&json).ok().is_none_or(|it| it == transfer));
    }
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    check(bytes);
    for mut edited in headwater_fuzz::sample_transfers() {
        headwater_fuzz::edit(&mut edited, bytes);
        check(&edited);
    }
});
