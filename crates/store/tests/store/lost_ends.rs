//! The newest segment cannot be read, or has lost its end with no trace in itself.

use std::sync::Arc;

use headwater_store::{Disk, FakeDisk, Record, StoreConfig, open_patiently, read_log_alone};

use crate::model::*;

/// Round 2 is alone in the newest segment, whose name this returns.
fn rested() -> (FakeDisk, String) {
    let disk = FakeDisk::new(1);
    for number in 1..=2 {
        let (mut log, ..) = open_fake(&disk, StoreConfig::default());
        log.append(&certified_round(number)).unwrap();
        log.write_closing_frame().and_then(|()| log.note_rest()).unwrap();
        disk.crash();
    }
    let newest = disk.list().unwrap().into_iter().rfind(|name| name.starts_with("log-"));
    (disk, newest.unwrap())
}

#[test]
fn a_segment_that_one_start_cannot_read_gives_its_certificate_to_a_later_one() {
    let (disk, newest) = rested();
    disk.remove("rested-at").unwrap();
    disk.fail_to_read(Some(&newest));
    assert!(read_log_alone(&disk, MANIFEST.head_id()).unwrap().is_damaged);
    for start in 0..3 {
        let (mut log, db, facts) = open_fake(&disk, StoreConfig::default());
        assert_eq!((facts.best.unwrap().number(), facts.is_damaged), (1, start == 0));
        db.upkeep(0).unwrap();
        log.append(&[Record::Holds(Vec::new())]).unwrap();
        db.upkeep(0).unwrap();
        disk.crash();
    }
    disk.fail_to_read(None);
    assert_eq!(open_fake(&disk, StoreConfig::default()).2.best.unwrap().number(), 2);
}

#[test]
fn a_start_that_waits_out_read_errors_loses_nothing() {
    for (failing_reads, best, is_damaged) in [(3, 2, false), (9, 1, true)] {
        let ((disk, newest), mut waits) = (rested(), 0);
        disk.fail_to_read(Some(&newest));
        let wait = |has_errors: bool| {
            waits += 1;
            disk.fail_to_read(Some(newest.as_str()).filter(|_| waits < failing_reads));
            has_errors && waits <= 3
        };
        let (shared, config) = (Arc::new(disk.clone()), StoreConfig::default());
        let (.., facts) = open_patiently(shared, MANIFEST.head_id(), config, wait).unwrap();
        assert_eq!((facts.best.unwrap().number(), facts.is_damaged), (best, is_damaged));
    }
}

#[test]
fn a_log_that_ends_before_where_it_rested_is_damaged() {
    let losses: [fn(&FakeDisk, &str); 3] = [
        |disk, name| disk.open(name).unwrap().write_at(0, &[0; 4096]).unwrap(),
        |disk, name| disk.open(name).unwrap().resize(0).unwrap(),
        |disk, name| disk.remove(name).unwrap(),
    ];
    assert!(!open_fake(&rested().0, StoreConfig::default()).2.is_damaged);
    for lose in losses {
        let (disk, newest) = rested();
        lose(&disk, &newest);
        assert!(open_fake(&disk, StoreConfig::default()).2.is_damaged);
    }
}
