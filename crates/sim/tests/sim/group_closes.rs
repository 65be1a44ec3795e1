//! When a group with no leader closes the head, and when it must not.

use headwater_format::{Answer, Phase, Terms, Transfer, encode};
use headwater_head::{CloseHold, Condition, Failure, NodeRole, Reply, Request};
use headwater_mutants::with_mutant;
use headwater_sim::{Damage, Fault, Setup, Verdict, World, name_of};

use crate::groups::{GROUP, STALL_LIMIT_BLOCKS, cut_off, grouped, impatient, roles, setup};
use crate::hearing::PAIRING_US;
use crate::mutants::assert_script_catches;
use crate::script::Script;

fn with_limit(stall_limit_blocks: u64) -> Setup {
    Setup { terms: Terms { stall_limit_blocks, ..setup().terms }, ..setup() }
}

/// Returns one that a node which misses those trades will take. It may refuse a later one, and then
/// counts no stall.
fn trade_past_a_payment(world: &mut World) -> Verdict<Transfer> {
    let payment = world.payment();
    world.trade(3)?;
    Ok(payment)
}

fn stays_open(world: &mut World) -> Verdict {
    world.run_blocks(4 * STALL_LIMIT_BLOCKS)?;
    assert_eq!(world.phase(0), Some(Phase::Open));
    Ok(())
}

/// The peers are gone. So is the partner of the node that is returned first, which formed a pair
/// while the second was cut off.
fn leaderless() -> Verdict<(World, [usize; 2])> {
    let (mut world, stays, [back, gone]) = grouped(impatient())?;
    cut_off(&mut world, back, &[stays, gone])?;
    world.run_us(PAIRING_US)?;
    [0, 1, gone].into_iter().for_each(|node| world.vanish(node));
    world.heal_all()?;
    world.run_blocks(4)?;
    assert_eq!(world.leader_of(GROUP), None);
    Ok((world, [stays, back]))
}

#[test]
fn two_nodes_with_no_leader_close_once_a_transfer_has_wanted_one_for_the_stall_limit() {
    assert_script_catches("never-close-without-a-leader", || {
        let (mut world, [stays, back]) = leaderless()?;
        stays_open(&mut world)?;
        world.pay(back, 1)?;
        world.run_blocks(STALL_LIMIT_BLOCKS - 4)?;
        let left = world.status_of(stays)?.ledger.and_then(|it| it.closes_in_blocks);
        assert!(left.is_some_and(|it| it > 0), "{left:?}");
        world.await_payouts(STALL_LIMIT_BLOCKS)?;
        world.finish()
    });
}

#[test]
fn an_order_to_close_at_the_one_with_no_ledger_is_carried_out_by_the_other() {
    assert_script_catches("keep-a-close-to-oneself", || {
        for (blind, is_other_wiped) in [(0, false), (1, false), (0, true)] {
            let (mut world, nodes) = leaderless()?;
            world.inject(Fault::LedgerCut { node: nodes[blind] })?;
            if is_other_wiped {
                world.wipe(nodes[1 - blind])?;
            }
            // A mate that has lost its disk vouches for nothing.
            let named = Request::CloseFrom { least_snapshot: world.saved() };
            let order = if is_other_wiped { named } else { Request::Close };
            assert_eq!(world.reply_to(nodes[blind], order)?, Some(Reply::AcceptedForNow));
            assert!(world.run_until(4, |it| it.phase(0) != Some(Phase::Open))?);
            assert_eq!(world.number_on_ledger(0), world.saved());
            let status = world.status_of(nodes[blind])?;
            assert_eq!(status.condition, Condition::Closing);
            assert_eq!(status.ledger.and_then(|it| it.closes_in_blocks), None);
        }
        Ok(())
    });
}

