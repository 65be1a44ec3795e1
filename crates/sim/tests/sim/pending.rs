//! A transfer that is in the log is never refused. So every start can offer them all, on any disk.

mod earlier_release;
mod undone_makers;

use std::sync::Arc;

use headwater_format::{
    Answer, Body, Chunk, Entry, EntryId, Output, Phase, Refusal, Rejection, Terms, Transfer, encode,
};
use headwater_head::{Condition, Reply, Request, Ticket, Tuning};
use headwater_mutants::with_mutant;
use headwater_sim::{Damage, Fault, Setup, Verdict, World};
use headwater_store::{Disk, FakeDisk, Record};

use crate::groups::{GROUP, grouped, roles, setup};
use crate::mutants::assert_script_catches;
use crate::script::{Script, funded};

const PAUSE: Fault = Fault::Pause { node: 0 };
const NEVER_MADE: Answer = Answer::Rejected(Rejection::InputNeverMade);

/// Spends the first output of `parent`.
pub fn child_of(world: &mut World, parent: &Transfer, valid_until: Option<u64>) -> Transfer {
    let coin = (EntryId::of_output(parent.id(), 0), parent.body.outputs[0].entry());
    let outputs = vec![Output::new(coin.1.amount, world.address(0))];
    let mut wallets = world.wallets(0);
    let body = Body { outputs, valid_from: None, valid_until, ..wallets.body(&[coin]) };
    wallets.sign(body, &[coin])
}

/// A payment, and one that spends what it pays.
pub fn parent_and_child(world: &mut World) -> (Transfer, Transfer) {
    let parent = world.spend(vec![Output::new(500, world.address(1))]);
    let child = child_of(world, &parent, None);
    (parent, child)
}

/// Moves the smallest entry, which other payments leave alone, at any time from `valid_from` on.
fn side_payment(world: &mut World, valid_from: Option<u64>) -> Transfer {
    let mut wallets = world.wallets(0);
    let smallest = wallets.snapshot.entries.iter().min_by_key(|(_, entry)| entry.amount);
    let coin: (_, Entry) = smallest.map(|(id, entry)| (*id, *entry)).expect("it is funded");
    let outputs = vec![Output::new(coin.1.amount, coin.1.address)];
    let body = Body { outputs, valid_from, valid_until: None, ..wallets.body(&[coin]) };
    wallets.sign(body, &[coin])
}

pub fn send_until_pending(world: &mut World, node: usize, transfer: &Transfer) -> Verdict<Ticket> {
    let ticket = world.send_transfer(node, transfer);
    world.wait_for("pending", |world| world.heads[0].history.submissions[&ticket].was_pending)?;
    Ok(ticket)
}

fn is_saved(world: &World, transfer: &Transfer) -> bool {
    world.heads[0].model.saved_in.contains_key(&transfer.id())
}

fn look_up(world: &mut World, transfer: &Transfer) -> Verdict<Answer> {
    look_up_at(world, 2, transfer)
}

fn look_up_at(world: &mut World, node: usize, transfer: &Transfer) -> Verdict<Answer> {
    match world.reply_to(node, Request::Lookup { id: transfer.id() })? {
        Some(Reply::Lookup(answer)) => Ok(answer),
        other => panic!("{other:?}"),
    }
}

fn put_back(world: &mut World, disk: FakeDisk) -> Verdict {
    let loss = Fault::LoseData { node: 2, damage: Damage::Wipe };
    world.inject(loss)?;
    world.nodes[2].disk = disk;
    world.heal(loss)
}

fn append(world: &World, disk: &FakeDisk, records: &[Record]) {
    let opened =
        headwater_store::open(Arc::new(disk.clone()), world.heads[0].id, world.setup.store);
    opened.and_then(|(mut log, ..)| log.append(records)).expect("it opens");
}

fn remove_checkpoints(disk: &FakeDisk) {
    let names = disk.list().unwrap().into_iter();
    names.filter(|it| it.starts_with("checkpoint-")).for_each(|it| disk.remove(&it).unwrap());
}

