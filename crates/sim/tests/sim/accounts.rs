//! Rekeys and links in a running head, and how a head comes to take them.

use headwater_format::{
    Address, Answer, Invalid, Link, Refusal, Rejection, Rekey, Transfer, TransferId, encode,
};
use headwater_head::Request;
use headwater_sim::{Fault, Setup, Verdict, World};

use crate::mutants::{assert_script_catches, assert_seeds_catch};
use crate::pending::send_until_pending;
use crate::script::{Script, funded};

pub fn desk(world: &World) -> Address {
    *world.heads[0].cast.addresses.last().expect("the cast has desks")
}

/// A book's first links, with no money, by one of the desk's keys.
pub fn links(world: &World, count: usize, note: u8, key: usize) -> Vec<Transfer> {
    let (head, book, mut last) = (&world.heads[0], desk(world), TransferId::default());
    let next = || {
        let link = Link::new(book, book, vec![note]);
        let body = link.into_body(head.id, last, Vec::new(), Vec::new());
        last = body.id();
        body.sign([head.cast.secret(head.cast.desk_keys[key])])
    };
    std::iter::repeat_with(next).take(count).collect()
}

fn send_all(world: &mut World, node: usize, transfers: &[Transfer]) -> Vec<u64> {
    world.submit(node, transfers.iter().map(encode).collect())
}

fn outcomes(world: &mut World, tickets: Vec<u64>) -> Verdict<Vec<Answer>> {
    tickets.into_iter().map(|ticket| world.await_outcome(ticket)).collect()
}

fn is_saved(answer: &Answer) -> bool {
    matches!(answer, Answer::Saved { .. })
}

#[test]
fn a_chain_of_links_that_is_signed_ahead_takes_no_round_for_each() {
    assert_script_catches("links-wait-for-their-tips", || {
        let mut world = funded()?;
        let (chain, before) = (links(&world, 200, 0, 0), world.saved());
        let tickets = send_all(&mut world, 0, &chain);
        assert!(outcomes(&mut world, tickets)?.iter().all(is_saved));
        assert!(world.saved() - before < 20);
        world.exit(0)
    });
}

#[test]
fn of_two_chains_behind_one_tip_one_is_saved_and_the_other_learns_which() -> Verdict {
    let mut world = funded()?;
    let chains = [0, 1].map(|note| links(&world, 5, note, 0));
    let [first, second] = [0, 1].map(|node| send_all(&mut world, node, &chains[node]));
    let answers = [outcomes(&mut world, first)?, outcomes(&mut world, second)?];
    let winner = usize::from(is_saved(&answers[1][0]));
    assert!(answers[winner].iter().all(is_saved) && !answers[1 - winner].iter().any(is_saved));
    let lost = Answer::Rejected(Rejection::Spent { by: chains[winner][0].id() });
    assert_eq!(answers[1 - winner][0], lost);
    assert_eq!(world.answer_to(2, &chains[winner][2])?, answers[winner][2]);
    world.exit(0)
}

#[test]
fn an_answer_that_rests_on_a_key_is_not_final() -> Verdict {
    let mut world = funded()?;
    let refused = Answer::Refused(Refusal::Invalid(Invalid::BadWitness));
    let [by_old, by_new] = [0, 1].map(|key| links(&world, 1, key as u8, key).remove(0));
    assert_eq!(world.answer_to(0, &by_new)?, refused);
    let (head, account) = (&world.heads[0], desk(&world));
    let rekey = Rekey { account, key: Some(head.cast.desk_keys[1]), book: None };
    let rekey = rekey.into_body(head.id, 0).sign([head.cast.secret(account.owner)]);
    assert!(is_saved(&world.answer_to(1, &rekey)?));
    assert_eq!(world.answer_to(2, &by_old)?, refused);
    assert!(is_saved(&world.answer_to(0, &by_new)?));
    world.exit(0)
}

