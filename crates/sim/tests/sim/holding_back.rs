//! A close cannot be taken back. When a member starts one by itself, and when it holds back.

use headwater_format::{Answer, Phase, Refusal, Terms};
use headwater_head::{CloseHold, Condition, RECONNECT_US, Reply, Request};
use headwater_sim::{BadEndpoint, Damage, Fault, Setup, Verdict, World};

use crate::groups::{GROUP, cut_off, grouped, roles, setup};
use crate::script::Script;

const LIMIT_BLOCKS: u64 = 30;

fn impatient(setup: Setup) -> Setup {
    Setup { terms: Terms { stall_limit_blocks: LIMIT_BLOCKS, ..setup.terms }, ..setup }
}

fn traded(setup: Setup) -> Verdict<World> {
    let mut world = World::funded(impatient(setup), 1)?;
    world.trade(4)?;
    world.run_blocks(2)?;
    Ok(world)
}

/// Every other member stops, and a payment waits at `node`.
fn stall(world: &mut World, node: usize) -> Verdict {
    let others =
        (0..world.nodes.len()).filter(|&it| world.nodes[it].member != world.nodes[node].member);
    others.collect::<Vec<_>>().into_iter().for_each(|other| world.crash(other, false));
    assert_eq!(world.pay(node, 2)?, None);
    Ok(())
}

/// Node 0's peers lose the ledger, and a payment waits there. They still greet it at each start.
fn stall_among_peers(world: &mut World) -> Verdict {
    (1..3).try_for_each(|node| world.inject(Fault::LedgerCut { node }))?;
    world.run_blocks(8)?;
    assert_eq!(world.pay(0, 2)?, None);
    Ok(())
}

fn stays_open_for(world: &mut World, blocks: u64) -> Verdict<bool> {
    Ok(!world.run_until(blocks, |world| world.phase(0) != Some(Phase::Open))?)
}

fn start_all(world: &mut World) -> Verdict {
    (0..world.nodes.len()).try_for_each(|node| world.start(node))?;
    world.run_blocks(4)
}

#[test]
fn a_node_on_a_new_disk_starts_no_close_before_every_peer_has_been_heard() -> Verdict {
    let mut world = traded(Setup::default())?;
    [1, 2].into_iter().for_each(|peer| world.crash(peer, false));
    world.wipe(0)?;
    assert!(stays_open_for(&mut world, 2 * LIMIT_BLOCKS)?);
    // It then has all that one peer has, and its log shows no loss.
    world.start(1)?;
    world.run_blocks(4)?;
    world.crash(1, false);
    world.restart(0)?;
    assert_eq!(world.pay(0, 2)?, None);
    assert!(stays_open_for(&mut world, 2 * LIMIT_BLOCKS)?);
    start_all(&mut world)?;
    world.trade(3)?;
    stall(&mut world, 0)?;
    assert!(!stays_open_for(&mut world, LIMIT_BLOCKS + 4)?);
    Ok(())
}

/// It may have gone on saving without its watchtower.
#[test]
fn its_watchtower_does_not_vouch_for_it_and_its_operator_can_still_close() -> Verdict {
    for is_tower_new in [true, false] {
        let mut world = traded(Setup { towers: 1, ..Setup::default() })?;
        (0..3).for_each(|node| world.crash(node, false));
        if is_tower_new {
            world.inject(Fault::TowerLosesData { node: 0, has_old_copy: false })?;
        }
        world.wipe(0)?;
        world.heal_all()?;
        world.run_blocks(4)?;
        world.restart(0)?;
        assert_eq!(world.pay(0, 2)?, Some(Answer::Refused(Refusal::CatchingUp)));
        assert!(stays_open_for(&mut world, 2 * LIMIT_BLOCKS)?);
        if !is_tower_new {
            world.ask(0, Request::CloseFrom { least_snapshot: world.saved() });
            assert!(!stays_open_for(&mut world, 6)?);
        }
    }
    Ok(())
}

