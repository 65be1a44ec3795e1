//! The three disks keep their promises.

use std::collections::BTreeSet;
use std::os::unix::fs::PermissionsExt;
use std::{fs, io, sync::Arc};

use headwater_store::{Aligned, Disk, FakeDisk, RealDisk, SlowDisk, open};

use crate::model::*;

#[test]
fn a_real_directory_is_private_and_has_one_user_at_a_time() {
    let parent = tempfile::tempdir().unwrap();
    let path = parent.path().join("new/data");
    let start = || open(Arc::new(RealDisk::open(&path)?), MANIFEST.head_id(), TINY);
    let (mut log, db, _) = start().unwrap();
    for number in 1..100 {
        log.append(&certified_round(number)).unwrap();
        db.write_history().unwrap();
        db.upkeep(number).unwrap();
    }
    assert_eq!(RealDisk::open(&path).unwrap_err().kind(), io::ErrorKind::ResourceBusy);
    for path in
        fs::read_dir(&path).unwrap().map(|entry| entry.unwrap().path()).chain([path.clone()])
    {
        assert_eq!(fs::metadata(path).unwrap().permissions().mode() & 0o077, 0);
    }

    drop((log, db));
    let (_, db, summary) = start().unwrap();
    assert_eq!((summary.repairs.len(), db.certified()), (0, Some(99)));
    assert!(db.rounds().all(|number| db.round(number).unwrap().is_some()));
}

#[test]
fn the_slow_disk_holds_writes_back_until_they_are_synced() {
    let inner = FakeDisk::new(1);
    let file = SlowDisk::new(Arc::new(inner.clone())).create("a").unwrap();
    let below = inner.open("a").unwrap();
    file.write_at(0, b"first part").unwrap();
    file.sync().unwrap();
    file.resize(5).unwrap();
    file.write_at(7, b"next").unwrap();
    assert_eq!(file.read_vec(3, 8).unwrap(), b"st\0\0next");
    assert!(file.read_vec(3, 9).is_err());
    assert_eq!(below.read_vec(0, 10).unwrap(), b"first part");
    file.sync().unwrap();
    assert_eq!(below.read_vec(0, 11).unwrap(), b"first\0\0next");
}

#[test]
fn the_slow_disk_holds_back_only_the_newest_of_a_run_of_direct_writes() {
    let inner = FakeDisk::new(1);
    let file = SlowDisk::new(Arc::new(inner.clone())).create("a").unwrap();
    let (below, block) = (inner.open("a").unwrap(), Aligned::padded(b"step"));
    let step = block.as_ref().len() as u64;
    for at in 0..4 {
        file.write_blocks(at * step, &block).unwrap();
        assert_eq!((file.size().unwrap(), below.size().unwrap()), ((at + 1) * step, at * step));
    }
    // What went into the cache must not be saved by a later direct write.
    file.write_at(0, b"over").unwrap();
    (4..6).for_each(|at| file.write_blocks(at * step, &block).unwrap());
    assert_eq!(below.read_vec(0, 4).unwrap(), b"step");
    file.sync().unwrap();
    assert_eq!((below.read_vec(0, 4).unwrap(), below.size().unwrap()), (b"over".into(), 6 * step));
}

#[test]
fn a_fake_crash_keeps_any_subset_of_what_was_unsynced_as_its_seed_dictates() {
    let outcome = |seed| {
        let disk = FakeDisk::new(seed);
        let file = disk.create("a").unwrap();
        file.write_at(0, b"....").unwrap();
        file.sync().unwrap();
        disk.sync_directory().unwrap();
        file.write_at(1, b"xyz").unwrap();
        disk.rename("a", "b").unwrap();
        disk.crash();
        assert!(file.sync().is_err());
        let [name] = &disk.list().unwrap()[..] else { panic!() };
        let bytes = disk.open(name).unwrap().read_vec(0, 4).unwrap();
        assert_eq!(bytes[0], b'.');
        (name.clone(), bytes)
    };
    assert_eq!((0..3000).map(outcome).collect::<BTreeSet<_>>().len(), 2 * 8);
    assert!((0..50).all(|seed| outcome(seed) == outcome(seed)));
}

#[test]
fn a_fake_disk_can_be_copied_rotted_and_wiped() {
    let disk = FakeDisk::new(1);
    open_fake(&disk, TINY).0.append(&certified_round(1)).unwrap();
    let copy = disk.copy();
    let (name, offset) = disk.rot().unwrap();
    let byte = |disk: &FakeDisk| disk.open(&name).unwrap().read_vec(offset, 1).unwrap()[0];
    assert_eq!((byte(&disk) ^ byte(&copy)).count_ones(), 1);
    disk.wipe();
    assert_eq!((disk.used_bytes(), disk.rot()), (0, None));
    assert_eq!(open_fake(&copy, TINY).1.certified(), Some(1));
}
