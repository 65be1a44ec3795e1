//! Colluders hide a header that the one honest member signed just before it lost its disk.

use headwater_format::{Answer, Certificate, Hash, Operation, Output, Phase};
use headwater_head::{Condition, Failure, Reply, Request};
use headwater_sim::{Damage, Fault, Lie, Setup, Verdict, World};

use crate::mutants::assert_script_catches;
use crate::script::{Script, with_liar};

const HIDE: Fault = Fault::Lie { head: 0, lie: Lie::HideCertificates, victims: u16::MAX };
const WITHHOLD: Fault = Fault::Lie { head: 0, lie: Lie::WithholdHolds, victims: u16::MAX };

/// Node 0 is honest. It returns with no trace of the hidden round, which its peers deny too.
fn after_hiding(setup: Setup, seed: u64, withdraws: bool) -> Verdict<(World, Certificate)> {
    let members = setup.members;
    let mut world = World::funded(Setup { liars: members - 1, ..setup }, seed)?;
    world.trade(2)?;
    world.run_blocks(1)?;
    (0..members).for_each(|node| world.back_up(node));
    world.inject(HIDE)?;
    // The ledger pays a withdrawal with its header, and then refuses chains that lack it.
    let transfer = if withdraws { world.withdrawal(&[500]) } else { world.payment() };
    world.censor = |operation| matches!(operation, Operation::Sync { .. });
    world.send_transfer(0, &transfer);
    world.run_us(400_000)?;
    let hidden = world.liars_best(0).expect("the honest member has signed");
    assert!(hidden.number() > world.saved());

    for node in 1..members {
        world.inject(Fault::LoseData { node, damage: Damage::OldCopy })?;
    }
    world.wipe(0)?;
    world.run_blocks(1)?;
    world.censor = |_| false;
    world.heal_all()?;
    Ok((world, hidden))
}

fn with_tower() -> Setup {
    Setup { members: 2, towers: 1, ..Setup::default() }
}

fn show(world: &mut World, certificate: Certificate) -> Verdict {
    let sync = Operation::Sync { certificate, approved: Vec::new(), absorb: Vec::new() };
    let transfer = world.paid_for(sync, world.setup.terms.dispute_fee, None);
    let _ = world.ledger.offer(transfer);
    world.run_blocks(2)
}

/// Saves a payment, lets the liars show `hidden`, and leaves with all that was saved.
fn outlive(mut world: World, hidden: Certificate) -> Verdict {
    let payment = world.payment();
    assert!(matches!(world.answer_to(0, &payment)?, Answer::Saved { .. }));
    world.run_blocks(2)?;
    assert!(world.number_on_ledger(0) >= hidden.number());
    show(&mut world, hidden)?;
    world.trade(2)?;
    world.exit(0)
}

#[test]
fn a_member_with_a_watchtower_saves_nothing_until_a_hidden_header_is_worthless() {
    assert_script_catches("hold-in-doubt", || {
        let (world, hidden) = after_hiding(with_tower(), 1, true)?;
        outlive(world, hidden)
    });
}

#[test]
fn no_signature_leaves_before_its_mark_is_at_the_watchtower() {
    assert_script_catches("sign-before-mark", || {
        let mut world = World::funded(with_tower(), 1)?;
        world.inject(Fault::TowerDown { node: 0 })?;
        assert_eq!(world.pay(0, 2)?, None);
        world.heal_all()?;
        world.run_blocks(1)?;
        world.trade(2)
    });
}

#[test]
fn a_mark_leaves_before_its_round_has_run() {
    assert_script_catches("mark-only-what-has-run", || {
        let mut setup = with_tower();
        setup.tuning.inline_transfers = 0;
        let mut world = World::funded(setup, 1)?;
        world.run_blocks(2)?;
        // Or the disk and the executor would race.
        world.nodes[0].processor = Some(headwater_sim::Processor::new(20_000, 0));
        for _ in 0..10 {
            let (round, payment) = (world.saved() + 1, world.payment());
            world.send_transfer(1, &payment);
            while world.nodes[0].executed < round && world.mark_for_tower(0) < Some(round) {
                world.run_us(1)?;
            }
            assert!(world.nodes[0].executed < round);
            world.run_blocks(1)?;
            assert!(world.saved() >= round && world.number_at_tower(0) == world.saved());
        }
        Ok(())
    });
}

