//! A `pending` transfer's input was made in a peer's lane, by a round that is then replaced.

use super::*;

/// Returns the maker, which expires after `blocks`, and its child, which is `pending` at node 0.
fn child_of_an_undone_maker(blocks: u64) -> Verdict<(World, Transfer, Transfer)> {
    child_on_disk(blocks, |world, _| world.nodes[0].disk.copy())
}

/// Release 0.7 logged only the child.
fn earlier_disk(world: &World, child: &Transfer) -> FakeDisk {
    let Record::Pending { chunks, .. } = record_of(std::slice::from_ref(child)) else {
        unreachable!()
    };
    let copy = world.nodes[0].disk.copy();
    append(world, &copy, &[Record::Refusable(None), Record::Pending { replaces: true, chunks }]);
    copy
}

fn child_on_disk(
    blocks: u64,
    back_up: fn(&World, &Transfer) -> FakeDisk,
) -> Verdict<(World, Transfer, Transfer)> {
    let mut world = funded()?;
    let (first, _) = parent_and_child(&mut world);
    world.answer_to(0, &first)?;
    world.run_blocks(1)?;
    let last_height = world.ledger.tip().height + blocks;
    let maker = child_of(&mut world, &first, Some(last_height));
    let child = child_of(&mut world, &maker, None);
    [0, 2].into_iter().for_each(|node| world.back_up(node));
    world.inject(Fault::Cut { from: 2, to: 1 })?;
    world.send_transfer(2, &maker);
    world.run_us(100_000)?;
    send_until_pending(&mut world, 0, &child)?;
    let with_child = back_up(&world, &child);

    let losses = [0, 2].map(|node| Fault::LoseData { node, damage: Damage::OldCopy });
    losses.into_iter().try_for_each(|loss| world.inject(loss))?;
    world.restart(1)?;
    world.heal_all()?;
    let other = world.payment();
    assert!(matches!(world.answer_to(0, &other)?, Answer::Saved { .. }));
    let wipe = Fault::LoseData { node: 0, damage: Damage::Wipe };
    world.inject(wipe)?;
    world.nodes[0].disk = with_child;
    world.heal(wipe)?;
    world.run_blocks(4)?;
    // The next process has never seen the undone round.
    world.restart(0)?;
    world.run_blocks(2)?;
    assert_eq!(answer_about(&mut world, &child)?, Answer::Pending);
    assert!(!is_saved(&world, &maker), "a maker is only watched");
    Ok((world, maker, child))
}

fn answer_about(world: &mut World, transfer: &Transfer) -> Verdict<Answer> {
    look_up_at(world, 0, transfer)
}

fn ends_as(mut world: World, child: &Transfer, is_right: fn(Answer) -> bool) -> Verdict {
    let has_ended = |it: &World| it.nodes[0].facts.pending.is_empty();
    world.wait_for("the child's end, and its maker's", has_ended)?;
    assert!(is_right(answer_about(&mut world, child)?));
    world.heal_and_finish()
}

#[test]
fn a_child_is_rejected_once_another_member_has_rejected_its_maker() {
    assert_script_catches("watch-no-makers", || {
        let (mut world, maker, child) = child_of_an_undone_maker(20)?;
        world.run_blocks(30)?;
        assert_eq!(world.answer_to(1, &maker)?, Answer::Rejected(Rejection::Expired));
        ends_as(world, &child, |it| it == NEVER_MADE)
    });
}

#[test]
fn so_is_one_that_an_earlier_release_logged() {
    assert_script_catches("watch-no-earlier-makers", || {
        let (mut world, _, child) = child_on_disk(20, earlier_disk)?;
        world.run_blocks(30)?;
        world.trade(1)?;
        ends_as(world, &child, |it| it == NEVER_MADE)
    });
}

/// Nobody sends its maker again, and a rival then spends that one's input.
#[test]
fn a_child_ends_although_only_a_replaced_round_had_its_maker() {
    assert_script_catches("watch-no-makers", || {
        let (mut world, maker, child) = child_of_an_undone_maker(10_000)?;
        let mut wallets = world.wallets(0);
        let coin = (maker.body.inputs[0], wallets.snapshot.entries[&maker.body.inputs[0]]);
        let rival = wallets.sign(Body { valid_until: None, ..maker.body }, &[coin]);
        assert!(matches!(world.answer_to(1, &rival)?, Answer::Saved { .. }));
        ends_as(world, &child, |it| it == NEVER_MADE)
    });
}

#[test]
fn it_is_saved_if_that_maker_is_sent_again() -> Verdict {
    let (mut world, maker, child) = child_of_an_undone_maker(10_000)?;
    world.answer_to(1, &maker)?;
    ends_as(world, &child, |it| matches!(it, Answer::Saved { .. }))
}
