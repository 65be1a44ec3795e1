//! A group has slack only if any one node could go, and goes on when one does.

use headwater_head::{NodeRole, NodeTrouble};
use headwater_sim::{Fault, Verdict, World};

use crate::groups::{GROUP, cut_off, grouped, setup, wait_us};
use crate::mutants::assert_script_catches;
use crate::script::Script;

/// As `node` sees them, if it denies slack.
fn troubles_at(world: &mut World, node: usize) -> Verdict<Option<Vec<NodeTrouble>>> {
    let group = world.status_of(node)?.group.filter(|it| !it.has_slack);
    Ok(group.map(|it| it.nodes.iter().filter_map(|node| node.trouble).collect()))
}

#[test]
fn there_is_no_slack_while_the_followers_cannot_reach_each_other() {
    assert_script_catches("slack-with-a-link-missing", || {
        let (mut world, leader, [one, other]) = grouped(setup())?;
        cut_off(&mut world, one, &[other])?;
        world.run_blocks(10)?;
        assert_eq!(troubles_at(&mut world, leader)?, Some(vec![NodeTrouble::NoLink; 2]));
        world.heal_and_finish()
    });
}

#[test]
fn with_one_disk_hung_either_other_node_can_restart() {
    assert_script_catches("count-on-a-hung-disk", || {
        let (mut world, leader, [hung, other]) = grouped(setup())?;
        world.nodes[hung].sync_us = Some(40_000_000);
        wait_us(&mut world, leader)?;
        world.run_blocks(14)?;
        for node in [other, leader] {
            let crash = Fault::Crash { node, loses_power: false };
            world.inject(crash)?;
            world.heal(crash)?;
            assert!(wait_us(&mut world, 0)? < 2_000_000);
        }
        let role = world.status_of(hung)?.group.map(|it| it.role);
        assert_eq!(role, Some(NodeRole::Joining), "it keeps its links");
        world.nodes[hung].sync_us = None;
        world.require_level_groups(0)?;
        assert_eq!(world.status_of(GROUP)?.group.map(|it| it.pair), Some(Vec::new()));
        world.heal_and_finish()
    });
}

#[test]
fn three_slow_disks_form_no_pair() -> Verdict {
    let (mut world, leader, _) = grouped(setup())?;
    for (node, sync_us) in world.machines(GROUP).into_iter().zip([5_600_000, 6_000_000, 6_400_000])
    {
        world.nodes[node].sync_us = Some(sync_us);
    }
    for _ in 0..60 {
        world.pay(leader, 10)?;
    }
    assert_eq!(world.paths.count("group: two nodes went on as a pair"), 0);
    Ok(())
}

#[test]
fn there_is_no_slack_while_only_the_leader_reaches_a_peer() {
    assert_script_catches("slack-with-no-heir", || {
        let (mut world, leader, [one, other]) = grouped(setup())?;
        cut_off(&mut world, one, &[0])?;
        world.run_blocks(40)?;
        assert_eq!(troubles_at(&mut world, leader)?, None);
        cut_off(&mut world, other, &[1])?;
        world.run_blocks(40)?;
        assert_eq!(troubles_at(&mut world, one)?, Some(vec![NodeTrouble::NoPeer; 2]));
        world.heal_and_finish()
    });
}

#[test]
fn a_frozen_leader_is_not_shown_beside_its_successor() {
    assert_script_catches("show-two-leaders", || {
        let (mut world, leader, [entrance, _]) = grouped(setup())?;
        world.inject(Fault::Pause { node: leader })?;
        wait_us(&mut world, entrance)?;
        let group = world.status_of(entrance)?.group.expect("it is in a group");
        assert_eq!(group.nodes.iter().filter(|it| it.role == NodeRole::Leader).count(), 1);
        assert!(!group.has_slack);
        Ok(())
    });
}
