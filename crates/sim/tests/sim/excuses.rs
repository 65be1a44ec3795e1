//! The checks allow for lost data. No allowance may reach further, or last longer, than the loss.

use headwater_format::{Answer, Operation};
use headwater_head::Request;
use headwater_mutants::with_mutant;
use headwater_sim::{Damage, Fault, Lie, Promise, Setup, Verdict, World};

use crate::history::long_past;
use crate::script::Script;

const GROUP: usize = 2;

fn rebuilt_and_recovered() -> Verdict<World> {
    let mut world = World::funded(Setup { groups: 1, ..Setup::default() }, 1)?;
    world.trade(3)?;
    world.rebuild_group(GROUP, &[Damage::Wipe; 3])?;
    assert_eq!(world.intact(0).count(), 2);
    world.run_blocks(4)?;
    world.trade(3)?;
    world.wait_for("the group to count as intact", |world| world.intact(0).count() == 3)?;
    world.require_level_groups(0)?;
    world.run_blocks(30)?;
    Ok(world)
}

#[test]
fn a_group_that_has_recovered_is_held_to_the_rules_again() -> Verdict {
    let pay_past_a_lonely_leader = |mut world: World| {
        let leader = world.leader_of(GROUP).expect("it has a leader");
        for to in world.machines(GROUP).into_iter().filter(|&it| it != leader) {
            world.inject(Fault::Cut { from: leader, to })?;
        }
        world.trade(1)
    };
    pay_past_a_lonely_leader(rebuilt_and_recovered()?)?;
    let world = rebuilt_and_recovered()?;
    let verdict = with_mutant("durable-without-majority", || pay_past_a_lonely_leader(world));
    let violation = verdict.expect("it does not panic").expect_err("the lost rule is noticed");
    assert_eq!(violation.promise, Promise::P1);
    assert!(violation.what.contains("no majority"), "{violation}");
    Ok(())
}

#[test]
fn no_node_of_a_group_may_call_history_gone_that_another_has() -> Verdict {
    let (mut world, paid) = long_past(Setup { groups: 1, ..Setup::default() })?;
    world.run_blocks(4)?;
    let leader = world.leader_of(GROUP).expect("it has a leader");
    world.nodes[leader].db().expect("it is up").expire_history(u64::MAX, 0);
    let asked = world.reply_to(leader, Request::Lookup { id: paid[0].0.id() });
    let violation = asked.expect_err("its followers still have it");
    assert!(violation.what.contains("got Forgotten"), "{violation}");
    Ok(())
}

#[test]
fn every_node_of_a_group_may_call_history_gone_that_all_have_lost() -> Verdict {
    let (mut world, paid) = long_past(Setup { groups: 1, ..Setup::default() })?;
    (0..world.nodes.len()).try_for_each(|node| world.lose_history(node))?;
    world.run_blocks(4)?;
    world.trade(3)?;
    world.run_blocks(4)?;
    for node in world.machines(GROUP) {
        assert_eq!(world.answer_to(node, &paid[0].0)?, Answer::Forgotten);
    }
    Ok(())
}

#[test]
fn a_round_that_was_signed_anew_excuses_a_fork_only_until_its_rival_is_outdated() -> Verdict {
    let setup = Setup { members: 2, liars: 1, towers: 1, ..Setup::default() };
    let mut world = World::funded(setup, 1)?;
    world.run_blocks(1)?;
    world.back_up(1);
    world.inject(Fault::Lie { head: 0, lie: Lie::HideCertificates, victims: u16::MAX })?;
    assert_eq!(world.pay(0, 1)?, None);
    world.inject(Fault::LoseData { node: 1, damage: Damage::OldCopy })?;
    world.wipe(0)?;
    world.censor = |operation| matches!(operation, Operation::Sync { .. });
    world.heal_all()?;
    world.run_blocks(2)?;
    let payment = world.payment();
    let ticket = world.send_transfer(0, &payment);
    world.wait_for("the recovery", |world| world.intact(0).count() == 1)?;
    assert!(world.may_fork(0));

    world.censor = |_| false;
    assert!(matches!(world.await_outcome(ticket)?, Answer::Saved { .. }));
    world.run_blocks(2)?;
    assert!(!world.may_fork(0));
    world.exit(0)
}
