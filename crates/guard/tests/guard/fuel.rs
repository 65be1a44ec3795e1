use headwater_format::Phase;
use headwater_guard::{fuel_plan, reserve_amount};
use headwater_ledger::{Flood, testkit};

use crate::world::{WINDOW, World};

fn has_reserve(world: &World) -> bool {
    let head = &world.heads[0];
    head.members[0].guard.has_reserve(&head.view(&world.ledger, 0))
}

#[test]
fn planned_fuel_has_its_reserve_at_once_and_needs_no_upkeep() {
    let mut world = World::unopened(&[2], &fuel_plan(&testkit::terms()));
    assert!(has_reserve(&world));
    world.run(15);
    assert_eq!(world.offers_sent, 2, "one opening from each member");
}

#[test]
fn fuel_of_any_shape_comes_to_rest_with_a_reserve_that_is_never_lost() {
    let fee = testkit::terms().dispute_fee;
    for (fuel, is_ready) in [
        (vec![1000 * fee], false),
        (vec![1000 * fee; 2], true),
        (vec![20 * fee; 4], true),
        (vec![fee; 20], true),
        (vec![fee / 10; 200], false),
        ([vec![1; 100], vec![13 * fee]].concat(), false),
    ] {
        let mut world = World::unopened(&[2], &fuel);
        assert_eq!(has_reserve(&world), is_ready, "{fuel:?}");
        world.run_until(30, has_reserve);
        for _ in 0..20 {
            world.step();
            assert!(has_reserve(&world), "{fuel:?}");
        }
        world.offers_sent = 0;
        world.step();
        assert_eq!((world.phase(0), world.offers_sent), (Some(Phase::Open), 0), "{fuel:?}");
    }
}

#[test]
fn fuel_is_asked_for_only_when_waiting_will_not_do() {
    let fee = testkit::terms().dispute_fee;
    for (amount, needs_fuel) in [(fee, true), (13 * fee, false), (1000 * fee, false)] {
        let mut world = World::unopened(&[2], &[amount]);
        assert!(!has_reserve(&world));
        for _ in 0..20 {
            let head = &world.heads[0];
            assert_eq!(head.members[0].guard.needs_fuel(&head.view(&world.ledger, 0)), needs_fuel);
            world.step();
        }
        assert_eq!(has_reserve(&world), !needs_fuel);
    }
}

#[test]
fn routine_work_runs_dry_before_it_touches_the_reserve() {
    let mut world = World::funded(&[2]);
    let terms = testkit::terms();
    world.ledger.set_flood(Flood { fee: terms.dispute_fee - 2, blocks: 3000 });
    for _ in 0..3000 {
        if world.heads[0].script.unpaid.len() < 64 {
            world.heads[0].withdraw(1);
        }
        world.step();
        assert!(has_reserve(&world));
    }
    let fuel = world.ledger.balance(&testkit::address(&world.heads[0].members[0].fuel));
    assert!((reserve_amount(&terms)..reserve_amount(&terms) + terms.dispute_fee).contains(&fuel));
}

#[test]
fn a_dispute_goes_out_with_whatever_fuel_there_is() {
    let mut world = World::unopened(&[2], &[testkit::terms().dispute_fee / 4; 9]);
    world.heads[0].leave_only(0);
    world.heads[0].members[0].closing = true;
    assert!(!has_reserve(&world));
    world.run_until(WINDOW + 3, World::are_all_settled);
}
