//! Transfers that come while a member loads its state. Times are virtual.

use headwater_format::{Answer, Refusal};
use headwater_sim::{Setup, Verdict, World};

use crate::mutants::assert_script_catches;
use crate::script::Script;

const SECOND_US: u64 = 1_000_000;
const REFUSED: Answer = Answer::Refused(Refusal::CatchingUp);

/// Node 0 has room for ten transfers, and has just begun a load that takes `load_us`.
fn loading(load_us: u64) -> Verdict<World> {
    let mut setup = Setup { hiccup_us: 0, ..Setup::default() };
    setup.tuning.max_open_transfers = 10;
    let mut world = World::funded(setup, 1)?;
    world.trade(3)?;
    (world.nodes[0].sync_us, world.nodes[0].has_steady_syncs) = (Some(load_us), true);
    world.restart(0)?;
    world.run_us(10)?;
    world.nodes[0].sync_us = None;
    Ok(world)
}

#[test]
fn they_wait_for_the_load_and_are_then_saved() {
    assert_script_catches("refuse-while-loading", || {
        let mut world = loading(2 * SECOND_US)?;
        let tickets = world.send_chain(0, &mut None, 10);
        world.run_us(3 * SECOND_US / 2)?;
        assert!(tickets.iter().all(|&it| world.outcome(it).is_none()));
        for ticket in tickets {
            assert!(matches!(world.await_outcome(ticket)?, Answer::Saved { .. }));
        }
        world.exit(0)
    });
}

#[test]
fn those_that_it_has_no_room_for_are_refused_with_no_look_into_history() {
    assert_script_catches("look-up-while-loading", || {
        let mut world = loading(2 * SECOND_US)?;
        world.nodes[0].has_hung_history = true;
        let tickets = world.send_chain(0, &mut None, 12);
        world.run_us(SECOND_US / 100)?;
        let answers = Vec::from_iter(tickets.iter().map(|&it| world.outcome(it)));
        assert_eq!(answers[9..], [None, Some(REFUSED), Some(REFUSED)]);
        Ok(())
    });
}

#[test]
fn a_load_that_hangs_does_not_keep_them_for_good() -> Verdict {
    let mut world = loading(1000 * SECOND_US)?;
    // It is no sound member, which would have to answer sooner.
    world.nodes[0].has_hung_history = true;
    let ticket = world.send_chain(0, &mut None, 1)[0];
    world.run_us(31 * SECOND_US)?;
    assert_eq!(world.outcome(ticket), Some(REFUSED));
    Ok(())
}
