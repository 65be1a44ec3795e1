//! Transfers that are told `pending` around a stay, and must get their outcome.

use headwater_format::{EntryId, Transfer, encode};

use super::*;
use crate::stays::clients::UNHEARD;

impl Story {
    /// As a client that never sends it again.
    fn send_once(&mut self, firm: usize, transfer: &Transfer) -> Verdict {
        let transfers = vec![(UNHEARD, encode(transfer).into())];
        self.world.tell(firm, Event::Submit { transfers, sender: Default::default() });
        self.run_blocks(8)
    }

    fn look_up(&mut self, firm: usize, transfer: &Transfer) -> Verdict<Answer> {
        match self.ask(firm, Request::Lookup { id: transfer.id() })? {
            Reply::Lookup(answer) => Ok(answer),
            other => broken!(P4, "a look-up got {other:?}"),
        }
    }
}

#[test]
fn a_child_is_rejected_if_its_parent_pays_the_firm_that_is_left_out() {
    needs("watch-barred-makers", || {
        let mut story = opened(|_| {})?;
        let coins = [story.coin_of(0), story.coin_of(0)];
        let parent = story.clients.payment_with_change(coins, LOST);
        let change = Coin { entry: EntryId::of_output(parent.id(), 1), ..coins[0] };
        let child = story.clients.payment(change, 1);
        story.world.dumb.insert(LOST, false);
        story.send_once(LOST, &parent)?;
        story.send_once(1, &child)?;
        assert_eq!(story.look_up(1, &child)?, Answer::Pending);
        story.vanish(LOST);
        story.stay()?;
        story.save_again()?;
        story.run_blocks(20)?;
        let answer = story.look_up(1, &child)?;
        require!(P4, answer == Answer::Rejected(Rejection::InputNeverMade), "it is {answer:?}");
        story.end()
    });
}

#[test]
fn a_backup_of_the_ended_life_takes_no_transfer_of_money_that_was_paid_out() {
    needs("admit-by-an-ended-life", || {
        let mut story = opened(|_| {})?;
        let (coin, backup) = (story.coin_of(OUTSIDER), story.world.firms[0].disk.copy());
        story.pay(3)?;
        story.vanish(LOST);
        story.stay()?;
        story.save_again()?;
        story.vanish(1);
        story.restore(0, backup);
        story.run_blocks(20)?;
        let transfer = story.clients.payment(coin, 0);
        story.send_once(0, &transfer)?;
        story.away.remove(&1);
        story.save_again()?;
        story.run_blocks(20)?;
        require!(P4, story.look_up(0, &transfer)? != Answer::Pending, "it stays pending");
        story.end()
    });
}

#[test]
#[should_panic(expected = "known issue: a left-out member gives no outcome after pending")]
fn a_firm_that_is_left_out_ends_a_pending_transfer_of_money_that_was_paid_out() {
    let story = || {
        let mut story = opened(|_| {})?;
        story.vanish(1);
        let coin = story.coin_of(LOST);
        let transfer = story.clients.payment(coin, 0);
        story.send_once(LOST, &transfer)?;
        assert_eq!(story.look_up(LOST, &transfer)?, Answer::Pending);
        story.away.clear();
        story.vanish(LOST);
        story.stay()?;
        story.away.clear();
        story.run_blocks(20)?;
        assert_eq!(story.status(LOST)?.condition, Condition::PaidOut);
        story.look_up(LOST, &transfer)
    };
    let answer = story().expect("the story runs");
    assert!(answer.is_final(), "known issue: a left-out member gives no outcome after pending");
}

/// Returns the spend of a deposit whose credit the lost firm has run, and signed only for itself.
fn pending_spend_of_a_deposit(story: &mut Story) -> Verdict<(Transfer, Coin)> {
    let other = story.coin_of(0);
    story.world.dumb_at_credit = Some(LOST);
    let entry = EntryId::of_deposit(story.deposit(&[0], other.asset), 0);
    story.run_until("the credit", |it| it.world.dumb_at_credit.is_none())?;
    story.run_blocks(1)?;
    let spend = story.clients.payment(Coin { entry, ..other }, 1);
    story.send_once(0, &spend)?;
    assert_eq!(story.look_up(0, &spend)?, Answer::Pending);
    let made = Coin { entry: EntryId::of_output(spend.id(), 0), owner: 1, ..other };
    Ok((spend, made))
}

fn refund_a_spent_deposit(group_percent: u64, restarts: bool) -> Verdict {
    let mut story = opened(|it| it.group_percent = group_percent)?;
    let (spend, made) = pending_spend_of_a_deposit(&mut story)?;
    let child = story.clients.payment(made, 0);
    story.send_once(0, &child)?;
    assert_eq!(story.look_up(0, &child)?, Answer::Pending);
    story.vanish(LOST);
    if restarts {
        story.vanish(0);
        story.away.remove(&0);
        story.run_blocks(20)?;
    }
    story.stay()?;
    story.save_again()?;
    story.run_blocks(20)?;
    let answers = [story.look_up(0, &spend)?, story.look_up(0, &child)?];
    let due = [Rejection::OwnerLeft, Rejection::InputNeverMade].map(Answer::Rejected);
    require!(P4, answers == due, "they are {answers:?}");
    story.end()
}

#[test]
fn the_spend_of_a_deposit_that_the_stay_refunds_is_rejected() {
    needs("forget-refunded-deposits", || refund_a_spent_deposit(0, false));
    needs("forget-refunded-deposits", || refund_a_spent_deposit(0, true));
}

#[test]
fn a_group_rejects_the_spend_of_a_deposit_that_the_stay_refunds() {
    needs("forget-refunded-deposits", || refund_a_spent_deposit(100, false));
    needs("forget-refunded-deposits", || refund_a_spent_deposit(100, true));
}

#[test]
fn the_spend_of_a_deposit_is_saved_if_the_lost_firm_shows_its_credit_in_time() -> Verdict {
    let mut story = opened(|_| {})?;
    let (spend, _) = pending_spend_of_a_deposit(&mut story)?;
    story.vanish(LOST);
    story.order(&STAYERS);
    story.run_blocks(4)?;
    story.show_highest(0);
    story.await_end()?;
    story.save_again()?;
    story.run_blocks(20)?;
    let answer = story.look_up(0, &spend)?;
    require!(P4, matches!(answer, Answer::Saved { .. }), "it is {answer:?}");
    Ok(())
}
