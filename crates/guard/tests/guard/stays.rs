//! Guards through a stay, in which members 0 and 1 go on without member 2.

use headwater_format::limits::FINALITY_BLOCKS;
use headwater_format::{Operation, PagesPaid, Phase, Stay};
use headwater_guard::reserve_amount;
use headwater_ledger::Erased;
use headwater_ledger::testkit::{self, TestHead};
use headwater_mutants::with_mutant;

use crate::world::*;

const FEE: u64 = 10_000;

/// Member 2 has 500, and its guard still runs.
fn closed(pages: usize) -> World {
    let mut world = World::funded(&[3]);
    world.heads[0].script.pay(0, 2, 500);
    world.heads[0].give_pages(pages);
    world.heads[0].members[0].closing = true;
    world.run_until(3, |world| world.phase(0) != Some(Phase::Open));
    world
}

/// Gives the head that would go on.
fn agree(world: &mut World) -> (Stay, TestHead) {
    let head = &mut world.heads[0];
    let (stay, next) = head.script.stay(&world.ledger.head(head.script.id).unwrap(), &[2]);
    head.members[..2].iter_mut().for_each(|it| it.guard.set_stay(Some(&stay)));
    (stay, next)
}

fn has_stayed(world: &World) -> bool {
    world.ledger.lives(world.heads[0].script.id).is_some()
}

fn is_window_over(world: &World) -> bool {
    matches!(world.phase(0), Some(Phase::Closed { blocks_left: 0, .. }))
}

/// The same guards go on, as a watchtower's does.
fn go_on(world: &mut World, (stay, next): (Stay, TestHead)) {
    let head = &mut world.heads[0];
    (head.script, head.best, head.pages) = (next, stay.certificate, Vec::new());
    head.members.pop();
    head.members.iter_mut().for_each(|it| it.closing = false);
}

fn fuel_of(world: &World, member: usize) -> u64 {
    world.ledger.balance(&testkit::address(&world.heads[0].members[member].fuel))
}

#[test]
fn stayers_land_the_stay_at_once_for_one_fee_and_all_pay_its_pages() {
    let mut world = closed(5);
    agree(&mut world);
    world.run_until(WINDOW, is_window_over);
    let before: u64 = (0..3).map(|it| fuel_of(&world, it)).sum();
    world.step();
    assert!(has_stayed(&world));
    world.roll_back(1, Erased::Drop);
    world.step();
    assert!(has_stayed(&world));
    world.run(FINALITY_BLOCKS);
    let pages = world.ledger.lives(world.heads[0].script.id).unwrap().ended.remove(0).pages;
    assert!(matches!(pages, PagesPaid::All { .. }));
    assert_eq!(world.ledger.balance(&world.heads[0].funds(2)), 500);
    assert_eq!((0..3).map(|it| fuel_of(&world, it)).sum::<u64>(), before - FEE - 5);
    let sent = world.offers_sent;
    world.run(3);
    assert_eq!(world.offers_sent, sent, "nothing is left to do in a life that has stayed");
}

#[test]
fn an_erased_stay_lands_again_however_deep_it_lay_and_however_often() {
    let story = || {
        let mut world = closed(0);
        agree(&mut world);
        world.run_until(WINDOW, is_window_over);
        for depth in 2..=FINALITY_BLOCKS {
            world.run(depth);
            assert!(has_stayed(&world), "before a rollback of {depth}");
            world.roll_back(depth, Erased::Drop);
        }
    };
    story();
    assert_eq!(with_mutant("an-erased-stay-counts-as-refused", story), None);
}

#[test]
fn a_stay_that_is_signed_in_the_last_block_replaces_the_guards_own_settlement() {
    let mut world = closed(0);
    world.run_until(WINDOW, is_window_over);
    world.act();
    agree(&mut world);
    world.step();
    assert!(has_stayed(&world));
}

#[test]
fn a_stay_for_a_header_that_has_been_contested_delays_no_settlement() {
    let story = || {
        let mut world = closed(0);
        agree(&mut world);
        world.heads[0].certify();
        world.heads[0].members[2].is_up = false;
        world.run_until(WINDOW, is_window_over);
        world.step();
        world.assert_all_paid_by_best();
    };
    story();
    assert_eq!(with_mutant("offer-an-outdated-stay", story), None);
}

#[test]
fn a_stay_that_the_ledger_does_not_take_gives_way_to_a_settlement() {
    let story = || {
        let mut world = closed(0);
        let (mut stay, _) = agree(&mut world);
        stay.consents.reverse();
        world.heads[0].leave_only(0);
        world.heads[0].members[0].guard.set_stay(Some(&stay));
        world.run_until(WINDOW, is_window_over);
        world.run_until(4, World::are_all_settled);
    };
    story();
    assert_eq!(with_mutant("only-ever-stay", story), None);
}

