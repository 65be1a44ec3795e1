//! A leader that has no path to a peer, while its followers have. Times are virtual.

use std::collections::BTreeSet;

use headwater_format::{Phase, Terms};
use headwater_head::Request;
use headwater_sim::{Fault, Setup, Verdict, World};

use crate::groups::{GROUP, cut_off, grouped, roles, setup, wait_us};
use crate::mutants::assert_script_catches;
use crate::script::Script;

const MS: u64 = 1_000;

#[test]
fn a_leader_hands_over_though_its_followers_were_long_in_reaching_the_peer() {
    assert_script_catches("forget-each-probe", || {
        let (mut world, leader, [entrance, _]) = grouped(setup())?;
        cut_off(&mut world, leader, &[0])?;
        world.inject_for(Fault::Pause { node: 0 }, 9_000 * MS)?;
        assert!(wait_us(&mut world, entrance)? < 17_000 * MS);
        world.heal_and_finish()
    });
}

#[test]
fn a_leader_hands_over_each_time_that_it_is_cut_off_in_an_idle_head() {
    assert_script_catches("hand-over-once-for-each-round", || {
        let (mut world, first, [entrance, _]) = grouped(setup())?;
        cut_off(&mut world, first, &[0])?;
        world.wait_for("a hand-over", |it| it.leader_of(GROUP).is_some_and(|it| it != first))?;
        world.heal_all()?;
        world.run_blocks(4)?;
        let third = roles(&world).1.into_iter().find(|&it| it != first).expect("there are two");
        let down = Fault::Crash { node: third, loses_power: false };
        world.inject(down)?;
        world.run_blocks(1)?;
        world.ask(roles(&world).0, Request::HandOver);
        world.run_blocks(1)?;
        world.heal(down)?;
        world.require_level_groups(0)?;
        assert_eq!(world.leader_of(GROUP), Some(first));
        cut_off(&mut world, first, &[0])?;
        assert!(wait_us(&mut world, 0)? < 2_000 * MS);
        wait_us(&mut world, entrance)?;
        world.heal_and_finish()
    });
}

#[test]
fn a_peer_that_answers_only_followers_causes_ever_fewer_elections_in_an_idle_head() -> Verdict {
    let (mut world, ..) = grouped(setup())?;
    for _ in 0..1_000 {
        if let Some(leader) = world.leader_of(GROUP) {
            world.heal_all()?;
            cut_off(&mut world, leader, &[0])?;
            world.reset_links(leader, 0);
        }
        world.run_us(200 * MS)?;
    }
    let count = world.paths.count("group: handed over for a peer");
    assert!(count < 30, "{count}");
    world.heal_and_finish()
}

#[test]
fn each_node_leads_once_before_a_stall_closes_the_head_and_that_delays_nothing() {
    assert_script_catches("close-without-turns", || {
        let stall_limit_blocks = 80;
        let terms = Terms { stall_limit_blocks, ..setup().terms };
        let (mut world, _, [entrance, _]) = grouped(Setup { terms, ..setup() })?;
        // They answer every ping, and hold nothing.
        (0..2).try_for_each(|node| world.inject(Fault::LedgerCut { node }))?;
        world.run_blocks(10)?;
        let (payment, mut leaders) = (world.payment(), BTreeSet::new());
        world.send_transfer(entrance, &payment);
        let until_block = world.blocks_mined + stall_limit_blocks + 4;
        while world.phase(0) == Some(Phase::Open) {
            assert!(world.blocks_mined < until_block);
            leaders.extend(world.leader_of(GROUP));
            world.run_blocks(1)?;
        }
        assert_eq!((leaders.len(), world.paths.count("group: a leader handed over")), (3, 2));
        Ok(())
    });
}

#[test]
fn no_last_turn_goes_to_a_node_that_lacks_a_path() {
    assert_script_catches("give-a-cut-node-its-last-turn", || {
        let terms = Terms { stall_limit_blocks: 80, ..setup().terms };
        let (mut world, _, [entrance, cut]) = grouped(Setup { terms, ..setup() })?;
        cut_off(&mut world, cut, &[0])?;
        (0..2).try_for_each(|node| world.inject(Fault::LedgerCut { node }))?;
        world.run_blocks(10)?;
        let payment = world.payment();
        world.send_transfer(entrance, &payment);
        let has_led = |world: &World| world.leader_of(GROUP) == Some(cut);
        assert!(!world.run_until(76, has_led)?);
        assert_eq!(world.leader_of(GROUP), Some(entrance));
        Ok(())
    });
}
