//! History after the head has settled on an old snapshot.

use headwater_format::{Answer, Header};
use headwater_mutants::with_mutant;
use headwater_store::{Backlog, Disk, Filled, Horizon, Payable, Record, decode_part};

use crate::head::Head;
use crate::history::{Past, files, fill, let_ledger_pass};
use crate::model::{MANIFEST, certificate, saved};
use crate::object_store::upload;

const KEEP_MS: u64 = 300;

fn settle(head: &mut Head, past: &Past, snapshot: u64) {
    let checkpoint = head.db.checkpoints().into_iter().rfind(|it| it.number <= snapshot);
    let header = past.head.db.saved_header(snapshot).unwrap();
    let last =
        certificate(Header { checkpoint: checkpoint.unwrap_or(header.checkpoint), ..header });
    head.log.append(&[Record::Closing, Record::Settled(last)]).unwrap();
}

#[test]
fn rounds_that_a_settlement_has_undone_are_no_hole() {
    let past = Past::new(Head::busy(), 200);
    let (mut own, (transfer, snapshot)) = (past.head.copy(), &past.paid[3]);
    settle(&mut own, &past, *snapshot);
    own.db.note_saved(Horizon { settled: true, ..saved(*snapshot) });
    while own.db.end_part_if_due(0).unwrap() {}
    own.db.pause_filling(own.db.rounds().start, true).unwrap();
    assert_eq!((own.db.holes(), own.db.history_from()), (vec![], 1));
    assert_eq!(past.answer(&own.db, transfer), Answer::Saved { snapshot: *snapshot });
}

#[test]
fn history_does_not_start_after_the_final_snapshot() {
    let past = Past::new(Head::busy(), 200);
    let mut own = past.newcomer();
    own.db.pause_filling(own.db.rounds().start, true).unwrap();
    assert!(own.db.history_from() > 200);
    settle(&mut own, &past, 50);
    assert_eq!((own.db.history_from(), own.db.wanted_history()), (1, Some(1..51)));
}

#[test]
fn history_that_the_final_state_needs_is_fetched_again_and_stays_in_spite_of_a_limit() {
    let past = Past::new(Head::busy(), 600);
    let mut own = past.head.copy();
    // As on a new disk, which never had those rounds.
    let_ledger_pass(&own);
    own.db.expire_history(u64::MAX, KEEP_MS);
    let last = own.db.history_from() + 5;
    assert!(last > 100);
    settle(&mut own, &past, last);
    for _ in 0..2 {
        own.db.expire_history(u64::MAX, KEEP_MS);
        fill(&past.head.db, &own.db);
        own.db.expire_history(u64::MAX, KEEP_MS);
        assert_eq!(own.db.final_history_from(), Some(1));
        let (transfer, snapshot) = &past.paid[0];
        assert_eq!(past.answer(&own.db, transfer), Answer::Saved { snapshot: *snapshot });
        own.restart();
    }
}

#[test]
fn history_still_expires_if_a_checkpoint_and_the_log_lead_to_the_final_state() {
    let past = Past::new(Head::busy(), 600);
    let mut own = past.head.copy();
    let base = own.db.rounds().start;
    own.db.begin_checkpoint(base, &[]).unwrap();
    own.db.put_pieces(base, &[[1]]).unwrap();
    own.db.finish_checkpoint(base).unwrap();
    settle(&mut own, &past, 600);
    own.db.expire_history(u64::MAX, KEEP_MS);
    assert!(own.db.history_from() > 100 && own.db.holes().is_empty());
}

#[test]
fn expired_rounds_that_led_to_the_final_state_outlast_the_log() {
    for is_rebased in [true, false] {
        let write = |head: &Head| while head.db.write_history().unwrap() != Backlog::None {};
        let past = Past::with_pauses(Head::busy(), 600, write);
        let mut own = past.head.copy();
        own.db.expire_history(u64::MAX, KEEP_MS);
        assert!(own.db.history_from() > 100 && own.db.rounds().start == 1);
        settle(&mut own, &past, 500);
        match is_rebased {
            true => own.log.append(&[Record::Rebase(500)]).unwrap(),
            false => own.keep_up(),
        }
        own.db.expire_history(u64::MAX, KEEP_MS);
        assert!((1..=500).all(|number| own.db.applied_round(number).is_ok()), "{is_rebased}");
    }
}

