//! A group with megabytes `pending`, whose nodes have narrow links. Times are virtual.

use headwater_format::{Answer, Body, EntryId, Output, encode};
use headwater_head::{Reply, Request, Ticket};
use headwater_sim::{Damage, Fault, Setup, Verdict, World};
use headwater_store::StoreConfig;

use crate::groups::{GROUP, grouped, roles, setup};
use crate::mutants::assert_script_catches;
use crate::script::Script;

const MIB: usize = 1 << 20;
const STALL: Fault = Fault::Pause { node: 0 };

/// With the ticket of the last transfer. It was given to the leader.
fn with_backlog(bandwidth: u64) -> Verdict<(World, Ticket)> {
    let (mut world, leader, _) = grouped(Setup { store: StoreConfig::default(), ..setup() })?;
    world.inject(STALL)?;
    let crumb = Output { reference: vec![0; 36], ..Output::new(1, world.address(1)) };
    let (mut last, mut bytes, mut ticket) = (world.spend(vec![crumb; 100]), 0, 0);
    while bytes < 4 * MIB {
        bytes += encode(&last).len();
        ticket = world.send_transfer(leader, &last);
        world.run_us(5_000)?;
        let (id, outputs) = (last.id(), last.body.outputs);
        let made = (0..).zip(&outputs).map(|(at, it)| (EntryId::of_output(id, at), it.entry()));
        let coins: Vec<_> = made.collect();
        let body = Body::new(coins.iter().map(|(id, _)| *id).collect(), outputs);
        last = world.wallets(0).sign(body, &coins);
    }
    world.wait_for("pending", |world| world.heads[0].history.submissions[&ticket].was_pending)?;
    world.group_mut(GROUP).expect("it is one").bandwidth = Some(bandwidth);
    world.machines(GROUP).into_iter().for_each(|it| world.nodes[it].longest_to_mate = 0);
    Ok((world, ticket))
}

fn longest_message(world: &World) -> usize {
    world.machines(GROUP).into_iter().map(|it| world.nodes[it].longest_to_mate).max().unwrap()
}

#[test]
fn a_new_leader_sends_nothing_that_its_followers_have() {
    assert_script_catches("image-with-all-that-is-pending", || {
        let (mut world, _) = with_backlog(MIB as u64)?;
        let old = roles(&world).0;
        world.restart(old)?;
        assert!(world.run_until(2, |world| world.leader_of(GROUP).is_some())?);
        world.run_blocks(2)?;
        assert!(longest_message(&world) < MIB / 8, "{}", longest_message(&world));
        world.heal_and_finish()
    });
}

/// The head then depends on a follower with an empty disk.
fn refills_a_follower(bandwidth: u64) -> Verdict {
    let (mut world, ticket) = with_backlog(bandwidth)?;
    let (leader, [wiped, other]) = roles(&world);
    let term = world.status_of(leader)?.group.map(|it| it.term);
    let loss = Fault::LoseData { node: wiped, damage: Damage::Wipe };
    world.inject(loss)?;
    world.heal(loss)?;
    world.run_blocks(1)?;
    world.inject(Fault::Crash { node: other, loses_power: false })?;
    let reply = |world: &World, ticket| world.heads[0].history.questions[&ticket].reply.clone();
    let order = world.ask(leader, Request::End).expect("it is up");
    world.wait_for("an entry on two disks", |world| reply(world, order).is_some())?;
    assert_eq!(reply(&world, order), Some(Reply::Accepted));
    assert_eq!(world.status_of(leader)?.group.map(|it| it.term), term);
    assert!(longest_message(&world) < 2 * MIB, "{}", longest_message(&world));
    world.group_mut(GROUP).expect("it is one").bandwidth = None;
    world.heal_all()?;
    assert!(matches!(world.await_outcome(ticket)?, Answer::Saved { .. }));
    world.exit(leader)
}

#[test]
fn a_follower_that_lacks_the_backlog_gets_it_in_portions() {
    assert_script_catches("image-in-one-message", || refills_a_follower(MIB as u64));
}

#[test]
fn a_message_that_takes_seconds_to_arrive_costs_neither_the_link_nor_the_term() {
    assert_script_catches("heed-only-whole-messages", || refills_a_follower(MIB as u64 / 5));
}
