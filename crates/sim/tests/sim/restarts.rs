//! Crashes, bad disks, and long runs.

use headwater_format::{Answer, Body, Entry, EntryId, Output, Phase, encode};
use headwater_head::{Condition, Reply, Request};
use headwater_sim::{Damage, Errand, Fault, Lie, Setup, Verdict, World};
use headwater_store::{Disk, FakeDisk, Horizon, StoreConfig};

use crate::mutants::assert_script_catches;
use crate::script::{Script, funded, with_liar};

fn log_start(world: &World, node: usize) -> u64 {
    world.nodes[node].db().expect("the node is up").rounds().start
}

fn bytes_of(disk: &FakeDisk, counts: impl Fn(&String) -> bool) -> u64 {
    let names = disk.list().unwrap().into_iter().filter(counts);
    names.map(|name| disk.open(&name).unwrap().size().unwrap()).sum()
}

/// The segments that hold the log, and their indexes.
fn log_bytes(world: &World, node: usize) -> u64 {
    world.nodes[node].db().expect("the node is up").log_bytes()
}

pub fn rot_every(disk: &FakeDisk, signature: &[u8; 64]) {
    for name in disk.list().unwrap() {
        let file = disk.open(&name).unwrap();
        let bytes = file.read_vec(0, file.size().unwrap() as usize).unwrap();
        for (offset, _) in (0..).zip(bytes.windows(64)).filter(|(_, it)| it == signature) {
            assert!(disk.rot_at(&name, offset));
        }
    }
}

fn checkpoint(world: &World) -> u64 {
    world.heads[0].model.last_saved().header.checkpoint.number
}

/// Strikes after 0, 1, 2... steps of the same payments, until those end before the fault does.
/// They take in a checkpoint, and a cut of the history.
fn at_every_step(fault: impl Fn(u64) -> Fault) -> Verdict {
    let mut setup = Setup { members: 2, ..Setup::default() };
    setup.terms.checkpoint_transfers = 60;
    setup.store = StoreConfig { history_bytes: 32 << 10, segment_bytes: 4 << 10 };
    for after in 0.. {
        let mut world = World::funded(setup.clone(), 1)?;
        world.inject(fault(after))?;
        for node in [0, 1].repeat(7) {
            world.pay(node, 2)?;
            world.run_us(30_000)?;
        }
        if world.nodes[0].is_up() {
            assert!(after > 20 && log_start(&world, 0) > 1, "it ended after {after} steps");
            break;
        }
        world.heal_all()?;
        world.require_progress(0)?;
    }
    Ok(())
}

#[test]
fn a_kill_at_every_send_and_append_loses_nothing() -> Verdict {
    at_every_step(|after| Fault::CrashAtEffect { node: 0, after, loses_power: false })
}

#[test]
fn a_power_loss_at_every_disk_write_loses_nothing() -> Verdict {
    at_every_step(|after| Fault::CrashInWrite { node: 0, after })
}

#[test]
fn a_member_further_behind_than_the_log_is_kept_catches_up() -> Verdict {
    let mut world = funded()?;
    world.back_up(1);
    let left_at = world.saved();
    while [0, 2].iter().any(|node| log_start(&world, *node) <= left_at + 1) {
        world.trade(10)?;
    }
    world.inject_for(Fault::LoseData { node: 1, damage: Damage::OldCopy }, 1)?;
    world.trade(3)?;
    assert_eq!(world.paths.count("checkpoint fetched"), 1);
    [0, 2].into_iter().for_each(|node| world.vanish(node));
    world.exit(1)
}

#[test]
fn an_old_disk_with_uncertified_rounds_catches_up_after_peers_have_cut_them() -> Verdict {
    let mut setup = Setup { members: 2, delay_us: 5_000, ..Setup::default() };
    setup.terms.checkpoint_transfers = 1;
    setup.store = StoreConfig { history_bytes: 32 << 10, segment_bytes: 4 << 10 };
    for seed in 0..40 {
        let mut world = World::funded(setup.clone(), seed)?;
        world.run_blocks(1)?;
        let next = world.saved() + 1;
        world.run_errand(0, Errand::Pay);
        world.wait_for("the round", |world| {
            world.nodes[0].db().is_some_and(|it| it.rounds().contains(&next))
        })?;
        world.back_up(0);
        // A burst fills the history before a second checkpoint is certified.
        world.run_errand(0, Errand::LongChain);
        world.run_us(world.setup.block_us())?;
        world.inject_for(Fault::LoseData { node: 0, damage: Damage::OldCopy }, 1)?;
        world.require_progress(0)?;
    }
    Ok(())
}

