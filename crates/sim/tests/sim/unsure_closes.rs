//! A member starts no close while its watchtower may know more, or while the ledger is all that is
//! missing. Neither holds back an order that names its snapshot.

use headwater_format::Phase;
use headwater_head::{CloseHold, Condition, Failure, Reply, Request};
use headwater_sim::{Damage, Fault, GroupFault, Setup, Verdict, World};

use crate::groups::{STALL_LIMIT_BLOCKS, cut_off, grouped, impatient, setup};
use crate::mutants::assert_script_catches;
use crate::script::Script;

/// Both members are back on old disks, and only node 0's watchtower, which is down, has the rest.
fn restored_without_the_watchtower() -> Verdict<World> {
    let mut world = World::funded(Setup { members: 2, groups: 0, towers: 1, ..impatient() }, 1)?;
    world.trade(2)?;
    let backups = [0, 1].map(|node| (node, world.nodes[node].disk.copy()));
    world.trade(2)?;
    world.inject(Fault::TowerDown { node: 0 })?;
    (0..2).for_each(|node| world.crash(node, false));
    for (node, backup) in backups {
        world.wipe(node)?;
        world.crash(node, true);
        world.nodes[node].disk = backup;
    }
    (0..2).try_for_each(|node| world.start(node))?;
    world.run_blocks(3)?;
    Ok(world)
}

fn waits_for_the_watchtower(node: usize) -> Verdict {
    let mut world = restored_without_the_watchtower()?;
    assert_eq!(world.status_of(node)?.close_held_by, Some(CloseHold::Unvouched));
    world.heal(Fault::TowerDown { node: 0 })?;
    world.run_blocks(3)?;
    let status = world.status_of(node)?;
    assert_eq!(status.close_held_by, None);
    assert!(status.certified >= Some(world.saved()));
    Ok(())
}

#[test]
fn a_node_must_hear_its_watchtower() {
    assert_script_catches("close-before-the-watchtower", || waits_for_the_watchtower(0));
}

#[test]
fn until_then_it_vouches_for_no_peer() {
    assert_script_catches("vouch-before-the-watchtower", || waits_for_the_watchtower(1));
}

#[test]
fn with_its_peers_and_watchtower_gone_it_closes_on_an_order_that_names_its_snapshot() {
    assert_script_catches("obey-any-close", || {
        let mut world = World::funded(Setup { groups: 0, towers: 1, ..impatient() }, 1)?;
        world.trade(3)?;
        [1, 2].into_iter().for_each(|peer| world.vanish(peer));
        world.inject(Fault::TowerDown { node: 0 })?;
        world.restart(0)?;
        world.run_blocks(2)?;
        let (best, least) = (world.saved(), world.saved() + 1);
        for (order, reply) in [
            (Request::Close, Reply::Failed(Failure::Unvouched { best })),
            (
                Request::CloseFrom { least_snapshot: least },
                Reply::Failed(Failure::SnapshotTooOld { best, least }),
            ),
            (Request::CloseFrom { least_snapshot: best }, Reply::Accepted),
        ] {
            assert_eq!(world.phase(0), Some(Phase::Open));
            assert_eq!(world.reply_to(0, order)?, Some(reply));
            world.run_blocks(2)?;
        }
        world.await_payouts(0)?;
        world.finish()
    });
}

/// All see the ledger's blocks, and none gets an offer through, while a transfer waits at node 0.
fn outage_of_offers(world: &mut World, blocks: u64) -> Verdict {
    world.takes_no_offers = true;
    world.run_blocks(8)?;
    world.pay(0, 1)?;
    world.run_blocks(blocks)?;
    let status = world.status_of(0)?;
    // The command of release 0.8.0 fails at any hold that it does not know.
    assert_eq!((status.close_waits_for_ledger, status.close_held_by), (true, None));
    world.takes_no_offers = false;
    Ok(())
}

#[test]
fn an_outage_of_the_ledgers_offers_closes_no_healthy_head() {
    for rule in ["close-with-no-lease", "spare-only-a-jump", "outages-use-the-allowance"] {
        assert_script_catches(rule, || {
            let mut world = World::funded(Setup { groups: 0, ..impatient() }, 1)?;
            outage_of_offers(&mut world, 6 * STALL_LIMIT_BLOCKS)?;
            world.run_blocks(4 * STALL_LIMIT_BLOCKS)?;
            assert_eq!(world.phase(0), Some(Phase::Open));
            world.trade(3)
        });
    }
}

