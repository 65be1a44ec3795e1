//! Any change to the code gives a seed another story. So each fault that a seed once found in the
//! product has a test of its own.

use std::path::Path;

use headwater_format::Answer;
use headwater_head::{Reply, Request};
use headwater_sim::{Damage, Fault, Setup};

use crate::history::{long_past, wipe_until_filling};
use crate::mutants::{assert_script_catches, read_sources};
use crate::pending::send_until_pending;
use crate::script::{Script, funded};

#[test]
fn every_fault_of_the_product_in_the_list_of_failed_seeds_names_a_test() {
    let mut sources = String::new();
    read_sources(&Path::new(env!("CARGO_MANIFEST_DIR")).join(".."), &mut sources);
    let list = include_str!("../failed-seeds.txt");
    let (product, _) = list.split_once("\n\n## Mistakes").expect("the simulator's own come last");
    for fault in product.split("\n\n").skip(1) {
        let test = fault.lines().find_map(|line| line.strip_prefix("# Test: "));
        assert!(test.is_some_and(|it| sources.contains(&format!("fn {it}("))), "{fault}");
    }
}

#[test]
fn a_pending_transfer_gets_an_answer_though_the_final_snapshot_is_out_of_reach() {
    assert_script_catches("await-the-final-snapshot", || {
        let mut world = funded()?;
        let payment = world.payment();
        world.back_up(0);
        world.trade(3)?;
        (0..3).for_each(|node| world.crash(node, false));
        let loss = Fault::LoseData { node: 0, damage: Damage::OldCopy };
        world.inject(loss)?;
        world.heal(loss)?;
        let ticket = send_until_pending(&mut world, 0, &payment)?;
        world.inject(Fault::Pause { node: 0 })?;
        world.start(1)?;
        world.reply_to(1, Request::CloseFrom { least_snapshot: world.saved() })?;
        world.run_blocks(3)?;
        [1, 2].into_iter().for_each(|peer| world.vanish(peer));
        world.heal(Fault::Pause { node: 0 })?;
        assert_eq!(world.await_outcome(ticket)?, Answer::Unknown);
        Ok(())
    });
}

#[test]
fn after_the_settlement_no_answer_waits_for_the_history_of_absent_peers() {
    assert_script_catches("await-absent-history", || {
        let (mut world, paid) = long_past(Setup::default())?;
        wipe_until_filling(&mut world, 0)?;
        let level = Some(world.saved());
        world.wait_for("its rounds", |it| {
            it.nodes[0].db().is_some_and(|db| db.certified() >= level)
        })?;
        [1, 2].into_iter().for_each(|peer| world.vanish(peer));
        world.reply_to(0, Request::CloseFrom { least_snapshot: 0 })?;
        world.run_blocks(100)?;
        let reply = world.reply_to(0, Request::Lookup { id: paid[0].0.id() })?;
        assert_eq!(reply, Some(Reply::Lookup(Answer::Forgotten)));
        Ok(())
    });
}

#[test]
fn a_deposit_that_lapses_a_moment_earlier_at_an_honest_peer_is_no_debt_of_its() {
    assert_script_catches("one-grace-for-all-peers", || {
        let mut world = crate::script::with_liar()?;
        world.inject(Fault::Lie {
            head: 0,
            lie: headwater_sim::Lie::WithholdProposals,
            victims: u16::MAX,
        })?;
        world.deposit_for(0, 40);
        world.run_blocks(30)?;
        assert!(!world.status_of(0)?.owed.is_empty());
        // Node 0 sees each block late, so its peer's seals drop the deposit first.
        for _ in 0..12 {
            world.inject(Fault::LedgerCut { node: 0 })?;
            world.run_blocks(2)?;
            world.pay(1, 1)?;
            assert!(world.status_of(0)?.owed.iter().all(|it| it.member == 2));
            world.heal(Fault::LedgerCut { node: 0 })?;
            world.run_us(100_000)?;
        }
        Ok(())
    });
}