/// Has the nodes run for half the limit at a time, and be `away` in between, until they close.
fn counts_only_its_runs(
    world: &mut World,
    most_runs: u64,
    away: impl Fn(&mut World) -> Verdict,
) -> Verdict {
    let (limit_blocks, mut ran_blocks) = (world.setup.terms.stall_limit_blocks, 0);
    for _ in 0..most_runs {
        let before = world.blocks_mined;
        let is_closed = world.run_until(limit_blocks / 2, |it| it.phase(0) != Some(Phase::Open))?;
        ran_blocks += world.blocks_mined - before;
        if is_closed {
            // The transfer came a block before the first run.
            assert!(ran_blocks >= limit_blocks - 1, "{ran_blocks}");
            assert_eq!(world.number_on_ledger(0), world.saved());
            return Ok(());
        }
        away(world)?;
    }
    panic!("it never closed");
}

#[test]
fn their_count_leaves_out_the_time_that_they_were_held_up() {
    assert_script_catches("count-leaderless-gaps", || {
        let (mut world, nodes) = leaderless()?;
        world.pay(nodes[0], 1)?;
        counts_only_its_runs(&mut world, 5, |world| {
            nodes.into_iter().try_for_each(|node| world.inject(Fault::Pause { node }))?;
            world.run_blocks(2 * STALL_LIMIT_BLOCKS)?;
            world.heal_all()
        })
    });
}

/// The peers greet each new process, and sign nothing as they have no ledger.
#[test]
fn a_groups_count_outlasts_restarts_and_leaves_out_the_time_that_it_was_down() -> Verdict {
    // A run of 6 blocks is shorter than a start's grace, and all of those end after 40 blocks.
    for (limit_blocks, most_runs, is_pair) in
        [(40, 5, false), (40, 5, true), (12, 13, false), (12, 13, true)]
    {
        let (mut world, leader, [second, third]) = grouped(with_limit(limit_blocks))?;
        let nodes = &[leader, second, third][..3 - usize::from(is_pair)];
        if is_pair {
            world.vanish(third);
        }
        (0..2).try_for_each(|node| world.inject(Fault::LedgerCut { node }))?;
        world.run_us(PAIRING_US)?;
        world.pay(leader, 1)?;
        counts_only_its_runs(&mut world, most_runs, |world| {
            nodes.iter().for_each(|&node| world.crash(node, true));
            world.run_blocks(2 * limit_blocks)?;
            nodes.iter().try_for_each(|&node| world.start(node))
        })?;
    }
    Ok(())
}

/// As when a supervisor keeps restarting the node whose disk hangs.
#[test]
fn the_count_of_a_pair_with_no_leader_outlasts_restarts_of_one() {
    assert_script_catches("count-anew-after-a-restart", || {
        // To close by itself, that node needs a run in which it can find its disk hung.
        for (limit_blocks, is_partner_blind) in [(STALL_LIMIT_BLOCKS, false), (40, true)] {
            let (mut world, hung, [sound, gone]) = grouped(with_limit(limit_blocks))?;
            [0, 1, gone].into_iter().for_each(|node| world.vanish(node));
            world.run_us(PAIRING_US)?;
            world.inject(Fault::HungDisk { node: hung })?;
            if is_partner_blind {
                world.inject(Fault::LedgerCut { node: sound })?;
            }
            world.restart(hung)?;
            world.pay(sound, 1)?;
            counts_only_its_runs(&mut world, 5, |world| {
                assert_eq!(world.leader_of(GROUP), None);
                world.crash(hung, true);
                world.run_blocks(2 * STALL_LIMIT_BLOCKS)?;
                world.start(hung)
            })?;
        }
        Ok(())
    });
}

#[test]
fn one_node_alone_never_closes() {
    assert_script_catches("close-with-no-mate", || {
        let (mut world, leader, [lonely, other]) = grouped(impatient())?;
        cut_off(&mut world, lonely, &[leader, other])?;
        world.run_blocks(10)?;
        world.pay(lonely, 10)?;
        stays_open(&mut world)
    });
}