#[test]
fn a_copy_by_the_new_key_does_not_share_the_fate_of_one_by_the_old() -> Verdict {
    let mut world = funded()?;
    let [by_old, by_new] = [0, 1].map(|key| links(&world, 1, 0, key).remove(0));
    let (head, account) = (&world.heads[0], desk(&world));
    let rekey = Rekey { account, key: Some(head.cast.desk_keys[1]), book: None };
    let rekey = rekey.into_body(head.id, 0).sign([head.cast.secret(account.owner)]);
    // The `Rekey` is in a round that runs first, and that member 2 has sealed.
    world.inject(Fault::Pause { node: 0 })?;
    send_until_pending(&mut world, 1, &rekey)?;
    let first = send_until_pending(&mut world, 2, &by_old)?;
    let second = world.send_transfer(2, &by_new);
    world.run_us(100_000)?;
    world.heal(Fault::Pause { node: 0 })?;
    world.run_blocks(4)?;
    assert!([first, second].iter().all(|&it| world.outcome(it).as_ref().is_some_and(is_saved)));
    world.exit(0)
}

#[test]
fn a_chain_of_links_that_a_close_cuts_off_is_rejected_to_its_end() -> Verdict {
    let mut world = funded()?;
    world.inject(Fault::Crash { node: 2, loses_power: false })?;
    let chain = links(&world, 5, 0, 0);
    let tickets = send_all(&mut world, 0, &chain);
    world.run_blocks(2)?;
    world.ask(0, Request::Close);
    world.await_payouts(0)?;
    assert_eq!(outcomes(&mut world, tickets)?, [Answer::Rejected(Rejection::Settled); 5]);
    Ok(())
}

/// Its header 0 has version 1, as an idle head's newest has an old version after an upgrade.
fn takes_links_only_once_it_has_sealed_one_round_by_itself() -> Verdict {
    let mut world = World::new(Setup::default(), 1)?;
    let link = links(&world, 1, 0, 0).remove(0);
    let mut answers = Vec::new();
    while !answers.last().is_some_and(is_saved) && answers.len() < 10_000 {
        answers.push(world.answer_to(0, &link)?);
    }
    assert!(answers.contains(&Answer::Refused(Refusal::Upgrading)), "{answers:?}");
    assert_eq!(answers.last(), Some(&Answer::Saved { snapshot: 2 }));
    world.run_blocks(30)?;
    assert_eq!(world.saved(), 2);
    Ok(())
}

#[test]
fn an_idle_head_seals_one_round_to_reach_version_3_and_refuses_links_until_then() {
    for rule in ["idle-head-stays-old", "take-new-bytes-at-once"] {
        assert_script_catches(rule, takes_links_only_once_it_has_sealed_one_round_by_itself);
    }
}

#[test]
fn random_worlds_notice_a_replaced_key_that_spends() {
    assert_seeds_catch("first-key-still-spends");
}

#[test]
fn random_worlds_notice_a_book_that_forks() {
    assert_seeds_catch("first-tip-still-spends");
}

#[test]
fn random_worlds_notice_a_link_of_another_book() {
    assert_seeds_catch("ignore-bindings");
}

#[test]
fn the_world_notices_a_pending_link_that_a_restart_does_not_offer_again() {
    let script = || {
        let mut world = funded()?;
        // A peer that had seen the link would hand it back.
        let crashes = [1, 2].map(|node| Fault::Crash { node, loses_power: false });
        crashes.into_iter().try_for_each(|crash| world.inject(crash))?;
        let link = links(&world, 1, 0, 0).remove(0);
        send_until_pending(&mut world, 0, &link)?;
        world.restart(0)?;
        world.heal_all()?;
        world.require_progress(0)
    };
    script().unwrap();
    let found = headwater_mutants::with_mutant("offer-a-logged-link-once", script);
    assert!(found.unwrap().unwrap_err().to_string().contains("lost in a restart"));
}
