//! A checkpoint with any bytes changed is loaded or refused without a panic.
#![no_main]

use std::sync::LazyLock;

use headwater_format::{
    Address, Asset, Chunk, Entry, EntryId, EventKind, HeadEvent, Link, Manifest, Offer, Output,
    Parcel, Seal, SealVersion, encode,
};
use headwater_fuzz::{HEAD, edit};
use headwater_ledger::testkit;
use headwater_state::{State, check_transfers, money_in_image};

/// After one round that leaves another asset, a sub-account, a record and an offer.
static WRITTEN: LazyLock<(Manifest, Vec<Vec<u8>>)> = LazyLock::new(|| {
    let (key, mut manifest) = (testkit::key("payer", 0), HEAD.manifest.clone());
    manifest.terms.checkpoint_transfers = 1;
    let (address, id) = (Address::owner_only(key.public()), Default::default());
    let other = Entry { asset: Asset(1), ..Entry::new(9, address.sub_account(3)) };
    let kind = EventKind::Absorbed { number: 0, id, entries: vec![Entry::new(5, address), other] };
    let offer = Offer { taker: other.address, price: None, until: Some(9) };
    let output = Output { offer: Some(offer.into()), ..Output::new(5, address) };
    let (link, inputs) = (Link::new(address, address, vec![]), vec![EntryId::of_deposit(id, 0)]);
    let body = link.into_body(manifest.head_id(), Default::default(), inputs, vec![output]);
    let bytes = encode(&body.sign([&key]));
    let (chunks, checked) = (Chunk::pack([&bytes[..]]), check_transfers([&bytes[..]]));
    let seal = Seal {
        round: 1,
        version: SealVersion::V3(Default::default()),
        chunks: chunks.iter().map(Chunk::hash).collect(),
        clock_ms: 0,
        final_height: 1,
        proposals: Default::default(),
    };
    let parcels = vec![Parcel { seal, signature: Default::default(), chunks }; 2];
    let mut state = State::new(&manifest, 0);
    let round = state.execute(parcels, vec![HeadEvent { height: 1, kind }], &[&checked[0]; 2]);
    assert_eq!(round.header.transfer_count, 1);
    let pieces = state.image().expect("a checkpoint is due").rest();
    (manifest, pieces)
});

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let (manifest, written) = &*WRITTEN;
    let mut pieces = written.clone();
    for edits in bytes.chunks(4) {
        edit(&mut pieces[usize::from(edits[0]) % written.len()], &edits[1..]);
    }
    let is_whole = pieces == *written;
    assert!(money_in_image(pieces.iter().cloned().map(Ok), |_, _| ()).is_ok() || !is_whole);
    assert!(State::restore(manifest, 0, pieces.into_iter().map(Ok)).is_ok() || !is_whole);
});