#[test]
fn nor_do_two_if_either_knows_of_a_postponement_or_has_lost_its_disk() {
    assert_script_catches("count-a-start-as-heard", || {
        let (mut world, [stays, back]) = leaderless()?;
        world.wipe(back)?;
        world.pay(stays, 1)?;
        stays_open(&mut world)?;
        assert_eq!(world.status_of(stays)?.close_held_by, Some(CloseHold::Unvouched));
        Ok(())
    });
    assert_script_catches("close-against-a-mate", || {
        let (mut world, [stays, back]) = leaderless()?;
        let reply = world.reply_to(back, Request::Postpone { blocks: 1_000 })?;
        assert!(matches!(reply, Some(Reply::Failed(Failure::Group(_)))), "{reply:?}");
        world.pay(stays, 1)?;
        stays_open(&mut world)?;
        assert_eq!(world.status_of(stays)?.close_held_by, Some(CloseHold::Postponed));
        Ok(())
    });
}

#[test]
fn a_postponement_given_at_any_node_binds_every_later_leader() -> Verdict {
    let (mut world, leader, [away, asked]) = grouped(impatient())?;
    (0..2).for_each(|peer| world.vanish(peer));
    world.crash(away, false);
    assert_eq!(world.reply_to(asked, Request::Postpone { blocks: 1_000 })?, Some(Reply::Accepted));
    world.start(away)?;
    world.pay(leader, 2)?;
    for _ in 0..4 {
        world.restart(roles(&world).0)?;
        stays_open(&mut world)?;
    }
    Ok(())
}

#[test]
fn the_world_notices_a_group_that_closes_within_its_postponement() {
    let script = || {
        let (mut world, leader, [asked, _]) = grouped(impatient())?;
        world.run_blocks(8)?;
        (0..2).for_each(|peer| world.vanish(peer));
        world.postpone(asked, 60)?;
        world.pay(leader, 2)?;
        world.crash(leader, false);
        world.run_blocks(3 * STALL_LIMIT_BLOCKS)
    };
    script().unwrap();
    let verdict = format!("{:?}", with_mutant("forget-a-postponement", script));
    assert!(verdict.contains("within its group's postponement"), "{verdict}");
}

#[test]
fn a_node_contests_with_a_certificate_that_only_its_mate_had() {
    assert_script_catches("share-no-certificate", || {
        let mut world = World::funded(Setup { members: 2, liars: 1, ..setup() }, 1)?;
        let (close, leader) = (world.stale_close(0).expect("it has a liar"), world.leader_of(0));
        let mut followers = world.machines(0);
        followers.retain(|&it| Some(it) != leader);
        world.crash(followers[0], false);
        world.run_blocks(4)?;
        assert!(matches!(world.pay(followers[1], 10)?, Some(Answer::Saved { .. })));
        world.run_blocks(1)?;
        leader.into_iter().chain([1]).for_each(|node| world.vanish(node));
        world.inject(Fault::LedgerCut { node: followers[1] })?;
        // It has seen the close by the time that it meets its mate.
        cut_off(&mut world, followers[0], &followers[1..])?;
        world.start(followers[0])?;
        world.offer(close);
        world.run_blocks(3)?;
        let [from, to] = [followers[0], followers[1]];
        [(from, to), (to, from)]
            .into_iter()
            .try_for_each(|(from, to)| world.heal(Fault::Cut { from, to }))?;
        // It has contested with what it had, so its next stage begins with the run.
        world.run_blocks(world.setup.terms.window_blocks - headwater_format::RUN_BEGINS_AT)?;
        assert_eq!(world.number_on_ledger(0), world.saved());
        Ok(())
    });
}

#[test]
fn the_last_follower_settles_a_head_that_all_have_agreed_to_end() {
    assert_script_catches("leave-the-end-to-the-leader", || {
        let (mut world, _, [last, _]) = grouped(setup())?;
        world.censor = |_| true;
        (0..3).for_each(|node| _ = world.ask(node, Request::End));
        world.run_blocks(2)?;
        (0..world.nodes.len()).filter(|&node| node != last).for_each(|node| world.vanish(node));
        world.run_blocks(1)?;
        world.censor = |_| false;
        world.await_payouts(0)?;
        world.finish()
    });
}