fn record_of(transfers: &[Transfer]) -> Record {
    let all: Vec<_> = transfers.iter().map(encode).collect();
    Record::Pending { replaces: false, chunks: Chunk::pack(all.iter().map(|it| &it[..])) }
}

/// Node 2 restarts with these in its log, as if the round that made their inputs had been replaced.
fn restart_with(world: &mut World, transfers: &[Transfer]) -> Verdict {
    world.crash(2, false);
    append(
        world,
        &world.nodes[2].disk,
        &[Record::Refusable(Some(Vec::new())), record_of(transfers)],
    );
    world.start(2)?;
    world.run_blocks(2)
}

fn outgrow_the_peers_logs(world: &mut World) -> Verdict {
    let old = world.saved();
    while (0..2).any(|peer| world.nodes[peer].db().is_some_and(|db| db.rounds().start <= old + 1)) {
        let payment = world.payment();
        world.answer_to(0, &payment)?;
    }
    Ok(())
}

/// It is `pending` at node 2, for a round that the peers sealed before it was valid.
fn pending_too_early(world: &mut World) -> Verdict<(Transfer, Ticket)> {
    world.crash(2, false);
    world.pay(1, 6)?;
    world.inject(PAUSE)?;
    world.start(2)?;
    world.run_blocks(2)?;
    let height = world.status_of(2)?.ledger.map(|it| it.final_height);
    let early = side_payment(world, height);
    let ticket = send_until_pending(world, 2, &early)?;
    Ok((early, ticket))
}

#[test]
fn one_that_a_round_skips_stays_pending_and_is_saved_later() {
    assert_script_catches("offer-the-logged-once", || {
        let mut world = funded()?;
        let (_, ticket) = pending_too_early(&mut world)?;
        let first_try = world.saved() + 1;
        world.heal(PAUSE)?;
        let answer = world.await_outcome(ticket)?;
        assert!(matches!(answer, Answer::Saved { snapshot } if snapshot > first_try), "{answer:?}");
        world.heal_and_finish()
    });
}

#[test]
fn so_it_is_after_a_power_cut_at_any_point() -> Verdict {
    for after in 0..40 {
        let mut world = funded()?;
        let (early, _) = pending_too_early(&mut world)?;
        let cut = Fault::CrashAtEffect { node: 2, after, loses_power: true };
        world.inject(cut)?;
        world.heal(PAUSE)?;
        world.run_blocks(2)?;
        world.heal(cut)?;
        world.run_blocks(6)?;
        assert!(is_saved(&world, &early), "after {after} effects");
    }
    Ok(())
}

#[test]
fn a_node_that_is_catching_up_logs_only_what_its_state_allows() -> Verdict {
    let mut world = funded()?;
    let (parent, child) = parent_and_child(&mut world);
    world.inject(PAUSE)?;
    world.restart(2)?;
    assert_eq!(world.answer_to(2, &child)?, Answer::Refused(Refusal::CatchingUp));
    send_until_pending(&mut world, 2, &parent)?;
    // What the log has counts as part of its lane.
    world.restart(2)?;
    let ticket = send_until_pending(&mut world, 2, &child)?;
    world.heal(PAUSE)?;
    assert!(matches!(world.await_outcome(ticket)?, Answer::Saved { .. }));
    Ok(())
}

#[test]
fn on_an_empty_disk_that_is_nothing_and_what_it_refuses_stays_unpaid() -> Verdict {
    for towers in [0, 3] {
        let mut world = World::funded(Setup { towers, ..Setup::default() }, 1)?;
        outgrow_the_peers_logs(&mut world)?;
        [0, 1].into_iter().for_each(|peer| world.crash(peer, false));
        world.wipe(2)?;
        let payment = world.payment();
        assert_eq!(world.answer_to(2, &payment)?, Answer::Refused(Refusal::CatchingUp));
        (0..3).try_for_each(|_| world.restart(2))?;
        [0, 1].into_iter().try_for_each(|peer| world.start(peer))?;
        world.run_blocks(8)?;
        assert!(world.paths.count("checkpoint fetched") > 0 && !is_saved(&world, &payment));
        assert!(matches!(world.answer_to(2, &payment)?, Answer::Saved { .. }), "a resend is new");
    }
    Ok(())
}

