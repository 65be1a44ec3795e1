//! What subscribers and wallets can read.

use headwater_format::limits::{FINALITY_BLOCKS, MAX_APPROVED};
use headwater_format::{Address, Asset, EventKind, Terms, ViewQuery};
use headwater_ledger::testkit::{self, LEDGER_ID, TestHead};
use headwater_ledger::{Config, TransferStatus};

use crate::world::*;

#[test]
fn events_appear_once_final_and_only_to_their_own_head() {
    let mut world = World::funded();
    let other = TestHead::new(LEDGER_ID, 1, 3, testkit::terms());
    world.run(other.open());
    world.mine(FINALITY_BLOCKS);
    let events_after = world.view().events_through;

    world.head.withdraw(0, to_stranger(0, 30));
    let id = world.absorbed(1, 50);
    let height = world.ledger.tip().height;
    let query = ViewQuery { events_after, ..world.query() };
    world.mine(FINALITY_BLOCKS - 1);
    assert_eq!(world.ledger.view(&query).events, []);
    assert!(!world.ledger.deposit(&id).unwrap().is_final);
    let made = TransferStatus::Included { height: height - 1, is_final: true };
    assert_eq!(world.ledger.transfer(&id), made);

    world.mine(1);
    let view = world.ledger.view(&query);
    let status = world.ledger.deposit(&id).unwrap();
    let absorbed = EventKind::Absorbed { number: 1, id, entries: status.deposit.entries.clone() };
    let seen: Vec<_> = view.events.into_iter().map(|event| (event.height, event.kind)).collect();
    assert_eq!(seen, [(height, EventKind::WithdrawalsPaid { count: 1 }), (height, absorbed)]);
    assert_eq!((view.events_through, status.is_final), (height, true));
    assert_eq!(world.ledger.view(&ViewQuery { head: other.id, ..world.query() }).events, []);
    assert_eq!(world.ledger.view(&ViewQuery { events_after: u64::MAX, ..query }).events, []);
}

#[test]
fn a_long_history_of_events_comes_in_pieces_with_none_lost() {
    let mut world = World::new();
    for _ in 0..5 {
        let deposit = world.head.deposit(0, 1, FAR_DEADLINE);
        let ids: Vec<_> =
            (0..MAX_APPROVED).map(|_| world.bid(1, deposit.clone()).unwrap().id()).collect();
        world.mine(1);
        let sync = world.head.absorb(&ids);
        world.run(sync);
        ids.iter().for_each(|_| world.head.credit(0, 1));
    }
    world.mine(FINALITY_BLOCKS);
    let (mut query, mut numbers, mut views) = (world.query(), Vec::new(), 0);
    while query.events_after < world.ledger.last_final().height {
        let view = world.ledger.view(&query);
        for event in view.events {
            assert!((query.events_after + 1..=view.events_through).contains(&event.height));
            let EventKind::Absorbed { number, .. } = event.kind else { panic!("{event:?}") };
            numbers.push(number);
        }
        (query.events_after, views) = (view.events_through, views + 1);
    }
    assert!(views > 1);
    assert!(numbers.into_iter().eq(0..5 * MAX_APPROVED as u64));
}

#[test]
fn dust_and_expired_deposits_do_not_hide_a_good_one() {
    let mut world = World::unopened(Config::default(), 3);
    world.head = TestHead::new(LEDGER_ID, 0, 3, Terms { min_deposit: 10, ..testkit::terms() });
    world.run(world.head.open());
    for (amount, deadline) in [(9, FAR_DEADLINE), (10, 0)] {
        (0..300).for_each(|_| _ = world.bid(1, world.head.deposit(0, amount, deadline)).unwrap());
        world.mine(1);
    }
    let good = world.deposit(1, 10);
    let listed = world.view().deposits;
    assert_eq!(listed[0].0, good);
    assert!(listed.len() < 300);
}

#[test]
fn entries_are_listed_by_exact_address_largest_first() {
    let mut world = World::unopened(Config::default(), 3);
    let address = testkit::address(&world.payer);
    let amounts = (0..100).map(|index| 1 + index / 2);
    amounts.clone().for_each(|amount| _ = world.coin(amount));
    let shared = Address { account: Some(stranger(0).owner), ..address };
    world.ledger.faucet(&[headwater_format::Entry::new(999, shared)]).unwrap();

    let (mut listed, mut after) = (Vec::new(), None);
    for _ in 0..4 {
        let page = world.ledger.entries(&address, Asset::COIN, after, 25);
        listed.extend(page.entries.iter().map(|found| found.entry.amount));
        after = page.next;
    }
    assert_eq!((listed.clone(), after), (amounts.rev().collect(), None));
    let fuel: Vec<_> = world.view().fuel.iter().map(|fuel| fuel.entry.amount).collect();
    assert_eq!(fuel, listed[..64]);
}
