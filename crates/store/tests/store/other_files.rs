//! Files that are not this node's alone: those of another head, and those with another name.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::{fs, sync::Arc};

use headwater_format::{Answer, HeadId, Header};
use headwater_store::{Backlog, Database, Disk, FakeDisk, RealDisk, Record, StoreConfig, open};

use crate::checkpoints::write_checkpoint;
use crate::head::Head;
use crate::history::{Past, files};
use crate::model::*;
use crate::object_store::upload;

fn contents(folder: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let read = |path: PathBuf| match path.is_dir() {
        true => contents(&path),
        false => [(path.clone(), fs::read(path).unwrap())].into(),
    };
    paths.flat_map(read).collect()
}

fn run(data: &Path, rounds: std::ops::Range<u64>) {
    let disk = Arc::new(RealDisk::open(data).unwrap());
    let (mut log, db, _) = open(disk, MANIFEST.head_id(), TINY).unwrap();
    for number in rounds {
        log.append(&certified_round(number)).unwrap();
        while db.write_history().unwrap() != Backlog::None {}
        if number % 20 == 0 {
            write_checkpoint(&db, number).unwrap();
        }
        db.upkeep(number / 20 * 20).unwrap();
        while db.tidy_history().unwrap() != Backlog::None {}
    }
}

#[test]
fn a_users_file_is_kept_whatever_its_name() {
    let folder = tempfile::tempdir().unwrap();
    let data = folder.path();
    let names = "identity rested-at scratch spare spare-checkpoint draft-fetched trash-notes index-2027 \
                 carried-over checkpoint-1 history/draft-letter history/trash-1 history/unproven-claims";
    let mut written: Vec<_> = names.split(' ').collect();
    run(data, 1..70);
    written.iter().for_each(|name| fs::write(data.join(name), name).unwrap());
    run(data, 70..200);
    let found = contents(data);
    written.retain(|text| found.values().all(|it| it != text.as_bytes()));
    assert_eq!(written, [""; 0]);
}

#[test]
fn a_backup_made_of_links_keeps_every_byte() {
    let folders = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let [data, backup] = folders.each_ref().map(|it| it.path());
    run(data, 1..70);
    // Large files are freed a little at a time.
    fs::write(data.join("history/trash-000000000000000a"), vec![1; 5 << 20]).unwrap();
    for (index, path) in contents(data).keys().enumerate() {
        fs::hard_link(
            path,
            backup.join(format!("{index}-{}", path.file_name().unwrap().display())),
        )
        .unwrap();
    }
    fs::write(backup.join("target"), vec![1; 5 << 20]).unwrap();
    std::os::unix::fs::symlink(backup.join("target"), data.join("trash-000000000000000b")).unwrap();
    let before = contents(backup);
    run(data, 70..200);
    let changed = contents(backup).into_iter().filter(|(path, bytes)| before[path] != *bytes);
    assert_eq!(changed.map(|(path, _)| path).collect::<Vec<_>>(), [] as [PathBuf; 0]);
    assert!(!data.join("history/trash-000000000000000a").exists());
}

const NEXT_HEAD: HeadId = HeadId([9; 32]);
const ROUNDS: u64 = 60;

fn copy_files(from: &FakeDisk, names: &[String], to: &FakeDisk) {
    for name in names {
        let file = from.open(name).unwrap();
        let copy = to.create(name).unwrap();
        copy.write_at(0, &file.read_vec(0, file.size().unwrap() as usize).unwrap()).unwrap();
    }
}

/// Logs [`ROUNDS`] of the next head, until only history has the first of them.
fn run_next_head(disk: &FakeDisk, config: StoreConfig) -> Database {
    let (mut log, db, _) = open(Arc::new(disk.clone()), NEXT_HEAD, config).unwrap();
    for number in db.rounds().end..=ROUNDS {
        let [Record::Round(mut round), _] = certified_round(number) else { unreachable!() };
        let header = Header { head: NEXT_HEAD, ..round.header.clone() };
        Arc::make_mut(&mut round).header = header.clone();
        log.append(&[Record::Round(round), Record::Certified(certificate(header))]).unwrap();
        while db.write_history().unwrap() != Backlog::None {}
        db.upkeep(number).unwrap();
    }
    while db.tidy_history().unwrap() != Backlog::None {}
    assert!(db.rounds().start > 10);
    db
}

fn assert_only_own_answers(db: &Database, old: &Past) {
    (1..=ROUNDS).for_each(|number| assert_eq!(db.saved_header(number).unwrap().head, NEXT_HEAD));
    while db.scrub_history().unwrap() {}
    while db.tidy_history().unwrap() != Backlog::None {}
    for snapshot in 1..=ROUNDS {
        let answer = db.verdict(transfer(3 * snapshot).id(), None, None, saved(ROUNDS));
        assert_eq!(answer.unwrap(), Answer::Saved { snapshot });
    }
    let answer = db.verdict(old.paid[3].0.id(), None, None, saved(ROUNDS));
    assert_eq!(answer.unwrap(), Answer::Unknown);
    let troubles = db.history_status(0).unwrap().troubles;
    assert!(troubles.iter().any(|it| it.contains("another head")), "{troubles:?}");
}

#[test]
fn history_that_an_earlier_head_left_behind_is_kept_and_never_served() {
    for has_left_the_disk in [false, true] {
        let (old, disk) = (Past::new(Head::busy(), 100), FakeDisk::new(3));
        if has_left_the_disk {
            upload(&old.head.db);
        }
        let mut kept = [files(&old.head, ".stored"), files(&old.head, ".part")].concat();
        kept.retain(|name| !has_left_the_disk || name.ends_with(".stored"));
        copy_files(&old.head.disk, &[&kept[..], &files(&old.head, ".index")].concat(), &disk);
        for _ in 0..2 {
            assert_only_own_answers(&run_next_head(&disk, TINY), &old);
            disk.kill();
        }
        let names = disk.list().unwrap();
        let is_kept =
            |path: &String| names.iter().any(|it| it.ends_with(&path["history/".len()..]));
        assert!(kept.iter().all(is_kept));
    }
}

#[test]
fn one_part_of_another_head_among_its_own_is_never_served() {
    let (old, disk) = (Past::new(Head::busy(), 100), FakeDisk::new(3));
    drop(run_next_head(&disk, TINY));
    disk.kill();
    copy_files(&old.head.disk, &files(&old.head, ".part")[1..2], &disk);
    assert_only_own_answers(&run_next_head(&disk, TINY), &old);
}
