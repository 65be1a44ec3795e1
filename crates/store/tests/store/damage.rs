//! Bit rot and lost files may shorten the log. They never change an answer.

use std::sync::Arc;

use headwater_format::{Answer, Refusal, Rejection, Transfer, encode};
use headwater_store::{Database, Disk, FakeDisk, Horizon, Record, StoreConfig, open};
use proptest::prelude::*;

use crate::checkpoints::write_checkpoint;
use crate::model::*;

const LAST: u64 = 14;

/// Certified rounds over several segments, all indexed but the last.
fn filled(config: StoreConfig) -> FakeDisk {
    let disk = FakeDisk::new(1);
    let (mut log, db, _) = open_fake(&disk, config);
    for number in 1..=LAST {
        db.upkeep(0).unwrap();
        log.append(&certified_round(number)).unwrap();
    }
    log.append(&[Record::Closing]).unwrap();
    log.append(&[Record::Holds(Vec::new())]).unwrap();
    disk.sync_directory().unwrap();
    disk
}

pub fn logs(disk: &FakeDisk) -> Vec<String> {
    disk.list().unwrap().into_iter().filter(|name| name.starts_with("log-")).collect()
}

pub fn contents(disk: &FakeDisk, name: &str) -> Vec<u8> {
    let file = disk.open(name).unwrap();
    file.read_vec(0, file.size().unwrap() as usize).unwrap()
}

pub fn rot_transfer(disk: &FakeDisk, round: u64) {
    let bytes = encode(&transfer(3 * round));
    let mut places = logs(disk).into_iter().filter_map(|name| {
        Some((contents(disk, &name).windows(bytes.len()).position(|at| at == bytes)?, name))
    });
    let (offset, name) = places.next().unwrap();
    assert!(disk.rot_at(&name, offset as u64 + 9));
}

/// Asks as if the head had settled, when a missed transfer would be called rejected.
fn check_nothing_is_wrong(db: &Database) {
    let at = Horizon { saved: LAST, settled: true };
    for snapshot in 1..=LAST {
        let own = transfer(3 * snapshot);
        let mut rival = own.clone();
        rival.body.outputs[0].amount += 1;
        let ask = |it| db.verdict(Transfer::id(it), Some(&encode(it)), None, at).unwrap();
        let answers = [ask(&own), ask(&rival)];
        let right =
            [Answer::Saved { snapshot }, Answer::Rejected(Rejection::Spent { by: own.id() })];
        let must_know = db.rounds().contains(&snapshot) && db.certified() >= Some(snapshot);
        for (answer, right) in answers.into_iter().zip(right) {
            assert!(
                answer == right || (answer == Answer::Refused(Refusal::NotHereYet) && !must_know),
                "{answer:?}"
            );
        }
    }
    for number in 1..=LAST {
        let [round, certified] = certified_round(number);
        match db.round(number) {
            Ok(Some(found)) => assert_eq!(Record::Round(found), round),
            _ => assert!(!db.rounds().contains(&number)),
        }
        if let Ok(Some(found)) = db.certificate(number) {
            assert_eq!(Record::Certified(found), certified);
        }
    }
}

/// Also through upkeep and a restart, which forgets what reads found out.
fn check_damaged(disk: &FakeDisk, upkeep_first: bool) {
    for _ in 0..2 {
        let (_, db, _) = open_fake(disk, UNPRUNED);
        if upkeep_first {
            db.upkeep(0).unwrap();
        }
        check_nothing_is_wrong(&db);
        db.upkeep(0).unwrap();
        check_nothing_is_wrong(&db);
    }
    let (mut log, db, _) = open_fake(disk, UNPRUNED);
    let next = db.rounds().end;
    log.append(&certified_round(next)).unwrap();
    disk.crash();
    assert_eq!(open_fake(disk, UNPRUNED).1.certified(), Some(next));
}

#[test]
fn rot_anywhere_never_changes_an_answer() {
    let whole = filled(UNPRUNED);
    let mut best_lost = 0;
    for name in whole.list().unwrap() {
        let used = contents(&whole, &name).iter().rposition(|byte| *byte != 0).unwrap_or(0);
        // Shorter than a frame's header, so that every header is hit too.
        for offset in (0..=used as u64).step_by(37) {
            let disk = whole.copy();
            assert!(disk.rot_at(&name, offset));
            let best = open_fake(&disk, UNPRUNED).2.best.unwrap().number();
            assert!(best >= LAST - 1);
            best_lost += u64::from(best < LAST);
            check_damaged(&disk, offset % 2 == 0);
        }
    }
    let certificate_bytes = encode(&certified_round(LAST)[1]).len() as u64 + 41;
    assert!(best_lost <= certificate_bytes / 37 + 1, "only rot in the best itself may lose it");
}

