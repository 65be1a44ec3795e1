//! The steps of a busy head, whose records are packed against each other.

use std::sync::Arc;

use headwater_format::*;
use headwater_mutants::with_mutant;
use headwater_store::{Chosen, Database, Disk, FakeDisk, Record, StoreConfig, open_as_staged};
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};

use crate::checkpoints::{pieces, read_checkpoint, write_checkpoint};
use crate::damage::{contents, logs};
use crate::model::*;

const LAST: u64 = 4;
const TRANSFERS: u64 = 30;

/// Its second transfer is skipped, and so is a copy of its first.
fn round(number: u64) -> Arc<Round> {
    let nonces = (0..TRANSFERS).chain([0]).map(|at| 100 * number + at);
    let mut round = round_of(number, &Vec::from_iter(nonces.map(|it| encode(&transfer(it)))));
    let ids = round.results.ids.clone();
    let place = |nonce| ids.iter().rposition(|id| *id == transfer(nonce).id()).unwrap() as u32;
    let mut skipped = [0, 1].map(|at| (place(100 * number + at), Invalid::BadWitness));
    skipped.sort_by_key(|it| it.0);
    Arc::make_mut(&mut round).results.skipped = skipped.into();
    round
}

fn logged(config: StoreConfig) -> (FakeDisk, Database) {
    let disk = FakeDisk::new(0);
    let (mut log, db, _) = open_fake(&disk, config);
    for number in 1..=LAST {
        let rest = step(&round(number), &round(number + 1));
        log.append(&[&[Record::Round(round(number))][..], &rest].concat()).unwrap();
    }
    log.append(&[Record::Ending]).unwrap();
    (disk, db)
}

/// Of the rounds that the log still has.
fn check_answers(db: &Database) {
    for snapshot in 1..=LAST {
        let ask =
            |it: &Transfer| db.verdict(it.id(), Some(&encode(it)), None, saved(LAST)).unwrap();
        for at in [0, 1, 2, TRANSFERS - 1] {
            let (own, mut rival) = (transfer(100 * snapshot + at), transfer(100 * snapshot + at));
            rival.body.outputs[0].amount += 1;
            let answers = [ask(&own), ask(&rival)];
            let right =
                [Answer::Saved { snapshot }, Answer::Rejected(Rejection::Spent { by: own.id() })];
            let must_know = db.rounds().contains(&snapshot) && db.certified() >= Some(snapshot);
            for (answer, right) in answers.into_iter().zip(right) {
                assert!(
                    if answer == right { at != 1 } else { at == 1 || !must_know },
                    "{answer:?}"
                );
                assert!(
                    answer == right
                        || !matches!(answer, Answer::Saved { .. } | Answer::Rejected(_))
                );
            }
        }
        assert!(db.round(snapshot).ok().flatten().is_none_or(|it| it == round(snapshot)));
    }
}

#[test]
fn a_step_takes_under_half_of_its_bytes_and_comes_back_whole() {
    let (disk, db) = logged(StoreConfig::default());
    let used = contents(&disk, &logs(&disk)[0]).iter().rposition(|byte| *byte != 0).unwrap();
    assert!(2 * (used as u64) < db.appended_bytes(), "{used} of {}", db.appended_bytes());
    let (_, db, facts) = open_fake(&disk, StoreConfig::default());
    let [_, holds, chosen] = step(&round(LAST), &round(LAST + 1));
    assert_eq!(
        [Record::Holds(facts.holds), Record::Chosen(facts.chosen.unwrap())],
        [holds, chosen]
    );
    assert!((1..=LAST).all(|number| db.round(number).unwrap() == Some(round(number))));
}

#[test]
fn its_transfers_are_found_in_memory_in_the_log_and_through_index_files() {
    let (disk, db) = logged(UNPRUNED);
    check_answers(&db);
    for _ in 0..2 {
        let (_, db, _) = open_fake(&disk, UNPRUNED);
        check_answers(&db);
        db.upkeep(0).unwrap();
        assert_eq!(db.rounds(), 1..LAST + 1);
    }
    assert!(disk.list().unwrap().iter().any(|name| name.starts_with("index-")));
}

