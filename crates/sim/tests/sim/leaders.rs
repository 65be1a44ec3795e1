//! When a group replaces its leader, and what that costs. Times are virtual.

use headwater_head::Tuning;
use headwater_sim::{Fault, GroupFault, Setup, Verdict};

use crate::groups::{GROUP, grouped, roles, setup, wait_us};
use crate::mutants::assert_script_catches;

const MS: u64 = 1_000;

/// Every round runs as a job.
fn with_jobs() -> Setup {
    Setup { tuning: Tuning { inline_transfers: 0, ..setup().tuning }, ..setup() }
}

#[test]
fn a_leader_that_is_only_busy_stays() {
    assert_script_catches("ignore-beats", || {
        let (mut world, leader, [entrance, _]) = grouped(setup())?;
        for _ in 0..5 {
            world.inject_for(Fault::Group(GroupFault::Stuck { node: leader }), 1_000 * MS)?;
            wait_us(&mut world, entrance)?;
            assert_eq!(world.leader_of(GROUP), Some(leader));
        }
        world.heal_and_finish()
    });
}

#[test]
fn beats_do_not_keep_a_stuck_leader_in_office() {
    fn script(fault: fn(usize) -> GroupFault) -> Verdict {
        let (mut world, leader, [entrance, _]) = grouped(with_jobs())?;
        world.inject(Fault::Group(fault(leader)))?;
        assert!(wait_us(&mut world, entrance)? < 2_400 * MS);
        world.heal_and_finish()
    }
    assert_script_catches("beat-while-stuck", || script(|node| GroupFault::Stuck { node }));
    assert_script_catches("lead-while-stuck", || {
        script(|node| GroupFault::StuckExecution { node })
    });
}

#[test]
fn a_frozen_leader_costs_no_more_after_a_rolling_restart() -> Verdict {
    let (mut world, ..) = grouped(setup())?;
    for _ in 0..3 {
        let stop = Fault::Group(GroupFault::Stop { node: roles(&world).0 });
        world.inject_for(stop, 500 * MS)?;
        world.run_us(3_000 * MS)?;
    }
    let (leader, [entrance, _]) = roles(&world);
    world.inject(Fault::Pause { node: leader })?;
    assert!(wait_us(&mut world, entrance)? < 300 * MS);
    world.heal_and_finish()
}

#[test]
fn a_leader_that_hears_no_follower_steps_down_though_they_hear_it() -> Verdict {
    let (mut world, leader, followers) = grouped(setup())?;
    followers.into_iter().try_for_each(|from| world.inject(Fault::Cut { from, to: leader }))?;
    assert!(wait_us(&mut world, followers[0])? < 1_000 * MS);
    world.heal_and_finish()
}
