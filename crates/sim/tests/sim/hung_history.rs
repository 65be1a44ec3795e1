//! Questions for a node whose history can no longer be read, and gives no error either.

use headwater_format::{Answer, Transfer};
use headwater_head::{Failure, Reply, Request, Tuning};
use headwater_sim::{Fault, Verdict, World};

use crate::script::{Script, funded};

const HUNG: Fault = Fault::HungDisk { node: 0 };
const SECOND_US: u64 = 1_000_000;

/// With a payment that node 0 has saved.
fn with_hung_history(do_syncs_hang: bool) -> Verdict<(World, Transfer)> {
    let mut world = funded()?;
    let payment = world.payment();
    assert!(matches!(world.answer_to(0, &payment)?, Answer::Saved { .. }));
    world.trade(3)?;
    world.run_blocks(2)?;
    world.nodes[0].has_hung_history = true;
    if do_syncs_hang {
        world.inject(HUNG)?;
        world.pay(1, 1)?;
        world.run_us(7 * SECOND_US)?;
    }
    Ok((world, payment))
}

fn reply_in_time(world: &mut World, request: Request) -> Verdict<Option<Reply>> {
    let ticket = world.ask(0, request).expect("it is up");
    world.run_us(world.setup.tuning.read_timeout_ms * 1000 + SECOND_US / 2)?;
    Ok(world.heads[0].history.questions[&ticket].reply.clone())
}

#[test]
fn a_look_up_on_a_hung_disk_fails_in_time_and_its_late_result_is_dropped() -> Verdict {
    let (mut world, payment) = with_hung_history(true)?;
    let id = payment.id();
    for request in [Request::Lookup { id }, Request::Receipt { id }] {
        let reply = reply_in_time(&mut world, request)?;
        assert_eq!(reply, Some(Reply::Failed(Failure::Stalled { waiting_for: vec![0] })));
    }
    world.nodes[0].has_hung_history = false;
    world.heal(HUNG)?;
    let reply = reply_in_time(&mut world, Request::Lookup { id })?;
    assert!(matches!(reply, Some(Reply::Lookup(Answer::Saved { .. }))), "{reply:?}");
    world.heal_and_finish()
}

#[test]
fn so_it_does_if_only_reads_hang() -> Verdict {
    let (mut world, payment) = with_hung_history(false)?;
    let reply = reply_in_time(&mut world, Request::Lookup { id: payment.id() })?;
    assert_eq!(reply, Some(Reply::Failed(Failure::Stalled { waiting_for: vec![0] })));
    Ok(())
}

#[test]
fn a_resend_is_answered_in_time_and_only_once() -> Verdict {
    for do_syncs_hang in [true, false] {
        let (mut world, payment) = with_hung_history(do_syncs_hang)?;
        let ticket = world.send_transfer(0, &payment);
        // In a stall it first waits for the rounds that it was judged against.
        let Tuning { read_timeout_ms, .. } = world.setup.tuning;
        let waits_us = if do_syncs_hang { world.setup.tuning.longest_silence_us() } else { 0 };
        world.run_us(waits_us + read_timeout_ms * 1000 + SECOND_US)?;
        let answer = world.outcome(ticket);
        assert!(matches!(answer, Some(Answer::Unknown | Answer::Refused(_))), "{answer:?}");
        world.nodes[0].has_hung_history = false;
        world.inject_for(HUNG, 1)?;
        world.heal_all()?;
        assert!(matches!(world.answer_to(0, &payment)?, Answer::Saved { .. }));
        world.heal_and_finish()?;
    }
    Ok(())
}
