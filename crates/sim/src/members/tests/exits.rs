//! No rule of an amendment lets peers that lie or vanish keep a member from its money.

use headwater_head::Message;

use super::*;

const REKEYED: usize = 1;

impl Story {
    fn leave_alone(&mut self, firm: usize) {
        (0..self.world.firms.len()).filter(|&it| it != firm).for_each(|it| self.vanish(it));
        self.is_approving = false;
    }

    fn exits_on_an_order(&mut self, firm: usize, least_snapshot: u64) -> Verdict {
        assert_eq!(self.ask(firm, Request::CloseFrom { least_snapshot })?, Reply::Accepted);
        assert!(self.settle()? >= least_snapshot);
        assert!(self.world.ledger.balance(&address(&self.world.firms[firm].keys.funds)) > 0);
        Ok(())
    }
}

fn changing_all() -> Verdict<Story> {
    opened(|plan| {
        (plan.joins, plan.leaves, plan.new_head_key, plan.new_fuel_key) = (true, true, true, true);
        plan.dispute_fee /= 20;
    })
}

#[test]
fn a_member_that_is_left_alone_at_any_step_closes_by_itself_or_after_a_restart_on_an_order()
-> Verdict {
    for (step, firm) in (1..=RETIRED).flat_map(|step| [(step, REKEYED), (step, STAYER)]) {
        for restarts in [false, true] {
            println!("step {step}, firm {firm}, restarts: {restarts}");
            let mut story = changing_all()?;
            let saved = story.pay()?;
            story.reach_step(step)?;
            story.leave_alone(firm);
            if restarts {
                story.restart(firm);
                story.run_blocks(2)?;
                story.exits_on_an_order(firm, saved)?;
            } else {
                // A member with a new key takes no transfer, so this is the work that waits.
                story.deposit_for(firm, COIN, 1000);
                assert!(story.settle()? >= saved);
            }
        }
    }
    Ok(())
}

#[test]
fn a_joiner_on_a_backup_from_before_it_joined_exits_alone_whatever_former_keys_show_it() -> Verdict
{
    let mut story = opened(|plan| plan.joins = true)?;
    story.liars.honest = JOINER;
    let backup = story.world.firms[JOINER].disk.copy();
    story.reach_step(RETIRED)?;
    story.world.deaf.insert(JOINER);
    story.restore(JOINER, backup);
    story.run_blocks(1)?;
    let forged = story.liars.forge(0, true, &story.world).expect("they have all its keys");
    let links = &story.world.firms[JOINER].process.as_ref().expect("it runs").links;
    let link = *links.keys().next().expect("it is linked");
    let message = Message::Certificates(vec![forged.into()]);
    story.world.tell(JOINER, Event::Message { link, message });
    story.leave_alone(JOINER);
    story.run_blocks(2)?;
    story.exits_on_an_order(JOINER, 1)
}

#[test]
fn an_order_that_names_its_snapshot_needs_neither_a_peer_nor_a_view_of_the_ledger() -> Verdict {
    let mut story = changing_all()?;
    let saved = story.pay()?;
    story.leave_alone(STAYER);
    story.restart(STAYER);
    story.exits_on_an_order(STAYER, saved)
}

#[test]
fn neither_an_unchecked_approval_nor_a_trace_holds_an_order_back() -> Verdict {
    for is_taken_back in [false, true] {
        let mut story = changing_all()?;
        let saved = story.pay()?;
        story.ask(LEAVER, Request::Approve(Some(story.approval().into())))?;
        story.leave_alone(LEAVER);
        match is_taken_back {
            true => _ = story.ask(LEAVER, Request::Approve(None))?,
            false => story.restart(LEAVER),
        }
        story.exits_on_an_order(LEAVER, saved)?;
    }
    Ok(())
}
