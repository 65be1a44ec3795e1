//! Work that takes ten times as long as a group waits for a leader that has stopped.

use headwater_format::Answer;
use headwater_head::{STUCK_US, Tuning};
use headwater_sim::{Fault, GroupFault, Processor, Setup, Verdict, World};

use crate::groups::{GROUP, grouped, roles, setup, wait_us};
use crate::mutants::assert_script_catches;
use crate::script::Script;

const LONG_US: u64 = 10 * STUCK_US;

/// Every round runs as a job.
fn with_jobs() -> Verdict<(World, usize, [usize; 2])> {
    grouped(Setup { tuning: Tuning { inline_transfers: 0, ..setup().tuning }, ..setup() })
}

/// The first payment goes by an old height, and may have expired.
fn trade_after_a_rest(world: &mut World) -> Verdict {
    world.pay(0, 100)?;
    world.trade(6)
}

/// Has three payments saved, one after another. Returns how often the leader changed.
fn trade_with(processor: Processor) -> Verdict<(World, usize)> {
    let (mut world, mut leader, _) = with_jobs()?;
    let (machines, mut changes) = (world.machines(GROUP), 0);
    machines.iter().for_each(|&node| world.nodes[node].processor = Some(processor));
    for _ in 0..3 {
        let (payment, until_us) = (world.payment(), world.now_us() + 8 * LONG_US);
        let ticket = world.send_transfer(0, &payment);
        while world.outcome(ticket).is_none() && world.now_us() < until_us {
            world.run_us(STUCK_US / 20)?;
            let now = world.leader_of(GROUP).unwrap_or(leader);
            changes += usize::from(std::mem::replace(&mut leader, now) != now);
        }
        assert!(matches!(world.outcome(ticket), Some(Answer::Saved { .. })));
    }
    machines.iter().for_each(|&node| world.nodes[node].processor = None);
    Ok((world, changes))
}

#[test]
fn a_leader_stays_while_its_long_round_gets_further() {
    assert_script_catches("time-the-whole-round", || {
        let (mut world, changes) = trade_with(Processor::new(LONG_US, 0))?;
        assert_eq!(changes, 0);
        world.heal_and_finish()
    });
}

#[test]
fn a_round_that_shows_no_progress_deposes_each_node_once_at_most() {
    assert_script_catches("give-each-try-the-same-time", || {
        let (mut world, changes) = trade_with(Processor::new(LONG_US, 0).silent())?;
        assert!(changes <= 3, "the leader changed {changes} times");
        // A leader that really stops is soon replaced as quickly as before.
        world.run_us(2 * LONG_US)?;
        trade_after_a_rest(&mut world)?;
        let (node, [entrance, _]) = roles(&world);
        world.inject(Fault::Group(GroupFault::StuckExecution { node }))?;
        assert!(wait_us(&mut world, entrance)? < STUCK_US * 6 / 5);
        world.heal_and_finish()
    });
}

/// Holds up the threads that vote at those nodes under every new leader, until one outlasts that.
fn outlast(held: fn(usize, [usize; 2]) -> Vec<usize>) -> Verdict {
    let (mut world, ..) = grouped(setup())?;
    for _ in 0..16 {
        let (leader, followers) = roles(&world);
        for node in held(leader, followers) {
            world.inject_for(Fault::Group(GroupFault::Stuck { node }), LONG_US)?;
        }
        let mut has_stayed = true;
        for _ in 0..240 {
            world.run_us(LONG_US / 200)?;
            has_stayed &= world.leader_of(GROUP) == Some(leader);
        }
        if has_stayed {
            trade_after_a_rest(&mut world)?;
            let (node, [entrance, _]) = roles(&world);
            world.inject(Fault::Group(GroupFault::Stuck { node }))?;
            assert!(wait_us(&mut world, entrance)? < STUCK_US * 6 / 5);
            return world.heal_and_finish();
        }
    }
    panic!("every leader was deposed");
}

#[test]
fn work_that_holds_up_every_leader_gets_more_time() {
    assert_script_catches("wait-for-each-leader-alike", || outlast(|leader, _| vec![leader]));
}

#[test]
fn so_does_work_that_holds_up_both_followers() {
    assert_script_catches("wait-for-each-leader-alike", || outlast(|_, both| both.into()));
}
