//! Who gets a place in the queue, and in which order.

use headwater_format::{Asset, Body, EntryId, Invalid, Output};
use headwater_ledger::testkit::{self, LEDGER_ID, TestHead};
use headwater_ledger::{Config, OfferError, Offered, TransferStatus};

use crate::disputes::stale_and_fresh;
use crate::world::*;

#[test]
fn blocks_take_the_best_fees_then_the_earliest_and_leave_room_for_outsiders() {
    let mut world =
        World::with(Config { tx_per_block: 5, background_tx: 2, ..Config::default() }, 3);
    let payments = [5, 9, 5, 7, 5].map(|fee| world.payment(fee));
    for payment in payments.iter().chain([&payments[0]]) {
        world.ledger.offer(payment.clone()).unwrap();
    }
    let block = world.ledger.mine();
    let order: Vec<_> = block.transactions.iter().map(|included| included.id).collect();
    assert_eq!(order, [1, 3, 0].map(|index| payments[index].id()));
    assert_eq!((block.outside_tx, block.crowded_out_fee, world.ledger.queued()), (2, 5, 2));
}

#[test]
fn offering_a_transfer_again_changes_nothing() {
    let mut world = World::new();
    let payment = world.payment(5);
    assert_eq!(world.ledger.offer(payment.clone()), Ok(Offered::Queued));
    assert_eq!(world.ledger.offer(payment.clone()), Ok(Offered::AlreadyQueued));
    let height = world.ledger.mine().height;
    assert_eq!(world.ledger.offer(payment), Ok(Offered::AlreadyIncluded { height }));
    assert_eq!(world.ledger.queued(), 0);
}

#[test]
fn inputs_must_already_be_on_the_chain() {
    let mut world = World::new();
    let coin = world.coin(100);
    let parent = world.spend(&[coin], 1, None);
    let outputs = vec![Output::new(98, stranger(0))];
    let child = Body { fee: 1, ..Body::new(vec![EntryId::of_output(parent.id(), 0)], outputs) };
    let child = child.sign([&world.payer]);
    world.ledger.offer(parent).unwrap();
    assert_eq!(world.ledger.offer(child.clone()), Err(Invalid::InputMissing.into()));
    world.mine(1);
    assert_eq!(world.ledger.offer(child), Ok(Offered::Queued));
}

#[test]
fn a_transfer_waits_only_within_its_validity_interval() {
    let mut world = World::with(Config { tx_per_block: 1, ..Config::default() }, 3);
    let (body, next) = (world.payment(1).body, world.ledger.tip().height + 1);
    let early = Body { valid_from: Some(next + 1), ..body.clone() }.sign([&world.payer]);
    assert_eq!(world.ledger.offer(early), Err(Invalid::NotYetValid.into()));
    let brief = Body { valid_until: Some(next), ..body }.sign([&world.payer]);
    let better = world.payment(2);
    for transfer in [brief.clone(), better] {
        world.ledger.offer(transfer).unwrap();
    }
    world.mine(1);
    assert_eq!(world.ledger.transfer(&brief.id()), TransferStatus::Unknown);
}

#[test]
fn a_heads_place_goes_to_the_higher_number_and_then_to_the_higher_fee() {
    let mut world = World::funded();
    let (stale, fresh) = stale_and_fresh(&mut world);
    let [close_stale, close_fresh] = [&stale, &fresh].map(|c| world.head.close(0, Some(c.clone())));
    let dear = world.bid(1_000 * DISPUTE_FEE, close_stale.clone()).unwrap();
    let honest = world.bid(DISPUTE_FEE, close_fresh.clone()).unwrap();
    assert!(!world.is_queued(&dear));

    let taken = Err(OfferError::DisputeQueued { number: fresh.number(), fee: DISPUTE_FEE });
    assert_eq!(world.bid(2_000 * DISPUTE_FEE, close_stale), taken);
    assert_eq!(world.bid(DISPUTE_FEE, close_fresh.clone()), taken);
    world.bid(DISPUTE_FEE + 1, close_fresh).unwrap();
    assert!(!world.is_queued(&honest));
    world.mine(1);
    assert_eq!(world.on_ledger().certificate, fresh);
}

#[test]
fn a_liar_cannot_take_a_heads_place_and_then_empty_it() {
    let mut world = World::funded();
    let other = TestHead::new(LEDGER_ID, 1, 3, testkit::terms());
    world.run(other.open());
    let (stale, fresh) = stale_and_fresh(&mut world);
    let coin = world.coin(1_000 * DISPUTE_FEE);
    let holder = world.spend(&[coin], DISPUTE_FEE, Some(world.head.close(0, Some(fresh))));
    world.ledger.offer(holder.clone()).unwrap();

    let fee = 900 * DISPUTE_FEE;
    let close_other = world.spend(&[coin], fee, Some(other.close(0, None))).body;
    let close_other = close_other.sign([&world.payer, &other.members[0].head]);
    for cancel in [world.spend(&[coin], fee, None), close_other] {
        assert_eq!(world.ledger.offer(cancel), Err(OfferError::InputInDispute));
    }
    let lower = world.spend(&[coin], fee, Some(world.head.close(0, Some(stale))));
    assert!(matches!(world.ledger.offer(lower), Err(OfferError::DisputeQueued { .. })));
    world.mine(1);
    assert!(world.is_included(&holder));
}

#[test]
fn a_dispute_takes_its_fuel_from_a_cheap_routine_transfer_or_a_lower_dispute() {
    let mut world = World::funded();
    let (stale, fresh) = stale_and_fresh(&mut world);
    let coin = world.coin(2 * DISPUTE_FEE);
    for (fee, operation) in [
        (DISPUTE_FEE - 1, show(fresh.clone())),
        (DISPUTE_FEE, world.head.close(0, Some(stale))),
        (DISPUTE_FEE, world.head.close(0, Some(fresh.clone()))),
    ] {
        let transfer = world.spend(&[coin], fee, Some(operation));
        assert_eq!(world.ledger.offer(transfer), Ok(Offered::Queued));
    }
    assert_eq!((world.ledger.mine().transactions.len(), world.ledger.queued()), (1, 0));
    assert_eq!((world.on_ledger().certificate, world.blocks_left()), (fresh, WINDOW));
}

#[test]
fn operations_compete_only_with_those_that_they_exclude() {
    let mut world = World::funded();
    let [first, second] = [world.deposit(1, 5), world.deposit(2, 5)];
    let pages = world.head.set_owners(0, &owners(300));
    let raise = show(world.head.certify());
    let syncs = [raise, world.head.absorb(&[first]), world.head.absorb(&[second])];
    let mut queued: Vec<_> = syncs
        .into_iter()
        .zip([900, 5, 3])
        .map(|(sync, fee)| world.bid(fee, sync).unwrap())
        .collect();
    let both = world.head.absorb(&[first, second]);
    queued.push(world.bid(2, both).unwrap());
    let settle = world.settle_last();
    queued.push(world.bid(DISPUTE_FEE, settle).unwrap());
    world.mine(1);
    queued.extend(pages.iter().map(|page| world.bid(1, world.fanout(page)).unwrap()));
    world.mine(1);
    assert!(queued.iter().all(|transfer| world.is_included(transfer)));
    assert_eq!(world.on_ledger().balance.of(Asset::COIN), 0);
}
