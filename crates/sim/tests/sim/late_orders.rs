//! An operator's order that is held up undoes no later one, and does not outlive its caller.

use headwater_head::{Failure, ORDER_LIFE_US, Reply, Request, Void};
use headwater_sim::{Fault, Verdict, World};

use crate::group_orders::{amending_with_no_deposit, until_the_time_is_told, wait_for_successor};
use crate::groups::{cut_off, roles};
use crate::mutants::assert_script_catches;
use crate::script::Script;

const TAKE_BACK: Request = Request::Approve(None);

fn void(why: Void) -> Option<Reply> {
    Some(Reply::Failed(Failure::Void(why)))
}

fn shows_approval(world: &mut World, node: usize) -> Verdict<bool> {
    Ok(world.status_of(node)?.amendment.is_some())
}

fn a_cut_follower_has_the_first(is_approval_first: bool) -> Verdict {
    let (mut world, leader, [one, other], approve) = amending_with_no_deposit()?;
    let [first, last] = if is_approval_first { [approve, TAKE_BACK] } else { [TAKE_BACK, approve] };
    cut_off(&mut world, one, &[leader, other])?;
    let held = world.ask(one, first).unwrap();
    world.run_us(300_000)?;
    assert_eq!(world.reply_to(leader, last)?, Some(Reply::Accepted));
    world.heal_all()?;
    let reply = world.await_reply(one, held)?;
    world.run_blocks(2)?;
    assert_eq!(shows_approval(&mut world, leader)?, !is_approval_first);
    assert_eq!(reply, void(Void::Overtaken));
    Ok(())
}

#[test]
fn an_order_at_a_cut_follower_undoes_no_later_one() {
    for rule in ["obey-an-overtaken-order", "date-an-order-on-arrival"] {
        assert_script_catches(rule, || a_cut_follower_has_the_first(true));
        assert_script_catches(rule, || a_cut_follower_has_the_first(false));
    }
}

#[test]
fn an_approval_that_is_given_at_two_nodes_does_not_overtake_itself() {
    assert_script_catches("tell-a-mates-copy-apart", || {
        for is_leader_first in [false, true] {
            let (mut world, leader, [one, _], approve) = amending_with_no_deposit()?;
            let [first, last] = if is_leader_first { [leader, one] } else { [one, leader] };
            let held = world.ask_by(first, approve.clone(), 500_000).unwrap();
            world.run_us(200_000)?;
            assert_eq!(world.reply_to(last, approve)?, Some(Reply::Accepted));
            assert_eq!(world.await_reply(first, held)?, Some(Reply::Accepted));
        }
        Ok(())
    });
}

#[test]
fn a_close_gives_way_to_a_later_postponement_but_to_no_order_about_machines() {
    fn close_behind(later: Request) -> Verdict<Option<Reply>> {
        let (mut world, leader, [one, _], _) = amending_with_no_deposit()?;
        let held = world.ask_by(one, Request::Close, 500_000).unwrap();
        world.run_us(200_000)?;
        world.reply_to(leader, later)?;
        world.await_reply(one, held)
    }
    assert_eq!(close_behind(Request::Postpone { blocks: 9 }), Ok(void(Void::Overtaken)));
    assert_script_catches("void-a-close-for-a-retirement", || {
        assert_eq!(close_behind(Request::Retire { node: "none".into() })?, Some(Reply::Accepted));
        Ok(())
    });
}

#[test]
fn an_election_brings_no_overtaken_order_back() {
    assert_script_catches("obey-an-earlier-terms-order", || {
        let (mut world, old, [one, _], approve) = amending_with_no_deposit()?;
        let held = world.ask_by(one, approve, 3_000_000).unwrap();
        world.run_us(300_000)?;
        assert_eq!(world.reply_to(old, TAKE_BACK)?, Some(Reply::Accepted));
        world.inject(Fault::Crash { node: old, loses_power: false })?;
        wait_for_successor(&mut world, old)?;
        let reply = world.await_reply(one, held)?;
        world.run_blocks(2)?;
        assert!(!shows_approval(&mut world, one)?);
        assert_eq!(reply, void(Void::NewLeader));
        Ok(())
    });
}

