//! The window against generated bidders, floods and rollbacks.

use headwater_format::limits::FINALITY_BLOCKS;
use headwater_format::{Body, Certificate, RUN_BEGINS_AT, RUN_ENDS_AT, UNBROKEN_RUN_BLOCKS};
use headwater_ledger::testkit::{Bidder, LEDGER_ID, Move};
use headwater_ledger::{Config, Erased, Flood, Ledger, Rollback, Rules};
use headwater_mutants::with_mutant;
use proptest::prelude::*;
use proptest::test_runner::{RngSeed, TestRunner};

use crate::disputes::stale_and_fresh;
use crate::world::*;

const QUEUE: u64 = 6;

/// A head that has just been closed with a stale certificate, and the fresh one.
fn closed_stale(rules: Rules, config: Config) -> (World, Bidder, Certificate) {
    let mut world = World::unopened(config, 3);
    world.ledger = Ledger::under(rules, LEDGER_ID, Config::default()).unwrap();
    let mut bidder = Bidder::default();
    bidder.open_heads(&mut world.ledger, 1);
    world.run(world.head.open());
    world.fund(0, 1_000);
    let (stale, fresh) = stale_and_fresh(&mut world);
    world.close(stale);
    world.ledger.configure(config).unwrap();
    (world, bidder, fresh)
}

fn holds<S: Strategy>(strategy: S, test: impl Fn(S::Value) -> Result<(), TestCaseError>) -> bool {
    let config = ProptestConfig {
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        max_shrink_iters: 200,
        ..ProptestConfig::default()
    };
    TestRunner::new(config).run(&strategy, test).inspect_err(|why| println!("{why}")).is_ok()
}

/// All that is offered for one block.
#[derive(Debug, Clone)]
struct Round {
    moves: Vec<Move>,
    /// How many of them come before the honest contest.
    contest_after: usize,
    /// A liar is first with the same certificate, at this fee and for this block only.
    liar_fee: Option<u64>,
    flood_fee: Option<u64>,
}

fn round() -> impl Strategy<Value = Round> {
    let drawn = any::<[u8; 6]>().prop_map(|rolls| {
        let mut rolls = rolls.into_iter().map(u64::from);
        vec![Move::draw(|limit| rolls.next().unwrap() % limit, DISPUTE_FEE, QUEUE)]
    });
    let fee = || DISPUTE_FEE - 1..DISPUTE_FEE + 2;
    let jam = fee().prop_map(|fee| Move::jam(fee, QUEUE).to_vec());
    let moves = prop::collection::vec(prop_oneof![9 => drawn, 1 => jam], 0..8);
    let sometimes = || prop::option::weighted(0.15, fee());
    (moves, 0..10usize, sometimes(), sometimes()).prop_map(
        |(moves, contest_after, liar_fee, flood_fee)| Round {
            moves: moves.concat(),
            contest_after,
            liar_fee,
            flood_fee,
        },
    )
}

fn play(world: &mut World, bidder: &mut Bidder, round: &Round) -> Result<(), TestCaseError> {
    let (best, blocks_left) = (world.head.certify(), world.blocks_left());
    let (early, late) = round.moves.split_at(round.contest_after.min(round.moves.len()));
    bidder.open_heads(&mut world.ledger, DISPUTE_FEE);
    early.iter().for_each(|&it| bidder.make(&mut world.ledger, it));
    if let Some(fee) = round.liar_fee {
        let valid_until = Some(world.ledger.tip().height + 1);
        let body = Body { valid_until, ..world.transfer(fee, contest(best.clone())).body };
        let _ = world.ledger.offer(body.sign([&world.payer]));
    }
    let _ = world.bid(DISPUTE_FEE, contest(best.clone()));
    late.iter().for_each(|&it| bidder.make(&mut world.ledger, it));
    world
        .ledger
        .set_flood(round.flood_fee.map_or(Flood::default(), |fee| Flood { fee, blocks: 1 }));

    let (block, config) = (world.ledger.mine(), world.ledger.config());
    if world.blocks_left() < blocks_left {
        prop_assert!(world.on_ledger().certificate == best, "it counted without the contest");
    } else {
        let flooded = (block.outside_tx - config.background_tx) as usize;
        let fees = block.transactions.iter().map(|included| included.transfer.body.fee);
        let fees = fees.chain(std::iter::repeat_n(round.flood_fee.unwrap_or(0), flooded));
        let dear = fees.filter(|&fee| fee >= DISPUTE_FEE).count() as u32;
        prop_assert_eq!(dear, config.tx_per_block - config.background_tx, "it stopped for less");
    }
    let is_full = block.tx_count() == config.tx_per_block;
    prop_assert!(is_full || world.ledger.queued() == 0, "room was wasted");
    Ok(())
}

