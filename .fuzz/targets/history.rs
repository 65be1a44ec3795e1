//! No part of history from a peer causes a panic, and no changed one passes its checks.
#![no_main]

use std::sync::LazyLock;

use headwater_format::{
    Address, AppliedRound, Body, Chunk, Entry, EntryId, EventKind, HeadEvent, Output, Parcel, Seal,
    SealVersion, decode, encode,
};
use headwater_fuzz::{HEAD, edit};
use headwater_ledger::testkit;
use headwater_state::{State, check_transfers};
use headwater_store::{Party, check_excerpts, check_rounds, decode_part, encode_part, movements};

/// A deposit, and a payment in each round. There are two rounds of each version.
static ROUNDS: LazyLock<Vec<AppliedRound>> = LazyLock::new(|| {
    let (key, mut state) = (testkit::key("payer", 0), State::new(&HEAD.manifest, 0));
    let (address, id) = (Address::owner_only(key.public()), Default::default());
    let kind = EventKind::Absorbed { number: 0, id, entries: vec![Entry::new(5, address)] };
    let mut input = EntryId::of_deposit(id, 0);
    let run = |round| {
        let transfer = Body::new(vec![input], vec![Output::new(5, address)]).sign([&key]);
        input = EntryId::of_output(transfer.id(), 0);
        let bytes = encode(&transfer);
        let (chunks, checked) = (Chunk::pack([&bytes[..]]), check_transfers([&bytes[..]]));
        let seal = Seal {
            round,
            version: match round {
                ..=2 => SealVersion::V1,
                3..=4 => SealVersion::V2(Default::default()),
                _ => SealVersion::V3(Default::default()),
            },
            chunks: chunks.iter().map(Chunk::hash).collect(),
            clock_ms: 0,
            final_height: 1,
            proposals: Default::default(),
        };
        let parcels = vec![Parcel { seal, signature: Default::default(), chunks }; 2];
        let events = vec![HeadEvent { height: 1, kind: kind.clone() }];
        AppliedRound::new(&state.execute(parcels, events, &[&checked[0]; 2]), None)
    };
    (1..=6).map(run).collect()
});

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let _ = decode_part(bytes);

    let mut edited = encode(&*ROUNDS);
    edit(&mut edited, bytes);
    let Ok(rounds) = decode::<Vec<AppliedRound>>(&edited) else { return };
    // No round here has a certificate.
    assert!(check_excerpts(&HEAD.manifest, &rounds, &[2, 5]).unwrap_or_default().is_empty());
    // A peer can pack rounds with any numbers, which this side's packer does not expect.
    if rounds.first().is_none_or(|first| first.header.number > u64::MAX / 2) {
        return;
    }
    let Ok((_, rounds)) = decode_part(&encode_part(&rounds).unwrap().1) else { return };
    rounds.iter().for_each(|round| movements(round, Party::Everyone).for_each(drop));
    let is_on_chain = rounds.last().map(|it| &it.header) == ROUNDS.last().map(|it| &it.header);
    if check_rounds(&HEAD.manifest, None, &rounds).is_ok() && is_on_chain {
        for (taken, real) in rounds.iter().rev().zip(ROUNDS.iter().rev()) {
            assert_eq!(taken.header, real.header);
            assert!(real.header.is_v1() || taken == real);
        }
    }
});
