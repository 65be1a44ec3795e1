//! A read that needs no peer puts none in debt.

use headwater_format::{Asset, Phase};
use headwater_head::{Reply, Request};
use headwater_sim::{Setup, Verdict, World};
use headwater_store::Party;

use crate::groups::{STALL_LIMIT_BLOCKS, impatient};
use crate::mutants::assert_script_catches;
use crate::script::Script;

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
