//! What the status says of history's growth, and of parts that are out of reach.

use headwater_format::{Body, Entry, EntryId, Output};
use headwater_store::Database;

use crate::head::*;
use crate::history::Past;
use crate::object_store::upload;

#[test]
fn an_age_limit_hides_a_filling_disk_only_if_that_much_history_fits() {
    let mut head = Past::new(Head::busy(), 200).head;
    // History has reached this limit.
    head.db.expire_history(0, head.state.header().time_ms * 3 / 4);
    let forecast = |head: &Head, room: u64| {
        head.disk.set_capacity(Some(head.disk.used_bytes() + room));
        let status = head.db.history_status(head.state.header().time_ms).unwrap();
        head.disk.set_capacity(None);
        status.days_until_full
    };
    let as_much_again = head.db.history_status(0).unwrap().bytes + 16_384;
    assert_eq!(forecast(&head, as_much_again), None);

    let mut coin = head.deposit(vec![Entry::new(1_000_000, address(ALICE))])[0];
    for round in 1..=30 {
        let mut outputs = vec![Output::new(1_000_000 - 100 * round, address(ALICE))];
        outputs.extend((100..200).map(|payee| Output::new(1, address(payee))));
        let transfer = by_alice(Body::new(vec![coin], outputs));
        coin = EntryId::of_output(transfer.id(), 0);
        head.save(&[&transfer]);
        head.keep_up();
    }
    assert!(forecast(&head, as_much_again).is_some());
    assert_eq!(forecast(&head, 1 << 30), None);
}

#[test]
fn parts_that_are_only_in_a_store_are_a_trouble_if_none_is_set() {
    let mut past = Past::new(Head::busy(), 200);
    upload(&past.head.db);
    past.head.restart();
    let troubles = || past.head.db.history_status(0).unwrap().troubles;
    assert!(troubles().iter().any(|it| it.contains("[history]")), "{:?}", troubles());
    past.head.db.use_object_store(|| {});
    assert_eq!(troubles(), [""; 0]);
}

#[test]
fn a_store_that_falls_behind_does_not_hide_a_filling_disk() {
    let head = Past::new(Head::busy(), 600).head;
    head.disk.set_capacity(Some(1 << 30));
    let days = || head.db.history_status(head.state.header().time_ms).unwrap().days_until_full;
    let with_no_store = days().unwrap();
    head.db.use_object_store(|| {});
    assert_eq!(days(), Some(with_no_store));
    upload(&head.db);
    assert!(days().unwrap() > 2.0 * with_no_store);

    // What the store will not erase takes no room on this disk.
    let with_store = days();
    for task in Database::ERASING_TASKS {
        head.db.note_trouble(task, Some("refused".into()));
    }
    assert_eq!(days(), with_store);
    head.db.note_trouble("uploading", Some("refused".into()));
    assert!(days() < with_store);
}