#[test]
fn the_last_node_gets_the_rounds_that_it_lacks_from_a_peer() {
    assert_script_catches("fetch-only-from-mates", || {
        let (mut world, leader, [last, other]) = grouped(setup())?;
        world.crash(last, false);
        let payment = world.payment();
        let saved = world.answer_to(leader, &payment)?;
        [leader, other].into_iter().for_each(|node| world.vanish(node));
        world.start(last)?;
        world.ask(0, Request::Close);
        world.await_payouts(0)?;
        world.run_blocks(30)?;
        assert_eq!(world.status_of(last)?.condition, Condition::Settled);
        assert_eq!(world.answer_to(last, &payment)?, saved);
        world.finish()
    });
}

#[test]
fn a_watchtower_gets_no_certificate_that_peers_first_showed_after_the_close() {
    assert_script_catches("give-the-tower-any-certificate", || {
        let (mut world, leader, _) = grouped(Setup { towers: 3, ..setup() })?;
        let saved = world.saved();
        (0..2).try_for_each(|node| world.inject(Fault::SlowDisk { node }))?;
        let payment = world.payment();
        world.send_transfer(leader, &payment);
        world.run_us(50_000)?;
        world.ask(leader, Request::Close);
        world.run_us(450_000)?;
        assert!(world.status_of(leader)?.certified > Some(saved));
        assert_eq!(world.number_at_tower(leader), saved);
        Ok(())
    });
}

#[test]
fn a_watchtower_that_was_away_does_not_vouch_for_a_node_that_has_lost_its_disk() {
    assert_script_catches("let-a-tower-vouch", || {
        let (mut world, down, [wiped, away]) = grouped(Setup { towers: 3, ..impatient() })?;
        let tower = Fault::TowerDown { node: GROUP };
        world.inject(tower)?;
        world.crash(away, false);
        world.trade(3)?;
        [0, 1, down].into_iter().for_each(|node| world.crash(node, false));
        let loss = Fault::LoseData { node: wiped, damage: Damage::Wipe };
        world.inject(loss)?;
        [tower, loss].into_iter().try_for_each(|fault| world.heal(fault))?;
        world.pay(wiped, 2)?;
        assert_eq!(world.status_of(wiped)?.close_held_by, Some(CloseHold::Unvouched));
        world.start(away)?;
        stays_open(&mut world)
    });
}

#[test]
fn a_leader_closes_although_no_follower_can_sync() {
    assert_script_catches("wait-for-hung-followers", || {
        for (is_third_down, hung) in [(true, 1), (false, 2), (false, 3)] {
            let (mut world, leader, [follower, third]) = grouped(impatient())?;
            if is_third_down {
                world.vanish(third);
            }
            world.run_blocks(4)?;
            (0..2).for_each(|peer| world.vanish(peer));
            for &node in &[follower, third, leader][..hung] {
                world.inject(Fault::HungDisk { node })?;
            }
            world.pay(leader, 1)?;
            let is_closed = |world: &World| world.phase(0) != Some(Phase::Open);
            assert!(world.run_until(4 * STALL_LIMIT_BLOCKS, is_closed)?, "with {hung} hung");
            assert_eq!(world.number_on_ledger(0), world.saved());
        }
        Ok(())
    });
}

#[test]
fn calls_at_followers_that_cannot_write_hold_up_no_close() {
    fn script(is_third_down: bool) -> Verdict {
        let (mut world, leader, [follower, third]) = grouped(impatient())?;
        if is_third_down {
            world.vanish(third);
        }
        world.run_blocks(4)?;
        (0..2).for_each(|peer| world.vanish(peer));
        for &node in &[follower, third][..if is_third_down { 1 } else { 2 }] {
            world.inject(Fault::FullDisk { node })?;
        }
        world.pay(leader, 0)?;
        let transfer = encode(&world.payment());
        let calls = 4 * STALL_LIMIT_BLOCKS * world.setup.block_us() / 100_000;
        for _ in 0..calls {
            if world.phase(0) == Some(Phase::Open) {
                world.submit(follower, vec![transfer.clone()]);
                world.run_us(100_000)?;
            }
        }
        assert_ne!(world.phase(0), Some(Phase::Open));
        assert_eq!(world.number_on_ledger(0), world.saved());
        Ok(())
    }
    assert_script_catches("lead-on-any-mates-calls", || script(false));
    assert_script_catches("lead-on-any-mates-calls", || script(true));
}

