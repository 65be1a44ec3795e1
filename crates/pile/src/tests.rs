use std::collections::BTreeMap;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use headwater_store::FakeDisk;
use rand::{RngExt, SeedableRng, rngs::StdRng};

use super::*;

type Model = BTreeMap<Vec<u8>, Vec<u8>>;

const HASHED: u8 = b'r';
/// Only what a read needs is checked, and most filters are left in their files.
const SMALL: Settings =
    Settings { hashed: HASHED, log_bytes: 8 << 10, filter_bytes: 256, checked_bytes: 0 };

/// Keys come again, are each other's prefixes, and can be longer than a block.
fn key(rng: &mut StdRng) -> Vec<u8> {
    let hash = xxhash_rust::xxh3::xxh3_64(&rng.random_range(0..3000u32).to_le_bytes());
    let length = match rng.random_range(0..200) {
        0 => 5000,
        1..20 => rng.random_range(0..9),
        _ => rng.random_range(9..12),
    };
    let mut key =
        [&[[b'p', HASHED, HASHED][rng.random_range(0..3)]][..], &hash.to_be_bytes()].concat();
    key.resize(length, 0);
    key
}

fn some_rows(rng: &mut StdRng) -> Model {
    let row = |rng: &mut StdRng| {
        let length = if rng.random_ratio(1, 300) { 9000 } else { rng.random_range(0..60) };
        (key(rng), Vec::from_iter((0..length).map(|_| rng.random_range(0..9))))
    };
    (0..rng.random_range(0..40)).map(|_| row(rng)).collect()
}

fn rows_from(pile: &Pile, first: &[u8], limit: usize) -> io::Result<Model> {
    let mut rows = Model::new();
    pile.scan(first, |key, value| {
        assert!(rows.last_key_value().is_none_or(|last| last.0[..] < *key));
        rows.insert(key.into(), value.into());
        rows.len() < limit
    })?;
    Ok(rows)
}

fn files(folder: &Path) -> Vec<PathBuf> {
    fs::read_dir(folder).unwrap().map(|it| it.unwrap().path()).collect()
}

fn copy_of(folder: &Path) -> tempfile::TempDir {
    let copy = tempfile::tempdir().unwrap();
    for file in files(folder) {
        fs::copy(&file, copy.path().join(file.file_name().unwrap())).unwrap();
    }
    copy
}

/// It ends with short writes in its log. Returns the rows before each of those, and after the last.
fn fill(folder: &Path, seed: u64, writes: usize) -> Vec<Model> {
    let (mut rng, mut model) = (StdRng::seed_from_u64(seed), Model::new());
    let pile = Pile::open(folder, SMALL).unwrap();
    for rows in (0..writes).map(|_| some_rows(&mut rng)) {
        pile.write(&rows).unwrap();
        model.extend(rows);
    }
    pile.begin_log().unwrap();
    let mut models = vec![model];
    for number in 0..3 {
        let rows = Model::from([(vec![HASHED; 9], vec![number]), (vec![number], vec![seed as u8])]);
        pile.write(&rows).unwrap();
        models.push(models[usize::from(number)].clone().into_iter().chain(rows).collect());
    }
    pile.sync().unwrap();
    models
}

#[test]
fn it_reads_as_a_sorted_map_through_merges_and_restarts() {
    let (folder, mut model) = (tempfile::tempdir().unwrap(), Model::new());
    let rng = &mut StdRng::seed_from_u64(1);
    for _ in 0..6 {
        let pile = Pile::open(folder.path(), SMALL).unwrap();
        for _ in 0..150 {
            let (rows, first) = (some_rows(rng), key(rng));
            pile.write(&rows).unwrap();
            model.extend(rows);
            for key in (0..20).map(|_| key(rng)) {
                assert_eq!(pile.get(&key).unwrap().as_ref(), model.get(&key));
            }
            assert!(rows_from(&pile, &first, 50).unwrap().iter().eq(model.range(first..).take(50)));
        }
        assert_eq!(rows_from(&pile, &[], usize::MAX).unwrap(), model);
    }
    let contents = Contents::open(&RealDisk::open(folder.path()).unwrap()).unwrap();
    assert!(contents.first_log > 100 && contents.runs.len() < 30, "runs are not merged");
    assert_eq!(files(folder.path()).len(), contents.runs.len() + 3);
}

#[test]
fn a_program_that_runs_for_only_a_moment_merges_too() {
    let (folder, rng) = (tempfile::tempdir().unwrap(), &mut StdRng::seed_from_u64(2));
    for _ in 0..80 {
        let rows = Model::from_iter((0..20).map(|_| (key(rng), vec![7; 40])));
        Pile::open(folder.path(), SMALL).unwrap().write(&rows).unwrap();
    }
    let contents = Contents::open(&RealDisk::open(folder.path()).unwrap()).unwrap();
    assert!(contents.first_log == 80 && contents.runs.len() < 20);
}

