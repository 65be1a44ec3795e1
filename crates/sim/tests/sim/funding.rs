//! Deposits and withdrawals, against closes and rollbacks.

use std::collections::BTreeSet;

use headwater_format::limits::MAX_UNPAID;
use headwater_format::{
    Address, Answer, DepositId, Flaw, Invalid, Operation, Output, PublicKey, Refusal, Rejection,
    approved_hash,
};
use headwater_ledger::DepositState;
use headwater_sim::{Errand, Fault, Fork, Setup, Verdict, World};

use crate::script::{DEPOSIT, Script, funded};

fn is_sync(operation: &Operation) -> bool {
    matches!(operation, Operation::Sync { .. })
}

fn approves(world: &World, deposits: &[DepositId]) -> bool {
    world.heads[0].model.last_saved().header.deposits.approved == approved_hash(deposits)
}

#[test]
fn a_close_at_any_point_of_a_deposit_and_a_withdrawal_pays_each_coin_once() -> Verdict {
    let mut fates = BTreeSet::new();
    for quarter_blocks in (0..12).chain(44..56) {
        let mut world = funded()?;
        let (deposit, withdrawal) = (world.deposit_for(1, 100), world.withdrawal(&[5]));
        world.send_transfer(1, &withdrawal);
        world.run_us(quarter_blocks * world.setup.block_us() / 4)?;
        world.exit(0)?;
        fates.insert(match world.deposit_state(deposit) {
            Some(DepositState::Absorbed { .. }) if world.is_credited(deposit) => "credited",
            Some(DepositState::Refunded { .. }) => "refunded",
            Some(DepositState::Recovered) => "recovered",
            other => panic!("the deposit ended as {other:?}"),
        });
    }
    assert_eq!(fates.len(), 3, "the closes only gave {fates:?}");
    Ok(())
}

#[test]
fn a_withdrawal_that_the_ledger_could_not_pay_is_never_signed() -> Verdict {
    let mut world = funded()?;
    let anyones = Address::owner_only(PublicKey::default());
    for (transfer, flaw) in [
        (world.withdrawal(&[1; MAX_UNPAID + 1]), Flaw::TooManyWithdrawals),
        (world.withdrawal(&[0]), Flaw::ZeroAmount),
        (
            world.spend(vec![Output { to_main_ledger: true, ..Output::new(1, anyones) }]),
            Flaw::SmallOrderKey,
        ),
    ] {
        assert_eq!(world.answer_to(0, &transfer)?, Answer::Rejected(Rejection::Malformed(flaw)));
    }
    let most = world.withdrawal(&[1; MAX_UNPAID]);
    assert!(matches!(world.answer_to(0, &most)?, Answer::Saved { .. }));
    let one_more = world.withdrawal(&[1]);
    assert_eq!(
        world.answer_to(0, &one_more)?,
        Answer::Refused(Refusal::Invalid(Invalid::UnpaidListFull))
    );
    world.run_blocks(14)?;
    assert!(matches!(world.answer_to(0, &one_more)?, Answer::Saved { .. }));
    world.exit(0)?;
    assert_eq!(world.heads[0].books.withdrawals_paid, MAX_UNPAID as u64 + 1);
    Ok(())
}

#[test]
fn an_approved_deposit_that_is_recovered_instead_adds_nothing() -> Verdict {
    let mut world = funded()?;
    let held = world.held();
    world.censor = is_sync;
    let deposit = world.deposit_for(0, 8);
    world.wait_for("the approval", |world| approves(world, &[deposit]))?;
    world.wait_for("the refund", |world| {
        world.deposit_state(deposit) == Some(DepositState::Recovered)
    })?;
    world.censor = |_| false;
    for _ in 0..15 {
        world.trade(1)?;
        world.run_blocks(1)?;
    }
    assert_eq!(world.held(), held);
    world.exit(0)
}

#[test]
fn an_erased_absorb_is_made_again_or_the_deposit_recovered() -> Verdict {
    for (deadline_blocks, is_made_again) in [(100, true), (2, false)] {
        let mut world = funded()?;
        let deposit = world.deposit_for(0, deadline_blocks);
        world.wait_for("the absorb", |world| world.is_absorbed(deposit))?;
        world.roll_back(1, Fork::Drop)?;
        assert_eq!(world.deposit_state(deposit), Some(DepositState::Open));
        world.run_blocks(20)?;
        assert_eq!(world.is_credited(deposit), is_made_again);
        assert_eq!(world.deposit_state(deposit) != Some(DepositState::Recovered), is_made_again);
        world.exit(0)?;
    }
    Ok(())
}

