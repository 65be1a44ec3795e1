//! Where parts end, and holes that take turns.

use std::sync::Arc;

use headwater_format::{Answer, Body, Entry, Output};
use headwater_store::{Backlog, Disk, FakeDisk, Filled, Offer, Record, StoreConfig, decode_part};

use crate::head::*;
use crate::history::{Past, files, take_offer};
use crate::model::*;

const HOUR_MS: u64 = 3_600_000;

#[test]
fn clocks_that_leap_in_every_round_make_no_file_of_each() {
    let disk = FakeDisk::new(1);
    let (mut log, db, _) = open_fake(&disk, StoreConfig::default());
    for number in 1..=100 {
        let [Record::Round(mut round), _] = certified_round(number) else { unreachable!() };
        let header = &mut Arc::make_mut(&mut round).header;
        (header.time_ms, header.ledger_height) = (number * HOUR_MS, number / 4);
        let certified = Record::Certified(certificate(header.clone()));
        log.append(&[Record::Round(round), certified]).unwrap();
        while db.write_history().unwrap() != Backlog::None {}
    }
    assert_eq!(disk.list().unwrap().iter().filter(|name| name.ends_with(".part")).count(), 1);
}

#[test]
fn an_idle_heads_part_ends_after_an_hour_with_the_saved_snapshot_and_its_certificate() {
    let mut head = Head::busy();
    let last = [(); 3].map(|()| head.save(&[]))[1];
    head.keep_up();
    head.db.note_saved(saved(last));
    assert!(!head.db.end_part_if_due(HOUR_MS).unwrap() && head.db.next_to_store().is_none());
    assert!(head.db.end_part_if_due(2 * HOUR_MS).unwrap());
    let bytes = head.db.local_part(head.db.next_to_store().unwrap()).unwrap().unwrap();
    let (part, rounds) = decode_part(&bytes).unwrap();
    assert!(part.rounds() == (1..last + 1) && rounds.last().unwrap().certificate.is_some());
    assert!(!head.db.end_part_if_due(2 * HOUR_MS).unwrap());
}

#[test]
fn unsaved_rounds_are_not_dropped_because_their_part_cannot_be_renamed() {
    let mut head = Head::busy();
    let last = [(); 3].map(|()| head.save(&[]))[1];
    head.db.flush_history().unwrap();
    head.db.note_saved(headwater_store::Horizon { settled: true, ..saved(last) });
    assert!(head.db.end_part_if_due(0).unwrap());
    for is_read_only in [true, false] {
        head.disk.set_read_only(is_read_only);
        assert!(!head.db.end_part_if_due(0).unwrap());
    }
    assert_eq!(files(&head, ".unsaved").len(), 1);
}

#[test]
fn a_hole_that_nobody_can_fill_does_not_keep_an_older_one_open() {
    let past = Past::new(Head::busy(), 200);
    let (mut own, mut peer) = (past.head.copy(), past.head.copy());
    let parts = files(&own, ".part");
    for (head, lost) in [(&mut own, &[0, 4][..]), (&mut peer, &[4])] {
        lost.iter().for_each(|at| head.disk.remove(&parts[*at]).unwrap());
        head.disk.folder("history").sync_directory().unwrap();
        head.restart();
    }
    for _ in 0..10 {
        let wanted = own.db.wanted_history().unwrap();
        match peer.db.offer_history(wanted.clone()).unwrap() {
            Offer::Part(part) => assert_eq!(take_offer(&own.db, &part), Filled::Some),
            _ => own.db.pause_filling(wanted.end, true).unwrap(),
        }
    }
    let (transfer, snapshot) = &past.paid[0];
    assert_eq!(past.answer(&own.db, transfer), Answer::Saved { snapshot: *snapshot });
    assert_eq!(own.db.history_from(), own.db.newest_hole().unwrap().end);
}

#[test]
fn a_writer_that_is_far_behind_returns_the_error_of_a_failing_disk() {
    let mut head = Head::busy();
    while head.save(&[]) < 200 {}
    let before = head.disk.writes();
    head.disk.fail_after_writes(0);
    for _ in 0..200 {
        assert!(head.db.write_history_on_threads().is_err());
    }
    assert!(head.disk.writes() - before <= 3 * 200, "it tried some shares twice in one step");
}

#[test]
fn a_round_that_fills_an_offer_is_sent_alone() {
    let mut head = Head::busy();
    let payees = |coin| {
        let outputs = vec![Output { reference: vec![7; 32], ..Output::new(1, address(BOB)) }; 100];
        by_alice(Body::new(vec![coin], outputs))
    };
    let mut coins = Vec::new();
    for _ in 0..3 {
        coins.extend(head.deposit(vec![Entry::new(100, address(ALICE)); 60]));
        head.save(&[]);
    }
    let transfers: Vec<_> = coins.into_iter().map(payees).collect();
    let last = head.save(&transfers.iter().collect::<Vec<_>>());
    let Offer::Part(part) = head.db.offer_history(1..last + 1).unwrap() else { panic!() };
    assert_eq!(decode_part(&part).unwrap().0.rounds(), last..last + 1);
}
