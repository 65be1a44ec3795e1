//! History is kept for good, and comes back after lost disks.

use headwater_format::{Answer, Transfer};
use headwater_head::{Reply, Request};
use headwater_sim::{Fault, Lie, Setup, Verdict, World};

use crate::mutants::assert_script_catches;
use crate::script::Script;

/// Trades until no log has the first of the transfers that it returns.
pub fn long_past(setup: Setup) -> Verdict<(World, Vec<(Transfer, Answer)>)> {
    let (mut world, mut paid) = (World::funded(setup, 1)?, Vec::new());
    let start = world.saved();
    let is_cut = |world: &World| {
        world.nodes.iter().all(|node| node.db().is_some_and(|it| it.rounds().start > start + 40))
    };
    while !is_cut(&world) {
        let payment = world.payment();
        paid.push((payment.clone(), world.answer_to(0, &payment)?));
        world.run_us(10_000)?;
    }
    assert!(paid.iter().all(|(_, answer)| matches!(answer, Answer::Saved { .. })));
    Ok((world, paid))
}

#[test]
fn a_ledger_whose_clock_was_behind_gets_no_history_deleted() -> Verdict {
    const DAY_MS: u64 = 24 * 3_600_000;
    let mut world = World::funded(Setup { members: 4, liars: 2, ..Setup::default() }, 1)?;
    let header_ms = |world: &World| world.heads[0].model.last_saved().header.time_ms;
    let now_ms = header_ms(&world);
    // Forty days pass, which the ledger does not admit.
    let later_ms = now_ms + 40 * DAY_MS;
    let jump = |node| Fault::ClockJump { node, by_ms: 40 * DAY_MS as i64 };
    world.nodes[0].disk.set_clock_ms(later_ms);
    [0, 1].into_iter().try_for_each(|node| world.inject(jump(node)))?;
    let trade_for_parts = |world: &mut World| {
        let last = world.saved();
        while world.nodes[0].db().unwrap().rounds().start <= last + 40 {
            world.trade(4)?;
        }
        Ok(())
    };
    trade_for_parts(&mut world)?;
    assert!(header_ms(&world) < now_ms + DAY_MS, "the ledger holds time back");
    world.ledger_leap_ms = 40 * DAY_MS;
    world.run_blocks(2)?;
    trade_for_parts(&mut world)?;

    let db = world.nodes[0].db().unwrap().clone();
    db.expire_history(header_ms(&world), 30 * DAY_MS);
    assert_eq!(db.history_from(), 1);
    world.require_whole_history(0)?;
    db.expire_history(later_ms + 30 * DAY_MS, 30 * DAY_MS);
    assert!(db.history_from() > 1);
    Ok(())
}

fn has_hole(world: &World, node: usize) -> bool {
    world.nodes[node].db().is_some_and(|db| db.newest_hole().is_some())
}

pub fn wipe_until_filling(world: &mut World, node: usize) -> Verdict {
    world.wipe(node)?;
    world.wait_for("the checkpoint", |world| has_hole(world, node))
}

fn require_final_answers(world: &mut World, paid: &[(Transfer, Answer)]) -> Verdict {
    world.require_whole_history(0)?;
    for node in 0..world.setup.members - world.setup.liars {
        for (transfer, answer) in paid {
            let reply = world.reply_to(node, Request::Lookup { id: transfer.id() })?;
            assert_eq!(reply, Some(Reply::Lookup(*answer)));
        }
        let (oldest, answer) = &paid[0];
        assert_eq!(world.answer_to(node, oldest)?, *answer);
        let receipt = world.reply_to(node, Request::Receipt { id: oldest.id() })?;
        assert!(matches!(receipt, Some(Reply::Receipt(Ok(_)))), "{receipt:?}");
    }
    Ok(())
}

#[test]
fn every_transfer_has_a_final_answer_after_every_member_lost_its_disk_in_turn() -> Verdict {
    for members in [2, 4] {
        let (mut world, paid) = long_past(Setup { members, ..Setup::default() })?;
        for node in 0..members {
            wipe_until_filling(&mut world, node)?;
            world.trade(members)?;
            world.wait_for("history", |world| !has_hole(world, node))?;
        }
        require_final_answers(&mut world, &paid)?;
    }
    Ok(())
}

#[test]
fn a_member_may_lose_its_disk_while_another_is_filling_in() -> Verdict {
    let (mut world, paid) = long_past(Setup::default())?;
    wipe_until_filling(&mut world, 0)?;
    wipe_until_filling(&mut world, 1)?;
    assert!(has_hole(&world, 0));
    world.trade(3)?;
    require_final_answers(&mut world, &paid)?;
    assert_eq!(world.paths.count("history given up"), 0);
    Ok(())
}

#[test]
fn history_that_every_member_lost_is_said_to_be_gone() -> Verdict {
    let (mut world, paid) = long_past(Setup { members: 2, ..Setup::default() })?;
    (0..2).try_for_each(|node| world.lose_history(node))?;
    world.trade(2)?;
    world.run_blocks(4)?;
    for node in 0..2 {
        assert!(world.status_of(node)?.history_from > 1);
        assert_eq!(world.answer_to(node, &paid[0].0)?, Answer::Forgotten);
    }
    Ok(())
}

fn fill_in_beside_a_liar() -> Verdict {
    let (mut world, paid) = long_past(Setup { liars: 1, ..Setup::default() })?;
    world.inject(Fault::Lie { head: 0, lie: Lie::InStateTransfer, victims: u16::MAX })?;
    // The liar is not always asked, and only some of its lies pass the first check.
    for _ in 0..60 {
        world.lose_history(1)?;
        world.trade(2)?;
        world.require_whole_history(0)?;
    }
    assert!(world.paths.count("false history refused") > 0);
    require_final_answers(&mut world, &paid)
}

#[test]
fn a_liars_history_is_refused() {
    assert_script_catches("trust-filled-history", fill_in_beside_a_liar);
}
