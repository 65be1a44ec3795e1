//! What would be skipped is answered by the member that got it, and costs its peers nothing.

use headwater_format::{Answer, Body, EntryId, Invalid, Refusal, Rejection, Transfer, encode};
use headwater_sim::{Fault, Verdict, World};

use crate::mutants::{assert_script_catches, assert_seeds_catch};
use crate::script::{Script, funded};

/// How many transfers, applied or not, the rounds after `round` have put in node 1's log.
fn logged_after(world: &World, round: u64) -> usize {
    let db = world.nodes[1].db().expect("the node is up");
    let rounds = (round + 1..db.rounds().end).map(|it| db.round(it).unwrap().unwrap());
    rounds.map(|round| round.results.ids.len()).sum()
}

fn answers_to(world: &mut World, transfers: &[Transfer]) -> Verdict<Vec<Answer>> {
    let tickets = world.submit(0, transfers.iter().map(encode).collect());
    tickets.into_iter().map(|ticket| world.await_outcome(ticket)).collect()
}

fn with_unknown_input(world: &mut World, number: u8, valid_until: Option<u64>) -> Transfer {
    let body = Body { inputs: vec![EntryId([number; 32])], ..world.payment().body };
    Body { valid_from: None, valid_until, ..body }.sign([&world.heads[0].cast.firms[0].fuel])
}

#[test]
fn transfers_with_unknown_inputs_reach_no_peer() {
    assert_script_catches("stream-junk", || {
        let mut world = funded()?;
        let before = world.saved();
        let junk: Vec<_> = (0..50).map(|it| with_unknown_input(&mut world, it, None)).collect();
        let missing = Answer::Refused(Refusal::Invalid(Invalid::InputMissing));
        assert_eq!(answers_to(&mut world, &junk)?, [missing; 50]);
        assert_eq!(logged_after(&world, before), 0);
        Ok(())
    });
}

#[test]
fn of_many_rivals_only_the_first_reaches_peers_and_the_rest_learn_who_won() -> Verdict {
    let mut world = funded()?;
    let before = world.saved();
    let rivals: Vec<_> = (0..50).map(|_| world.payment()).collect();
    let answers = answers_to(&mut world, &rivals)?;
    assert!(matches!(answers[0], Answer::Saved { .. }));
    assert_eq!(answers[1..], [Answer::Rejected(Rejection::Spent { by: rivals[0].id() }); 49]);
    assert_eq!(logged_after(&world, before), 1);
    Ok(())
}

#[test]
fn resends_in_a_stall_join_their_first_copy() -> Verdict {
    let mut world = funded()?;
    let (before, payment, pause) = (world.saved(), world.payment(), Fault::Pause { node: 2 });
    world.inject(pause)?;
    let mut tickets = Vec::new();
    for _ in 0..8 {
        tickets.push(world.send_transfer(0, &payment));
        world.run_blocks(1)?;
    }
    world.heal(pause)?;
    for ticket in tickets {
        assert!(matches!(world.await_outcome(ticket)?, Answer::Saved { .. }));
    }
    assert_eq!(logged_after(&world, before), 1);
    Ok(())
}

#[test]
fn an_idle_head_proves_many_expired_with_one_round() -> Verdict {
    let mut world = funded()?;
    let height = world.heads[0].model.last_saved().header.ledger_height;
    world.run_blocks(5)?;
    let before = world.saved();
    let junk: Vec<_> = (0..50).map(|it| with_unknown_input(&mut world, it, Some(height))).collect();
    assert_eq!(answers_to(&mut world, &junk)?, [Answer::Rejected(Rejection::Expired); 50]);
    assert_eq!((world.saved(), logged_after(&world, before)), (before + 1, 0));
    Ok(())
}

#[test]
fn a_transfer_is_not_turned_away_because_of_unsaved_work() {
    assert_seeds_catch("judge-by-unsaved-work");
}
