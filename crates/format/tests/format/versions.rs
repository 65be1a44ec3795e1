//! Both versions of headers, seals and holds, and the step from one to the other.

use headwater_format::*;
use proptest::prelude::*;

use crate::fixture::*;

fn next(header: &Header, mut inputs: RoundInputs, clock_ms: u64) -> Header {
    inputs.number = header.number + 1;
    inputs.parcels.iter_mut().for_each(|parcel| parcel.seal.clock_ms = clock_ms);
    let mut next = header.clone();
    next.begin_round(&inputs, sealed_version(inputs.parcels.iter().map(|parcel| &parcel.seal)));
    next
}

#[test]
fn a_header_can_stay_at_version_1_but_cannot_go_back_to_it() {
    assert!(Header::first(&manifest()).is_v1());
    assert!(next(&header(), round(false), 0).is_v1());
    let upgraded = next(&header(), round(true), 0);
    assert!(!upgraded.is_v1() && !next(&upgraded, round(false), 0).is_v1());
    assert_eq!((upgraded.previous, upgraded.manifest_hash().0), (header().hash(), header().head.0));
}

#[test]
fn time_recovers_after_clocks_ran_ahead_and_remembers_its_peak() {
    let (now_ms, year_ms) = (header().time_ms, 365 * 86_400_000);
    let ahead = next(&header(), round(true), now_ms + year_ms);
    let back = next(&ahead, round(true), now_ms + 1);
    assert_eq!((back.time_ms, back.highest_time_ms()), (now_ms + 1, now_ms + year_ms));
    let after = next(&back, round(true), now_ms + 2);
    let fall = TimeFall { number: back.number, peak_ms: now_ms + year_ms };
    assert_eq!((after.time_ms, after.time_fall()), (now_ms + 2, Some(fall)));
    let again = next(&after, round(true), 5);
    assert_eq!(again.time_fall(), Some(TimeFall { number: again.number, ..fall }));
}

#[test]
fn time_stands_still_for_clocks_a_little_behind_and_always_in_version_1() {
    let now_ms = header().time_ms;
    let still = next(&header(), round(true), now_ms - TIME_SLACK_MS);
    assert_eq!((still.time_ms, still.time_fall()), (now_ms, None));
    assert_eq!(next(&header(), round(false), 5).time_ms, now_ms);
}

#[test]
fn knowing_all_but_one_members_salt_does_not_let_one_test_a_guess() {
    let summary = |inputs| {
        let mut header = next(&header(), inputs, 0);
        set_applied(&mut header, leaves(1), Hash::default());
        header.summary().unwrap()
    };
    let mut guess = round(true);
    guess.parcels[2].seal.version = SealVersion::V2(Salt::default());
    let (real, guess) = (summary(round(true)), summary(guess));
    assert_ne!(real.totals_root, guess.totals_root);
    assert_ne!(real.transfers_root, guess.transfers_root);
    assert_ne!(real.hidden, guess.hidden);
    assert_ne!(key(1).seal_salt(header().head, 1), key(1).seal_salt(header().head, 2));
}

#[test]
fn json_with_fields_of_the_other_version_is_refused() {
    for (header, version) in [(header(), 2), (header_v2(), 1), (header_v2(), 3)] {
        let mut json = serde_json::to_value(&header).unwrap();
        assert_eq!(serde_json::from_value::<Header>(json.clone()).unwrap(), header);
        json["version"] = version.into();
        assert!(serde_json::from_value::<Header>(json).is_err());
    }
}

proptest! {
    /// A liar's hold with any number could enter a log, so no number but 0 can serve as a tag.
    #[test]
    fn seals_and_holds_of_both_versions_decode_to_themselves(
        number in prop_oneof![Just(u64::MAX), Just(2), 1..u64::MAX],
    ) {
        let old = hold_v1(number, &key(1));
        prop_assert_eq!(encode(&old), encode(&(number, old.signature.signature)));
        let holds = vec![old, Hold::new(header().head, number, header().hash(), &key(1)), old];
        prop_assert_eq!(decode::<Vec<Hold>>(&encode(&holds)).unwrap(), holds);
        let seals = [false, true].map(|v2| Seal { round: number, ..round(v2).parcels.remove(0).seal });
        prop_assert_eq!(decode::<[Seal; 2]>(&encode(&seals)).unwrap(), seals);
    }
}

#[test]
fn version_3_takes_the_latest_seal_and_falls_only_at_its_start() {
    let after = |before: &Header, clocks_ms: [u64; 2]| {
        let (mut next, mut inputs) = (before.clone(), round(true));
        for (parcel, clock_ms) in inputs.parcels.iter_mut().zip(clocks_ms.into_iter().cycle()) {
            parcel.seal.clock_ms = clock_ms;
            parcel.seal.version = SealVersion::V3(Default::default());
        }
        next.begin_round(&RoundInputs { number: before.number + 1, ..inputs }, 3);
        next
    };
    let first = after(&header(), [1_000_000, 5]);
    assert_eq!((first.time_ms, first.highest_time_ms()), (1_000_000, header().time_ms));
    assert_eq!(after(&first, [0, 7]).time_ms, 1_000_000);
    assert_eq!(after(&first, [0, 1_000_001]).time_ms, 1_000_001);
}