#[test]
fn what_became_pending_on_a_restored_disk_outlasts_restarts_and_a_fetched_checkpoint() -> Verdict {
    for towers in [0, 3] {
        let mut world = World::funded(Setup { towers, ..Setup::default() }, 1)?;
        world.trade(1)?;
        let (copy, payment) = (world.nodes[2].disk.copy(), side_payment(&mut world, None));
        // A peer's restart takes back a segment that was cut since its newest one began.
        (0..2).try_for_each(|_| outgrow_the_peers_logs(&mut world))?;
        [0, 1].into_iter().for_each(|peer| world.crash(peer, false));
        world.inject(Fault::LedgerCut { node: 2 })?;
        put_back(&mut world, copy)?;
        for _ in 0..3 {
            send_until_pending(&mut world, 2, &payment)?;
            assert_eq!(world.status_of(2)?.open_transfers, 1, "a resend adds no copy");
            world.restart(2)?;
        }
        world.heal_all()?;
        [0, 1].into_iter().try_for_each(|peer| world.start(peer))?;
        world.run_blocks(8)?;
        assert!(world.paths.count("checkpoint fetched") > 0 && is_saved(&world, &payment));
    }
    Ok(())
}

#[test]
fn a_sound_log_keeps_what_is_pending_although_its_checkpoints_are_gone() -> Verdict {
    let mut world = funded()?;
    outgrow_the_peers_logs(&mut world)?;
    world.trade(90)?;
    [0, 1].into_iter().for_each(|peer| world.crash(peer, false));
    let payment = side_payment(&mut world, None);
    send_until_pending(&mut world, 2, &payment)?;
    let copy = world.nodes[2].disk.copy();
    remove_checkpoints(&copy);
    put_back(&mut world, copy)?;
    [0, 1].into_iter().try_for_each(|peer| world.start(peer))?;
    world.run_blocks(8)?;
    assert!(world.paths.count("checkpoint fetched") > 0 && is_saved(&world, &payment));
    Ok(())
}

#[test]
fn a_backup_whose_transfer_has_been_saved_since_says_so_and_keeps_nothing_open() -> Verdict {
    let mut world = funded()?;
    world.trade(1)?;
    world.inject(PAUSE)?;
    let payment = side_payment(&mut world, None);
    let ticket = send_until_pending(&mut world, 2, &payment)?;
    let copy = world.nodes[2].disk.copy();
    world.heal(PAUSE)?;
    let saved = world.await_outcome(ticket)?;
    outgrow_the_peers_logs(&mut world)?;
    put_back(&mut world, copy)?;
    assert_eq!(world.answer_to(2, &payment)?, saved);
    world.run_blocks(8)?;
    assert_eq!(world.status_of(2)?.open_transfers, 0);
    world.heal_and_finish()
}

/// A chain is `pending` at member 2, and its first has lost its input to a rival.
fn chain_that_loses(setup: Setup) -> Verdict<(World, Vec<Transfer>, Vec<Ticket>)> {
    let mut world = World::funded(setup, 1)?;
    world.trade(1)?;
    world.run_blocks(1)?;
    let mut chain = vec![world.payment()];
    while chain.len() < 4 {
        chain.push(child_of(&mut world, &chain[chain.len() - 1], None));
    }
    // The rival is in a round that runs first, and that member 2 has sealed.
    world.inject(PAUSE)?;
    let rival = world.withdrawal(&[3]);
    send_until_pending(&mut world, 1, &rival)?;
    let tickets = chain.iter().map(|it| send_until_pending(&mut world, 2, it));
    let tickets = tickets.collect::<Verdict<_>>()?;
    world.heal(PAUSE)?;
    Ok((world, chain, tickets))
}

