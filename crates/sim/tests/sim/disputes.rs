//! Closes that are stale, hidden or made under a broken ledger.

use headwater_format::{Answer, Certificate, Operation, Output, Phase};
use headwater_head::{Condition, Request};
use headwater_ledger::{Erased, Rollback};
use headwater_sim::{Fault, Fork, Lie, Setup, Verdict, World};

use crate::script::{Script, funded, with_liar};

fn lie(lie: Lie) -> Fault {
    Fault::Lie { head: 0, lie, victims: u16::MAX }
}

#[test]
fn a_snapshot_hidden_until_the_last_block_is_paid_out_in_full() -> Verdict {
    let mut world = with_liar()?;
    world.trade(3)?;
    world.run_blocks(1)?;
    world.inject(lie(Lie::HideCertificates))?;
    let withdrawal = world.withdrawal(&[5]);
    let ticket = world.send_transfer(0, &withdrawal);
    world.run_blocks(2)?;
    let hidden = world.liars_best(0).expect("all honest members signed").number();
    assert!(hidden > world.saved() && world.outcome(ticket).is_none());

    world.vanish(2);
    world.heads[0].plot.contests_last = true;
    world.exit(1)?;
    assert_eq!(world.heads[0].books.settled, Some(hidden));
    assert_eq!(world.heads[0].books.withdrawals_paid, 1);
    assert!(matches!(world.outcome(ticket), Some(Answer::Saved { .. })));
    Ok(())
}

#[test]
fn after_a_stale_close_and_two_contests_any_one_member_pays_out_the_same() -> Verdict {
    let payouts_by = |survivor: usize| {
        let mut world = funded()?;
        world.trade(6)?;
        (0..3).for_each(|node| world.crash(node, true));
        let (head, saved) = (&world.heads[0], world.saved());
        let [stale, first, second] =
            [3, 2, 0].map(|back| head.model.certificates[&(saved - back)].clone());
        let key = head.cast.firms[0].head.clone();
        for operation in [
            Operation::Close { head: head.id, by: key.public(), certificate: Some(stale) },
            Operation::Contest { certificate: first },
            Operation::Contest { certificate: second },
        ] {
            let transfer = world.paid_for(operation, world.setup.terms.dispute_fee, Some(&key));
            world.offer(transfer);
            world.run_blocks(1)?;
        }
        assert_eq!(world.paths.count("ledger: Contest"), 2);
        (0..3).filter(|node| *node != survivor).for_each(|node| world.vanish(node));
        world.start(survivor)?;
        world.await_payouts(0)?;
        world.finish()?;
        assert_eq!(world.paths.count("ledger: Fanout"), 1);
        let addresses = world.heads[0].cast.addresses.iter();
        Ok(addresses.map(|address| world.ledger.balance(address)).collect::<Vec<_>>())
    };
    let first = payouts_by(0)?;
    assert_eq!([payouts_by(1)?, payouts_by(2)?], [first.clone(), first]);
    Ok(())
}

#[test]
fn two_heads_of_the_same_members_never_touch() -> Verdict {
    let mut world = World::funded(Setup { heads: 2, shared_members: true, ..Setup::default() }, 1)?;
    let (other_node, payment) = (world.heads[1].seats[0], world.payment());
    assert!(!matches!(world.answer_to(other_node, &payment)?, Answer::Saved { .. }));
    assert!(matches!(world.answer_to(0, &payment)?, Answer::Saved { .. }));

    let deposit = world.deposit_for(0, 100);
    world.wait_for("the credit", |world| world.is_credited(deposit))?;
    world.ask(0, Request::Close);
    world.wait_for("the settlement", |world| world.heads[0].books.settled.is_some())?;
    assert_eq!(world.phase(1), Some(Phase::Open));
    assert_eq!(world.heads[1].model.last_saved().credited.len(), 1);
    world.require_progress(1)?;
    world.exit(other_node)
}

#[test]
fn a_member_cut_off_from_the_ledger_saves_nothing_into_a_closed_head() -> Verdict {
    let mut world = World::funded(Setup { members: 2, liars: 1, ..Setup::default() }, 1)?;
    world.heads[0].plot.ignores_close = true;
    world.inject(Fault::LedgerCut { node: 0 })?;
    let close = world.stale_close(0).expect("there is a liar");
    world.offer(close);
    world.run_blocks(10)?;
    assert_eq!(world.pay(0, 5)?, None);
    assert!(world.status_of(0)?.obstacle.is_some_and(|why| why.contains("ledger")));
    world.heal_all()?;
    world.await_payouts(0)?;
    world.finish()
}

#[test]
fn a_member_that_signs_on_with_a_frozen_ledger_height_is_closed_on() -> Verdict {
    let mut setup = Setup { liars: 1, ..Setup::default() };
    setup.terms.stall_limit_blocks = 10;
    let mut world = World::funded(setup, 1)?;
    world.inject(lie(Lie::LowHeight))?;
    let deposit = world.deposit_for(0, 100);
    for _ in 0..18 {
        world.trade(2)?;
        world.run_blocks(1)?;
    }
    world.await_payouts(10)?;
    assert!(world.paths.count("closed after a stall") > 0 && !world.is_credited(deposit));
    world.finish()
}

