//! When a group replaces its leader, and what that costs. Times are virtual.

use headwater_head::{Request, Tuning};
use headwater_mutants::with_mutant;
use headwater_sim::{Fault, GroupFault, Setup, Verdict, World};

use crate::groups::{GROUP, cut_off, grouped, roles, setup, wait_us};
use crate::mutants::assert_script_catches;
use crate::script::Script;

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
fn a_frozen_leader_costs_no_more_after_hand_overs() {
    assert_script_catches("double-with-unrest", || {
        let (mut world, ..) = grouped(setup())?;
        for _ in 0..3 {
            let (leader, _) = roles(&world);
            world.ask(leader, Request::HandOver);
            world.run_us(500 * MS)?;
            assert_ne!(roles(&world).0, leader);
        }
        let (leader, [entrance, _]) = roles(&world);
        wait_us(&mut world, entrance)?;
        world.inject(Fault::Pause { node: leader })?;
        assert!(wait_us(&mut world, entrance)? < 300 * MS);
        world.heal_and_finish()
    });
}

/// How often a leader stands above a term, once peers have told it of its successor's.
fn outranks_its_successor() -> Verdict<u64> {
    let (mut world, old, followers) = grouped(setup())?;
    cut_off(&mut world, old, &followers)?;
    wait_us(&mut world, followers[0])?;
    let leading = |world: &mut World| {
        let (leader, _) = roles(world);
        Ok((leader, world.status_of(leader)?.group.map(|group| group.term)))
    };
    let successor = leading(&mut world)?;
    world.heal_all()?;
    world.require_level_groups(0)?;
    assert_eq!(leading(&mut world)?, successor);
    world.heal_and_finish()?;
    Ok(world.paths.count("group: stood above a term that a peer remembered"))
}

/// The successor stays even without the rule, as the old leader lacks its first entry.
#[test]
fn a_deposed_leader_does_not_take_its_successors_term_for_a_forgotten_one() {
    assert_eq!(outranks_its_successor(), Ok(0));
    assert_eq!(with_mutant("outrank-unconfirmed", outranks_its_successor), Some(Ok(1)));
}

#[test]
fn a_leader_that_hears_no_follower_steps_down_though_they_hear_it() -> Verdict {
    let (mut world, leader, followers) = grouped(setup())?;
    followers.into_iter().try_for_each(|from| world.inject(Fault::Cut { from, to: leader }))?;
    assert!(wait_us(&mut world, followers[0])? < 1_000 * MS);
    world.heal_and_finish()
}

fn reloads(world: &World) -> u64 {
    world.paths.count("a running node loaded its state again")
}

#[test]
fn a_leader_hands_over_at_any_step_of_a_round_and_keeps_its_state() {
    assert_script_catches("run-while-handing-over", || {
        for setup in [setup(), with_jobs()] {
            let (mut world, ..) = grouped(setup)?;
            for after_us in (0..3 * MS).step_by(50) {
                let (leader, payment) = (roles(&world).0, world.payment());
                let ticket = world.send_transfer(0, &payment);
                world.run_us(after_us)?;
                world.ask(leader, Request::HandOver);
                world.await_outcome(ticket)?;
                world.run_us(100 * MS)?;
                assert_ne!(roles(&world).0, leader);
            }
            assert_eq!(reloads(&world), 0);
            world.heal_and_finish()?;
        }
        Ok(())
    });
}

#[test]
fn a_leader_that_is_deposed_while_a_round_runs_keeps_its_state() -> Verdict {
    let (mut world, leader, [entrance, _]) = grouped(with_jobs())?;
    world.inject(Fault::Group(GroupFault::StuckExecution { node: leader }))?;
    wait_us(&mut world, entrance)?;
    world.heal_all()?;
    world.require_level_groups(0)?;
    assert_eq!(reloads(&world), 0);
    world.heal_and_finish()
}