#[test]
fn outages_that_keep_coming_do_not_keep_a_head_open_whose_peer_has_vanished() -> Verdict {
    let mut world = World::funded(Setup { groups: 0, ..impatient() }, 1)?;
    [1, 2].into_iter().for_each(|peer| world.vanish(peer));
    outage_of_offers(&mut world, 2 * STALL_LIMIT_BLOCKS)?;
    for _ in 0..10 {
        for (takes_no_offers, blocks) in [(true, 8), (false, 3)] {
            world.takes_no_offers = takes_no_offers;
            world.run_blocks(blocks)?;
        }
        if world.phase(0) != Some(Phase::Open) {
            return Ok(());
        }
    }
    panic!("it never closed");
}

#[test]
fn a_group_closes_if_only_a_node_whose_disk_hangs_reaches_the_ledger() {
    assert_script_catches("take-any-untroubled-mate-for-an-heir", || {
        let (mut world, leader, [hung, blind]) = grouped(impatient())?;
        world.inject(Fault::HungDisk { node: hung })?;
        world.pay(leader, 2)?;
        world.run_us(8_000_000)?;
        [0, 1].into_iter().for_each(|peer| world.vanish(peer));
        world.pay(leader, 2)?;
        [leader, blind].into_iter().try_for_each(|node| world.inject(Fault::LedgerCut { node }))?;
        assert!(world.run_until(3 * STALL_LIMIT_BLOCKS, |it| it.phase(0) != Some(Phase::Open))?);
        Ok(())
    });
}

#[test]
fn a_group_closes_if_only_a_node_that_cannot_lead_reaches_the_ledger() {
    assert_script_catches("count-only-the-leaders-lease", || {
        let (mut world, leader, [broken, blind]) = grouped(impatient())?;
        [0, 1].into_iter().for_each(|peer| world.vanish(peer));
        world.inject(Fault::WriteErrors { node: broken })?;
        world.pay(leader, 2)?;
        [leader, blind].into_iter().try_for_each(|node| world.inject(Fault::LedgerCut { node }))?;
        assert!(world.run_until(3 * STALL_LIMIT_BLOCKS, |it| it.phase(0) != Some(Phase::Open))?);
        assert_eq!(world.number_on_ledger(0), world.saved());
        Ok(())
    });
}

#[test]
fn two_restored_members_neither_vote_nor_close_before_they_have_heard_the_third() {
    assert_script_catches("vote-before-hearing-peers", || {
        let mut world = World::funded(Setup { groups: 0, ..impatient() }, 1)?;
        let payment = world.payment();
        (0..2).for_each(|node| world.back_up(node));
        world.trade(3)?;
        world.inject(Fault::Crash { node: 2, loses_power: false })?;
        let losses = [0, 1].map(|node| Fault::LoseData { node, damage: Damage::OldCopy });
        losses.into_iter().try_for_each(|loss| world.inject(loss))?;
        losses.into_iter().try_for_each(|loss| world.heal(loss))?;
        world.send_transfer(0, &payment);
        world.run_blocks(3 * STALL_LIMIT_BLOCKS)?;
        assert_eq!(world.phase(0), Some(Phase::Open));
        assert_eq!(world.status_of(0)?.condition, Condition::Recovering);
        world.heal_all()?;
        world.run_blocks(3)?;
        world.trade(3)
    });
}

#[test]
fn a_node_or_a_group_that_has_heard_everyone_takes_a_plain_order() {
    fn exits_at(node: usize) -> Verdict {
        let (mut world, ..) = grouped(impatient())?;
        world.trade(3)?;
        world.exit(node)
    }
    assert_script_catches("refuse-any-plain-close", || exits_at(0));
    assert_script_catches("refuse-any-plain-close", || exits_at(crate::groups::GROUP));
}

#[test]
fn a_node_with_a_mate_and_no_leader_takes_a_plain_order() {
    assert_script_catches("no-witness-without-a-leader", || {
        let (mut world, leader, followers @ [asked, mate]) = grouped(impatient())?;
        world.inject(Fault::HungDisk { node: mate })?;
        cut_off(&mut world, leader, &followers)?;
        world.run_us(1_000_000)?;
        assert_eq!(world.leader_of(asked), None);
        world.order_close(asked)
    });
}

/// Its mates cannot elect another, so it wakes as the leader, and finds that they have hung up.
fn woken_leader() -> Verdict<(World, usize, [usize; 2])> {
    let (mut world, leader, [one, other]) = grouped(setup())?;
    cut_off(&mut world, one, &[other])?;
    let stuck = Fault::Group(GroupFault::Stuck { node: leader });
    world.inject(stuck)?;
    world.run_us(10_000_000)?;
    world.heal(stuck)?;
    assert_eq!(world.leader_of(leader), Some(leader));
    Ok((world, leader, [one, other]))
}

