//! What cannot be read for a time is never destroyed, and is used again once it can.

use std::io::ErrorKind;

use headwater_format::encode;
use headwater_store::{
    Backlog, Disk, FakeDisk, FetchedRound, RealDisk, Record, StoreConfig, Trust,
};

use crate::checkpoints::write_checkpoint;
use crate::head::Head;
use crate::history::{NOT_HERE_YET, Past, files};
use crate::model::*;

fn segments(disk: &FakeDisk) -> Vec<String> {
    disk.list().unwrap().into_iter().filter(|name| name.starts_with("log-")).collect()
}

fn contents(disk: &FakeDisk, name: &str) -> Vec<u8> {
    let file = disk.open(name).unwrap();
    file.read_vec(0, file.size().unwrap() as usize).unwrap()
}

/// The file that has a transfer of that round, and where.
fn place_of(disk: &FakeDisk, round: u64) -> Option<(String, u64)> {
    let bytes = encode(&transfer(3 * round));
    disk.list().unwrap().into_iter().filter(|name| name.contains("log-")).find_map(|name| {
        let offset = contents(disk, &name).windows(bytes.len()).position(|at| at == bytes)?;
        Some((name, offset as u64))
    })
}

/// History has none of its rounds yet.
fn logged(config: StoreConfig) -> FakeDisk {
    let disk = FakeDisk::new(1);
    let (mut log, ..) = open_fake(&disk, config);
    (1..=14).for_each(|number| log.append(&certified_round(number)).unwrap());
    disk.crash();
    disk
}

/// Long enough to reuse every segment that is free.
fn go_on(disk: &FakeDisk) {
    for _ in 0..3 {
        disk.crash();
        let (mut log, db, _) = open_fake(disk, UNPRUNED);
        for _ in 0..20 {
            log.append(&certified_round(db.rounds().end.max(1))).unwrap();
            db.upkeep(0).unwrap();
        }
    }
}

#[test]
fn rounds_that_give_read_errors_are_not_overwritten() {
    for rebases in [false, true] {
        let disk = logged(UNPRUNED);
        disk.fail_to_read(Some(&place_of(&disk, 7).unwrap().0));
        let (mut log, db, _) = open_fake(&disk, UNPRUNED);
        assert!(db.round(7).is_err() && db.rounds().start == 1);
        match rebases {
            true => log.append(&[Record::Rebase(100)]).unwrap(),
            false => log.append(&[Record::Closing]).unwrap(),
        }
        go_on(&disk);
        disk.fail_to_read(None);
        assert_eq!((1..=7).find(|round| place_of(&disk, *round).is_none()), None);
    }
}

#[test]
fn one_error_has_all_of_its_segment_fetched_and_the_copy_outlasts_a_power_cut() {
    let disk = logged(StoreConfig::default());
    open_fake(&disk, UNPRUNED).0.append(&certified_round(15)).unwrap();
    let (_, db, _) = open_fake(&disk, UNPRUNED);
    let fetch = |number| {
        let certificate = db.certificate(number).unwrap();
        FetchedRound { certificate, ..db.replayable(number).unwrap().unwrap() }
    };
    let copies: Vec<_> = (1..=14).map(fetch).collect();
    disk.fail_to_read(Some(&place_of(&disk, 2).unwrap().0));
    assert!(db.replayable(2).is_err());
    assert_eq!(db.lacking_rounds(0), Some(1..15));
    db.keep_fetched(&copies).unwrap();
    assert_eq!(db.lacking_rounds(0), None);
    disk.crash();
    let (_, db, _) = open_fake(&disk, UNPRUNED);
    assert_eq!((db.replayable(2).unwrap().as_ref(), db.rounds()), (copies.get(1), 1..16));
}

#[test]
fn sound_rounds_that_a_start_drops_are_not_overwritten() {
    let disk = logged(UNPRUNED);
    disk.remove(&place_of(&disk, 7).unwrap().0).and_then(|()| disk.sync_directory()).unwrap();
    go_on(&disk);
    assert!(place_of(&disk, 1).unwrap().0.starts_with("aside-"));

    let disk = logged(StoreConfig::default());
    let (name, offset) = place_of(&disk, 2).unwrap();
    disk.rot_at(&name, offset);
    open_fake(&disk, UNPRUNED).0.append(&[Record::Rebase(100)]).unwrap();
    go_on(&disk);
    assert!(place_of(&disk, 14).is_some());
}

