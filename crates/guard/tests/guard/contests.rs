//! Certificates that a liar shows during the window, to a whole guard on the real ledger.

use std::cmp::Ordering;

use headwater_format::limits::FINALITY_BLOCKS;
use headwater_format::{Certificate, Entry, Operation, Phase};
use headwater_guard::{Guard, Knowledge, reserve_amount};
use headwater_ledger::{Erased, Flood, Rollback, testkit};
use headwater_mutants::with_mutant;

use crate::world::{EUR, STAKE, WINDOW, World};

/// Member 1's node or watchtower is alone with `fuel`, and the window has just begun.
fn closed_with(is_tower: bool, fuel: &[u64]) -> World {
    let mut world = World::with_euros();
    let (script, best) = (world.heads[0].script.clone(), world.heads[0].best.clone());
    let closer = (!is_tower).then(|| script.members[1].head.clone());
    let mut member = world.member(&script, testkit::key("other fuel", 0), closer, fuel);
    member.own = (!is_tower).then(|| best.clone());
    world.heads[0].members[1] = member;
    world.heads[0].leave_only(1);
    world.close_stale(0, best);
    world.ledger.mine();
    world
}

/// A node's world and a watchtower's, each with only the reserve.
fn closed() -> [World; 2] {
    let reserve = [reserve_amount(&testkit::terms()) / 3; 3];
    [false, true].map(|is_tower| closed_with(is_tower, &reserve))
}

fn fee() -> u64 {
    testkit::terms().dispute_fee
}

fn show_a_cent(world: &mut World) {
    world.heads[0].script.edit(EUR, |totals| {
        totals.member_totals[0] -= 1;
        totals.member_totals[1] += 1;
    });
    world.heads[0].certify();
}

fn show_a_fortune(world: &mut World) {
    world.heads[0].script.edit(EUR, |it| it.member_totals = vec![0, STAKE]);
    world.heads[0].certify();
}

fn blocks_left(world: &World) -> u64 {
    match world.phase(0) {
        Some(Phase::Closed { blocks_left, .. }) => blocks_left,
        _ => 0,
    }
}

fn on_ledger(world: &World) -> Certificate {
    world.ledger.head(world.heads[0].script.id).unwrap().certificate
}

/// The replacement is a block longer, and has no contest.
fn roll_back(world: &mut World, depth: u64) {
    let mut rollback = Rollback::new(depth, Erased::Drop);
    rollback.fork.push(Vec::new());
    world.ledger.roll_back(&rollback).unwrap();
}

fn buy_a_block(world: &mut World) {
    world.ledger.set_flood(Flood { fee: fee() + 1, blocks: 1 });
    world.step();
}

/// Shows a cent before each block until `left` are left. Returns the blocks left at each contest.
fn drip_until(world: &mut World, left: u64) -> Vec<u64> {
    let blocks = (left + 1..=blocks_left(world)).rev();
    let has_contest = |_: &u64| {
        show_a_cent(world);
        !world.step().transactions.is_empty()
    };
    blocks.filter(has_contest).collect()
}

#[track_caller]
fn assert_settles_on_best(mut world: World) {
    world.run_until(WINDOW + 1, World::are_all_settled);
    world.assert_all_paid_by_best();
}

#[test]
fn certificates_that_are_shown_one_by_one_cost_four_contests() {
    for mut world in closed() {
        assert_eq!(drip_until(&mut world, 0), [WINDOW, 26, 13, 3]);
        world.run_until(1, World::are_all_settled);
    }
}

#[test]
fn bought_blocks_earn_a_liar_no_more_contests_and_keep_no_fortune_out() {
    for mut world in closed() {
        let mut contests = Vec::new();
        for bought_at in [14; 50].into_iter().chain([11; 50]).chain([4; 50]) {
            contests.extend(drip_until(&mut world, bought_at));
            buy_a_block(&mut world);
        }
        assert_eq!(contests, [WINDOW, 26, 13]);
        show_a_fortune(&mut world);
        assert_settles_on_best(world);
    }
}

#[test]
fn what_is_known_before_the_run_outlasts_floods_and_rollbacks_together() {
    for mut world in closed() {
        drip_until(&mut world, 26);
        show_a_fortune(&mut world);
        for _ in 0..20 {
            (0..2).for_each(|_| buy_a_block(&mut world));
            world.run(FINALITY_BLOCKS);
            roll_back(&mut world, FINALITY_BLOCKS);
        }
        assert_settles_on_best(world);
    }
}

#[test]
fn what_is_known_after_the_run_outlasts_any_rollback_and_the_next() {
    for blocks_later in 0..13 + FINALITY_BLOCKS {
        for mut world in closed() {
            drip_until(&mut world, 13);
            show_a_cent(&mut world);
            world.run(blocks_later);
            roll_back(&mut world, FINALITY_BLOCKS);
            world.run(FINALITY_BLOCKS + 2);
            roll_back(&mut world, FINALITY_BLOCKS);
            assert_settles_on_best(world);
        }
    }
}

