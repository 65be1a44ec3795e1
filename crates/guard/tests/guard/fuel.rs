use headwater_format::limits::FINALITY_BLOCKS;
use headwater_format::{Asset, Phase};
use headwater_guard::{RESERVE_DISPUTES, fuel_plan, reserve_amount};
use headwater_ledger::{Config, Flood, testkit};
use headwater_mutants::with_mutant;

use crate::world::{WINDOW, World};

fn has_reserve(world: &World) -> bool {
    let head = &world.heads[0];
    head.members[0].guard.has_reserve(&head.view(&world.ledger, 0))
}

#[test]
fn planned_fuel_has_its_reserve_at_once_and_needs_no_reshaping() {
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
    for (amount, needs_fuel) in [(fee, true), (14 * fee, false), (1000 * fee, false)] {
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
fn one_fee_is_asked_for_on_top_of_the_reserve_and_publishes_an_owed_header() {
    let fee = testkit::terms().dispute_fee;
    for (on_top, is_enough) in [(vec![], false), (vec![fee], true)] {
        let reserve = vec![fee; RESERVE_DISPUTES as usize];
        let mut world = alone_with(&[reserve, on_top].concat());
        (0..12).for_each(|_| _ = world.step());
        let (head, view) = (&world.heads[0], world.heads[0].view(&world.ledger, 1));
        let guard = &head.members[1].guard;
        assert_eq!((guard.has_reserve(&view), guard.needs_fuel(&view)), (true, !is_enough));
        let head = &mut world.heads[0];
        let owed = head.certify().number();
        head.members[1].publish = Some(owed);
        (0..5).for_each(|_| _ = world.step());
        let on_ledger = world.ledger.head(world.heads[0].script.id).unwrap();
        assert_eq!(on_ledger.certificate.number(), owed);
        // Without that fee, it came out of the reserve, which is there for that too.
        let (head, view) = (&world.heads[0], world.heads[0].view(&world.ledger, 1));
        let guard = &head.members[1].guard;
        assert!(guard.has_reserve(&view) && guard.needs_fuel(&view));
    }
}

#[test]
fn a_header_that_only_lets_history_go_is_not_paid_from_the_reserve() {
    let fee = testkit::terms().dispute_fee;
    for (on_top, is_published) in [(vec![], false), (vec![fee], true)] {
        let mut world = alone_with(&[vec![fee; RESERVE_DISPUTES as usize], on_top].concat());
        (0..12).for_each(|_| _ = world.step());
        let wanted = world.heads[0].certify().number();
        world.heads[0].members[1].would_publish = Some(wanted);
        (0..5).for_each(|_| _ = world.step());
        let on_ledger = world.ledger.head(world.heads[0].script.id).unwrap();
        assert_eq!(on_ledger.certificate.number() == wanted, is_published);
        let (head, view) = (&world.heads[0], world.heads[0].view(&world.ledger, 1));
        assert!(head.members[1].guard.has_reserve(&view));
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

/// Member 1 is alone, with `fuel`.
fn alone_with(fuel: &[u64]) -> World {
    let mut world = World::funded(&[2]);
    let (script, key) = (world.heads[0].script.clone(), testkit::key("other fuel", 0));
    let member = world.member(&script, key, Some(script.members[1].head.clone()), fuel);
    world.heads[0].members[1] = member;
    world.heads[0].leave_only(1);
    world
}

fn only_the_reserve() -> Vec<u64> {
    vec![reserve_amount(&testkit::terms()) / 3; 3]
}

fn close_on_best(world: &mut World) {
    world.close_stale(0, world.heads[0].best.clone());
    world.ledger.mine();
}

#[test]
fn neither_a_close_nor_routine_work_spends_the_fee_for_settle() {
    let fee = testkit::terms().dispute_fee;
    let mut world = alone_with(&[fee / 20; 20]);
    world.heads[0].withdraw(9);
    world.heads[0].members[1].closing = true;
    let head = &world.heads[0];
    let exit_fuel = head.members[1].guard.exit_fuel(&head.view(&world.ledger, 1), Some(&head.best));
    assert_eq!((exit_fuel.has, exit_fuel.needs, exit_fuel.is_enough()), (fee, 2 * fee, false));
    world.offers_sent = 0;
    world.run(10);
    assert_eq!(world.offers_sent, 0);
    close_on_best(&mut world);
    world.run_until(WINDOW + 1, World::are_all_settled);
}

#[test]
fn the_reserve_pays_for_pages_once_the_settle_is_final() {
    let mut world = alone_with(&only_the_reserve());
    world.heads[0].give_pages(20);
    world.heads[0].members[1].closing = true;
    world.run_until(WINDOW + 2, World::are_all_settled);
    let left = |world: &World| {
        world.ledger.head(world.heads[0].script.id).unwrap().balance.of(Asset::COIN)
    };
    world.run(FINALITY_BLOCKS);
    assert_eq!(left(&world), 20 * 256);
    world.run_until(10, |world| left(world) == 0);
}

#[test]
fn fuel_in_small_entries_pays_for_a_contest_and_a_settle() {
    let fee = testkit::terms().dispute_fee;
    // A view lists all of the first, and a fifth of the second.
    for fuel in [vec![fee / 20; 60], vec![fee / 100; 300]] {
        let mut world = alone_with(&fuel);
        close_on_best(&mut world);
        world.heads[0].script.pay(0, 1, 500);
        world.heads[0].certify();
        world.run_until(WINDOW + 1, World::are_all_settled);
        world.assert_all_paid_by_best();
    }
}

#[test]
fn fourteen_fees_become_a_reserve_in_entries_of_any_one_size() {
    let fee = testkit::terms().dispute_fee;
    for count in (1..=30).chain([47, 64, 65, 140, 2000]) {
        let mut world = World::unopened(&[2], &vec![(14 * fee).div_ceil(count); count as usize]);
        let is_reached = (0..80).any(|_| {
            world.step();
            has_reserve(&world)
        });
        assert!(is_reached, "{count} entries: {:?}", world.heads[0].view(&world.ledger, 0).fuel);
    }
}

#[test]
fn small_entries_are_merged_for_a_contest_through_a_cheap_flood() {
    let mut world = alone_with(&[testkit::terms().dispute_fee / 100; 600]);
    close_on_best(&mut world);
    world.ledger.set_flood(Flood { fee: 5, blocks: 100 });
    world.ledger.mine();
    world.heads[0].script.pay(0, 1, 500);
    world.heads[0].certify();
    world.run_until(WINDOW + 1, World::are_all_settled);
    world.assert_all_paid_by_best();
}

#[test]
fn a_member_that_paid_an_owed_header_from_its_reserve_signs_on_after_a_restart() {
    let mut world = alone_with(&vec![testkit::terms().dispute_fee; RESERVE_DISPUTES as usize]);
    (0..12).for_each(|_| _ = world.step());
    let head = &mut world.heads[0];
    head.members[1].publish = Some(head.certify().number());
    (0..5).for_each(|_| _ = world.step());
    let (head, view) = (&world.heads[0], world.heads[0].view(&world.ledger, 1));
    assert!(head.members[1].guard.has_reserve(&view));
    let restarted = headwater_guard::Guard::new(
        head.script.manifest.clone(),
        head.members[1].fuel.clone(),
        None,
    );
    assert!(!restarted.has_reserve(&view));
    let restarted = restarted.having_owed_a_header(true);
    assert!(restarted.has_reserve(&view));
    let mut poorer = view.clone();
    poorer.fuel.remove(0);
    assert!(!restarted.has_reserve(&poorer));
}

#[test]
fn an_order_is_carried_out_with_fuel_that_comes_later_in_tiny_entries() {
    let fee = testkit::terms().dispute_fee;
    // What is on top pays for the merges that bring all entries into a view.
    for (count, on_top) in
        [(64, 0), (65, 5), (100, 5), (100, fee), (127, 5), (128, 5), (129, 5), (1000, 30)]
    {
        let mut world = alone_with(&[1]);
        world.heads[0].members[1].closing = true;
        world.run(3);
        let total = 2 * fee + on_top;
        let amounts = Vec::from_iter((0..count).map(|it| (total + it) / count));
        world.grant(&world.heads[0].members[1].fuel.clone(), &amounts);
        world.run(WINDOW + 20);
        assert!(world.are_all_settled(), "{count} entries: {:?}", world.phase(0));
    }
}

#[test]
fn what_a_merge_took_from_just_enough_fuel_is_asked_for() {
    let mut world = alone_with(&[testkit::terms().dispute_fee / 50; 100]);
    world.heads[0].members[1].closing = true;
    world.run(5);
    let head = &world.heads[0];
    let fuel = head.members[1].guard.exit_fuel(&head.view(&world.ledger, 1), Some(&head.best));
    assert_eq!((world.phase(0), fuel.needs - fuel.has), (Some(Phase::Open), 1));
    world.grant(&world.heads[0].members[1].fuel.clone(), &[1]);
    world.run_until(WINDOW + 3, World::are_all_settled);
}

#[test]
fn a_claim_outbids_a_crowd_with_any_entry_but_leaves_an_exit_its_fees() {
    use headwater_format::{Entry, List, Operation};
    use headwater_guard::Knowledge;

    let fee = testkit::terms().dispute_fee;
    for (fuel, pays) in [
        (vec![3, 5 * fee], true),
        (vec![50], true),
        (vec![fee], false),
        (vec![2 * fee], false),
        (vec![fee / 2; 5], true),
        (vec![fee * 7 / 10; 3], false),
    ] {
        let mut world = alone_with(&fuel);
        let head = &mut world.heads[0];
        let list = List(vec![Entry::new(7, head.funds(0)); 2]);
        head.script.withdraw(0, list.reference(|_| false).entry());
        let sync =
            Operation::Sync { certificate: head.certify(), approved: vec![], absorb: vec![] };
        world.post(&testkit::key("stranger", 0), 1, sync);
        world.ledger.mine();
        world.ledger.set_flood(headwater_ledger::Flood { fee: 5, blocks: 100 });
        for _ in 0..10 {
            let view = world.heads[0].view(&world.ledger, 1);
            let knows = Knowledge {
                list: &|_| Some(list.clone()),
                ..Knowledge::of_certificate(None, false)
            };
            for offer in world.heads[0].members[1].guard.payout_offers(&view, &knows) {
                world.ledger.offer(offer).unwrap();
            }
            world.ledger.mine();
        }
        let on_ledger = world.ledger.head(world.heads[0].script.id).unwrap();
        assert_eq!(on_ledger.lists.is_empty(), pays, "{fuel:?}");
    }
}

#[test]
fn the_reserve_is_counted_in_what_a_dispute_costs_on_this_ledger() {
    let story = || {
        let mut world = World::funded(&[2]);
        let min_fee = 20 * testkit::terms().dispute_fee;
        world.ledger.configure(Config { min_fee, ..Config::default() }).unwrap();
        assert!(!has_reserve(&world));
        let fuel = world.heads[0].members[0].fuel.clone();
        world.grant(&fuel, &[14 * min_fee]);
        world.run_until(FINALITY_BLOCKS + 2, has_reserve);
    };
    story();
    assert_eq!(with_mutant("reserve-ignores-the-least-fee", story), None);
}