fn holds_against_any_bidder(rules: Rules) -> bool {
    holds((0..6u32, 0..2u32, prop::collection::vec(round(), 1..8)), |(room, outside, rounds)| {
        let config = Config {
            tx_per_block: (room + outside).max(1),
            background_tx: outside,
            queue_tx: QUEUE as u32,
            ..Config::default()
        };
        let (mut world, mut bidder, _) = closed_stale(rules, config);
        rounds.iter().try_for_each(|round| play(&mut world, &mut bidder, round))
    })
}

#[test]
fn a_block_has_the_best_dispute_or_does_not_count_and_then_was_paid_for_in_full() {
    assert!(holds_against_any_bidder(Rules::V6));
}

#[test]
fn the_generated_bidder_beats_the_first_rules() {
    assert!(!holds_against_any_bidder(Rules::V1));
}

#[test]
fn bids_that_are_taken_back_through_a_void_dispute_are_paid_and_stop_nothing() {
    let config = Config { queue_tx: 1_000, ..Config::default() };
    let (mut world, mut bidder, fresh) = closed_stale(Rules::V6, config);
    world.bid(DISPUTE_FEE, contest(fresh.clone())).unwrap();
    Move::jam(DISPUTE_FEE + 1, 1_000).into_iter().for_each(|it| bidder.make(&mut world.ledger, it));
    let block = world.ledger.mine();
    assert_eq!((world.on_ledger().certificate, world.blocks_left()), (fresh, WINDOW - 1));
    let transfers = block.transactions.iter().map(|included| &included.transfer);
    let paid: u64 = transfers.filter(|it| bidder.has_paid_for(it)).map(|it| it.body.fee).sum();
    assert!(paid > 1_000 * DISPUTE_FEE, "it paid {paid}");
}

fn buy_block(world: &mut World) {
    world.ledger.set_flood(Flood { fee: DISPUTE_FEE, blocks: 1 });
    world.mine(1);
}

#[test]
fn a_bought_block_begins_the_run_again_and_otherwise_costs_only_itself() {
    for left in 1..=WINDOW {
        let (mut world, ..) = closed_stale(Rules::V6, Config::default());
        world.mine(WINDOW - left);
        buy_block(&mut world);
        assert_eq!(world.blocks_left(), if (14..=25).contains(&left) { 26 } else { left });
    }
}

#[test]
fn the_last_blocks_come_only_after_an_unbroken_run_and_then_only_once() {
    let (mut world, ..) = closed_stale(Rules::V6, Config::default());
    world.mine(WINDOW - RUN_BEGINS_AT);
    for _ in 0..3 {
        world.mine(UNBROKEN_RUN_BLOCKS - 1);
        buy_block(&mut world);
        assert_eq!(world.blocks_left(), RUN_BEGINS_AT);
    }
    world.mine(UNBROKEN_RUN_BLOCKS);
    for left in (2..=RUN_ENDS_AT).rev() {
        buy_block(&mut world);
        assert_eq!(world.blocks_left(), left);
        world.mine(1);
    }
    let late = world.head.certify();
    world.run(contest(late));
    world.run(world.settle());
}

/// A journal replays its blocks under the rules of their time.
#[test]
fn under_older_rules_the_run_could_be_the_last_blocks() {
    let (mut world, ..) = closed_stale(Rules::V5, Config::default());
    world.mine(WINDOW / 2);
    for _ in 0..3 {
        world.mine(UNBROKEN_RUN_BLOCKS - 1);
        buy_block(&mut world);
        assert_eq!(world.blocks_left(), UNBROKEN_RUN_BLOCKS);
    }
    world.mine(UNBROKEN_RUN_BLOCKS - 1);
    let late = world.head.certify();
    world.run(contest(late));
    world.run(world.settle());
}

#[test]
fn a_window_that_is_upgraded_never_ends_without_a_whole_run() {
    for blocks in 0..2 * WINDOW {
        let (mut world, ..) = closed_stale(Rules::V5, Config::default());
        let mut run = 0;
        for block in 0..3 * WINDOW {
            if block == blocks {
                let before = world.blocks_left();
                world.ledger.upgrade(Rules::V6);
                assert_eq!(world.blocks_left(), before);
            }
            run = if block % 12 == 0 { 0 } else { run + 1 };
            if run == 0 {
                buy_block(&mut world)
            } else {
                world.mine(1)
            }
            assert!(world.blocks_left() > 0, "upgraded after {blocks} blocks");
        }
        world.mine(RUN_BEGINS_AT - run);
        assert_eq!(world.blocks_left(), 0);
    }
}

/// Blocks between two rollbacks, true for each that a flooder buys, and the depth of the second.
fn stretch() -> impl Strategy<Value = (Vec<bool>, u64, bool)> {
    let least = UNBROKEN_RUN_BLOCKS as usize;
    let bought = prop::collection::vec(prop::bool::weighted(0.9), least..least + 4);
    (bought, prop_oneof![Just(FINALITY_BLOCKS), 1..FINALITY_BLOCKS], any::<bool>())
}

