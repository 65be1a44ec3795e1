//! Beats, and the sync that runs while their round does.

use headwater_format::Answer;
use headwater_format::limits::MAX_OPEN_ROUNDS;
use headwater_sim::{Fault, Lie, Setup, Verdict, World};

use crate::mutants::assert_script_catches;
use crate::script::{Script, funded, with_liar};

fn told(lie: Lie) -> Verdict<(World, Fault)> {
    let (mut world, fault) = (with_liar()?, Fault::Lie { head: 0, lie, victims: u16::MAX });
    world.trade(2)?;
    world.inject(fault)?;
    Ok((world, fault))
}

#[test]
fn the_last_transfer_needs_no_further_round_and_an_idle_head_runs_none() {
    assert_script_catches("votes-wait-for-a-seal", || {
        let mut world = funded()?;
        world.run_blocks(15)?;
        let before = world.saved();
        world.trade(1)?;
        world.run_blocks(2)?;
        assert_eq!(world.heads[0].highest_signed[..3], [before + 1; 3]);
        Ok(())
    });
}

#[test]
fn under_steady_traffic_at_one_member_most_beats_of_all_have_every_part() -> Verdict {
    let mut world = World::funded(Setup { hiccup_us: 0, ..Setup::default() }, 1)?;
    let count =
        |world: &World| ["a full beat", "a beat that lacks a part"].map(|it| world.paths.count(it));
    let (before, mut last) = (count(&world), None);
    for _ in 0..500 {
        last = world.wallets(0).pass_on_until(last.as_ref(), u64::MAX);
        world.send_transfer(0, last.as_ref().expect("the head is funded"));
        world.run_us(200)?;
    }
    let [full, other] = [0, 1].map(|at| count(&world)[at] - before[at]);
    assert!(full > 4 * other, "{full} full beats, and {other} others");
    Ok(())
}

#[test]
fn members_agree_though_each_has_other_signatures_in_its_certificates() -> Verdict {
    let (mut world, _) = told(Lie::SplitBeats)?;
    world.trade(6)?;
    let [one, other] =
        [0, 1].map(|node| world.nodes[node].db().unwrap().certificate(world.saved()).unwrap());
    assert_ne!(one.unwrap().signatures, other.unwrap().signatures);
    world.wipe(0)?;
    world.require_progress(0)?;
    world.exit(0)
}

fn saves_nothing_while_told(lie: Lie) -> Verdict {
    let (mut world, fault) = told(lie)?;
    let before = world.status_of(0)?.certified;
    world.pay(0, 2)?;
    assert_eq!(world.status_of(0)?.certified, before);
    world.heal(fault)?;
    world.restart(2)?;
    world.require_progress(0)
}

#[test]
fn a_beat_with_a_false_signature_enters_no_certificate() {
    assert_script_catches("trust-beats", || saves_nothing_while_told(Lie::ForgedBeats));
}

/// The ledger would refuse a certificate that had it.
#[test]
fn nor_does_a_true_signature_of_the_kind_that_older_headers_take() {
    assert_script_catches("take-any-kind-of-signature", || {
        saves_nothing_while_told(Lie::OldSignatures)
    });
}

#[test]
fn while_holds_are_withheld_only_the_open_rounds_are_sealed() {
    assert_script_catches("seal-past-the-open-rounds", || {
        let (mut world, _) = told(Lie::WithholdHolds)?;
        // Each spends the change of the one before, and gets a round of its own.
        for transfer in crate::restarts::bulky_chains(&mut world, 8) {
            world.submit(0, vec![transfer]);
            world.run_us(20_000)?;
        }
        assert_eq!(world.heads[0].highest_signed[0], world.saved() + MAX_OPEN_ROUNDS);
        Ok(())
    });
}

#[test]
fn a_round_that_was_signed_on_its_inputs_alone_is_there_after_a_power_cut() {
    assert_script_catches("forget-the-chosen-round", || {
        let mut world = funded()?;
        world.run_blocks(2)?;
        let (round, payment) = (world.saved() + 1, world.payment());
        world.send_transfer(1, &payment);
        while world.heads[0].highest_signed[0] < round {
            world.run_us(1)?;
        }
        assert_eq!(world.nodes[0].db().unwrap().rounds().end, round, "it has logged no header");
        (0..3).for_each(|node| world.crash(node, true));
        (0..3).try_for_each(|node| world.start(node))?;
        world.run_blocks(3)?;
        assert_eq!(world.saved(), round);
        assert_eq!(world.answer_to(0, &payment)?, Answer::Saved { snapshot: round });
        Ok(())
    });
}
