//! Congestion may stop a window, at a price, but never eats it.

use headwater_format::{Certificate, Terms};
use headwater_ledger::testkit::{self, LEDGER_ID, TestHead};
use headwater_ledger::{Config, Flood, OfferError};

use crate::disputes::stale_and_fresh;
use crate::world::*;

const ROOM: u32 = 4;
const QUEUE: u32 = 8;

/// A small ledger whose head was just closed with a stale certificate, and the fresh one.
fn closed_stale() -> (World, Certificate) {
    let mut world =
        World::with(Config { tx_per_block: ROOM, queue_tx: QUEUE, ..Config::default() }, 3);
    world.fund(0, 1_000);
    let (stale, fresh) = stale_and_fresh(&mut world);
    world.close(stale);
    (world, fresh)
}

fn queue_payments(world: &mut World, count: u32, fee: u64) {
    for _ in 0..count {
        let payment = world.payment(fee);
        world.ledger.offer(payment).unwrap();
    }
}

#[test]
fn a_flood_below_the_dispute_fee_is_outbid_and_the_window_runs() {
    let (mut world, fresh) = closed_stale();
    world.ledger.set_flood(Flood { fee: DISPUTE_FEE - 1, blocks: 1_000 });
    world.run(contest(fresh));
    assert_eq!(world.view().crowded_out_fee, DISPUTE_FEE - 1);
    world.mine(WINDOW - 1);
    world.run(world.settle());
    assert_eq!(world.funds_of(1), 400);
}

#[test]
fn a_flood_at_the_dispute_fee_stops_the_window_and_takes_nothing() {
    let (mut world, fresh) = closed_stale();
    world.ledger.set_flood(Flood { fee: DISPUTE_FEE, blocks: 2 * WINDOW });
    let waiting = world.bid(DISPUTE_FEE, contest(fresh)).unwrap();
    world.mine(2 * WINDOW);
    assert!(world.is_queued(&waiting));
    assert_eq!(world.blocks_left(), WINDOW);
    world.mine(WINDOW);
    world.run(world.settle());
    assert_eq!(world.funds_of(1), 400);
}

#[test]
fn a_block_counts_unless_all_its_room_paid_the_dispute_fee() {
    let (mut world, _) = closed_stale();
    queue_payments(&mut world, ROOM - 1, 5 * DISPUTE_FEE);
    world.mine(1);
    assert_eq!(world.blocks_left(), WINDOW - 1);
    queue_payments(&mut world, ROOM - 1, 5 * DISPUTE_FEE);
    queue_payments(&mut world, 2, DISPUTE_FEE - 1);
    world.mine(1);
    assert_eq!(world.blocks_left(), WINDOW - 2);
    queue_payments(&mut world, ROOM, DISPUTE_FEE);
    assert_eq!((world.ledger.mine().clearing_fee, world.blocks_left()), (DISPUTE_FEE, WINDOW - 2));
}

#[test]
fn outsiders_who_take_all_the_room_stop_a_waiting_contests_window() {
    let (mut world, fresh) = closed_stale();
    world.ledger.configure(Config { background_tx: ROOM, ..world.ledger.config() }).unwrap();
    world.bid(DISPUTE_FEE, contest(fresh)).unwrap();
    world.mine(2 * WINDOW);
    assert_eq!(world.blocks_left(), WINDOW);
}

#[test]
fn a_full_queue_neither_refuses_nor_evicts_a_contest() {
    for is_early in [false, true] {
        let (mut world, fresh) = closed_stale();
        let early = is_early.then(|| world.bid(DISPUTE_FEE, contest(fresh.clone())).unwrap());
        let coins: Vec<_> = (0..QUEUE).map(|_| world.coin(100 * DISPUTE_FEE)).collect();
        for &coin in &coins {
            world.ledger.offer(world.spend(&[coin], 2 * DISPUTE_FEE, None)).unwrap();
        }
        let (payment, least_fee) = (world.payment(DISPUTE_FEE), 2 * DISPUTE_FEE + 1);
        assert_eq!(world.ledger.offer(payment), Err(OfferError::QueueFull { least_fee }));
        let honest = early.unwrap_or_else(|| world.bid(DISPUTE_FEE, contest(fresh)).unwrap());

        let least_fee = u64::from(QUEUE) * 2 * DISPUTE_FEE + 1;
        let cheap_cancel = world.spend(&coins, least_fee - 1, None);
        assert_eq!(world.ledger.offer(cheap_cancel), Err(OfferError::Outbid { least_fee }));
        world.ledger.offer(world.spend(&coins, least_fee, None)).unwrap();
        world.mine(1);
        assert!(world.is_included(&honest));
        assert_eq!(world.blocks_left(), WINDOW - 1);
    }
}

#[test]
fn an_invalid_bid_is_never_lack_of_room() {
    let (mut world, _) = closed_stale();
    queue_payments(&mut world, QUEUE, 2 * DISPUTE_FEE);
    let mut forged = world.payment(DISPUTE_FEE);
    forged.witnesses[0].signature.0[0] ^= 1;
    world.ledger.offer(forged).unwrap_err();
    world.bid(DISPUTE_FEE, world.settle()).unwrap_err();
    assert_eq!(world.ledger.turned_away_fee(), 0);
}

