//! An approval counts only while its operator stands by it.

use headwater_format::{Body, Output, Rekey, encode};
use headwater_head::LeaversRisk;

use super::*;

fn rekeying() -> Verdict<Story> {
    opened(|plan| plan.new_head_key = true)
}

#[test]
fn a_backup_does_not_bring_back_an_approval() {
    needs("trust-a-restored-approval", || {
        let mut story = rekeying()?;
        // Its trace does not reach the ledger.
        story.world.sole_guard = Some(0);
        story.approve(STAYER);
        story.run_blocks(1)?;
        let backup = story.world.firms[STAYER].disk.copy();
        story.ask(STAYER, Request::Approve(None))?;
        story.run_blocks(1)?;
        [0, 1].into_iter().for_each(|firm| story.approve(firm));
        story.run_blocks(1)?;
        story.restore(STAYER, backup);
        story.run_blocks(3)?;
        story.restart(STAYER);
        story.run_blocks(3)?;
        assert_eq!(story.step(), 0);
        story.world.sole_guard = None;
        story.reach_step(RETIRED)
    });
}

#[test]
fn an_approval_outlasts_a_power_cut() -> Verdict {
    let mut story = rekeying()?;
    story.approve(STAYER);
    story.run_blocks(1)?;
    story.restart(STAYER);
    story.run_blocks(2)?;
    [0, 1].into_iter().for_each(|firm| story.approve(firm));
    story.run_until("the agreement", |it| it.step() > 0)
}

#[test]
fn the_status_shows_a_seal_that_still_proposes_what_was_taken_back() -> Verdict {
    let mut story = rekeying()?;
    story.vanish(0);
    story.approve(STAYER);
    story.run_blocks(1)?;
    story.ask(STAYER, Request::Approve(None))?;
    assert!(story.obstacle(STAYER)?.contains("still proposes"));
    Ok(())
}

#[test]
fn a_second_amendment_is_announced_although_all_restart_after_agreeing() -> Verdict {
    let mut story = rekeying()?;
    story.reach_step(RETIRED)?;
    story.run_blocks(2)?;
    let mut manifest = story.liars.editions[1].manifest.amended();
    manifest.terms.window_blocks += 1;
    story.world.sole_guard = Some(JOINER);
    for firm in FOUNDERS {
        let approval = Approval { manifest: manifest.clone(), ..story.approval() };
        assert_eq!(story.ask(firm, Request::Approve(Some(approval.into())))?, Reply::Accepted);
    }
    story.run_until("the agreement", |it| it.step() == 2)?;
    FOUNDERS.into_iter().for_each(|firm| story.restart(firm));
    story.world.sole_guard = None;
    story.run_until("the turn", |it| it.newest().unwrap().edition() == 2)
}

#[test]
fn a_backup_does_not_bring_back_an_approval_that_no_seal_had_carried() {
    needs("take-back-in-silence", || {
        // The stayer lacks the fuel, and so proposes nothing.
        let mut story = opened(|plan| plan.dispute_fee *= 20)?;
        story.run_blocks(3 * FINALITY_BLOCKS)?;
        // Its trace does not reach the ledger.
        story.world.sole_guard = Some(0);
        story.approve(STAYER);
        story.run_blocks(1)?;
        let backup = story.world.firms[STAYER].disk.copy();
        story.ask(STAYER, Request::Approve(None))?;
        story.run_blocks(1)?;
        story.restore(STAYER, backup);
        story.run_blocks(3)?;
        assert_eq!(story.status(STAYER)?.amendment, None);
        Ok(())
    });
}

#[test]
fn settings_that_name_a_dropped_proposal_bar_no_other_amendment() {
    needs("trust-a-given-manifest", || {
        for is_put_right in [true, false] {
            let mut story = rekeying()?;
            let first = story.liars.editions[0].manifest.clone();
            let mut dropped = first.amended();
            dropped.terms.window_blocks += 1;
            for manifest in [Some(dropped), is_put_right.then_some(first)].into_iter().flatten() {
                story.world.firms[STAYER].manifest = manifest;
                story.restart(STAYER);
                story.run_blocks(2)?;
            }
            story.reach_step(RETIRED)?;
            story.pay()?;
        }
        Ok(())
    });
}

