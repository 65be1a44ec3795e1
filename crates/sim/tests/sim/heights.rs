//! Nothing is decided by a height of the ledger that has long passed.

use headwater_format::limits::FINALITY_BLOCKS;
use headwater_format::{Answer, Body, Output, Rejection};
use headwater_sim::Fault;

use crate::mutants::assert_script_catches;
use crate::script::{Script, funded};

#[test]
fn a_transfer_that_expires_while_no_member_sees_the_ledger_is_not_paid() {
    assert_script_catches("seal-on-an-old-view", || {
        let mut world = funded()?;
        let valid_until = Some(world.ledger.tip().height);
        (0..3).try_for_each(|node| world.inject(Fault::LedgerCut { node }))?;
        world.run_blocks(3 * FINALITY_BLOCKS)?;
        let mut wallets = world.wallets(0);
        let coin = wallets.snapshot.entries.iter().map(|(id, entry)| (*id, *entry)).next().unwrap();
        let outputs = vec![Output::new(coin.1.amount, coin.1.address)];
        let body = Body { outputs, valid_until, ..wallets.body(&[coin]) };
        let late = wallets.sign(body, &[coin]);
        let ticket = world.send_transfer(0, &late);
        world.run_blocks(3)?;
        world.heal_all()?;
        assert_eq!(world.await_outcome(ticket)?, Answer::Rejected(Rejection::Expired));
        Ok(())
    });
}

#[test]
fn an_idle_head_takes_many_withdrawals_once_the_last_ones_are_old() {
    assert_script_catches("room-by-an-old-height", || {
        let mut world = funded()?;
        for (node, count) in [(1, 30), (0, 60)] {
            let withdrawal = world.withdrawal(&vec![1; count]);
            assert!(matches!(world.answer_to(node, &withdrawal)?, Answer::Saved { .. }));
            world.run_blocks(100)?;
        }
        Ok(())
    });
}

#[test]
fn so_it_does_if_they_are_pending_and_runs_few_rounds_for_that() {
    assert_script_catches("room-by-an-old-height", || {
        let mut world = funded()?;
        let parts = world.spend(vec![Output::new(60, world.address(0)); 3]);
        world.answer_to(0, &parts)?;
        let mut wallets = world.wallets(0);
        let coins = wallets.snapshot.entries.iter().map(|(id, entry)| (*id, *entry));
        let coins: Vec<_> = coins.filter(|(_, entry)| entry.amount == 60).collect();
        let transfers = [0, 1].map(|at| {
            let output = Output { to_main_ledger: true, ..Output::new(1, coins[at].1.address) };
            let body = Body { outputs: vec![output; 60], ..wallets.body(&coins[at..=at]) };
            wallets.sign(body, &coins[at..=at])
        });
        world.crash(2, false);
        let tickets = [0, 1].map(|node| world.send_transfer(node, &transfers[node]));
        world.run_blocks(4)?;
        world.start(2)?;
        world.run_blocks(2)?;
        let (before, height) = (world.saved(), world.ledger.tip().height);
        for ticket in tickets {
            assert!(matches!(world.await_outcome(ticket)?, Answer::Saved { .. }));
        }
        let (rounds, blocks) = (world.saved() - before, world.ledger.tip().height - height);
        assert!(2 * rounds < blocks, "it ran {rounds} rounds in {blocks} blocks");
        Ok(())
    });
}