#[test]
fn a_fetched_checkpoint_outranks_the_members_own_version_of_its_round() -> Verdict {
    (0..10).try_for_each(come_back_with_a_rival_of_the_checkpoint)
}

fn come_back_with_a_rival_of_the_checkpoint(seed: u64) -> Verdict {
    let mut setup = Setup { members: 2, hiccup_us: 0, ..Setup::default() };
    setup.terms.checkpoint_transfers = 300;
    setup.store.history_bytes = 1 << 20;
    let mut world = World::funded(setup, seed)?;
    world.run_blocks(2)?;
    let (round, earlier_disk) = (world.saved() + 1, world.nodes[0].disk.copy());

    // Node 0 logs a version of the round with a transfer that its peer never hears of. The peer's
    // parcel is large enough to make that round a checkpoint.
    world.inject(Fault::Cut { from: 0, to: 1 })?;
    let mut wallets = world.wallets(0);
    let smallest = wallets.snapshot.entries.iter().min_by_key(|(_, entry)| entry.amount);
    let unsaved = wallets.pay(&smallest.map(|(id, entry)| [(*id, *entry)]).unwrap());
    world.send_transfer(0, &unsaved);
    let bulk = bulky_chain(&mut world);
    let tickets = world.submit(1, bulk);
    world.wait_for("the round", |world| {
        world.nodes[0].db().is_some_and(|it| it.rounds().contains(&round))
    })?;
    world.run_us(10_000)?;
    world.back_up(0);

    // On its earlier disk it seals another version, which is saved.
    world.inject(Fault::LoseData { node: 0, damage: Damage::Wipe })?;
    world.run_blocks(20)?;
    world.nodes[0].disk = earlier_disk;
    world.heal_all()?;
    for ticket in tickets {
        world.await_outcome(ticket)?;
    }
    world.run_blocks(2)?;
    assert_eq!(checkpoint(&world), round, "seed {seed}");

    // Once the peer's history starts after that round, the checkpoint is the only way back.
    for _ in 0..10 {
        world.run_blocks(2)?;
        if log_start(&world, 1) <= round {
            world.wipe(1)?;
        }
    }
    world.trade(2)?;
    assert_eq!((log_start(&world, 1), checkpoint(&world)), (round + 1, round));
    world.inject_for(Fault::LoseData { node: 0, damage: Damage::OldCopy }, 1)?;
    // A later checkpoint soon cuts the log further.
    world.wait_for("the checkpoint", |world| {
        world.nodes[0].db().is_some_and(|it| it.rounds().start > round)
    })?;
    let id = unsaved.id();
    // It answers no client before that cut, so its store is asked.
    let (db, at) =
        (world.nodes[0].db().expect("it is up"), Horizon { saved: round, settled: false });
    let verdict = db.verdict(id, None, None, at);
    assert!(!matches!(verdict, Ok(Answer::Saved { .. }) | Err(_)), "{verdict:?}");
    assert_eq!(log_start(&world, 0), round + 1);
    world.run_blocks(2)?;
    world.trade(2)?;
    assert_eq!(world.paths.count("checkpoint fetched"), 2);

    assert!(!world.heads[0].model.saved_in.contains_key(&id));
    let reply = world.reply_to(0, Request::Receipt { id })?;
    assert!(matches!(reply, Some(Reply::Receipt(Err(Answer::Unknown)))), "{reply:?}");
    assert!(log_start(&world, 0) > round);
    world.exit(0)
}

#[test]
fn a_history_filled_by_one_burst_frees_itself() -> Verdict {
    let store = StoreConfig { history_bytes: 48 << 10, segment_bytes: 4 << 10 };
    let mut world = World::funded(Setup { store, ..Setup::default() }, 1)?;
    for _ in 0..10 {
        world.run_errand(0, Errand::LongChain);
        world.run_blocks(2)?;
        world.trade(1)?;
    }
    Ok(())
}

