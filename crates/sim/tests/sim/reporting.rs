//! What a member has told stays told, and its status says no more than it knows.

use std::sync::Arc;

use headwater_format::{Answer, Certificate, Rejection};
use headwater_head::{
    Condition, Config, Effect, Event, Incarnation, LinkId, Member, Now, Reply, Request, Status,
};
use headwater_sim::{Fault, Lie, Setup, Verdict, World};
use headwater_store::{Database, FakeDisk, Record};

use crate::mutants::assert_script_catches;
use crate::pending::{parent_and_child, send_until_pending};
use crate::script::{DEPOSIT, Script, funded};

#[test]
fn what_was_told_saved_needs_no_peer_after_a_power_cut() {
    assert_script_catches("saved-before-sync", || {
        let mut world = funded()?;
        let payment = world.payment();
        let saved = world.answer_to(0, &payment)?;
        (0..3).for_each(|node| world.crash(node, true));
        world.start(0)?;
        world.run_blocks(2)?;
        assert_eq!(Answer::Saved { snapshot: world.status_of(0)?.saved }, saved);
        let id = payment.id();
        assert!(matches!(world.reply_to(0, Request::Receipt { id })?, Some(Reply::Receipt(Ok(_)))));
        Ok(())
    });
}

#[test]
fn a_pending_chain_that_the_head_settles_without_is_rejected_with_no_old_history() -> Verdict {
    let mut world = World::funded(Setup { members: 2, ..Setup::default() }, 1)?;
    while world.status_of(0)?.history_from == 1 {
        world.trade(30)?;
        world.run_blocks(3)?;
        world.nodes[0].db().into_iter().for_each(|db| db.expire_history(u64::MAX, 0));
    }
    world.vanish(1);
    let (parent, child) = parent_and_child(&mut world);
    send_until_pending(&mut world, 0, &parent)?;
    let ticket = send_until_pending(&mut world, 0, &child)?;
    world.ask(0, Request::Close);
    world.await_payouts(0)?;
    let rejected = Answer::Rejected(Rejection::Settled);
    assert_eq!(world.await_outcome(ticket)?, rejected);
    world.restart(0)?;
    world.nodes[0].db().into_iter().for_each(|db| db.expire_history(u64::MAX, 0));
    world.run_blocks(30)?;
    let id = child.id();
    assert_eq!(world.reply_to(0, Request::Lookup { id })?, Some(Reply::Lookup(rejected)));
    Ok(())
}

#[test]
fn a_member_that_starts_with_no_ledger_blames_no_peer_and_knows_that_its_head_is_open() -> Verdict {
    let mut world = funded()?;
    (0..3).try_for_each(|node| world.inject(Fault::LedgerCut { node }))?;
    world.run_blocks(8)?;
    world.restart(0)?;
    world.run_blocks(4)?;
    let status = world.status_of(0)?;
    assert_eq!((status.condition, status.waiting_for), (Condition::Stalled, vec![]));
    Ok(())
}

#[test]
fn a_final_withdrawal_is_in_transit_no_more_though_no_round_has_taken_that_in() -> Verdict {
    let mut world = funded()?;
    let withdrawal = world.withdrawal(&[40]);
    world.answer_to(0, &withdrawal)?;
    world.run_blocks(3)?;
    world.inject(Fault::Pause { node: 1 })?;
    assert_eq!(world.status_of(0)?.withdrawals_in_transit, 40);
    world.run_blocks(20)?;
    assert_eq!(world.status_of(0)?.withdrawals_in_transit, 0);
    Ok(())
}

#[test]
fn no_deposit_is_coming_in_once_the_head_has_settled() -> Verdict {
    let mut world = funded()?;
    let absorbed = world.deposit_for(0, 100);
    world.wait_for("the deposit", |world| world.is_absorbed(absorbed))?;
    world.inject(Fault::Pause { node: 1 })?;
    world.deposit_for(0, 100);
    world.run_blocks(3)?;
    let coming = |world: &mut World| {
        let ledger = world.status_of(0)?.ledger.expect("it follows the ledger");
        Verdict::Ok((ledger.deposits_waiting, ledger.deposits_uncredited))
    };
    assert_eq!(coming(&mut world)?, (DEPOSIT.into(), 1));
    world.ask(0, Request::Close);
    world.await_payouts(0)?;
    world.run_blocks(1)?;
    assert_eq!(coming(&mut world)?, (0, 0));
    Ok(())
}

