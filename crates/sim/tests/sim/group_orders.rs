//! A leader that has been deposed, or a node that is behind, tells nobody what is not so.

use headwater_format::{Answer, Phase, Rekey};
use headwater_head::{Approval, CloseHold, Condition, Failure, Reply, Request};
use headwater_sim::{Damage, Fault, Setup, Verdict, World};

use crate::accounts::{desk, links};
use crate::groups::{GROUP, cut_off, grouped, roles, setup, wait_us};
use crate::mutants::assert_script_catches;
use crate::script::Script;

fn amending() -> Verdict<(World, usize, [usize; 2], Request)> {
    let (world, leader, followers) = grouped(Setup { amends: true, ..setup() })?;
    Ok(with_approval(world, leader, followers))
}

pub fn amending_with_no_deposit() -> Verdict<(World, usize, [usize; 2], Request)> {
    let mut world = World::new(Setup { amends: true, ..setup() }, 1)?;
    world.run_blocks(15)?;
    let (leader, followers) = roles(&world);
    Ok(with_approval(world, leader, followers))
}

fn with_approval(
    world: World,
    leader: usize,
    followers: [usize; 2],
) -> (World, usize, [usize; 2], Request) {
    let mut manifest = world.heads[0].cast.manifest.amended();
    manifest.terms.checkpoint_transfers += 20;
    let (most_owned, despite) = Default::default();
    let approve = Request::Approve(Some(Box::new(Approval { manifest, most_owned, despite })));
    (world, leader, followers, approve)
}

pub fn wait_for_successor(world: &mut World, old: usize) -> Verdict {
    for _ in 0..10_000 {
        if world.leader_of(GROUP).is_some_and(|leader| leader != old) {
            return world.run_us(5_000);
        }
        world.run_us(1_000)?;
    }
    panic!("no other node leads");
}

/// A follower has just got an order. Its leader has then told it the time, and has yet to get the order.
pub fn until_the_time_is_told(world: &mut World) -> Verdict {
    world.run_us(3 * world.setup.delay_us / 2)
}

fn until_the_order_is_sent(world: &mut World) -> Verdict {
    world.run_us(5 * world.setup.delay_us / 2)
}

fn order_at_peers(world: &mut World, order: &Request) -> Verdict {
    for peer in 0..2 {
        assert_eq!(world.reply_to(peer, order.clone())?, Some(Reply::Accepted));
    }
    world.run_blocks(1)
}

fn assert_unchanged(world: &mut World) -> Verdict {
    world.run_blocks(30)?;
    assert_eq!((world.phase(0), world.heads[0].cast.manifest.edition()), (Some(Phase::Open), 0));
    Ok(())
}

#[test]
fn no_seal_carries_an_order_before_a_majority_has_it() {
    assert_script_catches("propose-before-sync", || {
        let (mut world, leader, followers, approve) = amending()?;
        followers.into_iter().try_for_each(|node| world.inject(Fault::HungDisk { node }))?;
        world.ask(leader, approve);
        world.run_us(1_000_000)?;
        assert_eq!(world.status_of(0)?.amendment, None);
        world.heal_all()?;
        world.run_blocks(4)?;
        assert!(world.status_of(0)?.amendment.is_some());
        Ok(())
    });
}

fn an_uncommitted_order_stays_lost(is_end: bool) -> Verdict {
    let (mut world, old, followers, approve) = amending_with_no_deposit()?;
    let order = if is_end { Request::End } else { approve };
    // The cut comes once the term is confirmed, and before the entry arrives.
    world.ask(old, order.clone());
    while world.status_of(old).map(|it| !it.proposes_end && it.amendment.is_none())? {
        world.run_us(10)?;
    }
    cut_off(&mut world, old, &followers)?;
    wait_for_successor(&mut world, old)?;
    world.restart(old)?;
    world.heal_all()?;
    world.require_level_groups(0)?;
    order_at_peers(&mut world, &order)?;

    let third = roles(&world).1.into_iter().find(|&it| it != old).expect("there are two");
    world.inject(Fault::Crash { node: third, loses_power: false })?;
    world.run_blocks(1)?;
    world.ask(old, Request::HandOver);
    world.wait_for("the old leader", |it| it.leader_of(GROUP) == Some(old))?;
    assert_unchanged(&mut world)
}

#[test]
fn an_order_that_was_never_committed_does_not_come_back_with_its_leader() {
    assert_script_catches("keep-uncommitted-orders", || an_uncommitted_order_stays_lost(true));
    assert_script_catches("keep-uncommitted-orders", || an_uncommitted_order_stays_lost(false));
}

#[test]
fn a_take_back_at_a_deposed_leader_reaches_the_present_one() {
    assert_script_catches("order-unconfirmed", || {
        let (mut world, old, [one, other], approve) = amending_with_no_deposit()?;
        for far in [one, other] {
            world.inject_for(Fault::Cut { from: old, to: far }, 2_000_000)?;
            world.inject_for(Fault::Cut { from: far, to: old }, 2_000_000)?;
        }
        wait_for_successor(&mut world, old)?;
        assert_eq!(world.reply_to(one, approve.clone())?, Some(Reply::Accepted));
        assert_eq!(world.reply_to(old, Request::Approve(None))?, Some(Reply::Accepted));
        order_at_peers(&mut world, &approve)?;
        assert_unchanged(&mut world)
    });
}

