//! Gains in another asset that look like trifles, and are shown during the window.

use headwater_format::limits::FINALITY_BLOCKS;
use headwater_format::{Operation, Phase};
use headwater_guard::Guard;
use headwater_ledger::{Erased, Flood, Rollback, testkit};

use crate::world::{EUR, STAKE, WINDOW, World};

/// Member 1's node or watchtower is alone, and the window has just begun.
fn closed(is_tower: bool) -> World {
    let mut world = World::with_euros();
    let head = &mut world.heads[0];
    head.leave_only(1);
    let (member, best) = (&mut head.members[1], head.best.clone());
    member.own = Some(best.clone());
    if is_tower {
        member.guard = Guard::new(head.script.manifest.clone(), member.fuel.clone(), None);
    }
    world.close_stale(0, best);
    world.ledger.mine();
    world
}

fn show_a_cent(world: &mut World) {
    world.heads[0].script.edit(EUR, |totals| {
        totals.member_totals[0] -= 1;
        totals.member_totals[1] += 1;
    });
    world.heads[0].certify();
}

fn blocks_left(world: &World) -> u64 {
    match world.phase(0) {
        Some(Phase::Closed { blocks_left, .. }) => blocks_left,
        _ => 0,
    }
}

/// The replacement is a block longer, and has no contest.
fn roll_back(world: &mut World, depth: u64) {
    let mut rollback = Rollback::new(depth, Erased::Drop);
    rollback.fork.push(Vec::new());
    world.ledger.roll_back(&rollback).unwrap();
}

/// A cent is shown in each block, the last with `last_at` blocks left.
fn drip_until(is_tower: bool, last_at: u64) -> World {
    let mut world = closed(is_tower);
    while blocks_left(&world) >= last_at {
        show_a_cent(&mut world);
        world.step();
    }
    world
}

#[test]
fn a_cent_that_is_known_in_time_outlasts_any_rollback() {
    for (is_tower, last_at) in [12, 13, 14, 15].into_iter().flat_map(|it| [(false, it), (true, it)])
    {
        for blocks_later in 0..last_at + FINALITY_BLOCKS {
            let mut world = drip_until(is_tower, last_at);
            world.run(blocks_later);
            roll_back(&mut world, FINALITY_BLOCKS);
            world.run_until(WINDOW, World::are_all_settled);
            world.assert_all_paid_by_best();
        }
    }
}

#[test]
fn its_contest_is_made_again_at_once_and_so_outlasts_the_next_rollback_too() {
    for is_tower in [false, true] {
        let mut world = drip_until(is_tower, 13);
        roll_back(&mut world, 1);
        world.run(FINALITY_BLOCKS + 2);
        roll_back(&mut world, FINALITY_BLOCKS);
        world.run_until(WINDOW, World::are_all_settled);
        world.assert_all_paid_by_best();
    }
}

#[test]
fn cents_that_come_too_late_for_that_wait_for_the_last_turn() {
    for is_tower in [false, true] {
        let mut world = closed(is_tower);
        let has_contest = |_: &u64| {
            show_a_cent(&mut world);
            !world.step().transactions.is_empty()
        };
        let contests = Vec::from_iter((1..=WINDOW).rev().filter(has_contest));
        assert_eq!(contests, [WINDOW / 2, 14, 13, 12, 3]);
    }
}

#[test]
fn bought_blocks_that_bring_those_two_blocks_back_earn_no_more_contests() {
    for is_tower in [false, true] {
        let mut world = closed(is_tower);
        let (mut contests, mut bought) = (0, 0);
        while blocks_left(&world) > 0 {
            // The first keeps the unbroken run from being complete.
            if bought < 20 && blocks_left(&world) == if bought == 0 { 16 } else { 11 } {
                world.ledger.set_flood(Flood { fee: testkit::terms().dispute_fee + 1, blocks: 1 });
                bought += 1;
            }
            if blocks_left(&world) >= 3 {
                show_a_cent(&mut world);
            }
            let before = world.ledger.head(world.heads[0].script.id).unwrap().certificate.number();
            world.step();
            let after = world.ledger.head(world.heads[0].script.id).unwrap().certificate.number();
            contests += u64::from(after > before);
        }
        assert_eq!((bought, contests), (20, 5));
        world.run_until(1, World::are_all_settled);
        world.assert_all_paid_by_best();
    }
}

