//! A stay undoes certified rounds, and the next life uses their numbers again.

use std::sync::Arc;

use headwater_format::*;
use headwater_mutants::with_mutant;
use headwater_store::{
    Cursor, FakeDisk, Movement, NextLife, Party, RealDisk, Record, StandingClose, Staying, Summary,
    open,
};

use crate::checkpoints::write_checkpoint;
use crate::head::*;
use crate::history::Past;
use crate::model::{MANIFEST, TINY, key, open_fake, saved};
use crate::statements::keep_balances;

/// Balances are kept at each hundredth snapshot.
const PAYMENTS: u64 = 190;
const LAST: u64 = PAYMENTS + 1;

/// All stay, though Alice and Bob are paid out.
fn life_after(manifest: &Manifest, last: &Header) -> NextLife {
    let balance = last.all_totals().map(|it| (it.asset, it.deposited - it.withdrawn)).collect();
    let (absorbed, balance) = (last.deposits.count, &balance);
    let closed = Closed { manifest, header: last, has_announced: false, absorbed, balance };
    let next = closed.next_manifest(&Stayers::without(manifest, &[])).unwrap();
    let header = last.first_of_life(manifest, &next);
    let signatures = (0..3).map(|member| header.signed_by(&key(member))).collect();
    let first = Arc::new(Certificate { header, signatures, unpaid: Vec::new() });
    let editions = next.after(manifest).editions().map(Manifest::alone).collect();
    NextLife { editions, first }
}

/// A store that has so many rounds above the last, and has just logged the next life.
fn stayed(undone: u64) -> (Past, NextLife) {
    let past = |rounds| Past::with_pauses(Head::of_version_3(), rounds, keep_balances);
    let (mut all, state) = (past(PAYMENTS + undone), past(PAYMENTS).head.state);
    for number in [LAST, LAST + undone] {
        write_checkpoint(&all.head.db, number).unwrap();
    }
    let life = life_after(&MANIFEST, state.header());
    all.head.state = state;
    all.head.log.append(&[Record::Closing, Record::NextLife(life.clone().into())]).unwrap();
    (all, life)
}

/// Runs the new life past all the old numbers.
fn go_on(head: &mut Head, life: &NextLife) {
    head.state.learn(&life.manifest().into());
    let derived = std::iter::from_fn(|| head.state.derive()).map(|it| Record::Round(it.into()));
    let records = Vec::from_iter(derived.chain([Record::Certified(life.first.clone())]));
    head.log.append(&records).unwrap();
    for _ in 0..100 {
        head.deposit(vec![Entry::new(1, address(BOB))]);
        head.save(&[]);
        head.keep_up();
    }
}

fn assert_nothing_undone_shows(past: &Past) {
    let (db, at) = (&past.head.db, saved(past.head.state.header().number));
    for (transfer, snapshot) in &past.paid {
        let answer = (*snapshot <= LAST).then_some(Answer::Saved { snapshot: *snapshot });
        assert_eq!(past.answer(db, transfer), answer.unwrap_or(Answer::Unknown));
    }
    let (mut to_bob, mut next) = (0, Cursor::default());
    while next.snapshot <= at.saved {
        let page = db.payments(Party::Address(address(BOB)), next, 50, at).unwrap();
        (to_bob, next) =
            (to_bob + page.movements.iter().map(Movement::change).sum::<i128>(), page.next);
    }
    assert_eq!(to_bob, i128::from(PAYMENTS - 1 + 100));
    let headers = Vec::from_iter((1..=at.saved).map(|it| db.saved_header(it).unwrap()));
    assert!(headers.is_sorted_by(|a, b| a.hash() == b.previous));
    let kept = |first| db.kept_balance(Party::Address(address(ALICE)), Asset::COIN, first, at);
    assert_eq!([1, 101].map(|first| kept(first).unwrap()), [Some((100, 100)), None]);
}

fn restart_and_go_on(head: &mut Head, life: &NextLife) {
    head.restart();
    assert_eq!(Vec::from_iter(head.db.checkpoints().iter().map(|it| it.number)), [LAST]);
    go_on(head, life);
}

fn stay_and_go_on(undone: u64) {
    let (mut past, life) = stayed(undone);
    restart_and_go_on(&mut past.head, &life);
    for _ in 0..2 {
        assert_nothing_undone_shows(&past);
        past.head.restart();
    }
}

#[test]
fn nothing_of_undone_rounds_shows_in_the_next_life() {
    [0, 1, 2, 3, 9, 30, 70, 150].into_iter().for_each(stay_and_go_on);
    for rule in ["keep-undone-history", "keep-undone-checkpoints", "keep-undone-rounds"] {
        assert_eq!(with_mutant(rule, || stay_and_go_on(30)), None, "{rule}");
    }
}

#[test]
fn no_undone_round_is_salvaged_from_the_logs_files() {
    let is_salvaged = || {
        let (mut past, life) = stayed(1);
        past.head.restart();
        past.head.db.salvage_rounds(LAST..LAST + 2, &life.first, &life.manifest()).unwrap();
        past.head.db.stand_in(LAST + 1).unwrap().is_some()
    };
    assert!(!is_salvaged());
    assert_eq!(with_mutant("salvage-undone-rounds", is_salvaged), Some(true));
}

