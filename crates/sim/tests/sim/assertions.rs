//! With a rule removed, the product stops itself.

use headwater_head::Request;
use headwater_mutants::assertion_with_mutant;
use headwater_sim::{Fault, Lie, Verdict, World, simulate};

use crate::groups::{cut_off, grouped, setup};
use crate::script::{Script, funded, with_liar};

fn assert_stops(rule: &'static str, assertion: &str, script: fn() -> Verdict) {
    script().expect("the script passes with the rule");
    assert_eq!(assertion_with_mutant(rule, script).as_deref(), Some(assertion));
}

/// The liar's hold is missing, so a round is signed and certified, and not saved.
fn with_an_unsaved_round() -> Verdict<World> {
    let mut world = with_liar()?;
    world.inject(Fault::Lie { head: 0, lie: Lie::WithholdHolds, victims: u16::MAX })?;
    assert_eq!(world.pay(0, 2)?, None);
    Ok(world)
}

#[test]
fn nothing_is_signed_or_held_ahead_of_the_disk() {
    let script = || {
        let mut world = funded()?;
        world.inject(Fault::SlowDisk { node: 0 })?;
        world.trade(3)
    };
    assert_stops("sign-before-sync", "a round is signed only once it is on disk", script);
    assert_stops("hold-before-sync", "a hold has its certificate on disk", script);
}

#[test]
fn nothing_is_saved_without_every_hold() {
    let script = || with_an_unsaved_round().map(drop);
    assert_stops("save-without-holds", "saving takes every member's hold", script);
}

#[test]
fn nothing_is_held_in_a_close() {
    let first =
        (0..1_000).find_map(|seed| assertion_with_mutant("vote-after-close", || simulate(seed)));
    assert_eq!(first.as_deref(), Some("a closing member neither seals nor holds"));
}

#[test]
fn a_read_is_neither_ahead_of_what_is_saved_nor_behind_what_was_signed() {
    let script = || with_an_unsaved_round()?.reply_to(0, Request::Barrier).map(drop);
    assert_stops("no-read-barrier", "a read shows a saved snapshot", script);
    assert_stops("read-what-is-saved", "a read is not behind what was signed", script);
}

#[test]
fn a_leader_signs_only_with_its_majority() {
    let script = || {
        let (mut world, leader, followers) = grouped(setup())?;
        cut_off(&mut world, leader, &followers)?;
        world.pay(0, 10)?;
        world.run_us(3_000_000)
    };
    assert_stops("durable-without-majority", "a majority has what is signed", script);
    assert_stops("vote-when-deposed", "a member votes only while its node leads", script);
}
