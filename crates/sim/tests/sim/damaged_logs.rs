//! Damage costs the rounds that it has struck, and not the sound ones after them.

use std::sync::Arc;

use headwater_format::{Phase, Round, Terms, Transfer};
use headwater_head::{Condition, Request};
use headwater_sim::{Damage, Fault, Setup, Verdict, World};
use headwater_store::{Database, Disk, FakeDisk, Log, Record, Summary};

use crate::groups::{cut_off, grouped, setup};
use crate::pending::send_until_pending;
use crate::restarts::rot_every;
use crate::script::Script;

/// Which of three rounds is struck at each of two members.
const PLACINGS: [[usize; 2]; 6] = [[0, 1], [1, 0], [0, 2], [2, 0], [1, 2], [2, 1]];

fn two_members() -> Verdict<World> {
    let setup = Setup { members: 2, ..Setup::default() };
    let terms = Terms { checkpoint_transfers: 1_000_000, ..setup.terms };
    World::funded(Setup { terms, ..setup }, 1)
}

/// Bytes that only the record of that round has.
fn mark_of(db: &Database, number: u64) -> [u8; 64] {
    db.round(number).unwrap().unwrap().inputs.parcels[0].signature.signature.0
}

fn save_a_round(world: &mut World) -> Verdict<[u8; 64]> {
    world.trade(1)?;
    world.run_blocks(1)?;
    Ok(mark_of(world.nodes[0].db().expect("it is up"), world.saved()))
}

fn store_of(world: &World, node: usize) -> (Log, Database, Summary) {
    let disk = Arc::new(world.nodes[node].disk.clone());
    headwater_store::open(disk, world.heads[0].id, world.setup.store).unwrap()
}

