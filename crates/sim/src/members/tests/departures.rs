//! A firm leaves nothing behind for those who stay to take, and no stranger can keep it from going.

use headwater_format::limits::SURELY_LISTED_DEPOSITS;
use headwater_format::{Answer, Body, Output, encode};
use headwater_head::{Condition, Failure, LeaversRisk, Sender};

use super::*;

fn leaving() -> Verdict<Story> {
    opened(|plan| plan.leaves = true)
}

impl Story {
    fn approve_despite(&mut self, despite: &[LeaversRisk]) -> Verdict<Reply> {
        let approval = Approval { despite: despite.to_vec(), ..self.approval() };
        self.ask(LEAVER, Request::Approve(Some(Box::new(approval))))
    }
}

fn is_refused_for(reply: Reply, word: &str) -> bool {
    matches!(reply, Reply::Failed(Failure::Amendment(why)) if why.contains(word))
}

#[test]
fn a_deposit_that_a_rollback_has_erased_is_awaited_across_a_restart_until_it_has_lapsed() {
    needs("forget-hidden-deposits", || {
        let mut story = leaving()?;
        story.deposit_for(LEAVER, LARGE_DEPOSIT, 40);
        story.run_blocks(2)?;
        story.is_approving = true;
        story.run_blocks(2)?;
        story.world.ledger.roll_back(&Rollback::new(5, Erased::Drop)).unwrap();
        story.run_blocks(1)?;
        story.restart(LEAVER);
        story.run_blocks(35)?;
        assert_eq!(story.step(), 0);
        assert!(story.obstacle(LEAVER)?.contains("deposit"));
        story.reach_step(RETIRED)
    });
}

#[test]
fn a_leaver_that_cannot_see_all_deposits_goes_only_on_its_operators_word() {
    needs("trust-a-cut-view", || {
        let mut story = leaving()?;
        for _ in 0..3 * SURELY_LISTED_DEPOSITS {
            story.deposit_for(STAYER, COIN, 1000);
        }
        story.run_blocks(4)?;
        assert!(is_refused_for(story.approve_despite(&[])?, "--despite-unseen-deposits"));
        assert_eq!(story.approve_despite(&[LeaversRisk::UnseenDeposits])?, Reply::Accepted);
        story.reach_step(1)
    });
}

#[test]
fn a_strangers_deposits_that_lapse_or_are_dust_neither_hold_a_leaver_nor_close_the_head() {
    needs("await-any-deposit", || {
        let mut story = leaving()?;
        story.approve(LEAVER);
        for block in 0..3 * STALL_LIMIT_BLOCKS {
            story.deposit_for(LEAVER, LARGE_DEPOSIT, 2 + block % 8);
            story.deposit_for(LEAVER, 1, 1000);
            story.is_approving = block >= 2 * STALL_LIMIT_BLOCKS;
            story.run_blocks(1)?;
        }
        assert!(story.is_open() && story.step() > 0);
        Ok(())
    });
}

#[test]
fn a_lasting_deposit_to_a_leaver_is_proposed_and_so_is_no_stall() -> Verdict {
    let mut story = leaving()?;
    story.approve(LEAVER);
    story.deposit_for(LEAVER, LARGE_DEPOSIT, 1000);
    story.run_blocks(2)?;
    story.is_approving = true;
    story.run_blocks(3 * STALL_LIMIT_BLOCKS)?;
    assert!(story.is_open() && story.step() == 0);
    assert!(story.obstacle(LEAVER)?.contains("still owns"));
    Ok(())
}

#[test]
fn a_leaver_waits_for_its_list_and_can_close_meanwhile() {
    needs("leave-before-the-payout", || {
        let mut story = leaving()?;
        story.world.pays_no_lists.extend(FOUNDERS);
        story.clients.begin_list(&mut story.world);
        story.run_until("the list", |it| it.clients.are_done())?;
        story.is_approving = true;
        story.run_blocks(25)?;
        assert_eq!(story.step(), 0);
        [1, STAYER].into_iter().for_each(|firm| story.vanish(firm));
        story.world.pays_no_lists.clear();
        assert_eq!(story.ask(LEAVER, Request::Close)?, Reply::Accepted);
        story.settle()?;
        assert_eq!(story.world.ledger.balance(&list_payee()), COIN);
        Ok(())
    });
}

#[test]
fn a_firm_that_has_left_pays_a_list_that_those_who_stay_do_not() {
    needs("only-members-pay-lists", || {
        let mut story = leaving()?;
        story.world.pays_no_lists.extend(FOUNDERS);
        story.reach_step(2)?;
        story.clients.begin_list(&mut story.world);
        story.reach_step(RETIRED)?;
        story.restart(LEAVER);
        story.world.pays_no_lists.remove(&LEAVER);
        story.run_blocks(5)?;
        assert_eq!(story.world.ledger.balance(&list_payee()), COIN);
        Ok(())
    });
}