#[test]
fn a_round_that_a_deposed_leader_ran_gives_way_to_the_one_that_was_logged() {
    assert_script_catches("keep-a-replaced-round", || {
        let (mut world, old, [one, other]) = grouped(with_jobs())?;
        world.inject(Fault::Group(GroupFault::StuckExecution { node: old }))?;
        (0..2).try_for_each(|node| world.inject(Fault::SlowDisk { node }))?;
        cut_off(&mut world, old, &[one, other])?;
        let payment = world.payment();
        world.send_transfer(old, &payment);
        world.run_us(20 * MS)?;
        // No follower has its seal and both peers forget it, so the next leader makes another.
        cut_off(&mut world, old, &[0, 1])?;
        [0, 1].into_iter().for_each(|peer| world.crash(peer, true));
        [0, 1].into_iter().try_for_each(|peer| world.start(peer))?;
        wait_us(&mut world, one)?;
        world.heal_all()?;
        world.require_level_groups(0)?;
        assert_eq!(reloads(&world), 1);
        world.heal_and_finish()
    });
}

#[test]
fn a_follower_whose_state_lags_still_counts_and_then_reads_its_own_disk() {
    assert_script_catches("never-read-own-log", || {
        let (mut world, leader, [slow, other]) = grouped(with_jobs())?;
        let stuck = Fault::Group(GroupFault::StuckExecution { node: slow });
        world.inject(stuck)?;
        world.inject(Fault::Pause { node: other })?;
        // More rounds than a node keeps in memory.
        (0..600).try_for_each(|_| wait_us(&mut world, leader).map(drop))?;
        world.run_blocks(1)?;
        cut_off(&mut world, slow, &[leader])?;
        world.heal(stuck)?;
        world.run_blocks(2)?;
        assert_eq!((world.status_of(slow)?.saved, reloads(&world)), (world.saved(), 0));
        world.heal_and_finish()
    });
}

#[test]
fn a_leader_that_is_silently_cut_from_its_peers_is_replaced_within_a_second() {
    assert_script_catches("never-knock", || {
        for (outward, inward) in [(true, true), (true, false), (false, true)] {
            for is_at_peer in [false, true] {
                let (mut world, leader, [follower, _]) = grouped(setup())?;
                world.run_blocks(4)?;
                for peer in [0, 1] {
                    let cuts = [(outward, leader, peer), (inward, peer, leader)];
                    for (_, from, to) in cuts.into_iter().filter(|(is_cut, ..)| *is_cut) {
                        world.inject(Fault::Cut { from, to })?;
                    }
                }
                let waited_us = wait_us(&mut world, if is_at_peer { 0 } else { follower })?;
                assert!(waited_us < 1_000 * MS, "{outward} {inward} {is_at_peer}: {waited_us}");
                world.heal_and_finish()?;
            }
        }
        Ok(())
    });
}

#[test]
fn a_peer_that_is_only_held_up_causes_no_hand_over() -> Verdict {
    let (mut world, leader, [entrance, _]) = grouped(setup())?;
    for pause_ms in (300..3_000).step_by(170) {
        world.inject_for(Fault::Pause { node: 0 }, pause_ms * MS)?;
        wait_us(&mut world, entrance)?;
        assert_eq!(world.leader_of(GROUP), Some(leader));
    }
    world.heal_and_finish()
}

#[test]
fn a_peer_that_answers_only_followers_gets_one_hand_over_from_each_node() {
    assert_script_catches("hand-over-for-ever", || {
        let (mut world, mut leader, [entrance, _]) = grouped(setup())?;
        cut_off(&mut world, leader, &[0])?;
        let payment = world.payment();
        world.send_transfer(entrance, &payment);
        let until_us = world.now_us() + 20_000 * MS;
        while world.now_us() < until_us {
            world.run_us(200)?;
            if let Some(next) = world.leader_of(GROUP).filter(|&it| it != leader) {
                world.heal_all()?;
                cut_off(&mut world, next, &[0])?;
                leader = next;
            }
        }
        assert!((1..=3).contains(&world.paths.count("group: handed over for a peer")));
        world.heal_and_finish()
    });
}