#[test]
fn an_index_built_past_damage_is_not_taken_for_complete() {
    let disk = filled(UNPRUNED);
    let indexes = disk.list().unwrap().into_iter().filter(|name| name.starts_with("index-"));
    indexes.for_each(|name| disk.remove(&name).unwrap());
    rot_transfer(&disk, 2);
    check_damaged(&disk, true);
}

#[test]
fn any_one_file_may_vanish() {
    let whole = filled(UNPRUNED);
    for name in whole.list().unwrap() {
        let disk = whole.copy();
        disk.remove(&name).unwrap();
        check_damaged(&disk, false);
    }
}

#[test]
fn a_damaged_index_costs_no_history() {
    let disk = filled(UNPRUNED);
    for name in disk.list().unwrap().iter().filter(|name| name.starts_with("index-")) {
        assert!(disk.rot_at(name, 1024 + 20));
    }
    let (_, db, _) = open_fake(&disk, UNPRUNED);
    check_nothing_is_wrong(&db);
    assert_eq!(db.rounds(), 1..LAST + 1);
}

#[test]
fn damage_found_by_a_read_is_an_error_and_the_log_starts_after_it() {
    let disk = filled(UNPRUNED);
    rot_transfer(&disk, 3);
    let (_, db, summary) = open_fake(&disk, UNPRUNED);
    assert!(summary.repairs.is_empty());
    assert!(db.round(3).unwrap_err().to_string().contains("damaged at round 3"));
    assert_eq!(db.rounds(), 4..LAST + 1);
    assert_eq!(db.round(3).unwrap(), None);
}

#[test]
fn a_start_keeps_the_run_that_a_state_can_be_rebuilt_from() {
    for (checkpoint, kept) in [(None, 1..6), (Some(3), 1..6), (Some(6), 7..LAST + 1)] {
        let disk = filled(StoreConfig::default());
        if let Some(number) = checkpoint {
            write_checkpoint(&open_fake(&disk, UNPRUNED).1, number).unwrap();
        }
        rot_transfer(&disk, 6);
        let (_, db, summary) = open_fake(&disk, UNPRUNED);
        assert_eq!((db.certified(), db.rounds()), (Some(kept.end - 1), kept));
        assert_eq!((summary.best.unwrap().number(), summary.closing), (LAST, true));
        assert!(summary.repairs[0].contains("is damaged at byte"), "{:?}", summary.repairs);
        check_damaged(&disk, true);
    }
}

#[test]
fn a_frame_inside_a_transfer_is_not_a_record() {
    // The best that a client could do: the bytes of another member's log, which say `Closing`.
    let other = filled(StoreConfig::default());
    let mut planted = contents(&other, &logs(&other)[0]);
    planted.truncate(60_000);
    let disk = FakeDisk::new(2);
    let (mut log, ..) = open_fake(&disk, StoreConfig::default());
    log.append(&[Record::Round(round_of(1, &[encode(&transfer(3)), planted]))]).unwrap();
    log.append(&[Record::Ending]).unwrap();
    rot_transfer(&disk, 1);
    let (_, db, summary) = open_fake(&disk, StoreConfig::default());
    assert_eq!((summary.best, summary.closing, summary.ending), (None, false, true));
    assert_eq!(db.rounds(), 1..1);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(128))]

    #[test]
    fn arbitrary_bytes_in_any_files_cause_no_panic_and_no_wrong_answer(
        edits in prop::collection::vec(
            (any::<prop::sample::Index>(), 0..9000u64, any::<Vec<u8>>(), prop::bool::weighted(0.2)),
            1..6,
        ),
        upkeep_first: bool,
    ) {
        let disk = filled(UNPRUNED);
        write_checkpoint(&open_fake(&disk, UNPRUNED).1, 5).unwrap();
        let names = disk.list().unwrap();
        for (which, offset, bytes, cut) in edits {
            let file = disk.open(which.get::<String>(&names)).unwrap();
            if cut {
                file.resize(offset).unwrap();
            }
            file.write_at(offset, &bytes).unwrap();
            file.sync().unwrap();
        }
        prop_assert!(open(Arc::new(disk.clone()), MANIFEST.head_id(), UNPRUNED).is_ok());
        check_damaged(&disk, upkeep_first);
    }
}
