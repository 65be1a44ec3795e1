//! Lists of withdrawals, against closes, rollbacks and restarts.

use headwater_format::limits::MAX_LISTED;
use headwater_format::{Address, Answer, Entry, EntryId, Link, List, Operation, Output, Rekey};
use headwater_sim::{Fault, Fork, Verdict, World};

use crate::mutants::assert_script_catches;
use crate::script::{Script, funded};

fn is_payout(operation: &Operation) -> bool {
    matches!(operation, Operation::Payout { .. })
}

fn unpaid(world: &World) -> Vec<u64> {
    world.ledger.head_status(world.heads[0].id).unwrap().unpaid_lists
}

/// Through member 1. None if the head has no place for it.
fn withdraw(world: &mut World, count: usize) -> Verdict<Option<List>> {
    let payees = world.heads[0].cast.addresses.clone();
    let list: Vec<_> = (1..)
        .zip(payees.iter().cycle())
        .take(count)
        .map(|it| Entry::new(it.0 % 3 + 1, *it.1))
        .collect();
    let from = Address::owner_only(payees[0].owner);
    let split = world.spend(vec![Output::new(list.iter().map(|it| it.amount).sum(), from)]);
    assert!(matches!(world.answer_to(1, &split)?, Answer::Saved { .. }));
    let outputs = list.iter().map(|it| Output { to_main_ledger: true, ..(*it).into() }).collect();
    let (head, inputs) = (&world.heads[0], vec![EntryId::of_output(split.id(), 0)]);
    let last = head.model.last_saved().record(from).last;
    let link = Link::new(from, from, Vec::new()).into_body(head.id, last, inputs, outputs);
    let link = link.sign([head.cast.secret(from.owner)]);
    Ok(matches!(world.answer_to(1, &link)?, Answer::Saved { .. }).then_some(List(list)))
}

#[test]
fn a_close_at_any_point_of_a_list_pays_it_once() {
    assert_script_catches("no-lists-after-a-close", || {
        for quarter_blocks in (0..12).chain(48..56) {
            let mut world = funded()?;
            withdraw(&mut world, 7)?.unwrap();
            world.run_us(quarter_blocks * world.setup.block_us() / 4)?;
            world.exit(0)?;
            assert_eq!(unpaid(&world), [0; 0]);
        }
        Ok(())
    });
}

#[test]
fn a_payout_that_is_erased_again_and_again_is_made_once() {
    assert_script_catches("lists-count-as-paid", || {
        for fork in [Fork::Drop, Fork::Requeue] {
            let mut world = funded()?;
            withdraw(&mut world, 7)?.unwrap();
            let entry = EntryId::of_listed(world.heads[0].id, 0, 6);
            for depth in [10, 9, 9, 9] {
                world.wait_for("the payout", |world| world.ledger.entry(&entry).is_some())?;
                world.run_blocks(8)?;
                world.roll_back(depth, fork)?;
                assert_eq!(world.ledger.entry(&entry), None);
            }
            world.exit(0)?;
            assert_eq!(world.heads[0].books.paid.len(), 7);
        }
        Ok(())
    });
}

#[test]
fn a_list_outlasts_a_restart_of_every_member_before_and_after_the_settlement() -> Verdict {
    for settles in [false, true] {
        let mut world = funded()?;
        world.censor = is_payout;
        withdraw(&mut world, 7)?.unwrap();
        world.trade(200)?;
        if settles {
            world.ask(0, headwater_head::Request::Close);
            world.await_payouts(0)?;
        }
        for node in 0..world.setup.members {
            world.inject_for(Fault::Crash { node, loses_power: true }, 1000)?;
        }
        world.run_blocks(15)?;
        assert_eq!(unpaid(&world), [0]);
        world.censor = |_| false;
        world.wait_for("the payout", |world| world.heads[0].books.paid.len() == 7)?;
    }
    Ok(())
}

#[test]
fn a_list_pays_only_the_owner_of_an_address_whose_key_was_replaced() {
    assert_script_catches("list-pays-replaced-keys", || {
        let mut world = funded()?;
        let head = &world.heads[0];
        let account = *head.cast.addresses.iter().find(|it| it.account.is_some()).unwrap();
        let rekey = Rekey { account, key: None, book: None }.into_body(head.id, 0);
        let rekey = rekey.sign([head.cast.secret(account.owner)]);
        assert!(matches!(world.answer_to(0, &rekey)?, Answer::Saved { .. }));
        withdraw(&mut world, MAX_LISTED)?.unwrap();
        world.exit(0)
    });
}

/// At 20 s a block, 50,000 an hour are 278 a block.
#[test]
fn one_member_withdraws_over_278_a_block() -> Verdict {
    let mut world = funded()?;
    let end = world.ledger.tip().height + 50;
    while world.ledger.tip().height < end {
        if withdraw(&mut world, MAX_LISTED)?.is_none() {
            world.run_blocks(1)?;
        }
    }
    let paid = world.heads[0].books.paid.len();
    assert!(paid > 50 * 278, "only {paid} are final");
    world.exit(0)
}