#[test]
fn a_settled_head_and_who_closed_it_are_known_after_a_restart_with_no_ledger_and_no_peer() -> Verdict
{
    let mut world = funded()?;
    world.exit(1)?;
    world.inject(Fault::LedgerCut { node: 0 })?;
    (0..3).for_each(|node| world.crash(node, true));
    world.start(0)?;
    world.run_blocks(2)?;
    let status = world.status_of(0)?;
    let closers: Vec<_> = status.closed_by.iter().map(|it| it.member).collect();
    assert_eq!((status.condition, closers), (Condition::Settled, vec![1]));
    Ok(())
}

/// Returns a certificate from before the start of node 0's log.
fn outlive_a_snapshot(world: &mut World) -> Verdict<Arc<Certificate>> {
    let old = Arc::new(world.heads[0].model.certificates[&world.saved()].clone());
    while world.nodes[0].db().is_some_and(|db| db.rounds().start <= old.number() + 1) {
        world.trade(30)?;
    }
    Ok(old)
}

fn settled(world: &World, disk: FakeDisk, last: &Arc<Certificate>) -> Arc<FakeDisk> {
    let disk = Arc::new(disk);
    let opened = headwater_store::open(disk.clone(), world.heads[0].id, world.setup.store);
    let ending = [Record::Closing, Record::Settled(last.clone())];
    opened.and_then(|(mut log, ..)| log.append(&ending)).expect("it opens");
    disk
}

/// The world would rightly call an old kit's win a loss, so these members run beside it, with no
/// ledger. Each is linked to the first, whose status and store are returned.
fn start_beside(world: &World, disks: &[Arc<FakeDisk>]) -> (Status, Database) {
    let head = &world.heads[0];
    let process = |member: usize| Incarnation::new(head.id, 0, 0, &head.cast.firms[member].head);
    let start = |(disk, member): (&Arc<FakeDisk>, usize)| {
        let (log, db, facts) =
            headwater_store::open(disk.clone(), head.id, world.setup.store).expect("it opens");
        let config = Config {
            manifest: head.cast.manifest.clone(),
            head_key: head.cast.firms[member].head.clone(),
            fuel_key: head.cast.firms[member].fuel.clone(),
            incarnation: process(member),
            has_tower: false,
            tuning: world.setup.tuning,
        };
        (Member::new(config, facts, Now::default()), log, db, 0)
    };
    let mut nodes: Vec<_> = disks.iter().zip(0..).map(start).collect();
    // A link has the number of the member at its other end.
    for (member, peer) in (1..disks.len()).flat_map(|it| [(0, it), (it, 0)]) {
        let event = Event::LinkUp { link: peer as LinkId, peer, incarnation: process(peer) };
        nodes[member].0.handle(Now::default(), event);
    }
    for step in 0..1_000 {
        let now = Now { mono_us: step * 10_000, wall_ms: 0 };
        for at in 0..nodes.len() {
            for effect in nodes[at].0.poll(now) {
                let (member, log, db, records) = &mut nodes[at];
                match effect {
                    Effect::Run(job) => member.handle(now, Event::Done(job.run(db))),
                    Effect::Append(record) => {
                        log.append(&[record]).expect("it has room");
                        *records += 1;
                        member.handle(now, Event::Durable { records: *records });
                    }
                    Effect::Send { links, message } => {
                        for peer in links {
                            let event =
                                Event::Message { link: at as LinkId, message: message.clone() };
                            nodes[peer as usize].0.handle(now, event);
                        }
                    }
                    _ => {}
                }
            }
        }
    }
    (nodes[0].0.status(), nodes[0].2.clone())
}

#[test]
fn a_head_that_settled_on_a_snapshot_from_before_the_log_is_rebuilt_from_history() -> Verdict {
    let mut world = funded()?;
    world.trade(5)?;
    let entries = world.heads[0].model.last_saved().entries.len() as u64;
    let old = outlive_a_snapshot(&mut world)?;
    assert_ne!(world.status_of(0)?.exit_amount, old.header.member_totals[0]);
    let disk = settled(&world, world.nodes[0].disk.copy(), &old);
    // The second start finds the log that the first has left.
    for _ in 0..2 {
        let (status, db) = start_beside(&world, std::slice::from_ref(&disk));
        assert_eq!(status.exit_amount, old.header.member_totals[0]);
        let served = db.applied_round(old.number()).expect("history has it").certificate;
        assert_eq!(served.as_ref(), Some(&*old));
        assert_eq!(
            (status.condition, status.saved, status.entries),
            (Condition::Settled, old.number(), entries)
        );
    }
    Ok(())
}

