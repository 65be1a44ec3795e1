//! With no object store, old parts move into subfolders that a start does not list.

use headwater_format::Answer;
use headwater_store::{Disk, PartName};

use crate::head::Head;
use crate::history::{NOT_HERE_YET, Past, files, fill, let_ledger_pass};
use crate::object_store::upload;

const DRAWER_PARTS: usize = 3;

fn stow(head: &Head) {
    while head.db.stow_history(DRAWER_PARTS).unwrap() {}
}

/// A member that has just started, and a peer with no drawers.
fn stowed() -> (Head, Past) {
    let peer = Past::new(Head::busy(), 400);
    peer.head.db.flush_history().unwrap();
    let mut own = peer.head.copy();
    stow(&own);
    own.restart();
    (own, peer)
}

/// Their paths in history's folder.
fn stowed_parts(head: &Head) -> Vec<String> {
    let mut paths = head.disk.folder("history").list().unwrap();
    paths.retain(|path| path.starts_with("parts-") && path.ends_with(".part"));
    paths
}

#[test]
fn few_parts_stay_in_the_top_folder_and_all_answer_also_after_the_index_is_lost() {
    let (mut own, peer) = stowed();
    assert!(files(&own, ".part").len() - stowed_parts(&own).len() < 2 * DRAWER_PARTS);
    let extent = |head: &Head| head.db.history_status(0).map(|it| (it.bytes, it.since_ms)).unwrap();
    assert_eq!((extent(&own), own.db.holes()), (extent(&peer.head), vec![]));
    peer.assert_whole(&own.db);
    let history = own.disk.folder("history");
    let indexes = history.list().unwrap().into_iter().filter(|name| name.ends_with(".index"));
    indexes.for_each(|name| history.remove(&name).unwrap());
    history.sync_directory().unwrap();
    own.restart();
    own.keep_up();
    peer.assert_whole(&own.db);
}

#[test]
fn drawers_are_closed_again_and_a_crash_in_any_move_loses_nothing() {
    let peer = Past::new(Head::busy(), 1500);
    let mut own = peer.head.copy();
    for writes in 0..8 {
        own.disk.fail_after_writes(writes);
        let _ = own.db.stow_history(DRAWER_PARTS);
        own.restart();
    }
    for _ in 0..2 {
        while own.db.stow_history(1).unwrap() {}
        peer.assert_whole(&own.db);
    }
    assert!(stowed_parts(&own).len() > 90, "all of so few would have stayed open");
}

#[test]
fn a_part_that_a_closed_drawer_has_lost_is_never_denied_and_the_check_finds_it() {
    let (mut own, peer) = stowed();
    let (path, history) = (stowed_parts(&own).remove(4), own.disk.folder("history"));
    let (drawer, name) = path.split_once('/').unwrap();
    history.remove(&path).and_then(|()| history.folder(drawer).sync_directory()).unwrap();
    let lost = PartName::parse(name).unwrap().rounds();
    let (transfer, _) = peer.paid.iter().find(|it| lost.contains(&it.1)).unwrap();
    assert_eq!(peer.answer(&own.db, transfer), NOT_HERE_YET);
    own.restart();
    while own.db.scrub_history().unwrap() {}
    assert_eq!(own.db.holes(), [lost]);
    fill(&peer.head.db, &own.db);
    own.restart();
    peer.assert_whole(&own.db);
}

#[test]
fn parts_expire_out_of_drawers_as_they_do_elsewhere() {
    let (mut own, peer) = stowed();
    for keep_ms in [500, 500, 470, 0] {
        for head in [&own, &peer.head] {
            let_ledger_pass(head);
            head.db.expire_history(u64::MAX, keep_ms);
        }
        stow(&own);
        assert_eq!((own.db.history_from(), own.db.holes()), (peer.head.db.history_from(), vec![]));
        assert_eq!(files(&own, ".part").len(), files(&peer.head, ".part").len());
        assert_eq!(peer.answer(&own.db, &peer.paid[0].0), Answer::Forgotten);
        assert!(keep_ms > 0 || files(&own, "headwater-drawer").is_empty());
        own.restart();
    }
}

#[test]
fn a_store_that_is_set_later_gets_all_that_the_drawers_have() {
    let (own, peer) = stowed();
    own.db.use_object_store(|| {});
    stow(&own);
    assert_eq!(upload(&own.db).len(), files(&peer.head, ".part").len());
    stow(&own);
    assert_eq!((stowed_parts(&own), own.db.holes()), (vec![], vec![]));
}
