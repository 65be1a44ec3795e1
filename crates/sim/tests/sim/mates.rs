//! What the nodes of a group do for each other, and say of each other.

use headwater_format::Answer;
use headwater_head::{NodeRole, NodeTrouble, Reply, Request};
use headwater_sim::{Damage, Fault, Setup, Verdict, World, name_of};
use headwater_store::Disk;

use crate::groups::{GROUP, cut_off, grouped, roles, setup, wait_us};
use crate::mutants::assert_script_catches;
use crate::script::Script;

#[test]
fn elections_in_a_stall_add_no_copy_of_a_pending_transfer() {
    assert_script_catches("resend-as-new", || {
        let (mut world, _, [entrance, _]) = grouped(setup())?;
        world.inject(Fault::Pause { node: 0 })?;
        let payment = world.payment();
        let ticket = world.send_transfer(entrance, &payment);
        for _ in 0..6 {
            world.run_blocks(2)?;
            let (leader, _) = roles(&world);
            assert_eq!(world.status_of(leader)?.open_transfers, 1);
            world.ask(leader, Request::HandOver);
            world.wait_for("a new leader", |it| {
                it.leader_of(GROUP).is_some_and(|it| it != leader)
            })?;
        }
        world.run_blocks(1)?;
        let resend = world.send_transfer(roles(&world).0, &payment);
        world.heal_all()?;
        let answer = world.await_outcome(ticket)?;
        assert!(matches!(answer, Answer::Saved { .. }), "{answer:?}");
        assert_eq!(world.await_outcome(resend)?, answer);
        world.heal_and_finish()
    });
}

/// Two disks are empty, and the one at `place` keeps only its checkpoints.
fn lose_all_but_checkpoints(place: usize, rounds: usize, is_named_on_ledger: bool) -> Verdict {
    let (mut world, ..) = grouped(setup())?;
    world.trade(rounds)?;
    if is_named_on_ledger {
        let withdrawal = world.withdrawal(&[5]);
        world.answer_to(0, &withdrawal)?;
    }
    world.run_blocks(4)?;
    let (mut damages, mut others) = ([Damage::Wipe; 3], world.machines(GROUP));
    damages[place] = Damage::Rot;
    world.rebuild_group(GROUP, &damages)?;
    let last = others.remove(place);
    world.crash(last, true);
    let disk = world.nodes[last].disk.clone();
    let logs = disk.list().unwrap().into_iter().filter(|name| name.starts_with("log-"));
    logs.for_each(|name| disk.remove(&name).unwrap());
    disk.sync_directory().unwrap();
    // The first election is then between all three.
    cut_off(&mut world, last, &others)?;
    world.start(last)?;
    world.run_us(100_000)?;
    world.heal_all()?;
    world.wait_for("a leader", |world| world.leader_of(GROUP).is_some())?;
    world.heal_and_finish()
}

#[test]
fn a_group_that_has_only_a_checkpoint_left_gets_a_leader() {
    let script = || {
        let cases = (40..130).step_by(10).flat_map(|rounds| [(rounds, true), (rounds, false)]);
        cases.into_iter().try_for_each(|(rounds, is_named)| {
            lose_all_but_checkpoints(rounds / 10 % 3, rounds, is_named)
        })
    };
    assert_script_catches("offer-only-named-checkpoints", script);
}

#[test]
fn a_group_whose_follower_cannot_keep_up_has_no_slack() {
    assert_script_catches("report-unsynced-rounds", || {
        let (mut world, leader, [slow, other]) = grouped(setup())?;
        world.nodes[slow].sync_us = Some(20_000_000);
        for _ in 0..4 {
            world.trade(3)?;
            world.run_us(1_000_000)?;
        }
        for node in [leader, slow, other] {
            let group = world.status_of(node)?.group.expect("it is in a group");
            let troubled: Vec<_> = group.nodes.iter().filter(|it| it.trouble.is_some()).collect();
            assert!(!group.has_slack && troubled.len() == 1, "{group:?}");
            assert!(
                troubled[0].trouble == Some(NodeTrouble::SlowDisk)
                    && troubled[0].lag_rounds > Some(0)
            );
        }
        world.nodes[slow].sync_us = None;
        world.require_level_groups(0)
    });
}

