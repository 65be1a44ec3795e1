//! Transfers expire on time, and only unsaved ones, whatever height a member admits.

use headwater_format::limits::{FINALITY_BLOCKS, MAX_HEIGHT_LAG};
use headwater_format::{Answer, EntryId, Rejection, Terms, Transfer, encode};
use headwater_head::{Condition, Debt, Owed};
use headwater_mutants::with_mutant;
use headwater_sim::{Fault, Lie, Setup, Verdict, World};

use crate::mutants::assert_script_catches;
use crate::script::Script;

const LIAR: usize = 2;
const LIMIT_BLOCKS: u64 = 20;
const FROZEN: Fault = Fault::Lie { head: 0, lie: Lie::FrozenHeight, victims: u16::MAX };
const LOW: Fault = Fault::Lie { head: 0, lie: Lie::LowHeight, victims: u16::MAX };

fn with_short_limit() -> Verdict<World> {
    let usual = Setup::default();
    let terms = Terms { stall_limit_blocks: LIMIT_BLOCKS, ..usual.terms };
    World::funded(Setup { liars: 1, terms, ..usual }, 1)
}

/// Valid for `blocks` past the ledger's final height.
fn lasting(world: &mut World, parent: Option<&Transfer>, blocks: u64) -> Transfer {
    let last = world.ledger.last_final().height + blocks;
    world.wallets(0).pass_on_until(parent, last).expect("the head is funded")
}

#[test]
fn a_saved_transfer_stays_saved_when_it_is_resent_with_its_parent_after_both_expired() -> Verdict {
    let mut world = with_short_limit()?;
    let parent = lasting(&mut world, None, 10);
    let child = lasting(&mut world, Some(&parent), 2);
    world.answer_to(0, &parent)?;
    let saved = world.answer_to(0, &child)?;
    assert!(matches!(saved, Answer::Saved { .. }));
    world.run_blocks(5)?;
    let (mut wallets, kept) = (world.wallets(0), EntryId::of_output(child.id(), 0));
    let other = wallets.snapshot.entries.iter().find(|(id, _)| **id != kept).expect("another");
    let other = wallets.pay(&[(*other.0, *other.1)]);
    world.answer_to(0, &other)?;
    // From here the head shows that the child has expired, and never that the parent has.
    world.inject(FROZEN)?;
    world.run_blocks(10)?;

    world.inject(Fault::Lie { head: 0, lie: Lie::WithholdHolds, victims: u16::MAX })?;
    let tickets = world.submit(0, vec![encode(&parent), encode(&child)]);
    world.run_us(3 * world.setup.block_us() / 2)?;
    world.inject(Fault::Pause { node: LIAR })?;
    world.send_transfer(0, &parent);
    world.run_us(50_000)?;
    let head = &world.heads[0];
    let newest = &head.model.certificates.last_key_value().expect("one is certified").1.header;
    let hold = world.hold_of(LIAR, newest.number, newest.hash());
    world.tell(LIAR, 0, hold);
    assert_eq!(world.await_outcome(tickets[1])?, saved);
    Ok(())
}

#[test]
fn an_idle_head_proves_that_a_transfer_expired_long_ago() -> Verdict {
    let mut world = with_short_limit()?;
    let late = lasting(&mut world, None, 5);
    world.run_blocks(100)?;
    assert_eq!(world.answer_to(0, &late)?, Answer::Rejected(Rejection::Expired));
    assert_eq!(world.status_of(0)?.condition, Condition::Saving);
    Ok(())
}

#[test]
fn a_transfer_that_expired_long_ago_enters_no_honest_lane() {
    assert_script_catches("stream-late-transfers", || {
        let mut world = with_short_limit()?;
        world.inject(LOW)?;
        let late = lasting(&mut world, None, 5);
        world.run_blocks(100)?;
        assert_eq!(world.answer_to(0, &late)?, Answer::Rejected(Rejection::Expired));
        assert!(!world.heads[0].model.offered_in.contains_key(&late.id()));
        Ok(())
    });
}