/// Begins a new segment first, so that the damage is not at the log's end.
fn rot_inside(world: &World, node: usize, struck: &[u8; 64]) {
    store_of(world, node).0.append(&[Record::Publish(0)]).unwrap();
    rot_every(&world.nodes[node].disk, struck);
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
        for struck in PLACINGS {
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
    let struck = mark_of(&db, open);
    cut_off(&mut world, node, &[leader, mate])?;
    world.crash(node, false);
    rot_inside(&world, node, &struck);
    world.start(node)?;
    world.run_blocks(2)?;
    assert!(world.paths.count("group: a running node found its log damaged") > 0);
    world.heal_and_finish()
}

#[test]
fn members_with_damage_in_different_rounds_mend_each_other_after_the_settlement() -> Verdict {
    for struck in PLACINGS {
        let mut world = two_members()?;
        (0..2).try_for_each(|node| begin_a_segment(&mut world, node))?;
        let rounds = (0..3).map(|_| save_a_round(&mut world)).collect::<Verdict<Vec<_>>>()?;
        world.ask(0, Request::Close);
        world.wait_for("the close", |it| matches!(it.phase(0), Some(Phase::Closed { .. })))?;
        for (node, struck) in struck.into_iter().enumerate() {
            world.crash(node, false);
            rot_every(&world.nodes[node].disk, &rounds[struck]);
        }
        world.run_blocks(600)?;
        for node in 0..2 {
            world.start(node)?;
            world.run_blocks(60)?;
        }
        for node in 0..2 {
            assert_eq!(world.status_of(node)?.condition, Condition::Settled, "{struck:?}");
        }
        world.await_payouts(0)?;
        world.finish()?;
    }
    Ok(())
}

#[test]
fn a_long_stretch_of_damage_is_mended_with_no_waits_between_loads() -> Verdict {
    let mut world = two_members()?;
    world.setup.store.segment_bytes = 1 << 20;
    begin_a_segment(&mut world, 0)?;
    let rounds = (0..40).map(|_| save_a_round(&mut world)).collect::<Verdict<Vec<_>>>()?;
    begin_a_segment(&mut world, 0)?;
    world.crash(0, false);
    rounds.iter().for_each(|round| rot_every(&world.nodes[0].disk, round));
    world.start(0)?;
    world.run_us(1_000_000)?;
    assert_eq!(world.status_of(0)?.condition, Condition::Saving);
    world.trade(4)?;
    world.exit(0)
}

/// Starts both members, and requires the head to go on, and to pay everybody at its end.
fn goes_on(world: &mut World) -> Verdict {
    (0..2).try_for_each(|node| world.start(node))?;
    world.run_us(30_000_000)?;
    assert_eq!(world.status_of(0)?.condition, Condition::Saving);
    world.trade(4)?;
    world.exit(0)
}

/// Both members crash with a `pending` payment in a round that both have logged, once `certified`
/// of them have logged its certificate. Returns the marks of a saved round, and of that one.
fn with_an_unsaved_round(certified: usize) -> Verdict<(World, Transfer, [[u8; 64]; 2])> {
    let mut world = two_members()?;
    let saved = save_a_round(&mut world)?;
    let dbs = [0, 1].map(|node| world.nodes[node].db().expect("it is up").clone());
    let (open, payment) = (dbs[0].rounds().end, world.payment());
    world.inject(Fault::Pause { node: 1 })?;
    send_until_pending(&mut world, 0, &payment)?;
    world.heal(Fault::Pause { node: 1 })?;
    while world.heads[0].highest_signed[..2].iter().any(|signed| *signed < open)
        || dbs.iter().filter(|db| db.certified() >= Some(open)).count() < certified
    {
        world.run_us(1)?;
    }
    (0..2).for_each(|node| world.crash(node, false));
    let chosen = world.nodes[0].facts.chosen.as_ref().map(|it| it.parcels[0].signature.signature.0);
    let unsaved = chosen.unwrap_or_else(|| mark_of(&store_of(&world, 0).1, open));
    Ok((world, payment, [saved, unsaved]))
}

#[test]
fn damage_in_an_unsaved_round_costs_no_saved_round_and_no_pending_transfer() -> Verdict {
    let in_different_rounds = (0..3).flat_map(|it| [(it, [0, 1]), (it, [1, 0])]);
    for (certified, struck) in [(0, [1, 1])].into_iter().chain(in_different_rounds) {
        println!("{certified} have its certificate, and rounds {struck:?} are struck");
        let (mut world, payment, rounds) = with_an_unsaved_round(certified)?;
        (0..2).for_each(|node| rot_inside(&world, node, &rounds[struck[node]]));
        (0..2).filter(|node| struck[*node] == 1).for_each(|node| world.excuse_open_rounds(node));
        goes_on(&mut world)?;
        assert!(world.heads[0].model.saved_in.contains_key(&payment.id()));
    }
    Ok(())
}

/// Gives `node` a log with the same rounds, as `change` leaves them, and their certificates up to
/// round `certified`.
fn write_anew(world: &mut World, node: usize, certified: u64, change: impl Fn(&mut Round)) {
    world.crash(node, false);
    let (_, db, facts) = store_of(world, node);
    let mut records = vec![Record::Certified(facts.first.clone().expect("the head is open"))];
    for number in db.rounds() {
        let mut round = db.round(number).unwrap().unwrap();
        change(Arc::make_mut(&mut round));
        records.push(Record::Round(round));
        let certificate = db.certificate(number).unwrap().filter(|_| number <= certified);
        records.extend(certificate.map(Record::Certified));
    }
    records.extend((facts.saved() <= certified).then_some(Record::Holds(facts.holds)));
    let disk: &FakeDisk = &world.nodes[node].disk;
    for name in disk.list().unwrap() {
        if ["log-", "index-", "rested-at"].iter().any(|kind| name.starts_with(kind)) {
            disk.remove(&name).unwrap();
        }
    }
    store_of(world, node).0.append(&records).unwrap();
}

/// As when a bit flips in memory, before the record gets its checksum.
#[test]
fn members_whose_logs_do_not_replay_at_different_rounds_mend_each_other() -> Verdict {
    for struck in PLACINGS {
        let mut world = two_members()?;
        (0..3).try_for_each(|_| save_a_round(&mut world).map(drop))?;
        let last = world.saved();
        for (node, back) in struck.into_iter().enumerate() {
            write_anew(&mut world, node, last, |round| {
                round.inputs.parcels[0].seal.clock_ms ^=
                    u64::from(round.header.number == last - back as u64);
            });
        }
        goes_on(&mut world)?;
    }
    Ok(())
}

/// Node 0 has the only copy of the last round, behind a damaged one, and the certificate of neither.
#[test]
fn a_round_behind_damage_is_kept_though_only_a_peer_has_its_certificate() -> Verdict {
    let mut world = two_members()?;
    let before = world.saved();
    let rounds = [save_a_round(&mut world)?, save_a_round(&mut world)?];
    world.excuse_open_rounds(0);
    write_anew(&mut world, 0, before, |_| {});
    world.crash(1, false);
    (0..2).for_each(|node| rot_inside(&world, node, &rounds[node]));
    goes_on(&mut world)
}

#[test]
fn a_group_with_an_open_round_damaged_at_every_node_keeps_its_pending_transfer() -> Verdict {
    let (mut world, leader, [one, other]) = grouped(setup())?;
    let nodes = [leader, one, other];
    let dbs = nodes.map(|node| world.nodes[node].db().expect("it is up").clone());
    let (open, payment) = (dbs[0].rounds().end, world.payment());
    world.inject(Fault::Pause { node: 0 })?;
    send_until_pending(&mut world, leader, &payment)?;
    world.heal(Fault::Pause { node: 0 })?;
    while dbs.iter().any(|db| db.rounds().end == open) {
        world.run_us(1)?;
    }
    let struck = mark_of(&dbs[0], open);
    for node in nodes {
        world.crash(node, false);
        rot_inside(&world, node, &struck);
    }
    nodes.into_iter().try_for_each(|node| world.start(node))?;
    world.wait_for("the payment", |it| it.heads[0].model.saved_in.contains_key(&payment.id()))?;
    world.trade(4)?;
    world.exit(0)
}

#[test]
fn a_group_with_a_saved_round_damaged_at_every_node_gets_it_from_a_peer() -> Verdict {
    let terms = Terms { checkpoint_transfers: 1_000_000, ..setup().terms };
    let (mut world, leader, [one, other]) = grouped(Setup { terms, ..setup() })?;
    let struck = save_a_round(&mut world)?;
    save_a_round(&mut world)?;
    for node in [leader, one, other] {
        world.crash(node, false);
        rot_inside(&world, node, &struck);
    }
    [leader, one, other].into_iter().try_for_each(|node| world.start(node))?;
    world.run_us(30_000_000)?;
    world.trade(4)?;
    world.exit(0)
}

/// Each fetch is followed by a whole load of the state.
#[test]
fn a_stretch_of_damaged_rounds_is_fetched_at_once() -> Verdict {
    // The second has sound rounds between the damaged ones, which are in several segments.
    for (rounds, every) in [(16, 1), (48, 3)] {
        let mut world = two_members()?;
        let mut struck = Vec::new();
        for at in 0..rounds {
            if at % 16 == 0 {
                begin_a_segment(&mut world, 0)?;
            }
            struck.push(save_a_round(&mut world)?);
        }
        for _ in 0..3 {
            begin_a_segment(&mut world, 0)?;
            save_a_round(&mut world)?;
        }
        world.crash(0, false);
        struck.iter().step_by(every).for_each(|mark| rot_every(&world.nodes[0].disk, mark));
        world.start(0)?;
        world.run_us(30_000_000)?;
        assert_eq!(world.status_of(0)?.condition, Condition::Saving);
        let fetches = world.paths.count("damage found while running, and repaired");
        let failed_loads = world.paths.count("a load failed");
        assert!(
            fetches <= 2 && failed_loads <= 2,
            "{fetches} fetches, {failed_loads} failed loads"
        );
    }
    Ok(())
}
