//! Release 0.9.0 is still installed at some process, and must guard if the staged program fails.

use super::*;

/// Firm 0's folder is in the format of release 0.9.0.
fn staged() -> Verdict<Story> {
    let mut story = opened(|_| {})?;
    story.world.firms[0].is_staged = true;
    story.restore(0, FakeDisk::new(1));
    story.run_blocks(2)?;
    story.pay(1)?;
    Ok(story)
}

#[test]
fn a_staged_program_takes_an_order_to_stay_only_once_it_has_started_as_the_installed_one() {
    needs("a-stay-bars-the-old-release", || {
        let mut story = staged()?;
        story.vanish(LOST);
        assert!(story.refusal(story.order_for(0, &STAYERS))?.contains("restart the node"));
        story.world.firms[0].is_staged = false;
        story.world.lose_power(0);
        story.stay()?;
        story.save_again()
    });
}

#[test]
fn a_close_at_a_staged_program_logs_nothing_that_the_installed_one_cannot_read() {
    needs("a-close-bars-the-old-release", || {
        let mut story = staged()?;
        story.ask(1, Request::Close)?;
        story.run_until("the window", |it| it.blocks_left() == Some(20))?;
        story.close()?;
        story.run_blocks(1)?;
        let (disk, head) = (&story.world.firms[0].disk, story.manifest.head_id());
        let facts = headwater_store::read_log_alone(disk, head).expect("the disk is sound");
        require!(P5, facts.closing && facts.staying == <_>::default(), "{:?}", facts.staying);
        require!(P5, story.halted(0)?.is_empty(), "its log has failed");
        assert!(!story.await_end()?);
        story.judge()
    });
}

/// Firm 0 is a group, and this returns its node whose folder is in the format of release 0.9.0.
fn with_a_staged_mate() -> Verdict<(Story, usize)> {
    let mut story = opened(|plan| plan.group_percent = 100)?;
    let mate = story.world.nodes_of(0)[2];
    story.world.firms[mate].is_staged = true;
    story.restore(mate, FakeDisk::new(1));
    story.run_blocks(20)?;
    assert!(story.world.firms[mate].process.is_some());
    Ok((story, mate))
}

impl Story {
    fn require_old_release_reads(&self, node: usize) -> Verdict {
        let (disk, head) = (&self.world.firms[node].disk, self.manifest.head_id());
        let facts = headwater_store::read_log_alone(disk, head).expect("the disk is sound");
        let has_none = facts.staying == <_>::default() && facts.life.is_none();
        require!(P1, has_none, "release 0.9.0 could not guard from node {node}'s log");
        Ok(())
    }

    fn install_at(&mut self, node: usize) {
        self.world.firms[node].is_staged = false;
        self.world.lose_power(node);
    }

    fn halted(&mut self, node: usize) -> Verdict<String> {
        Ok(self.status(node)?.halted.unwrap_or_default())
    }

    fn tower(&mut self) -> &mut Tower {
        self.world.firms[0].tower.as_mut().expect("it has one")
    }
}

#[test]
fn a_group_takes_no_order_to_stay_while_one_of_its_nodes_is_a_staged_program() {
    needs("ask-no-mates-release", || {
        let (mut story, mate) = with_a_staged_mate()?;
        story.vanish(LOST);
        let name = story.status(mate)?.group.expect("it is in one").node;
        assert!(story.refusal(story.order_for(0, &STAYERS))?.contains(&format!("node {name}.")));
        story.orders.insert(0, story.order_for(0, &STAYERS));
        story.run_blocks(20)?;
        story.require_old_release_reads(mate)?;
        assert_eq!(story.blocks_left(), None);
        story.install_at(mate);
        story.stay()?;
        story.save_again()
    });
}

#[test]
fn a_group_closes_with_no_record_that_a_staged_mate_must_refuse() {
    needs("ask-no-mates-release", || {
        let (mut story, mate) = with_a_staged_mate()?;
        story.ask(1, Request::Close)?;
        story.run_until("the window", |it| it.blocks_left() == Some(20))?;
        story.close()?;
        story.run_blocks(2)?;
        require!(P5, story.halted(mate)?.is_empty(), "its log has failed");
        assert!(!story.await_end()?);
        story.require_old_release_reads(mate)?;
        story.judge()
    });
}