#[test]
fn a_follower_whose_disk_hangs_closes_although_its_leader_has_no_ledger() {
    assert_script_catches("lead-blind-with-hung-followers", || {
        let (mut world, leader, [follower, third]) = grouped(impatient())?;
        world.vanish(third);
        world.run_blocks(4)?;
        (0..2).for_each(|peer| world.vanish(peer));
        world.inject(Fault::HungDisk { node: follower })?;
        world.inject(Fault::LedgerCut { node: leader })?;
        world.pay(leader, 1)?;
        assert!(world.run_until(6 * STALL_LIMIT_BLOCKS, |it| it.phase(0) != Some(Phase::Open))?);
        assert_eq!(world.number_on_ledger(0), world.saved());
        Ok(())
    });
}

#[test]
fn two_nodes_close_if_a_disk_hangs_as_one_of_them_wins_a_term() {
    assert_script_catches("count-a-winner-as-leader", || {
        let (mut world, leader, nodes) = grouped(impatient())?;
        nodes.into_iter().for_each(|node| world.nodes[node].sync_us = Some(30_000));
        [0, 1, leader].into_iter().for_each(|node| world.vanish(node));
        let follows = |world: &mut World, node| {
            Ok(world.status_of(node)?.group.is_some_and(|it| it.role == NodeRole::Follower))
        };
        while follows(&mut world, nodes[0])? || follows(&mut world, nodes[1])? {
            world.run_us(100)?;
        }
        while !follows(&mut world, nodes[0])? && !follows(&mut world, nodes[1])? {
            world.run_us(100)?;
        }
        let node = nodes[usize::from(follows(&mut world, nodes[1])?)];
        world.inject(Fault::HungDisk { node })?;
        world.pay(node, 1)?;
        assert_eq!(world.leader_of(GROUP), None);
        assert!(world.run_until(4 * STALL_LIMIT_BLOCKS, |it| it.phase(0) != Some(Phase::Open))?);
        Ok(())
    });
}

/// As when a lone member has yet to be restarted as the third node.
#[test]
fn a_watchtower_does_not_vouch_for_two_new_nodes() {
    assert_script_catches("let-a-tower-vouch", || {
        let (mut world, old, new) = grouped(Setup { towers: 3, ..impatient() })?;
        world.crash(old, false);
        new.into_iter().try_for_each(|node| world.wipe(node))?;
        world.pay(new[0], 1)?;
        stays_open(&mut world)
    });
}

#[test]
fn a_node_that_was_away_starts_no_close_once_both_others_have_lost_their_disks() {
    assert_script_catches("count-a-start-as-heard", || {
        let (mut world, leader, [other, away]) = grouped(impatient())?;
        world.crash(away, false);
        let outdated = trade_past_a_payment(&mut world)?;
        (0..2).for_each(|peer| world.crash(peer, false));
        [leader, other].into_iter().try_for_each(|node| world.wipe(node))?;
        world.start(away)?;
        world.send_transfer(away, &outdated);
        world.pay(away, 1)?;
        stays_open(&mut world)?;
        world.restart(roles(&world).0)?;
        stays_open(&mut world)?;
        assert_eq!(world.status_of(away)?.close_held_by, Some(CloseHold::Unvouched));

        (0..2).try_for_each(|peer| world.start(peer))?;
        world.run_blocks(10)?;
        (0..2).for_each(|peer| world.vanish(peer));
        world.pay(away, 1)?;
        world.await_payouts(2 * STALL_LIMIT_BLOCKS)?;
        world.finish()
    });
}

#[test]
fn nor_does_it_once_one_has_lost_its_disk_and_the_other_is_retired() {
    assert_script_catches("count-a-start-as-heard", || {
        let (mut world, gone, [wiped, away]) = grouped(impatient())?;
        world.crash(away, false);
        let outdated = trade_past_a_payment(&mut world)?;
        [0, 1, gone].into_iter().for_each(|node| world.crash(node, false));
        world.wipe(wiped)?;
        world.start(away)?;
        world.run_blocks(2)?;
        let reply = world.reply_to(away, Request::Retire { node: name_of(gone) })?;
        assert_eq!(reply, Some(Reply::Accepted));
        world.send_transfer(away, &outdated);
        world.pay(away, 1)?;
        assert_eq!(world.leader_of(GROUP), Some(away));
        stays_open(&mut world)
    });
}