#[test]
fn a_log_over_its_limit_refuses_nothing_while_a_checkpoint_is_written() -> Verdict {
    let store = StoreConfig { history_bytes: 16 << 10, segment_bytes: 2 << 10 };
    let mut world = World::funded(Setup { store, sync_us: 5_000, ..Setup::default() }, 1)?;
    for node in [0, 1, 2].repeat(30) {
        let payment = world.payment();
        assert!(matches!(world.answer_to(node, &payment)?, Answer::Saved { .. }));
    }
    assert!(checkpoint(&world) > 50);
    Ok(())
}

#[test]
fn a_large_state_transfer_survives_a_lying_source() -> Verdict {
    let store = StoreConfig { history_bytes: 8 << 20, segment_bytes: 1 << 20 };
    let mut world = World::funded(Setup { liars: 1, store, ..Setup::default() }, 1)?;
    let pieces = |world: &World| {
        let index = world.nodes[1].db()?.checkpoint_index(checkpoint(world)).ok()?;
        index.map(|index| index.len())
    };
    while world.heads[0].model.last_saved().entries.len() < 2_500 {
        let split = world.spend(vec![Output::new(1, world.address(1)); 299]);
        assert!(matches!(world.answer_to(0, &split)?, Answer::Saved { .. }));
    }
    while pieces(&world) < Some(3) {
        world.trade(2)?;
    }
    world.inject(Fault::Lie { head: 0, lie: Lie::InStateTransfer, victims: u16::MAX })?;
    for _ in 0..100 {
        // At first the liar is the only source.
        world.inject_for(Fault::Cut { from: 1, to: 0 }, 2 * world.setup.block_us())?;
        world.wipe(0)?;
        // The head saves nothing until it has caught up, and it takes no transfer before.
        assert!(matches!(world.pay(1, 100)?, Some(Answer::Saved { .. })));
        world.trade(2)?;
        if world.paths.count("false checkpoint piece refused") > 0 {
            return Ok(());
        }
    }
    panic!("the liar never sent a false piece");
}

#[test]
fn a_member_that_repaired_a_damaged_round_can_rebuild_its_peer() -> Verdict {
    let mut world = World::funded(Setup { members: 2, ..Setup::default() }, 1)?;
    for lap in 0..100 {
        world.trade(2)?;
        world.run_blocks(1)?;
        // Rot at random seldom strikes a round that the restart needs.
        if lap % 10 == 0 {
            let needed = world.nodes[0].db().unwrap().round(checkpoint(&world) + 1).unwrap();
            needed.inspect(|it| {
                rot_every(&world.nodes[0].disk, &it.inputs.parcels[0].signature.signature.0)
            });
        }
        world.inject_for(Fault::LoseData { node: 0, damage: Damage::Rot }, 1)?;
        world.run_blocks(3)?;
        // This does nothing while node 0 has damage that it has not met.
        world.inject_for(Fault::LoseData { node: 1, damage: Damage::Wipe }, 1)?;
        world.run_blocks(3)?;
    }
    assert!(world.paths.count("damage found while running, and repaired") > 0);
    world.trade(2)
}

#[test]
fn a_full_disk_and_a_restart_from_a_checkpoint_lose_no_waiting_deposit() -> Verdict {
    let mut world = funded()?;
    let deposit = world.deposit_for(0, 100);
    world.wait_for("the absorb", |world| world.is_absorbed(deposit))?;
    let absorbed_at = world.saved();
    while checkpoint(&world) <= absorbed_at {
        world.trade(1)?;
    }
    world.inject(Fault::FullDisk { node: 1 })?;
    while world.status_of(1)?.condition != Condition::Halted {
        world.pay(0, 1)?;
    }
    assert!(
        world
            .status_of(1)?
            .halted
            .is_some_and(|why| why.contains("nearly full") || why.contains("space"))
    );
    assert!(!world.is_credited(deposit));
    world.heal_all()?;
    world.wait_for("the credit", |world| world.is_credited(deposit))?;
    world.require_progress(0)?;
    world.exit(1)
}

