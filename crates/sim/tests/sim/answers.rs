//! Every call gets a true answer in time, whatever befalls the node that took it.

use std::collections::BTreeMap;

use headwater_format::{
    Answer, Body, EntryId, Output, Refusal, Rejection, Terms, TransferId, encode,
};
use headwater_head::{Condition, Reply, Request, Ticket};
use headwater_sim::{Damage, Fault, Setup, Verdict, World};

use crate::groups::{GROUP, cut_off, grouped, roles, setup};
use crate::mutants::assert_script_catches;
use crate::script::Script;

const LONGEST_SILENCE_US: u64 = 3_000_000;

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
    while world.nodes.iter().filter_map(|it| it.db()).any(|it| it.rounds().start <= skipped_by) {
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
    make_leader(&mut world, wiped)?;
    assert_eq!(world.reply_to(wiped, Request::Lookup { id })?, Some(Reply::Lookup(answer)));
    Ok(())
}

fn make_leader(world: &mut World, node: usize) -> Verdict {
    while world.leader_of(GROUP) != Some(node) {
        let crash = Fault::Crash { node: roles(world).0, loses_power: false };
        world.inject(crash)?;
        world.run_blocks(2)?;
        world.heal(crash)?;
        world.run_blocks(10)?;
    }
    Ok(())
}

/// A follower is down while three times what the log carries is `pending` and then skipped.
/// Returns it, with each id's verdict, once no log has their rounds.
fn away_from_many_skipped() -> Verdict<(World, usize, BTreeMap<TransferId, Answer>)> {
    let terms = Terms { max_entries: 100_000, ..setup().terms };
    let (mut world, _, [away, _]) = grouped(Setup { terms, ..setup() })?;
    world.inject(Fault::Crash { node: away, loses_power: false })?;
    let mut verdicts = BTreeMap::new();
    while verdicts.len() < 300 {
        world.pay(0, 100)?;
        world.run_blocks(1)?;
        let stall = Fault::Pause { node: 0 };
        world.inject(stall)?;
        let crumb = Output { reference: vec![0; 36], ..Output::new(1, world.address(1)) };
        let (crumbs, rival) = (vec![crumb; 100], world.withdrawal(&[3]));
        let mut chain = vec![world.spend(crumbs)];
        let mut wallets = world.wallets(0);
        // Each spends all of the last one's outputs, as the model keeps every snapshot's entries.
        while chain.len() < 50 {
            let last = chain.last().expect("it has a first");
            let (id, outputs) = (last.id(), last.body.outputs.clone());
            let coins: Vec<_> = (0..)
                .zip(&outputs)
                .map(|(at, it)| (EntryId::of_output(id, at), it.entry()))
                .collect();
            let body = Body::new(coins.iter().map(|(id, _)| *id).collect(), outputs);
            chain.push(wallets.sign(body, &coins));
        }
        let mut tickets = world.submit(roles(&world).0, chain.iter().map(encode).collect());
        tickets.push(world.send_transfer(1, &rival));
        tickets.iter().try_for_each(|ticket| await_pending(&mut world, *ticket))?;
        world.heal(stall)?;
        for (transfer, ticket) in chain.iter().zip(tickets) {
            let answer = world.await_outcome(ticket)?;
            verdicts
                .extend((!matches!(answer, Answer::Saved { .. })).then(|| (transfer.id(), answer)));
        }
    }
    let skipped_by = world.saved();
    while world.nodes.iter().filter_map(|it| it.db()).any(|it| it.rounds().start <= skipped_by) {
        world.pay(0, 100)?;
    }
    Ok((world, away, verdicts))
}

#[test]
fn a_node_that_was_away_gets_more_skipped_transfers_than_the_log_carries() {
    assert_script_catches("copy-no-skipped", || {
        let (mut world, away, verdicts) = away_from_many_skipped()?;
        world.heal_all()?;
        world.run_blocks(20)?;
        make_leader(&mut world, away)?;
        for (id, answer) in verdicts {
            assert_eq!(world.reply_to(away, Request::Lookup { id })?, Some(Reply::Lookup(answer)));
        }
        Ok(())
    });
}

#[test]
fn until_each_linked_mate_has_no_more_it_calls_no_id_unknown() {
    assert_script_catches("say-unknown-while-copying", || {
        let (mut world, away, _) = away_from_many_skipped()?;
        let (leader, followers) = roles(&world);
        world.heal_all()?;
        world.wait_for("its first file", |world| {
            world.nodes[away].db().is_some_and(|it| it.skipped_file(0).unwrap().is_some())
        })?;
        let other = followers.into_iter().find(|it| *it != away).expect("there are two");
        world.inject(Fault::Pause { node: other })?;
        // The paused one is then behind, and so is not the heir.
        world.pay(0, 1)?;
        while world.leader_of(GROUP) != Some(away) {
            world.ask(leader, Request::HandOver);
            world.run_us(5_000)?;
        }
        let id = world.payment().id();
        let reply = world.reply_to(away, Request::Lookup { id })?;
        assert_eq!(reply, Some(Reply::Lookup(Answer::Refused(Refusal::NotHereYet))));
        world.heal_all()?;
        world.run_blocks(20)?;
        let reply = world.reply_to(away, Request::Lookup { id })?;
        assert_eq!(reply, Some(Reply::Lookup(Answer::Unknown)));
        Ok(())
    });
}

