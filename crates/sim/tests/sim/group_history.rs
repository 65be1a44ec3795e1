//! A group whose nodes keep different amounts of history.

use headwater_format::{Answer, Rejection, Transfer};
use headwater_head::{NodeTrouble, Reply, Request};
use headwater_sim::{Fault, Verdict, World};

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
        for node in nodes {
            let reply = world.reply_to(node, Request::Lookup { id: payment.id() })?;
            assert_eq!(reply, Some(Reply::Lookup(Answer::Rejected(Rejection::Settled))));
        }
        Ok(())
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
