//! Reads at the nodes of a group. Times are virtual.

use headwater_head::{Reply, Request};
use headwater_sim::Verdict;

use crate::groups::{grouped, setup};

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