#[test]
fn a_replaced_process_leaves_the_head_open_however_long_it_slept() -> Verdict {
    for asleep_blocks in [3, 3 * LIMIT_BLOCKS] {
        let mut world = traded(Setup::default())?;
        world.inject(Fault::Pause { node: 1 })?;
        assert_eq!(world.pay(0, 3)?, None);
        world.inject(Fault::Pause { node: 0 })?;
        world.heal(Fault::Pause { node: 1 })?;
        world.start_twin(0, true)?;
        world.run_blocks(asleep_blocks)?;
        world.heal(Fault::Pause { node: 0 })?;
        assert!(stays_open_for(&mut world, 2 * LIMIT_BLOCKS)?);
        let status = world.status_of(0)?;
        assert_eq!((status.condition, status.soonest_close()), (Condition::Halted, None));
        world.trade(3)?;
    }
    Ok(())
}

#[test]
fn nor_does_it_close_once_it_is_restarted_with_no_link() -> Verdict {
    let mut world = traded(Setup::default())?;
    world.start_twin(0, true)?;
    world
        .wait_for("the twin", |world| world.paths.count("process fenced off by a newer one") > 0)?;
    world.run_blocks(2)?;
    cut_off(&mut world, 0, &[1, 2])?;
    world.restart(0)?;
    assert_eq!(world.pay(0, 2)?, None);
    assert!(stays_open_for(&mut world, 2 * LIMIT_BLOCKS)?);
    Ok(())
}

#[test]
fn the_open_rounds_of_a_backup_that_nothing_gives_away_start_no_close() -> Verdict {
    let mut world = traded(Setup::default())?;
    let (payment, before) = (world.payment(), world.saved());
    world.send_transfer(1, &payment);
    world.wait_for("a round", |world| {
        world.nodes[0].db().is_some_and(|it| it.rounds().end > before + 1)
    })?;
    world.back_up(0);
    world.run_blocks(1)?;
    world.trade(3)?;
    [1, 2].into_iter().for_each(|peer| world.crash(peer, false));
    world.inject_for(Fault::LoseData { node: 0, damage: Damage::OldCopy }, 1_000)?;
    assert!(stays_open_for(&mut world, 2 * LIMIT_BLOCKS)?);
    Ok(())
}

#[test]
fn a_count_that_ran_out_while_the_node_was_down_leaves_it_time_for_a_lease() -> Verdict {
    let mut setup = Setup::default();
    setup.ledger.block_ms = 20_000;
    let mut world = traded(setup)?;
    stall(&mut world, 0)?;
    world.reply_to(0, Request::Postpone { blocks: LIMIT_BLOCKS + 4 })?;
    world.run_blocks(LIMIT_BLOCKS + 2)?;
    world.crash(0, true);
    world.run_blocks(8)?;
    start_all(&mut world)?;
    assert!(stays_open_for(&mut world, LIMIT_BLOCKS)?);
    world.trade(3)
}

#[test]
fn a_stuck_url_at_a_start_shortens_no_postponement() -> Verdict {
    let mut world = traded(Setup::default())?;
    world.inject(Fault::Endpoint { node: 0, is: BadEndpoint::Stuck })?;
    world.run_blocks(3 * LIMIT_BLOCKS)?;
    world.restart(0)?;
    world.run_us(100_000)?;
    world.reply_to(0, Request::Postpone { blocks: 2 * LIMIT_BLOCKS })?;
    stall(&mut world, 0)?;
    world.heal_all()?;
    assert!(stays_open_for(&mut world, 2 * LIMIT_BLOCKS - 2)?);
    assert!(!stays_open_for(&mut world, 10)?);
    Ok(())
}

#[test]
fn a_postponement_outlasts_a_power_cut_and_then_runs_out() -> Verdict {
    let mut world = traded(Setup::default())?;
    stall_among_peers(&mut world)?;
    let order = Request::Postpone { blocks: 3 * LIMIT_BLOCKS };
    assert_eq!(world.reply_to(0, order)?, Some(Reply::Accepted));
    world.crash(0, true);
    world.start(0)?;
    assert!(stays_open_for(&mut world, 3 * LIMIT_BLOCKS - 2)?);
    assert!(!stays_open_for(&mut world, 6)?);
    Ok(())
}