#[test]
fn nothing_is_set_aside_that_history_has() {
    let disk = logged(UNPRUNED);
    open_fake(&disk, UNPRUNED).1.flush_history().unwrap();
    disk.fail_to_read(Some(&place_of(&disk, 7).unwrap().0));
    let (mut log, db, _) = open_fake(&disk, UNPRUNED);
    assert!(db.round(7).is_err());
    log.append(&[Record::Rebase(100)]).unwrap();
    go_on(&disk);
    assert!(!disk.list().unwrap().iter().any(|name| name.contains("-log-")));
}

#[test]
fn a_checkpoint_that_could_not_be_read_is_used_again_once_it_can() {
    for fails_at_start in [false, true] {
        let disk = logged(UNPRUNED);
        let (_, db, _) = open_fake(&disk, UNPRUNED);
        write_checkpoint(&db, 5).unwrap();
        let (written, piece) = (db.checkpoints(), db.piece(5, 0).unwrap());
        disk.fail_to_read(Some("checkpoint-000000000005"));
        let db = if fails_at_start { open_fake(&disk, UNPRUNED).1 } else { db };
        assert!(fails_at_start || db.piece(5, 0).is_err());
        db.read_again();
        assert_eq!((db.checkpoints(), db.unread_checkpoints()), (vec![], vec![5]));
        disk.fail_to_read(None);
        db.read_again();
        assert_eq!((db.checkpoints(), db.piece(5, 0).unwrap()), (written, piece));
    }
}

#[test]
fn history_gets_those_rounds_once_they_can_be_read_again() {
    let mut past = Past::with_pauses(Head::busy(), 60, |_| {});
    past.head.disk.fail_to_read(Some(&segments(&past.head.disk)[4]));
    for _ in 0..3 {
        past.head.restart();
        past.head.save(&[]);
        while past.head.db.flush_history().is_err() {}
        past.head.keep_up();
        past.head.db.read_again();
        past.head.db.pause_filling(past.head.db.newest_hole().unwrap().end, true).unwrap();
        assert_eq!(past.head.db.history_from(), 1);
    }
    past.head.disk.fail_to_read(None);
    past.head.db.read_again();
    past.head.keep_up();
    assert_eq!(past.head.db.holes(), []);
    past.assert_whole(&past.head.db);
}

#[test]
fn a_segment_is_kept_although_its_marker_could_not_be_written_at_first() {
    let disk = logged(UNPRUNED);
    let (mut log, db, _) = open_fake(&disk, UNPRUNED);
    db.flush_history().and_then(|()| db.upkeep(0)).unwrap();
    disk.set_read_only(true);
    log.append(&[Record::Rebase(0)]).unwrap_err();
    disk.set_read_only(false);
    log.append(&[Record::Rebase(100)]).unwrap();
    go_on(&disk);
    assert!(place_of(&disk, 7).unwrap().0.starts_with("aside-"));
}

#[test]
fn an_older_hole_is_filled_from_aside_although_the_newest_cannot_be() {
    let mut past = Past::with_pauses(Head::busy(), 60, |_| {});
    let name = segments(&past.head.disk).remove(4);
    let sound = contents(&past.head.disk, &name);
    let file = past.head.disk.open(&name).unwrap();
    file.write_at(0, &vec![0; sound.len()]).and_then(|()| file.sync()).unwrap();
    past.head.restart();
    for _ in 0..200 {
        past.head.save(&[]);
        past.head.keep_up();
        past.head.db.flush_history().unwrap();
    }
    past.head.disk.open(&format!("aside-{name}")).unwrap().write_at(0, &sound).unwrap();
    past.head.disk.open(&format!("aside-{name}")).unwrap().sync().unwrap();
    let mut parts = files(&past.head, ".part");
    parts.sort();
    past.head.disk.remove(&parts[parts.len() / 2]).unwrap();
    past.head.disk.folder("history").sync_directory().unwrap();
    past.head.restart();
    let holes = past.head.db.holes();
    assert_eq!(holes.len(), 2, "{holes:?}");
    past.head.db.fill_from_aside(&MANIFEST).unwrap();
    assert_eq!(past.head.db.holes(), holes[1..]);
}

