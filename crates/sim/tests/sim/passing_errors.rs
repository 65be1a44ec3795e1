//! An error of the disk that passes costs time, and no file.

use std::io::ErrorKind;

use headwater_format::Terms;
use headwater_head::Condition;
use headwater_sim::{Damage, Fault, Setup, Verdict, World};
use headwater_store::Disk;

use crate::script::{Script, funded};

fn with_checkpoint() -> Verdict<World> {
    let mut world = funded()?;
    while world.nodes[0].db().is_some_and(|db| db.rounds().start == 1) {
        world.trade(30)?;
    }
    world.trade(60)?;
    world.run_blocks(2)?;
    Ok(world)
}

fn files(world: &World, prefix: &str) -> Vec<String> {
    let names = world.nodes[0].disk.list().expect("it lists");
    names.into_iter().filter(|name| name.starts_with(prefix)).collect()
}

/// The store opens, and the error strikes while the state is loaded.
fn restart_failing(world: &mut World, prefix: &str, kind: ErrorKind) -> Verdict {
    world.restart(0)?;
    world.nodes[0].disk.fail_to_open(Some((prefix, kind)));
    Ok(())
}

#[test]
fn a_load_is_tried_again_for_as_long_as_nobody_else_has_the_data() -> Verdict {
    for (prefix, kind) in
        [("checkpoint-", ErrorKind::OutOfMemory), ("", ErrorKind::PermissionDenied)]
    {
        let mut world = with_checkpoint()?;
        let (before, checkpoints) = (world.status_of(0)?, files(&world, "checkpoint-"));
        [1, 2].into_iter().for_each(|peer| world.crash(peer, false));
        restart_failing(&mut world, prefix, kind)?;
        world.run_us(120_000_000)?;
        assert_eq!(files(&world, "checkpoint-"), checkpoints);
        assert!(world.status_of(0)?.obstacle.is_some_and(|it| it.contains("cannot read")));
        world.nodes[0].disk.fail_to_open(None);
        world.run_us(10_000_000)?;
        let after = world.status_of(0)?;
        assert_eq!((after.entries, after.saved), (before.entries, before.saved));
    }
    Ok(())
}

fn with_no_checkpoint(setup: Setup) -> Verdict<World> {
    let terms = Terms { checkpoint_transfers: 1_000_000, ..setup.terms };
    World::funded(Setup { terms, ..setup }, 1)
}

/// Its log has an older segment with certified rounds, which only a load reads.
fn with_two_segments(mut world: World) -> Verdict<World> {
    world.restart(0)?;
    world.run_blocks(1)?;
    world.pay(0, 2)?;
    world.run_blocks(1)?;
    Ok(world)
}

#[test]
fn a_file_that_never_reads_again_is_fetched_from_peers_and_nothing_is_dropped() -> Verdict {
    for (kind, opens) in
        [("checkpoint-", true), ("checkpoint-", false), ("log-", true), ("log-", false)]
    {
        let world =
            if kind == "log-" { with_no_checkpoint(Setup::default()) } else { with_checkpoint() };
        let mut world = with_two_segments(world?)?;
        let mut all = files(&world, kind);
        let unreadable = all.remove(if kind == "log-" { 0 } else { all.len() - 1 });
        world.restart(0)?;
        match opens {
            true => world.nodes[0].disk.fail_to_read(Some(&unreadable)),
            false => world.nodes[0].disk.forbid(&unreadable),
        }
        // That start had opened the checkpoint already, so it would never meet the error.
        if (kind, opens) == ("checkpoint-", false) {
            world.restart(0)?;
        }
        world.run_us(20_000_000)?;
        assert_eq!(world.status_of(0)?.condition, Condition::Saving, "{kind}");
        assert!(files(&world, kind).contains(&unreadable) && files(&world, "aside-").is_empty());
        world.trade(6)?;

        // The copy is durable, so the next start needs no peer.
        let before = world.status_of(0)?;
        (0..3).for_each(|node| world.crash(node, true));
        world.start(0)?;
        world.run_us(5_000_000)?;
        assert_eq!(world.status_of(0)?.entries, before.entries, "{kind}");
    }
    Ok(())
}

#[test]
fn members_that_each_cannot_read_another_segment_mend_each_other() -> Verdict {
    let mut world = with_no_checkpoint(Setup { members: 2, ..Setup::default() })?;
    let mut unreadable = Vec::new();
    for node in [0, 1, 2] {
        world.trade(2)?;
        world.run_blocks(1)?;
        let db = world.nodes[0].db().expect("it is up");
        assert_eq!((db.rounds().start, db.checkpoints()), (1, vec![]));
        [0, 1].into_iter().for_each(|node| world.crash(node, false));
        if node < 2 {
            let names = world.nodes[node].disk.list().expect("it lists");
            let index = names.into_iter().filter(|it| it.starts_with("log-"));
            let is_used = |name: &String| {
                let file = world.nodes[node].disk.open(name).expect("it opens");
                file.read_vec(0, 8).is_ok_and(|tag| tag != [0; 8])
            };
            unreadable.extend(index.into_iter().rfind(is_used));
        }
        [0, 1].into_iter().try_for_each(|node| world.start(node))?;
    }
    for (node, name) in unreadable.iter().enumerate() {
        world.nodes[node].disk.fail_to_read(Some(name));
    }
    world.run_us(30_000_000)?;
    world.trade(4)
}