#[test]
fn a_backup_does_not_bring_back_an_approval_that_was_taken_back_with_every_peer_away() {
    needs("overlook-a-trace", || {
        let mut story = opened(|plan| (plan.new_head_key, plan.stall_limit_blocks) = (true, 1000))?;
        // The second time, the backup knows the first trace, and the new one is still in the queue.
        for blocks_to_restore in [3, 0] {
            story.approve(STAYER);
            story.run_blocks(1)?;
            let backup = story.world.firms[STAYER].disk.copy();
            [0, 1].into_iter().for_each(|firm| story.vanish(firm));
            story.ask(STAYER, Request::Approve(None))?;
            story.run_blocks(blocks_to_restore)?;
            story.restore(STAYER, backup);
            story.away.clear();
            [0, 1].into_iter().for_each(|firm| story.world.start(firm));
            story.run_blocks(3)?;
            [0, 1].into_iter().for_each(|firm| story.approve(firm));
            story.run_blocks(5)?;
            assert_eq!(story.status(0)?.amendment.unwrap().waiting_for, [STAYER]);
            story.ask(0, Request::Approve(None))?;
        }
        // Old traces void no new approval.
        story.ask(STAYER, Request::Approve(Some(story.approval().into())))?;
        story.restart(STAYER);
        story.run_blocks(2)?;
        story.approve(0);
        story.run_until("the agreement", |it| it.step() > 0)
    });
}

fn joiner_rekeys_with_the_last_approval(despite: Vec<LeaversRisk>) -> Verdict<Story> {
    let mut story = opened(|plan| plan.joins = true)?;
    story.pay()?;
    [0, 1].into_iter().for_each(|firm| story.approve(firm));
    story.run_blocks(1)?;
    let (funds, head) = (&story.world.firms[JOINER].keys.funds, story.liars.editions[0].id);
    let key = Some(testkit::key("another", 0).public());
    let rekey = Rekey { account: address(funds), key, book: None };
    let transfers = vec![(0, encode(&rekey.into_body(head, 0).sign([funds])).into())];
    // It is in the stayer's lane, and neither run nor `pending`.
    story.world.deaf.insert(STAYER);
    story.world.tell(STAYER, Event::Submit { transfers, sender: Default::default() });
    story.world.run_us(BLOCK_US / 4);
    let approval = Request::Approve(Some(Approval { despite, ..story.approval() }.into()));
    assert_eq!(story.ask(STAYER, approval)?, Reply::Accepted);
    story.world.cut_links(STAYER);
    story.world.deaf.clear();
    (0..5 * BLOCK_US / TICK_US).for_each(|_| story.world.run_us(TICK_US));
    story.world.answers.clear();
    Ok(story)
}

#[test]
fn a_joiners_rekey_that_comes_with_the_last_approval_holds_up_the_agreement_and_no_close() {
    needs("propose-beside-a-rekey", || {
        for despite in [vec![], vec![LeaversRisk::Pending]] {
            let mut story = joiner_rekeys_with_the_last_approval(despite)?;
            assert_eq!(story.step(), 0);
            assert!(story.obstacle(STAYER)?.contains("has replaced the key"));
            assert_eq!(story.ask(STAYER, Request::Close)?, Reply::Accepted);
            story.settle()?;
        }
        Ok(())
    });
}

#[test]
fn a_joiner_signs_nothing_if_members_that_lie_have_let_a_strange_key_in() -> Verdict {
    headwater_mutants::ignoring("propose-beside-a-rekey", || {
        let mut story = joiner_rekeys_with_the_last_approval(Vec::new())?;
        story.run_until("the turn", |it| it.newest().is_some_and(|it| it.turns_to().is_some()))?;
        story.run_blocks(5)?;
        assert!(story.obstacle(JOINER)?.contains("signs nothing"));
        assert_eq!(story.newest().unwrap().edition(), 0);
        assert!(story.world.exposed.contains(&JOINER));
        assert_eq!(story.ask(STAYER, Request::Close)?, Reply::Accepted);
        story.settle().map(drop)
    })
}

#[test]
fn a_new_approval_outlasts_a_restart_while_the_last_ones_trace_is_on_its_way() {
    needs("one-amount-for-all-traces", || {
        let mut story = rekeying()?;
        let tip = story.world.ledger.tip();
        story.run_until("a block", |it| it.world.ledger.tip() != tip)?;
        let approve = Request::Approve(Some(story.approval().into()));
        for order in [approve.clone(), Request::Approve(None), approve] {
            story.ask(STAYER, order)?;
        }
        story.restart(STAYER);
        story.run_blocks(2)?;
        [0, 1].into_iter().for_each(|firm| story.approve(firm));
        story.run_until("the agreement", |it| it.step() > 0)
    });
}

