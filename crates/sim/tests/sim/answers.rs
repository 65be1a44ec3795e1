//! Every call gets a true answer in time, whatever befalls the node that took it.

use headwater_format::{Answer, Rejection, TransferId};
use headwater_head::{Reply, Request, Ticket};
use headwater_sim::{Damage, Fault, Setup, Verdict, World};

use crate::groups::{GROUP, roles, setup};
use crate::mutants::assert_script_catches;
use crate::script::Script;

fn await_pending(world: &mut World, ticket: Ticket) -> Verdict {
    world.wait_for("pending", |world| world.heads[0].history.submissions[&ticket].was_pending)
}

/// A transfer that is `pending` at member 2, and loses its input. Returns once no log has its round.
fn pending_and_skipped(setup: Setup) -> Verdict<(World, TransferId, Answer)> {
    let mut world = World::funded(setup, 1)?;
    let (id, answer) = loop {
        world.trade(1)?;
        world.run_blocks(1)?;
        world.inject(Fault::Pause { node: 0 })?;
        let (own, rival) = (world.payment(), world.withdrawal(&[3]));
        let tickets = [world.send_transfer(GROUP, &own), world.send_transfer(1, &rival)];
        tickets.into_iter().try_for_each(|ticket| await_pending(&mut world, ticket))?;
        world.heal_all()?;
        // The lane that runs first changes with each round.
        let lost = Answer::Rejected(Rejection::Spent { by: rival.id() });
        if world.await_outcome(tickets[0])? == lost {
            break (own.id(), lost);
        }
    };
    let skipped_by = world.saved();
    while world.nodes.iter().filter_map(|it| it.archive()).any(|it| it.rounds().start <= skipped_by)
    {
        world.trade(30)?;
    }
    Ok((world, id, answer))
}

#[test]
fn a_pending_transfer_that_was_skipped_is_found_by_its_id_after_a_checkpoint_and_a_restart() {
    assert_script_catches("forget-skipped", || {
        let (mut world, id, answer) = pending_and_skipped(Setup::default())?;
        for _ in 0..2 {
            assert_eq!(world.reply_to(2, Request::Lookup { id })?, Some(Reply::Lookup(answer)));
            world.restart(2)?;
            world.trade(3)?;
        }
        Ok(())
    });
}

#[test]
fn so_it_is_by_a_leader_that_has_had_an_empty_disk_since() -> Verdict {
    let (mut world, id, answer) = pending_and_skipped(setup())?;
    let (_, [wiped, _]) = roles(&world);
    world.inject(Fault::LoseData { node: wiped, damage: Damage::Wipe })?;
    world.heal_all()?;
    world.run_blocks(20)?;
    while world.leader_of(GROUP) != Some(wiped) {
        let crash = Fault::Crash { node: roles(&world).0, loses_power: false };
        world.inject(crash)?;
        world.run_blocks(2)?;
        world.heal(crash)?;
        world.run_blocks(10)?;
    }
    assert_eq!(world.reply_to(wiped, Request::Lookup { id })?, Some(Reply::Lookup(answer)));
    Ok(())
}
