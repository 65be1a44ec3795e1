//! Parts that are past the limit on age, and that a settlement still needs, are kept in the store.

use headwater_store::Database;

use crate::head::Head;
use crate::history::{Past, files, fill, let_ledger_pass};
use crate::object_store::{download, upload};

fn expire(db: &Database) {
    db.expire_history(u64::MAX, 300);
}

#[test]
fn a_store_that_comes_late_gets_them() {
    let own = Past::new(Head::busy(), 600).head;
    expire(&own.db);
    let first = own.db.history_from();
    assert!(first > 100);
    own.db.use_object_store(|| {});
    expire(&own.db);
    own.keep_up();
    let stored = upload(&own.db).into_keys().flat_map(|it| it.rounds());
    assert!(stored.take(first as usize).eq(1..=first));
    expire(&own.db);
    assert_eq!(own.db.history_from(), first);
}

#[test]
fn one_that_the_store_loses_is_stored_again() {
    let past = Past::new(Head::busy(), 600);
    let own = past.head.copy();
    let bucket = upload(&own.db);
    let lost = *bucket.keys().nth(1).unwrap();
    expire(&own.db);
    let first = own.db.history_from();
    assert!(first > lost.rounds().end && own.db.stored_parts().contains(&(lost, true)));
    assert!(!own.db.on_examined(lost, &[]).unwrap());
    expire(&own.db);
    assert_eq!(own.db.lost_parts(), [lost]);
    for _ in 0..2 {
        fill(&past.head.db, &own.db);
        download(&own.db, &bucket);
    }
    expire(&own.db);
    let stored = Vec::from_iter(upload(&own.db).into_keys().flat_map(|it| it.rounds()));
    assert_eq!(stored, Vec::from_iter(lost.rounds()));
    assert_eq!(own.db.lost_parts(), []);
    expire(&own.db);
    assert_eq!(own.db.history_from(), first);
}

#[test]
fn a_store_that_is_away_keeps_none_on_the_disk_past_the_next_checkpoint() {
    let own = Past::new(Head::busy(), 600).head;
    own.db.use_object_store(|| {});
    expire(&own.db);
    let parts = files(&own, ".part").len();
    crate::checkpoints::write_checkpoint(&own.db, 599).unwrap();
    assert_eq!(own.db.checkpoint_to_sync(), Some(599));
    let_ledger_pass(&own);
    expire(&own.db);
    assert!(files(&own, ".part").len() < parts / 2);
}
