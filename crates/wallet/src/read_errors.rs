//! A file that gives a read error passes for neither missing nor damaged.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use headwater_book::{Event, IdHash, Question, Scope};
use headwater_format::{Address, HeadId, HeaderRef, SecretKey, TransferId};

use crate::archives::Archived;
use crate::claims::Claims;
use crate::journal::Journal;
use crate::keys;
use crate::questions::answer_from;
use crate::webhook::Delivered;

const HEAD: HeadId = HeadId([1; 32]);

/// A link to itself fails every read, even root's.
fn make_unreadable(path: &Path) {
    let _ = fs::remove_file(path);
    std::os::unix::fs::symlink(path, path).unwrap();
}

fn address() -> Address {
    Address::owner_only(SecretKey::generate().public())
}

#[test]
fn remembered_addresses_are_none_only_if_their_file_is_missing() {
    let folder = tempfile::tempdir().unwrap();
    let (journal, mut damage) = (folder.path(), Vec::new());
    assert!(keys::remembered(journal).unwrap().is_empty());
    fs::write(journal.join("accounts"), "both copies are bad").unwrap();
    assert!(keys::remembered(journal).unwrap_err().to_string().contains("its `address`"));
    let addresses = BTreeMap::from([("desk".to_owned(), address())]);
    keys::remember(journal, &addresses, &mut damage).unwrap();
    assert_eq!((keys::remembered(journal).unwrap(), damage.len()), (addresses, 1));
    make_unreadable(&journal.join("accounts"));
    assert!(keys::remembered(journal).is_err() && keys::has_run(journal).is_err());
}

#[test]
fn a_read_error_in_the_journal_fails_the_start() {
    for file in ["archives", "webhook.json"] {
        let folder = tempfile::tempdir().unwrap();
        let journal = folder.path();
        Journal::create(journal, HEAD, |_, cache| Ok(cache.begin(HEAD)?)).unwrap();
        let starts = || {
            Journal::open(journal, HEAD, &[]).is_ok()
                && Delivered::read(journal, &mut vec![]).is_ok()
        };
        assert!(starts());
        make_unreadable(&journal.join(file));
        assert!(!starts(), "{file}");
    }
}

#[test]
fn an_archive_that_gives_errors_is_not_gone() {
    let folder = tempfile::tempdir().unwrap();
    let settled = HeaderRef { number: 1, hash: Default::default() };
    let archives = [Archived { head: HEAD, folder: folder.path().into(), settled, settled_ms: 1 }];
    let (book, after) = (Scope { head: HEAD, account: address() }, TransferId([0; 32]));
    let ask = || answer_from(&archives, HEAD, Question::Links { book, after, snapshot: 0 });
    assert!(matches!(ask(), Ok(Event::Unreadable)));
    make_unreadable(&folder.path().join("manifest.json"));
    assert!(ask().is_err());
}

#[test]
fn another_accounts_list_of_ids_that_gives_errors_frees_none_of_them() {
    let (folder, keys) = (tempfile::tempdir().unwrap(), [IdHash::of("rent")]);
    let [first, second] = [(); 2].map(|()| Scope { head: HEAD, account: address() });
    let claim = |scope| {
        fs::create_dir_all(Claims::folder(folder.path(), scope))?;
        Claims::open(folder.path(), scope, Vec::new())?.claim(&keys)
    };
    claim(first).unwrap();
    assert!(claim(second).unwrap().refusal(&keys[0]).is_some());
    for file in fs::read_dir(Claims::folder(folder.path(), first)).unwrap().collect::<Vec<_>>() {
        make_unreadable(&file.unwrap().path());
    }
    assert!(claim(second).is_err());
}

#[test]
fn an_older_releases_part_that_gives_errors_is_not_passed_over() {
    for part in ["released-cache", "old-cache"] {
        let folder = tempfile::tempdir().unwrap();
        let journal = folder.path();
        Journal::create(journal, HEAD, |_, cache| Ok(cache.begin(HEAD)?)).unwrap();
        make_unreadable(&journal.join(part));
        assert!(Journal::open(journal, HEAD, &[]).is_err(), "{part}");
    }
}
