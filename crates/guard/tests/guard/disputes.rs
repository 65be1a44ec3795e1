use headwater_format::{BadCertificate, Certificate, Phase};
use headwater_guard::{Unwanted, fuel_plan, supersedes};
use headwater_ledger::{Erased, Flood, testkit};

use crate::world::{WINDOW, World};

/// A head in which member 0 has paid member 2, and the certificate from before that.
fn after_a_payment() -> (World, Certificate) {
    let mut world = World::funded(&[3]);
    let head = &mut world.heads[0];
    let stale = head.best.clone();
    head.script.pay(0, 2, 500);
    head.certify();
    (world, stale)
}

#[test]
fn a_lone_member_closes_and_is_paid_right_after_the_window() {
    let (mut world, _) = after_a_payment();
    world.heads[0].leave_only(2);
    world.heads[0].members[2].closing = true;
    assert_eq!(world.run_until(WINDOW + 8, World::are_all_settled), WINDOW + 2);
    world.assert_all_paid_by_best();
}

#[test]
fn a_watchtower_alone_beats_a_stale_close_but_never_closes() {
    let (mut world, stale) = after_a_payment();
    let (script, fuel) = (world.heads[0].script.clone(), fuel_plan(&testkit::terms()));
    let mut tower = world.member(&script, testkit::key("tower", 0), None, &fuel);
    tower.closing = true;
    world.heads[0].members.push(tower);
    world.heads[0].leave_only(3);
    world.run(3);
    assert_eq!(world.phase(0), Some(Phase::Open));

    world.close_stale(0, stale);
    world.run_until(WINDOW + 2, World::are_all_settled);
    world.assert_all_paid_by_best();
}

#[test]
fn a_last_certificate_settles_in_the_next_block() {
    for closes_first in [false, true] {
        let (mut world, stale) = after_a_payment();
        if closes_first {
            world.close_stale(0, stale);
            world.ledger.mine();
        }
        world.heads[0].script.header.last = true;
        world.heads[0].certify();
        world.run_until(1, World::are_all_settled);
        world.assert_all_paid_by_best();
    }
}

#[test]
fn an_erased_close_contest_or_settle_is_made_again() {
    for erased in [Erased::Drop, Erased::Requeue] {
        let (mut world, stale) = after_a_payment();
        world.run(10);
        world.heads[0].leave_only(2);
        world.close_stale(0, stale);
        world.run(2);
        world.roll_back(1, erased);
        world.run(3);
        world.roll_back(10, erased);
        world.run_until(WINDOW + 2, World::are_all_settled);
        world.roll_back(10, erased);
        world.run_until(1, World::are_all_settled);
        world.assert_all_paid_by_best();
    }
}

#[test]
fn a_flood_above_the_dispute_fee_costs_time_only() {
    let (mut world, stale) = after_a_payment();
    world.heads[0].leave_only(2);
    world.close_stale(0, stale);
    world.ledger.mine();
    world.ledger.set_flood(Flood { fee: testkit::terms().dispute_fee + 1, blocks: 2 * WINDOW });
    world.run_until(3 * WINDOW + 1, World::are_all_settled);
    world.assert_all_paid_by_best();
}

#[test]
fn a_close_goes_ahead_after_a_rollback_past_finality() {
    let mut world = World::funded(&[3]);
    world.heads[0].leave_only(1);
    world.heads[0].members[1].closing = true;
    world.ledger.break_finality(world.height());
    world.run_until(WINDOW + 3, World::are_all_settled);
}

#[test]
fn within_a_tip_only_a_better_dispute_is_sent() {
    let (mut world, _) = after_a_payment();
    let World { ledger, heads, .. } = &mut world;
    let head = &mut heads[0];
    head.members[1].closing = true;
    let close = head.offers(ledger, 1).remove(0);
    ledger.offer(close.clone()).unwrap();
    assert_eq!(head.offers(ledger, 1), []);

    head.certify();
    let better = head.offers(ledger, 1).remove(0);
    assert_eq!(better.body.inputs, close.body.inputs);
    ledger.offer(better.clone()).unwrap();
    ledger.set_flood(Flood { fee: u64::MAX, blocks: 1 });
    ledger.mine();
    assert_eq!(head.offers(ledger, 1), [better]);
}

#[test]
fn only_a_valid_higher_certificate_supersedes() {
    let (mut world, stale) = after_a_payment();
    let head = &mut world.heads[0];
    let (best, manifest) = (&head.best, &head.script.manifest);
    assert_eq!(supersedes(&stale, None, manifest), Ok(true));
    assert_eq!(supersedes(best, Some(&stale), manifest), Ok(true));
    assert_eq!(supersedes(best, Some(best), manifest), Ok(false));
    assert_eq!(supersedes(&stale, Some(best), manifest), Ok(false));

    let mut rival = best.clone();
    rival.header.time_ms += 1;
    assert_eq!(supersedes(&rival, None, manifest), Err(BadCertificate::Signature.into()));
    let rival = head.script.sign(rival.header, Vec::new());
    assert_eq!(supersedes(&rival, Some(best), manifest), Err(Unwanted::Forked(best.number())));
}
