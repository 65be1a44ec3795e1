//! A process closes by itself only if it has heard every peer since it started, or has that from the
//! memory of its mates. No disk can say so, as a restored one looks like any other.

use headwater_format::Phase;
use headwater_head::{CloseHold, Request};
use headwater_sim::{Fault, Setup, Verdict, World};
use headwater_store::FakeDisk;

use crate::groups::{GROUP, STALL_LIMIT_BLOCKS, cut_off, grouped, impatient, roles, wait_us};
use crate::mutants::assert_script_catches;
use crate::script::Script;

/// Longer than two nodes take to form a pair.
pub const PAIRING_US: u64 = 6_000_000;

/// A node, and a snapshot of its volume.
type Backup = (usize, FakeDisk);

fn lone() -> Verdict<World> {
    let mut world = World::funded(Setup { groups: 0, ..impatient() }, 1)?;
    world.trade(3)?;
    Ok(world)
}

/// A transfer waits at `node` for much longer than the limit, and its status raises the alarm.
fn is_held(world: &mut World, node: usize) -> Verdict {
    world.pay(node, 1)?;
    world.run_blocks(4 * STALL_LIMIT_BLOCKS)?;
    assert_eq!(world.phase(0), Some(Phase::Open));
    let status = world.status_of(node)?;
    assert_eq!((status.close_held_by, status.soonest_close()), (Some(CloseHold::Unvouched), None));
    Ok(())
}

fn closes_by_itself(world: &mut World, node: usize) -> Verdict {
    world.pay(node, 1)?;
    world.await_payouts(2 * STALL_LIMIT_BLOCKS)?;
    world.finish()
}

fn put_back(world: &mut World, node: usize, snapshot: FakeDisk) -> Verdict {
    world.wipe(node)?;
    world.crash(node, true);
    world.nodes[node].disk = snapshot;
    world.start(node)
}

#[test]
fn a_node_on_a_snapshot_of_its_volume_starts_no_close() {
    assert_script_catches("close-unheard", || {
        let mut world = lone()?;
        let snapshot = world.nodes[0].disk.copy();
        world.trade(3)?;
        (0..3).for_each(|node| world.crash(node, false));
        put_back(&mut world, 0, snapshot)?;
        is_held(&mut world, 0)
    });
}

#[test]
fn after_a_restart_with_one_peer_absent_only_its_operator_closes() -> Verdict {
    let mut world = lone()?;
    world.vanish(1);
    world.restart(2)?;
    world.restart(0)?;
    is_held(&mut world, 0)?;
    world.exit(0)
}

#[test]
fn a_peer_that_kept_running_still_closes_unattended() -> Verdict {
    let mut world = lone()?;
    world.vanish(1);
    world.restart(0)?;
    world.run_blocks(1)?;
    world.pay(0, 1)?;
    closes_by_itself(&mut world, 2)
}

#[test]
fn peers_need_not_be_heard_all_at_once() -> Verdict {
    let mut world = lone()?;
    world.crash(1, false);
    world.restart(0)?;
    world.run_blocks(2)?;
    world.vanish(2);
    world.start(1)?;
    world.run_blocks(2)?;
    world.vanish(1);
    closes_by_itself(&mut world, 0)
}

#[test]
fn the_last_peer_to_return_does_not_set_off_a_close_that_was_due() -> Verdict {
    let mut world = lone()?;
    [1, 2].into_iter().for_each(|peer| world.crash(peer, false));
    world.pay(0, STALL_LIMIT_BLOCKS - 2)?;
    world.restart(0)?;
    is_held(&mut world, 0)?;
    [1, 2].into_iter().try_for_each(|peer| world.start(peer))?;
    world.run_blocks(2 * STALL_LIMIT_BLOCKS)?;
    assert_eq!(world.phase(0), Some(Phase::Open));
    world.trade(3)
}

#[test]
fn a_group_that_is_restarted_one_node_at_a_time_still_closes() -> Verdict {
    let (mut world, ..) = grouped(impatient())?;
    (0..2).for_each(|peer| world.vanish(peer));
    for node in world.machines(GROUP) {
        world.restart(node)?;
        world.run_blocks(2)?;
    }
    closes_by_itself(&mut world, GROUP)
}

#[test]
fn so_does_a_pair() -> Verdict {
    let (mut world, first, [second, gone]) = grouped(impatient())?;
    [0, 1, gone].into_iter().for_each(|node| world.vanish(node));
    world.run_us(PAIRING_US)?;
    for node in [first, second] {
        world.restart(node)?;
        world.run_blocks(2)?;
    }
    closes_by_itself(&mut world, first)
}

