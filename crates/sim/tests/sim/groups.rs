//! Member 2 is a group of nodes 2, 3 and 4. Each rule of a group has a script that needs it.

use headwater_format::{Answer, Phase, Terms};
use headwater_head::{Reply, Request, Tuning};
use headwater_sim::{Damage, Fault, GroupFault, Setup, Verdict, World, name_of};

use crate::mutants::assert_script_catches;
use crate::restarts::bulky_chain;
use crate::script::Script;

pub const GROUP: usize = 2;
const MS: u64 = 1_000;
pub const STALL_LIMIT_BLOCKS: u64 = 12;

pub fn setup() -> Setup {
    Setup { groups: 1, hiccup_us: 100, ..Setup::default() }
}

pub fn impatient() -> Setup {
    Setup { terms: Terms { stall_limit_blocks: STALL_LIMIT_BLOCKS, ..setup().terms }, ..setup() }
}

/// With its leader and its followers.
pub fn grouped(setup: Setup) -> Verdict<(World, usize, [usize; 2])> {
    let mut world = World::funded(setup, 1)?;
    world.trade(3)?;
    world.run_blocks(1)?;
    let (leader, followers) = roles(&world);
    Ok((world, leader, followers))
}

pub fn roles(world: &World) -> (usize, [usize; 2]) {
    let leader = world.leader_of(GROUP).expect("it has a leader");
    let followers: Vec<_> = world.machines(GROUP).into_iter().filter(|&it| it != leader).collect();
    (leader, [followers[0], followers[1]])
}

pub fn cut_off(world: &mut World, node: usize, others: &[usize]) -> Verdict {
    others.iter().try_for_each(|&far| {
        world.inject(Fault::Cut { from: node, to: far })?;
        world.inject(Fault::Cut { from: far, to: node })
    })
}

/// How long a payment at `node` takes to be saved.
pub fn wait_us(world: &mut World, node: usize) -> Verdict<u64> {
    let (since_us, payment) = (world.now_us(), world.payment());
    let answer = world.answer_to(node, &payment)?;
    assert!(matches!(answer, Answer::Saved { .. }), "node {node} gave {answer:?}");
    Ok(world.now_us() - since_us)
}

#[test]
fn no_fault_of_one_machine_holds_a_transfer_up_for_long() -> Verdict {
    type Strike = fn(usize) -> Fault;
    let faults: [(Strike, u64); 6] = [
        (|node| Fault::Crash { node, loses_power: false }, 50 * MS),
        (|node| Fault::Crash { node, loses_power: true }, 300 * MS),
        (|node| Fault::Pause { node }, 300 * MS),
        (|node| Fault::LoseData { node, damage: Damage::Wipe }, 300 * MS),
        (|node| Fault::FailedSync { node }, 50 * MS),
        (|node| Fault::Group(GroupFault::Stop { node }), 50 * MS),
    ];
    let (mut world, ..) = grouped(setup())?;
    for (fault, most_us) in faults {
        for strikes_leader in [true, false] {
            let (leader, [follower, entrance]) = roles(&world);
            let fault = fault(if strikes_leader { leader } else { follower });
            world.inject(fault)?;
            let waited_us = wait_us(&mut world, entrance)?;
            assert!(
                waited_us < if strikes_leader { most_us } else { 20 * MS },
                "{fault:?}: {waited_us}"
            );
            world.heal(fault)?;
            world.run_blocks(10)?;
        }
    }
    world.heal_and_finish()
}

#[test]
fn a_leader_hands_over_to_a_follower_that_can_do_better() {
    let slow_disk = || {
        let (mut world, leader, [entrance, _]) = grouped(setup())?;
        world.inject(Fault::SlowDisk { node: leader })?;
        (0..3).try_for_each(|_| wait_us(&mut world, entrance).map(drop))?;
        assert!(wait_us(&mut world, entrance)? < 20 * MS);
        Ok(())
    };
    let no_ledger = || {
        let (mut world, leader, [entrance, _]) = grouped(setup())?;
        world.inject(Fault::LedgerCut { node: leader })?;
        world.run_blocks(6)?;
        wait_us(&mut world, entrance).map(drop)
    };
    let no_path_to_a_peer = || {
        let (mut world, leader, [entrance, _]) = grouped(setup())?;
        cut_off(&mut world, leader, &[0])?;
        wait_us(&mut world, entrance).map(drop)
    };
    for script in [slow_disk, no_ledger, no_path_to_a_peer] {
        assert_script_catches("never-hand-over", script);
    }
}

#[test]
fn a_peer_that_nobody_can_reach_causes_no_election_and_its_stall_closes_the_head() -> Verdict {
    let stall_limit_blocks = 40;
    let (mut world, leader, [entrance, _]) =
        grouped(Setup { terms: Terms { stall_limit_blocks, ..setup().terms }, ..setup() })?;
    world.vanish(0);
    world.vanish(1);
    let payment = world.payment();
    world.send_transfer(entrance, &payment);
    world.await_payouts(stall_limit_blocks + 2)?;
    assert_eq!(world.leader_of(GROUP), Some(leader));
    world.finish()
}

