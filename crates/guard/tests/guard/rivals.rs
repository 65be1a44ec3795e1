//! Headers that all members signed, and that are not on the honest member's chain.

use headwater_format::{Certificate, Entry, Operation, Phase};
use headwater_guard::{fuel_plan, rival};
use headwater_ledger::testkit::{self, TestHead};
use headwater_ledger::{Erased, OfferError, Violation};

use crate::world::{STAKE, WINDOW, World};

type Change = fn(&mut TestHead);

fn withdraw(script: &mut TestHead, to: usize, amount: u64) {
    script.withdraw(0, Entry::new(amount, testkit::address(&script.members[to].funds)));
}

/// Member 1 signed `hidden_count` rounds that start with `hidden`, and lost its disk. It then saved
/// five others that start with `saved`, and is alone. Returns the last hidden certificate.
fn forked(hidden: Change, hidden_count: u64, saved: Change) -> (World, Certificate) {
    let mut world = World::funded(&[2]);
    let head = &mut world.heads[0];
    let mut fork = head.script.clone();
    hidden(&mut fork);
    let rival = (0..hidden_count).map(|_| fork.certify()).last().unwrap();
    saved(&mut head.script);
    for _ in 0..5 {
        head.script.pay(0, 1, 100);
        head.certify();
    }
    head.leave_only(1);
    (world, rival)
}

fn show(world: &mut World, certificate: Certificate) {
    let sync = Operation::Sync { certificate, approved: Vec::new(), absorb: Vec::new() };
    world.post(&testkit::key("liar", 0), 1, sync);
    world.ledger.mine();
}

fn is_alarmed(world: &World) -> bool {
    let head = &world.heads[0];
    rival(&head.view(&world.ledger, 1), &head.best).is_some()
}

fn on_ledger(world: &World) -> Certificate {
    world.ledger.head(world.heads[0].script.id).unwrap().certificate
}

#[test]
fn a_rival_is_noticed_and_the_member_leaves_with_the_best_that_the_ledger_takes() {
    let cases: [(Change, u64, Change, bool); 9] = [
        (|it| withdraw(it, 0, 1), 1, |_| {}, false),
        (|it| withdraw(it, 0, 1), 1, |it| withdraw(it, 0, 2), false),
        (|it| withdraw(it, 0, 1), 1, |it| withdraw(it, 1, 1), false),
        (|it| it.header.last = true, 1, |_| {}, true),
        (|it| it.header.time_ms = 1, 4, |_| {}, true),
        (|it| it.header.time_ms = 1, 5, |_| {}, false),
        (|it| it.header.time_ms = 1, 6, |_| {}, false),
        (|_| {}, 20, |it| withdraw(it, 1, 1), false),
        (|it| withdraw(it, 0, 1), 20, |it| withdraw(it, 1, 1), false),
    ];
    for (case, (hidden, hidden_count, saved, own_wins)) in cases.into_iter().enumerate() {
        let (mut world, hidden) = forked(hidden, hidden_count, saved);
        show(&mut world, hidden.clone());
        assert!(is_alarmed(&world), "case {case}");
        world.heads[0].members[1].closing = true;
        world.run_until(WINDOW + 2, World::are_all_settled);
        let expected = if own_wins { world.heads[0].best.clone() } else { hidden };
        assert_eq!(on_ledger(&world), expected, "case {case}");
    }
}

#[test]
fn a_member_leaves_though_a_rival_credits_a_deposit_that_it_has_not() {
    let mut world = World::funded(&[2]);
    let deposit = world.deposit(0, 7, 60);
    world.ledger.mine();
    let sync = world.heads[0].script.absorb(&[deposit]);
    world.post(&testkit::key("liar", 0), 1, sync);
    world.ledger.mine();
    let mut fork = world.heads[0].script.clone();
    fork.credit(0, 7);
    (0..5).for_each(|_| _ = world.heads[0].certify());
    world.heads[0].leave_only(1);
    show(&mut world, fork.certify());
    assert!(is_alarmed(&world));
    world.heads[0].members[1].closing = true;
    world.run_until(WINDOW + 2, World::are_all_settled);
    assert_eq!(world.ledger.balance(&world.heads[0].funds(0)), STAKE + 7);
}

#[test]
fn no_two_certificates_of_one_chain_raise_the_alarm_however_old_the_view() {
    let mut world = World::funded(&[2]);
    let (mut views, mut certificates) = (Vec::new(), Vec::new());
    for block in 0..40 {
        match block % 3 {
            0 => _ = world.deposit(0, 5, 60),
            _ => world.heads[0].withdraw(1 + block),
        }
        world.step();
        views.push(world.heads[0].view(&world.ledger, 1));
        certificates.push(world.heads[0].certify());
    }
    assert!(world.heads[0].best.header.withdrawals.first_unpaid > 0);
    for view in &views {
        assert!(certificates.iter().all(|own| rival(view, own).is_none()));
    }
}

#[test]
fn a_watchtower_replaces_a_lower_rival_on_an_open_head() {
    let (mut world, hidden) = forked(|it| it.header.last = true, 1, |_| {});
    let (script, fuel) = (world.heads[0].script.clone(), fuel_plan(&testkit::terms()));
    let tower = world.member(&script, testkit::key("tower", 0), None, &fuel);
    world.heads[0].members.push(tower);
    world.heads[0].leave_only(2);
    show(&mut world, hidden);
    world.run(3);
    assert_eq!(
        (on_ledger(&world), world.phase(0)),
        (world.heads[0].best.clone(), Some(Phase::Open))
    );
}

#[test]
fn a_published_header_outlasts_a_rollback_and_disarms_a_hidden_last_one() {
    let (mut world, hidden) = forked(|it| it.header.last = true, 1, |_| {});
    let wanted = world.heads[0].best.number() + 1;
    world.heads[0].members[1].publish = Some(wanted);
    world.offers_sent = 0;
    world.run(3);
    world.heads[0].certify();
    world.step();
    world.roll_back(1, Erased::Drop);
    let is_final = |world: &World| world.heads[0].view(&world.ledger, 1).final_number >= wanted;
    assert_eq!(world.run_until(20, is_final), 11);
    world.heads[0].certify();
    world.run(3);
    assert_eq!((on_ledger(&world).number(), world.offers_sent), (wanted, 2));

    let settle = Operation::Settle { head: hidden.header.head, last: Some(hidden) };
    let fee = testkit::terms().dispute_fee;
    let settle = testkit::funded(&mut world.ledger, &testkit::key("liar", 0), fee, settle);
    let refusal = OfferError::Contract(Violation::NotHigher { number: wanted });
    assert_eq!(world.ledger.offer(settle), Err(refusal));
}
