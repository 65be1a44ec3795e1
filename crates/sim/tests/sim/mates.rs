//! What the nodes of a group do for each other, and say of each other.

use headwater_format::Answer;
use headwater_head::Request;
use headwater_sim::Fault;

use crate::groups::{GROUP, grouped, roles, setup};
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