#[test]
fn the_segment_of_a_round_that_does_not_replay_is_kept() {
    let disk = logged(UNPRUNED);
    let (mut log, db, _) = open_fake(&disk, UNPRUNED);
    db.flush_history().unwrap();
    log.append(&[Record::Rebase(0), Record::Rebase(100)]).unwrap();
    go_on(&disk);
    assert!(place_of(&disk, 7).unwrap().0.starts_with("aside-"));
}

#[test]
fn rounds_that_damage_cuts_off_are_kept_for_a_replay_although_history_has_them() {
    let disk = logged(UNPRUNED);
    open_fake(&disk, UNPRUNED).1.flush_history().unwrap();
    let (name, offset) = place_of(&disk, 7).unwrap();
    assert!(disk.rot_at(&name, offset));
    let (_, db, _) = open_fake(&disk, UNPRUNED);
    assert_eq!(db.round(7).ok().flatten(), None);
    db.upkeep(0).unwrap();
    assert!(place_of(&disk, 1).unwrap().0.starts_with("aside-"));
}

#[test]
fn a_part_that_failed_a_read_is_served_again_once_it_can_be_read() {
    let mut past = Past::new(Head::busy(), 200);
    past.head.restart();
    let (db, disk) = (&past.head.db, &past.head.disk);
    disk.fail_to_read(Some(&files(&past.head, ".part")[1]));
    while db.scrub_history().unwrap() {}
    db.pause_filling(db.newest_hole().unwrap().end, true).unwrap();
    db.read_again();
    assert!(db.history_from() == 1 && db.newest_hole().is_some());
    disk.fail_to_read(None);
    db.read_again();
    assert_eq!((db.history_from(), db.holes()), (1, vec![]));
    past.assert_whole(db);
}

#[test]
fn a_file_that_the_file_system_calls_corrupt_is_done_without() {
    const EBADMSG: i32 = 74;
    const EUCLEAN: i32 = 117;
    for error in [EBADMSG, EUCLEAN] {
        let disk = logged(UNPRUNED);
        write_checkpoint(&open_fake(&disk, UNPRUNED).1, 5).unwrap();
        disk.set_read_error(error);
        disk.fail_to_read(Some("checkpoint-000000000005"));
        assert_eq!(open_fake(&disk, UNPRUNED).1.checkpoints(), []);
    }
}

#[test]
fn a_folder_whose_mount_is_away_has_lost_nothing_and_is_not_written_beneath() {
    let parent = tempfile::tempdir().unwrap();
    let (data, away) = (parent.path().join("data"), parent.path().join("away"));
    let open = || {
        let disk = std::sync::Arc::new(RealDisk::open(&data).unwrap());
        headwater_store::open(disk, MANIFEST.head_id(), UNPRUNED).unwrap()
    };
    let (mut log, db, _) = open();
    (1..=14).for_each(|number| log.append(&certified_round(number)).unwrap());
    write_checkpoint(&db, 5).unwrap();
    drop((log, db));
    let (mut log, db, _) = open();
    std::fs::rename(&data, &away).and_then(|()| std::fs::create_dir(&data)).unwrap();
    assert!(db.round(2).is_err() && db.piece(5, 0).is_err());
    assert!(log.append(&certified_round(15)).is_err());

    std::fs::remove_dir(&data).and_then(|()| std::fs::rename(&away, &data)).unwrap();
    log.append(&[]).unwrap();
    db.read_again();
    assert_eq!((db.rounds(), db.checkpoints().len(), db.has_unread()), (1..16, 1, false));
}