#[test]
fn that_settlement_does_not_take_back_a_stay_that_waits_out_a_flood() {
    let mut world = closed(0);
    agree(&mut world);
    world.heads[0].leave_only(0);
    world.run_until(WINDOW, is_window_over);
    for blocks in 1..9 {
        world.ledger.set_flood(headwater_ledger::Flood { fee: FEE, blocks });
        world.run(blocks + 1);
        assert!(has_stayed(&world));
        world.roll_back(1, Erased::Drop);
        world.heads[0].members[0].guard.set_stay(None);
        agree(&mut world);
    }
}

#[test]
fn a_contest_in_one_lifes_last_stage_costs_the_next_life_none() {
    let story = || {
        let mut world = closed(0);
        world.run_until(WINDOW, |it| {
            matches!(it.phase(0), Some(Phase::Closed { blocks_left: 2, .. }))
        });
        world.heads[0].certify();
        world.step();
        let next = agree(&mut world);
        world.run_until(3, has_stayed);
        world.run(FINALITY_BLOCKS);
        go_on(&mut world, next);
        world.heads[0].script.pay(0, 1, 9);
        let stale = world.heads[0].certify();
        world.heads[0].script.pay(0, 1, 9);
        world.heads[0].certify();
        world.close_stale(0, stale);
        world.heads[0].members[1].is_up = false;
        world.step();
        world.heads[0].members[1].is_up = true;
        world.run_until(WINDOW + 2, World::are_all_settled);
        world.assert_all_paid_by_best();
    };
    story();
    assert_eq!(with_mutant("picks-outlive-a-stay", story), None);
}

#[test]
fn an_earlier_lifes_pages_are_paid_while_the_head_goes_on() {
    let mut world = closed(9);
    let (first, pages) = (world.heads[0].script.id, std::mem::take(&mut world.heads[0].pages));
    let next = agree(&mut world);
    world.run_until(WINDOW + 1, has_stayed);
    let old_view = world.heads[0].view(&world.ledger, 0);
    world.run(FINALITY_BLOCKS);
    go_on(&mut world, next);
    world.heads[0].members[1].guard.set_earlier_pages(Some((first, pages.into())));
    world.deposit(0, 77, 60);
    world.run_until(30, |world| {
        let pages = world.ledger.lives(first).unwrap().ended.remove(0).pages;
        matches!(pages, PagesPaid::All { .. }) && world.heads[0].best.header.deposits.count == 2
    });
    let knows = headwater_guard::Knowledge::of_certificate(None, true);
    assert_eq!(world.heads[0].members[0].guard.offers(&old_view, &knows), []);
    assert_eq!(world.phase(0), Some(Phase::Open));
}

#[test]
fn the_least_fuel_for_a_stay_outlasts_four_contests_and_leaves_a_reserve() {
    let mut world = World::funded(&[3]);
    world.heads[0].give_pages(3);
    let (script, fuel) = (world.heads[0].script.clone(), testkit::key("least fuel", 0));
    let head = &world.heads[0];
    let needs =
        head.members[0].guard.stay_fuel(&head.view(&world.ledger, 0), Some(&head.best)).needs;
    let reserve = reserve_amount(&testkit::terms());
    let amounts = [reserve / 3, reserve / 3, reserve / 3, needs - reserve];
    world.heads[0].members[0] =
        world.member(&script, fuel, Some(script.members[0].head.clone()), &amounts);
    world.heads[0].leave_only(0);
    world.heads[0].members[0].closing = true;
    let (mut next, mut contests) = (None, 0);
    while !has_stayed(&world) {
        let block = world.step();
        let is_contest = |it: &&headwater_ledger::Included| {
            matches!(it.transfer.body.operation.as_deref(), Some(Operation::Contest { .. }))
        };
        contests += block.transactions.iter().filter(is_contest).count();
        if !has_stayed(&world) {
            next = Some(agree(&mut world));
            if !is_window_over(&world) && contests < 4 {
                world.heads[0].certify();
            }
        }
    }
    world.run(FINALITY_BLOCKS);
    go_on(&mut world, next.unwrap());
    let has_reserve =
        |it: &World| it.heads[0].members[0].guard.has_reserve(&it.heads[0].view(&it.ledger, 0));
    world.run_until(2 + FINALITY_BLOCKS, has_reserve);
    assert_eq!(contests, 4);
}