#[test]
fn a_final_round_that_was_filled_in_with_no_certificate_is_stored_with_one() {
    let past = Past::new(Head::busy(), 200);
    let is_thinned = |number: &u64| past.head.db.saved_certificate(*number).unwrap().is_none();
    let (mut own, last) = (past.newcomer(), (50..).find(is_thinned).unwrap());
    settle(&mut own, &past, last);
    fill(&past.head.db, &own.db);
    own.db.note_saved(Horizon { settled: true, ..saved(last) });
    for is_first in [true, false] {
        assert_eq!(own.db.end_part_if_due(0).unwrap(), is_first);
    }
    let bucket = upload(&own.db);
    let newest = bucket.values().map(|bytes| decode_part(bytes).unwrap().1.pop().unwrap());
    let finals = newest.filter(|round| round.header.number == last);
    assert_eq!(finals.map(|round| round.certificate.is_some()).collect::<Vec<_>>(), [true]);
}

#[test]
fn a_new_disk_takes_the_saved_rounds_of_a_stored_part_that_goes_past_the_final_snapshot() {
    let past = Past::new(Head::busy(), 200);
    let bucket = upload(&past.head.copy().db);
    let spanning = bucket.keys().nth(1).unwrap().rounds();
    for last in spanning.clone() {
        let mut own = past.newcomer();
        settle(&mut own, &past, last);
        for (part, bytes) in bucket.iter().take(2).rev() {
            assert_eq!(own.db.adopt_part(&MANIFEST, *part, bytes).unwrap(), Filled::Some);
        }
        assert_eq!((own.db.final_history_from(), own.db.written_through()), (Some(1), last));
    }
}

#[test]
fn a_limit_that_had_passed_the_final_snapshot_is_taken_back_with_no_restart() {
    let write = |head: &Head| while head.db.write_history().unwrap() != Backlog::None {};
    let past = Past::with_pauses(Head::busy(), 600, write);
    let (mut own, (transfer, last)) = (past.head.copy(), &past.paid[3]);
    own.db.expire_history(u64::MAX, KEEP_MS);
    assert!(own.db.history_from() > *last && own.db.rounds().start == 1);
    settle(&mut own, &past, *last);
    own.db.note_saved(Horizon { settled: true, ..saved(*last) });
    for _ in 0..2 {
        (0..2).for_each(|_| own.db.expire_history(u64::MAX, KEEP_MS));
        while own.db.end_part_if_due(0).unwrap() {}
        assert_eq!((own.db.history_from(), own.db.written_through()), (1, *last));
        assert_eq!(past.answer(&own.db, transfer), Answer::Saved { snapshot: *last });
    }
}

#[test]
fn a_part_that_the_store_lacks_is_lost_only_while_saved_rounds_of_it_are() {
    let past = Past::new(Head::busy(), 200);
    let mut own = past.head.copy();
    let parts: Vec<_> = upload(&own.db).into_keys().skip(1).collect();
    assert!(parts.len() > 1 && parts[0].rounds().count() > 1);
    settle(&mut own, &past, parts[0].rounds().start);
    parts.iter().for_each(|part| assert!(!own.db.on_examined(*part, &[]).unwrap()));
    assert_eq!(own.db.lost_parts(), parts[..1]);
    fill(&past.head.db, &own.db);
    assert_eq!(own.db.lost_parts(), []);
}