#[test]
fn an_order_is_refused_only_if_no_leader_has_had_it() {
    assert_script_catches("refuse-an-order-in-doubt", || {
        let (mut world, leader, [one, other], _) = amending()?;
        let order = world.ask(one, Request::End).unwrap();
        until_the_order_is_sent(&mut world)?;
        [leader, other]
            .into_iter()
            .try_for_each(|from| world.inject(Fault::Cut { from, to: one }))?;
        assert_eq!(world.await_reply(one, order)?, Some(Reply::Failed(Failure::InDoubt)));
        assert!(world.status_of(leader)?.proposes_end);

        let (mut world, leader, followers, _) = amending()?;
        order_at_peers(&mut world, &Request::End)?;
        cut_off(&mut world, leader, &followers)?;
        let reply = world.reply_to(leader, Request::End)?;
        assert!(matches!(reply, Some(Reply::Failed(Failure::Group(_)))), "{reply:?}");
        world.heal_all()?;
        assert_unchanged(&mut world)
    });
}

#[test]
fn a_deposed_leader_does_not_refuse_an_accounts_new_key() {
    assert_script_catches("witnesses-need-no-state", || {
        let (mut world, old, [one, other]) = grouped(setup())?;
        let (head, account) = (&world.heads[0], desk(&world));
        let rekey = Rekey { account, key: Some(head.cast.desk_keys[1]), book: None };
        let rekey = rekey.into_body(head.id, 0).sign([head.cast.secret(account.owner)]);
        cut_off(&mut world, old, &[0, 1, one, other])?;
        assert!(matches!(world.answer_to(one, &rekey)?, Answer::Saved { .. }));
        let answer = world.answer_to(old, &links(&world, 1, 0, 1)[0])?;
        assert!(!matches!(answer, Answer::Refused(why) if !why.can_retry()), "{answer:?}");
        Ok(())
    });
}

#[test]
fn a_node_whose_disk_has_failed_names_the_snapshot_that_the_head_settled_on() -> Verdict {
    let (mut world, leader, [full, _]) = grouped(setup())?;
    world.inject(Fault::WriteErrors { node: full })?;
    (0..5).try_for_each(|_| wait_us(&mut world, leader).map(drop))?;
    [0, 1, leader].into_iter().for_each(|node| _ = world.ask(node, Request::End));
    world.run_blocks(60)?;
    let status = world.status_of(full)?;
    assert_eq!((status.condition, status.saved), (Condition::Settled, world.number_on_ledger(0)));
    Ok(())
}

#[test]
fn a_group_that_is_restored_whole_brings_back_no_approval_that_it_took_back() {
    assert_script_catches("overlook-a-trace", || {
        let (mut world, leader, [one, other], approve) = amending()?;
        assert_eq!(world.reply_to(one, approve.clone())?, Some(Reply::Accepted));
        world.run_blocks(1)?;
        [leader, one, other].into_iter().for_each(|node| world.back_up(node));
        (0..2).for_each(|peer| world.crash(peer, false));
        assert_eq!(world.reply_to(other, Request::Approve(None))?, Some(Reply::Accepted));
        world.run_blocks(3)?;
        world.rebuild_group(GROUP, &[Damage::OldCopy; 3])?;
        (0..2).try_for_each(|peer| world.start(peer))?;
        world.run_blocks(10)?;
        order_at_peers(&mut world, &approve)?;
        assert_unchanged(&mut world)
    });
}

#[test]
fn a_groups_approval_outlasts_a_restart_and_a_strangers_coins() {
    assert_script_catches("take-a-gift-for-a-trace", || {
        let (mut world, leader, [one, _], approve) = amending()?;
        assert_eq!(world.reply_to(one, approve.clone())?, Some(Reply::Accepted));
        world.run_blocks(1)?;
        let nodes = world.machines(leader);
        nodes.iter().for_each(|&node| world.crash(node, false));
        world.grant(&world.heads[0].cast.firms[GROUP].fuel.clone(), &[9]);
        nodes.into_iter().try_for_each(|node| world.start(node))?;
        world.run_blocks(5)?;
        order_at_peers(&mut world, &approve)?;
        world.wait_for("the amendment", |it| it.heads[0].cast.manifest.edition() == 1)
    });
}

#[test]
fn a_close_that_a_leader_may_still_carry_out_is_not_called_undone() {
    fn script(is_at_leader: bool) -> Verdict {
        let (mut world, leader, [one, other], _) = amending()?;
        let (asked, frozen) = if is_at_leader { (leader, one) } else { (one, leader) };
        let order = world.ask(asked, Request::Close).unwrap();
        if !is_at_leader {
            until_the_time_is_told(&mut world)?;
        }
        [frozen, other].into_iter().try_for_each(|node| world.inject(Fault::Pause { node }))?;
        let reply = world.await_reply(asked, order)?;
        assert!(matches!(reply, Some(Reply::Failed(Failure::CloseInDoubt { .. }))), "{reply:?}");
        // No leader gets this one.
        world.run_us(5_000_000)?;
        let reply = world.reply_to(asked, Request::Close)?;
        assert!(matches!(reply, Some(Reply::Failed(Failure::Unvouched { .. }))), "{reply:?}");
        Ok(())
    }
    assert_script_catches("refuse-a-close-in-doubt", || script(false));
    assert_script_catches("refuse-a-close-in-doubt", || script(true));
}