#[test]
fn a_deposit_and_its_absorb_that_are_erased_and_return_are_credited_once() -> Verdict {
    let mut world = funded()?;
    let (held, deposit) = (world.held(), world.deposit_for(0, 100));
    for _ in 0..2 {
        world.wait_for("the absorb", |world| world.is_absorbed(deposit))?;
        world.run_blocks(8)?;
        world.roll_back(10, Fork::Requeue)?;
        assert_eq!(world.deposit_state(deposit), None);
    }
    world.run_blocks(30)?;
    assert_eq!(world.held(), held + u128::from(DEPOSIT));
    world.exit(0)
}

#[test]
fn a_head_whose_opening_is_erased_opens_again_with_no_money() -> Verdict {
    let mut world = World::new(Setup::default(), 1)?;
    let erased = world.deposit_for(0, 100);
    world.wait_for("the absorb", |world| world.is_absorbed(erased))?;
    world.run_blocks(5)?;
    (0..3).try_for_each(|node| world.restart(node))?;
    world.roll_back(10, Fork::Drop)?;
    assert_eq!(world.phase(0), None);
    world.run_blocks(20)?;
    assert!(world.phase(0).is_some());
    assert_eq!(world.held(), 0);

    let deposit = world.deposit_for(0, 100);
    world.wait_for("the credit", |world| world.is_credited(deposit))?;
    world.trade(3)?;
    world.exit(0)
}

#[test]
fn with_only_the_second_of_two_deposits_absorbed_each_owner_gets_its_own() -> Verdict {
    for (blocks_before_close, is_credited) in [(1, false), (14, true)] {
        let mut world = funded()?;
        world.censor = is_sync;
        let (first, second) = (world.deposit_for(0, 100), world.deposit_for(1, 100));
        let orders = [vec![first, second], vec![second, first]];
        world
            .wait_for("the approval", |world| orders.iter().any(|order| approves(world, order)))?;
        let approved =
            orders.into_iter().find(|order| approves(&world, order)).expect("one matched");
        let certificate = world.heads[0].model.certificates[&world.saved()].clone();
        let absorb = vec![u8::from(approved[1] == second)];
        let sync = world.paid_for(Operation::Sync { certificate, approved, absorb }, 100, None);
        world.ledger.offer(sync).expect("the Sync is valid");
        world.run_blocks(blocks_before_close)?;
        assert!(world.is_absorbed(second));
        world.exit(0)?;
        assert_eq!(world.deposit_state(first), Some(DepositState::Recovered));
        assert_eq!((world.is_credited(first), world.is_credited(second)), (false, is_credited));
    }
    Ok(())
}

#[test]
fn a_ledger_event_that_reaches_each_member_at_another_point_stalls_nothing() -> Verdict {
    for step_us in [150, 700, 2_300, 40_000] {
        let mut world = funded()?;
        let deposit = world.deposit_for(0, 100);
        world.wait_for("the absorb", |world| world.is_absorbed(deposit))?;
        world.run_us(9 * world.setup.block_us() + 1)?;
        (0..3).try_for_each(|node| world.inject(Fault::LedgerCut { node }))?;
        world.run_blocks(1)?;
        for node in 0..3 {
            assert!(!world.is_credited(deposit));
            world.run_errand(0, Errand::Chain);
            world.run_us(step_us)?;
            world.heal(Fault::LedgerCut { node })?;
        }
        assert!(world.run_until(1, |world| world.is_credited(deposit))?);
        world.run_blocks(1)?;
        assert_eq!(
            (world.heads[0].history.unanswered(), world.paths.count("answer: pending")),
            (None, 0)
        );
    }
    Ok(())
}

#[test]
fn lower_syncs_do_not_hold_up_the_header_that_a_member_owes_after_losing_its_disk() -> Verdict {
    let mut world = World::funded(Setup { members: 2, ..Setup::default() }, 1)?;
    world.trade(40)?;
    world.run_blocks(1)?;
    let lost = world.saved();
    world.wipe(0)?;
    world.heal_all()?;
    for block in 0..12 {
        let next = world.number_on_ledger(0) + 1;
        if next > lost {
            break;
        }
        let certificate = world.heads[0].model.certificates[&next].clone();
        let sync = Operation::Sync { certificate, approved: Vec::new(), absorb: Vec::new() };
        let squat = world.paid_for(sync, world.setup.terms.dispute_fee, None);
        world.ledger.offer(squat).unwrap();
        if block > 3 {
            let payment = world.payment();
            world.send_transfer(0, &payment);
        }
        world.wait_for("a block", |world| world.number_on_ledger(0) >= next)?;
    }
    assert!(world.number_on_ledger(0) > lost);
    world.exit(0)
}
