//! Rounds in which every parcel is full, and members that must fetch them afterwards.

use headwater_format::limits::{MAX_PARCEL_BYTES, MAX_REFERENCE_BYTES};
use headwater_format::{Address, Answer, Body, Entry, EntryId, Output, Terms, encode};
use headwater_head::Condition;
use headwater_sim::{Fault, Setup, Verdict, World};

use crate::mutants::assert_script_catches;
use crate::script::Script;

const SECOND_US: u64 = 1_000_000;
const WIDTH: usize = 100;

/// With no checkpoint to spare anyone a round.
fn setup(members: usize) -> Setup {
    let Setup { terms, mut store, .. } = Setup::default();
    store.history_bytes = 1 << 30;
    let terms = Terms { checkpoint_transfers: 1_000_000, ..terms };
    Setup { members, terms, store, ..Setup::default() }
}

/// Wide transfers that pack badly. Each spends all that the one before made, so the state stays small.
fn wide_chain(world: &mut World, coin: (EntryId, Entry)) -> Vec<Vec<u8>> {
    let (mut all, mut inputs, mut wallets) = (Vec::new(), vec![coin.0], world.wallets(0));
    while all.iter().map(Vec::len).sum::<usize>() < MAX_PARCEL_BYTES {
        let output = |_| {
            let reference = (0..MAX_REFERENCE_BYTES).map(|_| wallets.dice.any() as u8).collect();
            Output { reference, ..Output::new(1, coin.1.address) }
        };
        let body = Body::new(inputs, (0..WIDTH).map(output).collect());
        let transfer = wallets.sign(body, &[coin]);
        inputs = (0..WIDTH).map(|at| EntryId::of_output(transfer.id(), at)).collect();
        all.push(encode(&transfer));
    }
    all
}

/// The last member pauses, while each of the others is sent more than a parcel holds.
pub fn run_full_round(world: &mut World) -> Verdict {
    let (paused, owner) = (world.setup.members - 1, Address::owner_only(world.address(1).owner));
    let split = world.spend(vec![Output::new(WIDTH as u64, owner); paused]);
    assert!(matches!(world.answer_to(0, &split)?, Answer::Saved { .. }));
    world.inject_for(Fault::Pause { node: paused }, 2 * SECOND_US)?;
    // These take up the rounds that may be open.
    let mut last = None;
    for _ in 0..20 {
        world.send_chain(0, &mut last, 1);
        world.run_us(10_000)?;
    }
    let mut tickets = Vec::new();
    for node in 0..paused {
        let coin = (EntryId::of_output(split.id(), node as _), split.body.outputs[node].entry());
        let transfers = wide_chain(world, coin);
        tickets.extend(world.submit(node, transfers));
    }
    world.wait_for("the backlog", |it| tickets.iter().all(|&ticket| it.outcome(ticket).is_some()))
}

#[test]
fn a_member_with_an_empty_disk_gets_past_a_round_of_full_parcels() {
    assert_script_catches("refuse-large-packed-rounds", || {
        let mut world = World::funded(setup(12), 1)?;
        run_full_round(&mut world)?;
        world.wipe(1)?;
        world.trade(2)
    });
}

#[test]
fn a_member_that_keeps_refusing_messages_says_so_until_it_gets_further() -> Verdict {
    let mut world = World::funded(setup(3), 1)?;
    world.trade(30)?;
    world.nodes[1].refuses_above = Some(8 << 10);
    world.wipe(1)?;
    world.run_us(2 * SECOND_US)?;
    assert_eq!(world.status_of(1)?.obstacle, None);
    world.run_us(6 * SECOND_US)?;
    let status = world.status_of(1)?;
    assert_eq!(status.condition, Condition::Recovering);
    assert!(status.obstacle.is_some_and(|it| it.contains("messages that it cannot take")));
    world.nodes[1].refuses_above = None;
    world.trade(3)?;
    assert_eq!(world.status_of(1)?.obstacle, None);
    Ok(())
}

#[test]
fn so_does_one_whose_every_fetch_fails() -> Verdict {
    let mut world = World::funded(setup(3), 1)?;
    world.trade(30)?;
    [0, 2].into_iter().for_each(|node| world.nodes[node].breaks_links_above = Some(8 << 10));
    world.wipe(1)?;
    world.run_us(8 * SECOND_US)?;
    assert!(world.status_of(1)?.obstacle.is_some_and(|it| it.contains("rounds that it lacks")));
    [0, 2].into_iter().for_each(|node| world.nodes[node].breaks_links_above = None);
    world.trade(3)?;
    assert_eq!(world.status_of(1)?.obstacle, None);
    Ok(())
}
