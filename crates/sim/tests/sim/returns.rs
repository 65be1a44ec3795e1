//! What a follower that comes back costs its leader. Times are virtual.

use headwater_head::NodeRole;
use headwater_sim::{Fault, GroupFault, Setup, Verdict, World};
use headwater_store::StoreConfig;

use crate::groups::{grouped, setup, wait_us};
use crate::mutants::{assert_race_catches, assert_script_catches};
use crate::script::Script;

const SLOW_SYNC_US: u64 = 100_000;

/// The first follower has just started again. It has missed 400 rounds, all in its leader's memory.
fn returned() -> Verdict<(World, usize, [usize; 2])> {
    let (mut world, leader, followers) =
        grouped(Setup { store: StoreConfig::default(), ..setup() })?;
    let (down, last) =
        (Fault::Crash { node: followers[0], loses_power: false }, world.saved() + 400);
    world.inject(down)?;
    while world.saved() < last {
        wait_us(&mut world, leader)?;
    }
    world.heal(down)?;
    Ok((world, leader, followers))
}

#[test]
fn a_leader_sends_a_backlog_in_small_portions() {
    assert_script_catches("image-at-once", || {
        let (mut world, leader, _) = returned()?;
        world.require_level_groups(0)?;
        let longest = world.nodes[leader].longest_to_mate;
        assert!(longest < 64 << 10, "{longest} bytes");
        world.heal_and_finish()
    });
}

#[test]
fn a_follower_with_a_slow_disk_joins_while_the_head_trades() {
    assert_race_catches("portions-of-one-size", |slowness| {
        let (mut world, leader, [back, _]) = returned()?;
        world.nodes[back].sync_us = Some(slowness * SLOW_SYNC_US);
        let until_us = world.now_us() + 40 * slowness * SLOW_SYNC_US;
        while world.status_of(back)?.group.map(|it| it.role) != Some(NodeRole::Follower) {
            wait_us(&mut world, leader)?;
            assert!(world.now_us() < until_us);
        }
        world.heal_and_finish()
    });
}

#[test]
fn a_follower_that_the_head_waits_for_gets_the_rest_at_once() {
    // If it asks to join before it counts again, it fetches the rounds and needs no portions.
    assert_race_catches("portions-while-the-head-waits", |seed| {
        let (mut world, leader, [back, other]) = returned()?;
        (1..seed).for_each(|_| _ = world.dice.any());
        world.nodes[back].sync_us = Some(SLOW_SYNC_US);
        world.run_us(6 * SLOW_SYNC_US)?;
        world.inject(Fault::Crash { node: other, loses_power: false })?;
        let waited_us = wait_us(&mut world, leader)?;
        assert!(waited_us < 10 * SLOW_SYNC_US, "{waited_us}");
        world.heal_and_finish()
    });
}

#[test]
fn a_follower_that_gets_an_image_and_then_a_portion_joins_again() {
    assert_race_catches("stay-joined-after-a-portion", |seed| {
        let (mut world, leader, [back, other]) = returned()?;
        (1..seed).for_each(|_| _ = world.dice.any());
        let stuck = Fault::Group(GroupFault::Stuck { node: leader });
        world.nodes[back].sync_us = Some(SLOW_SYNC_US);
        for _ in 0..40 {
            (0..10).try_for_each(|_| wait_us(&mut world, leader).map(drop))?;
            // A lost link makes it ask again, before its leader has answered.
            world.inject(stuck)?;
            world.run_us(3 * SLOW_SYNC_US)?;
            world.reset_links(back, other);
            world.run_us(5_000)?;
            world.heal(stuck)?;
        }
        world.nodes[back].sync_us = None;
        world.require_level_groups(0)?;
        world.inject(Fault::Pause { node: other })?;
        wait_us(&mut world, leader).map(drop)
    });
}
