//! While one dispute fee replaces another, a member must be able to pay either.

use headwater_format::{Body, Output};

use super::*;

const REKEYED: usize = 1;

impl Story {
    /// Takes away the key's entries above that amount.
    fn drain(&mut self, key: &SecretKey, above: u64) {
        let mut found = self.world.ledger.entries(&address(key), Asset::COIN, None, 64).entries;
        found.retain(|it| it.entry.amount > above);
        let (total, fee) = (found.iter().map(|it| it.entry.amount).sum::<u64>(), 100);
        let output = Output::new(total - fee, address(&testkit::key("elsewhere", 0)));
        let body = Body::new(found.iter().map(|it| it.id).collect(), vec![output]);
        self.world.ledger.offer(Body { fee, ..body }.sign([key])).expect("the entries are its own");
    }
}

#[test]
fn a_member_signs_nothing_under_a_fee_that_it_cannot_pay_and_can_still_leave() {
    needs("sign-at-any-fee", || {
        let mut story = opened(|plan| plan.dispute_fee *= 200)?;
        story.await_fuel()?;
        story.reach_step(2)?;
        let saved = story.pay()?;
        let largest_before = fuel_plan(&testkit::terms()).into_iter().max().unwrap();
        story.drain(&story.world.firms[STAYER].keys.fuel.clone(), largest_before);
        story.run_blocks(2)?;
        assert!(story.status(STAYER)?.ledger.unwrap().needs_fuel);
        story.reach_step(3)?;
        // Liars would keep the first header with the new fee from the ledger, until they close with it.
        story.world.sole_guard = Some(STAYER);
        story.run_blocks(5)?;
        assert_eq!(story.newest().unwrap().edition(), 0);
        assert!(!story.status(STAYER)?.ledger.unwrap().has_dispute_reserve);
        assert_eq!(story.ask(STAYER, Request::Close)?, Reply::Accepted);
        assert!(story.settle()? >= saved);
        Ok(())
    });
}

#[test]
fn the_old_fuel_key_pays_for_a_contest_at_the_old_fee() {
    needs("drop-the-old-fuel-key", || {
        let mut story = opened(|plan| {
            (plan.new_head_key, plan.new_fuel_key, plan.joins) = (true, true, true);
            plan.dispute_fee /= 200;
        })?;
        story.liars.honest = REKEYED;
        // With no joiner, no header of the new manifest can lower the ledger's fee.
        story.vanish(JOINER);
        story.reach_step(3)?;
        story.world.sole_guard = Some(JOINER);
        story.run_blocks(3)?;
        let last = story.newest().filter(|it| it.turns_to().is_some()).unwrap().number;
        story.liars.close(false, &mut story.world);
        story.run_blocks(2)?;
        story.world.sole_guard = Some(REKEYED);
        assert_eq!(story.settle()?, last);
        Ok(())
    });
}

#[test]
fn an_old_fuel_key_that_a_thief_empties_is_given_up_at_once() {
    needs("keep-a-drained-fuel-key", || {
        let mut story = opened(|plan| (plan.new_head_key, plan.new_fuel_key) = (true, true))?;
        story.reach_step(RETIRED - 1)?;
        story.run_blocks(3)?;
        story.drain(&story.world.firms[REKEYED].keys.fuel.clone(), 0);
        story.reach_step(RETIRED)?;
        story.pay().map(drop)
    });
}

#[test]
fn the_new_fuel_key_pays_once_the_turn_is_final() -> Verdict {
    let mut story = opened(|plan| (plan.new_head_key, plan.new_fuel_key) = (true, true))?;
    story.reach_step(RETIRED)?;
    story.run_blocks(2)?;
    let old = address(&story.world.firms[REKEYED].keys.fuel);
    let before = story.world.ledger.balance(&old);
    story.world.sole_guard = Some(REKEYED);
    story.ask(REKEYED, Request::Close)?;
    story.settle()?;
    assert_eq!(story.world.ledger.balance(&old), before);
    Ok(())
}
