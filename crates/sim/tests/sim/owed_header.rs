//! A group that lost its data owes the ledger a header, whichever of its nodes leads.

use headwater_format::Operation;
use headwater_format::limits::MAX_OPEN_ROUNDS;
use headwater_head::Request;
use headwater_sim::{Damage, Fuel, Setup, Verdict, World};

use crate::mutants::assert_script_catches;
use crate::script::Script;

#[test]
fn a_node_that_was_filled_in_after_the_loss_publishes_it_too() {
    assert_script_catches("image-without-loss", || {
        let mut world = World::funded(Setup { members: 2, groups: 2, ..Setup::default() }, 1)?;
        world.trade(2)?;
        let least = world.saved() + MAX_OPEN_ROUNDS;
        world.censor = |operation| matches!(operation, Operation::Sync { .. });
        world.rebuild_group(0, &[Damage::Wipe; 3])?;
        world.wait_for("the empty rounds", |world| world.saved() >= least)?;
        let first = world.leader_of(0).expect("it saves");
        for follower in world.machines(0).into_iter().filter(|&it| it != first) {
            world.wipe(follower)?;
            world.run_blocks(10)?;
        }
        world.ask(first, Request::HandOver);
        world.wait_for("a new leader", |world| world.leader_of(0).is_some_and(|it| it != first))?;
        world.run_blocks(2)?;
        world.censor = |_| false;
        world.wait_for("the header", |world| world.number_on_ledger(0) >= least)
    });
}

#[test]
fn a_member_with_no_working_fuel_publishes_it_from_the_reserve_and_goes_on_saving() -> Verdict {
    let mut world = World::funded(Setup { fuel: Fuel::Meagre, ..Setup::default() }, 1)?;
    world.trade(2)?;
    let least = world.saved() + MAX_OPEN_ROUNDS;
    // The little that it has besides its reserve is too little from now on.
    world.ledger.set_flood(headwater_ledger::Flood { fee: 50, blocks: 30 });
    world.wipe(1)?;
    assert!(world.run_until(25, |world| world.number_on_ledger(0) >= least)?);
    world.run_blocks(2)?;
    assert_eq!(world.status_of(1)?.obstacle, None);
    world.trade(2)?;
    world.exit(1)
}