#[test]
fn a_group_that_is_restarted_all_at_once_must_hear_its_peers() -> Verdict {
    let (mut world, ..) = grouped(impatient())?;
    (0..2).for_each(|peer| world.crash(peer, false));
    world.machines(GROUP).into_iter().for_each(|node| world.crash(node, true));
    world.machines(GROUP).into_iter().try_for_each(|node| world.start(node))?;
    is_held(&mut world, GROUP)?;

    // Its followers hear them through it, and can then do without it.
    (0..2).try_for_each(|peer| world.start(peer))?;
    world.run_blocks(4)?;
    let (leader, [follower, _]) = roles(&world);
    [0, 1, leader].into_iter().for_each(|node| world.vanish(node));
    closes_by_itself(&mut world, follower)
}

#[test]
fn a_group_whose_nodes_have_not_heard_its_peers_closes_on_an_order() -> Verdict {
    let (mut world, stays, [back, gone]) = grouped(impatient())?;
    [0, 1, gone].into_iter().for_each(|node| world.vanish(node));
    world.restart(back)?;
    is_held(&mut world, stays)?;
    assert!(matches!(
        world.reply_to(stays, Request::Close)?,
        Some(headwater_head::Reply::Failed(_))
    ));
    world.reply_to(stays, Request::CloseFrom { least_snapshot: world.saved() })?;
    world.await_payouts(0)?;
    world.finish()
}

/// The node that is returned first has run all along, and was cut off while the two others saved.
/// Those are down, as are the peers, and their volumes' snapshots are from before that.
fn with_a_node_that_missed_payments() -> Verdict<(World, usize, [Backup; 2])> {
    let (mut world, leader, [other, stale]) = grouped(impatient())?;
    let snapshots = [leader, other].map(|node| (node, world.nodes[node].disk.copy()));
    cut_off(&mut world, stale, &[0, 1, leader, other])?;
    wait_us(&mut world, leader)?;
    [0, 1, leader, other].into_iter().for_each(|node| world.crash(node, true));
    [leader, other].repeat(20).into_iter().for_each(|node| world.reset_links(stale, node));
    world.heal_all()?;
    Ok((world, stale, snapshots))
}

#[test]
fn a_restored_node_takes_nothing_from_one_mate() {
    assert_script_catches("inherit-from-one-mate", || {
        let (mut world, stale, snapshots) = with_a_node_that_missed_payments()?;
        for (node, snapshot) in snapshots {
            put_back(&mut world, node, snapshot)?;
        }
        is_held(&mut world, stale)
    });
}

#[test]
fn two_nodes_with_no_leader_start_no_close_if_one_was_restored() -> Verdict {
    let (mut world, stale, [(restored, snapshot), _]) = with_a_node_that_missed_payments()?;
    put_back(&mut world, restored, snapshot)?;
    is_held(&mut world, stale)
}

/// It leads, as the logs of the two others are empty.
fn with_a_leader_that_missed_payments() -> Verdict<(World, usize, [usize; 2])> {
    let (mut world, stale, snapshots) = with_a_node_that_missed_payments()?;
    let others = snapshots.map(|(node, _)| node);
    others.into_iter().try_for_each(|node| world.wipe(node))?;
    world.run_blocks(4)?;
    assert_eq!(world.leader_of(GROUP), Some(stale));
    Ok((world, stale, others))
}

#[test]
fn a_leader_needs_a_mate_that_has_heard_the_peers_too() {
    assert_script_catches("close-on-one-memory", || {
        let (mut world, stale, _) = with_a_leader_that_missed_payments()?;
        is_held(&mut world, stale)
    });
}

#[test]
fn forming_a_pair_does_not_give_it_one() {
    assert_script_catches("inherit-from-any-partner", || {
        let (mut world, stale, [_, gone]) = with_a_leader_that_missed_payments()?;
        world.vanish(gone);
        world.run_us(PAIRING_US)?;
        is_held(&mut world, stale)
    });
}

#[test]
fn nobody_hears_through_a_leader_that_was_paused_while_both_others_saved() {
    assert_script_catches("hear-through-an-old-leader", || {
        let (mut world, paused, others) = grouped(impatient())?;
        cut_off(&mut world, paused, &[0, 1, others[0], others[1]])?;
        world.inject(Fault::Pause { node: paused })?;
        wait_us(&mut world, others[0])?;
        [0, 1, others[0], others[1]].into_iter().for_each(|node| world.crash(node, true));
        others.into_iter().try_for_each(|node| world.wipe(node))?;
        // Their later term went with their disks.
        world.group_mut(paused).expect("it is in one").led_since_us.pop_last();
        // Each reset loses some of what they sent in their later term, and none of it must arrive.
        others.repeat(20).into_iter().for_each(|node| world.reset_links(paused, node));
        [0, 1].repeat(20).into_iter().for_each(|peer| world.reset_links(paused, peer));
        world.heal_all()?;
        is_held(&mut world, paused)
    });
}