fn rot_everywhere() {
    let (whole, _) = logged(StoreConfig::default());
    let name = &logs(&whole)[0];
    let used = contents(&whole, name).iter().rposition(|byte| *byte != 0).unwrap();
    let mut best_lost = 0;
    for offset in (0..used as u64).step_by(37) {
        let disk = whole.copy();
        assert!(disk.rot_at(name, offset));
        let (_, db, facts) = open_fake(&disk, StoreConfig::default());
        let holds = |number| step(&round(number), &round(number))[1].clone();
        assert!([LAST - 1, LAST].map(holds).contains(&Record::Holds(facts.holds)));
        best_lost += usize::from(facts.best.unwrap().number() < LAST);
        check_answers(&db);
    }
    let certificate_bytes = encoded_len(&step(&round(LAST), &round(LAST))[0]) + 41;
    assert!(best_lost <= certificate_bytes / 37 + 1, "only rot in the best itself may lose it");
}

#[test]
fn rot_in_a_base_takes_what_is_packed_against_it_and_changes_no_answer() {
    rot_everywhere();
    assert!(with_mutant("keep-a-frame-without-its-base", rot_everywhere).is_none());
}

#[test]
fn a_block_that_a_large_append_has_nearly_filled_is_not_written_again() {
    for (bytes, is_filled) in [(6 * 4096 - 2000, true), (4096 - 2000, false)] {
        let disk = FakeDisk::new(0);
        let (mut log, ..) = open_fake(&disk, StoreConfig::default());
        log.append(&[Record::Marks(vec![1; bytes])]).unwrap();
        let chosen = Chosen { previous: Hash([2; 32]), parcels: Vec::new(), events: Vec::new() };
        log.append(&[Record::Chosen(chosen.into())]).unwrap();
        let at = contents(&disk, &logs(&disk)[0]).windows(32).position(|it| it == [2; 32]);
        assert_eq!(at.unwrap() % 4096 == 42, is_filled);
        let (.., facts) = open_fake(&disk, StoreConfig::default());
        assert!(facts.chosen.is_some() && facts.repairs.is_empty());
    }
}

#[test]
fn a_staged_program_packs_only_in_a_folder_that_the_release_before_cannot_read_anyway() {
    for was_opened in [false, true] {
        let (disk, config) = (FakeDisk::new(0), StoreConfig::default());
        if was_opened {
            open_fake(&disk, config);
        }
        let (mut log, db, _) =
            open_as_staged(Arc::new(disk.clone()), MANIFEST.head_id(), config).unwrap();
        for number in 1..=LAST {
            let rest = step(&round(number), &round(number + 1));
            log.append(&[&[Record::Round(round(number))][..], &rest].concat()).unwrap();
        }
        let segment = contents(&disk, &logs(&disk)[0]);
        let used = segment.iter().rposition(|byte| *byte != 0).unwrap() as u64;
        let is_plain = (db.appended_bytes() - 16..db.appended_bytes()).contains(&used);
        let is_old = contents(&disk, "identity").starts_with(b"headwater storage format 4\n");
        assert_eq!([is_plain, is_old, segment[41] == 4], [!was_opened; 3]);
    }
}

#[test]
fn nor_does_it_pack_a_checkpoint_there() {
    let is_packed = |was_opened| {
        let (disk, config) = (FakeDisk::new(0), StoreConfig::default());
        if was_opened {
            open_fake(&disk, config);
        }
        let (_, db, _) =
            open_as_staged(Arc::new(disk.clone()), MANIFEST.head_id(), config).unwrap();
        write_checkpoint(&db, 7).unwrap();
        assert_eq!(read_checkpoint(&open_fake(&disk, config).1, 7).unwrap(), pieces(7));
        let with_length = |it: Vec<u8>| encode(&it);
        let plain = Vec::from_iter(pieces(7).into_iter().flat_map(with_length));
        !contents(&disk, "checkpoint-000000000007").starts_with(&plain)
    };
    assert_eq!([false, true].map(is_packed), [false, true]);
    assert_eq!(with_mutant("pack-a-checkpoint-in-the-old-format", || is_packed(false)), Some(true));
}

