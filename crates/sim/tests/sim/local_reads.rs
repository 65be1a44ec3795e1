//! A read that needs no peer puts none in debt.

use headwater_format::{Asset, Output, Phase};
use headwater_head::{Reply, Request};
use headwater_sim::{Fault, Lie, Setup, Verdict, World};
use headwater_store::Party;

use crate::groups::{STALL_LIMIT_BLOCKS, impatient};
use crate::mutants::assert_script_catches;
use crate::script::{Script, with_liar};

fn with_a_peer_away() -> Verdict<World> {
    let mut world = World::funded(Setup { groups: 0, ..impatient() }, 1)?;
    world.trade(2)?;
    world.run_blocks(2)?;
    world.crash(2, false);
    Ok(world)
}

fn read_saved_balance(world: &mut World) -> Verdict<Option<Reply>> {
    let party = Party::Address(world.address(1));
    world.reply_to(0, Request::ExecutedBalance { party, asset: Asset::COIN })
}

#[test]
fn a_saved_balance_closes_no_idle_head() {
    assert_script_catches("all-reads-ask-peers", || {
        let mut world = with_a_peer_away()?;
        let reply = read_saved_balance(&mut world)?;
        world.run_blocks(4 * STALL_LIMIT_BLOCKS)?;
        assert_eq!(world.phase(0), Some(Phase::Open));
        assert!(matches!(reply, Some(Reply::Executed { .. })));
        Ok(())
    });
}

#[test]
fn it_is_given_after_a_restart_but_not_from_an_empty_disk() -> Verdict {
    let mut world = with_a_peer_away()?;
    let before = read_saved_balance(&mut world)?;
    world.restart(0)?;
    assert_eq!(read_saved_balance(&mut world)?, before);
    world.wipe(0)?;
    assert!(!matches!(read_saved_balance(&mut world)?, Some(Reply::Executed { .. })));
    Ok(())
}

/// The amounts of a sub-account's saved entries, if they are given.
fn saved_amounts(world: &mut World, sub: u32) -> Verdict<Option<Vec<u64>>> {
    let (account, subs) = (world.address(1), vec![sub]);
    let reply =
        world.reply_to(0, Request::SavedSubEntries { account, asset: Asset::COIN, subs })?;
    let Some(Reply::SavedSubEntries { lists, .. }) = reply else { return Ok(None) };
    Ok(lists[0].as_ref().map(|list| list.iter().map(|it| it.1).collect()))
}

#[test]
fn saved_entries_are_listed_in_a_stall_and_unsaved_ones_are_not() {
    assert_script_catches("list-unsaved-entries", || {
        let mut world = with_liar()?;
        let pay = |world: &mut World, sub, amount| {
            let transfer =
                world.spend(vec![Output::new(amount, world.address(1).sub_account(sub))]);
            world.send_transfer(0, &transfer);
            world.run_blocks(2)
        };
        pay(&mut world, 1, 5)?;
        assert_eq!(saved_amounts(&mut world, 1)?, Some(vec![5]));
        world.inject(Fault::Lie { head: 0, lie: Lie::WithholdHolds, victims: u16::MAX })?;
        pay(&mut world, 2, 7)?;
        assert_eq!(saved_amounts(&mut world, 1)?, Some(vec![5]));
        assert_eq!(saved_amounts(&mut world, 2)?, None);
        Ok(())
    });
}