#[test]
fn a_strangers_dust_hides_no_take_back_and_voids_no_approval() {
    needs("dust-hides-a-trace", || {
        let mut story = rekeying()?;
        let dust = Entry::new(2, address(&story.world.firms[STAYER].keys.fuel));
        story.world.ledger.faucet(&[dust; 2000]).unwrap();
        story.run_blocks(2)?;
        story.approve(STAYER);
        story.run_blocks(1)?;
        story.restart(STAYER);
        story.run_blocks(4)?;
        assert!(story.status(STAYER)?.amendment.is_some());
        let backup = story.world.firms[STAYER].disk.copy();
        story.vanish(0);
        story.ask(STAYER, Request::Approve(None))?;
        story.run_blocks(3)?;
        story.restore(STAYER, backup);
        story.world.start(0);
        story.run_blocks(6)?;
        assert_eq!(story.status(STAYER)?.amendment, None);
        Ok(())
    });
}

#[test]
fn an_approval_outlasts_a_restart_in_which_a_stranger_pays_the_fuel_key() {
    let story = || {
        // The last fill a view.
        for gifts in [1, 100] {
            let mut story = rekeying()?;
            story.approve(STAYER);
            story.run_blocks(1)?;
            story.vanish(STAYER);
            let gift = Entry::new(9, address(&story.world.firms[STAYER].keys.fuel));
            story.world.ledger.faucet(&vec![gift; gifts]).unwrap();
            story.run_blocks(2)?;
            story.away.clear();
            story.world.start(STAYER);
            story.run_blocks(6)?;
            assert!(story.status(STAYER)?.amendment.is_some(), "after {gifts} gifts");
        }
        Ok(())
    };
    needs("take-a-gift-for-a-trace", story);
    // As on a ledger of release 0.8.0.
    headwater_mutants::ignoring("overlook-who-paid", story).unwrap();
}

/// Whether an approval outlasts a restart in which its fuel key pays a fee, and gets that many gifts.
fn outlasts_its_keys_fee(gifts: usize) -> Verdict<bool> {
    let mut story = rekeying()?;
    story.approve(STAYER);
    story.run_blocks(1)?;
    story.vanish(STAYER);
    // It stands for routine work that the node had sent just before it stopped.
    let (key, fee) = (story.world.firms[STAYER].keys.fuel.clone(), 100);
    let fuel = story.world.ledger.entries(&address(&key), Asset::COIN, None, 64).entries;
    let payer = fuel.iter().max_by_key(|it| it.entry.amount).unwrap();
    let change = Output::new(payer.entry.amount - fee, address(&key));
    let body = Body { fee, ..Body::new(vec![payer.id], vec![change]) };
    story.world.ledger.offer(body.sign([&key])).unwrap();
    for _ in 0..gifts {
        story.world.ledger.faucet(&[Entry::new(9, address(&key))]).unwrap();
    }
    story.run_blocks(2)?;
    story.away.clear();
    story.world.start(STAYER);
    story.run_blocks(6)?;
    Ok(story.status(STAYER)?.amendment.is_some())
}

#[test]
fn an_approval_outlasts_a_restart_with_both_a_strangers_coins_and_its_keys_own_fee() {
    needs("overlook-who-paid", || {
        // The last fill a view.
        for gifts in [0, 1, 100] {
            assert!(outlasts_its_keys_fee(gifts)?, "after {gifts} gifts");
        }
        Ok(())
    });
}

#[test]
fn fuel_that_came_after_a_backup_hides_no_take_back() {
    needs("trace-from-any-fuel", || {
        let mut story = rekeying()?;
        story.approve(STAYER);
        story.run_blocks(1)?;
        let backup = story.world.firms[STAYER].disk.copy();
        let fuel = Entry::new(1000 * COIN, address(&story.world.firms[STAYER].keys.fuel));
        story.world.ledger.faucet(&[fuel]).unwrap();
        story.run_blocks(2)?;
        story.vanish(0);
        story.ask(STAYER, Request::Approve(None))?;
        story.run_blocks(3)?;
        story.restore(STAYER, backup);
        story.world.start(0);
        story.run_blocks(6)?;
        assert_eq!(story.status(STAYER)?.amendment, None);
        Ok(())
    });
}
