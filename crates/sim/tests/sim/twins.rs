//! Two live processes with one head key. The head must go on saving through one of them.

use headwater_format::{Answer, Rejection};
use headwater_sim::{Damage, Fault, Lie, Setup, Verdict, World};

use crate::groups;
use crate::mutants::assert_script_catches;
use crate::script::{Script, funded, with_liar};

const YEAR_MS: i64 = 365 * 86_400_000;
/// Long enough for a peer to give a silent link up.
const SILENT_BLOCKS: u64 = 50;

#[test]
fn nothing_that_a_process_with_a_clock_ahead_has_left_behind_halts_a_later_one() {
    assert_script_catches("fence-on-old-proof", || {
        let mut world = with_liar()?;
        let ahead = Fault::ClockJump { node: 0, by_ms: YEAR_MS };
        world.inject(ahead)?;
        world.restart(0)?;
        world.run_blocks(2)?;
        world.heal(ahead)?;
        let replays = Fault::Lie { head: 0, lie: Lie::ReplayedTwin, victims: u16::MAX };
        for _ in 0..3 {
            world.inject(replays)?;
            world.restart(0)?;
            world.run_blocks(4)?;
            let status = world.status_of(0)?;
            assert_eq!(status.halted, None);
            world.heal(replays)?;
            world.trade(2)?;
        }
        Ok(())
    });
}

#[test]
fn of_two_live_processes_the_one_that_started_earlier_by_its_clock_is_fenced_off() -> Verdict {
    let mut world = funded()?;
    world.inject(Fault::ClockJump { node: 0, by_ms: YEAR_MS })?;
    world.restart(0)?;
    world.run_blocks(2)?;
    world.start_twin(0, true)?;
    world.run_blocks(4)?;
    let twin = world.heads[0].seats[0];
    assert!(world.status_of(twin)?.halted.is_some_and(|why| why.contains("newer process")));
    assert!(matches!(world.pay(0, 8)?, Some(Answer::Saved { .. })));
    Ok(())
}

#[test]
fn a_running_process_takes_back_what_its_twin_sealed_while_it_was_away() {
    assert_script_catches("reseal-later", || {
        let mut world = funded()?;
        world.inject(Fault::ClockJump { node: 0, by_ms: YEAR_MS })?;
        world.restart(0)?;
        world.run_blocks(2)?;
        world.inject(Fault::Pause { node: 0 })?;
        world.start_twin(0, true)?;
        world.run_blocks(SILENT_BLOCKS)?;
        world.inject(Fault::Pause { node: 2 })?;
        assert_eq!(world.pay(world.heads[0].seats[0], 1)?, None);
        world.heal(Fault::Pause { node: 0 })?;
        world.run_blocks(2)?;
        world.heal(Fault::Pause { node: 2 })?;
        let before = world.now_us();
        // It may pick the coin of the payment in that round, which must then be saved.
        let mut answer = world.pay(1, 8)?;
        if matches!(answer, Some(Answer::Rejected(Rejection::Spent { .. }))) {
            let blocks = (world.now_us() - before).div_ceil(world.setup.block_us());
            answer = world.pay(1, 8 - blocks)?;
        }
        assert!(matches!(answer, Some(Answer::Saved { .. })));
        Ok(())
    });
}

/// Both processes get a payment while `faults` last, and so seal a round if they may.
fn assert_saves_after_both_seal(world: &mut World, faults: &[Fault], blocks: u64) -> Verdict {
    let twin = world.heads[0].seats[0];
    world.pay(0, 0)?;
    world.pay(twin, 0)?;
    world.run_blocks(blocks)?;
    faults.iter().try_for_each(|&fault| world.heal(fault))?;
    world.run_blocks(10)?;
    assert!(matches!(world.pay(twin, 40)?, Some(Answer::Saved { .. })));
    Ok(())
}

