//! Other jobs run beside a load, and take checkpoints back or find that they give errors.

use std::io::ErrorKind;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;

use headwater_format::{
    Address, Body, Chunk, EntryId, Header, Output, Parcel, Proposals, Salt, Seal, SealVersion,
    Signature, Terms, Transfer, Witness, encode,
};
use headwater_ledger::testkit::{self, LEDGER_ID, TestHead};
use headwater_state::check_transfers;
use headwater_store::{Disk, FakeDisk, Record, StoreConfig};

use super::*;

pub fn parcel(transfers: &[&[u8]]) -> Parcel {
    let chunks = Chunk::pack(transfers.iter().copied());
    let seal = Seal {
        round: 1,
        version: SealVersion::V3(Salt::default()),
        chunks: chunks.iter().map(Chunk::hash).collect(),
        clock_ms: 0,
        final_height: 0,
        proposals: Proposals::default(),
    };
    Parcel { seal, signature: Signature([0; 64]).into(), chunks }
}

/// A log that follows on from checkpoint 1.
fn with_checkpoint(disk: &FakeDisk, manifest: &Manifest) -> io::Result<Database> {
    let (mut state, work) = (State::new(manifest, 0), [&b"work"[..]]);
    state.execute(vec![parcel(&work), parcel(&[])], Vec::new(), &[&check_transfers(work)[0]]);
    let pieces = state.image().unwrap().rest();
    let (mut log, db, _) =
        headwater_store::open(Arc::new(disk.clone()), manifest.head_id(), StoreConfig::default())?;
    db.begin_checkpoint(1, &[])?;
    db.put_pieces(1, &pieces)?;
    db.finish_checkpoint(1)?;
    log.append(&[Record::Rebase(1)]).map(|()| db)
}

#[test]
fn errors_that_come_and_go_during_a_load_cost_neither_the_checkpoint_nor_the_log() {
    let terms = Terms { checkpoint_transfers: 1, ..testkit::terms() };
    let (manifest, disk) = (TestHead::new(LEDGER_ID, 0, 2, terms).manifest, FakeDisk::new(0));
    let (db, is_done) = (with_checkpoint(&disk, &manifest).unwrap(), AtomicBool::new(false));
    let from = Source { db: &db, manifest: &manifest, hash_seed: 0 };
    let outcome = || load(from, u64::MAX, 1).map(|it| (it.needs_rebase, it.troubles.len())).ok();
    assert_eq!(outcome(), Some((false, 0)));
    let loss = thread::scope(|scope| {
        scope.spawn(|| {
            while !is_done.load(Ordering::Relaxed) {
                disk.fail_to_open(Some(("checkpoint-", ErrorKind::TimedOut)));
                let _ = db.piece(1, 0);
                thread::yield_now();
                disk.fail_to_open(None);
                db.read_again();
            }
        });
        let loss = (0..1000).filter_map(|_| outcome()).find(|it| *it != (false, 0));
        is_done.store(true, Ordering::Relaxed);
        loss
    });
    assert_eq!((loss, outcome()), (None, Some((false, 0))));
    assert!(!disk.list().unwrap().iter().any(|name| name.starts_with("aside-")));
}

#[test]
fn a_chosen_round_is_checked_and_run_unless_its_bytes_are_not_those_sealed() {
    let manifest = TestHead::new(LEDGER_ID, 0, 2, testkit::terms()).manifest;
    let disk = Arc::new(FakeDisk::new(0));
    let (_, db, _) =
        headwater_store::open(disk, manifest.head_id(), StoreConfig::default()).unwrap();
    let key = manifest.members[0].keys.funds;
    let body = Body::new(vec![EntryId([1; 32])], vec![Output::new(1, Address::owner_only(key))]);
    let witnesses = vec![Witness { key, signature: Signature([7; 64]) }];
    let sealed = parcel(&[&encode(&Transfer { body, witnesses })]);
    let swapped = Parcel { chunks: parcel(&[b"other"]).chunks, ..sealed.clone() };
    let forged_in = |previous, first: &Parcel| {
        let chosen = Chosen { previous, parcels: vec![first.clone(), parcel(&[])], events: vec![] };
        let loaded = load(Source { db: &db, manifest: &manifest, hash_seed: 0 }, u64::MAX, 0);
        let loaded = loaded.unwrap().with_chosen(Some(chosen.into()), u64::MAX, None);
        assert!(loaded.troubles.is_empty() && !loaded.needs_rebase, "a lie is no damage");
        loaded.unlogged.map(|round| round.inputs.forged.clone())
    };
    let previous = Header::first(&manifest).hash();
    assert_eq!(forged_in(previous, &sealed), Some(vec![0]));
    assert_eq!(forged_in(previous, &swapped), None);
    assert_eq!(forged_in(Default::default(), &sealed), None);
}
