//! What the members' words on the time promise a statement.

use headwater_head::{Debt, Owed, Reply, Request};
use headwater_sim::{Fault, Lie, Setup, Verdict, World};

use crate::groups::{GROUP, grouped, setup};
use crate::mutants::assert_script_catches;
use crate::script::Script;

fn horizon_ms(world: &mut World, until_ms: u64) -> Verdict<u64> {
    world.reply_to(0, Request::Horizon { until_ms })?;
    world.run_us(100_000)?;
    let reply = world.reply_to(0, Request::Horizon { until_ms: 0 })?;
    let Some(Reply::Horizon(horizon)) = reply else { panic!("{reply:?}") };
    Ok(horizon.complete_until_ms)
}

fn stamp_ms(world: &World) -> u64 {
    world.heads[0].model.last_saved().header.time_ms
}

fn next_stamp_ms(world: &mut World) -> Verdict<u64> {
    let before = world.saved();
    // Even a transfer that has expired starts a round.
    world.pay(0, 100)?;
    assert!(world.saved() > before);
    Ok(stamp_ms(world))
}

#[test]
fn a_members_word_on_the_time_holds_after_its_clock_is_set_back() -> Verdict {
    for (node, is_restarted) in [(0, false), (1, false), (1, true)] {
        let mut world = World::funded(Setup { members: 2, ..Setup::default() }, 1)?;
        world.run_us(200_000_000)?;
        let promised_ms = horizon_ms(&mut world, u64::MAX)?;
        assert!(promised_ms > stamp_ms(&world) + 190_000);
        world.inject(Fault::ClockJump { node, by_ms: -75_000 })?;
        if is_restarted {
            world.crash(node, true);
            world.start(node)?;
        }
        assert!(next_stamp_ms(&mut world)? >= promised_ms);
    }
    Ok(())
}

#[test]
fn and_binds_its_groups_next_leader() -> Verdict {
    let (mut world, leader, [first, second]) = grouped(setup())?;
    world.run_us(200_000_000)?;
    let promised_ms = horizon_ms(&mut world, u64::MAX)?;
    assert!(promised_ms > stamp_ms(&world) + 190_000);
    for node in [1, first, second] {
        world.inject(Fault::ClockJump { node, by_ms: -75_000 })?;
    }
    world.crash(leader, true);
    world.run_blocks(10)?;
    assert!(world.leader_of(GROUP).is_some());
    assert!(next_stamp_ms(&mut world)? >= promised_ms);
    Ok(())
}

#[test]
fn clocks_that_are_ahead_do_not_stop_the_heads_time() -> Verdict {
    // The asker's clock may be wrong too.
    for (ahead_ms, is_asker_right) in [(3_600_000, true), (30 * 86_400_000, false)] {
        let mut world = World::funded(Setup { members: 2, ..Setup::default() }, 1)?;
        let now_ms = next_stamp_ms(&mut world)?;
        (0..2).try_for_each(|node| world.inject(Fault::ClockJump { node, by_ms: ahead_ms }))?;
        world.run_blocks(4)?;
        horizon_ms(&mut world, if is_asker_right { now_ms } else { u64::MAX })?;
        (0..2).try_for_each(|node| world.inject(Fault::ClockJump { node, by_ms: -ahead_ms }))?;
        world.run_blocks(4)?;
        assert!(next_stamp_ms(&mut world)? < now_ms + 60_000);
    }
    Ok(())
}

#[test]
fn a_word_on_the_time_holds_after_the_clock_is_set_back_by_days() -> Verdict {
    let mut world = World::funded(Setup { members: 2, ..Setup::default() }, 1)?;
    let idle_ms = 3 * 86_400_000;
    (0..2).try_for_each(|node| world.inject(Fault::ClockJump { node, by_ms: idle_ms }))?;
    world.run_blocks(4)?;
    let promised_ms = horizon_ms(&mut world, u64::MAX)?;
    assert!(promised_ms > stamp_ms(&world));
    world.inject(Fault::ClockJump { node: 1, by_ms: -2 * 86_400_000 })?;
    assert!(next_stamp_ms(&mut world)? >= promised_ms);
    Ok(())
}

#[test]
fn stamps_are_right_though_every_clock_is_wrong_from_the_start() -> Verdict {
    let right_ms = stamp_ms(&World::funded(Setup::default(), 1)?);
    for by_ms in [-86_400_000, 86_400_000] {
        let mut world = World::new(Setup::default(), 1)?;
        (0..world.setup.members)
            .try_for_each(|node| world.inject(Fault::ClockJump { node, by_ms }))?;
        world.fund();
        world.wait_for("a save", |world| world.saved() > 0)?;
        assert!(stamp_ms(&world).abs_diff(right_ms) < 60_000);
    }
    Ok(())
}

#[test]
fn no_round_runs_on_a_seal_that_is_dated_ahead_and_its_sealer_is_named() {
    assert_script_catches("any-time-is-signed", || {
        let mut world = World::funded(Setup { members: 2, liars: 1, ..Setup::default() }, 1)?;
        world.inject(Fault::Lie { head: 0, lie: Lie::FutureTime, victims: u16::MAX })?;
        let payment = world.payment();
        world.send_transfer(0, &payment);
        world.run_blocks(4)?;
        assert_eq!(world.status_of(0)?.owed, [Debt { member: 1, what: Owed::SealTime }]);
        Ok(())
    });
}

#[test]
fn a_member_that_lacks_the_ledgers_time_seals_nothing() -> Verdict {
    for cut_off in [1..2, 0..2] {
        let mut world = World::funded(Setup { members: 2, ..Setup::default() }, 1)?;
        world.run_us(200_000_000)?;
        let (before_ms, signed) = (stamp_ms(&world), world.status_of(0)?.signed);
        for node in cut_off {
            world.inject(Fault::LedgerCut { node })?;
            world.restart(node)?;
        }
        world.run_blocks(1)?;
        let (saved, payment) = (world.saved(), world.payment());
        world.send_transfer(0, &payment);
        world.run_blocks(2)?;
        assert_eq!(world.status_of(0)?.signed, signed);
        world.heal_all()?;
        world.wait_for("the payment", |world| world.saved() > saved)?;
        assert!(world.heads[0].model.snapshot(saved + 1)?.header.time_ms > before_ms + 190_000);
    }
    Ok(())
}

#[test]
fn its_word_binds_it_there_too_whatever_its_own_clock_says() -> Verdict {
    for by_ms in [0, -75_000] {
        let mut world = World::funded(Setup { members: 2, liars: 1, ..Setup::default() }, 1)?;
        world.run_us(200_000_000)?;
        let (saved, promised_ms) = (world.saved(), horizon_ms(&mut world, u64::MAX)?);
        assert!(promised_ms > stamp_ms(&world) + 190_000);
        world.inject(Fault::Lie { head: 0, lie: Lie::PastTime, victims: u16::MAX })?;
        world.inject(Fault::ClockJump { node: 0, by_ms })?;
        world.inject(Fault::LedgerCut { node: 0 })?;
        world.restart(0)?;
        world.run_blocks(1)?;
        let payment = world.payment();
        world.send_transfer(1, &payment);
        world.run_blocks(2)?;
        world.heal(Fault::LedgerCut { node: 0 })?;
        world.wait_for("a signature", |world| {
            world.liars_best(0).is_some_and(|it| it.number() > saved)
        })?;
        assert!(world.liars_best(0).is_some_and(|it| it.header.time_ms >= promised_ms));
    }
    Ok(())
}
