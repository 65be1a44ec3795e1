//! Every head leaves at once, through one ledger.
//!
//! The small runs shrink the blocks with the heads, so that closes fill as many of them.

use headwater_format::{Terms, UNBROKEN_RUN_BLOCKS};
use headwater_head::Request;
use headwater_ledger::{Config, Flood};
use headwater_sim::{EXIT_SLACK_BLOCKS, Fork, Setup, Verdict, World};

use crate::mutants::assert_script_catches;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Case {
    Cooperative,
    HalfStale,
    /// As `HalfStale`, with one honest member left in each head. So are all that follow.
    OneLeft,
    CheapFlood,
    Rollbacks,
    DearFlood,
    /// The rollbacks alone would run the window out while the flood keeps contests from it.
    DearFloodAndRollbacks,
    Bidder,
}

fn close_all(world: &mut World, case: Case) {
    for head in 0..world.heads.len() {
        let seats = world.heads[head].seats.clone();
        if case == Case::Cooperative {
            seats.iter().for_each(|node| _ = world.ask(*node, Request::End));
        } else if head % 2 == 0 {
            let close = world.stale_close(head).expect("each head has a liar");
            world.offer(close.clone());
            world.heads[head].plot.standing_close = Some(close);
        } else {
            world.ask(seats[0], Request::Close);
        }
        if !matches!(case, Case::Cooperative | Case::HalfStale) {
            seats[1..].iter().for_each(|node| world.vanish(*node));
        }
    }
}

fn run(case: Case, heads: usize, members: usize) -> Verdict {
    let usual = Setup::default();
    let ledger = Config { tx_per_block: heads as u32 * 3 / 4, ..Config::default() };
    let mut world = World::funded(Setup { heads, members, liars: 1, ledger, ..usual }, 1)?;
    for _ in 0..4 {
        (0..heads).for_each(|head| world.run_errand(head, headwater_sim::Errand::Pay));
        world.run_us(100_000)?;
    }
    let Terms { window_blocks: window, dispute_fee, .. } = world.setup.terms;
    let dear_flood = Flood { fee: dispute_fee + 1, blocks: 2 * window };
    let (flood, target) = match case {
        Case::Cooperative => (Flood::default(), 4),
        Case::HalfStale | Case::OneLeft => (Flood::default(), window + EXIT_SLACK_BLOCKS),
        Case::CheapFlood => {
            (Flood { fee: dispute_fee - 1, blocks: 2 * window }, window + EXIT_SLACK_BLOCKS)
        }
        Case::Rollbacks => (Flood::default(), window + 30),
        // Only the simulator's own bound knows which blocks it buys.
        Case::Bidder => (Flood::default(), u64::MAX),
        Case::DearFlood => (dear_flood, 3 * window + EXIT_SLACK_BLOCKS),
        // The rollbacks put the heads that closed before the flood ahead of the rest. The block that
        // their settlements fill then begins the others' run again.
        Case::DearFloodAndRollbacks => {
            (dear_flood, 3 * window + EXIT_SLACK_BLOCKS + UNBROKEN_RUN_BLOCKS - 1)
        }
    };
    close_all(&mut world, case);
    let (start, mut closed, mut rollbacks) = (world.blocks_mined, false, 0);
    let blocks = world.await_payouts_while(0, |world| {
        // The flood begins once the first stale closes have landed, and before their contests.
        if !closed && world.blocks_mined > start {
            closed = true;
            world.ledger.set_flood(flood);
            world.let_bidder_in(if case == Case::Bidder { window } else { 0 });
        }
        let is_flooded = world.ledger.flood().blocks > 0;
        let is_apart =
            (world.blocks_mined - start) % UNBROKEN_RUN_BLOCKS == UNBROKEN_RUN_BLOCKS - 1;
        if case == Case::DearFloodAndRollbacks && is_flooded && is_apart {
            world.roll_back(10, Fork::Drop)?;
        }
        // Over the closes and contests, and then over the first payouts.
        let is_due = [world.blocks_mined == start + 4, world.paths.count("ledger: Settle") > 0];
        if case == Case::Rollbacks && is_due.get(rollbacks) == Some(&true) {
            rollbacks += 1;
            world.roll_back(10, Fork::Drop)?;
        }
        Ok(())
    })?;
    println!(
        "{case:?}: {heads} heads of {members} were paid in {blocks} blocks; the window is {window}"
    );
    assert!(blocks <= target, "{case:?} took {blocks} blocks, over {target}");
    assert!(case == Case::Cooperative || world.paths.count("ledger: Contest") > 0);
    assert!(case != Case::Rollbacks || world.paths.count("rollback erased a Settle") > 0);
    world.finish()
}

const CASES: [Case; 8] = [
    Case::Cooperative,
    Case::HalfStale,
    Case::OneLeft,
    Case::CheapFlood,
    Case::Rollbacks,
    Case::DearFlood,
    Case::DearFloodAndRollbacks,
    Case::Bidder,
];

#[test]
fn twelve_heads_leave_at_once_within_the_bound() -> Verdict {
    CASES.into_iter().try_for_each(|case| run(case, 12, 3))
}

#[test]
fn a_flood_that_outbids_contests_stops_the_window() {
    assert_script_catches("window-runs-in-flood", || run(Case::DearFlood, 12, 3));
}

#[test]
#[ignore = "3,200 members in one process take minutes"]
fn four_hundred_heads_leave_at_once_within_the_bound() -> Verdict {
    CASES.into_iter().try_for_each(|case| run(case, 400, 8))
}