#[test]
fn a_member_whose_sync_failed_stops_signing_and_still_contests() -> Verdict {
    let mut world = with_liar()?;
    world.trade(5)?;
    world.inject(Fault::FailedSync { node: 0 })?;
    assert_eq!(world.pay(1, 2)?, None);
    assert!(world.status_of(0)?.halted.is_some_and(|why| why.contains("sync failed")));
    world.vanish(1);
    let close = world.stale_close(0).expect("there is a liar");
    world.offer(close);
    world.wait_for("the settlement", |world| {
        matches!(world.phase(0), Some(Phase::Settled { .. }))
    })?;
    assert!(world.number_on_ledger(0) >= world.saved());
    Ok(())
}

#[test]
fn a_second_process_with_the_same_key_fences_off_the_first() -> Verdict {
    let mut world = funded()?;
    world.run_blocks(1)?;
    world.inject(Fault::Twin { node: 0, has_copy: false })?;
    world.run_blocks(1)?;
    world.trade(6)?;
    assert!(world.status_of(0)?.halted.is_some_and(|why| why.contains("newer process")));
    Ok(())
}

#[test]
fn disk_use_and_restart_work_stay_flat_through_a_soak_with_replaying_clients() -> Verdict {
    let mut world = funded()?;
    let mut peaks = Vec::new();
    for _ in 0..5 {
        let (mut in_use, mut on_disk, mut rounds_to_replay) = (0, 0, 0);
        for _ in 0..300 {
            world.use_head(0);
            world.run_errand(0, Errand::Pay);
            world.run_us(60_000)?;
            let disk = &world.nodes[0].disk;
            let checkpoints = bytes_of(disk, |name| name.starts_with("checkpoint-"));
            in_use = in_use.max(log_bytes(&world, 0) + checkpoints);
            on_disk = on_disk.max(bytes_of(disk, |name| !name.starts_with("history/")));
            rounds_to_replay = rounds_to_replay.max(world.saved() - checkpoint(&world));
        }
        assert_eq!(world.status_of(0)?.open_transfers, 0);
        world.restart(0)?;
        peaks.push((in_use, rounds_to_replay, on_disk));
    }
    assert!(log_start(&world, 0) > world.saved() * 3 / 4);
    let ((in_use, rounds, _), on_disk) = (peaks[0], world.setup.store.history_bytes * 3 / 4);
    let is_flat = |it: &(u64, u64, u64)| it.0 <= in_use * 5 / 4 && it.1 <= 2 * rounds;
    assert!(peaks.iter().all(|peak| is_flat(peak) && peak.2 <= on_disk), "{peaks:?}");
    world.exit(0)
}

#[test]
fn a_burst_takes_the_place_of_older_rounds_in_the_log() {
    assert_script_catches("keep-the-way-back-in-a-burst", || {
        let mut world = funded()?;
        let peak_of = |world: &mut World, payments: usize| {
            (0..payments).try_fold(0, |most, _| {
                world.trade(1)?;
                world.run_us(60_000)?;
                Ok(log_bytes(world, 0).max(most))
            })
        };
        let usual = peak_of(&mut world, 100)?;
        // It comes at another point between two checkpoints each time.
        for payments in 30..38 {
            let burst = bulky_chain(&mut world)[..6].to_vec();
            let ticket = world.submit(0, burst).pop().expect("there are six");
            world.await_outcome(ticket)?;
            let most = peak_of(&mut world, payments)?;
            assert!(most <= usual * 5 / 4, "{most} bytes, against {usual}");
        }
        Ok(())
    });
}

/// A state that grows as fast as the log puts checkpoints off, and the log cannot be cut without one.
#[test]
fn a_log_outgrows_its_limit_only_with_the_state_and_comes_back() -> Verdict {
    /// Two checkpoints' worth of log, each of half as many typical transfers as there are entries.
    const BYTES_PER_ENTRY: u64 = 2 * 480 / 2;
    let mut setup = Setup { members: 2, ..Setup::default() };
    setup.terms.max_entries = 100_000;
    let (limit, mut world) = (setup.store.history_bytes, World::funded(setup, 1)?);
    let entries = |world: &World| world.heads[0].model.last_saved().entries.len() as u64;
    let mut most = 0;
    while entries(&world) < 8_000 {
        let split = bulky_chain(&mut world).remove(0);
        let ticket = world.submit(0, vec![split])[0];
        world.await_outcome(ticket)?;
        world.run_us(100_000)?;
        most = most.max(log_bytes(&world, 0));
        assert!(most <= limit.max(BYTES_PER_ENTRY * entries(&world)), "{most} bytes");
    }
    assert!(most > limit, "{most} bytes are no overshoot");
    for _ in 0..60 {
        let chain = bulky_chain(&mut world);
        let ticket = world.submit(0, chain).pop().unwrap();
        world.await_outcome(ticket)?;
        world.run_us(100_000)?;
        let bytes = log_bytes(&world, 0);
        assert!(bytes <= BYTES_PER_ENTRY * entries(&world), "{bytes} bytes");
        if bytes <= limit {
            return world.exit(0);
        }
    }
    panic!("the log is never cut back to its limit");
}

