//! Transfers expire on time, and only unsaved ones, whatever height a member admits.

use headwater_format::limits::MAX_HEIGHT_LAG;
use headwater_format::{Answer, EntryId, Hold, Refusal, Rejection, Terms, Transfer, encode};
use headwater_head::{Condition, Debt, Message, Owed};
use headwater_sim::{Fault, Lie, Setup, Verdict, World};

use crate::mutants::assert_script_catches;
use crate::script::Script;

const LIAR: usize = 2;
const LIMIT_BLOCKS: u64 = 20;
const FROZEN: Fault = Fault::Lie { head: 0, lie: Lie::FrozenHeight, victims: u16::MAX };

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
    let hold = Hold::new(head.id, newest.number, newest.hash(), &head.cast.firms[LIAR].head);
    world.tell(LIAR, 0, Message::Hold(hold));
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
fn a_frozen_height_gets_no_expired_transfer_into_an_honest_lane() {
    assert_script_catches("stream-late-transfers", || {
        let mut world = with_short_limit()?;
        world.inject(FROZEN)?;
        let late = lasting(&mut world, None, 5);
        world.run_blocks(100)?;
        assert_eq!(world.answer_to(0, &late)?, Answer::Refused(Refusal::Stalled));
        world.heal(FROZEN)?;
        world.run_blocks(2)?;
        assert_eq!(world.answer_to(0, &late)?, Answer::Rejected(Rejection::Expired));
        Ok(())
    });
}

/// One round has run since the liar fell too far behind, and the head has been idle since.
fn owing_its_height() -> Verdict<World> {
    let mut world = with_short_limit()?;
    world.inject(FROZEN)?;
    world.run_blocks(MAX_HEIGHT_LAG + 2)?;
    world.trade(1)?;
    world.run_blocks(6)?;
    for node in [0, 1] {
        let status = world.status_of(node)?;
        assert_eq!((status.condition, status.waiting_for), (Condition::Stalled, vec![LIAR]));
        assert_eq!(status.owed, [Debt { member: LIAR, what: Owed::FinalHeight }]);
    }
    Ok(world)
}

#[test]
fn a_frozen_height_is_a_stall_in_its_name_that_closes_the_head() {
    assert_script_catches("height-is-no-debt", || {
        let mut world = owing_its_height()?;
        world.run_blocks(LIMIT_BLOCKS)?;
        assert_eq!(world.status_of(0)?.condition, Condition::Closing);
        world.await_payouts(0).map(drop)
    });
}

#[test]
fn a_member_that_catches_up_with_the_ledger_owes_nothing_though_no_transfer_comes() -> Verdict {
    let mut world = owing_its_height()?;
    world.heal(FROZEN)?;
    world.run_blocks(3)?;
    let saved = world.saved();
    world.run_blocks(2 * LIMIT_BLOCKS)?;
    assert_eq!((world.status_of(0)?.condition, world.saved()), (Condition::Saving, saved));
    Ok(())
}
