//! Routine work that several payers offer at once.

use headwater_format::limits::MAX_UNCREDITED;
use headwater_format::{Asset, Entry, Operation, Transfer};
use headwater_ledger::testkit::{self, LEDGER_ID};
use headwater_ledger::{Config, DepositState, Ledger, OfferError, Rules};

use crate::world::*;

fn ids(transfers: &[&Transfer]) -> Vec<headwater_format::TransferId> {
    transfers.iter().map(|transfer| transfer.id()).collect()
}

fn mine(world: &mut World) -> Vec<headwater_format::TransferId> {
    let block = world.ledger.mine();
    assert!(world.ledger.counted_supply(Asset::COIN).adds_up());
    assert_eq!(world.ledger.replayed(block.height).tip(), block.reference());
    block.transactions.iter().map(|included| included.id).collect()
}

#[test]
fn a_sync_yields_only_to_one_at_least_as_high_that_outbids_it() {
    let mut world = World::funded();
    let [low, middle, high] = [(); 3].map(|()| show(world.head.certify()));
    let honest = world.bid(2, high.clone()).unwrap();
    let lower = world.bid(DISPUTE_FEE, low).unwrap();
    world.bid(1, middle).unwrap();
    world.bid(2, high).unwrap();
    assert_eq!(mine(&mut world), ids(&[&lower, &honest]));
    assert_eq!(world.ledger.queued(), 0);
}

#[test]
fn a_dearer_sync_that_does_part_of_the_work_leaves_the_rest_to_be_done() {
    let mut world = World::funded();
    let deposits = [world.deposit(1, 5), world.deposit(2, 5)];
    let (part, all) = (world.head.absorb(&deposits[1..]), world.head.absorb(&deposits));
    let (honest, squatter) = (world.bid(1, all).unwrap(), world.bid(DISPUTE_FEE, part).unwrap());
    assert_eq!(mine(&mut world), ids(&[&squatter, &honest]));
    let states = [2, 1].map(|number| Some(DepositState::Absorbed { number }));
    assert_eq!(deposits.map(|deposit| world.state_of(deposit)), states);
}

#[test]
fn a_sync_raises_the_header_though_another_took_all_room_for_deposits() {
    let mut world = World::funded();
    let deposits: Vec<_> = (0..=MAX_UNCREDITED).map(|_| world.deposit(1, 5)).collect();
    for some in deposits[..MAX_UNCREDITED].chunks(32) {
        let sync = world.head.absorb(some);
        world.bid(DISPUTE_FEE, sync).unwrap();
    }
    let last = world.head.absorb(&deposits[MAX_UNCREDITED..]);
    let honest = world.bid(1, last).unwrap();
    assert_eq!(mine(&mut world).last(), Some(&honest.id()));
    assert_eq!(world.on_ledger().certificate.number(), world.head.header.number);
    assert_eq!(world.state_of(deposits[MAX_UNCREDITED]), Some(DepositState::Open));
}

#[test]
fn no_routine_work_is_kept_out_by_a_copy_that_is_then_taken_back() {
    let survives = |world: &mut World, work: Operation| {
        let honest = world.bid(1, work.clone()).unwrap();
        let coin = world.coin(DISPUTE_FEE);
        world.ledger.offer(world.spend(&[coin], 2, Some(work))).unwrap();
        world.ledger.offer(world.spend(&[coin], 3, None)).unwrap();
        assert!(mine(world).contains(&honest.id()));
    };
    let mut world = World::unopened(Config::default(), 3);
    let open = world.head.open();
    survives(&mut world, open);
    world.fund(0, 1_000);
    let (deposit, pages) = (world.deposit(1, 5), world.head.set_owners(0, &owners(3)));
    let raise = show(world.head.certify());
    survives(&mut world, raise);
    world.end();
    let fanout = world.fanout(&pages[0]);
    survives(&mut world, fanout);
    survives(&mut world, Operation::Recover { deposit });
}

#[test]
fn copies_that_fill_the_queue_pay_for_the_whole_block() {
    let mut world = World::with(Config { tx_per_block: 4, queue_tx: 6, ..Config::default() }, 3);
    let sync = show(world.head.certify());
    (0..6).for_each(|_| _ = world.bid(DISPUTE_FEE, sync.clone()).unwrap());
    let payment = world.payment(5);
    assert!(matches!(world.ledger.offer(payment), Err(OfferError::QueueFull { .. })));
    mine(&mut world);
    let block = world.ledger.block(world.ledger.tip().height).unwrap();
    let void: Vec<_> = block.transactions.iter().map(|included| included.is_void).collect();
    assert_eq!((void, block.clearing_fee), (vec![false, true, true, true], DISPUTE_FEE));
}

#[test]
fn older_rules_give_syncs_one_place_until_the_upgrade() {
    let mut world = World::unopened(Config::default(), 3);
    world.ledger = Ledger::under(Rules::V2, LEDGER_ID, Config::default()).unwrap();
    world.run(world.head.open());
    let [low, high] = [(); 2].map(|()| show(world.head.certify()));
    let squatter = world.bid(9, low).unwrap();
    assert_eq!(world.bid(1, high.clone()), Err(OfferError::Outbid { least_fee: 10 }));
    world.ledger.upgrade(Rules::V3);
    let honest = world.bid(1, high).unwrap();
    assert_eq!(mine(&mut world), ids(&[&squatter, &honest]));
}

#[test]
fn a_certificate_must_list_each_paid_withdrawal_as_it_was_paid() {
    for rules in [Rules::V3, Rules::V4] {
        let mut world = World::unopened(Config::default(), 3);
        world.ledger = Ledger::under(rules, LEDGER_ID, Config::default()).unwrap();
        world.run(world.head.open());
        world.fund(0, 1000);
        let to = |number| Entry::new(5, testkit::address(&testkit::key("payee", number)));
        let mut other = world.head.clone();
        world.head.withdraw(0, to(0));
        other.withdraw(0, to(1));
        let (hidden, [_, rival]) = (world.head.certify(), [(); 2].map(|()| other.certify()));
        world.run(show(hidden));
        assert!(!world.on_ledger().accepts(&rival));
        assert!(world.on_ledger().accepts(&world.head.clone().certify()));
        // Journals of earlier releases may have such a block.
        assert_eq!(world.bid(1, show(rival)).is_ok(), rules == Rules::V3);
    }
}