#[test]
fn a_certificate_that_gains_nothing_yet_leaves_a_cheat_none_to_put_in_between() {
    for (known_at, cheats_at, depth) in [(13, 12, 2), (13, 12, 10), (13, 1, 10), (3, 1, 0)] {
        for mut world in closed() {
            drip_until(&mut world, known_at);
            let head = &mut world.heads[0];
            let totals = head.script.header.totals(EUR);
            head.script.edit(EUR, |it| it.member_totals = vec![STAKE, 0]);
            let certificate = head.certify();
            head.script.edit(EUR, |it| *it = totals);
            head.certify();
            world.run(known_at - cheats_at);
            let (cheat, contest) = (testkit::key("cheat", 0), Operation::Contest { certificate });
            let contest = testkit::funded(&mut world.ledger, &cheat, 2 * fee(), contest);
            let _ = world.ledger.offer(contest);
            world.run(cheats_at);
            roll_back(&mut world, depth);
            assert_settles_on_best(world);
        }
    }
}

#[test]
fn a_stage_that_found_nothing_higher_stays_open() {
    for left in [WINDOW - 5, 20, 9, 1] {
        for mut world in closed() {
            world.run(WINDOW - left);
            show_a_cent(&mut world);
            world.step();
            assert_eq!(on_ledger(&world), world.heads[0].best, "{left}");
        }
    }
}

#[test]
fn a_pick_that_a_flood_has_kept_out_uses_up_no_later_stage() {
    for mut world in closed() {
        world.run(WINDOW - 14);
        show_a_cent(&mut world);
        world.act();
        roll_back(&mut world, 0);
        buy_a_block(&mut world);
        show_a_fortune(&mut world);
        world.step();
        assert_eq!((on_ledger(&world), blocks_left(&world)), (world.heads[0].best.clone(), 12));
    }
}

#[test]
fn an_erased_contest_is_made_again_with_the_same_certificate() {
    for mut world in closed() {
        show_a_cent(&mut world);
        let picked = world.heads[0].best.clone();
        world.run(3);
        show_a_cent(&mut world);
        roll_back(&mut world, 3);
        world.step();
        assert_eq!(on_ledger(&world), picked);
        assert_settles_on_best(world);
    }
}

#[test]
fn the_last_fee_goes_to_a_contest_and_the_settlement_waits_for_more() {
    for (is_tower, fees) in [(false, 1), (true, 1), (false, 2), (true, 2)] {
        let mut world = closed_with(is_tower, &vec![fee(); fees]);
        drip_until(&mut world, if fees == 1 { WINDOW } else { 26 });
        show_a_cent(&mut world);
        world.run(2 * WINDOW);
        assert!(!world.are_all_settled());
        world.grant(&world.heads[0].members[1].fuel.clone(), &[fee()]);
        assert_settles_on_best(world);
    }
}

#[test]
fn a_guard_that_restarts_picks_once_more() {
    for mut world in closed() {
        assert_eq!(drip_until(&mut world, 20), [WINDOW, 26]);
        let head = &mut world.heads[0];
        let fuel = head.members[1].fuel.clone();
        head.members[1].guard = Guard::new(head.script.manifest.clone(), fuel, None);
        assert_eq!(drip_until(&mut world, 0), [20, 13, 3]);
    }
}

/// Each node picks for itself. Their key has the reserve, less the fee for a close of their own.
#[test]
fn liars_who_feed_a_groups_nodes_in_turn_leave_a_fee_for_each_stage() {
    for (fortune_at, paid_before) in [(26, 3), (13, 6), (3, 9)] {
        let mut world = closed_with(false, &[4 * fee(), 4 * fee(), 3 * fee()]);
        let (head, mut contests) = (&world.heads[0], 0);
        let guard = || Guard::new(head.script.manifest.clone(), head.members[1].fuel.clone(), None);
        let mut nodes = [(); 3].map(|()| (guard(), head.best.clone()));
        for left in (1..=WINDOW).rev() {
            // Every node has something new when the fortune comes, and the last has that.
            for (place, (_, best)) in (0..).zip(&mut nodes) {
                match left.cmp(&fortune_at) {
                    Ordering::Equal if place == 2 => show_a_fortune(&mut world),
                    Ordering::Equal => show_a_cent(&mut world),
                    Ordering::Greater if is_turn_of(place, left) => show_a_cent(&mut world),
                    _ => continue,
                }
                *best = world.heads[0].best.clone();
            }
            let view = world.heads[0].view(&world.ledger, 1);
            for (guard, best) in &mut nodes {
                let offers = guard.offers(&view, &Knowledge::of_certificate(Some(best), false));
                offers.into_iter().for_each(|it| _ = world.ledger.offer(it));
            }
            let before = on_ledger(&world);
            world.ledger.mine();
            contests += u64::from(on_ledger(&world) != before && left > fortune_at);
        }
        assert_eq!(contests, paid_before);
        assert_settles_on_best(world);
    }

    fn is_turn_of(place: u64, left: u64) -> bool {
        [WINDOW, 26, 13].contains(&(left + place))
    }
}