#[test]
fn a_pending_transfer_has_a_leavers_approval_refused_unless_that_names_it() -> Verdict {
    let mut story = leaving()?;
    story.vanish(STAYER);
    story.clients.pay_at(LEAVER, &mut story.world);
    story.run_blocks(4)?;
    assert!(is_refused_for(story.approve_despite(&[])?, "--despite-pending"));
    assert_eq!(story.approve_despite(&[LeaversRisk::Pending])?, Reply::Accepted);
    Ok(())
}

#[test]
fn a_leaver_takes_no_transfer_from_its_approval_on_and_says_so() -> Verdict {
    let mut story = leaving()?;
    story.approve_despite(&[])?;
    assert!(story.status(LEAVER)?.amendment.unwrap().refuses_transfers);
    story.clients.pay_at(LEAVER, &mut story.world);
    story.world.run_us(BLOCK_US);
    let refused = Answer::Refused(headwater_format::Refusal::Amending);
    assert_eq!(story.world.answers, [(LEAVER, 0, refused)]);
    Ok(())
}

#[test]
fn a_leaver_vouches_for_no_snapshot_from_the_agreement_on() {
    needs("leavers-vouch", || {
        let mut story = leaving()?;
        for step in [2, RETIRED] {
            story.reach_step(step)?;
            assert_eq!(Vec::from_iter(&story.world.exposed), [&LEAVER]);
        }
        // Also once the ledger shows it a header from after the amendment.
        story.deposit_for(STAYER, COIN, 100);
        story.run_blocks(5)?;
        assert!(story.world.exposed.contains(&LEAVER));
        Ok(())
    });
}

/// The leaver and the joiner are down, and only the leaver has the last rounds.
fn wiped_at_the_turn() -> Verdict<Story> {
    let mut story =
        opened(|plan| (plan.joins, plan.leaves, plan.stall_limit_blocks) = (true, true, 10_000))?;
    story.reach_step(2)?;
    story.run_blocks(6)?;
    story.vanish(JOINER);
    story.pay()?;
    story.run_until("the turn", |it| it.newest().is_some_and(|it| it.turns_to().is_some()))?;
    story.run_blocks(3)?;
    // They see the turn on the ledger before they reach any peer.
    story.vanish(LEAVER);
    [1, STAYER].into_iter().for_each(|firm| story.restore(firm, FakeDisk::new(0)));
    story.run_blocks(2)?;
    Ok(story)
}

#[test]
fn stayers_that_lose_their_disks_at_the_turn_fetch_from_the_leaver() {
    needs("ask-no-leaver", || {
        let mut story = wiped_at_the_turn()?;
        [LEAVER, JOINER].into_iter().for_each(|firm| story.world.start(firm));
        story.reach_step(RETIRED)?;
        story.pay().map(drop)
    });
}

#[test]
fn a_leaver_that_never_answers_keeps_them_from_no_exit() -> Verdict {
    let mut story = wiped_at_the_turn()?;
    let last = story.newest().expect("it has run").number;
    assert_eq!(story.ask(STAYER, Request::CloseFrom { least_snapshot: last })?, Reply::Accepted);
    assert_eq!(story.settle()?, last);
    Ok(())
}

#[test]
fn a_hidden_deposit_is_remembered_across_a_restart_before_the_approval() {
    needs("log-only-a-leavers-deposits", || {
        let mut story = leaving()?;
        story.deposit_for(LEAVER, LARGE_DEPOSIT, 40);
        story.run_blocks(4)?;
        story.world.lose_power(LEAVER);
        story.world.ledger.roll_back(&Rollback::new(5, Erased::Drop)).unwrap();
        story.world.start(LEAVER);
        story.run_blocks(2)?;
        story.is_approving = true;
        story.run_blocks(30)?;
        assert_eq!(story.step(), 0);
        story.reach_step(RETIRED)
    });
}

#[test]
fn a_backlog_that_comes_after_a_leavers_approval_holds_it_until_its_operator_says_so() {
    needs("look-for-a-cut-only-once", || {
        let mut story = leaving()?;
        assert_eq!(story.approve_despite(&[])?, Reply::Accepted);
        for _ in 0..3 * SURELY_LISTED_DEPOSITS {
            story.deposit_for(STAYER, COIN, 1000);
        }
        story.run_blocks(3)?;
        [1, STAYER].into_iter().for_each(|firm| story.approve(firm));
        story.run_blocks(1)?;
        assert_eq!(story.step(), 0);
        assert!(story.obstacle(LEAVER)?.contains("--despite-unseen-deposits"));
        story.approve_despite(&[LeaversRisk::UnseenDeposits])?;
        story.run_until("the agreement", |it| it.step() > 0)
    });
}

