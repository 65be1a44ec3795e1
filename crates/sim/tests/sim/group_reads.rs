//! Reads at the nodes of a group. Times are virtual.

use headwater_format::Answer;
use headwater_head::{Failure, Reply, Request};
use headwater_sim::Verdict;

use crate::groups::{GROUP, cut_off, grouped, setup};
use crate::mutants::assert_script_catches;
use crate::script::Script;

const MS: u64 = 1_000;

#[test]
fn a_read_at_an_idle_group_waits_for_no_timer() -> Verdict {
    let (mut world, leader, [follower, _]) = grouped(setup())?;
    for node in [leader, follower].into_iter().cycle().take(60) {
        world.run_us(37 * MS)?;
        let since_us = world.now_us();
        let reply = world.reply_to(node, Request::Barrier)?;
        assert!(matches!(reply, Some(Reply::Read { .. })), "{reply:?}");
        assert!(world.now_us() - since_us < 10 * MS, "{} µs", world.now_us() - since_us);
    }
    Ok(())
}

#[test]
fn a_node_that_is_cut_from_its_mates_answers_in_time_and_blames_no_other_member() {
    assert_script_catches("read-without-deadline", || {
        let (mut world, leader, [lonely, other]) = grouped(setup())?;
        let payment = world.payment();
        let saved = world.answer_to(lonely, &payment)?;
        assert!(matches!(saved, Answer::Saved { .. }));
        world.run_blocks(1)?;
        cut_off(&mut world, lonely, &[leader, other])?;
        // At first it takes its leader for live, and then it has long had none.
        for _ in 0..3 {
            let reads = [Request::Barrier, Request::Lookup { id: payment.id() }];
            let tickets = reads.map(|it| world.ask(lonely, it).expect("it is up"));
            world.run_us(5_600 * MS)?;
            let replies = tickets.map(|it| world.heads[0].history.questions[&it].reply.clone());
            let failure = Reply::Failed(Failure::Stalled { waiting_for: vec![GROUP] });
            assert_eq!(replies, [Some(failure), Some(Reply::Lookup(saved))]);
        }
        world.heal_and_finish()
    });
}

#[test]
fn a_follower_shows_as_saved_only_what_its_own_disk_shows_after_a_power_cut() {
    assert_script_catches("follow-unsynced-holds", || {
        let (mut world, leader, [follower, _]) = grouped(setup())?;
        let before = world.saved();
        for node in [0, 1, follower] {
            world.nodes[node].sync_us = Some(if node == follower { 20_000 } else { 100_000 });
        }
        let payment = world.payment();
        world.send_transfer(leader, &payment);
        while world.status_of(follower)?.saved == before {
            world.run_us(100)?;
        }
        let shown = world.status_of(follower)?.saved;
        (0..world.nodes.len()).for_each(|node| world.crash(node, true));
        world.start(follower)?;
        world.run_blocks(2)?;
        assert_eq!(world.status_of(follower)?.saved, shown);
        Ok(())
    });
}