/// A liar uses up each turn, and after the last buys a block to have 13 left again, `returns` times.
fn wound_back(is_tower: bool, returns: usize) -> World {
    let fee = testkit::terms().dispute_fee;
    let mut world = closed(is_tower);
    for bought_at in [14].into_iter().chain(vec![2; returns]) {
        while blocks_left(&world) > bought_at {
            show_a_cent(&mut world);
            world.step();
        }
        world.ledger.set_flood(Flood { fee: fee + 1, blocks: 1 });
        world.step();
    }
    assert_eq!(blocks_left(&world), 13);
    world
}

#[test]
fn the_last_turn_comes_again_after_a_bought_block_until_few_fees_are_left() {
    let fee = testkit::terms().dispute_fee;
    for (is_tower, returns) in [(false, 1), (true, 1), (true, 150)] {
        let mut world = wound_back(is_tower, returns);
        world.run(2);
        show_a_cent(&mut world);
        world.run_until(WINDOW, World::are_all_settled);
        let fuel = world.ledger.balance(&testkit::address(&world.heads[0].members[1].fuel));
        match returns {
            1 => world.assert_all_paid_by_best(),
            _ => assert!(fuel >= 2 * fee, "{fuel}"),
        }
    }
}

/// The newest is shown with 13 blocks left, and gains nothing. The cheat then offers one in between.
fn made_a_gain_late(is_tower: bool) -> World {
    let mut world = drip_until(is_tower, 14);
    let head = &mut world.heads[0];
    let totals = head.script.header.totals(EUR);
    head.script.edit(EUR, |it| it.member_totals = vec![STAKE, 0]);
    let certificate = head.certify();
    head.script.edit(EUR, |it| *it = totals);
    head.certify();
    world.step();
    let fee = testkit::terms().dispute_fee;
    world.post(&testkit::key("cheat", 0), fee, Operation::Contest { certificate });
    world
}

#[test]
fn a_certificate_that_was_known_in_time_waits_no_longer_once_a_cheat_makes_it_a_gain() {
    for is_tower in [false, true] {
        let mut world = made_a_gain_late(is_tower);
        world.run(11);
        roll_back(&mut world, 2);
        world.run_until(WINDOW, World::are_all_settled);
        world.assert_all_paid_by_best();
    }
}

fn settles_on_best(mut world: World) -> bool {
    world.run_until(WINDOW, World::are_all_settled);
    let head = &world.heads[0];
    world.ledger.head(head.script.id).unwrap().certificate == head.best
}

#[test]
#[should_panic(expected = "known issue: enough bought blocks use up a watchtower's last turn")]
fn a_watchtower_contests_for_a_fortune_however_many_blocks_a_liar_has_bought() {
    let mut world = wound_back(true, 150);
    world.run(2);
    world.heads[0].script.edit(EUR, |it| it.member_totals = vec![0, STAKE]);
    world.heads[0].certify();
    assert!(
        settles_on_best(world),
        "known issue: enough bought blocks use up a watchtower's last turn"
    );
}

#[test]
#[should_panic(expected = "known issue: a deep rollback erases what became a gain too late")]
fn a_certificate_that_was_known_in_time_outlasts_any_rollback_though_it_was_no_gain_then() {
    let are_paid = [false, true].map(|is_tower| {
        let mut world = made_a_gain_late(is_tower);
        world.run(11);
        roll_back(&mut world, FINALITY_BLOCKS);
        settles_on_best(world)
    });
    assert!(
        are_paid == [true; 2],
        "known issue: a deep rollback erases what became a gain too late"
    );
}
