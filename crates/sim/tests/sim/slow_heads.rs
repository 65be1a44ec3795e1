//! When members call their head slow, and whom they name. Times are virtual.

use headwater_head::Request;
use headwater_sim::{Fault, Setup, Verdict, World};

use crate::mutants::assert_script_catches;
use crate::script::{Script, funded};

const SECOND_US: u64 = 1_000_000;
const SLOW: usize = 2;

/// Whom each of the first two members names, if it calls the head slow.
fn verdicts(world: &mut World) -> Verdict<[Option<Vec<usize>>; 2]> {
    let mut of = |node| Ok(world.status_of(node)?.slowness.map(|it| it.members));
    Ok([of(0)?, of(1)?])
}

/// `node` runs for 20 ms between its pauses. `work` is given to the head as each pause begins.
fn stutter(
    world: &mut World,
    node: usize,
    pause_us: u64,
    for_us: u64,
    work: fn(&mut World),
) -> Verdict {
    for _ in 0..for_us / pause_us {
        world.inject_for(Fault::Pause { node }, pause_us)?;
        work(world);
        world.run_us(pause_us + 20_000)?;
    }
    Ok(())
}

fn pay(world: &mut World) {
    let payment = world.payment();
    world.send_transfer(0, &payment);
}

fn read(world: &mut World) {
    world.ask(0, Request::Barrier);
}

fn trade_for(world: &mut World, for_us: u64) -> Verdict {
    let end_us = world.now_us() + for_us;
    while world.now_us() < end_us {
        let payment = world.payment();
        world.answer_to(0, &payment)?;
        world.run_us(50_000)?;
    }
    Ok(())
}

#[test]
fn a_member_that_delays_only_reads_is_named_even_where_nobody_reads() {
    for rule in ["time-only-rounds", "count-delays-alike"] {
        assert_script_catches(rule, || {
            let mut world = funded()?;
            stutter(&mut world, SLOW, 300_000, 40 * SECOND_US, read)?;
            assert_eq!(verdicts(&mut world)?, [Some(vec![SLOW]), Some(vec![SLOW])]);
            assert!(world.status_of(0)?.slowness.unwrap().delay_us > 250_000);
            world.run_us(10 * SECOND_US)?;
            let slowness = world.status_of(0)?.slowness.unwrap();
            let lasted_s = (slowness.first_ago_us - slowness.last_ago_us) / SECOND_US;
            assert_eq!((lasted_s, slowness.last_ago_us / SECOND_US), (42, 10));
            world.run_us(7 * SECOND_US)?;
            assert_eq!(verdicts(&mut world)?, [None, None]);
            Ok(())
        });
    }
}

#[test]
fn every_member_names_the_one_with_a_slow_disk() -> Verdict {
    let mut world = funded()?;
    world.nodes[SLOW].sync_us = Some(250_000);
    trade_for(&mut world, 10 * SECOND_US)?;
    for node in 0..3 {
        assert_eq!(world.status_of(node)?.slowness.unwrap().members, [SLOW]);
    }
    Ok(())
}

#[test]
fn a_member_that_pauses_names_itself() {
    assert_script_catches("blame-peers-for-a-pause", || {
        let mut world = funded()?;
        stutter(&mut world, SLOW, 700_000, 30 * SECOND_US, pay)?;
        assert_eq!(world.status_of(SLOW)?.slowness.map(|it| it.members), Some(vec![SLOW]));
        Ok(())
    });
}

#[test]
fn members_that_are_far_apart_are_not_slow_until_one_is() {
    assert_script_catches("ignore-distance", || {
        let mut world = World::funded(Setup { delay_us: 100_000, ..Setup::default() }, 1)?;
        for _ in 0..30 {
            trade_for(&mut world, SECOND_US)?;
            assert_eq!(verdicts(&mut world)?, [None, None]);
        }
        assert!(world.status_of(0)?.round_us > Some(300_000));
        world.nodes[SLOW].sync_us = Some(700_000);
        trade_for(&mut world, 20 * SECOND_US)?;
        assert_eq!(verdicts(&mut world)?, [Some(vec![SLOW]), Some(vec![SLOW])]);
        Ok(())
    });
}

#[test]
fn one_stall_is_not_slowness() -> Verdict {
    let mut world = funded()?;
    stutter(&mut world, SLOW, 4 * SECOND_US, 4 * SECOND_US, pay)?;
    trade_for(&mut world, SECOND_US)?;
    assert_eq!(verdicts(&mut world)?, [None, None]);
    Ok(())
}

#[test]
fn the_verdict_outlasts_a_lull() {
    assert_script_catches("let-slowness-flip", || {
        let mut world = funded()?;
        stutter(&mut world, SLOW, 1_500_000, 9 * SECOND_US, pay)?;
        trade_for(&mut world, 8 * SECOND_US)?;
        assert_eq!(verdicts(&mut world)?[0], Some(vec![SLOW]));
        Ok(())
    });
}

#[test]
fn a_stall_that_lasts_is_not_shown_as_slowness() {
    assert_script_catches("hide-stalls-in-slowness", || {
        let mut world = funded()?;
        stutter(&mut world, SLOW, 1_500_000, 9 * SECOND_US, pay)?;
        world.inject_for(Fault::Pause { node: SLOW }, 8 * SECOND_US)?;
        pay(&mut world);
        world.run_us(6 * SECOND_US)?;
        assert_eq!(verdicts(&mut world)?, [None, None]);
        Ok(())
    });
}
