//! Skipped transfers do not make a small log longer.

use headwater_format::{Invalid, encode};
use headwater_store::{Disk, FakeDisk, Record, Skipped, SkippedTransfer, read_log_in_steps};

use crate::model::*;

fn skipped(nonces: std::ops::Range<u64>) -> Skipped {
    let mut all = Skipped::default();
    all.extend(nonces.map(transfer).map(|it| SkippedTransfer {
        id: it.id(),
        reason: Invalid::InputMissing,
        bytes: encode(&it),
    }));
    all
}

#[test]
fn segments_do_not_each_repeat_a_long_list_and_every_start_finds_it() {
    let log_bytes = |each: u64| {
        let disk = FakeDisk::new(1);
        for lap in 0..4 {
            let (mut log, _, facts) = open_fake(&disk, UNPRUNED);
            assert_eq!((facts.skipped, facts.is_damaged), (skipped(0..lap * each), false));
            let transfers = skipped(lap * each..(lap + 1) * each);
            log.append(&[Record::Skipped { replaces: false, transfers }]).unwrap();
            (1..=50).for_each(|at| log.append(&certified_round(50 * lap + at)).unwrap());
            disk.crash();
        }
        assert!(disk.list().unwrap().iter().filter(|it| it.starts_with("carried-")).count() <= 2);
        open_fake(&disk, UNPRUNED).1.log_bytes()
    };
    let (with, without) = (log_bytes(10), log_bytes(0));
    assert!(with < without * 11 / 10, "{with} against {without}");
}

/// Its read may hang, and it has no certificate.
#[test]
fn a_guards_read_of_the_log_does_not_look_for_that_list() {
    let disk = FakeDisk::new(1);
    let (mut log, ..) = open_fake(&disk, UNPRUNED);
    log.append(&[Record::Skipped { replaces: false, transfers: skipped(0..40) }]).unwrap();
    (1..=200).for_each(|at| log.append(&certified_round(at)).unwrap());
    let lists: Vec<_> =
        disk.list().unwrap().into_iter().filter(|it| it.starts_with("carried-")).collect();
    assert!(!lists.is_empty());
    lists.iter().for_each(|name| disk.remove(name).unwrap());
    let facts = read_log_in_steps(&disk, MANIFEST.head_id(), &mut |_| {}).unwrap();
    assert_eq!((facts.best.map(|it| it.number()), facts.repairs), (Some(200), Vec::new()));
}
