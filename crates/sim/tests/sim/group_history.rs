//! A group whose nodes keep different amounts of history.

use std::collections::BTreeSet;

use headwater_format::{Answer, Rejection, Transfer, encode};
use headwater_head::{NodeTrouble, Reply, Request};
use headwater_sim::{Fault, Verdict, World};
use headwater_store::{Disk, Horizon, PartName};

use crate::groups::{GROUP, roles, setup};
use crate::history::long_past;
use crate::mutants::assert_script_catches;
use crate::script::Script;

/// With the oldest payment, and its answer.
fn old_group() -> Verdict<(World, Transfer, Answer)> {
    let (mut world, mut paid) = long_past(setup())?;
    world.run_blocks(4)?;
    let (payment, answer) = paid.swap_remove(0);
    Ok((world, payment, answer))
}

/// As a short `keep_days` does.
fn expire(world: &mut World, nodes: &[usize]) -> Verdict {
    for &node in nodes {
        let db = world.nodes[node].db().expect("it is up");
        db.expire_history(u64::MAX / 2, 1);
        assert!(db.history_from() > 20, "{}", db.history_from());
    }
    world.run_blocks(4)
}

fn has_forgotten(world: &World, node: usize, transfer: &Transfer) -> bool {
    let at = Horizon { saved: world.saved(), settled: false };
    let db = world.nodes[node].db().expect("it is up");
    matches!(db.verdict(transfer.id(), Some(&encode(transfer)), None, at), Ok(Answer::Forgotten))
}

#[test]
fn every_node_answers_from_the_history_of_the_one_that_keeps_most() {
    assert_script_catches("ask-one-history", || {
        let (mut world, payment, saved) = old_group()?;
        let (leader, [other, _]) = roles(&world);
        expire(&mut world, &[leader, other])?;
        for node in world.machines(GROUP) {
            let id = payment.id();
            assert_eq!(world.reply_to(node, Request::Lookup { id })?, Some(Reply::Lookup(saved)));
            let receipt = world.reply_to(node, Request::Receipt { id })?;
            assert!(matches!(receipt, Some(Reply::Receipt(Ok(_)))), "{receipt:?}");
            assert_eq!(world.answer_to(node, &payment)?, saved);
        }
        Ok(())
    });
}

#[test]
fn every_node_answers_although_the_leader_cannot_read_its_history() {
    assert_script_catches("ask-only-a-longer-history", || {
        let (mut world, payment, saved) = old_group()?;
        let (leader, _) = roles(&world);
        world.inject(Fault::ReadErrors { node: leader })?;
        for node in world.machines(GROUP) {
            let id = payment.id();
            assert_eq!(world.reply_to(node, Request::Lookup { id })?, Some(Reply::Lookup(saved)));
            assert_eq!(world.answer_to(node, &payment)?, saved);
        }
        Ok(())
    });
}

#[test]
fn every_node_answers_although_an_idle_leaders_reads_hang() {
    fn script(is_resent: bool) -> Verdict {
        let (mut world, payment, saved) = old_group()?;
        let (leader, [follower, _]) = roles(&world);
        world.nodes[leader].has_hung_history = true;
        let is_told = |world: &mut World, node| -> Verdict<bool> {
            let look_up = Request::Lookup { id: payment.id() };
            Ok(match is_resent {
                true => world.answer_to(node, &payment)? == saved,
                false => world.reply_to(node, look_up)? == Some(Reply::Lookup(saved)),
            })
        };
        assert!((0..5).any(|_| is_told(&mut world, follower) == Ok(true)));
        // It must not pass for sound again while its reads still hang.
        world.run_us(60_000_000)?;
        for node in world.machines(GROUP) {
            assert!(is_told(&mut world, node)?);
        }
        let group = world.status_of(follower)?.group.expect("it is in a group");
        let troubles = Vec::from_iter(group.nodes.iter().filter_map(|it| it.trouble));
        assert_eq!((group.has_slack, troubles), (false, vec![NodeTrouble::SlowDisk]));
        Ok(())
    }
    assert_script_catches("lead-with-hung-reads", || script(false));
    assert_script_catches("lead-with-hung-reads", || script(true));
}

