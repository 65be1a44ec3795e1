//! Release 0.7 could refuse what it had logged. So its disks must pay nothing that it refused, and
//! still lose nothing that it left `pending`.

use headwater_store::Vouched;

use super::*;

/// Returns a backup of node 2 as release 0.7 would have left it, with a `pending` transfer that is
/// valid now. If it `was_skipped` by a round since, that release refused it.
fn earlier_backup(world: &mut World, was_skipped: bool) -> Verdict<(FakeDisk, Transfer)> {
    world.trade(1)?;
    let parent = side_payment(world, None);
    let child = child_of(world, &parent, None);
    let copy = world.nodes[2].disk.copy();
    append(world, &copy, &[Record::Refusable(None), record_of(std::slice::from_ref(&child))]);
    if was_skipped {
        // That release streamed it unjudged.
        with_mutant("stream-junk", || world.answer_to(2, &child)).expect("it runs")?;
    }
    world.answer_to(0, &parent)?;
    Ok((copy, child))
}

#[test]
fn what_an_earlier_release_logged_and_a_round_skipped_is_never_offered_again() -> Verdict {
    for hides_the_round in [false, true] {
        let is_paid = |heeds_the_rule: bool| -> Verdict<bool> {
            let mut world = funded()?;
            let (copy, child) = earlier_backup(&mut world, true)?;
            if hides_the_round {
                outgrow_the_peers_logs(&mut world)?;
            }
            let rule = if heeds_the_rule { "none" } else { "offer-what-was-refused" };
            with_mutant(rule, || put_back(&mut world, copy)).expect("it starts")?;
            for _ in 0..2 {
                world.run_blocks(8)?;
                world.restart(2)?;
            }
            let is_paid = is_saved(&world, &child);
            assert!(is_paid || matches!(look_up(&mut world, &child)?, Answer::Refused(_)));
            assert!(matches!(world.answer_to(2, &child)?, Answer::Saved { .. }), "a resend is new");
            Ok(is_paid)
        };
        assert_eq!([is_paid(true)?, is_paid(false)?], [false, true]);
    }
    Ok(())
}

#[test]
fn all_else_that_it_logged_is() -> Verdict {
    let mut world = funded()?;
    let (copy, child) = earlier_backup(&mut world, false)?;
    put_back(&mut world, copy)?;
    world.run_blocks(8)?;
    assert!(is_saved(&world, &child));
    Ok(())
}

/// Its chunk has the same hash as the one that the earlier release logged.
#[test]
fn so_is_a_resend_of_what_that_release_refused_however_often_the_node_restarts() -> Verdict {
    for restarts in 0..3 {
        let mut world = funded()?;
        world.trade(1)?;
        let parent = side_payment(&mut world, None);
        let child = child_of(&mut world, &parent, None);
        let copy = world.nodes[2].disk.copy();
        append(&world, &copy, &[Record::Refusable(None), record_of(std::slice::from_ref(&child))]);
        with_mutant("stream-junk", || world.answer_to(2, &child)).expect("it runs")?;
        [0, 1].into_iter().for_each(|peer| world.crash(peer, false));
        put_back(&mut world, copy)?;
        for transfer in [&parent, &child] {
            send_until_pending(&mut world, 2, transfer)?;
        }
        (0..restarts).try_for_each(|_| world.restart(2))?;
        [0, 1].into_iter().try_for_each(|peer| world.start(peer))?;
        world.run_blocks(8)?;
        assert!(is_saved(&world, &child), "after {restarts} restarts");
    }
    Ok(())
}

/// What that release logged at a start in a folder that looked like a copy.
fn of_a_copy() -> [Record; 2] {
    [Record::PendingSinceDoubt(Some(Vec::new())), Record::Vouched(Vouched::NotYet)]
}

/// As that release logged it while it was catching up, which is with the time.
fn log_with_the_time(world: &mut World, disk: &FakeDisk, transfer: &Transfer) {
    let record = record_of(std::slice::from_ref(transfer));
    let Record::Pending { chunks, .. } = &record else { unreachable!() };
    let ledger = world.status_of(0).unwrap().ledger.expect("it has seen the ledger");
    let now = [ledger.final_height, world.nodes[2].clock(world.now_us()).wall_ms];
    let time = Record::PendingAt { replaces: false, chunks: vec![(chunks[0].hash(), now)] };
    append(world, disk, &[Record::Refusable(None), time, record]);
}

fn refuse(world: &mut World, child: &Transfer) -> Verdict {
    let answer = with_mutant("stream-junk", || world.answer_to(2, child)).expect("it runs")?;
    assert!(matches!(answer, Answer::Refused(_)), "{answer:?}");
    Ok(())
}

/// Node 2 restarts as if that release had written all its log.
fn upgrade(world: &mut World) -> Verdict {
    world.crash(2, false);
    append(world, &world.nodes[2].disk, &[Record::Refusable(None)]);
    world.start(2)?;
    world.run_blocks(2)
}

fn pays(world: &mut World, disk: FakeDisk, transfer: &Transfer) -> Verdict<bool> {
    [0, 1].into_iter().for_each(|peer| world.crash(peer, false));
    put_back(world, disk)?;
    for _ in 0..2 {
        world.run_blocks(1)?;
        world.restart(2)?;
    }
    [0, 1].into_iter().try_for_each(|peer| world.start(peer))?;
    world.run_blocks(8)?;
    assert_eq!(world.status_of(2)?.open_transfers, 0);
    Ok(is_saved(world, transfer))
}