#[test]
fn a_dead_watchtower_holds_up_no_vote_and_shows_at_every_node() {
    assert_script_catches("hide-a-dead-tower", || {
        let (mut world, leader, _) = grouped(Setup { towers: 3, ..setup() })?;
        for is_down in [true, false] {
            let fault = Fault::TowerDown { node: leader };
            if is_down { world.inject(fault) } else { world.heal(fault) }?;
            world.run_us(5_000_000)?;
            for node in world.machines(GROUP) {
                wait_us(&mut world, node)?;
            }
            for node in world.machines(GROUP) {
                assert_eq!(world.status_of(node)?.group.map(|it| it.is_tower_out), Some(is_down));
            }
        }
        Ok(())
    });
}

/// One node has been down for long enough. Returns it, and the two others.
fn paired(is_leader_down: bool) -> Verdict<(World, Fault, [usize; 3])> {
    let (mut world, leader, [one, other]) = grouped(setup())?;
    let nodes = if is_leader_down { [leader, one, other] } else { [one, leader, other] };
    nodes.into_iter().for_each(|node| world.back_up(node));
    let down = Fault::Crash { node: nodes[0], loses_power: true };
    world.inject(down)?;
    world.run_us(5_000_000)?;
    Ok((world, down, nodes))
}

#[test]
fn both_nodes_of_a_pair_show_it_until_the_third_is_back() -> Verdict {
    let (mut world, down, [third, one, other]) = paired(false)?;
    let pair_at = |world: &mut World, node| Ok(world.status_of(node)?.group.map(|it| it.pair));
    for node in [one, other] {
        let both = [one.min(other), one.max(other)].map(name_of);
        assert_eq!(pair_at(&mut world, node)?, Some(both.into()));
    }
    world.heal(down)?;
    world.require_level_groups(0)?;
    for node in [third, one, other] {
        assert_eq!(pair_at(&mut world, node)?, Some(Vec::new()));
    }
    Ok(())
}

#[test]
fn with_one_machine_dead_either_other_restarts_on_any_disk() -> Verdict {
    for is_leader_down in [false, true] {
        let (mut world, _, [_, one, other]) = paired(is_leader_down)?;
        for node in [one, other] {
            let losses =
                [Damage::OldCopy, Damage::Wipe].map(|damage| Fault::LoseData { node, damage });
            for fault in [Fault::Crash { node, loses_power: true }].into_iter().chain(losses) {
                world.inject(fault)?;
                world.heal(fault)?;
                wait_us(&mut world, 0)?;
                world.run_blocks(10)?;
            }
        }
        [one, other].into_iter().try_for_each(|node| world.restart(node))?;
        wait_us(&mut world, 0)?;
        world.heal_and_finish()?;
    }
    Ok(())
}

#[test]
fn a_node_that_is_back_counts_again_and_a_starting_node_then_waits_for_it() -> Verdict {
    let (mut world, down, [third, one, other]) = paired(false)?;
    world.back_up(other);
    world.heal(down)?;
    world.require_level_groups(0)?;
    world.inject(Fault::Crash { node: one, loses_power: false })?;
    wait_us(&mut world, 0)?;
    world.heal_all()?;
    world.require_level_groups(0)?;

    // Its old disk shows the pair, but the other's shows that this has ended.
    world.inject(Fault::Pause { node: third })?;
    let loss = Fault::LoseData { node: other, damage: Damage::OldCopy };
    world.inject(loss)?;
    world.heal(loss)?;
    world.run_us(5_000_000)?;
    assert_eq!(world.status_of(other)?.group.map(|it| it.role), Some(NodeRole::Starting));
    world.heal_and_finish()
}

#[test]
fn retiring_one_of_a_pair_lets_the_other_go_on_with_the_third() -> Verdict {
    let (mut world, down, [third, one, other]) = paired(false)?;
    world.vanish(one);
    world.heal(down)?;
    world.run_us(5_000_000)?;
    let obstacle = world.status_of(other)?.obstacle;
    assert!(obstacle.as_ref().is_some_and(|it| it.contains("retire")), "{obstacle:?}");
    let reply = world.reply_to(other, Request::Retire { node: name_of(one) })?;
    assert_eq!(reply, Some(Reply::Accepted));
    world.run_blocks(2)?;
    wait_us(&mut world, third)?;
    world.exit(third)
}
