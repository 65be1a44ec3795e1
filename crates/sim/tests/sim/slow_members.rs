//! One machine is slow, and none has failed. Times are virtual.

use headwater_head::NodeTrouble;
use headwater_sim::{Fault, Verdict, World};

use crate::groups::{GROUP, grouped, setup};
use crate::hearing::PAIRING_US;
use crate::mutants::assert_script_catches;
use crate::script::{Script, funded};

const SECOND_US: u64 = 1_000_000;
/// Bytes a second. A round's entries take tens of milliseconds on it.
const THIN_LINK: u64 = 50_000;
/// Likewise for a member's own transfers and its votes.
const THIN_WAY_OUT: u64 = 5_000;

/// Keeps a payment under way. The `starved` nodes run for a fifth of the time.
fn trade_for(world: &mut World, for_us: u64, starved: &[usize]) -> Verdict {
    let mut ticket = None;
    for tick in 0..for_us / 5_000 {
        if ticket.is_none_or(|it| world.outcome(it).is_some()) {
            let payment = world.payment();
            // Only a member's own transfers fill its link to the others.
            let is_thin = world.nodes.iter().any(|it| it.bandwidth_to_peers.is_some());
            ticket = Some(world.send_transfer(if is_thin { GROUP } else { 0 }, &payment));
        }
        for &node in starved.iter().filter(|_| tick % 20 == 0) {
            world.inject_for(Fault::Pause { node }, 80_000)?;
        }
        world.run_us(5_000)?;
    }
    Ok(())
}

fn terms(world: &World) -> usize {
    world.group_of(GROUP).expect("it is one").led_since_us.len()
}

fn hands_over_once(
    trouble: NodeTrouble,
    slow_down: fn(&mut World, usize) -> Vec<usize>,
) -> Verdict {
    let (mut world, leader, _) = grouped(setup())?;
    let (before, starved) = (terms(&world), slow_down(&mut world, leader));
    trade_for(&mut world, 3 * SECOND_US, &starved)?;
    assert_ne!(world.leader_of(GROUP), Some(leader));
    trade_for(&mut world, 3 * SECOND_US, &starved)?;
    assert_eq!(terms(&world), before + 1);
    let nodes = world.status_of(leader)?.group.expect("it is one").nodes;
    assert_eq!(nodes.iter().filter_map(|it| it.trouble).collect::<Vec<_>>(), [trouble]);
    Ok(())
}

#[test]
fn a_leader_with_a_thin_link_hands_over_within_three_seconds() -> Verdict {
    hands_over_once(NodeTrouble::Slow, |world, leader| {
        world.nodes[leader].bandwidth = Some(THIN_LINK);
        Vec::new()
    })
}

#[test]
fn so_does_one_whose_link_is_thin_only_toward_other_firms() {
    assert_script_catches("lag-only-toward-mates", || {
        hands_over_once(NodeTrouble::Slow, |world, leader| {
            world.nodes[leader].bandwidth_to_peers = Some(THIN_WAY_OUT);
            Vec::new()
        })
    });
}

#[test]
fn so_does_one_whose_link_is_thin_only_from_other_firms() {
    assert_script_catches("lag-only-outward", || {
        hands_over_once(NodeTrouble::Slow, |world, leader| {
            world.nodes[leader].bandwidth_from_peers = Some(THIN_WAY_OUT);
            Vec::new()
        })
    });
}

#[test]
fn so_does_one_whose_link_is_thin_toward_one_firm() {
    assert_script_catches("lag-only-with-every-peer", || {
        hands_over_once(NodeTrouble::Slow, |world, leader| thin_toward_one_firm(world, &[leader]))
    });
}

fn thin_toward_one_firm(world: &mut World, nodes: &[usize]) -> Vec<usize> {
    for &node in nodes {
        world.nodes[node].bandwidth_to_peers = Some(THIN_WAY_OUT);
        world.nodes[node].thin_only_to = Some(0);
    }
    Vec::new()
}