#[test]
fn a_staged_mate_that_was_away_at_the_order_takes_no_part_until_it_is_installed() {
    fn story(is_back_in_the_window: bool) -> Verdict {
        let (mut story, mate) = with_a_staged_mate()?;
        story.vanish(LOST);
        story.down.insert(mate);
        story.world.lose_power(mate);
        story.order(&STAYERS);
        story.run_until("the window", |it| it.blocks_left() == Some(20))?;
        if is_back_in_the_window {
            story.down.clear();
        }
        assert!(story.await_end()?);
        story.down.clear();
        story.run_blocks(20)?;
        story.require_old_release_reads(mate)?;
        assert!(story.halted(mate)?.contains("install the new release here, and restart"));
        story.pay(1)?;
        story.install_at(mate);
        story.run_blocks(20)?;
        story.save_again()?;
        assert!(story.status(mate)?.life.is_some());
        story.end()
    }
    needs("log-a-stay-in-the-old-format", || story(true));
    needs("log-a-stay-in-the-old-format", || story(false));
}

#[test]
fn a_lone_node_that_is_restored_as_a_staged_program_waits_to_be_installed() {
    needs("log-a-stay-in-the-old-format", || {
        let mut story = staged()?;
        let backup = story.world.firms[0].disk.copy();
        story.install_at(0);
        story.vanish(LOST);
        story.stay()?;
        story.save_again()?;
        story.world.firms[0].is_staged = true;
        story.restore(0, backup);
        story.run_blocks(20)?;
        story.require_old_release_reads(0)?;
        assert!(story.halted(0)?.contains("install the new release here, and restart"));
        story.install_at(0);
        story.save_again()
    });
}

#[test]
fn no_order_to_stay_is_taken_while_the_watchtower_is_a_staged_program() {
    fn story(group_percent: u64) -> Verdict {
        let mut story = opened(|it| (it.tower_percent, it.group_percent) = (100, group_percent))?;
        story.tower().predates_stays = true;
        story.vanish(LOST);
        story.run_blocks(2)?;
        assert!(story.refusal(story.order_for(0, &STAYERS))?.contains("restart the watchtower."));
        story.tower().predates_stays = false;
        story.stay()?;
        story.save_again()
    }
    needs("stay-with-a-staged-tower", || story(0));
    needs("stay-with-a-staged-tower", || story(100));
}

#[test]
fn nothing_is_saved_on_the_word_of_a_staged_watchtower_that_was_away_at_the_order() {
    needs("a-staged-tower-vouches-after-a-stay", || {
        let mut story = opened(|it| it.tower_percent = 100)?;
        story.tower().predates_stays = true;
        story.run_blocks(2)?;
        story.tower().is_down = true;
        story.vanish(LOST);
        story.run_blocks(2)?;
        story.order(&STAYERS);
        story.run_until("the order", |it| it.accepted.contains(&0))?;
        story.tower().is_down = false;
        assert!(story.await_end()?);
        let coin = story.coin_of(0);
        story.clients.begin(coin, Deed::PayTo(0));
        story.run_blocks(40)?;
        require!(P1, story.clients.open().next().is_some(), "release 0.9.0 could not guard it");
        assert!(story.status(0)?.is_tower_out);
        story.tower().predates_stays = false;
        story.save_again()?;
        story.end()
    });
}

#[test]
fn nothing_is_saved_and_no_stay_is_ordered_until_an_old_ledger_is_upgraded() {
    fn script() -> Verdict {
        let mut story = opened(|_| {})?;
        story.world.has_old_rules = true;
        story.run_blocks(2 * headwater_lookout::LEASE_BLOCKS)?;
        let coin = story.coin_of(0);
        story.clients.begin(coin, Deed::PayTo(1));
        story.run_blocks(3)?;
        require!(P5, story.clients.open().next().is_some(), "a payment was saved");
        assert!(story.refusal(story.order_for(0, &STAYERS))?.contains("upgraded first"));
        story.world.has_old_rules = false;
        story.pay(1)
    }
    needs("lease-from-old-rules", script);
    needs("order-a-stay-under-old-rules", script);
}