#[test]
fn honest_duplicates_take_no_room_in_a_block() {
    let mut world = World::with(Config { tx_per_block: 1, queue_tx: 16, ..Config::default() }, 3);
    world.fund(0, 1_000);
    let all_offer = |world: &mut World, operation: headwater_format::Operation| {
        world.bid(DISPUTE_FEE, operation.clone()).unwrap();
        for _ in 0..15 {
            match world.bid(DISPUTE_FEE, operation.clone()) {
                Ok(_) => assert!(!operation.is_dispute()),
                Err(refusal) => assert!(matches!(refusal, OfferError::DisputeQueued { .. })),
            }
        }
        let block = world.ledger.mine();
        assert_eq!((block.transactions.len(), block.crowded_out_fee), (1, 0));
        assert_eq!(world.ledger.queued(), 0);
    };
    let (deposit, unabsorbed) = (world.deposit(1, 5), world.deposit(1, 5));
    let pages = world.head.set_owners(0, &owners(3));
    let (absorb, raise) = (world.head.absorb(&[deposit]), show(world.head.certify()));
    let (close, fresh) = (world.head.close(0, None), contest(world.head.certify()));
    let recover = headwater_format::Operation::Recover { deposit: unabsorbed };
    for operation in [absorb, raise, close, fresh, recover] {
        all_offer(&mut world, operation);
    }
    world.mine(WINDOW);
    for operation in [world.settle(), world.fanout(&pages[0])] {
        all_offer(&mut world, operation);
    }
}

#[test]
fn a_close_does_not_cancel_the_dear_syncs_that_stuffed_the_queue() {
    let mut world =
        World::with(Config { tx_per_block: ROOM, queue_tx: QUEUE, ..Config::default() }, 3);
    let deposits: Vec<_> = (1..QUEUE).map(|_| world.deposit(0, 1)).collect();
    for deposit in deposits {
        let sync = world.head.absorb(&[deposit]);
        world.bid(2 * DISPUTE_FEE, sync).unwrap();
    }
    world.bid(3 * DISPUTE_FEE, world.head.close(0, None)).unwrap();
    assert_eq!(world.ledger.mine().transactions.len(), ROOM as usize);
    assert_eq!(world.ledger.queued(), 0);
}

/// A higher number displaces a dispute at any fee that its head allows. So a flooder's own heads
/// can fill the queue with dear bids, and take them all back before the block.
#[test]
fn dear_disputes_that_can_be_taken_back_cheaply_stop_no_window() {
    let (mut world, fresh) = closed_stale();
    let cheap = Terms { dispute_fee: 1, ..testkit::terms() };
    let mut own: Vec<_> =
        (1..=QUEUE + 1).map(|seed| TestHead::new(LEDGER_ID, seed.into(), 2, cheap)).collect();
    own.iter().for_each(|head| _ = world.run(head.open()));
    let blocks_left = world.blocks_left();
    let mut close_all = |world: &mut World, fee| {
        for head in &mut own {
            let certificate = head.certify();
            let close = head.close(0, Some(certificate));
            let transfer = testkit::funded(&mut world.ledger, &head.members[0].head, fee, close);
            let _ = world.ledger.offer(transfer);
        }
    };
    close_all(&mut world, 100 * DISPUTE_FEE);
    let honest = world.bid(DISPUTE_FEE, contest(fresh));
    close_all(&mut world, 1);
    world.mine(1);
    assert_eq!(world.blocks_left(), blocks_left - 1);
    assert!(world.is_included(&honest.unwrap()));
}

/// The same trick at one remove: a dispute outbids the dear payments, and is then displaced itself.
#[test]
fn dear_payments_cannot_be_taken_back_through_a_dispute() {
    let (mut world, _) = closed_stale();
    let coins: Vec<_> = (0..=QUEUE).map(|_| world.coin(100 * DISPUTE_FEE)).collect();
    for &coin in &coins {
        let _ = world.ledger.offer(world.spend(&[coin], 2 * DISPUTE_FEE, None));
    }
    let outbid = contest(world.head.certify());
    world.ledger.offer(world.spend(&coins, 50 * DISPUTE_FEE, Some(outbid))).unwrap();
    let higher = contest(world.head.certify());
    let same_fuel = world.ledger.offer(world.spend(&coins, DISPUTE_FEE, Some(higher.clone())));
    assert!(matches!(same_fuel, Err(OfferError::Outbid { .. })));
    world.bid(DISPUTE_FEE, higher).unwrap();
    let block = world.ledger.mine();
    let paid: u64 = block.transactions.iter().map(|included| included.transfer.body.fee).sum();
    assert_eq!(block.crowded_out_fee, 2 * DISPUTE_FEE);
    assert!(paid >= u64::from(ROOM) * DISPUTE_FEE, "the window stopped for {paid}");
}
