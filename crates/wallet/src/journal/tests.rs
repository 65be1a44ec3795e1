use std::collections::BTreeSet;
use std::os::unix::fs::FileExt;

use headwater_book::{Durable, IdHash, Rows, Source};
use headwater_format::TransferId;

use super::*;

const HEAD: HeadId = HeadId([1; 32]);

fn open(folder: &Path) -> Result<(Journal, Contents)> {
    Journal::open(folder, HEAD, &[])
}

pub fn task(id: &str) -> Task {
    Task {
        key: IdHash::of(id),
        id: id.into(),
        order: None,
        created_at_ms: None,
        verdict: None,
        valid_until: None,
        is_funded: false,
        batch: None,
        is_begun: false,
        is_bulk: false,
        token: None,
        senders: Vec::new(),
        arrived_ms: None,
    }
}

fn create(folder: &Path) -> Result<()> {
    Journal::create(folder, HEAD, |_, cache| Ok(cache.begin(HEAD)?))
}

/// Its cache has had three commits. Gives the sum of its rows before them, and after each.
fn used_journal() -> (tempfile::TempDir, Vec<u128>) {
    let folder = tempfile::tempdir().unwrap();
    create(folder.path()).unwrap();
    let mut sums = vec![open(folder.path()).unwrap().1.cache.sum()];
    for number in 0..3 {
        let (_journal, Contents { mut cache, seal, .. }) = open(folder.path()).unwrap();
        cache.list_source(Source::Unknown(TransferId([number; 32]))).unwrap();
        seal.unwrap().set(Some(cache.sum())).unwrap();
        sums.push(cache.sum());
        if number == 0 {
            // Enough to leave the log when the cache closes. No row of the cache's is among them.
            let filler = (0..20u8).map(|at| ([b'b', at][..].into(), vec![at; 60_000]));
            cache.rows().clone().write(filler.collect(), Durable::Now).unwrap();
        }
    }
    open(folder.path()).unwrap().0.append(&[task("pending")]).unwrap();
    (folder, sums)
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

/// The cache may be out of date or empty, but only as it once was whole, and never in silence.
fn assert_survives(whole: &Path, sums: &[u128], file: &Path, damage: impl FnOnce(&Path)) {
    let copy = tempfile::tempdir().unwrap();
    copy_folder(whole, copy.path());
    damage(&copy.path().join(file.strip_prefix(whole).unwrap()));
    // Damage that shows only in a look-up stops the wallet once.
    let Contents { cache, tasks, may_have_forgotten, damage, .. } =
        open(copy.path()).or_else(|_| open(copy.path())).unwrap().1;
    assert!(sums.contains(&cache.sum()), "{file:?} left a cache that never was");
    assert!(
        sums.last() == Some(&cache.sum()) || may_have_forgotten,
        "{file:?} would have an ended id called pending"
    );
    assert!(tasks == [task("pending")] || damage.iter().any(|it| it.contains("send again")));
    assert!(cache.sum() != sums[0] || !damage.is_empty());
}

/// One bit in each `stride` of them, in every file.
fn flip_bits(stride: usize) {
    // Opening a store mostly waits.
    const THREADS: usize = 8;
    let (whole, sums) = used_journal();
    for file in files_in(whole.path()) {
        let mut bytes = fs::read(&file).unwrap();
        bytes.truncate(bytes.iter().rposition(|byte| *byte != 0).map_or(0, |last| last + 1));
        println!("{file:?}: {} bytes", bytes.len());
        let flip = |bit: usize| {
            assert_survives(whole.path(), &sums, &file, |path| {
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
    let (whole, sums) = used_journal();
    for file in files_in(whole.path()) {
        assert_survives(whole.path(), &sums, &file, |path| fs::remove_file(path).unwrap());
        for length in [0, 9, 300] {
            assert_survives(whole.path(), &sums, &file, |path| {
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
    create(folder.path()).unwrap();
    assert!(create(folder.path()).is_err());
    assert!(complaint(HeadId([2; 32])).contains("another head"));
    let (_running, contents) = open(folder.path()).unwrap();
    assert_eq!(contents.damage, [""; 0]);
    assert!(complaint(HEAD).contains("another wallet"));
}

#[test]
fn orders_outlast_the_rewriting_of_their_file() {
    let (folder, _) = used_journal();
    let (mut journal, _) = open(folder.path()).unwrap();
    journal.keep_only(&[task("kept")]).unwrap();
    journal.append(&[task("later")]).unwrap();
    drop(journal);
    let (_, contents) = open(folder.path()).unwrap();
    assert!(!contents.may_have_forgotten);
    assert_eq!((contents.tasks, contents.damage), (vec![task("kept"), task("later")], vec![]));
}

#[test]
fn a_file_of_orders_that_has_grown_ahead_has_them_all_and_no_damage() {
    let (folder, _) = used_journal();
    let (mut journal, Contents { mut tasks, .. }) = open(folder.path()).unwrap();
    tasks.extend((0..300).map(|number| task(&number.to_string())));
    tasks[1..].chunks(1).for_each(|it| journal.append(it).unwrap());
    drop(journal);
    let bytes = fs::read(folder.path().join(ORDERS_FILE)).unwrap();
    assert!(bytes.ends_with(&[headwater_book::order_log::PADDING; 1000]));
    let (_, contents) = open(folder.path()).unwrap();
    assert_eq!((contents.tasks, contents.damage), (tasks, vec![]));
}

#[test]
fn a_journal_that_was_made_or_opened_here_is_refused_by_the_store_of_earlier_releases() {
    let folder = tempfile::tempdir().unwrap();
    let is_refused = || {
        let opened = headwater_table::Table::open(&folder.path().join(CACHE_FOLDER), "book");
        // Those releases go on after what they take for damage.
        opened.is_err_and(|it| it.kind() != ErrorKind::InvalidData)
    };
    create(folder.path()).unwrap();
    assert!(is_refused());
    put_into_old_store(folder.path(), |_| false);
    open(folder.path()).unwrap().0.append(&[task("pending")]).unwrap();
    assert!(is_refused());
    let Contents { tasks, damage, .. } = open(folder.path()).unwrap().1;
    assert_eq!((tasks, damage), (vec![task("pending")], vec![]));
}

/// As releases 0.8.0 to 0.10.0 kept it, with the row that `is_lost` left out.
fn put_into_old_store(folder: &Path, is_lost: impl Fn(&[u8]) -> bool) {
    let (path, mut rows) = (folder.join(CACHE_FOLDER), std::collections::BTreeMap::new());
    let take =
        |key: &[u8], row: &[u8]| is_lost(key) || rows.insert(key.into(), row.into()).is_none();
    Store::open(&path).unwrap().scan(&[], take).unwrap();
    fs::remove_dir_all(&path).unwrap();
    headwater_table::Table::open(&path, old_store::TABLE).unwrap().write(&rows, true).unwrap();
}

#[test]
fn a_cache_in_the_old_store_is_carried_over_whole_wherever_that_is_interrupted() {
    let (folder, sums) = used_journal();
    let (path, old) = (folder.path().join(CACHE_FOLDER), tempfile::tempdir().unwrap());
    put_into_old_store(folder.path(), |_| false);
    copy_folder(&path, old.path());
    fs::create_dir(path.join("new-rows")).unwrap();
    fs::write(path.join("new-rows/contents"), "half").unwrap();
    for _ in 0..2 {
        let Contents { cache, damage, may_have_forgotten, .. } = open(folder.path()).unwrap().1;
        assert_eq!((cache.sum(), damage, may_have_forgotten), (sums[3], vec![], false));
        let left = fs::read_dir(&path).unwrap().map(|it| it.unwrap().file_name());
        assert_eq!(BTreeSet::from_iter(left), ["rows".into(), "version".into()].into());
        copy_folder(&old.path().join("keyspaces"), &path.join("keyspaces"));
    }
}

#[test]
fn an_old_store_that_has_lost_a_row_is_set_aside() {
    let (folder, sums) = used_journal();
    put_into_old_store(folder.path(), |key| key.starts_with(b"ms") && key.ends_with(&[1; 32]));
    let Contents { cache, damage, may_have_forgotten, .. } = open(folder.path()).unwrap().1;
    assert!(cache.sum() == sums[0] && may_have_forgotten && damage[0].contains("do not add up"));
}
