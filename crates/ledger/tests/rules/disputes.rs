//! Close, contest and settle.

use headwater_format::{Certificate, Operation, Phase};
use headwater_ledger::testkit;
use headwater_ledger::{PayoutReason, Violation};

use crate::world::*;

/// A stale certificate that gives member 0 everything, and a newer one that gives member 1 400.
pub fn stale_and_fresh(world: &mut World) -> (Certificate, Certificate) {
    let stale = world.head.certify();
    world.head.pay(0, 1, 400);
    (stale, world.head.certify())
}

#[test]
fn a_contest_in_the_last_block_of_the_window_wins_and_does_not_extend_it() {
    let mut world = World::funded();
    let (stale, fresh) = stale_and_fresh(&mut world);
    world.refuses(contest(fresh.clone()), Violation::NotClosed);
    world.refuses(world.settle(), Violation::NotClosed);
    world.close(stale.clone());
    world.refuses(contest(stale.clone()), Violation::NotHigher { number: stale.number() });
    world.mine(WINDOW - 1);
    world.refuses(world.settle(), Violation::WindowRunning { blocks_left: 1 });
    world.run(contest(fresh));

    let too_late = world.head.certify();
    world.refuses(contest(too_late.clone()), Violation::WindowOver);
    world.refuses(world.head.close(0, Some(too_late)), Violation::WindowOver);
    world.run(world.settle());
    world.refuses(world.settle(), Violation::AlreadySettled);
    assert_eq!([0, 1, 2].map(|member| world.funds_of(member)), [999_600, 400, 0]);

    let block = world.ledger.block(world.ledger.tip().height).unwrap();
    let paid: Vec<_> = block.transactions[0].payouts.iter().map(|payout| payout.reason).collect();
    assert_eq!(paid, [0, 1].map(|member| PayoutReason::Member { member }), "zero makes no output");
}

#[test]
fn a_close_never_goes_behind_a_header_that_the_ledger_has_seen() {
    let mut world = World::funded();
    let (stale, fresh) = stale_and_fresh(&mut world);
    world.run(show(fresh.clone()));
    for certificate in [None, Some(stale)] {
        let mut fork = world.clone();
        fork.run(fork.head.close(0, certificate));
        assert_eq!((fork.on_ledger().certificate, fork.blocks_left()), (fresh.clone(), WINDOW));
    }
}

#[test]
fn a_second_close_is_a_contest() {
    let mut world = World::funded();
    let (stale, fresh) = stale_and_fresh(&mut world);
    let number = stale.number();
    world.close(stale);
    world.refuses(world.head.close(0, None), Violation::NotHigher { number });
    world.close(fresh.clone());
    assert_eq!((world.on_ledger().certificate, world.blocks_left()), (fresh, WINDOW - 1));
}

#[test]
fn only_a_members_head_or_funds_key_closes() {
    let mut world = World::funded();
    let (head, member) = (world.head.id, world.head.members[1].clone());
    let close_by = |by| Operation::Close { head, by, certificate: None };
    world.refuses(close_by(member.head.public()), Violation::NotMember);
    for outsider in [member.fuel, testkit::key("outsider", 0)] {
        world.payer = outsider;
        world.refuses(close_by(world.payer.public()), Violation::NotMember);
    }
    let close = close_by(member.funds.public());
    let body = testkit::funded_body(&mut world.ledger, &world.payer, DISPUTE_FEE, close);
    world.ledger.offer(body.sign([&world.payer, &member.funds])).unwrap();
    world.mine(1);
    assert_eq!(world.blocks_left(), WINDOW);
}

#[test]
fn every_dispute_pays_the_dispute_fee() {
    let mut world = World::funded();
    let fresh = world.head.certify();
    for dispute in [world.head.close(0, None), contest(fresh), world.settle()] {
        let too_cheap = Violation::BelowDisputeFee { least: DISPUTE_FEE }.into();
        assert_eq!(world.bid(DISPUTE_FEE - 1, dispute.clone()), Err(too_cheap));
        if dispute == world.settle() {
            world.mine(WINDOW);
        }
        world.run(dispute);
    }
}

#[test]
fn only_a_last_certificate_settles_without_a_window() {
    let mut world = World::funded();
    let (stale, fresh) = stale_and_fresh(&mut world);
    let early = Operation::Settle { head: world.head.id, last: Some(fresh) };
    world.refuses(early, Violation::NotLast);
    let settle_last = world.settle_last();
    let Operation::Settle { last: Some(last), .. } = settle_last.clone() else { unreachable!() };

    let ways: [&dyn Fn(&mut World); 4] = [
        &|_| {},
        &|world| world.close(stale.clone()),
        &|world| (world.close(stale.clone()), world.mine(WINDOW)).0,
        &|world| _ = world.run(show(last.clone())),
    ];
    for before in ways {
        let mut fork = world.clone();
        before(&mut fork);
        fork.run(settle_last.clone());
        assert!(matches!(fork.on_ledger().phase, Phase::Settled { .. }));
        assert_eq!(fork.funds_of(1), 400);
    }
}