#[test]
fn a_liars_false_chunks_get_no_mark_and_so_cost_no_doubt() {
    assert_script_catches("mark-false-chunks", || {
        let mut world = World::funded(Setup { liars: 1, ..with_tower() }, 1)?;
        world.run_blocks(2)?;
        world.inject(Fault::Lie { head: 0, lie: Lie::FalseChunks, victims: u16::MAX })?;
        // On its next link it sends a true parcel. A doubt would last until a header is final.
        assert!(world.pay(0, 2)?.is_some());
        Ok(())
    });
}

/// Whether the head saves anew after the last fault, and after `meddle`.
fn saves_after_further_losses(
    seed: u64,
    meddle: fn(&mut World) -> Verdict,
) -> Verdict<(bool, World, Certificate)> {
    let setup = Setup { members: 2 + seed as usize % 2, ..with_tower() };
    let (mut world, hidden) = after_hiding(setup, seed, true)?;
    for _ in 0..3 {
        let payment = world.payment();
        world.send_transfer(0, &payment);
        let pause_us = world.dice.up_to(3 * world.setup.block_us());
        world.run_us(pause_us)?;
        match world.dice.index(3) {
            0 => world.restart(0)?,
            1 => world.wipe(0)?,
            _ => {
                let loss = Fault::TowerLosesData { node: 0, has_old_copy: seed.is_multiple_of(3) };
                world.run_blocks(1)?;
                world.inject(loss)?;
                world.heal(loss)?;
                world.run_blocks(1)?;
            }
        }
    }
    meddle(&mut world)?;
    // The doubt may have ended already, and a wiped node has lost the payments that it had.
    let (saved, payment) = (world.saved(), world.payment());
    if saved > hidden.number() {
        world.send_transfer(0, &payment);
    }
    let saves = world.run_until(100, |world| world.saved() > saved.max(hidden.number()))?;
    Ok((saves, world, hidden))
}

#[test]
fn a_doubt_outlasts_crashes_and_further_losses_whatever_the_timing() -> Verdict {
    for seed in 0..24 {
        let (saves, world, hidden) = saves_after_further_losses(seed, |_| Ok(()))?;
        assert!(saves, "seed {seed}");
        outlive(world, hidden)?;
    }
    Ok(())
}

#[test]
fn a_stall_after_the_last_of_those_faults_is_noticed_also_if_the_doubt_had_ended() -> Verdict {
    let stall = |world: &mut World| {
        world.run_blocks(30)?;
        world.inject(Fault::TowerDown { node: 0 })
    };
    for seed in 0..3 {
        let (saves, world, hidden) = saves_after_further_losses(seed, stall)?;
        assert!(world.saved() > hidden.number() && !saves, "seed {seed}");
    }
    Ok(())
}

#[test]
fn a_hidden_header_that_reaches_the_ledger_first_takes_nothing_that_was_saved() -> Verdict {
    let (mut world, hidden) = after_hiding(with_tower(), 1, true)?;
    let (saved, payment) = (world.saved(), world.payment());
    world.censor = |operation| matches!(operation, Operation::Sync { .. });
    world.send_transfer(0, &payment);
    world.run_blocks(3)?;
    assert!(world.heads[0].model.highest_certified() >= hidden.number());
    show(&mut world, hidden)?;
    world.run_blocks(2)?;
    assert!(matches!(world.phase(0), Some(Phase::Closed { .. })));
    assert_eq!(world.saved(), saved);
    Ok(())
}

#[test]
fn a_lone_node_that_lost_data_outdates_a_hidden_header_at_once() {
    assert_script_catches("ignore-lost-data", || {
        let (world, hidden) = after_hiding(Setup { members: 2, ..Setup::default() }, 1, true)?;
        outlive(world, hidden)
    });
}