#[test]
fn a_low_height_does_not_save_it_in_the_liars_own_lane() -> Verdict {
    let mut world = with_short_limit()?;
    world.inject(LOW)?;
    let late = lasting(&mut world, None, 5);
    world.run_blocks(5 + MAX_HEIGHT_LAG + 2)?;
    world.send_transfer(LIAR, &late);
    world.run_blocks(1)?;
    let model = &world.heads[0].model;
    assert!(model.offered_in.contains_key(&late.id()) && !model.saved_in.contains_key(&late.id()));
    assert_eq!(world.answer_to(0, &late)?, Answer::Rejected(Rejection::Expired));
    Ok(())
}

fn assert_named(world: &mut World, what: Owed) -> Verdict {
    for node in [0, 1] {
        let status = world.status_of(node)?;
        assert_eq!((status.condition, status.waiting_for), (Condition::Stalled, vec![LIAR]));
        assert_eq!(status.owed, [Debt { member: LIAR, what }]);
    }
    Ok(())
}

#[test]
fn a_low_height_delays_a_final_event_by_ten_blocks_in_its_own_name() -> Verdict {
    let mut world = with_short_limit()?;
    let deposit = world.deposit_for(0, 200);
    world.wait_for("the absorption", |world| world.is_absorbed(deposit))?;
    world.inject(LOW)?;
    world.run_blocks(FINALITY_BLOCKS + 6)?;
    assert_named(&mut world, Owed::FinalHeight)?;
    world.run_blocks(MAX_HEIGHT_LAG - 3)?;
    assert!(world.is_credited(deposit));
    Ok(())
}

/// A round has begun whose height the liar has yet to see, and the head has been idle since.
fn unable_to_sign() -> Verdict<World> {
    let mut world = with_short_limit()?;
    world.inject(FROZEN)?;
    world.run_blocks(MAX_HEIGHT_LAG + 2)?;
    assert_eq!(world.pay(0, 6)?, None);
    assert_named(&mut world, Owed::Signature).map(|()| world)
}

#[test]
fn a_frozen_height_is_a_stall_in_its_name_that_closes_the_head() -> Verdict {
    let mut world = unable_to_sign()?;
    world.run_blocks(LIMIT_BLOCKS)?;
    assert_eq!(world.status_of(0)?.condition, Condition::Closing);
    world.await_payouts(0).map(drop)
}

#[test]
fn a_member_that_catches_up_with_the_ledger_owes_nothing_though_no_transfer_comes() -> Verdict {
    let mut world = unable_to_sign()?;
    world.heal(FROZEN)?;
    world.run_blocks(3)?;
    let saved = world.saved();
    world.run_blocks(2 * LIMIT_BLOCKS)?;
    assert_eq!((world.status_of(0)?.condition, world.saved()), (Condition::Saving, saved));
    Ok(())
}

#[test]
fn a_height_that_is_not_final_expires_nothing_and_is_a_stall_in_its_name() -> Verdict {
    let mut world = with_short_limit()?;
    world.inject(Fault::Lie { head: 0, lie: Lie::InflatedHeight, victims: u16::MAX })?;
    // Each fifth seal names a height that never comes.
    for _ in 0..5 {
        world.pay(0, 3)?;
    }
    assert!(
        world.heads[0].model.last_saved().header.ledger_height <= world.ledger.last_final().height
    );
    assert_named(&mut world, Owed::FinalHeight)
}

/// Only a round could show that the head's height has passed its date, and a peer holds that up.
fn resend_a_late_one_in_a_stall() -> Verdict<(Option<Answer>, Answer)> {
    let mut world = with_short_limit()?;
    let transfer = lasting(&mut world, None, 3);
    let saved = world.answer_to(0, &transfer)?;
    assert!(matches!(saved, Answer::Saved { .. }));
    world.inject(Fault::Pause { node: LIAR })?;
    world.run_blocks(FINALITY_BLOCKS + 5)?;
    let ticket = world.submit(0, vec![encode(&transfer)])[0];
    world.run_us(250_000)?;
    Ok((world.outcome(ticket), saved))
}

#[test]
fn a_saved_transfer_that_is_past_its_date_is_told_saved_in_a_stall() {
    let (answer, saved) = resend_a_late_one_in_a_stall().unwrap();
    assert_eq!(answer, Some(saved));
    let without = with_mutant("resends-wait-for-rounds", resend_a_late_one_in_a_stall);
    assert_eq!(without.unwrap().unwrap().0, None);
}
