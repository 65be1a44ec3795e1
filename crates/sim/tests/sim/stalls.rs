//! Whatever a member owes and withholds is a stall in its name, which all can see.

use headwater_format::{Answer, Terms};
use headwater_head::{CloseReason, Condition, Debt, Failure, Owed, Reply, Request};
use headwater_sim::{Fault, Lie, Setup, Verdict, World};

use crate::mutants::assert_script_catches;
use crate::script::{Script, funded};

const LIAR: usize = 2;
const HONEST: [usize; 2] = [0, 1];
const LIMIT_BLOCKS: u64 = 20;

fn with_short_limit(lie: Lie, checkpoint_transfers: u64) -> Verdict<World> {
    let usual = Setup::default();
    let terms = Terms { stall_limit_blocks: LIMIT_BLOCKS, checkpoint_transfers, ..usual.terms };
    let mut world = World::funded(Setup { liars: 1, terms, ..usual }, 1)?;
    world.trade(2)?;
    world.inject(Fault::Lie { head: 0, lie, victims: u16::MAX })?;
    Ok(world)
}

/// The honest members name the liar and count down, and then close and are paid.
fn assert_named_then_closed(mut world: World, what: Owed) -> Verdict {
    for node in HONEST {
        let status = world.status_of(node)?;
        assert_eq!((status.condition, status.waiting_for), (Condition::Stalled, vec![LIAR]));
        assert_eq!(status.owed, [Debt { member: LIAR, what }]);
        assert!(status.ledger.is_some_and(|ledger| ledger.closes_in_blocks.is_some()));
    }
    world.run_blocks(LIMIT_BLOCKS + 2)?;
    for node in HONEST {
        let status = world.status_of(node)?;
        assert_eq!((status.condition, status.waiting_for), (Condition::Closing, vec![]));
        let closers: Vec<_> = status.closed_by.iter().map(|it| (it.member, it.why)).collect();
        let is_named = |member| closers.contains(&(member, CloseReason::Stalled));
        assert!(HONEST.into_iter().any(is_named), "{closers:?}");
    }
    world.await_payouts(0).map(drop)
}

#[test]
fn a_tail_that_is_never_sealed_refuses_nobody_and_is_a_stall_in_its_name() -> Verdict {
    let mut world = with_short_limit(Lie::UnsealedTail, 100_000)?;
    world.restart(LIAR)?;
    world.run_blocks(4)?;
    world.trade(4)?;
    world.run_blocks(1)?;
    assert_named_then_closed(world, Owed::TailSeal)
}

#[test]
fn a_deposit_that_one_member_will_not_approve_is_a_stall_in_its_name() -> Verdict {
    let mut world = with_short_limit(Lie::WithholdProposals, 100_000)?;
    world.deposit_for(0, 200);
    world.run_blocks(17)?;
    assert_named_then_closed(world, Owed::DepositProposal)
}

#[test]
fn a_checkpoint_that_one_member_will_not_propose_is_a_stall_in_its_name() -> Verdict {
    let mut world = with_short_limit(Lie::WithholdProposals, 400)?;
    world.trade(30)?;
    world.run_blocks(16)?;
    assert_named_then_closed(world, Owed::CheckpointProposal)
}

#[test]
fn a_signature_kept_from_one_member_reaches_it_in_a_certificate() {
    assert_script_catches("no-passing-on", || {
        let mut world = World::funded(Setup { members: 5, liars: 1, ..Setup::default() }, 1)?;
        world.inject(Fault::Lie { head: 0, lie: Lie::HideCertificates, victims: 1 })?;
        world.trade(8)
    });
}

#[test]
fn a_member_with_no_transfer_of_its_own_sees_the_stall_and_every_countdown() -> Verdict {
    let mut world = funded()?;
    world.inject(Fault::Pause { node: 2 })?;
    assert_eq!(world.pay(0, 5)?, None);
    let status = world.status_of(1)?;
    let seal = Debt { member: 2, what: Owed::Seal };
    assert_eq!((status.condition, status.owed), (Condition::Stalled, vec![seal]));
    assert!(status.ledger.is_some_and(|ledger| ledger.closes_in_blocks.is_some()));
    let told = &status.peer_reports[0];
    assert_eq!((told.member, &told.standing.owed[..]), (0, &[seal][..]));
    assert!(told.standing.closes_in_blocks.is_some());
    world.heal_and_finish()
}

#[test]
fn an_idle_head_that_could_not_save_says_so_everywhere_and_does_not_close() -> Verdict {
    let cannot_hold = Fault::LedgerCut { node: 2 };
    for fault in [cannot_hold, Fault::Crash { node: 2, loses_power: false }] {
        let usual = Setup::default();
        let terms = Terms { stall_limit_blocks: LIMIT_BLOCKS, ..usual.terms };
        let mut world = World::funded(Setup { terms, ..usual }, 1)?;
        world.run_blocks(2)?;
        world.inject(fault)?;
        world.run_blocks(2 * LIMIT_BLOCKS)?;
        let status = world.status_of(0)?;
        assert_eq!((status.condition, status.waiting_for), (Condition::Stalled, vec![2]));
        world.heal(fault)?;
        world.run_blocks(3)?;
        assert_eq!(world.status_of(0)?.condition, Condition::Saving);
        world.trade(3)?;
    }
    Ok(())
}

#[test]
fn a_liar_cannot_keep_a_replaced_process_answering_reads() {
    assert_script_catches("trust-one-pong", || {
        let mut world = World::funded(Setup { liars: 1, ..Setup::default() }, 1)?;
        world.run_blocks(1)?;
        world.inject(Fault::Lie { head: 0, lie: Lie::KeepOldLinks, victims: u16::MAX })?;
        world.inject(Fault::Cut { from: 1, to: 0 })?;
        world.inject(Fault::Twin { node: 0, has_copy: true })?;
        world.run_blocks(1)?;
        assert!(matches!(world.pay(1, 20)?, Some(Answer::Saved { .. })));
        let reply = world.reply_to(0, Request::Barrier)?;
        assert!(matches!(reply, Some(Reply::Failed(Failure::Stalled { .. }))), "{reply:?}");
        Ok(())
    });
}

#[test]
fn a_waiting_read_is_a_stall_in_the_silent_members_name_at_every_member() -> Verdict {
    let mut world = funded()?;
    world.run_blocks(1)?;
    world.inject(Fault::Pause { node: 2 })?;
    let failure = Reply::Failed(Failure::Stalled { waiting_for: vec![2] });
    assert_eq!(world.reply_to(0, Request::Barrier)?, Some(failure));
    for node in HONEST {
        let status = world.status_of(node)?;
        assert!(status.soonest_close().is_some());
        assert_eq!((status.condition, status.waiting_for), (Condition::Stalled, vec![2]));
    }
    world.heal_and_finish()
}