#[test]
fn a_member_that_saw_a_close_sees_it_through_after_a_rollback_and_a_restart() -> Verdict {
    let mut world = with_liar()?;
    world.trade(3)?;
    world.heads[0].plot.ignores_close = true;
    world.inject(Fault::LedgerCut { node: 1 })?;
    let close = world.stale_close(0).expect("there is a liar");
    world.offer(close);
    world.run_blocks(2)?;
    world.inject(Fault::Crash { node: 0, loses_power: true })?;
    world.run_blocks(1)?;
    world.roll_back(4, Fork::Drop)?;
    assert_eq!(world.phase(0), Some(Phase::Open));
    world.heal_all()?;
    world.await_payouts(0)?;
    world.finish()
}

#[test]
fn a_watchtower_alone_contests_and_settles() -> Verdict {
    let mut world =
        World::funded(Setup { members: 2, liars: 1, towers: 1, ..Setup::default() }, 1)?;
    world.trade(5)?;
    world.vanish(0);
    let key = world.heads[0].cast.firms[1].head.clone();
    let close = Operation::Close { head: world.heads[0].id, by: key.public(), certificate: None };
    let close = world.paid_for(close, world.setup.terms.dispute_fee, Some(&key));
    world.offer(close);
    world.vanish(1);
    world.await_payouts(0)?;
    assert_eq!(world.paths.count("ledger: Contest"), 1);
    world.finish()
}

#[test]
fn a_rollback_past_finality_stops_the_signing_and_closes_the_head() -> Verdict {
    let mut world = funded()?;
    world.trade(3)?;
    world.run_blocks(20)?;
    world.ledger.break_finality(12);
    world.run_blocks(3)?;
    let status = world.status_of(0)?;
    assert!(status.halted.is_some_and(|why| why.contains("erased a final block")));
    assert_eq!(status.condition, Condition::Closing);
    world.await_payouts(0)?;
    world.finish()
}

/// Node 2 signs a payment's round and tells nobody, so the others stay a round past the close.
fn closed_in_mid_round() -> Verdict<World> {
    let mut world = with_liar()?;
    world.trade(3)?;
    world.run_blocks(1)?;
    world.inject(lie(Lie::HideCertificates))?;
    let outsider = *world.heads[0].cast.addresses.last().expect("there are outside owners");
    let payment = world.spend(vec![Output::new(5, outsider)]);
    world.send_transfer(0, &payment);
    world.run_blocks(2)?;
    assert!(world.liars_best(0).is_some_and(|hidden| hidden.number() > world.saved()));
    world.vanish(2);
    world.ask(1, Request::Close);
    world.wait_for("the Settle", |world| world.paths.count("ledger: Settle") > 0)?;
    // The only page is in node 2's share, which the others take over a block later.
    world.run_blocks(2)?;
    assert_eq!(world.paths.count("ledger: Fanout"), 1);
    Ok(world)
}

#[test]
fn a_head_that_closed_in_mid_round_pays_its_pages_before_its_settle_is_final() -> Verdict {
    let mut world = closed_in_mid_round()?;
    let saved = world.saved();
    world.finish()?;
    assert_eq!(world.heads[0].books.settled, Some(saved));
    Ok(())
}

#[test]
fn pages_paid_before_a_rollback_give_way_to_those_of_a_hidden_snapshot() -> Verdict {
    let mut world = closed_in_mid_round()?;
    let hidden = world.liars_best(0).expect("all honest members signed");
    let number = hidden.number();
    let contest = Operation::Contest { certificate: Certificate::clone(&hidden) };
    let contest = world.paid_for(contest, world.setup.terms.dispute_fee, None);
    let mut rollback = Rollback::new(5, Erased::Requeue);
    rollback.fork[0].push(contest);
    world.ledger.roll_back(&rollback).expect("the Settle is not final");
    world.run_blocks(1)?;
    world.await_payouts(0)?;
    world.finish()?;
    assert_eq!(world.heads[0].books.settled, Some(number));
    assert_eq!(world.paths.count("ledger: Fanout"), 2);
    Ok(())
}

#[test]
fn a_certificate_first_shown_after_the_close_costs_a_node_and_its_watchtower_one_contest() -> Verdict
{
    let setup = Setup { members: 2, liars: 1, towers: 1, ..Setup::default() };
    let mut world = World::funded(setup, 1)?;
    world.trade(3)?;
    world.run_blocks(1)?;
    world.inject(lie(Lie::HideCertificates))?;
    world.inject(Fault::LedgerCut { node: 1 })?;
    assert_eq!(world.pay(0, 1)?, None);
    let hidden = world.liars_best(0).expect("node 0 signed");
    world.ask(0, Request::Close);
    world.run_blocks(3)?;
    world.show_certificate(1, 0, hidden);
    world.run_blocks(2)?;
    assert_eq!(world.paths.count("ledger: Contest"), 1);
    world.vanish(1);
    world.await_payouts(0)?;
    assert_eq!(world.paths.count("ledger: Contest"), 1);
    world.finish()
}
