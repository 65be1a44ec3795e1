//! Guards take an amendment through the ledger, and dispute under either manifest.

use headwater_format::limits::FINALITY_BLOCKS;
use headwater_format::{Changing, HeadOnLedger, Manifest};
use headwater_guard::{Guard, fuel_plan};
use headwater_ledger::Erased;
use headwater_ledger::testkit::{self, TestMember};

use crate::world::{WINDOW, World};

fn on_ledger(world: &World) -> HeadOnLedger {
    world.ledger.head(world.heads[0].script.id).unwrap()
}

/// Member 1 gets a new head key. Only member 2's guard is told of the manifest.
fn announced() -> (World, Manifest, Vec<TestMember>) {
    let mut world = World::funded(&[3]);
    let head = &mut world.heads[0];
    let mut members = head.script.members.clone();
    members[1].head = testkit::key("new head", 1);
    let manifest = head.script.manifest_with(&members);
    head.members[1].guard.add_key(members[1].head.clone());
    head.members[2].guard.expect(Some(manifest.clone()));
    head.best = head.script.certify_at(Some(Changing::Announcing { next: manifest.hash() }));
    world.run_until(5, |world| on_ledger(world).announced().is_some());
    (world, manifest, members)
}

#[test]
fn guards_announce_and_turn_again_after_a_rollback() {
    let (mut world, manifest, members) = announced();
    world.roll_back(4, Erased::Drop);
    assert!(on_ledger(&world).announced().is_none());
    world.run_until(5, |world| on_ledger(world).announced().is_some());
    world.heads[0].best = world.heads[0].script.turn(manifest, members);
    world.run_until(3, |world| on_ledger(world).certificate.header.edition() == 1);
}

#[test]
fn a_watchtower_that_knew_only_the_old_manifest_beats_any_number_of_the_old_keys() {
    let (mut world, manifest, members) = announced();
    let mut old = world.heads[0].script.clone();
    let fuel = fuel_plan(&manifest.terms);
    let tower = world.member(&old, testkit::key("tower", 0), None, &fuel);
    let head = &mut world.heads[0];
    head.members.push(tower);
    head.script.turn(manifest, members);
    head.script.pay(0, 1, 500);
    head.certify();
    head.leave_only(3);
    old.header.number += 1000;
    world.close_stale(0, old.certify());
    world.run_until(WINDOW + 3, World::are_all_settled);
    world.assert_all_paid_by_best();
}

#[test]
fn a_member_closes_with_the_key_of_its_best_certificate() {
    for has_turned in [false, true] {
        let (mut world, manifest, members) = announced();
        let head = &mut world.heads[0];
        if has_turned {
            head.script.turn(manifest, members);
        }
        head.certify();
        head.leave_only(1);
        head.members[1].closing = true;
        world.run_until(WINDOW + 3, World::are_all_settled);
        world.assert_all_paid_by_best();
    }
}

#[test]
fn the_reserve_for_a_higher_fee_is_made_without_touching_the_present_one() {
    let mut world = World::funded(&[2]);
    let mut manifest = world.heads[0].script.manifest.amended();
    manifest.terms.dispute_fee *= 5;
    world.heads[0].members[1].guard.expect(Some(manifest.clone()));
    for _ in 0..FINALITY_BLOCKS + 2 {
        world.step();
        let view = world.heads[0].view(&world.ledger, 1);
        assert!(world.heads[0].members[1].guard.has_reserve(&view));
    }
    let view = world.heads[0].view(&world.ledger, 1);
    assert!(Guard::has_reserve_for(&view, &manifest));
    manifest.terms.dispute_fee *= 5;
    assert!(!Guard::has_reserve_for(&view, &manifest));
}

#[test]
fn the_announcement_waits_for_a_joiner_but_not_for_ever() {
    for catches_up in [true, false] {
        let mut world = World::funded(&[3]);
        let head = &mut world.heads[0];
        let manifest = head
            .script
            .manifest_with(&[&head.script.members[..], &[TestMember::new(3, 9)]].concat());
        head.members[0].guard.expect(Some(manifest.clone()));
        head.members[0].guard.await_joiners(true);
        head.best = head.script.certify_at(Some(Changing::Announcing { next: manifest.hash() }));
        world.run(30);
        assert!(on_ledger(&world).announced().is_none());
        world.heads[0].members[0].guard.await_joiners(!catches_up);
        world.run_until(if catches_up { 5 } else { 25 }, |world| {
            on_ledger(world).announced().is_some()
        });
    }
}

#[test]
fn an_approved_fee_that_the_keys_cannot_afford_stops_no_withdrawal() {
    let mut world = World::funded(&[2]);
    let head = &mut world.heads[0];
    let mut manifest = head.script.manifest.amended();
    manifest.terms.dispute_fee *= 10;
    head.members.iter_mut().for_each(|member| member.guard.expect(Some(manifest.clone())));
    head.withdraw(7);
    world.run_until(3, |world| world.ledger.balance(&world.heads[0].funds(0)) == 7);
}

#[test]
fn no_reserve_is_made_for_a_fee_whose_approval_is_taken_back() {
    let mut world = World::funded(&[2]);
    let mut manifest = world.heads[0].script.manifest.amended();
    manifest.terms.dispute_fee += manifest.terms.dispute_fee / 2;
    let guard = &mut world.heads[0].members[1].guard;
    guard.expect(Some(manifest));
    guard.take_back();
    world.offers_sent = 0;
    world.run(3);
    assert_eq!(world.offers_sent, 0);
}

#[test]
fn a_watchtower_that_was_never_told_of_a_higher_fee_makes_its_reserve_from_the_announcement() {
    let mut world = World::funded(&[2]);
    let old = world.heads[0].script.clone();
    let tower = world.member(
        &old,
        testkit::key("tower", 0),
        None,
        &[3 * old.manifest.terms.dispute_fee; 30],
    );
    let (head, mut manifest) = (&mut world.heads[0], old.manifest.amended());
    manifest.terms.dispute_fee *= 5;
    head.members.push(tower);
    head.members[0].guard.expect(Some(manifest.clone()));
    head.best = head.script.certify_at(Some(Changing::Announcing { next: manifest.hash() }));
    world.run_until(5, |world| on_ledger(world).announced().is_some());
    // While it lacks that reserve, it lets its member hold nothing under the new manifest.
    let too_dear = |world: &World| {
        world.heads[0].members[2].guard.too_dear(&world.heads[0].view(&world.ledger, 2))
    };
    assert_eq!(too_dear(&world), Some(1));
    world.run(FINALITY_BLOCKS + 2);
    assert_eq!(too_dear(&world), None);
}