#[test]
fn a_leaver_that_loses_its_disk_before_the_announcement_still_takes_no_transfer() {
    needs("assume-that-it-stays", || {
        let mut story = leaving()?;
        // No guard announces the manifest.
        story.world.sole_guard = Some(JOINER);
        story.reach_step(2)?;
        story.restore(LEAVER, FakeDisk::new(0));
        story.run_blocks(3)?;
        assert!(story.status(LEAVER)?.amendment.unwrap().refuses_transfers);
        assert!(story.world.exposed.contains(&LEAVER));
        story.world.sole_guard = Some(LEAVER);
        assert_eq!(story.ask(LEAVER, Request::Close)?, Reply::Accepted);
        story.settle().map(drop)
    });
}

#[test]
fn the_node_of_a_firm_that_has_left_stops_closing_once_the_head_has_settled() {
    let mut story = leaving().unwrap();
    story.reach_step(RETIRED).unwrap();
    story.pay().unwrap();
    assert_eq!(story.ask(STAYER, Request::Close).unwrap(), Reply::Accepted);
    story.settle().unwrap();
    story.run_blocks(60).unwrap();
    assert_eq!(story.status(STAYER).unwrap().condition, Condition::Settled);
    let status = story.status(LEAVER).unwrap();
    assert_eq!(status.condition, Condition::Halted);
    assert!(status.is_released() && status.has_paid());
}

#[test]
fn a_leavers_watchtower_keeps_the_last_certificate_that_its_firm_signed() {
    needs("give-a-leavers-tower-later-certificates", || {
        let (mut story, key) = (leaving()?, testkit::key("tower", 0));
        let manifest = story.world.firms[LEAVER].manifest.clone();
        fuel(&mut story.world.ledger, &key, &manifest.terms);
        story.world.firms[LEAVER].tower = Some(tower::Tower::new(&manifest, &key));
        story.restart(LEAVER);
        story.reach_step(RETIRED)?;
        story.pay()?;
        assert_eq!(story.ask(STAYER, Request::Close)?, Reply::Accepted);
        story.settle()?;
        let kept = story.world.firms[LEAVER].tower.as_ref().and_then(|it| it.memory.certificate());
        assert!(kept.is_some_and(|it| it.header.turns_to().is_some()));
        Ok(())
    });
}

#[test]
fn a_dropped_joiners_watchtower_gets_no_certificate_of_the_manifest_that_the_head_took() {
    needs("feed-a-dropped-joiners-tower", || {
        let mut story = opened(|plan| plan.dispute_fee /= 2)?;
        let (joiner, key) = (TestMember::new(JOINER, 0), testkit::key("tower", 0));
        let old = &story.liars.editions[0];
        let dropped =
            old.manifest_with(&[&old.members[..], std::slice::from_ref(&joiner)].concat());
        for key in [&joiner.fuel, &key] {
            fuel(&mut story.world.ledger, key, &dropped.terms);
        }
        let mut firm = Firm::new(joiner, &dropped, 1);
        firm.tower = Some(tower::Tower::new(&dropped, &key));
        story.world.firms.push(firm);
        story.world.start(JOINER);
        story.reach_step(RETIRED)?;
        assert_eq!(story.ask(STAYER, Request::Close)?, Reply::Accepted);
        story.settle()?;
        let kept = story.world.firms[JOINER].tower.as_ref().and_then(|it| it.memory.certificate());
        assert!(kept.is_none_or(|it| it.header.edition() == 0));
        Ok(())
    });
}

#[test]
fn a_firm_that_has_left_does_not_claim_to_have_signed_later_snapshots() {
    needs("count-others-snapshots", || {
        let mut story = leaving()?;
        story.reach_step(RETIRED)?;
        story.pay()?;
        assert_eq!(story.ask(STAYER, Request::Close)?, Reply::Accepted);
        story.settle()?;
        let status = story.status(LEAVER)?;
        assert!(status.exit_snapshot < status.ledger.unwrap().closed_on);
        assert_eq!(Some(status.signed), status.exit_snapshot);
        Ok(())
    });
}

