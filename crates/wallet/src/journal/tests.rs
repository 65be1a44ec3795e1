use std::os::unix::fs::FileExt;

use headwater_format::TransferId;
use headwater_wallet_engine::{Ending, IdHash, Record};

use super::*;

const HEAD: HeadId = HeadId([1; 32]);
const IDS: [&str; 3] = ["a", "b", "c"];

fn open(folder: &Path) -> Result<(Journal, Contents)> {
    Journal::open(folder, HEAD, &[])
}

fn task(id: &str) -> Task {
    Task { key: IdHash::of(id), id: id.into(), order: None, created_at_ms: None, verdict: None }
}

/// Each id is paid in a commit of its own, which also moves the bookmark past it.
fn paid_journal() -> tempfile::TempDir {
    let folder = tempfile::tempdir().unwrap();
    Journal::create(folder.path(), HEAD).unwrap();
    let account = Address::owner_only(headwater_format::SecretKey::generate().public());
    for (id, snapshot) in IDS.into_iter().zip(1..) {
        let (mut journal, Contents { mut cache, mut memory, .. }) = open(folder.path()).unwrap();
        let record = Record::new(Ending::Saved(TransferId([2; 32])), Some(snapshot));
        cache.add(IdHash::of(id), record).unwrap();
        memory.bookmarks.entry(account).or_default().known_through = snapshot;
        cache.set_memory(&memory).unwrap();
        cache.write(true).unwrap();
        journal.seal.set(Some(cache.sum())).unwrap();
        drop(cache);
        if id == IDS[0] {
            Store::open(&folder.path().join(CACHE_FOLDER), CACHE_FOLDER).unwrap().flush();
        }
    }
    open(folder.path()).unwrap().0.append(&[task("pending")]).unwrap();
    folder
}

fn files_in(folder: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { files_in(&path) } else { vec![path] }).collect()
}

fn copy_folder(from: &Path, to: &Path) {
    fs::create_dir_all(to).unwrap();
    for entry in fs::read_dir(from).unwrap().map(Result::unwrap) {
        match entry.path().is_dir() {
            true => copy_folder(&entry.path(), &to.join(entry.file_name())),
            false => _ = fs::copy(entry.path(), to.join(entry.file_name())).unwrap(),
        }
    }
}

/// The cache may be out of date or empty, but must never claim more than it has.
fn assert_survives(whole: &Path, file: &Path, damage: impl FnOnce(&Path)) {
    let copy = tempfile::tempdir().unwrap();
    copy_folder(whole, copy.path());
    damage(&copy.path().join(file.strip_prefix(whole).unwrap()));
    let use_it = || {
        let (_, contents) = open(copy.path())?;
        IDS.iter().try_for_each(|id| contents.cache.record(IdHash::of(id)).map(drop))?;
        anyhow::Ok(contents)
    };
    // Damage that shows only in a look-up stops the wallet once.
    let Contents { cache, memory, tasks, may_have_forgotten, damage, .. } =
        use_it().or_else(|_| use_it()).unwrap();
    let has_all = IDS.iter().all(|id| cache.record(IdHash::of(id)).unwrap().is_some());
    assert!(has_all || may_have_forgotten, "{file:?} would have an ended id called pending");
    let claimed = memory.bookmarks.values().map(|it| it.known_through).max().unwrap_or(0);
    for id in &IDS[..claimed as usize] {
        assert!(cache.record(IdHash::of(id)).unwrap().is_some(), "{file:?} lost {id} in silence");
    }
    assert!(tasks == [task("pending")] || damage.iter().any(|it| it.contains("send again")));
    assert!(cache.memory().unwrap().is_some() || !damage.is_empty());
}

/// One bit in each `stride` of them, in every file.
fn flip_bits(stride: usize) {
    // Opening a store mostly waits.
    const THREADS: usize = 8;
    let whole = paid_journal();
    for file in files_in(whole.path()) {
        let mut bytes = fs::read(&file).unwrap();
        bytes.truncate(bytes.iter().rposition(|byte| *byte != 0).map_or(0, |last| last + 1));
        println!("{file:?}: {} bytes", bytes.len());
        let flip = |bit: usize| {
            assert_survives(whole.path(), &file, |path| {
                let (file, byte) = (File::options().write(true).open(path).unwrap(), bit / 8);
                file.write_all_at(&[bytes[byte] ^ (1 << (bit % 8))], byte as u64).unwrap();
            })
        };
        std::thread::scope(|scope| {
            for thread in 0..THREADS {
                let bits = (thread * stride..bytes.len() * 8).step_by(THREADS * stride);
                scope.spawn(move || bits.for_each(flip));
            }
        });
    }
}