/// The pile is as it once was, or each read that is not fails as damage, and so does the next start.
/// Returns whether it noticed.
fn assert_no_wrong_read(folder: &Path, settings: Settings, models: &[Model]) -> bool {
    let is_damage = |error: io::Error| assert_eq!(error.kind(), ErrorKind::InvalidData, "{error}");
    let Ok(pile) = Pile::open(folder, settings).map_err(is_damage) else { return true };
    let mut has_failed = false;
    let mut fitting = Vec::from_iter(models);
    for key in models.last().unwrap().keys() {
        match pile.get(key).map_err(is_damage) {
            Ok(value) => fitting.retain(|model| model.get(key) == value.as_ref()),
            Err(()) => has_failed = true,
        }
    }
    match rows_from(&pile, &[], usize::MAX).map_err(is_damage) {
        Ok(rows) => fitting.retain(|model| **model == rows),
        Err(()) => has_failed = true,
    }
    assert!(!fitting.is_empty(), "it reads as it never was");
    assert!(!has_failed || pile.write(&Model::new()).is_err());
    drop(pile);
    assert!(!has_failed || Pile::open(folder, settings).map_err(is_damage).is_err());
    has_failed
}

#[test]
fn a_flipped_bit_gives_no_wrong_read_and_a_small_pile_finds_it_at_its_start() {
    let whole = tempfile::tempdir().unwrap();
    let models = fill(whole.path(), 3, 12);
    for file in files(whole.path()) {
        let bytes = fs::read(&file).unwrap();
        let stride = (bytes.len() * 8 / 60) | 1;
        for (byte, bit) in (0..bytes.len() * 8).step_by(stride).map(|it| (it / 8, it % 8)) {
            let [lazy, eager] = [(); 2].map(|()| {
                let copy = copy_of(whole.path());
                let path = copy.path().join(file.file_name().unwrap());
                let file = File::options().write(true).open(path).unwrap();
                file.write_all_at(&[bytes[byte] ^ 1 << bit], byte as u64).unwrap();
                copy
            });
            assert_no_wrong_read(lazy.path(), SMALL, &models[3..]);
            let is_logs_header = file.extension().is_some_and(|it| it == "log") && byte < 16;
            let opened = Pile::open(eager.path(), Settings::new(HASHED));
            assert_eq!(opened.is_ok(), is_logs_header, "{file:?} at {byte}");
        }
    }
}

#[test]
fn a_file_that_is_lost_cut_short_or_from_a_copy_that_went_on_otherwise_gives_no_wrong_read() {
    let whole = tempfile::tempdir().unwrap();
    fill(whole.path(), 4, 12);
    let (other, before) = (copy_of(whole.path()), Pile::open(whole.path(), SMALL).unwrap());
    let first = rows_from(&before, &[], usize::MAX).unwrap();
    drop(before);
    let joined = |it: Model| Model::from_iter(first.clone().into_iter().chain(it));
    let models = Vec::from_iter(fill(whole.path(), 5, 12).into_iter().map(joined));
    let others = Vec::from_iter(fill(other.path(), 6, 12).into_iter().map(joined));
    for file in files(whole.path()) {
        let (name, bytes) = (file.file_name().unwrap(), fs::read(&file).unwrap());
        let cuts = [0, 9, bytes.len() / 2, bytes.len() - 1].map(|it| Some(bytes[..it].to_vec()));
        let foreign = fs::read(other.path().join(name)).ok().filter(|it| *it != bytes);
        for left in cuts.into_iter().chain([None, foreign]) {
            let copy = copy_of(whole.path());
            let path = copy.path().join(name);
            left.as_ref()
                .map_or_else(|| fs::remove_file(&path), |it| fs::write(&path, it))
                .unwrap();
            let has_noticed =
                assert_no_wrong_read(copy.path(), SMALL, &[&others[..], &models].concat());
            let is_log = path.extension().is_some_and(|it| it == "log");
            assert!(has_noticed || (is_log && left.is_some_and(|it| it.len() < 16)), "{name:?}");
        }
    }
}

