//! Who closed a head, and why, is still known after restarts and a change of leader.

use headwater_head::{CloseReason, Request};
use headwater_sim::{Verdict, World};

use crate::groups::{GROUP, grouped, setup};
use crate::script::funded;

fn assert_all_name(world: &mut World, closer: usize) -> Verdict {
    for node in 0..world.nodes.len() {
        let Some(status) = world.status(node)? else { continue };
        let closers: Vec<_> = status.closed_by.iter().map(|it| (it.member, it.why)).collect();
        assert_eq!(closers, [(closer, CloseReason::Operator)], "at node {node}");
    }
    Ok(())
}

fn restart_all(world: &mut World) -> Verdict {
    (0..world.nodes.len()).try_for_each(|node| world.restart(node))?;
    world.run_blocks(4)
}

#[test]
fn a_member_says_why_it_closed_after_every_restart_and_those_that_followed_claim_nothing() -> Verdict
{
    let mut world = funded()?;
    world.ask(1, Request::Close);
    world.run_blocks(3)?;
    assert_all_name(&mut world, 1)?;
    restart_all(&mut world)?;
    assert_all_name(&mut world, 1)?;
    world.await_payouts(0)?;
    restart_all(&mut world)?;
    assert_all_name(&mut world, 1)?;
    world.finish()
}

#[test]
fn a_group_says_why_it_closed_without_the_leader_that_decided() -> Verdict {
    let (mut world, leader, _) = grouped(setup())?;
    world.ask(leader, Request::Close);
    world.run_blocks(3)?;
    restart_all(&mut world)?;
    assert_all_name(&mut world, GROUP)?;
    world.vanish(leader);
    world.run_blocks(4)?;
    assert_all_name(&mut world, GROUP)?;
    world.await_payouts(0)?;
    world.finish()
}