/// Whether the leaver says `saved` for a payment from after the agreement, which a client keeps
/// resending while it starts. `start` gets a backup from before the approval.
fn vouches_while_it_starts(start: fn(&mut Story, FakeDisk)) -> Verdict<bool> {
    let mut story = leaving()?;
    let backup = story.world.firms[LEAVER].disk.copy();
    story.reach_step(2)?;
    let (coin, _) = *story.clients.coins.iter().find(|it| it.1 == STAYER).expect("it has coins");
    let key = &story.world.firms[STAYER].keys.funds;
    let payment = Body::new(vec![coin], vec![Output::new(COIN, address(key))]).sign([key]);
    let mut tickets = 0..;
    let mut is_saved_at = |firm, world: &mut World| {
        for ticket in tickets.by_ref().take(2_000) {
            let transfers = vec![(ticket, encode(&payment).into())];
            world.tell(firm, Event::Submit { transfers, sender: Sender::default() });
            world.run_us(BLOCK_US / 1_000);
        }
        assert!(!world.answers.is_empty());
        world.answers.drain(..).any(|it| it.0 == firm && matches!(it.2, Answer::Saved { .. }))
    };
    assert!(is_saved_at(STAYER, &mut story.world));
    start(&mut story, backup);
    let vouches = is_saved_at(LEAVER, &mut story.world);
    assert!(story.step() == 2 && story.world.exposed.contains(&LEAVER));
    Ok(vouches)
}

#[test]
fn a_leaver_that_is_put_back_from_a_backup_vouches_for_no_later_payment() {
    needs("answer-while-exposed", || {
        assert!(!vouches_while_it_starts(|story, _| story.restart(LEAVER))?);
        assert!(!vouches_while_it_starts(|story, backup| story.restore(LEAVER, backup))?);
        Ok(())
    });
}

/// A group's node passes these replies on, also if it has yet to hear of the agreement.
fn reads_end_at_the_agreement() -> Verdict {
    let mut story = leaving()?;
    let mut paid_at = |step| {
        if step > 0 {
            story.reach_step(step)?;
        }
        let snapshot = story.pay()?;
        Verdict::Ok(*story.clients.saved_in.iter().find(|it| *it.1 == snapshot).unwrap().0)
    };
    let (before, after) = (paid_at(0)?, paid_at(2)?);
    let address = address(&story.world.firms[STAYER].keys.funds);
    let refusal = Reply::Failed(Failure::Exposed);
    for read in [
        Request::Barrier,
        Request::Balance { address, asset: Asset::COIN },
        Request::Account { address },
    ] {
        assert_eq!(story.ask(LEAVER, read)?, refusal);
    }
    for step in [2, RETIRED] {
        story.reach_step(step)?;
        for id in [after, Default::default()] {
            assert_eq!(story.ask(LEAVER, Request::Lookup { id })?, refusal);
            assert_eq!(story.ask(LEAVER, Request::Receipt { id })?, refusal);
        }
    }
    let saved = Answer::Saved { snapshot: story.clients.saved_in[&before] };
    assert_eq!(story.ask(LEAVER, Request::Lookup { id: before })?, Reply::Lookup(saved));
    assert!(matches!(story.ask(LEAVER, Request::Receipt { id: before })?, Reply::Receipt(Ok(_))));
    Ok(())
}

#[test]
fn the_node_that_answers_a_leavers_read_tells_of_nothing_after_the_agreement() {
    needs("read-while-exposed", reads_end_at_the_agreement);
    needs("look-past-the-agreement", reads_end_at_the_agreement);
}

/// What a client hears of a transfer that becomes `pending` at a firm on a backup from before the
/// agreement.
fn answers_at_a_restored(firm: usize) -> Verdict<Vec<Answer>> {
    let mut story = leaving()?;
    let backup = story.world.firms[firm].disk.copy();
    // No guard shows the ledger the agreement.
    story.world.sole_guard = Some(JOINER);
    story.reach_step(2)?;
    story.world.deaf.insert(firm);
    story.restore(firm, backup);
    story.clients.pay_at(firm, &mut story.world);
    let run = |world: &mut World, blocks| {
        (0..blocks * BLOCK_US / TICK_US).for_each(|_| world.run_us(TICK_US))
    };
    run(&mut story.world, 5);
    story.world.deaf.clear();
    story.world.cut_links(firm);
    run(&mut story.world, 5);
    assert_eq!(story.world.answers, [(firm, 0, Answer::Pending)]);
    story.world.sole_guard = None;
    run(&mut story.world, 40);
    Ok(story.world.answers.iter().map(|it| it.2).collect())
}

#[test]
fn a_pending_transfer_gets_its_outcome_once_its_member_knows_that_it_stays() {
    needs("give-up-while-exposed", || {
        assert!(matches!(answers_at_a_restored(STAYER)?[1..], [Answer::Saved { .. }]));
        assert_eq!(answers_at_a_restored(LEAVER)?[1..], [Answer::Unknown]);
        Ok(())
    });
}
