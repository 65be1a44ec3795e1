//! Long reads give what single ones do, and leave damage to those.

use std::ops::Range;
use std::sync::Arc;

use headwater_format::{Header, RoundInputs};
use headwater_mutants::with_mutant;
use headwater_store::{Chosen, Database, Disk, FakeDisk, RealDisk, Record, StoreConfig};

use crate::damage::rot_transfer;
use crate::model::*;

pub fn in_bulk(db: &Database, numbers: Range<u64>) -> Vec<(Header, RoundInputs)> {
    let rounds = db.stretches(numbers).into_iter().flat_map(|it| db.rounds_in(&it));
    rounds.map(|(header, inputs, _)| (header, inputs)).collect()
}

pub fn one_by_one(db: &Database, numbers: Range<u64>) -> Vec<(Header, RoundInputs)> {
    let rounds = numbers.map(|number| db.round(number).unwrap().unwrap());
    rounds.map(|it| (it.header.clone(), it.inputs.clone())).collect()
}

#[test]
fn rounds_of_every_size_come_whole() {
    let folder = tempfile::tempdir().unwrap();
    read_rounds_of_every_size(Arc::new(RealDisk::open(folder.path()).unwrap()));
    read_rounds_of_every_size(Arc::new(FakeDisk::new(0)));
}

/// Many end just past their stretch, and a few are longer than one. Half of them take their transfers
/// from an earlier record.
fn read_rounds_of_every_size(disk: Arc<dyn Disk>) {
    let head = round_of(1, &[]).header.head;
    let (mut log, db, _) = headwater_store::open(disk, head, StoreConfig::default()).unwrap();
    for number in 1..=600u64 {
        let words = if number % 100 == 0 { 20_000 } else { 900 + number * number % 701 };
        let noise =
            |at: u64| Vec::from_iter((0..words).flat_map(|it| (at * it * number).to_le_bytes()));
        let round = round_of(number, &Vec::from_iter((1..=4).map(noise)));
        let (previous, parcels) = (round.header.previous, round.inputs.parcels.clone());
        let chosen = Record::Chosen(Chosen { previous, parcels, events: Vec::new() }.into());
        log.append((number % 2 == 0).then_some(chosen).as_slice()).unwrap();
        log.append(&[Record::Round(round)]).unwrap();
    }
    for _ in ["with no index files", "with them"] {
        assert!(db.stretches(1..601).len() > 20);
        for numbers in [1..601, 17..18, 290..550, 601..601] {
            assert!(in_bulk(&db, numbers.clone()) == one_by_one(&db, numbers));
        }
        db.upkeep(0).unwrap();
    }
}

#[test]
fn a_damaged_round_is_left_out_and_the_log_keeps_it_until_it_is_read_alone() {
    let disk = FakeDisk::new(0);
    let (mut log, db, _) = open_fake(&disk, StoreConfig::default());
    (1..=3).for_each(|number| log.append(&certified_round(number)).unwrap());
    rot_transfer(&disk, 2);
    let numbers = Vec::from_iter(in_bulk(&db, 1..4).iter().map(|it| it.0.number));
    assert_eq!((numbers, db.rounds()), (vec![1, 3], 1..4));
}

#[test]
fn a_round_that_was_replaced_is_not_read() {
    let (mut log, db, _) = open_fake(&FakeDisk::new(0), StoreConfig::default());
    for (number, bytes) in [(1, "first"), (2, "replaced"), (2, "second")] {
        log.append(&[Record::Round(round_of(number, &[bytes.into()]))]).unwrap();
    }
    let is_right = || in_bulk(&db, 1..3) == one_by_one(&db, 1..3);
    assert!(is_right());
    assert_eq!(with_mutant("read-replaced-rounds", is_right), Some(false));
}
