//! A submission that was `pending` and then `refused` is over: nothing offers it again.

use std::sync::Arc;

use headwater_format::{Answer, Body, Entry, EntryId, Output, Transfer};
use headwater_head::{Reply, Request, Ticket, Tuning};
use headwater_sim::{Damage, Fault, Setup, Verdict, World};
use headwater_store::{Disk, FakeDisk, Record};

use crate::mutants::assert_script_catches;
use crate::script::Script;

const PAUSE: Fault = Fault::Pause { node: 0 };

/// A payment, and one that spends what it pays.
pub fn parent_and_child(world: &mut World) -> (Transfer, Transfer) {
    let coin = Entry::new(500, world.address(1));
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

/// As a node does when it finds that its folder is a copy.
fn doubt(world: &World, disk: &FakeDisk) {
    let opened =
        headwater_store::open(Arc::new(disk.clone()), world.heads[0].id, world.setup.store);
    let doubt = Record::PendingSinceDoubt(Some(Vec::new()));
    opened.and_then(|(mut log, ..)| log.append(&[doubt])).expect("it opens");
}

/// Returns the child and its ticket, once a round that is certified and not saved has skipped it.
fn skip_a_pending_child(world: &mut World) -> Verdict<(Transfer, Ticket)> {
    let (parent, child) = parent_and_child(world);
    // With no lease, node 0 signs and does not hold.
    world.inject(Fault::LedgerCut { node: 0 })?;
    world.run_blocks(8)?;
    world.restart(2)?;
    let tickets = world.submit(2, [&child, &parent].map(headwater_format::encode).to_vec());
    world.run_blocks(3)?;
    Ok((child, tickets[0]))
}

#[test]
fn nor_does_a_copy_that_has_the_very_round_that_skipped_it() -> Verdict {
    for is_seen_as_copy in [true, false] {
        let mut world = World::funded(Setup::default(), 1)?;
        let (child, ticket) = skip_a_pending_child(&mut world)?;
        let copy = world.nodes[2].disk.copy();
        world.heal_all()?;
        assert!(matches!(world.await_outcome(ticket)?, Answer::Refused(_)));
        world.run_blocks(2)?;

        if is_seen_as_copy {
            doubt(&world, &copy);
        }
        let loss = Fault::LoseData { node: 2, damage: Damage::Wipe };
        world.inject(loss)?;
        world.nodes[2].disk = copy;
        world.heal(loss)?;
        world.run_blocks(6)?;
        assert!(!world.heads[0].model.saved_in.contains_key(&child.id()));
        assert!(matches!(look_up(&mut world, &child)?, Answer::Refused(_)));
        assert!(matches!(world.answer_to(2, &child)?, Answer::Saved { .. }), "a resend is new");
    }
    Ok(())
}

fn look_up(world: &mut World, transfer: &Transfer) -> Verdict<Answer> {
    match world.reply_to(2, Request::Lookup { id: transfer.id() })? {
        Some(Reply::Lookup(answer)) => Ok(answer),
        other => panic!("{other:?}"),
    }
}

/// As at an upgrade.
fn restart_in_doubt(world: &mut World) -> Verdict {
    world.crash(2, false);
    doubt(world, &world.nodes[2].disk);
    world.start(2)?;
    world.run_blocks(2)
}

#[test]
fn a_folder_that_only_looks_like_a_copy_keeps_what_is_pending_in_an_open_round() -> Verdict {
    let mut world = World::funded(Setup::default(), 1)?;
    let (child, _) = skip_a_pending_child(&mut world)?;
    restart_in_doubt(&mut world)?;
    assert_eq!(look_up(&mut world, &child)?, Answer::Pending);
    world.heal_and_finish()
}

#[test]
fn nor_does_it_drop_a_resend_of_what_an_earlier_round_has_skipped() -> Verdict {
    let mut world = World::funded(Setup::default(), 1)?;
    let (parent, child) = parent_and_child(&mut world);
    world.inject(PAUSE)?;
    world.restart(2)?;
    let ticket = send_until_pending(&mut world, 2, &child)?;
    world.heal(PAUSE)?;
    assert!(matches!(world.await_outcome(ticket)?, Answer::Refused(_)));
    world.answer_to(2, &parent)?;
    world.crash(0, false);
    send_until_pending(&mut world, 2, &child)?;
    // No peer is left to hand its parcel back.
    world.crash(1, false);
    restart_in_doubt(&mut world)?;
    [0, 1].into_iter().try_for_each(|node| world.start(node))?;
    world.run_blocks(6)?;
    assert!(world.heads[0].model.saved_in.contains_key(&child.id()));
    Ok(())
}

#[test]
fn what_became_pending_on_a_restored_disk_outlasts_a_restart_and_a_fetched_checkpoint() -> Verdict {
    // A watchtower ends the doubt long before its node has caught up.
    [0, 3].into_iter().try_for_each(keeps_what_became_pending_on_a_restored_disk)
}

fn keeps_what_became_pending_on_a_restored_disk(towers: usize) -> Verdict {
    let mut world = World::funded(Setup { towers, ..Setup::default() }, 1)?;
    let copy = world.nodes[2].disk.copy();
    doubt(&world, &copy);
    assert!(keeps_what_becomes_pending_on(&mut world, copy, 1)?);
    Ok(())
}

fn outgrow_the_peers_logs(world: &mut World, pay: fn(&mut World) -> Verdict) -> Verdict {
    let old = world.saved();
    while (0..2).any(|peer| world.nodes[peer].db().is_some_and(|db| db.rounds().start <= old + 1)) {
        pay(world)?;
    }
    Ok(())
}

/// A payment that spends only the largest entry.
fn spare_the_child(world: &mut World) -> Verdict {
    let payment = world.payment();
    world.answer_to(0, &payment).map(drop)
}

fn remove_checkpoints(disk: &FakeDisk) {
    let names = disk.list().unwrap().into_iter();
    names.filter(|it| it.starts_with("checkpoint-")).for_each(|it| disk.remove(&it).unwrap());
}

/// Node 2 gets that disk while its peers are down, and they no longer have the rounds that it lacks.
fn start_alone_on(world: &mut World, disk: FakeDisk) -> Verdict {
    outgrow_the_peers_logs(world, |world| world.trade(30))?;
    [0, 1].into_iter().for_each(|peer| world.crash(peer, false));
    put_back(world, disk)?;
    world.run_blocks(2)
}

fn put_back(world: &mut World, disk: FakeDisk) -> Verdict {
    let loss = Fault::LoseData { node: 2, damage: Damage::Wipe };
    world.inject(loss)?;
    world.nodes[2].disk = disk;
    world.heal(loss)
}

fn keeps_what_becomes_pending_on(world: &mut World, disk: FakeDisk, restarts: u8) -> Verdict<bool> {
    start_alone_on(world, disk)?;
    let (payment, _) = parent_and_child(world);
    send_until_pending(world, 2, &payment)?;
    world.restart(2)?;
    for _ in 1..restarts {
        world.run_blocks(2)?;
        world.restart(2)?;
    }
    [0, 1].into_iter().try_for_each(|peer| world.start(peer))?;
    world.run_blocks(8)?;
    assert!(world.paths.count("checkpoint fetched") > 0);
    Ok(world.heads[0].model.saved_in.contains_key(&payment.id()))
}

#[test]
fn what_became_pending_on_an_empty_disk_outlasts_restarts_too() -> Verdict {
    for towers in [0, 3] {
        let mut world = World::funded(Setup { towers, ..Setup::default() }, 1)?;
        assert!(keeps_what_becomes_pending_on(&mut world, FakeDisk::new(0), 3)?);
    }
    Ok(())
}

#[test]
fn a_sound_log_keeps_what_is_pending_although_its_checkpoints_are_gone() -> Verdict {
    let mut world = World::funded(Setup::default(), 1)?;
    outgrow_the_peers_logs(&mut world, |world| world.trade(30))?;
    world.trade(90)?;
    [0, 1].into_iter().for_each(|peer| world.crash(peer, false));
    let (payment, _) = parent_and_child(&mut world);
    send_until_pending(&mut world, 2, &payment)?;
    let copy = world.nodes[2].disk.copy();
    remove_checkpoints(&copy);
    put_back(&mut world, copy)?;
    [0, 1].into_iter().try_for_each(|peer| world.start(peer))?;
    world.run_blocks(8)?;
    assert!(world.paths.count("checkpoint fetched") > 0);
    assert!(world.heads[0].model.saved_in.contains_key(&payment.id()));
    Ok(())
}

fn send_while_catching_up(
    world: &mut World,
    transfer: &Transfer,
    sees_ledger: bool,
) -> Verdict<Ticket> {
    if sees_ledger {
        return send_until_pending(world, 2, transfer);
    }
    let cut = Fault::LedgerCut { node: 2 };
    world.inject(cut)?;
    world.restart(2)?;
    let ticket = send_until_pending(world, 2, transfer)?;
    world.heal(cut).map(|()| ticket)
}

/// The backup is of an empty disk's first minutes, and a fetched checkpoint hides the refusal.
fn early_backup_pays_a_refused_transfer(is_seen_as_copy: bool, sees_ledger: bool) -> Verdict<bool> {
    let mut world = World::funded(Setup::default(), 1)?;
    start_alone_on(&mut world, FakeDisk::new(0))?;
    let (parent, child) = parent_and_child(&mut world);
    let ticket = send_while_catching_up(&mut world, &child, sees_ledger)?;
    let copy = world.nodes[2].disk.copy();
    [0, 1].into_iter().try_for_each(|peer| world.start(peer))?;
    assert!(matches!(world.await_outcome(ticket)?, Answer::Refused(_)));
    assert!(matches!(world.answer_to(2, &parent)?, Answer::Saved { .. }));
    outgrow_the_peers_logs(&mut world, spare_the_child)?;
    if is_seen_as_copy {
        doubt(&world, &copy);
    }
    put_back(&mut world, copy)?;
    let ran = world.run_blocks(8);
    let is_paid = world.heads[0].model.saved_in.contains_key(&child.id());
    if is_paid { Ok(true) } else { ran.map(|()| false) }
}

#[test]
fn a_backup_from_before_its_first_round_pays_no_refused_transfer() -> Verdict {
    assert!(!early_backup_pays_a_refused_transfer(true, true)?);
    assert!(!early_backup_pays_a_refused_transfer(true, false)?);
    Ok(())
}

#[test]
fn a_volumes_snapshot_from_before_it_caught_up_pays_no_refused_transfer() -> Verdict {
    assert!(!early_backup_pays_a_refused_transfer(false, true)?);
    Ok(())
}

#[test]
fn what_became_pending_on_a_volumes_snapshot_outlasts_a_restart() -> Verdict {
    let mut world = World::funded(Setup::default(), 1)?;
    let copy = world.nodes[2].disk.copy();
    assert!(keeps_what_becomes_pending_on(&mut world, copy, 1)?);
    Ok(())
}

fn outlasts_a_move(sees_ledger: bool) -> Verdict<bool> {
    let mut world = World::funded(Setup::default(), 1)?;
    start_alone_on(&mut world, FakeDisk::new(0))?;
    let (payment, _) = parent_and_child(&mut world);
    send_while_catching_up(&mut world, &payment, sees_ledger)?;
    restart_in_doubt(&mut world)?;
    [0, 1].into_iter().try_for_each(|peer| world.start(peer))?;
    world.run_blocks(8)?;
    Ok(world.heads[0].model.saved_in.contains_key(&payment.id()))
}

#[test]
fn what_became_pending_on_an_empty_disk_outlasts_a_move() -> Verdict {
    assert!(outlasts_a_move(true)?);
    Ok(())
}

/// Returns a copy of node 2's disk with a `pending` child, which has been refused since. Its parent
/// is saved.
fn backup_with_a_refused_child(world: &mut World) -> Verdict<(FakeDisk, Transfer)> {
    let (parent, child) = parent_and_child(world);
    world.inject(PAUSE)?;
    world.restart(2)?;
    world.run_blocks(2)?;
    let ticket = send_until_pending(world, 2, &child)?;
    let copy = world.nodes[2].disk.copy();
    world.heal(PAUSE)?;
    assert!(matches!(world.await_outcome(ticket)?, Answer::Refused(_)));
    assert!(matches!(world.answer_to(2, &parent)?, Answer::Saved { .. }));
    Ok((copy, child))
}

#[test]
fn a_backup_that_has_lost_its_checkpoints_pays_no_refused_transfer() -> Verdict {
    let mut world = World::funded(Setup::default(), 1)?;
    outgrow_the_peers_logs(&mut world, |world| world.trade(30))?;
    world.trade(90)?;
    let (copy, child) = backup_with_a_refused_child(&mut world)?;
    outgrow_the_peers_logs(&mut world, spare_the_child)?;
    remove_checkpoints(&copy);
    doubt(&world, &copy);
    put_back(&mut world, copy)?;
    world.run_blocks(8)?;
    assert!(world.paths.count("checkpoint fetched") > 0);
    assert!(!world.heads[0].model.saved_in.contains_key(&child.id()));
    Ok(())
}

/// A header has the time and height of the peers' seals, which can be older than what the round ran.
#[test]
fn a_backup_pays_no_transfer_refused_in_a_round_that_the_peers_had_sealed_before() -> Verdict {
    for is_seen_as_copy in [true, false] {
        let mut world = World::funded(Setup::default(), 1)?;
        // Node 2's lane is to run first.
        while (world.saved() + 1) % 3 != 2 {
            spare_the_child(&mut world)?;
            // A checkpoint's round may follow.
            world.run_blocks(1)?;
        }
        let (parent, child) = parent_and_child(&mut world);
        world.crash(2, false);
        send_until_pending(&mut world, 1, &parent)?;
        world.run_blocks(2)?;
        world.inject(PAUSE)?;
        world.start(2)?;
        world.run_blocks(2)?;
        let ticket = send_until_pending(&mut world, 2, &child)?;
        let copy = world.nodes[2].disk.copy();
        world.heal(PAUSE)?;
        assert!(matches!(world.await_outcome(ticket)?, Answer::Refused(_)));
        if is_seen_as_copy {
            doubt(&world, &copy);
        }
        put_back(&mut world, copy)?;
        world.run_blocks(8)?;
        assert!(world.heads[0].model.saved_in.contains_key(&parent.id()));
        assert!(!world.heads[0].model.saved_in.contains_key(&child.id()));
    }
    Ok(())
}

#[test]
fn a_resend_on_an_empty_disk_outlasts_a_move_although_a_fetched_round_has_run_it() -> Verdict {
    let mut world = World::funded(Setup::default(), 1)?;
    let (_, child) = backup_with_a_refused_child(&mut world)?;
    [0, 1].into_iter().for_each(|peer| world.crash(peer, false));
    put_back(&mut world, FakeDisk::new(0))?;
    world.run_blocks(4)?;
    send_until_pending(&mut world, 2, &child)?;
    restart_in_doubt(&mut world)?;
    [0, 1].into_iter().try_for_each(|peer| world.start(peer))?;
    world.run_blocks(8)?;
    assert!(world.heads[0].model.saved_in.contains_key(&child.id()));
    Ok(())
}

fn keeps_a_resend(is_seen_as_copy: bool, fetches_checkpoint: bool, restarts: u8) -> Verdict<bool> {
    let mut world = World::funded(Setup::default(), 1)?;
    let (copy, child) = backup_with_a_refused_child(&mut world)?;
    if fetches_checkpoint {
        outgrow_the_peers_logs(&mut world, spare_the_child)?;
    }
    if is_seen_as_copy {
        doubt(&world, &copy);
    }
    [0, 1].into_iter().for_each(|peer| world.crash(peer, false));
    put_back(&mut world, copy)?;
    for _ in 0..restarts {
        world.run_blocks(2)?;
        send_until_pending(&mut world, 2, &child)?;
        assert!(world.status_of(2)?.open_transfers <= 2, "only the first resend adds a copy");
        world.restart(2)?;
    }
    [0, 1].into_iter().try_for_each(|peer| world.start(peer))?;
    world.run_blocks(8)?;
    Ok(world.heads[0].model.saved_in.contains_key(&child.id()))
}

#[test]
fn a_resend_of_what_a_backup_has_as_pending_outlasts_restarts() -> Verdict {
    for (fetches_checkpoint, restarts) in [(false, 1), (true, 1), (true, 3)] {
        assert!(keeps_a_resend(true, fetches_checkpoint, restarts)?);
    }
    Ok(())
}

#[test]
fn a_resend_after_a_move_counts_once_against_the_limit() -> Verdict {
    let tuning = Tuning { max_open_transfers: 4, ..Tuning::default() };
    let mut world = World::funded(Setup { tuning, ..Setup::default() }, 1)?;
    world.crash(0, false);
    // A member that is recovering takes rivals too.
    world.restart(2)?;
    let payments = [(); 5].map(|()| world.payment());
    let is_taken = |world: &mut World, at: usize| -> Verdict<bool> {
        let ticket = world.send_transfer(2, &payments[at]);
        world.run_blocks(2)?;
        Ok(world.heads[0].history.submissions[&ticket].was_pending)
    };
    assert!(is_taken(&mut world, 0)? && is_taken(&mut world, 1)?);
    restart_in_doubt(&mut world)?;
    for at in 0..3 {
        assert!(is_taken(&mut world, at)?, "payment {at} is refused");
    }
    world.restart(2)?;
    assert!(is_taken(&mut world, 3)?);
    assert!(!is_taken(&mut world, 4)?, "the limit still holds");
    Ok(())
}

mod known_issues {
    use super::*;

    #[test]
    #[should_panic(expected = "known issue: ")]
    fn a_resend_of_what_a_volumes_snapshot_has_as_pending_outlasts_a_restart() {
        assert!(keeps_a_resend(false, false, 1).unwrap(), "known issue: it is dropped");
    }

    /// Nothing else shows a moved folder to be no copy.
    #[test]
    #[should_panic(expected = "known issue: ")]
    fn what_became_pending_with_no_ledger_in_sight_outlasts_a_move() {
        assert!(outlasts_a_move(false).unwrap(), "known issue: it is dropped");
    }
}