#[test]
fn a_flipped_bit_is_survived_and_hides_no_payment() {
    flip_bits(509);
}

#[test]
#[ignore = "takes minutes"]
fn every_flipped_bit_is_survived_and_hides_no_payment() {
    flip_bits(1);
}

#[test]
fn a_file_that_is_lost_or_cut_short_is_survived_and_hides_no_payment() {
    let whole = paid_journal();
    for file in files_in(whole.path()) {
        assert_survives(whole.path(), &file, |path| fs::remove_file(path).unwrap());
        for length in [0, 9, 300] {
            assert_survives(whole.path(), &file, |path| {
                File::options().write(true).open(path).unwrap().set_len(length).unwrap()
            });
        }
    }
}

#[test]
fn a_journal_that_is_missing_foreign_or_in_use_is_refused() {
    let folder = tempfile::tempdir().unwrap();
    let complaint = |head| Journal::open(folder.path(), head, &[]).err().unwrap().to_string();
    assert!(complaint(HEAD).contains("no journal"));
    Journal::create(folder.path(), HEAD).unwrap();
    assert!(Journal::create(folder.path(), HEAD).is_err());
    assert!(complaint(HeadId([2; 32])).contains("another head"));
    let (_running, contents) = open(folder.path()).unwrap();
    assert_eq!(contents.damage, [""; 0]);
    assert!(complaint(HEAD).contains("another wallet"));
}

#[test]
fn an_old_cache_vouches_for_history_only_while_it_is_there() {
    let folder = paid_journal();
    let old = folder.path().join(OLD_CACHE_FOLDER);
    open(folder.path()).unwrap().0.append(&[task(IDS[0])]).unwrap();
    fs::rename(folder.path().join(CACHE_FOLDER), &old).unwrap();
    let vouched = |memory: &Memory| memory.bookmarks.values().map(|it| it.known_through).max();

    let (journal, mut contents) = open(folder.path()).unwrap();
    assert_eq!((vouched(&contents.memory), &contents.tasks), (Some(3), &vec![task("pending")]));
    contents.cache.set_memory(&contents.memory).unwrap();
    contents.cache.write(true).unwrap();
    drop((journal, contents));

    fs::remove_dir_all(old).unwrap();
    let (_, contents) = open(folder.path()).unwrap();
    assert_eq!((vouched(&contents.memory), contents.damage.len()), (Some(0), 1));
}

#[test]
fn orders_outlast_the_rewriting_of_their_file() {
    let folder = paid_journal();
    let (mut journal, _) = open(folder.path()).unwrap();
    journal.keep_only(&[task("kept")]).unwrap();
    journal.append(&[task("later")]).unwrap();
    drop(journal);
    let (_, contents) = open(folder.path()).unwrap();
    assert!(!contents.may_have_forgotten);
    assert_eq!((contents.tasks, contents.damage), (vec![task("kept"), task("later")], vec![]));
}

#[test]
fn a_long_log_is_emptied_and_nothing_is_lost_before_or_after() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join(CACHE_FOLDER);
    let open = || Store::open(&path, CACHE_FOLDER).unwrap().with_short_log(CACHE_FOLDER).unwrap();
    let mut sum = 0;
    for numbers in [0..20_000, 20_000..20_010, 20_010..40_000, 0..0] {
        let mut cache = Cache::open(open()).unwrap();
        assert_eq!(cache.sum(), sum);
        for number in numbers {
            let record = Record::new(Ending::Saved(TransferId([2; 32])), Some(number));
            cache.add(IdHash::of(&number.to_string()), record).unwrap();
        }
        cache.write(true).unwrap();
        sum = cache.sum();
    }
    let logs =
        files_in(&path).into_iter().filter(|it| it.extension().is_some_and(|it| it == "jnl"));
    assert!(logs.map(|it| fs::metadata(it).unwrap().len()).sum::<u64>() < 1 << 20);
}
