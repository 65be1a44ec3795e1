//! Damage costs the rounds that it has struck, and not the sound ones after them.

use headwater_format::Terms;
use headwater_head::Condition;
use headwater_sim::{Damage, Fault, Setup, Verdict, World};

use crate::groups::{cut_off, grouped, setup};
use crate::restarts::rot_every;
use crate::script::Script;

fn two_members() -> Verdict<World> {
    let setup = Setup { members: 2, ..Setup::default() };
    let terms = Terms { checkpoint_transfers: 1_000_000, ..setup.terms };
    World::funded(Setup { terms, ..setup }, 1)
}

/// Returns bytes that only its record has.
fn save_a_round(world: &mut World) -> Verdict<[u8; 64]> {
    world.trade(1)?;
    world.run_blocks(1)?;
    let round = world.nodes[0].db().expect("it is up").round(world.saved()).unwrap().unwrap();
    Ok(round.inputs.parcels[0].signature.0)
}

fn begin_a_segment(world: &mut World, node: usize) -> Verdict {
    world.restart(node)?;
    world.run_blocks(1)
}

/// Node 0 starts with a damaged round and the only copy of a later one.
fn after_damage(is_in_newest_segment: bool) -> Verdict<World> {
    let mut world = two_members()?;
    begin_a_segment(&mut world, 0)?;
    let struck = save_a_round(&mut world)?;
    save_a_round(&mut world)?;
    world.back_up(1);
    if !is_in_newest_segment {
        begin_a_segment(&mut world, 0)?;
    }
    save_a_round(&mut world)?;
    let loss = Fault::LoseData { node: 1, damage: Damage::OldCopy };
    world.inject(loss)?;
    world.crash(0, false);
    rot_every(&world.nodes[0].disk, &struck);
    world.start(0)?;
    world.heal(loss)?;
    world.run_us(30_000_000)?;
    Ok(world)
}

#[test]
fn saved_rounds_after_a_damaged_one_are_kept_while_that_is_fetched() -> Verdict {
    for is_in_newest_segment in [false, true] {
        let mut world = after_damage(is_in_newest_segment)?;
        assert_eq!(world.status_of(0)?.condition, Condition::Saving);
        world.trade(4)?;
        world.exit(1)?;
    }
    Ok(())
}

/// Both members start with one of three saved rounds damaged.
fn after_damage_at_both(is_in_newest_segment: bool, struck: [usize; 2]) -> Verdict<World> {
    let mut world = two_members()?;
    (0..2).try_for_each(|node| begin_a_segment(&mut world, node))?;
    let rounds = (0..3).map(|_| save_a_round(&mut world)).collect::<Verdict<Vec<_>>>()?;
    if !is_in_newest_segment {
        (0..2).try_for_each(|node| begin_a_segment(&mut world, node))?;
    }
    for (node, struck) in struck.into_iter().enumerate() {
        world.crash(node, false);
        rot_every(&world.nodes[node].disk, &rounds[struck]);
    }
    (0..2).try_for_each(|node| world.start(node))?;
    world.run_us(30_000_000)?;
    Ok(world)
}

#[test]
fn members_with_damage_in_different_rounds_mend_each_other() -> Verdict {
    for is_in_newest_segment in [false, true] {
        for struck in [[0, 1], [1, 0], [0, 2], [2, 0], [1, 2], [2, 1]] {
            let mut world = after_damage_at_both(is_in_newest_segment, struck)?;
            let case = (is_in_newest_segment, struck);
            assert_eq!(world.status_of(0)?.condition, Condition::Saving, "{case:?}");
            world.trade(4)?;
            world.exit(0)?;
        }
    }
    Ok(())
}

/// The node does not know the round as saved, so its load starts the log afresh.
#[test]
fn a_follower_that_drops_its_log_for_a_damaged_open_round_starts_again() -> Verdict {
    let (mut world, leader, [node, mate]) = grouped(setup())?;
    let db = world.nodes[node].db().expect("it is up").clone();
    let (open, payment) = (db.rounds().end, world.payment());
    world.send_transfer(leader, &payment);
    while db.rounds().end == open {
        world.run_us(20)?;
    }
    let struck = db.round(open).unwrap().unwrap().inputs.parcels[0].signature.0;
    cut_off(&mut world, node, &[leader, mate])?;
    world.crash(node, false);
    // A new segment, so that the damage is not at the log's end.
    let (disk, head) = (world.nodes[node].disk.clone(), world.heads[0].id);
    let (mut log, ..) =
        headwater_store::open(std::sync::Arc::new(disk), head, world.setup.store).unwrap();
    log.append(&[headwater_store::Record::Publish(0)]).unwrap();
    rot_every(&world.nodes[node].disk, &struck);
    world.start(node)?;
    world.run_blocks(2)?;
    assert!(world.paths.count("group: a running node found its log damaged") > 0);
    world.heal_and_finish()
}

mod known_issues {
    use headwater_format::Phase;
    use headwater_head::Request;

    use super::*;

    /// Once the head has settled, a load drops the log, so that history can be filled in.
    #[test]
    #[should_panic(expected = "known issue: ")]
    fn members_with_damage_in_different_rounds_mend_each_other_after_the_settlement() {
        let script = || {
            let mut world = two_members()?;
            (0..2).try_for_each(|node| begin_a_segment(&mut world, node))?;
            let rounds = (0..3).map(|_| save_a_round(&mut world)).collect::<Verdict<Vec<_>>>()?;
            world.ask(0, Request::Close);
            world.wait_for("the close", |it| matches!(it.phase(0), Some(Phase::Closed { .. })))?;
            for (node, struck) in rounds[..2].iter().enumerate() {
                world.crash(node, false);
                rot_every(&world.nodes[node].disk, struck);
            }
            world.run_blocks(600)?;
            for node in 0..2 {
                world.start(node)?;
                world.run_blocks(60)?;
            }
            Verdict::Ok(world.status_of(0)?.condition)
        };
        assert_eq!(script().unwrap(), Condition::Settled, "known issue: it stays `closing`");
    }
}