#[test]
fn a_restart_does_not_make_a_lone_node_forget_its_loss() {
    assert_script_catches("forget-lost-data", || {
        let (mut world, hidden) = after_hiding(Setup { members: 2, ..Setup::default() }, 1, true)?;
        world.censor = |operation| matches!(operation, Operation::Sync { .. });
        world.run_blocks(3)?;
        world.crash(0, true);
        world.run_blocks(1)?;
        world.censor = |_| false;
        world.start(0)?;
        outlive(world, hidden)
    });
}

#[test]
fn a_rival_on_the_ledger_is_noticed_however_old_it_is() {
    assert_script_catches("ignore-rivals", || {
        let (mut world, hidden) = after_hiding(Setup { members: 2, ..Setup::default() }, 1, false)?;
        world.censor = |operation| matches!(operation, Operation::Sync { .. });
        world.run_blocks(2)?;
        world.trade(5)?;
        assert!(world.saved() > hidden.number() + 64);
        show(&mut world, hidden)?;
        let status = world.status_of(0)?;
        assert!(status.halted.is_some_and(|why| why.contains("not on its chain")));
        assert_eq!(status.condition, Condition::Closing);
        world.run_blocks(2)?;
        assert!(world.number_on_ledger(0) >= world.saved());
        Ok(())
    });
}

#[test]
fn a_rival_chain_that_is_far_ahead_is_noticed_once_its_rounds_are_shown() -> Verdict {
    let mut world = World::funded(Setup { members: 2, liars: 1, ..Setup::default() }, 1)?;
    world.run_blocks(1)?;
    let disks = |world: &World| [0, 1].map(|node| world.nodes[node].disk.copy());
    let restore = |world: &mut World, node: usize, disk| {
        world.wipe(node)?;
        world.crash(node, true);
        world.nodes[node].disk = disk;
        Verdict::Ok(())
    };
    let run_rounds = |world: &mut World, count| {
        (0..count).try_for_each(|_| {
            let payment = world.payment();
            world.send_transfer(1, &payment);
            world.run_us(100_000)
        })
    };
    world.inject(WITHHOLD)?;
    let [ours, theirs] = disks(&world);
    run_rounds(&mut world, 8)?;
    let [_, hidden] = disks(&world);
    restore(&mut world, 0, ours)?;
    restore(&mut world, 1, theirs)?;
    (0..2).try_for_each(|node| world.start(node))?;
    world.run_blocks(2)?;
    run_rounds(&mut world, 1)?;
    assert_eq!(world.status_of(0)?.halted, None);

    restore(&mut world, 1, hidden)?;
    world.start(1)?;
    world.run_blocks(3)?;
    assert!(world.status_of(0)?.halted.is_some_and(|why| why.contains("not on its chain")));
    Ok(())
}

#[test]
fn a_hold_from_before_a_peer_lost_its_disk_saves_nothing() {
    assert_script_catches("keep-old-holds", || {
        let mut world = with_liar()?;
        world.run_blocks(1)?;
        let saved = world.saved();
        world.inject(WITHHOLD)?;
        assert_eq!(world.pay(0, 1)?, None);
        // With no lease, node 1 does not hold again.
        world.inject(Fault::LedgerCut { node: 1 })?;
        world.wipe(1)?;
        world.run_blocks(2)?;
        world.heal(WITHHOLD)?;
        world.run_blocks(3)?;
        assert_eq!(world.saved(), saved);
        Ok(())
    });
}

#[test]
fn a_hold_on_a_rival_header_saves_nothing_and_its_sender_is_named() {
    assert_script_catches("hold-by-number", || {
        let mut world = with_liar()?;
        world.run_blocks(1)?;
        let saved = world.saved();
        world.inject(WITHHOLD)?;
        assert_eq!(world.pay(0, 1)?, None);
        let hold = world.hold_of(2, saved + 1, Hash([7; 32]));
        world.tell(2, 0, hold);
        world.run_blocks(1)?;
        assert_eq!((world.saved(), world.status_of(0)?.waiting_for), (saved, vec![2]));
        Ok(())
    });
}

