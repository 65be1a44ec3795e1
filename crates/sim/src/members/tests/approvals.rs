//! An approval counts only while its operator stands by it.

use super::*;

fn rekeying() -> Verdict<Story> {
    opened(|plan| plan.new_head_key = true)
}

#[test]
fn a_backup_does_not_bring_back_an_approval() {
    needs("trust-a-restored-approval", || {
        let mut story = rekeying()?;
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
