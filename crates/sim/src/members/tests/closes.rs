//! No close is on less than was saved, whoever the members once were.

use std::sync::Arc;

use headwater_format::limits::MAX_OPEN_ROUNDS;
use headwater_head::{CloseHold, Failure};
use headwater_store::{Record, StoreConfig};

use super::*;

#[test]
fn founders_that_are_restored_from_before_a_join_close_only_on_an_order() {
    needs("hear-former-members", || {
        let mut story = opened(|plan| plan.joins = true)?;
        let backups = FOUNDERS.map(|firm| (firm, story.world.firms[firm].disk.copy()));
        story.reach_step(RETIRED)?;
        let saved = story.pay()?;
        story.vanish(JOINER);
        // Just after a block, so that they meet each other before they see the ledger.
        let tip = story.world.ledger.tip();
        story.run_until("a block", |it| it.world.ledger.tip() != tip)?;
        backups.into_iter().for_each(|(firm, backup)| story.restore(firm, backup));
        story.is_paying = true;
        story.run_blocks(3 * STALL_LIMIT_BLOCKS)?;
        assert!(story.is_open());
        assert_eq!(story.status(STAYER)?.close_held_by, Some(CloseHold::Unvouched));

        let order = Request::CloseFrom { least_snapshot: saved };
        let Reply::Failed(Failure::SnapshotTooOld { best, .. }) = story.ask(STAYER, order)? else {
            panic!("it closes on less than it was told to");
        };
        story.world.sole_guard = Some(STAYER);
        assert_eq!(
            story.ask(STAYER, Request::CloseFrom { least_snapshot: best })?,
            Reply::Accepted
        );
        story.settle().map(drop)
    });
}

fn joiner_vanishes(founders_restart: bool) -> Verdict {
    let mut story = opened(|plan| plan.joins = true)?;
    let saved = story.pay()?;
    story.reach_step(2)?;
    story.run_blocks(6)?;
    assert!(story.world.ledger.head(story.liars.editions[0].id).unwrap().announced().is_some());
    story.vanish(JOINER);
    if founders_restart {
        FOUNDERS.into_iter().for_each(|firm| story.restart(firm));
    }
    story.reach_step(3)?;
    story.run_blocks(3)?;
    story.world.sole_guard = Some(STAYER);
    story.clients.pay_at(STAYER, &mut story.world);
    if founders_restart {
        story.run_blocks(2 * STALL_LIMIT_BLOCKS)?;
        assert!(story.is_open());
        let order = Request::CloseFrom { least_snapshot: saved };
        assert_eq!(story.ask(STAYER, order)?, Reply::Accepted);
    }
    assert!(story.settle()? > saved);
    Ok(())
}

#[test]
fn a_joiner_that_vanishes_cannot_keep_the_head_open() {
    needs("hear-anew-at-each-turn", || joiner_vanishes(false));
}

/// They cannot tell that from a restore, after which they would run the turn a second time.
#[test]
fn if_all_others_have_restarted_since_the_announcement_they_close_on_an_order() {
    needs("hear-former-members", || joiner_vanishes(true));
}

#[test]
fn a_header_of_former_keys_with_the_newest_number_is_no_rival() {
    needs("heed-former-keys", || {
        let mut story = opened(|plan| plan.joins = true)?;
        story.liars.honest = JOINER;
        story.reach_step(RETIRED)?;
        story.run_blocks(2)?;
        let mut header = story.liars.forge(0, true, &story.world).expect("they can").header;
        header.number = story.newest().expect("it has run").number;
        let forged = story.liars.editions[0].sign(header, Vec::new());
        let links = &story.world.firms[JOINER].process.as_ref().expect("it runs").links;
        let link = *links.keys().next().expect("it is linked");
        let message = headwater_head::Message::Certificates(vec![forged.into()]);
        story.world.tell(JOINER, Event::Message { link, message });
        story.run_blocks(5)?;
        assert!(story.is_open());
        story.pay().map(drop)
    });
}

impl Story {
    fn restore_joiner_from_a_forgery(&mut self) {
        let forged = self.liars.forge(0, true, &self.world).expect("they have all its keys");
        let (disk, head) = (FakeDisk::new(0), self.liars.editions[0].id);
        let opened = headwater_store::open(Arc::new(disk.clone()), head, StoreConfig::default());
        opened.unwrap().0.append(&[Record::Best(forged.into())]).unwrap();
        self.restore(JOINER, disk);
    }
}

#[test]
fn a_high_number_of_former_keys_does_not_put_off_the_header_that_a_new_disk_owes() {
    needs("owe-a-forged-number", || {
        let mut story = opened(|plan| plan.joins = true)?;
        story.liars.honest = JOINER;
        story.reach_step(RETIRED)?;
        let saved = story.pay()?;
        // It loads its state before a peer or the ledger shows it better.
        let tip = story.world.ledger.tip();
        story.run_until("a block", |it| it.world.ledger.tip() != tip)?;
        story.world.deaf.insert(JOINER);
        story.restore_joiner_from_a_forgery();
        story.run_blocks(2)?;
        story.world.deaf.clear();
        story.world.cut_links(JOINER);
        story.run_blocks(10)?;
        let head = story.world.ledger.head(story.liars.editions[0].id).unwrap();
        assert!(head.certificate.number() > saved);
        let newest = story.newest().unwrap().number;
        assert!(newest <= saved + MAX_OPEN_ROUNDS, "it ran from {saved} to {newest} for nothing");
        Ok(())
    });
}