#[test]
fn a_leader_that_wakes_with_no_links_waits_for_a_mate_and_takes_a_plain_order() {
    assert_script_catches("refuse-a-close-before-a-mate-is-back", || {
        let (mut world, leader, _) = woken_leader()?;
        let reply = world.reply_to(leader, Request::Close)?;
        assert!(matches!(reply, Some(Reply::Accepted | Reply::AcceptedForNow)), "{reply:?}");
        world.await_payouts(0)?;
        world.finish()
    });
}

#[test]
fn it_refuses_at_the_deadline_if_no_mate_comes_back() -> Verdict {
    let (mut world, leader, mates) = woken_leader()?;
    mates.into_iter().for_each(|mate| world.vanish(mate));
    let (asked_us, best) = (world.now_us(), world.saved());
    let refusal = Reply::Failed(Failure::Unvouched { best });
    assert_eq!(world.reply_to(leader, Request::Close)?, Some(refusal));
    assert!(world.now_us() - asked_us <= 3_000_000);
    Ok(())
}

#[test]
fn a_peer_that_never_hears_its_watchtower_keeps_nobody_in_the_head() -> Verdict {
    for restarts in [false, true] {
        let mut world =
            World::funded(Setup { members: 2, groups: 0, towers: 1, ..impatient() }, 1)?;
        world.trade(2)?;
        world.inject(Fault::TowerDown { node: 0 })?;
        world.restart(0)?;
        if restarts {
            world.restart(1)?;
            world.run_blocks(2)?;
            let order = Request::CloseFrom { least_snapshot: world.saved() };
            assert_eq!(world.reply_to(1, order)?, Some(Reply::Accepted));
        } else {
            world.pay(1, 1)?;
        }
        assert!(world.run_until(2 * STALL_LIMIT_BLOCKS, |it| it.phase(0) != Some(Phase::Open))?);
        world.await_payouts(0)?;
        assert!(world.number_on_ledger(0) >= world.saved());
    }
    Ok(())
}

#[test]
fn a_node_whose_mates_have_gone_on_without_it_closes_only_on_a_named_snapshot() {
    let script = || {
        for was_leader in [false, true] {
            let (mut world, leader, [follower, third]) = grouped(impatient())?;
            world.trade(3)?;
            let (alone, mate) = if was_leader { (leader, follower) } else { (follower, leader) };
            for other in [mate, third, 0, 1] {
                world.inject(Fault::Cut { from: alone, to: other })?;
                world.inject(Fault::Cut { from: other, to: alone })?;
            }
            let payment = world.payment();
            assert!(world.answer_to(mate, &payment)?.is_final());
            [0, 1, mate, third].into_iter().for_each(|node| world.vanish(node));
            let reply = world.reply_to(alone, Request::Close)?;
            let Some(Reply::Failed(Failure::Unvouched { best } | Failure::CloseInDoubt { best })) =
                reply
            else {
                panic!("{reply:?}")
            };
            assert!(best < world.saved());
            world.run_us(2_000_000)?;
            assert_eq!(world.status_of(alone)?.close_held_by, Some(CloseHold::Unvouched));
            // By now it has no leader to pass the order to.
            let reply = world.reply_to(alone, Request::Close)?;
            assert_eq!(reply, Some(Reply::Failed(Failure::Unvouched { best })));
        }
        Ok(())
    };
    assert_script_catches("obey-with-no-mate", script);
    assert_script_catches("trust-a-silent-witness", script);
}

#[test]
fn its_status_keeps_that_doubt_through_a_close() {
    assert_script_catches("drop-doubts-in-a-close", || {
        let mut world = restored_without_the_watchtower()?;
        world.reply_to(1, Request::CloseFrom { least_snapshot: 0 })?;
        world.run_blocks(3)?;
        let status = world.status_of(0)?;
        assert_eq!((status.condition, status.is_tower_out), (Condition::Closing, true));
        assert!(status.unheard.is_some_and(|it| it.watchtower));
        world.heal(Fault::TowerDown { node: 0 })?;
        world.run_blocks(3)?;
        let status = world.status_of(0)?;
        assert_eq!((status.unheard, status.is_tower_out), (None, false));
        Ok(())
    });
}

#[test]
fn on_a_new_disk_with_its_peers_away_it_gives_no_figures() {
    assert_script_catches("count-by-the-ledgers-certificate", || {
        let mut world =
            World::funded(Setup { members: 2, groups: 0, towers: 0, ..impatient() }, 1)?;
        assert!(world.status_of(0)?.known_exit_amount().is_some());
        (0..2).for_each(|node| world.crash(node, false));
        world.wipe(0)?;
        world.run_blocks(3)?;
        let status = world.status_of(0)?;
        assert_eq!(status.known_exit_amount(), None);
        assert_eq!(status.ledger.map(|it| it.deposits_uncredited), Some(0));
        Ok(())
    });
}
