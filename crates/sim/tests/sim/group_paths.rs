//! A leader that has no path to a peer, while its followers have. Times are virtual.

use headwater_sim::Fault;

use crate::groups::{cut_off, grouped, setup, wait_us};
use crate::mutants::assert_script_catches;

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
