//! What the nodes of a group do for each other, and say of each other.

use headwater_format::Answer;
use headwater_head::{NodeTrouble, Request};
use headwater_sim::{Damage, Fault, Verdict};
use headwater_store::Disk;

use crate::groups::{GROUP, cut_off, grouped, roles, setup};
use crate::mutants::assert_script_catches;
use crate::script::Script;

#[test]
fn elections_in_a_stall_add_no_copy_of_a_pending_transfer() {
    assert_script_catches("resend-as-new", || {
        let (mut world, _, [entrance, _]) = grouped(setup())?;
        world.inject(Fault::Pause { node: 0 })?;
        let payment = world.payment();
        let ticket = world.send_transfer(entrance, &payment);
        for _ in 0..6 {
            world.run_blocks(2)?;
            let (leader, _) = roles(&world);
            assert_eq!(world.status_of(leader)?.open_transfers, 1);
            world.ask(leader, Request::HandOver);
            world.wait_for("a new leader", |it| {
                it.leader_of(GROUP).is_some_and(|it| it != leader)
            })?;
        }
        world.run_blocks(1)?;
        let resend = world.send_transfer(roles(&world).0, &payment);
        world.heal_all()?;
        let answer = world.await_outcome(ticket)?;
        assert!(matches!(answer, Answer::Saved { .. }), "{answer:?}");
        assert_eq!(world.await_outcome(resend)?, answer);
        world.heal_and_finish()
    });
}

/// Two disks are empty, and the third keeps only its checkpoints.
fn lose_all_but_checkpoints(rounds: usize, is_named_on_ledger: bool) -> Verdict {
    let (mut world, ..) = grouped(setup())?;
    world.trade(rounds)?;
    if is_named_on_ledger {
        let withdrawal = world.withdrawal(&[5]);
        world.answer_to(0, &withdrawal)?;
    }
    world.run_blocks(4)?;
    world.rebuild_group(GROUP, &[Damage::Wipe, Damage::Wipe, Damage::Rot])?;
    let last = world.machines(GROUP)[2];
    world.crash(last, true);
    let disk = world.nodes[last].disk.clone();
    let logs = disk.list().unwrap().into_iter().filter(|name| name.starts_with("log-"));
    logs.for_each(|name| disk.remove(&name).unwrap());
    disk.sync_directory().unwrap();
    // The first election is then between all three.
    let others = world.machines(GROUP);
    cut_off(&mut world, last, &others[..2])?;
    world.start(last)?;
    world.run_us(100_000)?;
    world.heal_all()?;
    world.wait_for("a leader", |world| world.leader_of(GROUP).is_some())?;
    world.heal_and_finish()
}

#[test]
fn a_group_that_has_only_a_checkpoint_left_gets_a_leader() {
    let script = || {
        let cases = (40..130).step_by(10).flat_map(|rounds| [(rounds, true), (rounds, false)]);
        cases
            .into_iter()
            .try_for_each(|(rounds, is_named)| lose_all_but_checkpoints(rounds, is_named))
    };
    assert_script_catches("offer-only-named-checkpoints", script);
}

#[test]
fn a_group_whose_follower_cannot_keep_up_has_no_slack() -> Verdict {
    let (mut world, leader, [slow, other]) = grouped(setup())?;
    world.nodes[slow].sync_us = Some(20_000_000);
    for _ in 0..4 {
        world.trade(3)?;
        world.run_us(1_000_000)?;
    }
    for node in [leader, slow, other] {
        let group = world.status_of(node)?.group.expect("it is in a group");
        let troubled: Vec<_> = group.nodes.iter().filter(|it| it.trouble.is_some()).collect();
        assert!(!group.has_slack && troubled.len() == 1, "{group:?}");
        assert!(
            troubled[0].trouble == Some(NodeTrouble::SlowDisk) && troubled[0].lag_rounds > Some(0)
        );
    }
    world.nodes[slow].sync_us = None;
    world.require_level_groups(0)
}