#[test]
fn a_follower_that_is_cut_from_its_leader_says_unknown_of_what_it_passed_on() {
    assert_script_catches("refuse-at-the-deadline", || {
        let (mut world, leader, [lonely, _]) = grouped(setup())?;
        world.inject(Fault::Cut { from: leader, to: lonely })?;
        let passed_on = world.payment();
        let answer = world.answer_to(lonely, &passed_on)?;
        assert!(world.heads[0].model.saved_in.contains_key(&passed_on.id()));
        assert_eq!(answer, Answer::Unknown);

        // By now it knows that it has no leader.
        world.run_blocks(3)?;
        let kept_back = world.payment();
        assert_eq!(world.answer_to(lonely, &kept_back)?, Answer::Refused(Refusal::Stalled));
        world.heal_and_finish()
    });
}

#[test]
fn bytes_that_are_no_transfer_are_rejected_though_no_leader_answers() -> Verdict {
    let (mut world, leader, [lonely, _]) = grouped(setup())?;
    world.inject(Fault::Cut { from: leader, to: lonely })?;
    let ticket = world.submit(lonely, vec![b"no transfer".to_vec()])[0];
    assert!(matches!(world.await_outcome(ticket)?, Answer::Rejected(Rejection::Malformed(_))));
    world.heal_and_finish()
}

#[test]
fn a_node_that_was_retired_in_its_absence_gives_up_on_a_pending_transfer() -> Verdict {
    let (mut world, leader, [lonely, other]) = grouped(setup())?;
    let stall = Fault::Pause { node: 0 };
    world.inject(stall)?;
    let payment = world.payment();
    let ticket = world.send_transfer(lonely, &payment);
    await_pending(&mut world, ticket)?;
    let node = world.status_of(lonely)?.group.expect("it is in a group").node;
    cut_off(&mut world, lonely, &[leader, other])?;
    world.heal(stall)?;
    world.run_blocks(10)?;
    assert_eq!(world.reply_to(leader, Request::Retire { node })?, Some(Reply::Accepted));

    assert_eq!(world.await_outcome(ticket)?, Answer::Unknown);
    assert!(matches!(world.answer_to(leader, &payment)?, Answer::Saved { .. }));
    Ok(())
}

#[test]
fn a_close_that_the_group_cannot_commit_goes_ahead_at_the_node_that_was_asked() {
    fn script(asks_leader: bool) -> Verdict {
        let (mut world, leader, [follower, gone]) = grouped(setup())?;
        world.vanish(gone);
        let (asked, other) = if asks_leader { (leader, follower) } else { (follower, leader) };
        world.inject(Fault::Cut { from: asked, to: other })?;
        let since_us = world.now_us();
        assert_eq!(world.reply_to(asked, Request::Close)?, Some(Reply::AcceptedForNow));
        assert!(world.now_us() - since_us < LONGEST_SILENCE_US);
        world.await_payouts(0)?;
        world.finish()
    }
    assert_script_catches("close-without-deadline", || script(true));
    assert_script_catches("close-without-deadline", || script(false));
}

#[test]
fn a_member_whose_disks_all_filled_up_settles_and_answers_every_transfer() -> Verdict {
    for setup in [Setup::default(), setup()] {
        let mut world = World::funded(setup, 1)?;
        world.trade(3)?;
        let (mut nodes, leader) = (world.machines(GROUP), world.leader_of(GROUP));
        nodes.sort_by_key(|&node| Some(node) == leader);
        for &full in &nodes {
            // One failed sync might strike a checkpoint or history, and spare the log.
            world.inject(Fault::FailedSync { node: full })?;
            world.nodes[full].disk.fail_after_writes(0);
            for &node in nodes.iter().cycle().take(6) {
                world.pay(node, 1)?;
            }
        }
        assert!(world.status_of(nodes[0])?.halted.is_some());
        // It is durable if the sync that failed was not the log's.
        let reply = world.reply_to(nodes[0], Request::Close)?;
        assert!(matches!(reply, Some(Reply::Accepted | Reply::AcceptedForNow)), "{reply:?}");
        world.await_payouts(0)?;
        world.finish()?;
        for node in nodes {
            assert_eq!(world.status_of(node)?.condition, Condition::Settled);
        }
    }
    Ok(())
}

#[test]
fn a_stall_is_counted_from_a_save_whose_last_hold_outlived_its_sender() -> Verdict {
    let mut setup = Setup::default();
    (setup.terms, setup.ledger.block_ms) = (Terms { stall_limit_blocks: 30, ..setup.terms }, 100);
    let mut world = World::funded(setup, 1)?;
    // Member 1 seals under its lease. Once that has ended, it signs and does not hold.
    let (no_ledger, cut) = (Fault::LedgerCut { node: 1 }, Fault::Cut { from: 1, to: 0 });
    world.inject(no_ledger)?;
    world.inject(Fault::Cut { from: 2, to: 1 })?;
    assert_eq!(world.pay(0, 10)?, None);
    world.heal(Fault::Cut { from: 2, to: 1 })?;
    world.run_blocks(2)?;
    assert!(world.heads[0].model.highest_certified() > world.saved());
    world.inject(cut)?;
    world.heal(no_ledger)?;
    world.run_blocks(2)?;
    [1, 2].into_iter().for_each(|node| world.vanish(node));
    let (payment, mut blocks) = (world.withdrawal(&[3]), 0);
    world.send_transfer(0, &payment);
    let taken = world.await_payouts_after_stall(|world| {
        blocks += 1;
        if blocks == 12 { world.heal(cut) } else { Ok(()) }
    })?;
    let Terms { window_blocks, stall_limit_blocks, .. } = world.setup.terms;
    assert!(taken > window_blocks + stall_limit_blocks + 10, "{taken}");
    world.finish()
}