#[test]
fn every_start_finishes_what_a_crash_has_left_of_that() {
    let (mut past, life) = stayed(30);
    let (before, state) = (past.head.disk.copy(), past.head.state.header().clone());
    for writes in 0.. {
        let disk = before.copy();
        disk.fail_after_writes(writes);
        let is_done = open(Arc::new(disk.clone()), MANIFEST.head_id(), TINY).is_ok();
        past.head = Past::with_pauses(Head::of_version_3(), PAYMENTS, |_| {}).head;
        assert_eq!(past.head.state.header(), &state);
        past.head.disk = disk;
        restart_and_go_on(&mut past.head, &life);
        assert_nothing_undone_shows(&past);
        if is_done {
            return assert!(writes > 10);
        }
    }
}

fn facts_after(records: &[Record]) -> (Summary, u64) {
    let mut head = Head::of_version_3();
    let life = life_after(&MANIFEST, head.state.header());
    head.log.append(&[records, &[Record::NextLife(life.clone().into())]].concat()).unwrap();
    head.restart();
    let facts = |disk: &FakeDisk| open_fake(&disk.copy(), TINY).2;
    let first = facts(&head.disk);
    assert_eq!(first.best.as_ref(), Some(&life.first));
    // They last when the records are gone.
    go_on(&mut head, &life);
    let later = facts(&head.disk);
    assert!(head.db.rounds().start > 2);
    assert_eq!((later.closing, &later.life), (first.closing, &first.life));
    (first, life.first.number())
}

#[test]
fn no_part_of_what_a_left_out_member_logs_says_that_the_head_has_ended() {
    let last = life_after(&MANIFEST, Head::of_version_3().state.header()).first;
    let mut facts = Summary::default();
    facts.apply(&Record::LeftOut(last.clone()));
    assert_eq!((facts.settled, facts.is_left_out), (Some(last), true));
}

#[test]
fn what_release_0_10_logged_of_a_stay_is_read() {
    const NEXT_LIFE: u8 = 29;
    const STAYING: u8 = 31;
    let life = life_after(&MANIFEST, Head::of_version_3().state.header());
    let logged = encode(&(NEXT_LIFE, &life.editions, &life.first, true));
    assert_eq!(decode::<Record>(&logged).unwrap(), Record::NextLife(life.into()));

    let (no_order, is_cancelled, entries) = (None::<()>, true, vec![EntryId([7; 32])]);
    let logged = encode(&(STAYING, encode(&(no_order, is_cancelled, &entries))));
    let Record::Staying(read) = decode(&logged).unwrap() else { panic!("it is another record") };
    assert_eq!((read.close, read.paid_out.unspent), (Some(StandingClose::Undated), entries));
}

#[test]
fn a_close_ends_with_its_life_unless_the_operator_has_ordered_it_since() {
    let story = || {
        let old = |closes: bool| {
            let close = closes.then_some(StandingClose::Undated);
            let staying = Staying { order: Some(vec![1]), close, ..Staying::default() };
            [Record::Closing, Record::Ending, Record::Staying(staying), Record::Amending(vec![1])]
        };
        let facts = facts_after(&old(false)).0;
        assert!(!facts.closing && !facts.ending && facts.amending.is_none());
        assert_eq!(facts.staying, Staying::default());
        assert!(facts_after(&old(true)).0.closing);
    };
    story();
    assert_eq!(with_mutant("closes-outlive-a-stay", story), None);
}

#[test]
fn a_disk_that_has_lost_data_still_owes_the_ledger_a_header_in_the_next_life() {
    let story = || {
        assert_eq!(facts_after(&[Record::Publish(1)]).0.least_to_publish, None);
        let (facts, first) = facts_after(&[Record::Publish(2)]);
        assert!(facts.least_to_publish > Some(first));
    };
    story();
    assert_eq!(with_mutant("a-stay-ends-the-loss", story), None);
}

#[test]
fn a_new_folder_begins_a_life_though_it_has_no_history() {
    let (folder, life) =
        (tempfile::tempdir().unwrap(), life_after(&MANIFEST, Head::of_version_3().state.header()));
    let start = || {
        open(Arc::new(RealDisk::open(folder.path()).unwrap()), MANIFEST.head_id(), TINY).unwrap()
    };
    start().0.append(&[Record::NextLife(life.clone().into())]).unwrap();
    assert_eq!(start().2.best, Some(life.first));
}

#[test]
fn the_inputs_of_the_last_round_outlast_a_stay_and_those_of_an_undone_one_do_not() {
    let life = Arc::new(life_after(&MANIFEST, Head::of_version_3().state.header()));
    let is_kept = |number| {
        let (mut facts, chosen) = (Summary::default(), crate::chosen::chosen_for(number));
        [Record::Chosen(chosen), Record::NextLife(life.clone()), Record::Best(life.first.clone())]
            .iter()
            .for_each(|it| facts.apply(it));
        facts.chosen.is_some()
    };
    assert_eq!([1, 2].map(is_kept), [true, false]);
    assert_eq!(with_mutant("a-stay-drops-the-chosen-round", || is_kept(1)), Some(false));
}