/// Two nodes are left: one that has missed payments, and one on a snapshot of its volume from before
/// those. The first saw `later` payments that the snapshot lacks.
fn after_a_restore(later: usize) -> Verdict<(World, [usize; 3])> {
    let (mut world, down, [restored, away]) = grouped(impatient())?;
    let snapshot = world.nodes[restored].disk.copy();
    if later > 0 {
        world.trade(later)?;
        world.run_blocks(3)?;
    }
    world.crash(away, false);
    let outdated = trade_past_a_payment(&mut world)?;
    [0, 1, down, restored].into_iter().for_each(|node| world.crash(node, false));
    world.inject(Fault::LoseData { node: restored, damage: Damage::Wipe })?;
    world.nodes[restored].disk = snapshot;
    [restored, away].into_iter().try_for_each(|node| world.start(node))?;
    world.send_transfer(away, &outdated);
    world.pay(away, 1)?;
    Ok((world, [down, restored, away]))
}

#[test]
fn two_nodes_that_were_restarted_start_no_close_until_they_have_heard_the_peers() {
    assert_script_catches("count-a-start-as-heard", || waits_for_the_peers_after_a_restore(0));
    assert_script_catches("count-a-start-as-heard", || waits_for_the_peers_after_a_restore(1));
}

fn waits_for_the_peers_after_a_restore(later: usize) -> Verdict {
    let (mut world, [down, restored, away]) = after_a_restore(later)?;
    stays_open(&mut world)?;
    [away, restored].into_iter().try_for_each(|node| world.restart(node))?;
    stays_open(&mut world)?;
    for node in [restored, away] {
        assert_eq!(world.status_of(node)?.close_held_by, Some(CloseHold::Unvouched));
    }

    [0, 1, down].into_iter().try_for_each(|node| world.start(node))?;
    world.require_level_groups(0)?;
    world.run_blocks(2)?;
    [0, 1, down].into_iter().for_each(|node| world.vanish(node));
    world.run_us(PAIRING_US)?;
    world.restart(restored)?;
    world.pay(away, 1)?;
    world.await_payouts(2 * STALL_LIMIT_BLOCKS)?;
    world.finish()
}

/// The node that is returned first has recovered from a lost disk. The second saw only the loss, and
/// is still cut off. All others are gone.
fn after_a_recovered_wipe() -> Verdict<(World, [usize; 2])> {
    let (mut world, leader, [wiped, away]) = grouped(impatient())?;
    world.run_blocks(3)?;
    cut_off(&mut world, wiped, &[leader])?;
    world.wipe(wiped)?;
    world.run_blocks(2)?;
    world.heal_all()?;
    cut_off(&mut world, away, &[0, 1, leader, wiped])?;
    world.trade(1)?;
    world.run_blocks(10)?;
    [0, 1, leader].into_iter().for_each(|node| world.vanish(node));
    [leader, wiped].repeat(20).into_iter().for_each(|node| world.reset_links(away, node));
    Ok((world, [wiped, away]))
}

#[test]
fn a_node_that_has_recovered_from_a_lost_disk_closes_with_a_mate_that_saw_only_the_loss() {
    assert_script_catches("never-close-without-a-leader", || {
        let (mut world, [_, away]) = after_a_recovered_wipe()?;
        world.heal_all()?;
        world.pay(away, 1)?;
        world.await_payouts(2 * STALL_LIMIT_BLOCKS)?;
        assert_eq!(world.number_on_ledger(0), world.saved());
        world.finish()
    });
}

