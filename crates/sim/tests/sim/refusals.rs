//! A submission that was `pending` and then `refused` is over: nothing offers it again.

use headwater_format::{Answer, Body, Entry, EntryId, Output, Transfer};
use headwater_head::Ticket;
use headwater_sim::{Damage, Fault, Setup, Verdict, World};

use headwater_store::{Record, Vouched};

use crate::mutants::assert_script_catches;
use crate::script::Script;

const PAUSE: Fault = Fault::Pause { node: 0 };

/// A payment, and one that spends what it pays.
pub fn parent_and_child(world: &mut World) -> (Transfer, Transfer) {
    let coin = Entry { amount: 500, address: world.address(1) };
    let parent = world.spend(vec![Output::new(coin.amount, coin.address)]);
    let coin = (EntryId::of_output(parent.id(), 0), coin);
    let outputs = vec![Output::new(coin.1.amount, world.address(0))];
    let mut wallets = world.wallets(0);
    let body = Body { outputs, valid_from: None, valid_until: None, ..wallets.body(&[coin]) };
    (parent, wallets.sign(body, &[coin]))
}

pub fn send_until_pending(world: &mut World, node: usize, transfer: &Transfer) -> Verdict<Ticket> {
    let ticket = world.send_transfer(node, transfer);
    world.wait_for("pending", |world| world.heads[0].history.submissions[&ticket].was_pending)?;
    Ok(ticket)
}

/// Returns the child, at the very step at which it is refused for having come before its parent.
fn refuse_a_pending_child(world: &mut World, node: usize) -> Verdict<Transfer> {
    let (parent, child) = parent_and_child(world);
    world.inject(PAUSE)?;
    // A member that is recovering has no state to judge by, and takes both.
    world.restart(world.leader_of(node).unwrap_or(node))?;
    world.run_blocks(2)?;
    let ticket = send_until_pending(world, node, &child)?;
    send_until_pending(world, node, &parent)?;
    world.back_up(node);
    world.heal(PAUSE)?;
    assert!(matches!(world.await_outcome(ticket)?, Answer::Refused(_)));
    Ok(child)
}

#[test]
fn a_power_cut_right_after_the_refusal_does_not_bring_it_back() {
    assert_script_catches("refuse-before-sync", || {
        for seed in 0..10 {
            let mut world = World::funded(Setup::default(), seed)?;
            world.nodes[2].sync_us = Some(50_000);
            let child = refuse_a_pending_child(&mut world, 2)?;
            world.crash(2, true);
            world.start(2)?;
            world.run_blocks(4)?;
            assert!(!world.heads[0].model.saved_in.contains_key(&child.id()));
            assert!(matches!(world.answer_to(2, &child)?, Answer::Saved { .. }), "a resend is new");
        }
        Ok(())
    });
}

#[test]
fn nor_does_a_backup_from_when_it_was_pending() -> Verdict {
    let mut world = World::funded(Setup::default(), 1)?;
    let child = refuse_a_pending_child(&mut world, 2)?;
    world.run_blocks(2)?;
    world.inject_for(Fault::LoseData { node: 2, damage: Damage::OldCopy }, 1_000)?;
    world.run_blocks(6)?;
    assert!(!world.heads[0].model.saved_in.contains_key(&child.id()));
    world.heal_and_finish()
}

#[test]
fn nor_does_a_copy_that_has_the_very_round_that_skipped_it() -> Verdict {
    let mut world = World::funded(Setup::default(), 1)?;
    let (parent, child) = parent_and_child(&mut world);
    // With no lease, node 0 signs and does not hold.
    world.inject(Fault::LedgerCut { node: 0 })?;
    world.run_blocks(8)?;
    world.restart(2)?;
    let tickets = world.submit(2, [&child, &parent].map(headwater_format::encode).to_vec());
    world.run_blocks(3)?;
    let copy = world.nodes[2].disk.copy();
    world.heal_all()?;
    assert!(matches!(world.await_outcome(tickets[0])?, Answer::Refused(_)));
    world.run_blocks(2)?;

    // As a node does when it finds that its folder is a copy.
    let opened = headwater_store::open(
        std::sync::Arc::new(copy.clone()),
        world.heads[0].id,
        world.setup.store,
    );
    opened
        .and_then(|(mut log, ..)| log.append(&[Record::Vouched(Vouched::NotYet)]))
        .expect("it opens");
    let loss = Fault::LoseData { node: 2, damage: Damage::Wipe };
    world.inject(loss)?;
    world.nodes[2].disk = copy;
    world.heal(loss)?;
    world.run_blocks(6)?;
    assert!(!world.heads[0].model.saved_in.contains_key(&child.id()));
    Ok(())
}
