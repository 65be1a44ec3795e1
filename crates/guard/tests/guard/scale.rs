//! 400 heads and 3,000 members on one ledger. `--nocapture` prints the figures.

use headwater_format::{Operation, Phase};
use headwater_ledger::{DepositState, Erased, Flood, testkit};

use crate::world::{WINDOW, World};

const TX_PER_BLOCK: usize = 300;

fn all_heads() -> World {
    let groups = [(30, 16), (70, 10), (160, 7), (140, 5)];
    let sizes: Vec<_> = groups.into_iter().flat_map(|(count, size)| vec![size; count]).collect();
    let mut world = World::funded(&sizes);
    world.offers_sent = 0;
    world
}

/// Every head closes at this tip, half of them stale.
fn mass_close(survivors_only: bool) -> World {
    let mut world = all_heads();
    for index in 0..world.heads.len() {
        let head = &mut world.heads[index];
        let stale = head.best.clone();
        head.script.pay(0, 3, 500);
        head.certify();
        head.is_saving = false;
        if survivors_only {
            head.leave_only(3);
        }
        if index % 2 == 0 {
            world.close_stale(index, stale);
        } else {
            head.members[3].closing = true;
        }
    }
    world
}

#[test]
fn all_heads_end_together_within_four_blocks() {
    let mut world = all_heads();
    for head in &mut world.heads {
        head.script.header.last = true;
        head.certify();
    }
    println!("cooperative end: {} blocks", world.run_until(4, World::are_all_settled));
    world.assert_all_paid_by_best();
}

#[test]
fn a_mass_close_pays_every_member_within_eight_blocks_of_the_window() {
    let cheap_flood = Flood { fee: testkit::terms().dispute_fee - 1, blocks: 2 * WINDOW };
    for (lone, flood) in [(false, Flood::default()), (true, Flood::default()), (true, cheap_flood)]
    {
        let mut world = mass_close(lone);
        world.ledger.set_flood(flood);
        let late = world.run_until(WINDOW + 8, World::are_all_settled) - WINDOW;
        println!("mass close, lone {lone}, {flood:?}: W + {late}, {} offers", world.offers_sent);
        world.assert_all_paid_by_best();
    }
}

#[test]
fn a_mass_close_outlasts_rollbacks_of_its_closes_contests_and_payouts() {
    let mut world = mass_close(true);
    let start = world.height();
    world.run(10);
    world.roll_back(10, Erased::Requeue);
    world.run(10);
    world.roll_back(8, Erased::Drop);
    world.run_until(WINDOW + 8, World::are_all_settled);
    world.roll_back(10, Erased::Drop);
    world.run_until(8, World::are_all_settled);
    let late = world.height() - start - WINDOW;
    println!("mass close with rollbacks: W + {late}");
    assert!(late <= 30);
    world.assert_all_paid_by_best();
}

#[test]
fn pages_keep_blocks_full_and_delay_no_dispute() {
    for lone in [false, true] {
        let mut world = all_heads();
        for (index, head) in world.heads.iter_mut().enumerate() {
            head.give_pages(if index < 30 { 40 } else { 2 });
            head.script.header.last = index > 0;
            head.certify();
            if lone {
                head.leave_only(index % 5);
            }
        }
        world.run(2);
        world.heads[0].members[0].closing = true;
        let (mut fills, mut deepest) = (Vec::new(), 0);
        let is_paid = |world: &World, index: usize| {
            matches!(world.phase(index), Some(Phase::Settled { paid_pages, .. })
                if paid_pages.len() == world.heads[index].pages.len())
        };
        while !(1..400).all(|index| is_paid(&world, index)) && fills.len() < 30 {
            world.act();
            deepest = deepest.max(world.ledger.queued());
            fills.push(world.ledger.mine().transactions.len());
            assert!(matches!(world.phase(0), Some(Phase::Closed { .. })));
        }
        println!("pages, lone {lone}: {fills:?}, queue {deepest}, {} offers", world.offers_sent);
        let full_blocks = &fills[..fills.len() - 1];
        let used: usize = full_blocks.iter().sum();
        assert!(used * 100 >= full_blocks.len() * TX_PER_BLOCK * 95, "{fills:?}");
    }
}

/// Each head withdraws in every block and deposits in every fourth, which asks for 500
/// transactions a block if nothing is batched.
#[test]
fn no_head_starves_when_all_fund_all_the_time() {
    const BLOCKS: usize = 40;
    let mut world = all_heads();
    let (mut deposits, mut sync_fees) = (Vec::new(), Vec::new());
    let (mut oldest_unpaid, mut slowest_withdrawal) = ([0; 400], 0);
    let start = world.height();
    for block in 0..BLOCKS + 10 {
        for index in (0..400).filter(|_| block < BLOCKS) {
            world.heads[index].withdraw(1);
            if (index + block) % 4 == 0 {
                deposits.push((world.deposit(index, 1, 30), world.height()));
            }
        }
        for included in &world.step().transactions {
            let body = &included.transfer.body;
            if let Some(Operation::Sync { certificate, .. }) = body.operation.as_deref() {
                sync_fees.push(body.fee);
                let index =
                    world.heads.iter().position(|head| head.script.id == certificate.header.head);
                let paid = certificate.header.withdrawals.count;
                let oldest = std::mem::replace(&mut oldest_unpaid[index.unwrap()], paid);
                if paid > oldest {
                    slowest_withdrawal = slowest_withdrawal.max(world.height() - start - oldest);
                }
            }
        }
    }
    let blocks_to_absorb = deposits.iter().map(|(id, sent)| {
        let status = world.ledger.deposit(id).expect("the deposit was crowded out");
        assert!(matches!(status.state, DepositState::Absorbed { .. }), "{status:?}");
        status.height - sent
    });
    let slowest_deposit = blocks_to_absorb.max().unwrap();
    let (syncs, dearest) = (sync_fees.len(), sync_fees.iter().max().unwrap());
    println!(
        "contention: absorbed within {slowest_deposit} blocks, withdrawn within {slowest_withdrawal}; \
         {syncs} syncs, fees {} in all and {dearest} at most; {} offers",
        sync_fees.iter().sum::<u64>(),
        world.offers_sent,
    );
    assert_eq!(oldest_unpaid, [BLOCKS as u64; 400]);
    assert!(slowest_deposit <= 10 && slowest_withdrawal <= 10);
}
