//! A group commits a round's inputs while its leader runs them, and the verdicts a step later.

use headwater_format::Answer;
use headwater_head::Request;
use headwater_sim::{Verdict, World};

use crate::groups::{GROUP, grouped, setup};
use crate::mutants::assert_script_catches;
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
        crate::groups::cut_off(&mut world, leader, &followers)?;
        world.run_us(100_000)?;
        world.vanish(leader);
        world.ask(0, Request::Close);
        world.run_blocks(2)?;
        (0..2).for_each(|peer| world.vanish(peer));
        world.await_payouts(0)?;
        assert_eq!(world.status_of(left)?.certified, snapshot);
        Ok(())
    });
}