#[test]
fn an_empty_or_old_node_settles_on_a_snapshot_from_before_its_peers_logs() -> Verdict {
    let mut world = funded()?;
    let backup = world.nodes[0].disk.copy();
    world.trade(5)?;
    let entries = world.heads[0].model.last_saved().entries.len() as u64;
    let old = outlive_a_snapshot(&mut world)?;
    world.trade(90)?;
    for own in [FakeDisk::new(0), backup] {
        let disks = [own, world.nodes[1].disk.copy(), world.nodes[2].disk.copy()];
        let disks = disks.map(|disk| settled(&world, disk, &old));
        // The second start needs no peer.
        for disks in [&disks[..], &disks[..1]] {
            let (status, db) = start_beside(&world, disks);
            assert_eq!(
                (status.condition, status.saved, status.entries, status.exit_amount),
                (Condition::Settled, old.number(), entries, old.header.member_totals[0])
            );
            assert_eq!((status.halted, status.history_from, db.holes()), (None, 1, vec![]));
        }
    }
    Ok(())
}

#[test]
fn a_pending_child_whose_parent_went_to_another_member_is_rejected_with_no_old_history() -> Verdict
{
    let mut world = World::funded(Setup { liars: 1, ..Setup::default() }, 1)?;
    expire_first_rounds(&mut world)?;
    world.inject(Fault::Lie { head: 0, lie: Lie::HideCertificates, victims: u16::MAX })?;
    let (parent, child) = parent_and_child(&mut world);
    send_until_pending(&mut world, 1, &parent)?;
    world.vanish(2);
    let ticket = send_until_pending(&mut world, 0, &child)?;
    world.ask(0, Request::Close);
    world.await_payouts(0)?;
    let rejected = Answer::Rejected(Rejection::Settled);
    assert_eq!(world.await_outcome(ticket)?, rejected);
    world.restart(0)?;
    world.run_blocks(2)?;
    let found = world.reply_to(0, Request::Lookup { id: child.id() })?;
    assert_eq!(found, Some(Reply::Lookup(rejected)));
    Ok(())
}

fn expire_first_rounds(world: &mut World) -> Verdict {
    while world.status_of(0)?.history_from == 1 {
        world.trade(30)?;
        world.run_blocks(3)?;
        world.nodes[0].db().into_iter().for_each(|db| db.expire_history(u64::MAX, 0));
    }
    Ok(())
}

/// The oldest certificate on which the ledger would still settle.
fn on_ledger(world: &World) -> Arc<Certificate> {
    let head = &world.heads[0];
    Arc::new(head.model.certificates[&head.books.highest].clone())
}

#[test]
fn a_node_settles_on_the_ledgers_oldest_choice_although_its_history_has_expired() -> Verdict {
    // With no blocks, the ledger cannot be given a newer header.
    for has_blocks in [true, false] {
        let mut world = funded()?;
        expire_first_rounds(&mut world)?;
        world.run_blocks(30)?;
        let first = on_ledger(&world);
        outlive_a_snapshot(&mut world)?;
        world.trade(90)?;
        let expire =
            |world: &World| world.nodes[0].db().expect("it is up").expire_history(u64::MAX, 0);
        expire(&world);
        if has_blocks {
            world.run_blocks(30)?;
            assert!(on_ledger(&world).number() > first.number());
            expire(&world);
            let db = world.nodes[0].db().expect("it is up");
            assert_eq!(db.deletable_before(), db.expired_before());
            outlive_a_snapshot(&mut world)?;
            world.trade(90)?;
            expire(&world);
        }
        let old = on_ledger(&world);
        assert!(world.nodes[0].db().is_some_and(|db| db.history_from() > old.number()));
        let disk = settled(&world, world.nodes[0].disk.copy(), &old);
        let (status, _) = start_beside(&world, &[disk]);
        assert_eq!((status.condition, status.saved), (Condition::Settled, old.number()));
    }
    Ok(())
}
