//! A member that lacks much fetches from all peers at once, and runs the rounds in batches. Times are virtual.
//!
//! Each world requires every member's results of a round to be those of the first that ran it.

use headwater_format::{Answer, Output, Rekey, Terms};
use headwater_sim::{Damage, Errand, Fault, Lie, Setup, Verdict, World};

use crate::accounts::{desk, links};
use crate::large_rounds::run_full_round;
use crate::mutants::{assert_race_catches, assert_script_catches};
use crate::pending::send_until_pending;
use crate::script::Script;

const BACK: usize = 0;
const ROUNDS: &str = "a stretch of rounds was served";
const PIECES: &str = "a stretch of pieces was served";

fn setup(liars: usize, checkpoint_transfers: u64) -> Setup {
    let Setup { terms, mut store, .. } = Setup::default();
    store.history_bytes = 1 << 30;
    let terms = Terms { checkpoint_transfers, ..terms };
    Setup { members: 4, liars, terms, store, ..Setup::default() }
}

/// The next one is some hundred rounds away.
fn with_a_small_checkpoint(liars: usize, seed: u64) -> Verdict<World> {
    let mut world = World::funded(setup(liars, 4_000), seed)?;
    while world.heads[0].model.last_saved().header.checkpoint.number == 0 {
        world.trade(5)?;
    }
    Ok(world)
}

/// With rounds after that which skip transfers.
fn with_many_rounds(liars: usize, seed: u64) -> Verdict<World> {
    let mut world = with_a_small_checkpoint(liars, seed)?;
    let races =
        [Errand::Rivals, Errand::Twice, Errand::RivalLinks, Errand::Rekey, Errand::Withdraw];
    for errand in races.repeat(6) {
        world.run_errand(0, errand);
        world.run_us(50_000)?;
    }
    world.trade(3)?;
    Ok(world)
}

/// With a checkpoint of several pieces, and many rounds after it.
fn with_many_pieces(liars: usize) -> Verdict<World> {
    let mut world = World::funded(setup(liars, 150), 1)?;
    for _ in 0..70 {
        let split = world.spend(vec![Output::new(1, world.address(1)); 100]);
        assert!(matches!(world.answer_to(1, &split)?, Answer::Saved { .. }));
    }
    let filled = world.saved();
    while world.heads[0].model.last_saved().header.checkpoint.number < filled {
        world.trade(5)?;
    }
    world.trade(25)?;
    Ok(world)
}

fn lie(world: &mut World, lie: Lie) -> Verdict {
    world.inject(Fault::Lie { head: 0, lie, victims: u16::MAX })
}

/// How long the head takes to save again.
fn return_us(world: &mut World, damage: Damage) -> Verdict<u64> {
    let (loss, began_us) = (Fault::LoseData { node: BACK, damage }, world.now_us());
    world.inject(loss)?;
    world.heal(loss)?;
    let answer = world.pay(1, 100)?;
    assert!(matches!(answer, Some(Answer::Saved { .. })), "{answer:?}");
    Ok(world.now_us() - began_us)
}

#[test]
fn an_empty_disk_gets_its_rounds_in_stretches() {
    assert_script_catches("fetch-from-one-source", || {
        let mut world = with_many_rounds(0, 1)?;
        return_us(&mut world, Damage::Wipe)?;
        assert!(world.paths.count(ROUNDS) >= 4);
        assert_eq!(world.paths.count("a running node loaded its state again"), 1);
        (1..4).for_each(|node| world.vanish(node));
        world.exit(BACK)
    });
}

#[test]
fn so_does_an_old_one_that_lacks_more_than_one_reply() -> Verdict {
    let mut world = World::funded(setup(0, 1_000_000), 1)?;
    world.back_up(BACK);
    run_full_round(&mut world)?;
    world.trade(10)?;
    return_us(&mut world, Damage::OldCopy)?;
    assert!(world.paths.count(ROUNDS) >= 2);
    Ok(())
}

#[test]
fn a_checkpoint_comes_in_stretches_though_peers_lie() {
    assert_script_catches("fetch-from-one-source", || {
        let mut world = with_many_pieces(2)?;
        lie(&mut world, Lie::InStateTransfer)?;
        for _ in 0..6 {
            return_us(&mut world, Damage::Wipe)?;
        }
        assert!(world.paths.count(PIECES) > 0 && world.paths.count(ROUNDS) > 0);
        assert!(world.paths.count("false checkpoint piece refused") > 0);
        world.heal_and_finish()
    });
}

fn returns_despite(told: Lie, seed: u64) -> Verdict {
    let mut world = with_many_rounds(2, seed)?;
    lie(&mut world, told)?;
    return_us(&mut world, Damage::Wipe)?;
    world.heal_and_finish()
}

#[test]
fn false_debits_are_refused() {
    assert_race_catches("trust-fetched-debits", |seed| returns_despite(Lie::FalseDebits, seed));
}

#[test]
fn a_peer_is_not_believed_on_why_a_transfer_was_skipped() {
    assert_race_catches("trust-fetched-reasons", |seed| returns_despite(Lie::FalseReasons, seed));
}

#[test]
fn a_round_runs_in_full_unless_its_reasons_follow_from_the_rounds_before() {
    assert_script_catches("guess-why-it-was-skipped", || {
        let mut world = with_a_small_checkpoint(0, 1)?;
        world.trade(3)?;
        let (head, account) = (&world.heads[0], desk(&world));
        let rekey = Rekey { account, key: Some(head.cast.desk_keys[1]), book: None };
        let rekey = rekey.into_body(head.id, 0).sign([head.cast.secret(account.owner)]);
        let by_old_key = links(&world, 1, 0, 0).remove(0);
        world.inject(Fault::Pause { node: BACK })?;
        send_until_pending(&mut world, 1, &rekey)?;
        send_until_pending(&mut world, 2, &by_old_key)?;
        world.heal(Fault::Pause { node: BACK })?;
        world.trade(3)?;
        return_us(&mut world, Damage::Wipe).map(drop)
    });
}

#[test]
fn a_stretch_that_others_have_overtaken_is_asked_for_again() {
    assert_script_catches("wait-for-an-overtaken-source", || {
        let mut world = with_many_rounds(1, 1)?;
        lie(&mut world, Lie::Trickle { is_slow: true })?;
        let waited_us = return_us(&mut world, Damage::Wipe)?;
        assert!(world.paths.count("lie: trickle") > 0 && waited_us < 2_500_000, "{waited_us}");
        Ok(())
    });
}

#[test]
fn a_power_loss_at_any_write_of_a_return_loses_nothing() -> Verdict {
    let mut world = with_many_pieces(0)?;
    for after in (0..).step_by(3) {
        world.wipe(BACK)?;
        world.inject(Fault::CrashInWrite { node: BACK, after })?;
        let (level, stretches) = (world.saved(), world.paths.count(PIECES));
        world.wait_for("its return or its end", |world| {
            world.nodes[BACK].db().is_none_or(|db| db.certified() >= Some(level))
        })?;
        let has_returned = world.nodes[BACK].is_up();
        assert!(!has_returned || world.paths.count(PIECES) > stretches);
        world.heal_all()?;
        world.require_progress(0)?;
        if has_returned {
            assert!(after > 10, "it ended after {after} writes");
            break;
        }
    }
    world.heal_and_finish()
}