#[test]
fn it_is_rejected_once_the_maker_of_its_input_is() {
    assert_script_catches("keep-the-orphans", || {
        for setup in [Setup::default(), setup()] {
            let (mut world, chain, tickets) = chain_that_loses(setup)?;
            let first = world.await_outcome(tickets[0])?;
            assert!(matches!(first, Answer::Rejected(Rejection::Spent { .. })), "{first:?}");
            for &ticket in &tickets[1..] {
                assert_eq!(world.await_outcome(ticket)?, NEVER_MADE);
            }
            outgrow_the_peers_logs(&mut world)?;
            world.restart(2)?;
            world.trade(3)?;
            assert_eq!(look_up(&mut world, &chain[3])?, NEVER_MADE);
            assert_eq!(world.answer_to(2, &chain[3])?, NEVER_MADE);
            world.heal_and_finish()?;
        }
        Ok(())
    });
}

#[test]
fn no_power_cut_leaves_such_a_chain_open() -> Verdict {
    for after in 0..60 {
        let (mut world, chain, _) = chain_that_loses(Setup::default())?;
        let cut = Fault::CrashAtEffect { node: 2, after, loses_power: true };
        world.inject(cut)?;
        world.run_blocks(2)?;
        world.heal(cut)?;
        world.run_blocks(6)?;
        assert_eq!(look_up(&mut world, &chain[3])?, NEVER_MADE, "after {after} effects");
        assert_eq!(world.status_of(2)?.open_transfers, 0);
    }
    Ok(())
}

#[test]
fn so_it_is_if_that_maker_is_rejected_before_it_reaches_the_lane() -> Verdict {
    let mut world = funded()?;
    let (first, _) = parent_and_child(&mut world);
    let expired = child_of(&mut world, &first, Some(0));
    let child = child_of(&mut world, &expired, None);
    world.answer_to(0, &first)?;
    restart_with(&mut world, std::slice::from_ref(&child))?;
    assert_eq!(world.answer_to(2, &expired)?, Answer::Rejected(Rejection::Expired));
    world.run_blocks(1)?;
    assert_eq!(look_up(&mut world, &child)?, NEVER_MADE);
    Ok(())
}

#[test]
fn one_that_waits_for_its_input_holds_up_nothing_else() -> Verdict {
    let terms = Terms { stall_limit_blocks: 12, ..Setup::default().terms };
    let tuning = Tuning { max_open_transfers: 2, ..Tuning::default() };
    let mut world = World::funded(Setup { terms, tuning, ..Setup::default() }, 1)?;
    world.trade(1)?;
    let parent = side_payment(&mut world, None);
    let children = [None, Some(u64::MAX)].map(|until| child_of(&mut world, &parent, until));
    restart_with(&mut world, &children)?;
    let ticket = send_until_pending(&mut world, 2, &children[0])?;
    world.run_blocks(40)?;
    assert_eq!(world.phase(0), Some(Phase::Open));
    assert_eq!(world.status_of(2)?.condition, Condition::Saving);
    assert_eq!(look_up(&mut world, &children[1])?, Answer::Pending);
    let payment = world.payment();
    assert!(matches!(world.answer_to(2, &payment)?, Answer::Saved { .. }));

    world.answer_to(0, &parent)?;
    assert!(matches!(world.await_outcome(ticket)?, Answer::Saved { .. }));
    world.run_blocks(2)?;
    let spent = Answer::Rejected(Rejection::Spent { by: children[0].id() });
    assert_eq!(look_up(&mut world, &children[1])?, spent);
    Ok(())
}

#[test]
fn it_expires_in_an_idle_head_and_is_rejected_when_the_head_settles() -> Verdict {
    let mut world = funded()?;
    let (parent, lasting) = parent_and_child(&mut world);
    let soon = world.ledger.tip().height + 5;
    let expiring = child_of(&mut world, &parent, Some(soon));
    restart_with(&mut world, &[expiring.clone(), lasting.clone()])?;
    let tickets = [&expiring, &lasting].map(|it| world.send_transfer(2, it));
    assert_eq!(world.await_outcome(tickets[0])?, Answer::Rejected(Rejection::Expired));
    assert_eq!(world.outcome(tickets[1]), None);
    world.exit(0)?;
    assert_eq!(world.outcome(tickets[1]), Some(Answer::Rejected(Rejection::Settled)));
    Ok(())
}