#[test]
fn nor_does_a_restart_but_it_voids_no_close() {
    assert_script_catches("obey-an-order-from-before-the-start", || {
        let (mut world, _, _, approve) = amending_with_no_deposit()?;
        let given_us = world.now_us();
        world.run_us(1_000)?;
        assert_eq!(world.reply_to(0, TAKE_BACK)?, Some(Reply::Accepted));
        world.crash(0, false);
        world.start(0)?;
        world.run_blocks(4)?;
        for (order, reply) in
            [(approve, void(Void::Restarted)), (Request::Close, Some(Reply::Accepted))]
        {
            let held = world.ask_as_of(0, order, given_us, 0).unwrap();
            assert_eq!(world.await_reply(0, held)?, reply);
        }
        Ok(())
    });
}

#[test]
fn an_order_whose_caller_has_left_goes_no_further() {
    fn script(order: Request) -> Verdict {
        let (mut world, leader, [one, other], _) = amending_with_no_deposit()?;
        let before = world.status_of(leader)?.condition;
        cut_off(&mut world, one, &[leader, other])?;
        let held = world.ask(one, order).unwrap();
        world.run_us(300_000)?;
        world.abandon(one, held);
        world.run_us(1_000)?;
        world.heal_all()?;
        world.run_blocks(3)?;
        let status = world.status_of(leader)?;
        assert_eq!((status.proposes_end, status.condition), (false, before));
        assert_eq!(roles(&world).0, leader);
        Ok(())
    }
    assert_script_catches("send-an-abandoned-order", || script(Request::End));
    assert_script_catches("send-an-abandoned-order", || script(Request::Close));
    assert_script_catches("send-an-abandoned-order", || script(Request::HandOver));
}

#[test]
fn nor_does_one_that_waits_for_its_leaders_term_to_be_confirmed() {
    assert_script_catches("send-an-abandoned-order", || {
        let (mut world, leader, followers, _) = amending_with_no_deposit()?;
        cut_off(&mut world, leader, &followers)?;
        let held = world.ask(leader, Request::End).unwrap();
        world.run_us(10_000)?;
        world.abandon(leader, held);
        world.run_us(1_000)?;
        world.heal_all()?;
        world.run_blocks(3)?;
        assert!(!world.status_of(leader)?.proposes_end);
        Ok(())
    });
}

#[test]
fn an_order_that_a_link_holds_for_long_is_void() {
    assert_script_catches("obey-a-late-order", || {
        let (mut world, leader, [one, _], _) = amending_with_no_deposit()?;
        let held = world.ask(one, Request::End).unwrap();
        until_the_time_is_told(&mut world)?;
        world.inject_for(Fault::Cut { from: one, to: leader }, 2_700_000)?;
        world.await_reply(one, held)?;
        world.run_blocks(5)?;
        assert!(!world.status_of(leader)?.proposes_end);
        Ok(())
    });
}

#[test]
fn a_lone_node_obeys_no_order_that_is_late_or_overtaken() {
    assert_script_catches("obey-a-late-order", || {
        let (mut world, ..) = amending_with_no_deposit()?;
        let held = world.ask_by(0, Request::End, ORDER_LIFE_US).unwrap();
        world.run_us(ORDER_LIFE_US)?;
        assert_eq!(world.await_reply(0, held)?, void(Void::Late));
        assert!(!world.status_of(0)?.proposes_end);
        Ok(())
    });
    assert_script_catches("obey-an-overtaken-order", || {
        let (mut world, _, _, approve) = amending_with_no_deposit()?;
        let held = world.ask_by(0, approve, 1_000_000).unwrap();
        world.run_us(1_000)?;
        assert_eq!(world.reply_to(0, TAKE_BACK)?, Some(Reply::Accepted));
        assert_eq!(world.await_reply(0, held)?, void(Void::Overtaken));
        assert!(!shows_approval(&mut world, 0)?);
        Ok(())
    });
}

#[test]
fn orders_that_follow_each_other_at_once_at_any_nodes_all_hold() -> Verdict {
    let (mut world, leader, [one, other], _) = amending_with_no_deposit()?;
    for (blocks, node) in (1..).zip([leader, one, other, leader, other, one, one, leader]) {
        assert_eq!(world.reply_to(node, Request::Postpone { blocks })?, Some(Reply::Accepted));
    }
    Ok(())
}
