//! Directories written by earlier builds keep opening, and foreign ones are refused.

use std::{fs, io, path::PathBuf, sync::Arc};

use headwater_format::HeadId;
use headwater_store::{Disk, FakeDisk, Record, open};
use xxhash_rust::xxh3::xxh3_64;

use crate::checkpoints::{pieces, read_checkpoint, write_checkpoint};
use crate::model::*;

fn fixture() -> PathBuf {
    PathBuf::from(env!("CARGO_MANIFEST_DIR")).join("tests/format-1")
}

/// Every kind of record.
fn records() -> Vec<Record> {
    let header =
        |number| headwater_format::Header { number, ..headwater_format::Header::first(&MANIFEST) };
    let chunks = headwater_format::Chunk::pack([&b"pending"[..]]);
    let mut records = vec![Record::Certified(certificate(header(0))), Record::Rebase(2)];
    records.extend((3..9).flat_map(certified_round));
    records.extend([Record::Best(certificate(header(12))), Record::Holds(crate::head::holds(8))]);
    records.extend([Record::Pending { replaces: true, chunks }, Record::Closing, Record::Ending]);
    records
}

#[test]
fn format_1_still_opens() {
    let disk = FakeDisk::new(1);
    for entry in fs::read_dir(fixture()).unwrap().map(Result::unwrap) {
        let file = disk.create(entry.file_name().to_str().unwrap()).unwrap();
        file.write_at(0, &fs::read(entry.path()).unwrap()).unwrap();
    }
    let mut model = Model::default();
    records().iter().for_each(|record| model.apply(record));
    let (_, db, summary) = open_fake(&disk, UNPRUNED);
    assert_eq!((&summary, db.rounds()), (&model.facts, 3..9));
    assert!(model.is_in(&db, &summary));
    model.check_answers(&db);
    assert_eq!(read_checkpoint(&db, 2).unwrap(), pieces(2));
}

#[test]
#[ignore = "writes the fixture of a new format version; an old one is never written again"]
fn write_fixture() {
    let disk = FakeDisk::new(1);
    let (mut log, db, _) = open_fake(&disk, UNPRUNED);
    records().chunks(2).for_each(|records| log.append(records).unwrap());
    write_checkpoint(&db, 2).unwrap();
    db.upkeep(2).unwrap();
    fs::create_dir(fixture()).unwrap();
    for name in disk.list().unwrap() {
        let file = disk.open(&name).unwrap();
        let bytes = file.read_vec(0, file.size().unwrap() as usize).unwrap();
        fs::write(fixture().join(name), bytes).unwrap();
    }
}

#[test]
fn another_heads_directory_is_refused_even_without_its_identity_file() {
    let disk = FakeDisk::new(1);
    open_fake(&disk, TINY).0.append(&certified_round(1)).unwrap();
    for _ in 0..2 {
        let error = open(Arc::new(disk.clone()), HeadId([3; 32]), TINY).err().unwrap();
        assert!(error.to_string().contains(&format!("belongs to head {}", MANIFEST.head_id())));
        let _ = disk.remove("identity");
    }
    assert_eq!(open_fake(&disk, TINY).1.certified(), Some(1));
}

#[test]
fn an_unknown_version_is_refused_and_nothing_is_written() {
    let disk = FakeDisk::new(1);
    let text = "headwater storage format 6\nanything else\n";
    let identity = format!("{text}check {:016x}\n", xxh3_64(text.as_bytes()));
    disk.create("identity").unwrap().write_at(0, identity.as_bytes()).unwrap();
    let writes = disk.writes();
    let error = open(Arc::new(disk.clone()), MANIFEST.head_id(), TINY).err().unwrap();
    assert_eq!((error.kind(), disk.writes()), (io::ErrorKind::Unsupported, writes));
    assert!(error.to_string().contains("storage format 6"));
}

/// Release 0.9.0 reads up to format 4. It must refuse a newer folder whatever its log happens to hold.
#[test]
fn a_folder_that_this_build_has_opened_is_closed_to_earlier_releases() {
    let disk = FakeDisk::new(1);
    let text = format!("headwater storage format 4\nhead {}\n", MANIFEST.head_id());
    let identity = format!("{text}check {:016x}\n", xxh3_64(text.as_bytes()));
    disk.create("identity").unwrap().write_at(0, identity.as_bytes()).unwrap();
    open_fake(&disk, TINY);
    let file = disk.open("identity").unwrap();
    let now = file.read_vec(0, file.size().unwrap() as usize).unwrap();
    assert!(now.starts_with(b"headwater storage format 5\n"));
}