#[test]
fn expired_history_is_deleted_only_once_the_ledger_is_past_a_checkpoint_that_stays() {
    let past = Past::new(Head::busy(), 600);
    let mut own = past.head.copy();
    let write_checkpoint = |own: &Head, number| {
        own.db.begin_checkpoint(number, &[]).unwrap();
        own.db.put_pieces(number, &[[1]]).unwrap();
        own.db.finish_checkpoint(number).unwrap();
        own.db.upkeep(number).unwrap();
    };
    let expire = |own: &Head| {
        own.db.expire_history(u64::MAX, KEEP_MS);
        files(own, ".part").len()
    };
    let parts = files(&own, ".part").len();
    own.db.note_ledger_header(Payable { number: 5, checkpoint: 0 });
    assert_eq!((expire(&own), own.db.checkpoint_to_sync()), (parts, None));
    assert!(own.db.history_from() > 100 && own.db.applied_round(1).is_err());

    let mut settled = own.copy();
    expire(&settled);
    settle(&mut settled, &past, 5);
    expire(&settled);
    assert!((1..=5).all(|number| settled.db.applied_round(number).is_ok()));

    write_checkpoint(&own, 100);
    assert_eq!(own.db.checkpoint_to_sync(), Some(100));
    [590, 595, 600].into_iter().for_each(|number| write_checkpoint(&own, number));
    assert_eq!((expire(&own), own.db.checkpoint_to_sync()), (parts, Some(100)));
    own.db.note_ledger_header(Payable { number: 110, checkpoint: 100 });
    assert!(expire(&own) < parts);
    // A start does not know the ledger's header yet.
    own.restart();
    expire(&own);
    own.db.upkeep(600).unwrap();
    settle(&mut own, &past, 110);
    expire(&own);
    assert_eq!(own.db.checkpoints()[0].number, 100);
    assert!((101..=110).all(|number| own.db.applied_round(number).is_ok()));
}

#[test]
fn the_ledgers_checkpoint_stays_after_the_limit_is_taken_off() {
    let past = Past::new(Head::busy(), 600);
    let mut own = past.head.copy();
    for number in [100, 595, 600] {
        crate::checkpoints::write_checkpoint(&own.db, number).unwrap();
    }
    own.db.note_ledger_header(Payable { number: 110, checkpoint: 100 });
    own.db.expire_history(u64::MAX, KEEP_MS);
    own.disk.folder("history").sync_directory().unwrap();
    own.restart();
    own.db.note_ledger_header(Payable { number: 110, checkpoint: 100 });
    own.db.upkeep(600).unwrap();
    assert!(own.db.applied_round(1).is_err());
    assert_eq!(own.db.checkpoints()[0].number, 100);
}

#[test]
fn the_object_store_gets_the_checkpoint_that_the_final_header_names() {
    let past = Past::new(Head::busy(), 200);
    let mut own = past.head.copy();
    let [checkpoint, _] =
        [100, 108].map(|number| crate::checkpoints::write_checkpoint(&own.db, number).unwrap());
    let last = certificate(Header { checkpoint, ..own.db.saved_header(110).unwrap() });
    own.log.append(&[Record::Closing, Record::Settled(last)]).unwrap();
    let stored = || own.db.hold_base();
    assert_eq!(stored(), 100);
    assert_eq!(with_mutant("keep-a-checkpoint-that-no-header-names", stored), Some(108));
}

#[test]
fn history_after_the_named_checkpoint_stays_until_the_ledger_names_the_next() {
    let own = Past::new(Head::busy(), 600).head;
    for number in [100, 500, 595, 600] {
        crate::checkpoints::write_checkpoint(&own.db, number).unwrap();
    }
    let note = |number, checkpoint| {
        own.db.note_ledger_header(Payable { number, checkpoint });
        own.db.expire_history(u64::MAX, KEEP_MS);
        own.db.upkeep(600).unwrap();
        (own.db.checkpoints()[0].number, own.db.deletable_before())
    };
    assert_eq!(note(501, 100), (100, 101));
    assert_eq!((own.db.hold_base(), own.db.checkpoint_to_sync()), (100, Some(600)));
    own.db.release_base();
    assert!(note(503, 500) > (500, 101));
}

#[test]
fn a_store_whose_history_starts_after_the_named_checkpoint_gets_the_next() {
    let past = Past::new(Head::busy(), 200);
    let own = past.newcomer();
    own.db.pause_filling(own.db.rounds().start, true).unwrap();
    let number = own.db.history_from() - 1;
    for number in [number, number + 1] {
        crate::checkpoints::write_checkpoint(&own.db, number).unwrap();
    }
    own.db.note_ledger_header(Payable { number: number + 1, checkpoint: 100 });
    assert_eq!((own.db.replaceable_loss_end(), own.db.hold_base()), (Some(number + 1), number));
    assert_eq!(own.db.checkpoint_to_sync(), Some(number + 1));
}