#[test]
fn a_kit_of_a_later_edition_counts_once_the_ledger_shows_its_manifest() {
    needs("forget-an-early-kit", || {
        let mut story = opened(|plan| plan.joins = true)?;
        story.reach_step(RETIRED)?;
        let saved = story.pay()?;
        [0, 1, JOINER].into_iter().for_each(|firm| story.vanish(firm));
        story.restore(STAYER, FakeDisk::new(0));
        let kit = story.world.certificates.values().next_back().unwrap().clone();
        story.world.tell(STAYER, Event::FoundOnDisk(kit));
        story.run_blocks(3)?;
        story.ask(STAYER, Request::CloseFrom { least_snapshot: saved })?;
        assert!(story.settle()? >= saved);
        Ok(())
    });
}

#[test]
fn a_high_number_of_former_keys_on_a_new_disk_does_not_keep_a_member_from_contesting() {
    needs("best-by-number", || {
        let mut story = opened(|plan| plan.joins = true)?;
        story.liars.honest = JOINER;
        story.reach_step(RETIRED)?;
        let saved = story.pay()?;
        story.restore_joiner_from_a_forgery();
        story.run_blocks(2)?;
        FOUNDERS.into_iter().for_each(|firm| story.vanish(firm));
        story.liars.close(true, &mut story.world);
        assert!(story.settle()? >= saved);
        Ok(())
    });
}

#[test]
fn a_firm_that_has_left_refuses_to_end_the_head() -> Verdict {
    let mut story = opened(|plan| plan.leaves = true)?;
    story.reach_step(RETIRED)?;
    for order in [Request::Close, Request::CloseFrom { least_snapshot: 0 }, Request::End] {
        assert_eq!(story.ask(LEAVER, order)?, Reply::Failed(Failure::HasLeft));
    }
    assert!(story.status(LEAVER)?.closed_by.is_empty());
    Ok(())
}

#[test]
fn a_leaver_still_closes_if_the_others_vanish_at_the_turn() -> Verdict {
    let mut story = opened(|plan| (plan.leaves, plan.joins) = (true, true))?;
    story.vanish(JOINER);
    story.reach_step(3)?;
    story.run_blocks(3)?;
    [1, STAYER].into_iter().for_each(|firm| story.vanish(firm));
    assert!(story.status(LEAVER)?.halted.is_some());
    assert_eq!(story.ask(LEAVER, Request::Close)?, Reply::Accepted);
    story.settle().map(drop)
}

#[test]
fn a_firm_that_has_left_does_not_close_a_head_whose_members_wait_for_a_joiner() {
    needs("leavers-count-stalls", || {
        let mut story = opened(|plan| (plan.leaves, plan.joins) = (true, true))?;
        story.vanish(JOINER);
        story.reach_step(3)?;
        for firm in [1, STAYER] {
            story.ask(firm, Request::Postpone { blocks: 1000 })?;
        }
        story.run_blocks(3 * STALL_LIMIT_BLOCKS)?;
        assert!(story.is_open());
        story.away.clear();
        story.reach_step(RETIRED)
    });
}

#[test]
fn a_firm_that_has_yet_to_join_refuses_to_close_and_can_once_it_has_joined() {
    needs("joiners-take-orders", || {
        let mut story = opened(|plan| plan.joins = true)?;
        let reply = story.ask(JOINER, Request::CloseFrom { least_snapshot: 0 })?;
        assert!(matches!(reply, Reply::Failed(Failure::Amendment(_))), "{reply:?}");
        story.reach_step(RETIRED)?;
        story.world.sole_guard = Some(JOINER);
        assert_eq!(story.ask(JOINER, Request::Close)?, Reply::Accepted);
        story.settle().map(drop)
    });
}

#[test]
fn a_node_that_lacks_its_new_keys_refuses_to_close_and_can_once_it_has_them() {
    needs("take-orders-without-keys", || {
        let mut story = opened(|plan| plan.new_head_key = true)?;
        story.reach_step(RETIRED)?;
        story.world.sole_guard = Some(1);
        let keys = story.world.firms[1].next_keys.take();
        story.restart(1);
        story.run_blocks(2)?;
        let order = Request::CloseFrom { least_snapshot: 0 };
        let reply = story.ask(1, order.clone())?;
        assert!(matches!(reply, Reply::Failed(Failure::Amendment(_))), "{reply:?}");
        story.world.firms[1].next_keys = keys;
        story.restart(1);
        story.run_blocks(2)?;
        assert_eq!(story.ask(1, order)?, Reply::Accepted);
        story.settle().map(drop)
    });
}