#[test]
fn its_backup_pays_no_refused_transfer_after_losing_its_checkpoints() -> Verdict {
    for was_seen_as_copy in [false, true] {
        let mut world = funded()?;
        outgrow_the_peers_logs(&mut world)?;
        world.trade(90)?;
        let (copy, child) = earlier_backup(&mut world, true)?;
        outgrow_the_peers_logs(&mut world)?;
        if was_seen_as_copy {
            append(&world, &copy, &of_a_copy());
        }
        remove_checkpoints(&copy);
        assert!(!pays(&mut world, copy, &child)? && world.paths.count("checkpoint fetched") > 0);
    }
    Ok(())
}

fn backup_from_before_the_first_round_pays(
    saw_the_ledger: bool,
    was_seen_as_copy: bool,
) -> Verdict<bool> {
    let (mut world, copy) = (funded()?, FakeDisk::new(0));
    world.trade(1)?;
    let parent = side_payment(&mut world, None);
    let child = child_of(&mut world, &parent, None);
    match saw_the_ledger {
        true => log_with_the_time(&mut world, &copy, &child),
        false => append(&world, &copy, &[record_of(std::slice::from_ref(&child))]),
    }
    // That release sealed by the same clock. This one goes by the ledger's, which differs a little.
    world.run_blocks(1)?;
    refuse(&mut world, &child)?;
    world.answer_to(0, &parent)?;
    outgrow_the_peers_logs(&mut world)?;
    if was_seen_as_copy {
        append(&world, &copy, &of_a_copy());
    }
    let is_paid = pays(&mut world, copy, &child)?;
    assert!(world.paths.count("checkpoint fetched") > 0);
    Ok(is_paid)
}

#[test]
fn its_backup_from_before_the_first_round_pays_no_refused_transfer() -> Verdict {
    // With no ledger in sight, that release noted no time.
    for case @ (saw_the_ledger, was_seen_as_copy) in
        [(true, false), (true, true), (false, false), (false, true)]
    {
        assert!(
            !backup_from_before_the_first_round_pays(saw_the_ledger, was_seen_as_copy)?,
            "{case:?}"
        );
    }
    Ok(())
}

/// A header has the time and height of the peers' seals, which can be older than what the round ran.
#[test]
fn nor_one_that_was_refused_in_a_round_which_the_peers_had_sealed_before() -> Verdict {
    let mut world = funded()?;
    world.trade(1)?;
    let parent = side_payment(&mut world, None);
    let (child, payment) = (child_of(&mut world, &parent, None), world.payment());
    world.crash(2, false);
    send_until_pending(&mut world, 1, &payment)?;
    world.run_blocks(4)?;
    let copy = world.nodes[2].disk.copy();
    log_with_the_time(&mut world, &copy, &child);
    // That release sealed by the same clock. This one goes by the ledger's, which differs a little.
    world.run_blocks(1)?;
    let round = world.saved() + 1;
    world.start(2)?;
    refuse(&mut world, &child)?;
    let ran = world.nodes[2].db().unwrap().round(round).unwrap().expect("it is in the log");
    assert!(ran.inputs.parcels[1..].iter().all(|it| !it.chunks.is_empty()), "one round ran both");
    world.answer_to(0, &parent)?;
    assert!(!pays(&mut world, copy, &child)?);
    Ok(())
}

#[test]
fn what_it_left_pending_on_a_restored_or_empty_disk_outlasts_a_fetched_checkpoint() -> Verdict {
    for (towers, is_empty) in [(0, true), (3, true), (0, false), (3, false)] {
        let mut world = World::funded(Setup { towers, ..Setup::default() }, 1)?;
        world.trade(1)?;
        let disk = if is_empty { FakeDisk::new(0) } else { world.nodes[2].disk.copy() };
        let payment = side_payment(&mut world, None);
        outgrow_the_peers_logs(&mut world)?;
        world.run_blocks(2)?;
        append(&world, &disk, &of_a_copy());
        log_with_the_time(&mut world, &disk, &payment);
        assert!(pays(&mut world, disk, &payment)?, "{towers} watchtowers, empty: {is_empty}");
        assert!(world.paths.count("checkpoint fetched") > 0);
    }
    Ok(())
}

#[test]
fn so_does_a_resend_that_it_took_on_a_backup_with_the_refused_copy() -> Verdict {
    for hides_the_round in [false, true] {
        let mut world = funded()?;
        let (copy, child) = earlier_backup(&mut world, true)?;
        if hides_the_round {
            outgrow_the_peers_logs(&mut world)?;
        }
        world.run_blocks(2)?;
        append(&world, &copy, &of_a_copy());
        log_with_the_time(&mut world, &copy, &child);
        assert!(pays(&mut world, copy, &child)?, "hidden: {hides_the_round}");
    }
    Ok(())
}

#[test]
fn a_sound_log_keeps_what_it_left_pending_although_its_checkpoints_are_gone() -> Verdict {
    let mut world = funded()?;
    outgrow_the_peers_logs(&mut world)?;
    world.trade(90)?;
    world.run_blocks(1)?;
    let (payment, copy) = (side_payment(&mut world, None), world.nodes[2].disk.copy());
    append(&world, &copy, &[Record::Refusable(None), record_of(std::slice::from_ref(&payment))]);
    remove_checkpoints(&copy);
    assert!(pays(&mut world, copy, &payment)? && world.paths.count("checkpoint fetched") > 0);
    Ok(())
}

#[test]
fn what_an_open_round_has_skipped_is_pending_after_the_upgrade() -> Verdict {
    let mut world = funded()?;
    let (early, _) = skipped_in_an_open_round(&mut world)?;
    upgrade(&mut world)?;
    assert_eq!(look_up(&mut world, &early)?, Answer::Pending);
    world.heal_and_finish()
}

#[test]
fn a_resend_after_the_upgrade_counts_once_against_the_limit() -> Verdict {
    counts_resends_once(upgrade)
}
