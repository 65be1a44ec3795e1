//! A retirement that was confirmed is never taken back.

use headwater_head::{Failure, NodeRole, Reply, Request};
use headwater_sim::{Damage, Fault, Verdict, World, name_of};

use crate::groups::{cut_off, grouped, setup, wait_us};
use crate::mutants::assert_script_catches;
use crate::script::Script;

fn role_of(world: &mut World, node: usize) -> Verdict<NodeRole> {
    Ok(world.status_of(node)?.group.expect("it is in a group").role)
}

#[test]
fn a_retirement_is_confirmed_once_either_disk_could_be_lost() {
    assert_script_catches("retire-on-one-disk", || {
        let (mut world, other, [asked, gone]) = grouped(setup())?;
        world.crash(gone, false);
        world.run_blocks(1)?;
        [asked, other].into_iter().for_each(|node| world.nodes[node].sync_us = Some(500_000));
        let reply = world.reply_to(asked, Request::Retire { node: name_of(gone) })?;
        assert_eq!(reply, Some(Reply::Accepted));
        world.crash(other, true);
        world.inject(Fault::LoseData { node: asked, damage: Damage::Wipe })?;
        world.heal_all()?;
        [other, gone].into_iter().try_for_each(|node| world.start(node))?;
        world.run_blocks(10)?;
        assert_eq!(role_of(&mut world, gone)?, NodeRole::Retired);
        Ok(())
    });
}

#[test]
fn one_that_only_one_disk_has_takes_effect_and_is_not_confirmed() -> Verdict {
    let (mut world, down, [asked, gone]) = grouped(setup())?;
    [down, gone].into_iter().for_each(|node| world.crash(node, false));
    world.run_blocks(1)?;
    let order = Request::Retire { node: name_of(gone) };
    for _ in 0..2 {
        let reply = world.reply_to(asked, order.clone())?;
        let says_why = |why: &str| why.contains("may undo it");
        assert!(matches!(&reply, Some(Reply::Failed(Failure::Group(it))) if says_why(it)));
    }
    assert_eq!(world.status_of(asked)?.group.map(|it| it.retired), Some(vec![name_of(gone)]));
    world.start(down)?;
    assert_eq!(world.reply_to(asked, order)?, Some(Reply::Accepted));
    Ok(())
}

#[test]
fn it_outlasts_the_loss_of_both_disks_in_turn_though_no_peer_was_told() -> Verdict {
    let (mut world, other, [asked, gone]) = grouped(setup())?;
    [0, 1, gone].into_iter().for_each(|node| world.crash(node, false));
    world.run_blocks(1)?;
    let reply = world.reply_to(asked, Request::Retire { node: name_of(gone) })?;
    assert_eq!(reply, Some(Reply::Accepted));
    for node in [asked, other] {
        let loss = Fault::LoseData { node, damage: Damage::Wipe };
        world.inject(loss)?;
        world.heal(loss)?;
        while role_of(&mut world, node)? == NodeRole::Starting {
            world.run_us(1_000)?;
        }
        world.run_us(10_000)?;
    }
    world.start(gone)?;
    world.run_blocks(10)?;
    assert_eq!(role_of(&mut world, gone)?, NodeRole::Retired);
    Ok(())
}

/// Two nodes were a pair. One is retired, and the other comes back on a disk from before that.
fn starts_a_second_group() -> Verdict {
    let (mut world, retired, [partner, third]) = grouped(setup())?;
    world.crash(third, false);
    world.run_blocks(4)?;
    world.back_up(partner);
    world.crash(retired, false);
    world.start(third)?;
    world.run_blocks(2)?;
    let reply = world.reply_to(partner, Request::Retire { node: name_of(retired) })?;
    assert_eq!(reply, Some(Reply::Accepted));
    world.run_blocks(2)?;
    wait_us(&mut world, third)?;

    cut_off(&mut world, third, &[retired, partner])?;
    let loss = Fault::LoseData { node: partner, damage: Damage::OldCopy };
    world.inject(loss)?;
    world.run_blocks(4)?;
    (0..2).for_each(|peer| world.crash(peer, true));
    // The two count their terms from where their disks left off.
    world.group_mut(third).expect("it is in one").led_since_us.clear();
    world.heal(loss)?;
    world.start(retired)?;
    world.run_blocks(2)?;
    (0..2).try_for_each(|peer| world.start(peer))?;
    let reply = world.reply_to(retired, Request::Barrier)?;
    assert!(matches!(reply, Some(Reply::Failed(_))), "{reply:?}");
    world.run_blocks(20)?;
    assert_eq!(role_of(&mut world, retired)?, NodeRole::Retired);
    assert_eq!(role_of(&mut world, partner)?, NodeRole::Starting);
    world.heal_all()?;
    world.run_blocks(4)?;
    wait_us(&mut world, partner).map(drop)
}

#[test]
fn peers_remember_a_retirement_and_no_second_group_serves() {
    assert_script_catches("tell-peers-no-retirement", starts_a_second_group);
    assert_script_catches("log-no-retirement", starts_a_second_group);
}