#[test]
fn two_nodes_that_restart_without_the_third_hear_their_peers_once_it_is_retired() -> Verdict {
    let (mut world, leader, followers) = grouped(impatient())?;
    world.vanish(leader);
    followers.into_iter().try_for_each(|node| world.restart(node))?;
    for node in followers {
        world.reply_to(node, Request::Retire { node: name_of(leader) })?;
    }
    world.run_blocks(2)?;
    (0..2).for_each(|peer| world.vanish(peer));
    let payment = world.payment();
    world.send_transfer(followers[0], &payment);
    world.await_payouts(STALL_LIMIT_BLOCKS + 2)?;
    world.finish()
}

#[test]
fn a_leader_without_a_majority_signs_nothing() {
    fn script(fault: fn(&mut World, usize, [usize; 2]) -> Verdict) -> Verdict {
        let (mut world, leader, followers) = grouped(setup())?;
        fault(&mut world, leader, followers)?;
        wait_us(&mut world, 0)?;
        world.heal_and_finish()
    }
    assert_script_catches("durable-without-majority", || {
        script(|world, leader, followers| cut_off(world, leader, &followers))
    });
    assert_script_catches("acknowledge-before-sync", || {
        script(|world, _, all| {
            all.into_iter().try_for_each(|node| world.inject(Fault::SlowDisk { node }))
        })
    });
}

#[test]
fn a_deposed_leader_greets_no_peer_that_has_forgotten_its_successor() {
    assert_script_catches("greet-unconfirmed", || {
        let (mut world, old, followers) = grouped(setup())?;
        cut_off(&mut world, old, &followers)?;
        world.wait_for("a new leader", |world| world.leader_of(GROUP) != Some(old))?;
        cut_off(&mut world, 0, &followers)?;
        world.restart(0)?;
        world.run_blocks(4)?;
        world.heal_and_finish()
    });
}

#[test]
fn a_deposed_leader_calls_no_input_missing() {
    assert_script_catches("refuse-unconfirmed", || {
        let (mut world, old, [one, other]) = grouped(setup())?;
        cut_off(&mut world, old, &[0, 1, one, other])?;
        let chain = bulky_chain(&mut world)[..2].to_vec();
        let saved = world.submit(one, chain.clone())[1];
        world.await_outcome(saved)?;
        let resent = world.submit(old, chain[1..].to_vec())[0];
        world.await_outcome(resent)?;
        world.heal_and_finish()
    });
}

#[test]
fn a_deposed_leader_answers_no_read() {
    assert_script_catches("read-unconfirmed", || {
        let (mut world, old, [one, other]) = grouped(setup())?;
        cut_off(&mut world, old, &[0, 1, one, other])?;
        wait_us(&mut world, one)?;
        let reply = world.reply_to(old, Request::Barrier)?;
        assert!(matches!(reply, Some(Reply::Failed(_))), "{reply:?}");
        world.heal_and_finish()
    });
}

#[test]
fn a_new_leader_signs_what_its_log_holds_whatever_peers_offer_it() {
    fn script(lives_us: u64) -> Verdict {
        let (mut world, leader, _) = grouped(setup())?;
        // The round is signed, and then every copy of its seals but the group's is lost.
        world.inject(Fault::SlowDisk { node: 0 })?;
        world.inject(Fault::SlowDisk { node: 1 })?;
        let payment = world.payment();
        world.send_transfer(leader, &payment);
        world.run_us(lives_us)?;
        [leader, 0, 1].into_iter().for_each(|node| world.crash(node, true));
        [leader, 0, 1].into_iter().try_for_each(|node| world.start(node))?;
        world.heal_and_finish()
    }
    // Before and after its verdicts are committed.
    assert_script_catches("lead-without-the-chosen-round", || script(20 * MS));
    assert_script_catches("lead-without-the-logged-rounds", || script(70 * MS));
}

#[test]
fn a_transfer_that_a_frozen_leader_was_given_goes_to_the_next() {
    assert_script_catches("never-pass-on-again", || {
        let (mut world, leader, [entrance, _]) = grouped(setup())?;
        world.inject(Fault::Pause { node: leader })?;
        wait_us(&mut world, entrance).map(drop)
    });
}

#[test]
fn a_transfer_that_a_dead_leader_took_is_not_refused_by_the_next() {
    assert_script_catches("refuse-a-resend", || {
        let tuning = Tuning { max_open_transfers: 1, ..Tuning::default() };
        let (mut world, leader, [entrance, _]) = grouped(Setup { tuning, ..setup() })?;
        world.inject(Fault::Pause { node: 0 })?;
        let payment = world.payment();
        let ticket = world.send_transfer(entrance, &payment);
        // The next leader starts full, with the copy that was answered `pending`.
        world.run_blocks(2)?;
        world.inject(Fault::Crash { node: leader, loses_power: false })?;
        world.run_blocks(2)?;
        world.heal_all()?;
        assert!(matches!(world.await_outcome(ticket)?, Answer::Saved { .. }));
        world.heal_and_finish()
    });
}