/// Likewise, where each rollback spares only this many of the blocks since the one before.
fn tight_stretch(spared: usize) -> impl Strategy<Value = (Vec<bool>, u64, bool)> {
    prop_oneof![Just(FINALITY_BLOCKS), 1..FINALITY_BLOCKS].prop_flat_map(move |depth| {
        let bought = prop::collection::vec(prop::bool::weighted(0.7), depth as usize + spared);
        (bought, Just(depth), any::<bool>())
    })
}

fn holds_against_floods_and_rollbacks() -> bool {
    holds_in_each(prop::collection::vec(stretch(), 1..12))
}

/// The member comes when the run begins, and misses the first block after each rollback.
fn holds_in_each(stretches: impl Strategy<Value = Vec<(Vec<bool>, u64, bool)>>) -> bool {
    holds(stretches, |stretches| {
        let (mut world, _, fresh) = closed_stale(Rules::V6, Config::default());
        world.mine(FINALITY_BLOCKS);
        let calm = (vec![false; 2 * WINDOW as usize], 0, false);
        for (bought, depth, is_longer) in stretches.into_iter().chain([calm]) {
            for (index, is_bought) in bought.into_iter().enumerate() {
                if index > 0 && world.blocks_left() <= RUN_BEGINS_AT {
                    let _ = world.bid(DISPUTE_FEE, contest(fresh.clone()));
                }
                if is_bought { buy_block(&mut world) } else { world.mine(1) }
            }
            let fork = vec![Vec::new(); depth as usize + usize::from(is_longer)];
            world.ledger.roll_back(&Rollback { depth, erased: Erased::Drop, fork }).unwrap();
        }
        prop_assert_eq!(world.blocks_left(), 0);
        prop_assert!(world.on_ledger().certificate == fresh, "the stale close won");
        Ok(())
    })
}

#[test]
fn floods_and_rollbacks_together_take_nothing_from_a_member_present_for_the_run() {
    assert!(holds_against_floods_and_rollbacks());
    assert_eq!(with_mutant("no-unbroken-run", holds_against_floods_and_rollbacks), Some(false));
}

#[test]
fn rollbacks_may_come_so_close_that_each_spares_only_two_blocks() {
    assert!(holds_in_each(prop::collection::vec(tight_stretch(2), 1..24)));
}

/// Twenty rollbacks of the greatest depth, `spacing` blocks apart, from just after a stale close.
/// Returns what the ledger is left with.
fn chain_after_rollbacks(spacing: u64, contests: bool, is_bought: impl Fn(u64) -> bool) -> World {
    let (mut world, _, fresh) = closed_stale(Rules::V6, Config::default());
    for _ in 0..20 {
        for index in 0..spacing {
            if contests && index > 0 {
                let _ = world.bid(DISPUTE_FEE, contest(fresh.clone()));
            }
            if is_bought(index) { buy_block(&mut world) } else { world.mine(1) }
        }
        let fork = vec![Vec::new(); FINALITY_BLOCKS as usize + 1];
        let rollback = Rollback { depth: FINALITY_BLOCKS, erased: Erased::Drop, fork };
        world.ledger.roll_back(&rollback).unwrap();
    }
    world
}

#[test]
fn if_each_rollback_spares_one_block_no_rule_can_tell_a_member_from_one_that_is_gone() {
    let tip =
        |contests| chain_after_rollbacks(FINALITY_BLOCKS + 1, contests, |_| false).ledger.tip();
    assert_eq!(tip(true), tip(false));
}

#[test]
fn one_bought_block_in_thirteen_looks_like_a_chain_that_a_contest_could_not_get_into() {
    let (spacing, run) = (FINALITY_BLOCKS + 2, UNBROKEN_RUN_BLOCKS as usize);
    let world = chain_after_rollbacks(spacing, true, |index| index > 0);
    let blocks: Vec<_> =
        world.ledger.blocks_from(world.ledger.tip().height + 1 - 10 * run as u64).collect();
    for period in blocks.chunks(run) {
        assert_eq!(period.iter().filter(|block| block.clearing_fee >= DISPUTE_FEE).count(), 1);
        assert!(period.iter().all(|block| block.transactions.is_empty()));
    }
    assert!(world.blocks_left() > 0, "it would settle on the stale certificate");
}

#[test]
fn an_upgrade_frees_the_room_of_queued_disputes_and_changes_no_window() {
    for blocks in [0, WINDOW / 2, WINDOW - 1, WINDOW] {
        let config = Config { queue_tx: 1, ..Config::default() };
        let (mut world, _, fresh) = closed_stale(Rules::V1, config);
        world.mine(blocks);
        let dispute = if blocks < WINDOW { contest(fresh) } else { world.settle() };
        let dispute = world.bid(DISPUTE_FEE, dispute).unwrap();
        world.ledger.upgrade(Rules::V3);
        assert_eq!(world.blocks_left(), WINDOW - blocks);
        let payment = world.payment(2 * DISPUTE_FEE);
        world.ledger.offer(payment.clone()).unwrap();
        world.mine(1);
        assert!(world.is_included(&dispute) && world.is_included(&payment));
    }
}
