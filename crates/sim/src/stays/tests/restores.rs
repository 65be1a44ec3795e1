//! Nodes that come back with a disk from before the stay, or with none, and what the others keep for them.

use headwater_format::{Transfer, encode};
use headwater_head::{Fetch, Leaver};

use super::*;
use crate::stays::clients::UNHEARD;

/// Both spend the outside owner's money: one a coin that it has, and the other what a payment makes.
fn restore_with_pending_transfers(checkpoint_transfers: u64) -> Verdict {
    let mut story = opened(|it| {
        (it.checkpoint_transfers, it.history_bytes) = (checkpoint_transfers, 96 << 10)
    })?;
    [1, LOST].into_iter().for_each(|it| story.vanish(it));
    let (own, outside) = (story.coin_of(0), story.coin_of(OUTSIDER));
    let saved = story.clients.begin(own, Deed::PayTo(OUTSIDER));
    let made = Coin { entry: EntryId::of_output(saved, 0), owner: OUTSIDER, ..own };
    let ids = [outside, made].map(|it| story.clients.payment(it, 0));
    let send = |story: &mut Story, all: &[Transfer]| {
        let transfers = all.iter().map(|it| (UNHEARD, encode(it).into())).collect();
        story.world.tell(0, Event::Submit { transfers, sender: Default::default() });
    };
    let before = story.world.firms[0].disk.copy();
    let maker = story.clients.transfers[&saved].clone();
    send(&mut story, &[maker, ids[0].clone(), ids[1].clone()]);
    story.run_blocks(8)?;
    for it in &ids {
        assert_eq!(story.ask(0, Request::Lookup { id: it.id() })?, Reply::Lookup(Answer::Pending));
    }
    let backup = story.world.firms[0].disk.copy();
    story.restore(0, before);
    story.away.clear();
    story.run_until("the answer", |it| it.clients.open().next().is_none())?;
    story.pay(3)?;

    story.vanish(LOST);
    story.stay()?;
    story.save_again()?;
    story.pay(if checkpoint_transfers == 1 { 200 } else { 1 })?;
    story.restore(0, backup);
    story.save_again()?;
    story.run_blocks(100)?;
    for it in &ids {
        let answer = story.ask(0, Request::Lookup { id: it.id() })?;
        let is_rejected = answer == Reply::Lookup(Answer::Rejected(Rejection::OwnerLeft));
        require!(P4, is_rejected, "the answer is {answer:?}");
    }
    story.end()
}

#[test]
fn a_backups_pending_transfers_are_rejected_if_their_coins_were_paid_out() {
    needs("ask-history-of-no-payout", || restore_with_pending_transfers(100_000));
    needs("ask-history-of-no-payout", || restore_with_pending_transfers(1));
}

fn come_back_with_no_disk(checkpoint_transfers: u64) -> Verdict<Story> {
    let mut story = opened(|it| {
        (it.checkpoint_transfers, it.history_bytes) = (checkpoint_transfers, 96 << 10)
    })?;
    story.vanish(LOST);
    story.stay()?;
    story.save_again()?;
    story.pay(if checkpoint_transfers == 1 { 200 } else { 1 })?;
    story.restore(LOST, FakeDisk::new(1));
    story.away.clear();
    story.await_payout(LOST)?;
    assert_eq!(story.status(LOST)?.condition, Condition::PaidOut);
    Ok(story)
}

#[test]
fn a_firm_that_is_left_out_gets_its_last_state_from_the_stayers_logs_or_histories() {
    needs("the-left-out-ask-nobody", || come_back_with_no_disk(100_000).map(drop));
    needs("the-left-out-ask-nobody", || come_back_with_no_disk(1).map(drop));
}

#[test]
fn it_is_given_nothing_of_the_next_life() {
    needs("serve-the-left-out-a-later-life", || {
        let mut story = come_back_with_no_disk(1)?;
        let (manifest, newest) = (story.manifest.first().clone().into(), story.highest().header);
        let stayer =
            Leaver { manifest, place: 0, own_key: story.world.firms[LOST].keys.head.clone() };
        let checkpoint = newest.checkpoint.number;
        for asked in [
            Fetch::Rounds { from: newest.number },
            Fetch::History { from: 1, until: newest.number },
            Fetch::Index { checkpoint },
            Fetch::Pieces { checkpoint, from: 0 },
        ] {
            story.world.call_leaver(LOST, &stayer, asked);
            story.run_blocks(1)?;
            story.await_payout(LOST)?;
        }
        Ok(())
    });
}

/// A stay has landed that undoes the first certificate to name a checkpoint. Also returns the
/// checkpoint that the ledger's header names.
fn undo_a_checkpoints_naming(group_percent: u64) -> Verdict<(Story, u64)> {
    let named = |it: &Story| it.highest().header.checkpoint.number;
    let is_written = |it: &Story| {
        let mut all = it.world.firms.iter().flat_map(|it| &it.process);
        all.all(|node| node.db.checkpoints().last().is_some_and(|own| own.number > named(it)))
    };
    // Which round names it depends on the dice.
    for payments in 30..60 {
        let mut story = opened(|it| {
            (it.checkpoint_transfers, it.group_percent) = (1, group_percent);
            // The log is always over its limit, so it is cut as far as it may be.
            it.history_bytes = 24 << 10;
        })?;
        story.pay(payments)?;
        story.run_blocks(1)?;
        let (coin, before) = (story.coin_of(0), named(&story));
        story.clients.begin(coin, Deed::PayTo(1));
        story.tick()?;
        for _ in 0..1_000 {
            if is_written(&story) {
                break;
            }
            story.world.run_us(50);
        }
        story.world.dumb.insert(LOST, false);
        story.run_blocks(1)?;
        story.vanish(LOST);
        story.order(&STAYERS);
        story.run_until("the stay", |it| it.has_ended())?;
        if story.on_ledger().certificate.header.checkpoint.number == before
            && named(&story) > before
        {
            return Ok((story, before));
        }
    }
    panic!("no hidden certificate has named a checkpoint")
}

#[test]
fn stayers_keep_the_checkpoint_that_the_ledgers_header_names() {
    fn story(group_percent: u64, loses_disk: bool) -> Verdict {
        let (mut story, _) = undo_a_checkpoints_naming(group_percent)?;
        STAYERS.into_iter().for_each(|it| story.show_highest(it));
        assert!(story.await_end()?);
        if loses_disk {
            story.world.nodes_of(0).into_iter().for_each(|it| story.restore(it, FakeDisk::new(1)));
        }
        story.save_again()?;
        story.end()
    }
    story(0, false).expect("lone stayers go on");
    story(100, false).expect("groups go on");
    needs("cut-the-log-by-an-unsaved-header", || story(0, true));
    needs("cut-the-log-by-an-unsaved-header", || story(100, true));
}

#[test]
fn new_disks_go_on_from_a_checkpoint_that_only_an_undone_certificate_names() {
    needs("go-back-to-the-ended-lifes-checkpoint", || {
        let (mut story, named) = undo_a_checkpoints_naming(0)?;
        story.away.clear();
        story.run_blocks(2)?;
        // They hear the firm that is left out before they see the ledger.
        story.world.late_viewers.extend(STAYERS);
        for firm in STAYERS {
            story.restore(firm, FakeDisk::new(1));
            story.world.start(firm);
        }
        story.run_blocks(2)?;
        for process in story.world.firms[..LOST].iter().map(|it| it.process.as_ref()) {
            assert!(process.expect("it runs").db.checkpoints()[0].number > named);
        }
        story.await_end()?;
        story.save_again()?;
        story.end()
    });
}