#[test]
fn a_crash_loses_only_the_writes_from_the_first_torn_one_on() {
    let folder = tempfile::tempdir().unwrap();
    let rows = |number: u8| Model::from([(vec![number], vec![number; 50])]);
    // No chore runs, so that both logs stay.
    let disk = &RealDisk::open(folder.path()).unwrap();
    let chain = Contents::open(disk).unwrap().chain;
    let mut log = Log::open(disk, 0, chain).unwrap().0;
    let mut ends = Vec::new();
    for number in 0..4 {
        let mut bytes = Vec::new();
        block::push_row(&mut bytes, &[number], &[&[number; 50]]);
        log.append(&bytes).unwrap();
        ends.push(fs::read(folder.path().join("0.log")).unwrap().len());
        match number {
            0 => log.sync(disk).unwrap(),
            2 => log = log.next(disk).unwrap(),
            _ => {}
        }
    }
    let bytes = fs::read(folder.path().join("0.log")).unwrap();
    for length in ends[0]..=bytes.len() {
        let copy = copy_of(folder.path());
        fs::write(copy.path().join("0.log"), &bytes[..length]).unwrap();
        let kept = ends.partition_point(|end| *end <= length);
        let mut model = Model::from_iter((0..kept as u8).flat_map(rows));
        for later in [7, 8] {
            let pile = Pile::open(copy.path(), SMALL).unwrap();
            assert_eq!(rows_from(&pile, &[], usize::MAX).unwrap(), model);
            pile.write(&rows(later)).and_then(|()| pile.sync()).unwrap();
            model.extend(rows(later));
        }
    }
}

/// Writes until all is done or the disk fails. `models` has each state that a crash may leave.
fn write_some(
    disk: &FakeDisk,
    rng: &mut StdRng,
    count: usize,
    models: &mut Vec<Model>,
) -> io::Result<()> {
    let pile = Pile::on(Arc::new(disk.clone()), Settings { log_bytes: 1500, ..SMALL })?;
    let found = rows_from(&pile, &[], usize::MAX)?;
    let at = models
        .iter()
        .rposition(|it| *it == found)
        .expect("it reads as it never was, or has lost a synced write");
    // A kill keeps writes that a later power cut can still take.
    models.truncate(at + 1);
    for _ in 0..count {
        let rows = some_rows(rng);
        models.push(models[models.len() - 1].clone().into_iter().chain(rows.clone()).collect());
        pile.write(&rows)?;
        match rng.random_range(0..6) {
            0 => pile.sync().map(|()| _ = models.drain(..models.len() - 1))?,
            1 => pile.sync_soon(),
            _ => {}
        }
    }
    Ok(())
}

#[test]
fn a_power_cut_or_a_kill_at_any_write_or_sync_keeps_all_that_was_synced_and_looks_like_no_damage() {
    const WRITES: usize = 24;
    let whole = FakeDisk::new(0);
    write_some(&whole, &mut StdRng::seed_from_u64(0), WRITES, &mut vec![Model::new()]).unwrap();
    let contents = Contents::open(&whole).unwrap();
    assert!(contents.runs.len() < contents.first_log as usize, "no merge is cut");
    for (last, is_killed) in (0..whole.writes() + 20).flat_map(|it| [(it, false), (it, true)]) {
        let (disk, mut models) = (FakeDisk::new(last), vec![Model::new()]);
        let rng = &mut StdRng::seed_from_u64(0);
        for (writes, count, is_killed) in [(last, WRITES, is_killed), (last % 30, 3, false)] {
            disk.fail_after_writes(writes);
            let ended = write_some(&disk, rng, count, &mut models);
            assert!(
                ended.is_ok() || ended.is_err_and(|it| it.kind() == ErrorKind::Other),
                "at {last}"
            );
            if is_killed { disk.kill() } else { disk.crash() }
        }
        write_some(&disk, rng, 1, &mut models).unwrap();
    }
}

#[test]
fn damage_that_no_read_meets_is_found_in_the_background() {
    let folder = tempfile::tempdir().unwrap();
    fill(folder.path(), 7, 12);
    let values = File::options().write(true).open(folder.path().join(values::FILE)).unwrap();
    values.write_all_at(&[0xff; 4], 40).unwrap();
    let pile = Pile::open(folder.path(), SMALL).unwrap();
    while pile.sync().is_ok() {
        std::thread::yield_now();
    }
    drop(pile);
    assert_eq!(Pile::open(folder.path(), SMALL).err().unwrap().kind(), ErrorKind::InvalidData);
}

#[test]
fn strays_are_left_alone_and_a_second_user_is_refused() {
    let folder = tempfile::tempdir().unwrap();
    fs::create_dir(folder.path().join("@eaDir")).unwrap();
    let models = fill(folder.path(), 8, 12);
    let strays = ["007.log", "notes.run", "0.log.bak"].map(|it| folder.path().join(it));
    strays.iter().for_each(|it| fs::write(it, "mine").unwrap());
    let pile = Pile::open(folder.path(), SMALL).unwrap();
    assert_eq!(rows_from(&pile, &[], usize::MAX).unwrap(), models[3]);
    assert!(strays.iter().all(|it| it.exists()));
    assert_eq!(Pile::open(folder.path(), SMALL).err().unwrap().kind(), ErrorKind::ResourceBusy);
}
