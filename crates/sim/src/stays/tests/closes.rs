//! Which closes reach the next life, and how soon.

use headwater_format::RUN_BEGINS_AT;
use headwater_head::{Incarnation, Notice};

use super::*;

impl Story {
    /// Until the stayers have signed, and five blocks are left.
    fn sign(&mut self) -> Verdict {
        self.vanish(LOST);
        self.order(&STAYERS);
        self.run_until("the signatures", |it| it.blocks_left() == Some(5))
    }

    pub(super) fn close(&mut self) -> Verdict {
        let reply = self.ask(0, Request::CloseFrom { least_snapshot: 0 })?;
        assert!(matches!(reply, Reply::Accepted | Reply::AcceptedForNow), "{reply:?}");
        Ok(())
    }

    /// Firm 0's disk has a close, which its order to stay then replaces.
    fn change_ones_mind(&mut self) -> Verdict<FakeDisk> {
        self.vanish(LOST);
        self.order(&STAYERS);
        self.run_until("the window", |it| it.blocks_left() == Some(20))?;
        self.close()?;
        let backup = self.world.firms[0].disk.copy();
        self.stay()?;
        Ok(backup)
    }
}

/// How many blocks it takes, if so many were `left` in the window.
fn take_a_stay_back(left: u64) -> Verdict<u64> {
    let mut story = opened(|_| {})?;
    story.vanish(LOST);
    story.order(&STAYERS);
    story.run_until("the window", |it| it.blocks_left() == Some(left))?;
    let ordered = story.world.ledger.tip().height;
    story.close()?;
    while story.await_end()? {}
    let Phase::Settled { height, .. } = story.on_ledger().phase else { unreachable!() };
    story.judge()?;
    Ok(height - ordered)
}

#[test]
#[should_panic(expected = "known issue: a close after a signed stay is late")]
fn a_close_that_takes_a_signed_stay_back_is_paid_as_soon_as_any_other() {
    let blocks = take_a_stay_back(RUN_BEGINS_AT - 1).expect("it is paid");
    assert!(blocks <= MIN_WINDOW_BLOCKS + 2, "known issue: a close after a signed stay is late");
}

#[test]
fn a_close_that_takes_a_stay_back_is_paid_within_the_window_and_39_blocks() {
    for left in [33, RUN_BEGINS_AT - 1, 1] {
        let story = move || {
            let blocks = take_a_stay_back(left)?;
            let most = MIN_WINDOW_BLOCKS + RUN_BEGINS_AT + FINALITY_BLOCKS + 3;
            require!(P5, blocks <= most, "it took {blocks} blocks");
            Ok(())
        };
        story().expect("it is paid in time");
        let is_late = !matches!(with_mutant("sign-a-stay-early", story), Some(Ok(())));
        assert!(is_late || left <= RUN_BEGINS_AT);
    }
}

#[test]
fn a_stall_closes_the_next_life_if_a_stayer_vanishes_once_it_has_signed() {
    fn story(group_percent: u64) -> Verdict {
        let mut story =
            opened(|it| (it.stall_limit_blocks, it.group_percent) = (60, group_percent))?;
        story.sign()?;
        story.vanish(1);
        assert!(story.await_end()?);
        let coin = story.coin_of(0);
        story.clients.begin(coin, Deed::PayTo(0));
        assert!(!story.await_end()?);
        story.judge()
    }
    needs("a-stay-forgets-who-was-heard", || story(0));
    needs("a-stay-forgets-who-was-heard", || story(100));
}

#[test]
fn no_stall_closes_it_at_a_node_whose_disk_is_from_the_life_before() {
    needs("hear-at-any-stay", || {
        let mut story = opened(|it| it.stall_limit_blocks = 60)?;
        story.sign()?;
        let backup = story.world.firms[0].disk.copy();
        story.await_end()?;
        story.save_again()?;
        story.vanish(1);
        story.restore(0, backup);
        let coin = story.coin_of(0);
        story.clients.begin(coin, Deed::PayTo(0));
        story.run_blocks(200)?;
        require!(P1, story.blocks_left().is_none(), "it has closed on an old snapshot");
        Ok(())
    });
}

#[test]
fn a_backup_with_a_close_that_a_stay_has_replaced_closes_nothing() {
    fn story() -> Verdict {
        let mut story = opened(|_| {})?;
        let backup = story.change_ones_mind()?;
        story.save_again()?;
        story.restore(0, backup);
        // Its disk is slow, so it sees the next life before it starts again.
        story.world.stuck_logs.insert(0);
        story.run_blocks(4)?;
        story.world.stuck_logs.clear();
        story.run_blocks(100)?;
        story.save_again()?;
        story.end()
    }
    needs("obey-a-replaced-close", story);
    needs("close-before-the-restart", story);
}

