//! Checkpoint files.

use std::io;

use headwater_format::{CheckpointRef, Hash};
use headwater_store::{Database, Disk, FakeDisk, checkpoint_digest, piece_hash};

use crate::model::*;

/// Checkpoint 7 also has one that is long enough to be packed.
pub fn pieces(number: u64) -> Vec<Vec<u8>> {
    let piece = |index| vec![number as u8 + index; 300 * usize::from(index)];
    let indexes = (0..3).chain((number == 7).then_some(10)).chain(3..5);
    indexes.map(piece).collect()
}

fn hashes(number: u64) -> Vec<Hash> {
    pieces(number).iter().map(|piece| piece_hash(piece)).collect()
}

/// Resumes where it can.
pub fn write_checkpoint(db: &Database, number: u64) -> io::Result<CheckpointRef> {
    let kept = db.begin_checkpoint(number, &hashes(number))?;
    pieces(number)[kept..].iter().try_for_each(|piece| db.put_pieces(number, &[piece]))?;
    db.finish_checkpoint(number)
}

pub fn read_checkpoint(db: &Database, number: u64) -> io::Result<Vec<Vec<u8>>> {
    (0..).map_while(|index| db.piece(number, index).transpose()).collect()
}

fn numbers(db: &Database) -> Vec<u64> {
    db.checkpoints().iter().map(|checkpoint| checkpoint.number).collect()
}

#[test]
fn a_crash_at_any_write_leaves_a_checkpoint_whole_or_resumable() {
    let expected = CheckpointRef { number: 7, digest: checkpoint_digest(&hashes(7)) };
    for (writes, seed) in (0..14).flat_map(|writes| (0..20).map(move |seed| (writes, seed))) {
        let disk = FakeDisk::new(seed);
        let db = open_fake(&disk, TINY).1;
        disk.fail_after_writes(writes);
        let finished = write_checkpoint(&db, 7).is_ok();
        assert!(finished || writes < 13);
        disk.crash();
        let (_, db, summary) = open_fake(&disk, TINY);
        assert!(summary.repairs.is_empty());
        if db.checkpoints().is_empty() {
            assert!(!finished);
            write_checkpoint(&db, 7).unwrap();
        }
        assert_eq!(db.checkpoints(), [expected]);
        assert_eq!(db.checkpoint_index(7).unwrap(), Some(hashes(7)));
        assert_eq!(read_checkpoint(&db, 7).unwrap(), pieces(7));
    }
}

#[test]
fn resuming_keeps_only_the_pieces_that_match() {
    let disk = FakeDisk::new(1);
    let db = open_fake(&disk, TINY).1;
    assert!(db.put_pieces(7, &[b"not begun"]).is_err());
    db.begin_checkpoint(7, &[]).unwrap();
    for piece in [&pieces(7)[0], &pieces(7)[1], &vec![0xee; 9000]] {
        db.put_pieces(7, &[piece]).unwrap();
    }
    assert_eq!(db.begin_checkpoint(7, &hashes(7)).unwrap(), 2);
    write_checkpoint(&db, 7).unwrap();

    // Writing it again does not put the complete one at risk.
    assert_eq!(db.begin_checkpoint(7, &[]).unwrap(), 0);
    disk.crash();
    assert_eq!(read_checkpoint(&open_fake(&disk, TINY).1, 7).unwrap(), pieces(7));
}

#[test]
fn pieces_whose_sync_failed_are_written_again_when_resumed() {
    for seed in 0..20 {
        let disk = FakeDisk::new(seed);
        let db = open_fake(&disk, TINY).1;
        disk.fail_next_sync();
        assert!(write_checkpoint(&db, 7).is_err());
        write_checkpoint(&db, 7).unwrap();
        disk.crash();
        assert_eq!(read_checkpoint(&open_fake(&disk, TINY).1, 7).unwrap(), pieces(7));
    }
}

#[test]
fn rot_anywhere_in_a_checkpoint_is_found_and_can_be_mended() {
    let whole = FakeDisk::new(1);
    write_checkpoint(&open_fake(&whole, TINY).1, 7).unwrap();
    let name = "checkpoint-000000000007";
    for offset in 0..whole.open(name).unwrap().size().unwrap() {
        let disk = whole.copy();
        assert!(disk.rot_at(name, offset));
        let (_, db, summary) = open_fake(&disk, TINY);
        assert!(!summary.repairs.is_empty() || read_checkpoint(&db, 7).is_err());
        assert_eq!(numbers(&db), [0; 0]);
        write_checkpoint(&db, 7).unwrap();
        assert_eq!(read_checkpoint(&db, 7).unwrap(), pieces(7));
    }
}

#[test]
fn upkeep_keeps_the_certified_checkpoint_the_newer_and_one_usable_older() {
    let disk = FakeDisk::new(1);
    let (mut log, db, _) = open_fake(&disk, TINY);
    (1..=20).for_each(|number| log.append(&certified_round(number)).unwrap());
    for number in [4, 8, 12, 16, 20] {
        write_checkpoint(&db, number).unwrap();
    }
    db.upkeep(12).unwrap();
    assert_eq!(numbers(&db), [8, 12, 16, 20]);

    (21..=200).for_each(|number| log.append(&certified_round(number)).unwrap());
    db.flush_history().unwrap();
    db.upkeep(16).unwrap();
    assert!((14..=17).contains(&db.rounds().start));
    assert_eq!(numbers(&db), [16, 20]);

    db.drop_checkpoint(20).unwrap();
    db.upkeep(16).unwrap();
    assert!(!disk.list().unwrap().iter().any(|name| name.starts_with("trash")));
    disk.crash();
    assert_eq!(numbers(&open_fake(&disk, TINY).1), [16]);
}

#[test]
fn the_next_checkpoint_overwrites_an_outdated_one_of_any_size() {
    for (outdated_bytes, seed) in [1, 100_000].into_iter().zip(1..) {
        let disk = FakeDisk::new(seed);
        let (mut log, db, _) = open_fake(&disk, TINY);
        (1..=20).for_each(|number| log.append(&certified_round(number)).unwrap());
        db.begin_checkpoint(4, &[]).unwrap();
        db.put_pieces(4, &[&vec![9; outdated_bytes]]).unwrap();
        db.finish_checkpoint(4).unwrap();
        [8, 12].into_iter().for_each(|number| _ = write_checkpoint(&db, number).unwrap());
        let has_spare = || disk.list().unwrap().contains(&"headwater-spare-checkpoint".into());

        db.upkeep(12).unwrap();
        assert!(has_spare());
        write_checkpoint(&db, 16).unwrap();
        assert!(!has_spare());
        disk.crash();
        let (_, db, summary) = open_fake(&disk, TINY);
        assert_eq!((numbers(&db), summary.repairs), (vec![8, 12, 16], vec![]));
        assert_eq!(read_checkpoint(&db, 16).unwrap(), pieces(16));
    }
}