#[test]
fn read_errors_at_every_node_cost_no_round() -> Verdict {
    for groups in [0, 1] {
        let mut world = with_no_checkpoint(Setup { groups, ..Setup::default() })?;
        world.trade(6)?;
        let (nodes, saved) = (0..world.nodes.len(), world.saved());
        // A start empties the caches.
        for _ in 0..2 {
            nodes.clone().try_for_each(|node| world.restart(node))?;
            world.run_blocks(10)?;
            world.trade(1)?;
        }
        let starts = |world: &World| -> Vec<_> {
            world.nodes.iter().map(|it| it.db().expect("it is up").rounds().start).collect()
        };
        let before = starts(&world);
        for node in nodes.clone() {
            world.inject_for(Fault::ReadErrors { node }, 60_000_000)?;
            let db = world.nodes[node].db().expect("it is up");
            assert!((1..=saved).filter(|round| db.round(*round).is_err()).count() > 0);
        }
        world.pay(0, 3)?;
        world.run_us(90_000_000)?;
        world.trade(3)?;
        assert_eq!(starts(&world), before);
        world.require_whole_history(0)?;
    }
    Ok(())
}

#[test]
fn a_member_signs_again_once_its_upkeep_or_its_checkpoint_can_be_written() -> Verdict {
    for (prefix, what) in [("trash-", "history"), ("partial-", "checkpoint")] {
        let mut world = funded()?;
        let disk = world.nodes[0].disk.clone();
        disk.fail_to_open(Some((prefix, ErrorKind::OutOfMemory)));
        disk.create("trash-0000000000000000").expect("it has room");
        while world.status_of(0)?.halted.is_none() {
            world.pay(1, 2)?;
        }
        assert!(world.status_of(0)?.halted.is_some_and(|why| why.contains(what)));
        disk.fail_to_open(None);
        world.run_us(20_000_000)?;
        assert_eq!(world.status_of(0)?.condition, Condition::Saving);
        let checkpoints = files(&world, "checkpoint-");
        while files(&world, "checkpoint-") == checkpoints {
            world.trade(30)?;
        }
    }
    Ok(())
}

#[test]
fn rounds_that_long_gave_errors_come_back_if_no_peer_has_them() -> Verdict {
    let mut world = funded()?;
    [1, 2].into_iter().for_each(|peer| world.back_up(peer));
    let mut world = with_two_segments(world)?;
    let saved = world.saved();
    let losses = [1, 2].map(|node| Fault::LoseData { node, damage: Damage::OldCopy });
    losses.into_iter().try_for_each(|loss| world.inject(loss))?;
    world.restart(0)?;
    world.nodes[0].disk.fail_to_read(files(&world, "log-").first().map(String::as_str));
    losses.into_iter().try_for_each(|loss| world.heal(loss))?;
    world.run_us(12_000_000)?;
    world.nodes[0].disk.fail_to_read(None);
    world.restart(0)?;
    world.run_us(20_000_000)?;
    assert!(world.status_of(0)?.certified >= Some(saved));
    assert_eq!(world.status_of(0)?.condition, Condition::Saving);
    Ok(())
}

#[test]
fn a_member_whose_log_has_failed_signs_again_once_the_disk_works() -> Verdict {
    let mut world = funded()?;
    world.run_blocks(2)?;
    world.inject_for(Fault::WriteErrors { node: 0 }, 30_000_000)?;
    world.reply_to(0, headwater_head::Request::Postpone { blocks: 1 })?;
    assert!(world.status_of(0)?.halted.is_some_and(|why| why.contains("its log")));
    world.run_us(60_000_000)?;
    assert_eq!(world.status_of(0)?.halted, None);
    world.trade(6)
}

/// The system still shows a round whose sync has failed, though a power cut would take it.
#[test]
fn a_round_that_a_start_has_read_is_not_signed_until_it_is_durable() -> Verdict {
    let mut world = funded()?;
    world.run_blocks(2)?;
    let signed = |world: &World| world.heads[0].highest_signed[0];
    let before = signed(&world);
    world.inject(Fault::WriteErrors { node: 0 })?;
    world.pay(1, 1)?;
    world.restart(0)?;
    assert_eq!(
        world.nodes[0].facts.chosen.as_ref().map(|it| it.parcels[0].seal.round),
        Some(before + 1)
    );
    world.run_blocks(5)?;
    assert_eq!(signed(&world), before);
    world.heal_all()?;
    world.run_blocks(10)?;
    world.trade(3)
}

#[test]
fn a_head_saves_again_after_every_log_has_failed_in_the_middle_of_a_round() -> Verdict {
    for groups in [0, 1] {
        let mut world = World::funded(Setup { groups, ..Setup::default() }, 1)?;
        world.trade(3)?;
        for node in 0..world.nodes.len() {
            world.inject_for(Fault::WriteErrors { node }, 20_000_000)?;
        }
        let payment = world.payment();
        world.send_transfer(1, &payment);
        world.run_us(10_000_000)?;
        assert_eq!(world.status_of(1)?.condition, Condition::Halted);
        world.run_us(30_000_000)?;
        world.trade(6)?;
        (0..world.nodes.len()).for_each(|node| world.crash(node, true));
        (0..world.nodes.len()).try_for_each(|node| world.start(node))?;
        world.run_blocks(10)?;
        world.exit(1)?;
    }
    Ok(())
}