#[test]
fn a_follower_gets_from_a_peer_the_history_that_its_mates_have_let_go() {
    assert_script_catches("fetch-only-from-mates", || {
        let (mut world, ..) = old_group()?;
        let (leader, [other, keeper]) = roles(&world);
        expire(&mut world, &[leader, other])?;
        world.lose_history(keeper)?;
        world.run_blocks(40)?;
        assert_eq!(world.leader_of(GROUP), Some(leader));
        assert_eq!(world.nodes[keeper].db().map(|it| it.newest_hole()), Some(None));
        Ok(())
    });
}

#[test]
fn slack_never_shows_while_one_node_has_the_only_copy_of_history() {
    assert_script_catches("slack-with-one-copy", || {
        let (mut world, ..) = old_group()?;
        let (leader, followers) = roles(&world);
        let is_whole = |world: &World, node: usize| {
            world.nodes[node]
                .db()
                .is_some_and(|it| it.certified().is_some() && it.newest_hole().is_none())
        };
        let mut was_named = false;
        for node in followers {
            world.nodes[node].sync_us = Some(1_500_000);
            world.lose_history(node)?;
        }
        // A power cut is silent, so the leader's word is out of date until it misses them.
        world.run_us(10_000)?;
        while world.status_of(leader)?.group.is_some_and(|it| it.has_slack) {
            assert!(!followers.into_iter().any(|node| is_whole(&world, node)));
            world.run_us(5_000)?;
        }
        while !followers.into_iter().any(|node| is_whole(&world, node)) {
            let group = world.status_of(leader)?.group.expect("it is in a group");
            assert!(!group.has_slack);
            was_named |= group.nodes.iter().any(|it| it.trouble == Some(NodeTrouble::FillingIn));
            world.run_us(5_000)?;
        }
        assert!(was_named);
        world.require_level_groups(0)
    });
}

#[test]
fn every_node_rejects_what_was_pending_at_the_settlement_though_old_history_is_gone() {
    assert_script_catches("follow-without-the-pending", || {
        let (mut world, ..) = old_group()?;
        let nodes = world.machines(GROUP);
        expire(&mut world, &nodes)?;
        world.inject(Fault::Pause { node: 0 })?;
        let payment = world.payment();
        let ticket = world.send_transfer(roles(&world).0, &payment);
        world.wait_for("pending", |it| it.heads[0].history.submissions[&ticket].was_pending)?;
        world.ask(GROUP, Request::Close);
        world.await_payouts(0)?;
        world.run_blocks(30)?;
        let ask = |world: &mut World, node| {
            let reply = world.reply_to(node, Request::Lookup { id: payment.id() })?;
            assert_eq!(reply, Some(Reply::Lookup(Answer::Rejected(Rejection::Settled))));
            Ok(())
        };
        nodes.into_iter().try_for_each(|node| ask(&mut world, node))?;
        // A follower knows it with no leader too.
        let (leader, [third, last]) = roles(&world);
        for node in [leader, third] {
            world.inject(Fault::Crash { node, loses_power: false })?;
        }
        world.run_blocks(4)?;
        ask(&mut world, last)
    });
}

#[test]
fn a_peer_gets_the_history_that_only_a_leaders_mates_have() -> Verdict {
    let (mut world, payment, saved) = old_group()?;
    let leader = roles(&world).0;
    expire(&mut world, &[leader])?;
    [0, 1].into_iter().try_for_each(|peer| world.lose_history(peer))?;
    world.trade(2)?;
    world.run_blocks(4)?;
    assert_eq!(world.status_of(0)?.history_from, 1);
    world.wait_for("history", |it| it.nodes[0].db().unwrap().newest_hole().is_none())?;
    let reply = world.reply_to(0, Request::Lookup { id: payment.id() })?;
    assert_eq!(reply, Some(Reply::Lookup(saved)));
    Ok(())
}

#[test]
fn nothing_is_called_gone_while_one_node_has_all_history() {
    assert_script_catches("heed-only-final-recalls", || {
        let (mut world, payment, _) = old_group()?;
        let (leader, [other, _]) = roles(&world);
        let (winner, rival) = (world.payment(), world.withdrawal(&[3]));
        world.answer_to(leader, &winner)?;
        let spent_in = world.saved();
        // Or the rival's height alone would show that it was never saved.
        world.run_blocks(40)?;
        while world.nodes[leader].db().is_some_and(|it| it.rounds().start < spent_in + 80) {
            assert!(world.saved() < 2_000, "the log is never cut");
            world.trade(10)?;
        }
        world.run_blocks(4)?;
        expire(&mut world, &[leader, other])?;
        // An index can outlast its rounds for a while, and show that the rival was never saved.
        while !has_forgotten(&world, leader, &rival) {
            assert!(world.saved() < 4_000, "the index is never cut");
            world.trade(40)?;
            expire(&mut world, &[leader, other])?;
        }
        assert!(world.status_of(leader)?.history_from > spent_in);
        let spent = Answer::Rejected(Rejection::Spent { by: winner.id() });
        assert_eq!(world.answer_to(other, &rival)?, spent);
        let id = world.spend(payment.body.outputs[..1].to_vec()).id();
        let reply = world.reply_to(other, Request::Lookup { id })?;
        assert_eq!(reply, Some(Reply::Lookup(Answer::Unknown)));
        Ok(())
    });
}