/// It reaches only the peer that the new one cannot.
fn assert_saves_after_the_old_one_wakes(world: &mut World, blocks: u64) -> Verdict {
    world.run_blocks(2)?;
    let twin = world.heads[0].seats[0];
    let cuts = [Fault::Cut { from: 2, to: 0 }, Fault::Cut { from: twin, to: 1 }];
    cuts.into_iter().try_for_each(|cut| world.inject(cut))?;
    world.heal(Fault::Pause { node: 0 })?;
    assert_saves_after_both_seal(world, &cuts, blocks)
}

#[test]
fn a_process_seals_only_once_every_peer_refuses_the_one_that_it_replaces() {
    assert_script_catches("sync-ahead-of-fence", || {
        // At each step of the handshake, what the new process says stops reaching one peer.
        for (seed, after_us) in (1..).zip((0..8_000).step_by(100)) {
            let mut world = World::funded(Setup::default(), seed)?;
            let old_is_unwarned = Fault::Cut { from: 2, to: 0 };
            world.inject(old_is_unwarned)?;
            world.start_twin(0, true)?;
            world.run_us(after_us)?;
            let new_is_unheard = Fault::Cut { from: world.heads[0].seats[0], to: 1 };
            world.inject(new_is_unheard)?;
            assert_saves_after_both_seal(
                &mut world,
                &[old_is_unwarned, new_is_unheard],
                SILENT_BLOCKS,
            )?;
        }
        Ok(())
    });
}

#[test]
fn a_proof_that_is_lost_with_its_link_is_asked_for_again() {
    assert_script_catches("ask-for-proof-once", || {
        for (seed, after_us) in (1..).zip((0..4_000).step_by(100)) {
            let mut world = World::funded(Setup::default(), seed)?;
            world.inject(Fault::Pause { node: 0 })?;
            world.start_twin(0, true)?;
            world.run_us(after_us)?;
            world.reset_links(world.heads[0].seats[0], 1);
            assert_saves_after_the_old_one_wakes(&mut world, SILENT_BLOCKS)?;
        }
        Ok(())
    });
}

#[test]
fn a_process_that_sleeps_through_restarts_of_its_twin_is_refused_when_it_wakes() {
    assert_script_catches("keep-one-predecessor", || {
        let mut world = funded()?;
        world.inject(Fault::Pause { node: 0 })?;
        world.start_twin(0, true)?;
        let twin = world.heads[0].seats[0];
        for _ in 0..3 {
            world.run_blocks(2)?;
            world.restart(twin)?;
        }
        assert_saves_after_the_old_one_wakes(&mut world, SILENT_BLOCKS)
    });
}

#[test]
fn a_peer_with_no_proof_refuses_the_earlier_process_while_the_later_is_linked() {
    assert_script_catches("displace-a-later-one", || {
        let mut world = funded()?;
        world.inject(Fault::Pause { node: 0 })?;
        // No peer remembers the old process, so none asks for a proof.
        (1..3).try_for_each(|peer| world.restart(peer))?;
        world.start_twin(0, true)?;
        world.run_blocks(2)?;
        assert_saves_after_the_old_one_wakes(&mut world, 2)
    });
}

/// The liar shows each leader its mates, and each mate whatever proof it has got for that.
fn no_liar_halts_a_groups_node() -> Verdict {
    const GROUP: usize = 1;
    let mut world = World::funded(Setup { liars: 1, ..groups::setup() }, 1)?;
    world.inject(Fault::Lie { head: 0, lie: Lie::ReplayedTwin, victims: u16::MAX })?;
    for _ in 0..10 {
        world.wait_for("a leader", |world| world.leader_of(GROUP).is_some())?;
        let leader = world.leader_of(GROUP).expect("it has one");
        world.run_blocks(2)?;
        world.inject_for(Fault::Pause { node: leader }, 2_000_000)?;
        world.run_blocks(8)?;
    }
    for node in world.machines(GROUP) {
        assert_eq!(world.status_of(node)?.halted, None);
    }
    Ok(())
}

#[test]
fn a_leader_signs_no_proof_against_a_mate() {
    assert_script_catches("replace-a-mate", no_liar_halts_a_groups_node);
    assert_script_catches("replace-on-hearsay", no_liar_halts_a_groups_node);
}

