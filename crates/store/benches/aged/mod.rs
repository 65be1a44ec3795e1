//! The same history with an object store, for which a folder stands.

use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Instant;
use std::{fs, io, ops::Range};

use headwater_format::{Answer, Transfer};
use headwater_store::{Backlog, Database, Filled, Horizon, Objects, PartName, Record};
use rand::RngExt;

use crate::measures::{percentiles, resources};
use crate::{Options, link, random, records, start, transfer};

const QUESTIONS: u64 = 300;

pub struct Folder {
    path: PathBuf,
    reads: AtomicU64,
}

impl Objects for Folder {
    fn get_part(&self, part: PartName, bytes: Range<u64>) -> io::Result<Option<Vec<u8>>> {
        self.get(&part.to_string(), bytes)
    }

    fn get(&self, name: &str, bytes: Range<u64>) -> io::Result<Option<Vec<u8>>> {
        self.reads.fetch_add(1, Relaxed);
        let Ok(file) = fs::File::open(self.path_of(name)) else { return Ok(None) };
        let mut found = vec![0; bytes.clone().count()];
        file.read_exact_at(&mut found, bytes.start).map(|()| Some(found))
    }

    fn put(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        fs::write(self.path_of(name), bytes)
    }

    fn delete(&self, name: &str) -> io::Result<()> {
        fs::remove_file(self.path_of(name))
    }
}

impl Folder {
    pub fn under(path: &Path, db: &Database) -> Arc<Self> {
        db.use_object_store(|| {});
        db.make_volumes(db.usual_volumes([0; 32]));
        fs::create_dir_all(path.join("bucket")).unwrap();
        Arc::new(Self { path: path.join("bucket"), reads: 0.into() })
    }

    fn path_of(&self, name: &str) -> PathBuf {
        self.path.join(name.replace('/', "-"))
    }

    pub fn upload(&self, db: &Database) -> io::Result<Backlog> {
        db.note_saved(Horizon { saved: db.written_through(), settled: false });
        let Some(part) = db.next_to_store() else { return Ok(Backlog::None) };
        let bytes = db.local_part(part)?.unwrap();
        if !self.path_of(&part.to_string()).exists() {
            self.put(&part.to_string(), &bytes)?;
        }
        db.on_read_back(part, &bytes).map(|_| Backlog::Large)
    }

    fn look_up(self: &Arc<Self>, db: &Database, sent: &Transfer, saved: u64) -> Answer {
        self.patiently(db, || {
            db.verdict(sent.id(), None, None, Horizon { saved, settled: false }).unwrap()
        })
    }

    fn patiently<T>(self: &Arc<Self>, db: &Database, ask: impl Fn() -> T) -> T {
        loop {
            let answer = ask();
            if !db.is_downloading() {
                return answer;
            }
            for errand in db.take_errands() {
                db.run_errand(errand, &(self.clone() as _)).unwrap();
            }
            for wanted in db.take_downloads() {
                let bytes = self.get_part(wanted.part, wanted.bytes.clone()).unwrap();
                db.on_downloaded(wanted, bytes);
            }
        }
    }
}

pub fn read(options: &Options, path: &Path) {
    let began = Instant::now();
    let ((_log, db), count) = (start(options, path), options.round_transfers);
    let opened = began.elapsed();
    let files = path.join("history").read_dir().unwrap();
    let sizes: Vec<_> = files.map(|file| file.unwrap().metadata().unwrap().len()).collect();
    let (mib, volumes) = (sizes.iter().sum::<u64>() >> 20, db.volumes());
    println!("opened in {opened:.1?}: {} files, {mib} MiB, {} volumes", sizes.len(), volumes.len());
    let (folder, rng) = (Folder::under(path, &db), &mut random(0));
    for (name, nonces) in [("hit", count..options.transfers / 2), ("miss", 1 << 60..1 << 61)] {
        let time = |_| {
            let (sent, began) = (transfer(rng.random_range(nonces.clone())).0, Instant::now());
            let expected =
                |it: Answer| if name == "hit" { it.is_final() } else { it == Answer::Unknown };
            assert!(expected(folder.look_up(&db, &sent, options.transfers / count)));
            began.elapsed()
        };
        let times = percentiles((0..QUESTIONS).map(time).collect());
        println!(
            "{name}: {} reads of the store; ms {times}",
            folder.reads.swap(0, Relaxed) / QUESTIONS
        );
    }
    println!("peak memory {} MiB", resources().1);
    let Some(first) = volumes.last().map(|newest| newest.rounds().end) else { return };
    let mut next = records(first, count);
    link(&mut next, &mut folder.patiently(&db, || db.saved_header(first - 1)).unwrap().hash());

    // A new disk, from where the newest volume ends.
    let (mut log, db) = start(options, &path.join("new"));
    log.append(&[Record::Rebase(first - 1)]).and_then(|_| log.append(&next)).unwrap();
    Folder::under(path, &db);
    let began = Instant::now();
    for volume in volumes.iter().rev() {
        assert_eq!(db.adopt_volume(*volume, &*folder).unwrap(), Filled::Some);
    }
    assert_eq!(folder.look_up(&db, &transfer(count).0, first), Answer::Saved { snapshot: 1 });
    let reads = folder.reads.load(Relaxed);
    println!(
        "a new disk takes the volumes and answers in {:.0?}, with {reads} reads",
        began.elapsed()
    );
}