#[test]
fn a_node_that_is_cut_off_from_its_group_starts_no_close() {
    assert_script_catches("follower-starts-a-close", || {
        // Only a node that has led takes a deposit for its work, so each gets a turn.
        for place in 0..3 {
            let (mut world, leader, [one, other]) = grouped(impatient())?;
            let mut nodes = [one, other, leader];
            nodes.rotate_left(place);
            cut_off(&mut world, nodes[0], &nodes[1..])?;
            world.deposit_for(0, 100);
            world.run_blocks(60)?;
            assert_eq!(world.phase(0), Some(Phase::Open));
        }
        Ok(())
    });
    assert_script_catches("close-uncommitted", || {
        let (mut world, leader, followers) = grouped(impatient())?;
        (0..2).for_each(|lone| _ = world.ask(lone, Request::Postpone { blocks: 100 }));
        world.inject(Fault::Pause { node: 0 })?;
        let payment = world.payment();
        world.send_transfer(leader, &payment);
        while world.status_of(leader)?.ledger.and_then(|it| it.closes_in_blocks) != Some(1) {
            world.run_us(50 * MS)?;
        }
        // The stall ends for the next leader, while the old one counts on to its decision.
        cut_off(&mut world, leader, &followers)?;
        world.heal(Fault::Pause { node: 0 })?;
        world.run_blocks(3)?;
        world.heal_all()?;
        world.run_blocks(10)?;
        assert_eq!(world.phase(0), Some(Phase::Open));
        wait_us(&mut world, leader).map(drop)
    });
}

#[test]
fn a_follower_that_is_left_alone_contests_and_settles() {
    assert_script_catches("only-the-leader-guards", || {
        let mut world = World::funded(Setup { members: 2, liars: 1, ..setup() }, 1)?;
        let close = world.stale_close(0).expect("there is a liar");
        world.trade(3)?;
        world.run_blocks(1)?;
        let leader = world.leader_of(0).expect("it has a leader");
        let follower = world.machines(0).into_iter().find(|&it| it != leader);
        (0..world.nodes.len()).filter(|&it| Some(it) != follower).for_each(|it| world.vanish(it));
        world.offer(close);
        world.await_payouts(0)?;
        world.finish()
    });
}

#[test]
fn the_operator_closes_at_the_last_node() -> Verdict {
    let (mut world, _, [last, _]) = grouped(setup())?;
    (0..world.nodes.len()).filter(|&node| node != last).for_each(|node| world.vanish(node));
    let order = Request::CloseFrom { least_snapshot: world.saved() };
    assert_eq!(world.reply_to(last, order)?, Some(Reply::AcceptedForNow));
    world.await_payouts(0)?;
    world.finish()
}

#[test]
fn a_group_that_was_rebuilt_from_nothing_stands_above_the_term_that_peers_remember() {
    let script = || {
        let (mut world, ..) = grouped(setup())?;
        // More terms than the new nodes would reach by handing over for their silent peers.
        for _ in 0..8 {
            world.ask(GROUP, Request::HandOver);
            world.run_blocks(1)?;
        }
        let term = |world: &mut World| Ok(world.status_of(GROUP)?.group.map(|group| group.term));
        let before = term(&mut world)?;
        world.rebuild_group(GROUP, &[Damage::Wipe; 3])?;
        world.run_blocks(4)?;
        wait_us(&mut world, 0)?;
        assert!(term(&mut world)? > before);
        assert!(world.paths.count("group: stood above a term that a peer remembered") > 0);
        world.heal_and_finish()
    };
    assert_script_catches("link-to-any-term", script);
    assert_script_catches("stay-outranked", script);
}

#[test]
fn a_follower_whose_link_was_lost_joins_the_same_leader_again() -> Verdict {
    for cut_blocks in [1, 20, 50] {
        let (mut world, leader, [follower, other]) = grouped(setup())?;
        cut_off(&mut world, follower, &[leader, other])?;
        world.run_blocks(cut_blocks)?;
        world.heal_all()?;
        world.run_blocks(2)?;
        assert_eq!(world.leader_of(GROUP), Some(leader));
        wait_us(&mut world, leader)?;
        world.require_level_groups(0)?;
        world.inject(Fault::Pause { node: other })?;
        assert!(wait_us(&mut world, leader)? < 20 * MS);
    }
    Ok(())
}

#[test]
fn a_group_with_one_rotten_disk_and_two_empty_ones_recovers_from_its_peers() -> Verdict {
    for rounds in (10..90).step_by(4) {
        let (mut world, ..) = grouped(setup())?;
        world.trade(rounds)?;
        world.run_blocks(2)?;
        world.rebuild_group(GROUP, &[Damage::Rot, Damage::Wipe, Damage::Wipe])?;
        world.heal_and_finish()?;
    }
    Ok(())
}