#[test]
fn a_wiped_member_catches_up_from_sources_that_take_many_seconds_to_reply() -> Verdict {
    let mut world = World::funded(Setup { members: 8, ..Setup::default() }, 1)?;
    while checkpoint(&world) == 0 {
        world.trade(1)?;
    }
    let usual_us = std::mem::replace(&mut world.setup.sync_us, 16_000_000);
    world.wipe(0)?;
    world.run_us(400_000_000)?;
    assert_ne!(world.status_of(0)?.condition, Condition::Recovering);
    world.setup.sync_us = usual_us;
    world.require_progress(0)
}

#[test]
fn a_certificate_that_rots_under_its_checkpoint_is_taken_back_before_it_is_held() -> Verdict {
    let mut setup = Setup { members: 2, hiccup_us: 0, ..Setup::default() };
    setup.terms.checkpoint_transfers = 300;
    let mut world = World::funded(setup, 0)?;
    world.run_blocks(2)?;

    // A round large enough for a checkpoint is saved, and the peer stops before another can be.
    let round = world.saved() + 1;
    let bulk = bulky_chain(&mut world);
    let tickets = world.submit(0, bulk);
    world.await_outcome(tickets[0])?;
    world.inject(Fault::Pause { node: 1 })?;
    world.run_blocks(1)?;
    let db = world.nodes[0].db().unwrap();
    assert_eq!(db.checkpoints().last().map(|it| it.number), Some(round));
    assert_eq!(db.certified(), Some(round));

    let signature = db.certificate(round).unwrap().unwrap().signatures[0].signature.0;
    rot_every(&world.nodes[0].disk, &signature);
    world.back_up(0);
    world.inject_for(Fault::LoseData { node: 0, damage: Damage::OldCopy }, 1)?;
    world.run_us(100_000)?;
    assert_eq!(world.status_of(0)?.certified, Some(round - 1));

    world.heal_all()?;
    world.trade(2)?;
    world.exit(0)
}

/// Over 100 KB of valid transfers, which split the largest entry and merge it again in turn.
pub fn bulky_chain(world: &mut World) -> Vec<Vec<u8>> {
    bulky_chains(world, 1)
}

/// So many of those, each going on from the last.
pub fn bulky_chains(world: &mut World, count: usize) -> Vec<Vec<u8>> {
    let mut wallets = world.wallets(0);
    let largest = wallets.snapshot.entries.iter().max_by_key(|(_, entry)| entry.amount);
    let mut coins: Vec<_> = largest.map(|(id, entry)| (*id, *entry)).into_iter().collect();
    let Entry { amount, address, .. } = coins[0].1;
    let link = |crumbs: u64| {
        // The log would pack equal references into nothing.
        let noise = |at| headwater_format::hash_of("noise", &(coins[0].0, at)).0.repeat(2);
        let crumb = |at| Output { reference: noise(at)[..36].into(), ..Output::new(1, address) };
        let mut outputs = Vec::from_iter((0..crumbs).map(crumb));
        outputs.push(Output::new(amount - crumbs, address));
        let body = Body::new(coins.iter().map(|(id, _)| *id).collect(), outputs);
        let transfer = wallets.sign(body, &coins);
        let made = transfer.body.outputs.iter().map(Output::entry).enumerate();
        coins = made.map(|(at, entry)| (EntryId::of_output(transfer.id(), at), entry)).collect();
        encode(&transfer)
    };
    [120, 0].repeat(8 * count).into_iter().map(link).collect()
}