/// Every second one is a link, between two firms' sub-accounts.
fn wallets_transfers(number: u64, count: u64) -> Vec<Transfer> {
    let mut random = Xoshiro256PlusPlus::seed_from_u64(number);
    let firms = [0, 2, 4, 6].map(|it| Address::new(key(it).public(), Some(key(it + 1).public())));
    let make = |at| {
        let [book, payee] = [(); 2].map(|()| firms[random.random_range(0..firms.len())]);
        let [from, to] = [book, payee].map(|it| it.sub_account(random.random_range(1..100_000)));
        let (inputs, paid) = (vec![EntryId(random.random())], Output::new(at + 1, from));
        let body = match at % 2 {
            0 => Body::new(inputs, vec![paid.clone(), paid]),
            _ => Link::new(book, from, random.random::<[u8; 17]>().into()).into_body(
                MANIFEST.head_id(),
                TransferId(random.random()),
                inputs,
                vec![Output::new(at, to)],
            ),
        };
        let (key, signature) = (book.account.unwrap(), Signature(random.random()));
        Transfer { body, witnesses: vec![Witness { key, signature }] }
    };
    (0..count).map(make).collect()
}

/// Two rounds of so many each, and then the store as a restart finds it.
fn logged_for_wallets(count: u64, is_chosen: bool) -> (FakeDisk, Database, u64) {
    let disk = FakeDisk::new(0);
    let (mut log, db, _) = open_fake(&disk, StoreConfig::default());
    for number in 1..=2 {
        let transfers = Vec::from_iter(wallets_transfers(number, count).iter().map(encode));
        let round = round_of(number, &transfers);
        let [certified, _, chosen] = step(&round, &round);
        let records = [chosen, Record::Round(round), certified];
        log.append(&records[usize::from(!is_chosen)..]).unwrap();
    }
    let plain_bytes = db.rounds().map(|it| encoded_len(&db.round(it).unwrap().unwrap().inputs));
    let plain_bytes = plain_bytes.sum::<usize>() as u64;
    (disk.clone(), open_fake(&disk, StoreConfig::default()).1, plain_bytes)
}

#[test]
fn wallets_rounds_take_under_half_of_their_bytes_however_slow_the_disk_has_made_them() {
    for (count, is_chosen) in [(100, true), (500, true), (100, false), (2_000, false)] {
        let (disk, db, plain_bytes) = logged_for_wallets(count, is_chosen);
        let used = |name: &String| contents(&disk, name).iter().filter(|it| **it != 0).count();
        let in_log = logs(&disk).iter().map(used).sum::<usize>() as u64;
        for snapshot in 1..=2 {
            for transfer in wallets_transfers(snapshot, count) {
                let verdict = db.verdict(transfer.id(), None, None, saved(2)).unwrap();
                assert_eq!(verdict, Answer::Saved { snapshot });
            }
        }
        db.flush_history().unwrap();
        let history = disk.folder("history");
        let parts = history.list().unwrap().into_iter().filter(|it| it.ends_with(".part"));
        let in_history: u64 = parts.map(|it| history.open(&it).unwrap().size().unwrap()).sum();
        for bytes in [in_log, in_history] {
            assert!((1..plain_bytes / 2).contains(&bytes), "{count}: {bytes} of {plain_bytes}");
        }
    }
}

#[test]
fn resends_of_one_packed_round_read_it_once() {
    let (disk, db, _) = logged_for_wallets(2_000, false);
    let transfers = wallets_transfers(1, 2_000);
    let ask = |it: &Transfer| db.verdict(it.id(), None, None, saved(2)).unwrap();
    assert_eq!(ask(&transfers[0]), Answer::Saved { snapshot: 1 });
    disk.fail_to_read(Some(&logs(&disk)[0]));
    assert!(transfers.iter().all(|it| ask(it) == Answer::Saved { snapshot: 1 }));
}