#[test]
fn one_ordered_with_no_view_of_the_ledger_runs_from_the_next_view() -> Verdict {
    let mut world = traded(Setup::default())?;
    world.run_blocks(3 * LIMIT_BLOCKS)?;
    stall_among_peers(&mut world)?;
    world.inject(Fault::LedgerCut { node: 0 })?;
    world.restart(0)?;
    let order = Request::Postpone { blocks: 2 * LIMIT_BLOCKS };
    assert_eq!(world.reply_to(0, order)?, Some(Reply::Accepted));
    world.run_blocks(2)?;
    world.heal(Fault::LedgerCut { node: 0 })?;
    assert!(stays_open_for(&mut world, 2 * LIMIT_BLOCKS - 2)?);
    assert!(!stays_open_for(&mut world, 10)?);
    Ok(())
}

#[test]
fn a_restart_keeps_the_count_and_adds_nothing_for_the_time_between() -> Verdict {
    let mut world = traded(Setup::default())?;
    stall_among_peers(&mut world)?;
    world.run_blocks(LIMIT_BLOCKS / 2)?;
    world.crash(0, true);
    world.run_blocks(3 * LIMIT_BLOCKS)?;
    world.start(0)?;
    assert!(stays_open_for(&mut world, LIMIT_BLOCKS / 2 - 4)?);
    assert!(!stays_open_for(&mut world, 8)?);
    Ok(())
}

#[test]
fn a_node_that_is_restarted_every_few_blocks_still_closes() -> Verdict {
    let mut world = traded(Setup::default())?;
    stall_among_peers(&mut world)?;
    world.run_blocks(LIMIT_BLOCKS - 5)?;
    for _ in 0..50 {
        world.restart(0)?;
        world.run_blocks(3)?;
    }
    assert_ne!(world.phase(0), Some(Phase::Open));
    Ok(())
}

#[test]
fn a_count_that_a_restart_took_over_ends_once_the_head_saves() -> Verdict {
    let mut world = traded(Setup::default())?;
    world.crash(1, false);
    // A read leaves nothing in the log.
    world.reply_to(0, Request::Barrier)?;
    (0..3).for_each(|node| world.crash(node, false));
    start_all(&mut world)?;
    assert!(stays_open_for(&mut world, 2 * LIMIT_BLOCKS)?);
    assert_eq!(world.status_of(0)?.condition, Condition::Saving);
    Ok(())
}

#[test]
fn no_change_of_leader_begins_the_count_anew() -> Verdict {
    for term_us in [400_000, 3_000_000] {
        let (mut world, leader, _) = grouped(impatient(setup()))?;
        stall(&mut world, leader)?;
        let limit_us = world.now_us() + (LIMIT_BLOCKS + 6) * world.setup.block_us();
        while world.phase(0) == Some(Phase::Open) {
            assert!(world.now_us() < limit_us, "terms of {term_us} us keep the head open");
            world.ask(GROUP, Request::HandOver);
            world.run_us(term_us)?;
        }
    }
    Ok(())
}

#[test]
fn nor_does_it_leave_a_count_running_in_a_head_that_saves() -> Verdict {
    let (mut world, ..) = grouped(impatient(setup()))?;
    for _ in 0..3 {
        let payment = world.payment();
        let ticket = world.send_transfer(GROUP, &payment);
        world.run_us(1_500)?;
        world.restart(roles(&world).0)?;
        world.run_blocks(LIMIT_BLOCKS)?;
        assert_ne!(world.outcome(ticket), Some(Answer::Pending));
    }
    assert!(stays_open_for(&mut world, LIMIT_BLOCKS)?);
    world.trade(3)
}

#[test]
fn a_hung_disk_keeps_no_close_from_the_ledger() -> Verdict {
    let mut world = traded(Setup::default())?;
    world.inject(Fault::HungDisk { node: 0 })?;
    [1, 2].into_iter().for_each(|peer| world.crash(peer, false));
    assert_eq!(world.reply_to(0, Request::Close)?, Some(Reply::AcceptedForNow));
    assert!(world.status_of(0)?.obstacle.is_some_and(|it| it.contains("disk")));
    world.await_payouts(0).map(drop)
}