#[test]
fn each_leader_of_a_group_takes_it_over() -> Verdict {
    let (mut world, ..) = grouped(setup())?;
    world.inject(PAUSE)?;
    let (parent, child) = parent_and_child(&mut world);
    for transfer in [&parent, &child] {
        send_until_pending(&mut world, GROUP, transfer)?;
        world.restart(roles(&world).0)?;
        world.run_blocks(2)?;
    }
    world.heal(PAUSE)?;
    world.run_blocks(4)?;
    assert!(is_saved(&world, &child));
    Ok(())
}

#[test]
fn a_resend_after_a_restart_counts_once_against_the_limit() -> Verdict {
    counts_resends_once(|world| world.restart(2))
}

fn counts_resends_once(restart: fn(&mut World) -> Verdict) -> Verdict {
    let tuning = Tuning { max_open_transfers: 4, ..Tuning::default() };
    let mut world = World::funded(Setup { tuning, ..Setup::default() }, 1)?;
    world.crash(0, false);
    let mut chain = vec![world.payment()];
    while chain.len() < 5 {
        chain.push(child_of(&mut world, &chain[chain.len() - 1], None));
    }
    let is_taken = |world: &mut World, at: usize| -> Verdict<bool> {
        let ticket = world.send_transfer(2, &chain[at]);
        world.run_blocks(2)?;
        Ok(world.heads[0].history.submissions[&ticket].was_pending)
    };
    assert!(is_taken(&mut world, 0)? && is_taken(&mut world, 1)?);
    restart(&mut world)?;
    for at in 0..3 {
        assert!(is_taken(&mut world, at)?, "transfer {at} is refused");
    }
    world.restart(2)?;
    assert!(is_taken(&mut world, 3)?, "the fourth is refused");
    assert!(!is_taken(&mut world, 4)?, "the limit still holds");
    Ok(())
}

/// Returns once a round that is certified and not saved has skipped it.
fn skipped_in_an_open_round(world: &mut World) -> Verdict<(Transfer, Ticket)> {
    let (early, ticket) = pending_too_early(world)?;
    // With no lease, node 1 signs and does not hold.
    world.inject(Fault::LedgerCut { node: 1 })?;
    world.run_blocks(8)?;
    world.heal(PAUSE)?;
    world.run_blocks(2)?;
    let status = world.status_of(2)?;
    let round = world.nodes[2].db().unwrap().round(status.saved + 1).unwrap().expect("it has run");
    let count =
        round.inputs.parcels.iter().flat_map(|it| &it.chunks).map(Chunk::count).sum::<usize>();
    let has_skipped = (0..count as u32).any(|it| round.results.skip_reason(it).is_some());
    assert!(status.certified > Some(status.saved) && has_skipped);
    Ok((early, ticket))
}

#[test]
fn one_that_an_open_round_has_skipped_is_pending_after_a_restart() -> Verdict {
    let mut world = funded()?;
    let (early, _) = skipped_in_an_open_round(&mut world)?;
    world.restart(2)?;
    for _ in 0..2 {
        world.run_blocks(1)?;
        assert_eq!(look_up(&mut world, &early)?, Answer::Pending);
    }
    world.heal_all()?;
    world.wait_for("its saving", |world| is_saved(world, &early))?;
    world.heal_and_finish()
}

#[test]
fn a_copy_that_has_the_very_round_that_skipped_it_gives_the_later_answer() -> Verdict {
    let mut world = funded()?;
    let (early, ticket) = skipped_in_an_open_round(&mut world)?;
    let copy = world.nodes[2].disk.copy();
    world.heal_all()?;
    let saved = world.await_outcome(ticket)?;
    assert!(matches!(saved, Answer::Saved { .. }));
    put_back(&mut world, copy)?;
    world.run_blocks(6)?;
    assert_eq!(look_up(&mut world, &early)?, saved);
    world.heal_and_finish()
}