#[test]
fn so_does_the_leader_of_a_pair() -> Verdict {
    for is_starved in [false, true] {
        let (mut world, leader, [partner, gone]) = grouped(setup())?;
        world.vanish(gone);
        world.run_us(PAIRING_US)?;
        // It sends each entry once, and not twice.
        world.nodes[leader].bandwidth = Some(THIN_LINK / 2).filter(|_| !is_starved);
        trade_for(&mut world, 3 * SECOND_US, &[leader][..is_starved.into()])?;
        assert_eq!(world.leader_of(GROUP), Some(partner));
    }
    Ok(())
}

#[test]
fn so_does_one_with_little_processor_time() -> Verdict {
    hands_over_once(NodeTrouble::Slow, |_, leader| vec![leader])
}

#[test]
fn so_does_one_whose_syncs_take_20_ms() -> Verdict {
    hands_over_once(NodeTrouble::SlowDisk, |world, leader| {
        world.nodes[leader].sync_us = Some(20_000);
        Vec::new()
    })
}

fn keeps_its_leader(slow_down: fn(&mut World, &[usize]) -> Vec<usize>) -> Verdict {
    let (mut world, ..) = grouped(setup())?;
    let (before, nodes) = (terms(&world), world.machines(GROUP));
    let starved = slow_down(&mut world, &nodes);
    trade_for(&mut world, 15 * SECOND_US, &starved)?;
    assert_eq!(terms(&world), before);
    Ok(())
}

#[test]
fn no_hand_over_follows_from_a_load_that_would_fill_any_nodes_link() {
    assert_script_catches("audition-without-the-load", || {
        keeps_its_leader(|world, nodes| {
            nodes.iter().for_each(|&it| world.nodes[it].bandwidth = Some(THIN_LINK));
            Vec::new()
        })
    });
}

#[test]
fn nor_from_a_thin_way_out_that_all_have_or_that_the_peers_have() {
    assert_script_catches("audition-without-the-load", || {
        keeps_its_leader(|world, _| {
            (0..2).for_each(|it| world.nodes[it].bandwidth_to_peers = Some(THIN_WAY_OUT));
            Vec::new()
        })?;
        keeps_its_leader(|world, nodes| {
            nodes.iter().for_each(|&it| world.nodes[it].bandwidth_to_peers = Some(THIN_WAY_OUT));
            Vec::new()
        })
    });
}

#[test]
fn nor_from_a_thin_way_in_that_all_have() {
    assert_script_catches("audition-without-the-load", || {
        keeps_its_leader(|world, nodes| {
            nodes.iter().for_each(|&it| world.nodes[it].bandwidth_from_peers = Some(THIN_WAY_OUT));
            Vec::new()
        })
    });
}

#[test]
fn nor_from_a_thin_way_to_one_firm_that_all_have() {
    assert_script_catches("audition-without-the-load", || keeps_its_leader(thin_toward_one_firm));
}

#[test]
fn nor_from_peers_that_are_slow_to_read() -> Verdict {
    keeps_its_leader(|world, nodes| {
        nodes.iter().for_each(|&it| world.nodes[it].bandwidth_to_peers = Some(100_000_000));
        vec![0, 1]
    })
}

#[test]
fn nor_from_a_distance_that_all_share() {
    assert_script_catches("any-audition-wins", || {
        keeps_its_leader(|world, _| {
            world.setup.delay_us = 15_000;
            Vec::new()
        })
    });
}

#[test]
fn nor_from_processors_or_disks_that_are_all_slow() -> Verdict {
    keeps_its_leader(|_, nodes| nodes.to_vec())?;
    keeps_its_leader(|world, nodes| {
        nodes.iter().for_each(|&it| world.nodes[it].sync_us = Some(20_000));
        Vec::new()
    })
}

#[test]
fn every_member_names_a_slow_one_until_it_has_recovered() -> Verdict {
    let mut world = funded()?;
    world.nodes[1].sync_us = Some(30_000);
    trade_for(&mut world, 3 * SECOND_US, &[])?;
    for node in 0..3 {
        let last = world.status_of(node)?.lateness[0];
        assert_eq!(last.member, 1);
        assert!(last.last_percent > 80 && (15_000..90_000).contains(&last.by_us), "{last:?}");
    }
    world.nodes[1].sync_us = None;
    world.run_us(11 * SECOND_US)?;
    trade_for(&mut world, SECOND_US / 2, &[])?;
    assert!(world.status_of(0)?.lateness[0].cost_us() < 2_000);
    Ok(())
}
