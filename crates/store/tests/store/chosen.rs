//! A round whose inputs were logged ahead of it.

use std::sync::Arc;

use headwater_format::{Answer, encode};
use headwater_store::{Chosen, FakeDisk, Record, StoreConfig};

use crate::damage::{contents, logs, rot_transfer};
use crate::model::*;

pub fn chosen_for(number: u64) -> Arc<Chosen> {
    let [Record::Round(round), _] = certified_round(number) else { unreachable!() };
    let parcels = round.inputs.parcels.clone();
    Arc::new(Chosen { previous: round.header.previous, parcels, events: Vec::new() })
}

/// Rounds 1 and 2, and the inputs of round 3.
fn logged() -> FakeDisk {
    let disk = FakeDisk::new(0);
    let (mut log, ..) = open_fake(&disk, StoreConfig::default());
    for number in 1..=2 {
        log.append(&[Record::Chosen(chosen_for(number))]).unwrap();
        log.append(&certified_round(number)).unwrap();
    }
    log.append(&[Record::Chosen(chosen_for(3))]).unwrap();
    disk
}

#[test]
fn its_transfers_are_written_once_and_found_as_usual() {
    let (disk, bytes) = (logged(), encode(&transfer(6)));
    let segment = contents(&disk, &logs(&disk)[0]);
    assert_eq!(segment.windows(bytes.len()).filter(|it| *it == bytes).count(), 1);
    let (_, db, _) = open_fake(&disk, StoreConfig::default());
    assert_eq!(Record::Round(db.round(2).unwrap().unwrap()), certified_round(2)[0]);
    let answer = db.verdict(transfer(6).id(), None, None, saved(2)).unwrap();
    assert_eq!(answer, Answer::Saved { snapshot: 2 });
}

#[test]
fn its_inputs_outlast_every_start_until_it_is_logged() {
    let disk = logged();
    for records in [&[Record::Ending][..], &certified_round(3)] {
        let (mut log, _, facts) = open_fake(&disk, StoreConfig::default());
        assert_eq!(facts.chosen, Some(chosen_for(3)));
        log.append(records).unwrap();
    }
    let (_, db, facts) = open_fake(&disk, StoreConfig::default());
    assert_eq!((db.rounds(), facts.chosen), (1..4, None));
}

#[test]
fn damage_to_its_inputs_is_damage_to_the_round() {
    let disk = logged();
    rot_transfer(&disk, 2);
    let (_, db, facts) = open_fake(&disk, StoreConfig::default());
    assert_eq!((db.rounds(), facts.is_damaged), (1..2, true));
}