/// The member has signed two chains, after losing data. A liar shows it the end of the other.
#[test]
fn a_member_falls_back_on_its_own_certificate_when_a_rival_rules_its_last_pick_out() {
    let mut world = World::funded(&[2]);
    let (head, cheat) = (&mut world.heads[0], testkit::key("cheat", 0));
    let (stale, mut other) = (head.best.clone(), head.script.clone());
    head.script.withdraw(0, Entry::new(1, head.funds(0)));
    let (lowest, own) = (head.certify(), head.certify());
    head.best = (0..5).map(|_| other.certify()).last().unwrap();
    head.members[1].own = Some(own.clone());
    head.leave_only(1);
    world.close_stale(0, stale);
    world.ledger.mine();
    (0..WINDOW - 3).for_each(|_| drop(world.ledger.mine()));
    world.step();
    assert_eq!(on_ledger(&world), world.heads[0].best);

    let contest = Operation::Contest { certificate: lowest.clone() };
    world.roll_back(1, Erased::Drop);
    world.post(&cheat, fee(), contest);
    world.ledger.mine();
    assert_eq!((on_ledger(&world), blocks_left(&world)), (lowest, 1));
    world.run_until(2, World::are_all_settled);
    assert_eq!(on_ledger(&world), own);
}

/// For `exit`, the fallback is whatever its sources have shown of the chain that the ledger takes.
#[test]
fn a_pick_that_a_rival_rules_out_earns_a_liar_no_more_contests() {
    let mut world = World::funded(&[2]);
    let (head, cheat) = (&mut world.heads[0], testkit::key("cheat", 0));
    let (stale, mut other) = (head.best.clone(), head.script.clone());
    head.script.withdraw(0, Entry::new(1, head.funds(0)));
    let contest = Operation::Contest { certificate: head.certify() };
    head.best = (0..2 * WINDOW).map(|_| other.certify()).last().unwrap();
    head.leave_only(1);
    world.close_stale(0, stale);
    world.ledger.mine();
    world.step();
    world.roll_back(1, Erased::Drop);
    world.post(&cheat, fee(), contest);
    world.ledger.mine();

    let left = blocks_left(&world);
    let has_contest = |_: &u64| {
        let (shown, before) = (world.heads[0].script.certify(), on_ledger(&world));
        world.heads[0].members[1].own = Some(shown);
        world.step();
        on_ledger(&world) != before
    };
    assert_eq!(Vec::from_iter((1..=left).rev().filter(has_contest)), [26, 13, 3]);
}

/// It knows two chains when the run begins, and the ledger has the one that a rollback then erases.
#[test]
fn what_is_known_of_either_chain_before_the_run_outlasts_floods_and_rollbacks() {
    erase_the_picks_chain();
    assert!(with_mutant("pick-one-chain", erase_the_picks_chain).is_none());
}

fn erase_the_picks_chain() {
    let mut world = World::funded(&[2]);
    let (head, cheat) = (&mut world.heads[0], testkit::key("cheat", 0));
    let (stale, mut other) = (head.best.clone(), head.script.clone());
    other.withdraw(0, Entry::new(1, head.funds(0)));
    let [decoy, rival] = [(); 2].map(|()| other.certify());
    let lower = (0..3).map(|_| head.certify()).last().unwrap();
    head.script.pay(0, 1, 400);
    head.certify();
    head.members[1].own = Some(rival);
    head.leave_only(1);
    world.close_stale(0, stale);
    (0..WINDOW - 26).for_each(|_| drop(world.ledger.mine()));
    world.post(&cheat, fee(), Operation::Contest { certificate: decoy });
    world.ledger.mine();
    assert_eq!(blocks_left(&world), 26);
    world.step();

    world.roll_back(2, Erased::Drop);
    world.post(&cheat, fee(), Operation::Contest { certificate: lower.clone() });
    world.ledger.mine();
    assert_eq!(on_ledger(&world), lower);
    world.run(blocks_left(&world) - 13);
    for _ in 0..20 {
        (0..2).for_each(|_| buy_a_block(&mut world));
        world.run(FINALITY_BLOCKS);
        roll_back(&mut world, FINALITY_BLOCKS);
    }
    assert_settles_on_best(world);
}