#[test]
fn nor_does_it_close_a_later_life_that_has_saved_nothing_yet() {
    needs("carry-a-close-through-lives", || {
        let mut story = opened(|_| {})?;
        let backup = story.change_ones_mind()?;
        story.save_again()?;
        story.stay()?;
        story.restore(0, backup);
        story.run_blocks(100)?;
        story.save_again()
    });
}

#[test]
fn a_close_outlasts_a_crash_and_then_waits_for_no_absent_peer() {
    needs("a-carried-close-awaits-all", || {
        let mut story = opened(|_| {})?;
        story.sign()?;
        story.close()?;
        story.run_until("the stay", |it| it.has_ended())?;
        story.vanish(1);
        story.world.lose_power(0);
        assert!(story.await_end()? && !story.await_end()?);
        story.judge()
    });
}

#[test]
fn a_close_that_is_ordered_at_an_old_disk_holds_though_the_next_life_has_saved() {
    needs("date-any-close", || {
        let mut story = opened(|_| {})?;
        story.sign()?;
        let backup = story.world.firms[0].disk.copy();
        story.await_end()?;
        story.save_again()?;
        story.restore(0, backup);
        story.world.start(0);
        story.world.tell(
            0,
            Event::Request { ticket: 1 << 41, request: Request::CloseFrom { least_snapshot: 0 } },
        );
        assert!(!story.await_end()?);
        story.judge()
    });
}

#[test]
fn a_node_that_cannot_write_closes_the_next_life_on_an_order_and_is_paid() {
    needs("guard-only-its-own-life", || {
        let mut story = opened(|_| {})?;
        story.sign()?;
        story.run_until("the stay", |it| it.has_ended())?;
        story.fail_log(0);
        assert!(story.await_end()?);
        story.vanish(1);
        story.run_blocks(5)?;
        story.close()?;
        require!(P5, !story.await_end()?, "it was not paid");
        Ok(())
    });
}

#[test]
fn a_close_that_came_too_late_for_the_stay_is_paid_though_the_disk_is_nearly_full() {
    needs("start-again-on-a-full-disk", || {
        let mut story = opened(|_| {})?;
        story.sign()?;
        story.run_until("the stay", |it| it.has_ended())?;
        let disk = &story.world.firms[0].disk;
        disk.set_capacity(Some(disk.used_bytes() + (64 << 10)));
        story.close()?;
        assert!(story.await_end()?);
        story.vanish(1);
        require!(P5, !story.await_end()?, "it was not paid");
        Ok(())
    });
}

#[test]
fn it_goes_on_once_it_can_write() -> Verdict {
    let mut story = opened(|_| {})?;
    story.sign()?;
    story.run_until("the stay", |it| it.has_ended())?;
    story.fail_log(0);
    story.await_end()?;
    story.run_blocks(20)?;
    story.world.stuck_logs.clear();
    story.world.tell(0, Event::LogMended);
    story.save_again()?;
    story.end()
}

impl Story {
    fn fail_log(&mut self, node: usize) {
        self.world.stuck_logs.insert(node);
        self.world.tell(node, Event::LogFailed("it is full".into()));
        self.pass_over_a_halt();
    }

    fn pass_over_a_halt(&mut self) {
        self.world.run_us(BLOCK_US / 2);
        self.world.notices.retain(|it| !matches!(it.1, Notice::Halted(_)));
    }
}

#[test]
fn a_process_that_another_has_replaced_does_not_come_back_as_the_later_one() {
    needs("a-replaced-process-goes-on", || {
        let mut story = opened(|_| {})?;
        story.sign()?;
        story.run_until("the stay", |it| it.has_ended())?;
        let (head, firm) = (story.manifest.head_id(), &story.world.firms[0]);
        let process = firm.process.as_ref().expect("it runs");
        let later = Incarnation::new(head, story.world.now().wall_ms, 7, &firm.keys.head);
        let proof = later.supersede(&process.voice.expect("it is lone"), head, &firm.keys.head);
        let link = *process.links.keys().next().expect("it has a peer");
        let message = Message::Superseded(proof.expect("it is the later one"));
        story.world.tell(0, Event::Message { link, message });
        story.pass_over_a_halt();
        story.await_end()?;
        story.run_blocks(20)?;
        require!(P1, story.status(0)?.life.is_none(), "it has started again");
        Ok(())
    });
}
