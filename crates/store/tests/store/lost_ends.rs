//! The newest segment cannot be read, or has lost its end with no trace in itself.

use std::sync::Arc;

use headwater_store::{Disk, FakeDisk, StoreConfig, open, read_log_alone};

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
fn a_start_that_cannot_read_the_newest_segment_changes_nothing() {
    let (disk, newest) = rested();
    disk.fail_to_read(Some(&newest));
    let writes = disk.writes();
    assert!(read_log_alone(&disk, MANIFEST.head_id()).unwrap().is_damaged);
    assert!(open(Arc::new(disk.clone()), MANIFEST.head_id(), StoreConfig::default()).is_err());
    assert_eq!(disk.writes(), writes);
    disk.fail_to_read(None);
    let (.., facts) = open_fake(&disk, StoreConfig::default());
    assert_eq!((facts.best.unwrap().number(), facts.is_damaged), (2, false));
}

/// Release 0.7 set aside a segment that gave errors, and went on without it.
#[test]
fn a_segment_that_was_set_aside_gives_its_certificate_to_a_later_start() {
    let (disk, newest) = rested();
    disk.rename(&newest, &format!("aside-{newest}")).unwrap();
    let (_, db, facts) = open_fake(&disk, StoreConfig::default());
    assert_eq!((db.certified(), facts.best.unwrap().number()), (Some(1), 2));
}

#[test]
fn a_lost_end_is_not_hidden_by_errors_of_the_file_that_would_show_it() {
    let (disk, newest) = rested();
    disk.open(&newest).unwrap().write_at(0, &[0; 4096]).unwrap();
    disk.fail_to_read(Some("rested-at"));
    assert!(open_fake(&disk, StoreConfig::default()).2.is_damaged);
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
