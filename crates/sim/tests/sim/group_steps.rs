//! A group commits a round's inputs while its leader runs them, and the verdicts a step later.
//! The leader uploads a heavy round once.

use headwater_format::Answer;
use headwater_group::LOOK_US;
use headwater_head::{Request, Tuning};
use headwater_sim::{Fault, Lie, Setup, Verdict, World};

use crate::groups::{GROUP, cut_off, grouped, roles, setup, wait_us};
use crate::mutants::assert_script_catches;
use crate::restarts::bulky_chain;
use crate::script::Script;

/// Stops when the leader has signed a round of which no follower has the verdicts.
fn signed_on_inputs(world: &mut World, followers: [usize; 2]) -> Verdict<u64> {
    let round = world.saved() + 1;
    while world.heads[0].highest_signed[GROUP] < round {
        world.run_us(1)?;
    }
    for node in followers {
        assert_eq!(world.nodes[node].db().unwrap().rounds().end, round, "it has logged no header");
    }
    Ok(round)
}

#[test]
fn a_new_leader_checks_and_runs_the_round_that_has_no_verdicts() {
    assert_script_catches("lead-without-the-chosen-round", || {
        let (mut world, leader, followers) = grouped(setup())?;
        (0..2).try_for_each(|node| world.inject(Fault::SlowDisk { node }))?;
        let payment = world.payment();
        world.send_transfer(0, &payment);
        let snapshot = signed_on_inputs(&mut world, followers)?;
        world.vanish(leader);
        // Only the followers have that round now.
        for peer in 0..2 {
            world.crash(peer, true);
        }
        world.run_blocks(2)?;
        let heir = world.leader_of(GROUP).expect("two nodes elect one");
        assert_eq!(world.nodes[heir].db().unwrap().rounds().end, snapshot + 1);
        (0..2).try_for_each(|peer| world.start(peer))?;
        world.run_blocks(3)?;
        assert_eq!(world.answer_to(heir, &payment)?, Answer::Saved { snapshot });
        Ok(())
    });
}

#[test]
fn a_follower_with_no_leader_pays_out_a_round_of_which_it_has_only_the_inputs() {
    assert_script_catches("follow-without-the-chosen-round", || {
        let (mut world, leader, followers @ [gone, left]) = grouped(setup())?;
        world.vanish(gone);
        let payment = world.payment();
        world.send_transfer(0, &payment);
        let snapshot = signed_on_inputs(&mut world, [left; 2])?;
        cut_off(&mut world, leader, &followers)?;
        world.run_us(100_000)?;
        world.vanish(leader);
        world.ask(0, Request::Close);
        world.run_blocks(2)?;
        (0..2).for_each(|peer| world.vanish(peer));
        world.await_payouts(0)?;
        assert_eq!(world.nodes[left].db().unwrap().certified(), Some(snapshot));
        Ok(())
    });
}

#[test]
fn a_new_leader_runs_no_committed_round_whose_chunks_are_false() -> Verdict {
    let mut world = World::funded(Setup { members: 4, liars: 1, ..setup() }, 1)?;
    world.run_blocks(2)?;
    let lie = Fault::Lie { head: 0, lie: Lie::FalseChunks, victims: u16::MAX };
    let ((leader, followers), signed) = (roles(&world), world.heads[0].highest_signed[GROUP]);
    world.inject(lie)?;
    let payment = world.payment();
    world.send_transfer(0, &payment);
    while followers.iter().any(|&it| world.nodes[it].facts.chosen.is_none()) {
        world.run_us(100)?;
    }
    world.crash(3, false);
    world.restart(leader)?;
    world.run_blocks(2)?;
    assert_eq!(world.heads[0].highest_signed[GROUP], signed);
    world.heal(lie)?;
    world.start(3)?;
    world.require_progress(0)
}

/// It holds a round's verdicts for up to 50 ms, and the next leader's image may come sooner.
#[test]
fn a_round_that_a_deposed_leader_held_back_does_not_outlive_the_next_leaders_image() {
    assert_script_catches("hold-a-round-when-deposed", || {
        let (mut world, old, followers) = grouped(setup())?;
        (0..2).try_for_each(|node| world.inject(Fault::SlowDisk { node }))?;
        // The next leader's pings go at whole multiples of this, and one must come near the end.
        world.run_us(LOOK_US - world.now_us() % LOOK_US + 5_000)?;
        let cuts = followers.map(|to| Fault::Cut { from: old, to });
        cuts.into_iter().try_for_each(|cut| world.inject(cut))?;
        let (round, payment) = (world.saved() + 1, world.payment());
        world.send_transfer(old, &payment);
        world.run_us(4_000)?;
        assert!(world.nodes[old].facts.chosen.is_some());
        // Nobody else keeps that round.
        (0..2).for_each(|peer| world.crash(peer, true));
        followers.repeat(20).into_iter().for_each(|node| world.reset_links(old, node));
        cuts.into_iter().try_for_each(|cut| world.heal(cut))?;
        while world.group_of(GROUP).unwrap().led_since_us.len() < 2 {
            world.run_us(100)?;
        }
        world.machines(GROUP).into_iter().for_each(|node| world.dial(node));
        world.run_blocks(1)?;
        let heir = roles(&world).0;
        assert_ne!(heir, old);
        for node in [heir, old] {
            assert_eq!(world.nodes[node].db().unwrap().rounds().end, round, "at node {node}");
        }
        (0..2).try_for_each(|peer| world.start(peer))?;
        world.heal_and_finish()
    });
}

/// Every entry is heavy.
fn relaying() -> Setup {
    Setup { tuning: Tuning { inline_transfers: 0, ..setup().tuning }, ..setup() }
}

#[test]
fn a_leader_uploads_each_transfer_once_and_both_followers_get_it() {
    assert_script_catches("upload-each-entry-twice", || {
        let (mut world, leader, _) = grouped(relaying())?;
        let (chain, before) = (bulky_chain(&mut world), world.nodes[leader].usage.sent_bytes);
        let bytes = chain.iter().map(Vec::len).sum::<usize>() as u64;
        let last = *world.submit(0, chain).last().expect("it is long");
        while world.outcome(last).is_none() {
            world.run_us(1_000)?;
        }
        let sent = world.nodes[leader].usage.sent_bytes - before;
        assert!((bytes..bytes * 3 / 2).contains(&sent), "{sent} for {bytes}");
        world.require_level_groups(0)
    });
}

#[test]
fn the_head_waits_only_briefly_for_a_follower_that_passes_nothing_on() {
    assert_script_catches("wait-for-the-near-follower", || {
        for frozen in 0..2 {
            let (mut world, leader, followers) = grouped(relaying())?;
            world.inject(Fault::Pause { node: followers[frozen] })?;
            for _ in 0..20 {
                assert!(wait_us(&mut world, leader)? < 60_000);
                world.run_us(100_000)?;
            }
            world.heal_and_finish()?;
        }
        Ok(())
    });
}

#[test]
fn both_followers_keep_up_while_the_path_between_them_is_cut() -> Verdict {
    let (mut world, leader, followers @ [one, other]) = grouped(relaying())?;
    cut_off(&mut world, one, &[other])?;
    for _ in 0..20 {
        wait_us(&mut world, leader)?;
        world.run_us(200_000)?;
        let certified = followers.map(|it| world.nodes[it].db().unwrap().certified());
        assert!(certified.iter().all(|it| *it >= Some(world.saved())), "{certified:?}");
    }
    world.heal_and_finish()
}
