//! Read errors that begin once the store is open.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use headwater_store::{Database, Disk, FakeDisk, PatientDisk, StoreConfig, open};

use crate::model::*;

/// The log's only segment gives errors for so many pauses. Also returns how many there have been.
fn failing_for(pauses: u32) -> (Database, Arc<AtomicU32>) {
    let (disk, config) = (FakeDisk::new(1), StoreConfig::default());
    let (mut log, ..) = open_fake(&disk, config);
    (1..=2).for_each(|number| log.append(&certified_round(number)).unwrap());
    disk.crash();
    let paused = Arc::new(AtomicU32::new(0));
    let (count, failing) = (paused.clone(), disk.clone());
    let patient = PatientDisk::new(Arc::new(disk.clone()), move |_| {
        if count.fetch_add(1, Ordering::Relaxed) + 1 == pauses {
            failing.fail_to_read(None);
        }
    });
    let (_, db, _) = open(Arc::new(patient), MANIFEST.head_id(), config).unwrap();
    let segment = disk.list().unwrap().into_iter().find(|name| name.starts_with("log-"));
    disk.fail_to_read(segment.as_deref());
    (db, paused)
}

#[test]
fn errors_that_pass_take_no_round_from_the_log() {
    let (db, _) = failing_for(20);
    assert!(db.round(1).is_ok_and(|round| round.is_some()));
    assert_eq!(db.rounds(), 1..3);
}

#[test]
fn errors_that_last_are_waited_for_once_and_not_for_each_block() {
    let (db, paused) = failing_for(u32::MAX);
    assert!(!db.round(1).is_ok_and(|round| round.is_some()));
    assert_eq!((db.rounds(), paused.load(Ordering::Relaxed)), (3..3, 28));
}
