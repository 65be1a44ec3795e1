//! Stories that random ones seldom tell. Each passes with its rule, and fails without.

mod approvals;
mod closes;
mod departures;
mod exits;
mod fees;

use headwater_format::Phase;
use headwater_head::Status;
use headwater_mutants::with_mutant;
use headwater_store::FakeDisk;

use super::*;

const STALL_LIMIT_BLOCKS: u64 = 30;
const FOUNDERS: [usize; 3] = [0, 1, 2];

fn needs(rule: &'static str, script: fn() -> Verdict) {
    script().expect("the script passes with the rule");
    let verdict = with_mutant(rule, script);
    assert!(!matches!(verdict, Some(Ok(()))), "the script does not notice the loss of {rule}");
}

/// A funded head, in which nobody has approved the amendment yet.
fn opened(change: impl FnOnce(&mut Plan)) -> Verdict<Story> {
    let mut plan = Plan {
        new_head_key: false,
        new_fuel_key: false,
        joins: false,
        leaves: false,
        dispute_fee: testkit::terms().dispute_fee,
        stall_limit_blocks: STALL_LIMIT_BLOCKS,
    };
    change(&mut plan);
    let mut story = Story::new(plan, Dice::new(1));
    story.open()?;
    Ok(story)
}

impl Story {
    fn run_blocks(&mut self, blocks: u64) -> Verdict {
        self.run_us(blocks * BLOCK_US)
    }

    fn reach_step(&mut self, step: usize) -> Verdict {
        self.is_approving = true;
        self.run_until("the step", |it| it.step() >= step)
    }

    /// The snapshot in which a new payment is saved.
    fn pay(&mut self) -> Verdict<u64> {
        self.clients.begin_payment(&mut self.world);
        self.run_until("the payment", |it| it.clients.are_done())?;
        Ok(self.clients.saved_in.values().copied().max().expect("it was saved"))
    }

    fn status(&mut self, firm: usize) -> Verdict<Status> {
        let Reply::Status(status) = self.ask(firm, Request::Status)? else { panic!("no status") };
        Ok(*status)
    }

    fn obstacle(&mut self, firm: usize) -> Verdict<String> {
        Ok(self.status(firm)?.amendment.and_then(|it| it.obstacle).unwrap_or_default())
    }

    fn is_open(&self) -> bool {
        self.world.ledger.head(self.liars.editions[0].id).is_some_and(|it| it.phase == Phase::Open)
    }

    /// The snapshot that it settles on.
    fn settle(&mut self) -> Verdict<u64> {
        self.run_until("a close", |it| !it.is_open())?;
        self.run_until("the settlement", Self::is_settled)?;
        let head = self.world.ledger.head(self.liars.editions[0].id).expect("it has settled");
        Ok(head.certificate.number())
    }

    fn vanish(&mut self, firm: usize) {
        self.away.push(firm);
        self.world.lose_power(firm);
    }

    fn restart(&mut self, firm: usize) {
        self.world.lose_power(firm);
        self.world.start(firm);
    }

    fn restore(&mut self, firm: usize, backup: FakeDisk) {
        self.world.lose_power(firm);
        self.world.firms[firm].disk = backup;
        self.world.start(firm);
    }
}