/// No memory is left then, and both disks could be old copies.
#[test]
fn if_both_have_restarted_an_order_at_either_closes_on_all_that_was_saved() -> Verdict {
    for ordered in 0..2 {
        let (mut world, nodes) = after_a_recovered_wipe()?;
        nodes.into_iter().try_for_each(|node| world.restart(node))?;
        world.heal_all()?;
        world.pay(nodes[1], 1)?;
        stays_open(&mut world)?;
        assert_eq!(world.status_of(nodes[ordered])?.close_held_by, Some(CloseHold::Unvouched));
        world.reply_to(nodes[ordered], Request::CloseFrom { least_snapshot: world.saved() })?;
        world.await_payouts(0)?;
        assert_eq!(world.number_on_ledger(0), world.saved());
        world.finish()?;
    }
    Ok(())
}

/// A block's length in ms, and whether the peers come back.
const OUTAGES: [(u64, bool); 4] = [(500, true), (500, false), (1_625, true), (1_625, false)];

/// All lose the ledger for long while a payment waits. Returns the cuts of the group, its leader's
/// first, and those of its peers.
fn in_a_long_outage(block_ms: u64) -> Verdict<(World, [Fault; 3], [Fault; 2])> {
    // Under this limit, 5 blocks are few enough for the turns before a close.
    let mut setup = with_limit(40);
    setup.ledger.block_ms = block_ms;
    let (mut world, leader, [second, third]) = grouped(setup)?;
    let cut = |node| Fault::LedgerCut { node };
    let (peers, mut group) = ([0, 1].map(cut), [leader, second, third].map(cut));
    peers.iter().try_for_each(|&cut| world.inject(cut))?;
    world.run_blocks(8)?;
    assert_eq!(world.pay(leader, 2)?, None);
    group.iter().try_for_each(|&cut| world.inject(cut))?;
    world.run_blocks(45)?;
    assert_eq!(world.phase(0), Some(Phase::Open));
    // It may have handed over to a mate whose lease lasted a moment longer.
    group.sort_by_key(|it| *it != cut(roles(&world).0));
    Ok((world, group, peers))
}

fn closes_unless_they_return(mut world: World, peers: Option<[Fault; 2]>) -> Verdict {
    let is_closed = |world: &World| world.phase(0) != Some(Phase::Open);
    let Some(peers) = peers else {
        // The grace is 13 s from the first node's return, which was three blocks ago.
        let grace_blocks = 13_000_000 / world.setup.block_us();
        assert!(!world.run_until(grace_blocks - 4, is_closed)?, "it closed within the grace");
        assert!(world.run_until(5, is_closed)?, "it never closed");
        return Ok(());
    };
    peers.iter().try_for_each(|&cut| world.heal(cut))?;
    assert!(!world.run_until(50, is_closed)?, "it closed on reconnecting");
    world.trade(3)
}

/// The leader is back first, its peers 3 blocks later.
#[test]
fn a_group_that_is_back_on_the_ledger_waits_for_its_peers() -> Verdict {
    for (block_ms, are_peers_back) in OUTAGES {
        let (mut world, group, peers) = in_a_long_outage(block_ms)?;
        for cut in group {
            world.heal(cut)?;
            world.run_blocks(1)?;
        }
        closes_unless_they_return(world, are_peers_back.then_some(peers))?;
    }
    Ok(())
}

#[test]
fn so_does_a_next_leader_that_is_not_back_on_the_ledger_yet() {
    assert_script_catches("close-with-no-lease", next_leader_is_still_cut_off);
    assert_script_catches("spare-no-jump", next_leader_is_still_cut_off);
}

fn next_leader_is_still_cut_off() -> Verdict {
    for (block_ms, are_peers_back) in OUTAGES {
        let (mut world, [first, mates @ ..], peers) = in_a_long_outage(block_ms)?;
        let leader = roles(&world).0;
        world.heal(first)?;
        world.run_blocks(1)?;
        world.crash(leader, false);
        world.run_blocks(2)?;
        assert!(world.leader_of(GROUP).is_some(), "a mate leads by now");
        mates.iter().try_for_each(|&cut| world.heal(cut))?;
        world.start(leader)?;
        closes_unless_they_return(world, are_peers_back.then_some(peers))?;
    }
    Ok(())
}