#[test]
fn a_start_that_reads_only_the_log_takes_no_history_for_another_heads() {
    let mut past = Past::new(Head::busy(), 200);
    let disk = past.head.disk.clone();
    disk.fail_to_read(Some("identity"));
    disk.fail_to_open(Some(("history/0", ErrorKind::TimedOut)));
    past.head.restart();
    disk.fail_to_read(None);
    disk.fail_to_open(None);
    past.head.db.read_again();
    past.assert_whole(&past.head.db);
    assert!(!disk.list().unwrap().iter().any(|name| name.contains("foreign")));
}

#[test]
fn a_part_that_gives_errors_is_not_set_aside_with_another_heads_files() {
    let mut past = Past::new(Head::busy(), 200);
    let (disk, parts) = (past.head.disk.clone(), files(&past.head, ".part"));
    disk.create("history/head-of-another").and_then(|_| disk.sync_directory()).unwrap();
    disk.folder("history").sync_directory().unwrap();
    disk.fail_to_read(Some(&parts[3]));
    past.head.restart();
    assert_eq!(files(&past.head, ".part"), parts);
}

/// Making it again means reading all of history, which may be in an object store.
#[test]
fn historys_index_outlives_read_errors() {
    for fails_at_start in [false, true] {
        let mut past = Past::new(Head::busy(), 200);
        past.head.restart();
        let (disk, runs) = (past.head.disk.clone(), files(&past.head, ".index"));
        assert!(runs.len() > 1);
        if fails_at_start {
            disk.fail_to_read(Some(&runs[0]));
            past.head.restart();
        } else {
            disk.set_reads_failing(true);
            assert_eq!(past.answer(&past.head.db, &past.paid[0].0), NOT_HERE_YET);
        }
        past.head.db.read_again();
        assert!(past.head.db.has_unread());
        disk.fail_to_read(None);
        disk.set_reads_failing(false);
        past.head.db.read_again();
        assert_eq!((files(&past.head, ".index"), past.head.db.has_unread()), (runs, false));
        past.assert_whole(&past.head.db);
    }
}

#[test]
fn an_index_that_never_reads_again_goes_once_it_has_been_made_anew() {
    let mut past = Past::new(Head::busy(), 200);
    past.head.restart();
    // A look-up passes over the newest, whose rounds the log has too.
    let size = |name: &String| past.head.disk.open(name).unwrap().size().unwrap();
    let bad = files(&past.head, ".index").into_iter().max_by_key(size).unwrap();
    past.head.disk.fail_to_read(Some(&bad));
    past.answer(&past.head.db, &past.paid[0].0);
    assert!(past.head.db.has_unread());
    past.head.keep_up();
    past.head.db.read_again();
    past.assert_whole(&past.head.db);
    assert!(!files(&past.head, ".index").contains(&bad) && !past.head.db.has_unread());
}

#[test]
fn an_unproven_copy_does_not_replace_version_1_rounds_that_give_errors() {
    let past = Past::new(Head::of_version_1(), 200);
    let own = past.head.copy();
    let parts = files(&own, ".part");
    own.disk.fail_to_read(Some(&parts[0]));
    while own.db.scrub_history().unwrap() {}
    let hole = own.db.newest_hole().unwrap();
    let copy = hole.map(|number| past.head.db.applied_round(number).unwrap()).collect();
    own.db.fill_on_word(&MANIFEST, copy, Trust::SomePeers).unwrap();
    own.disk.fail_to_read(None);
    own.db.read_again();
    while own.db.tidy_history().unwrap() != Backlog::None {}
    assert_eq!((own.db.payers_from(), files(&own, ".part")), (1, parts));
}

#[test]
fn rounds_stay_unproven_while_their_part_may_read_again() {
    let past = Past::new(Head::of_version_1(), 200);
    let own = past.newcomer();
    let fill = |trust| {
        let hole = own.db.newest_hole().unwrap();
        let copy = hole.map(|number| past.head.db.applied_round(number).unwrap()).collect();
        own.db.fill_on_word(&MANIFEST, copy, trust).unwrap();
    };
    fill(Trust::SomePeers);
    own.disk.fail_to_read(Some(&files(&own, ".part")[0]));
    while own.db.scrub_history().unwrap() {}
    fill(Trust::AllPeers);
    assert!(own.db.payers_from() > 1);
}