/// No node and no peer has some rounds, which are newer than the payment.
fn group_with_a_gap() -> Verdict<(World, Transfer, Answer)> {
    let (mut world, payment, saved) = old_group()?;
    let parts = |world: &World, node: usize| {
        let names = world.nodes[node].disk.folder("history").list().expect("it has one");
        names.iter().filter_map(|name| PartName::parse(name)).collect::<BTreeSet<_>>()
    };
    let lost = world.saved() + 1;
    while world.nodes.iter().any(|node| node.db().is_some_and(|it| it.rounds().start < lost + 80)) {
        assert!(world.saved() < 2_000, "the logs are never cut");
        world.trade(20)?;
    }
    world.run_blocks(4)?;
    expire(&mut world, &[0, 1])?;
    let nodes = world.machines(GROUP);
    nodes.iter().for_each(|&node| world.crash(node, false));
    for &node in &nodes {
        for part in parts(&world, node).iter().filter(|it| it.rounds().contains(&lost)) {
            world.nodes[node]
                .disk
                .folder("history")
                .remove(&part.to_string())
                .expect("it is listed");
        }
        world.start(node)?;
    }
    world.run_blocks(20)?;
    assert!(world.status_of(GROUP)?.history_from > lost);
    Ok((world, payment, saved))
}

/// Each goes as soon as the next says that there is slack.
fn move_every_node() -> Verdict {
    let (mut world, payment, saved) = group_with_a_gap()?;
    let held = |world: &World, node: usize| {
        let db = world.nodes[node].db().expect("it is up");
        (db.holes(), db.newest_hole().and_then(|gap| db.applied_round(gap.start - 1).ok()))
    };
    let (nodes, before) = (world.machines(GROUP), held(&world, GROUP));
    for &node in nodes.iter().cycle().take(6) {
        world.lose_history(node)?;
        // A power cut is silent, so a node's word is out of date until it misses the other.
        let others: Vec<_> = nodes.iter().copied().filter(|&it| it != node).collect();
        for (has_slack, other) in [(false, others[0]), (true, others[0]), (true, others[1])] {
            let mut steps = 0..100_000;
            while world.status_of(other)?.group.is_some_and(|it| it.has_slack) != has_slack {
                assert!(steps.next().is_some(), "slack never becomes {has_slack}");
                world.run_us(1_000)?;
            }
        }
    }
    world.run_blocks(20)?;
    for node in nodes {
        assert_eq!(held(&world, node), before);
        let id = payment.id();
        assert_eq!(world.reply_to(node, Request::Lookup { id })?, Some(Reply::Lookup(saved)));
    }
    Ok(())
}

#[test]
fn moving_nodes_with_slack_keeps_the_history_below_a_gap() {
    assert_script_catches("copy-nothing-below-a-gap", move_every_node);
}

#[test]
fn slack_never_shows_while_one_node_has_the_only_copy_below_a_gap() {
    assert_script_catches("slack-below-a-gap", || {
        let (mut world, ..) = group_with_a_gap()?;
        let (leader, followers) = roles(&world);
        let holes = |world: &World, node: usize| world.nodes[node].db().map(|it| it.holes());
        for node in followers {
            world.nodes[node].sync_us = Some(1_500_000);
            world.lose_history(node)?;
        }
        while world.status_of(leader)?.group.is_some_and(|it| it.has_slack) {
            world.run_us(5_000)?;
        }
        while followers.into_iter().all(|node| holes(&world, node) != holes(&world, leader)) {
            assert!(world.status_of(leader)?.group.is_some_and(|it| !it.has_slack));
            world.run_us(5_000)?;
        }
        world.require_level_groups(0)
    });
}
