//! What a statement reads: a party's rounds with their proofs, and kept balances.

use headwater_format::*;
use headwater_store::{Database, Party, check_excerpts, old_reads_of_this_thread};

use crate::head::*;
use crate::history::Past;
use crate::model::{MANIFEST, saved};

#[test]
fn excerpts_prove_just_the_rounds_that_the_index_names_and_nothing_doctored() {
    let Past { head, paid } = Past::new(Head::busy(), 300);
    let (last, before) = (head.state.header().number, old_reads_of_this_thread());
    let carol = Party::Address(paid[7].0.body.outputs[0].address);
    assert_eq!(head.db.mentions(carol, 1..last + 1, 9).unwrap(), (vec![paid[7].1], last + 1));
    let (mut all, mut next) = (Vec::new(), 1);
    while next <= last {
        let page = head.db.mentions(Party::Owner(address(ALICE).owner), next..last + 1, 9).unwrap();
        (all, next) = ([all, page.0].concat(), page.1);
    }
    assert!(all.into_iter().eq(1..=last) && old_reads_of_this_thread() == before);

    let wanted = [3, 4, 18, 100, last];
    let rounds: Vec<AppliedRound> =
        decode(&head.db.excerpts(&wanted, saved(last)).unwrap()).unwrap();
    assert!(
        rounds.len() < 40 && rounds.iter().flat_map(|it| &it.transfers).count() == wanted.len()
    );
    let proven = check_excerpts(&MANIFEST, &rounds, &wanted).unwrap();
    assert!(proven.iter().map(|it| it.header.number).eq(wanted));
    let lies: [fn(&mut Vec<AppliedRound>); 7] = [
        |it| it[0].transfers[0].debits[0].entry.amount += 1,
        |it| it[1].transfers.clear(),
        |it| it[3].header.time_ms += 1,
        |it| _ = it.remove(0),
        |it| _ = it.remove(4),
        |it| it.last_mut().unwrap().certificate = None,
        |it| {
            it.iter_mut().find_map(|it| it.certificate.as_mut()).unwrap().signatures[1]
                .signature
                .0[0] ^= 1
        },
    ];
    for (at, lie) in lies.into_iter().enumerate() {
        let mut told = rounds.clone();
        lie(&mut told);
        assert!(check_excerpts(&MANIFEST, &told, &wanted).is_err(), "lie {at}");
    }
}

const LARGE: u64 = u64::MAX - 10_000;

/// Made up, so that each amount tells its snapshot.
pub fn keep_balances(head: &Head) {
    let (number, alice) = (head.state.header().number, address(ALICE));
    if number % 100 == 0 {
        let mut balances = head.db.new_balances(number);
        balances.add(Entry::new(number, alice), false);
        balances.add(Entry::new(LARGE, alice.sub_account(1)), false);
        balances.add(Entry::new(64, alice.sub_account(2)), false);
        balances.add(Entry::new(1, alice), true);
        balances.add(Entry { asset: Asset(1), ..Entry::new(5, alice) }, false);
        head.db.keep_balances(balances);
    }
    head.keep_up();
}

pub fn assert_kept(
    last: u64,
    patiently: impl Fn(&dyn Fn(&Database) -> Option<Option<(u64, u64)>>) -> Option<Option<(u64, u64)>>,
) {
    let alice = address(ALICE);
    for (first, kept) in [(0, 100), (100, 100), (101, 200)] {
        for (party, asset, amount) in [
            (Party::Address(alice), 0, kept),
            (Party::Address(alice.sub_account(1)), 0, LARGE),
            (Party::Account(alice), 0, kept + LARGE + 64),
            (Party::Owner(alice.owner), 0, kept + LARGE + 65),
            (Party::Owner(alice.owner), 1, 5),
            (Party::Address(address(BOB)), 0, 0),
        ] {
            let found =
                patiently(&|db| db.kept_balance(party, Asset(asset), first, saved(last)).ok());
            assert_eq!(found, Some(Some((kept, amount))), "{party:?}");
        }
    }
}

#[test]
fn kept_balances_outlast_merges_and_a_restart_and_a_lost_run_gives_none() {
    let mut head = Past::with_pauses(Head::busy(), 290, keep_balances).head;
    head.restart();
    assert_kept(290, |ask| ask(&head.db));
    let kept = |head: &Head, first, last| {
        head.db
            .kept_balance(Party::Address(address(ALICE)), Asset::COIN, first, saved(last))
            .unwrap()
    };
    assert_eq!([kept(&head, 201, 290), kept(&head, 1, 99), kept(&head, u64::MAX, 290)], [None; 3]);
    for index in crate::history::files(&head, ".index") {
        head.disk.rot_at(&index, 20);
    }
    assert_eq!(kept(&head, 1, 290), None);
    head.keep_up();
    assert_eq!(kept(&head, 1, 290), None);
}