/// Links of both processes are cut, mended and reset at random, from the second one's start on.
fn trouble_a_hand_over(seed: u64) -> Verdict {
    let mut world =
        World::funded(Setup { members: 2 + seed as usize % 3, ..Setup::default() }, seed)?;
    world.start_twin(0, seed.is_multiple_of(2))?;
    let (twin, mut cuts) = (world.heads[0].seats[0], Vec::new());
    for _ in 0..40 {
        let own = world.dice.one_of(&[0, twin]);
        let peer = 1 + world.dice.index(world.setup.members - 1);
        let (from, to) = world.dice.one_of(&[(own, peer), (peer, own)]);
        match world.dice.index(4) {
            0 => world.reset_links(own, peer),
            1 => _ = world.pay(own, 0)?,
            2 => {
                cuts.push(Fault::Cut { from, to });
                world.inject(Fault::Cut { from, to })?;
            }
            _ => cuts.pop().into_iter().try_for_each(|cut| world.heal(cut))?,
        }
        let wait_us = world.dice.up_to(200_000);
        world.run_us(wait_us)?;
    }
    assert_saves_after_both_seal(&mut world, &cuts, SILENT_BLOCKS)
}

#[test]
fn no_fault_of_links_lets_two_processes_seal_one_round() -> Verdict {
    (0..60).try_for_each(trouble_a_hand_over)
}

/// A restart alone would leave it the proof.
fn restore_peer(world: &mut World) -> Verdict {
    let loss = Fault::LoseData { node: 1, damage: Damage::OldCopy };
    world.inject(loss)?;
    world.heal(loss)
}

#[test]
fn a_peer_that_never_met_the_old_process_is_given_the_proof_too() {
    assert_script_catches("prove-only-when-asked", || {
        let mut world = funded()?;
        world.back_up(1);
        world.inject(Fault::Pause { node: 0 })?;
        world.start_twin(0, true)?;
        world.run_blocks(2)?;
        restore_peer(&mut world)?;
        assert_saves_after_the_old_one_wakes(&mut world, SILENT_BLOCKS)
    });
}

#[test]
fn so_is_one_with_an_empty_disk() -> Verdict {
    let mut world = funded()?;
    world.inject(Fault::Pause { node: 0 })?;
    world.start_twin(0, true)?;
    world.run_blocks(2)?;
    world.wipe(1)?;
    assert_saves_after_the_old_one_wakes(&mut world, SILENT_BLOCKS)
}

/// Whether the head saves on, if the old process is the first to reach a peer that was made to `forget`.
fn outlasts_the_old_process(forget: fn(&mut World) -> Verdict) -> Verdict<bool> {
    let mut world = funded()?;
    world.back_up(1);
    world.inject(Fault::Pause { node: 0 })?;
    world.start_twin(0, true)?;
    world.run_blocks(2)?;
    let twin = world.heads[0].seats[0];
    let cuts = [Fault::Cut { from: 2, to: 0 }, Fault::Cut { from: twin, to: 1 }];
    cuts.into_iter().try_for_each(|cut| world.inject(cut))?;
    forget(&mut world)?;
    world.heal(Fault::Pause { node: 0 })?;
    world.pay(0, 0)?;
    world.pay(twin, 0)?;
    world.run_blocks(SILENT_BLOCKS)?;
    cuts.into_iter().try_for_each(|cut| world.heal(cut))?;
    world.run_blocks(10)?;
    Ok(matches!(world.pay(twin, 40)?, Some(Answer::Saved { .. })))
}

#[test]
fn a_peer_keeps_its_proofs_through_a_restart() -> Verdict {
    assert!(outlasts_the_old_process(|world| world.restart(1))?);
    Ok(())
}

/// What docs/concepts/promises.md lists as a limit.
mod limits {
    use super::*;

    /// No peer can tell it from a restart with a mended clock.
    #[test]
    #[should_panic(expected = "limit: ")]
    fn an_old_process_that_first_reaches_a_peer_with_no_proof_stalls_nothing() {
        let is_saving = outlasts_the_old_process(restore_peer).unwrap();
        assert!(is_saving, "limit: both have sealed one round");
    }
}
