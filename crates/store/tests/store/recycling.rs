//! The log writes over the segments that it has cut.

use std::sync::Arc;

use headwater_format::{Header, Round, encode};
use headwater_mutants::with_mutant;
use headwater_store::{Backlog, Disk, FakeDisk, Record, StoreConfig};

use crate::checkpoints::write_checkpoint;
use crate::model::*;

fn count(disk: &FakeDisk, prefix: &str) -> usize {
    disk.list().unwrap().iter().filter(|name| name.starts_with(prefix)).count()
}

fn segments(disk: &FakeDisk) -> usize {
    count(disk, "log-")
}

#[test]
fn all_that_a_checkpoint_frees_is_reused_and_no_old_frame_comes_back_after_a_power_cut() {
    for upkeep_keeps_up in [true, false] {
        let disk = FakeDisk::new(1);
        let (mut log, db, _) = open_fake(&disk, UNPRUNED);
        (1..=200).for_each(|number| log.append(&certified_round(number)).unwrap());
        while db.write_history().unwrap() != Backlog::None {}
        db.flush_history().unwrap();
        [199, 200].into_iter().for_each(|number| _ = write_checkpoint(&db, number).unwrap());
        let before = segments(&disk);
        db.upkeep(200).unwrap();
        assert!(before > 40 && db.rounds().start > 190);

        for number in 201..350 {
            log.append(&certified_round(number)).unwrap();
            if upkeep_keeps_up {
                db.upkeep(200).unwrap();
            }
            assert_eq!(segments(&disk), before, "at round {number}");
            let (_, after_cut, summary) = open_fake(&disk.copy(), UNPRUNED);
            let (rounds, first) = (after_cut.rounds(), db.rounds().start.min(201));
            assert!(rounds.start <= first && rounds.end == number + 1, "{rounds:?} at {number}");
            assert_eq!((after_cut.certified(), summary.repairs), (Some(number), vec![]));
        }
    }
}

#[test]
fn the_indexes_of_segments_that_were_cut_are_overwritten_and_answer_for_their_new_ones() {
    let (disk, mut model) = (FakeDisk::new(1), Model::default());
    let (mut log, db, _) = open_fake(&disk, UNPRUNED);
    let mut before = None;
    for number in 1..350 {
        log.append(&certified_round(number)).unwrap();
        certified_round(number).iter().for_each(|record| model.apply(record));
        if number == 200 {
            db.flush_history().unwrap();
            [199, 200].into_iter().for_each(|number| _ = write_checkpoint(&db, number).unwrap());
            before = Some(count(&disk, "index-"));
        }
        db.upkeep(if number < 200 { 0 } else { 200 }).unwrap();
        assert!(before.is_none_or(|it| it > 40 && it.abs_diff(count(&disk, "index-")) <= 1));
    }
    model.check_answers(&db);
    disk.crash();
    model.check_answers(&open_fake(&disk, UNPRUNED).1);
}

/// Logs rounds of about 20 KB at this pace, and cuts the power after each few. Returns how often a spare
/// was seen half full of zeros, once the first segment had shown the pace.
fn spares_being_zeroed(round_ms: u64) -> usize {
    let config = StoreConfig { segment_bytes: 512 << 10, ..UNPRUNED };
    let (disk, mut model, mut seen) = (FakeDisk::new(1), Model::default(), 0);
    let (mut log, db, _) = open_fake(&disk, config);
    for number in 1..100 {
        let transfers: Vec<_> = (0..100).map(|at| encode(&transfer(100 * number + at))).collect();
        let round = Arc::unwrap_or_clone(round_of(number, &transfers));
        let header = Header { time_ms: number * round_ms, ..round.header };
        let certified = Record::Certified(certificate(header.clone()));
        let records = [Record::Round(Arc::new(Round { header, ..round })), certified];
        log.append(&records).unwrap();
        records.iter().for_each(|record| model.apply(record));
        db.upkeep(0).unwrap();
        seen += if number > 30 { count(&disk, "headwater-spare") } else { 0 };
        if number % 3 == 0 {
            let (_, after_cut, summary) = open_fake(&disk.copy(), config);
            assert_eq!((after_cut.rounds(), summary.repairs), (1..number + 1, vec![]));
        }
    }
    let newest = disk.list().unwrap().into_iter().rfind(|name| name.starts_with("log-")).unwrap();
    assert_eq!(disk.open(&newest).unwrap().size().unwrap(), config.segment_bytes);
    disk.crash();
    model.check_answers(&open_fake(&disk, config).1);
    seen
}

#[test]
fn a_log_has_its_spares_filled_with_zeros_at_any_pace() {
    assert!(spares_being_zeroed(100) > 0);
    assert!(spares_being_zeroed(2) > 0);
}

/// After a long log was cut: how many files are trash after each upkeep. A round comes before each but the last.
fn trash_by_upkeep(is_disk_full: bool) -> Vec<usize> {
    let disk = FakeDisk::new(1);
    let (mut log, db, _) = open_fake(&disk, TINY);
    for number in 1..=200 {
        log.append(&certified_round(number)).unwrap();
        db.upkeep(0).unwrap();
    }
    db.flush_history().unwrap();
    [199, 200].into_iter().for_each(|number| _ = write_checkpoint(&db, number).unwrap());
    let upkeep = |number| {
        if number < 205 {
            log.append(&certified_round(number)).unwrap();
        }
        disk.set_capacity(is_disk_full.then(|| disk.used_bytes()));
        db.upkeep(200).unwrap();
        disk.set_capacity(None);
        count(&disk, "trash-")
    };
    (201..=205).map(upkeep).collect()
}

#[test]
fn a_busy_log_frees_a_file_at_a_time_unless_it_pauses_or_the_disk_is_full() {
    let left = trash_by_upkeep(false);
    assert!(left[3] > 30 && left[4] == 0, "{left:?}");
    assert!(left[..4].windows(2).all(|it| it[1] + 1 >= it[0]) && left[3] < left[0], "{left:?}");
    assert_eq!(trash_by_upkeep(true), [0; 5]);
    assert_eq!(with_mutant("free-all-at-once", || trash_by_upkeep(false)), Some(vec![0; 5]));
}