#[test]
fn every_node_names_the_same_obstacle_to_an_approval() {
    assert_script_catches("show-a-followers-own-approvals", || {
        let (mut world, leader, [one, other], approve) = amending_with_no_deposit()?;
        assert_eq!(world.reply_to(one, approve)?, Some(Reply::Accepted));
        world.run_blocks(3)?;
        let said = world.status_of(leader)?.amendment.unwrap();
        for follower in [one, other] {
            assert_eq!(world.status_of(follower)?.amendment.unwrap().obstacle, said.obstacle);
        }
        Ok(())
    });
}

#[test]
fn no_node_shows_an_approval_after_its_take_back() {
    assert_script_catches("tell-an-order-late", || {
        let (mut world, leader, [one, other], mut approve) = amending()?;
        // No fuel covers this fee, so the approval is never sealed and nothing of it lingers.
        let Request::Approve(Some(approval)) = &mut approve else { unreachable!() };
        approval.manifest.terms.dispute_fee = u32::MAX.into();
        assert_eq!(world.reply_to(one, approve)?, Some(Reply::Accepted));
        world.run_blocks(3)?;
        assert!(world.status_of(other)?.amendment.unwrap().obstacle.is_some());
        assert_eq!(world.reply_to(one, Request::Approve(None))?, Some(Reply::Accepted));
        world.run_us(10_000)?;
        for node in [one, other, leader] {
            assert_eq!(world.status_of(node)?.amendment, None);
        }
        Ok(())
    });
}

#[test]
fn a_restarted_follower_knows_who_has_approved() {
    assert_script_catches("show-a-followers-own-approvals", || {
        let (mut world, leader, [one, _], approve) = amending()?;
        assert_eq!(world.reply_to(one, approve)?, Some(Reply::Accepted));
        world.run_blocks(3)?;
        world.restart(one)?;
        world.run_us(3_000_000)?;
        let said = world.status_of(leader)?.amendment.unwrap();
        assert!(!said.waiting_for.contains(&GROUP), "{said:?}");
        assert_eq!(world.status_of(one)?.amendment, Some(said));
        Ok(())
    });
}

#[test]
fn a_wiped_follower_runs_no_round_before_it_knows_its_manifest() {
    assert_script_catches("run-ahead-of-the-manifest", || {
        let (mut world, leader, [wiped, _], approve) = amending()?;
        assert_eq!(world.reply_to(leader, approve.clone())?, Some(Reply::Accepted));
        order_at_peers(&mut world, &approve)?;
        world.wait_for("the amendment", |it| it.heads[0].cast.manifest.edition() == 1)?;
        world.run_blocks(15)?;
        world.trade(30)?;
        world.inject(Fault::LedgerCut { node: wiped })?;
        let loss = Fault::LoseData { node: wiped, damage: Damage::Wipe };
        world.inject(loss).and_then(|()| world.heal(loss))?;
        world.run_blocks(2)?;
        world.heal_all()?;
        world.require_level_groups(0)
    });
}

#[test]
fn a_postponement_that_failed_binds_its_node_only_until_that_leads() {
    fn script(before: u64, alone: u64) -> Verdict {
        let (mut world, leader, followers) = grouped(setup())?;
        let is_held = |world: &mut World, node| -> Verdict<bool> {
            Ok(world.status_of(node)?.close_held_by == Some(CloseHold::Postponed))
        };
        let reply = world.reply_to(leader, Request::Postpone { blocks: before })?;
        assert_eq!(reply, Some(Reply::Accepted));
        followers.into_iter().for_each(|node| world.crash(node, false));
        // Its log is then the longest, so it leads next.
        let payment = world.payment();
        world.submit(leader, vec![headwater_format::encode(&payment)]);
        world.run_us(5_000_000)?;
        let reply = world.reply_to(leader, Request::Postpone { blocks: alone })?;
        assert!(matches!(reply, Some(Reply::Failed(Failure::Group(_)))), "{reply:?}");
        world.run_blocks(2)?;
        assert_eq!(is_held(&mut world, leader)?, alone > 0);
        followers.into_iter().try_for_each(|node| world.start(node))?;
        world.wait_for("a leader", |it| it.leader_of(GROUP).is_some())?;
        assert_eq!(world.leader_of(GROUP), Some(leader));
        world.run_blocks(2)?;
        for node in world.machines(leader) {
            assert_eq!(is_held(&mut world, node)?, before > 0, "at node {node}");
        }
        Ok(())
    }
    assert_script_catches("log-a-failed-postponement", || script(5_000, 0));
    assert_script_catches("log-a-failed-postponement", || script(0, 5_000));
}