#[test]
fn an_order_that_a_failed_log_cannot_keep_says_so() -> Verdict {
    let mut world = traded(Setup::default())?;
    world.inject(Fault::FailedSync { node: 0 })?;
    for order in [Request::Postpone { blocks: 5 }, Request::End, Request::Close] {
        assert_eq!(world.reply_to(0, order)?, Some(Reply::AcceptedForNow));
    }
    world.await_payouts(0).map(drop)
}

#[test]
fn an_erased_final_block_waits_for_no_postponement_and_is_not_forgotten() -> Verdict {
    for is_unvouched in [false, true] {
        let mut world = traded(Setup::default())?;
        [1, 2].into_iter().for_each(|peer| world.crash(peer, false));
        if is_unvouched {
            world.wipe(0)?;
        }
        world.run_blocks(20)?;
        world.reply_to(0, Request::Postpone { blocks: 1_000 })?;
        world.ledger.break_finality(12);
        world.run_blocks(3)?;
        world.restart(0)?;
        world.run_blocks(3)?;
        let expected = if is_unvouched { Condition::Halted } else { Condition::Closing };
        assert_eq!(world.status_of(0)?.condition, expected);
    }
    Ok(())
}

#[test]
fn members_that_all_lost_the_ledger_for_long_save_what_waits_and_do_not_close() -> Verdict {
    let mut world = traded(Setup::default())?;
    // One is first to lose it, so the others have begun to count.
    world.inject(Fault::LedgerCut { node: 2 })?;
    world.run_blocks(8)?;
    assert_eq!(world.pay(0, 2)?, None);
    (0..2).try_for_each(|node| world.inject(Fault::LedgerCut { node }))?;
    world.run_blocks(2 * LIMIT_BLOCKS)?;
    for node in 0..3 {
        world.heal(Fault::LedgerCut { node })?;
        world.run_blocks(1)?;
    }
    assert!(stays_open_for(&mut world, LIMIT_BLOCKS)?);
    world.trade(3)
}

#[test]
fn a_member_that_is_back_on_the_ledger_soon_closes_if_the_stall_goes_on() -> Verdict {
    let mut world = traded(Setup::default())?;
    stall(&mut world, 0)?;
    world.inject(Fault::LedgerCut { node: 0 })?;
    world.run_blocks(2 * LIMIT_BLOCKS)?;
    world.heal(Fault::LedgerCut { node: 0 })?;
    let grace_blocks = RECONNECT_US / world.setup.block_us();
    assert!(!stays_open_for(&mut world, grace_blocks + 2)?);
    Ok(())
}

#[test]
fn short_blocks_leave_peers_time_to_give_up_a_dial_and_find_the_ledger_again() -> Verdict {
    let mut setup = Setup::default();
    setup.ledger.block_ms = 200;
    let mut world = traded(setup)?;
    world.inject(Fault::LedgerCut { node: 2 })?;
    world.run_blocks(8)?;
    assert_eq!(world.pay(0, 2)?, None);
    (0..2).try_for_each(|node| world.inject(Fault::LedgerCut { node }))?;
    world.run_blocks(2 * LIMIT_BLOCKS)?;
    world.heal(Fault::LedgerCut { node: 0 })?;
    world.run_us(12_000_000)?;
    world.heal_all()?;
    assert!(stays_open_for(&mut world, LIMIT_BLOCKS)?);
    world.trade(3)
}

#[test]
fn no_hold_keeps_the_last_member_from_leaving_on_its_operators_order() -> Verdict {
    for hold in [CloseHold::Postponed, CloseHold::Unvouched] {
        let (mut world, leader, followers) = grouped(impatient(setup()))?;
        (0..2).for_each(|peer| world.vanish(peer));
        if hold == CloseHold::Postponed {
            world.reply_to(leader, Request::Postpone { blocks: 1_000 })?;
        } else {
            // A lone member that has just become a group has two empty nodes too.
            followers.into_iter().for_each(|node| world.crash(node, false));
            followers.into_iter().try_for_each(|node| world.wipe(node))?;
        }
        world.pay(leader, 2)?;
        assert!(stays_open_for(&mut world, 2 * LIMIT_BLOCKS)?);
        assert_eq!(world.status_of(leader)?.close_held_by, Some(hold));
        world.exit(leader)?;
    }
    Ok(())
}
