//! What a rollback erases, and what comes back.

use headwater_format::limits::FINALITY_BLOCKS;
use headwater_format::{Asset, EntryId, Invalid, Phase, ViewQuery};
use headwater_ledger::testkit;
use headwater_ledger::{ControlError, DepositState, Erased, Rollback};

use crate::disputes::stale_and_fresh;
use crate::world::*;

#[test]
fn a_block_that_ever_had_k_on_top_stays() {
    let mut world = World::new();
    let too_deep = |world: &mut World, depth| {
        world.ledger.roll_back(&Rollback::new(depth, Erased::Requeue)).unwrap_err()
    };
    assert_eq!(too_deep(&mut world, 2), ControlError::PastFinal { most: 1 });
    world.mine(20);
    assert_eq!(too_deep(&mut world, u64::MAX), ControlError::PastFinal { most: FINALITY_BLOCKS });

    let (tip, last_final) = (world.ledger.tip(), world.ledger.last_final());
    world.ledger.roll_back(&Rollback::new(FINALITY_BLOCKS, Erased::Requeue)).unwrap();
    assert_eq!((world.ledger.tip().height, world.ledger.last_final()), (tip.height, last_final));
    assert_ne!(world.ledger.tip().hash, tip.hash);

    let shorter = Rollback { depth: 6, erased: Erased::Requeue, fork: Vec::new() };
    world.ledger.roll_back(&shorter).unwrap();
    assert_eq!(world.ledger.last_final(), last_final);
    assert_eq!(too_deep(&mut world, 5), ControlError::PastFinal { most: 4 });
}

#[test]
fn a_fork_adds_at_most_one_block_and_only_valid_transfers() {
    let mut world = World::funded();
    let (stale, fresh) = stale_and_fresh(&mut world);
    world.close(fresh.clone());
    let hostile = world.transfer(DISPUTE_FEE, world.head.close(0, Some(stale.clone())));
    let mut forged = world.payment(1);
    forged.witnesses[0].signature.0[0] ^= 1;
    let too_early = world.transfer(DISPUTE_FEE, world.settle());
    let mut rollback = Rollback {
        depth: 1,
        erased: Erased::Requeue,
        fork: vec![vec![forged, hostile], vec![too_early], vec![]],
    };
    assert_eq!(
        world.ledger.roll_back(&rollback),
        Err(ControlError::ForkLength { least: 0, most: 2 })
    );
    rollback.fork.pop();
    let height = world.ledger.roll_back(&rollback).unwrap()[0].height;
    let counts: Vec<_> = world.ledger.blocks_from(height).map(|b| b.tx_count()).collect();
    assert_eq!(counts, [1, 0]);
    assert_eq!((world.on_ledger().certificate, world.blocks_left()), (stale, WINDOW - 1));
    world.mine(1);
    assert_eq!(world.on_ledger().certificate, fresh, "the erased close returns as a contest");
}

#[test]
fn erased_transfers_return_in_the_order_that_they_build_on_each_other() {
    let mut world = World::unopened(Default::default(), 3);
    world.run(world.head.open());
    world.fund(0, 1_000);
    world.head.withdraw(0, to_stranger(0, 30));
    let (stale, fresh) = stale_and_fresh(&mut world);
    world.close(stale);
    world.run(contest(fresh.clone()));
    let payment = world.payment(1);
    world.ledger.offer(payment.clone()).unwrap();

    world.ledger.roll_back(&Rollback::new(5, Erased::Requeue)).unwrap();
    assert_eq!((world.ledger.head(world.head.id), world.ledger.balance(&stranger(0))), (None, 0));
    world.mine(5);
    assert!(world.is_included(&payment));
    assert_eq!(
        (world.on_ledger().certificate, world.on_ledger().balance.of(Asset::COIN)),
        (fresh, 970)
    );
    assert_eq!(world.ledger.balance(&stranger(0)), 30);
}

#[test]
fn a_dropped_deposit_credits_nobody_and_its_owner_keeps_the_money() {
    let mut world = World::new();
    let coin = world.coin(1_000);
    let before = world.ledger.balance(&testkit::address(&world.payer));
    let deposit = world.spend(&[coin], 1, Some(world.head.deposit(1, 50, FAR_DEADLINE)));
    world.ledger.offer(deposit.clone()).unwrap();
    world.mine(1);
    let sync = world.head.absorb(&[deposit.id()]);
    let change = EntryId::of_output(deposit.id(), 0);
    world.ledger.offer(world.spend(&[change], 1, Some(sync))).unwrap();
    world.mine(1);

    world.ledger.roll_back(&Rollback::new(2, Erased::Drop)).unwrap();
    assert_eq!(world.ledger.offer(deposit.clone()), Err(Invalid::InputMissing.into()));
    world.mine(30);
    assert_eq!(world.state_of(deposit.id()), Some(DepositState::Dropped));
    assert_eq!((world.on_ledger().balance.of(Asset::COIN), world.view().events), (0, vec![]));
    assert_eq!(world.ledger.balance(&testkit::address(&world.payer)), before);
}

#[test]
fn an_erased_settlement_is_not_paid_twice() {
    let mut world = World::funded();
    let pages = world.head.set_owners(0, &owners(3));
    world.end();
    world.run(world.fanout(&pages[0]));
    world.ledger.roll_back(&Rollback::new(2, Erased::Requeue)).unwrap();
    assert_eq!((world.on_ledger().phase, world.funds_of(0)), (Phase::Open, 0));
    world.mine(3);
    assert_eq!((world.funds_of(0), world.ledger.balance(&stranger(2))), (999_994, 3));
}

#[test]
fn grants_survive_rollbacks() {
    let mut world = World::new();
    let coin = world.coin(1_000);
    world.ledger.offer(world.spend(&[coin], 1, None)).unwrap();
    world.mine(1);
    world.ledger.roll_back(&Rollback::new(2, Erased::Drop)).unwrap();
    assert_eq!(world.ledger.entry(&coin).map(|found| found.height), Some(0));
}

#[test]
fn a_subscriber_learns_when_finality_is_broken() {
    let mut world = World::funded();
    world.mine(FINALITY_BLOCKS);
    let query = ViewQuery { known_final: Some(world.ledger.last_final()), ..world.query() };
    world.ledger.roll_back(&Rollback::new(FINALITY_BLOCKS, Erased::Requeue)).unwrap();
    assert!(!world.ledger.view(&query).final_erased);
    world.ledger.break_finality(FINALITY_BLOCKS + 1);
    assert!(world.ledger.view(&query).final_erased);
    assert_eq!(world.on_ledger().absorbed, 0);
    assert!(world.ledger.counted_supply(Asset::COIN).adds_up());
}