#[test]
fn a_watchtower_stops_a_replaced_process_from_reading_though_every_peer_lies() {
    assert_script_catches("read-behind-tower", || {
        let mut world = World::funded(Setup { liars: 1, ..with_tower() }, 1)?;
        world.run_blocks(1)?;
        world.inject(Fault::Lie { head: 0, lie: Lie::KeepOldLinks, victims: u16::MAX })?;
        world.start_twin(0, true)?;
        world.run_blocks(2)?;
        world.inject(HIDE)?;
        // The new process signs a round, and only its mark shows that.
        assert_eq!(world.pay(world.heads[0].seats[0], 1)?, None);
        let reply = world.reply_to(0, Request::Barrier)?;
        assert!(matches!(reply, Some(Reply::Failed(Failure::Stalled { .. }))), "{reply:?}");
        Ok(())
    });
}

#[test]
fn a_missing_pong_fails_the_read_of_a_member_with_a_watchtower_and_starts_no_close() -> Verdict {
    let mut setup = with_tower();
    setup.terms.stall_limit_blocks = 20;
    let mut world = World::funded(setup, 1)?;
    world.run_blocks(1)?;
    world.inject(Fault::Pause { node: 1 })?;
    let failure = Reply::Failed(Failure::Stalled { waiting_for: vec![1] });
    assert_eq!(world.reply_to(0, Request::Barrier)?, Some(failure));
    world.run_blocks(40)?;
    assert_eq!(world.phase(0), Some(headwater_format::Phase::Open));
    Ok(())
}

#[test]
fn an_idle_member_fills_a_watchtower_that_lost_its_disk() -> Verdict {
    let mut world = World::funded(with_tower(), 1)?;
    for has_old_copy in [true, false] {
        world.back_up(0);
        world.trade(2)?;
        world.run_blocks(1)?;
        world.inject(Fault::TowerLosesData { node: 0, has_old_copy })?;
        assert!(world.number_at_tower(0) < world.saved());
        world.heal_all()?;
        world.run_blocks(1)?;
        assert_eq!(world.number_at_tower(0), world.saved());
    }
    Ok(())
}

#[test]
fn the_model_keeps_all_of_a_chain_that_wins_again_after_a_rival() -> Verdict {
    let (mut world, hidden) = after_hiding(with_tower(), 1, false)?;
    world.censor = |operation| matches!(operation, Operation::Sync { .. });
    for _ in 0..2 {
        let payment = world.payment();
        world.send_transfer(0, &payment);
        world.run_blocks(1)?;
    }
    let model = &mut world.heads[0].model;
    let (anew, highest) = (model.certificates[&hidden.number()].clone(), model.highest_certified());
    model.certify(&hidden, true)?;
    assert!(model.highest_certified() < highest);
    model.certify(&anew, true)?;
    assert_eq!(model.highest_certified(), highest);
    Ok(())
}

#[test]
fn a_withdrawal_that_a_hidden_header_paid_to_another_is_not_taken_for_the_members_own() -> Verdict {
    let (mut world, hidden) = after_hiding(with_tower(), 1, true)?;
    let output = Output { to_main_ledger: true, ..Output::new(500, world.address(0)) };
    assert_eq!(hidden.unpaid.iter().map(|it| it.amount).collect::<Vec<_>>(), [500]);
    assert_ne!(hidden.unpaid[0], output.entry());
    world.censor = |operation| matches!(operation, Operation::Sync { .. });
    // The member's own chain gets further than the hidden one.
    for transfer in [world.spend(vec![output]), world.payment(), world.payment()] {
        world.send_transfer(0, &transfer);
        world.run_blocks(1)?;
    }
    assert!(world.heads[0].model.highest_certified() > hidden.number());
    show(&mut world, hidden.clone())?;
    world.wait_for("the close", |world| world.phase(0) != Some(Phase::Open))?;
    world.run_blocks(5)?;
    let on_ledger = world.ledger.head(world.heads[0].id).expect("it was opened");
    assert_eq!(on_ledger.certificate.unpaid, hidden.unpaid, "it lists what was never paid");
    Ok(())
}
