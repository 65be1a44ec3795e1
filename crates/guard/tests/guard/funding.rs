use headwater_format::{Deposit, DepositId, Entry, Operation, Phase};
use headwater_guard::fuel_plan;
use headwater_ledger::{DepositState, Erased, Flood, testkit};

use crate::world::{STAKE, World};

fn state(world: &World, deposit: DepositId) -> DepositState {
    world.ledger.deposit(&deposit).map_or(DepositState::Open, |status| status.state)
}

fn is_absorbed(world: &World, deposit: DepositId) -> bool {
    matches!(state(world, deposit), DepositState::Absorbed { .. })
}

fn withdrawn(world: &World) -> u64 {
    world.ledger.balance(&world.heads[0].funds(0))
}

#[test]
fn on_a_quiet_ledger_one_offer_makes_a_deposit_spendable_in_twelve_blocks() {
    let mut world = World::funded(&[16]);
    world.offers_sent = 0;
    world.deposit(0, 7, 60);
    world.run_until(12, |world| world.heads[0].best.header.held() == u128::from(STAKE + 7));
    assert_eq!(world.offers_sent, 1);
}

#[test]
fn an_erased_opening_is_made_again_from_certificate_zero() {
    let mut world = World::unopened(&[3], &fuel_plan(&testkit::terms()));
    world.step();
    world.heads[0].certify();
    world.roll_back(1, Erased::Drop);
    assert_eq!(world.phase(0), None);
    world.step();
    assert_eq!(world.phase(0), Some(Phase::Open));
}

#[test]
fn an_erased_sync_is_made_again() {
    let mut world = World::funded(&[5]);
    let deposit = world.deposit(0, 7, 60);
    world.step();
    world.heads[0].withdraw(9);
    world.step();
    world.roll_back(1, Erased::Drop);
    assert!(!is_absorbed(&world, deposit) && withdrawn(&world) == 0);
    world.step();
    assert!(is_absorbed(&world, deposit) && withdrawn(&world) == 9);
}

#[test]
fn any_survivor_takes_over_within_three_blocks() {
    for survivor in 0..16 {
        let mut world = World::funded(&[16]);
        world.heads[0].withdraw(9);
        world.heads[0].leave_only(survivor);
        world.run_until(3, |world| withdrawn(world) == 9);
    }
}

#[test]
fn a_sync_is_replaced_for_new_work_and_not_for_new_snapshots() {
    let mut world = World::funded(&[3]);
    world.offers_sent = 0;
    for amount in [1, 2] {
        world.heads[0].withdraw(amount);
        for _ in 0..50 {
            world.act();
            world.heads[0].certify();
        }
    }
    assert_eq!((world.step().transactions.len(), world.offers_sent, withdrawn(&world)), (1, 2, 3));
}

#[test]
fn deposits_beyond_the_uncredited_limit_wait_their_turn() {
    let mut world = World::funded(&[3]);
    (0..290).for_each(|_| _ = world.deposit(0, 1, 60));
    world.run_until(40, |world| world.heads[0].best.header.held() == u128::from(STAKE + 290));
}

#[test]
fn a_deposit_near_its_deadline_outbids_a_flood_but_stays_below_the_dispute_fee() {
    let dispute_fee = testkit::terms().dispute_fee;
    for (fee, is_outbid) in [(dispute_fee - 2, true), (dispute_fee - 1, false)] {
        let mut world = World::funded(&[3]);
        let deposit = world.deposit(0, 50_000, 4);
        world.ledger.mine();
        world.ledger.set_flood(Flood { fee, blocks: 10 });
        world.run(3);
        assert_eq!(is_absorbed(&world, deposit), is_outbid);
        world.run(10);
        assert_eq!(state(&world, deposit) == DepositState::Recovered, !is_outbid);
    }
}

#[test]
fn a_liar_cannot_hold_up_a_withdrawal_with_syncs_that_pay_nothing() {
    let mut world = World::funded(&[3]);
    let idle: Vec<_> = (0..8).map(|_| world.heads[0].certify()).collect();
    world.heads[0].withdraw(9);
    for certificate in idle {
        if withdrawn(&world) == 0 {
            let sync = Operation::Sync { certificate, approved: Vec::new(), absorb: Vec::new() };
            world.post(&testkit::key("liar", 0), 5, sync);
            world.step();
        }
    }
    assert_eq!(withdrawn(&world), 9);
}

#[test]
fn an_outsiders_lower_sync_at_the_dispute_fee_delays_no_withdrawal_and_no_header() {
    let mut world = World::funded(&[3]);
    let head = &mut world.heads[0];
    let old = head.certify();
    head.withdraw(500);
    let (id, best) = (head.script.id, head.best.number());
    head.members[1].publish = Some(best);
    let sync = Operation::Sync { certificate: old, approved: Vec::new(), absorb: Vec::new() };
    world.post(&testkit::key("outsider", 0), testkit::terms().dispute_fee, sync);
    assert_eq!(world.step().transactions.len(), 2);
    assert_eq!(withdrawn(&world), 500);
    assert!(world.ledger.head(id).unwrap().certificate.number() >= best);
}

#[test]
fn a_liar_who_has_one_withdrawal_paid_in_each_block_does_not_keep_the_duty() {
    let mut world = World::funded(&[3]);
    let head = &mut world.heads[0];
    // Whoever publishes a header chooses, by its hash, who is on duty next.
    let mut with_liar_on_duty = || {
        head.withdraw(1);
        let turn = |hash: [u8; 32]| u16::from_le_bytes([hash[0], hash[1]]) % 3;
        std::iter::repeat_with(|| head.certify()).find(|it| turn(it.header.hash().0) != 0).unwrap()
    };
    let headers: Vec<_> = (0..20).map(|_| with_liar_on_duty()).collect();
    head.leave_only(0);
    for certificate in headers.into_iter().take(2) {
        let sync = Operation::Sync { certificate, approved: Vec::new(), absorb: Vec::new() };
        world.post(&testkit::key("liar", 0), 5, sync);
        world.step();
    }
    assert_eq!(withdrawn(&world), 20);
}

#[test]
fn deposits_are_refunded_at_a_close_but_dust_costs_no_fuel() {
    let mut world = World::funded(&[3]);
    world.heads[0].is_saving = false;
    let own = world.deposit(0, 500, 1000);
    let (stranger, head) = (testkit::key("stranger", 0), world.heads[0].script.id);
    let [dust, real] = [1, 500].map(|amount| {
        let refund = testkit::address(&stranger);
        let entries = vec![Entry::new(amount, refund)];
        world.post(
            &stranger,
            1,
            Operation::Deposit(Deposit { head, entries, refund, deadline: 1000 }),
        )
    });
    world.run(3);
    assert_eq!(state(&world, own), DepositState::Open);
    world.heads[0].members[1].closing = true;
    world.run(5);
    let states = [own, real, dust].map(|deposit| state(&world, deposit));
    assert_eq!(states, [DepositState::Recovered, DepositState::Recovered, DepositState::Open]);
}

#[test]
fn only_deposits_that_the_head_can_take_are_approvable() {
    let mut world = World::funded(&[3]);
    world.heads[0].is_saving = false;
    world.deposit(0, 5, 1);
    let good = world.deposit(0, 5, 2);
    world.ledger.mine();
    let head = &world.heads[0];
    let approvable =
        |entries| head.members[1].guard.approvable(&head.view(&world.ledger, 1), entries);
    assert_eq!(approvable(testkit::terms().max_entries - 1), [good]);
    assert_eq!(approvable(testkit::terms().max_entries), []);
}

#[test]
fn expired_dust_hides_no_refund() {
    let mut world = World::funded(&[2]);
    for _ in 0..280 {
        let deadline = world.height();
        let mut dust = world.heads[0].script.deposit(0, 1, deadline);
        if let Operation::Deposit(terms) = &mut dust {
            terms.refund = testkit::address(&testkit::key("stranger", 0));
        }
        world.post(&testkit::key("stranger", 0), 1, dust);
    }
    world.run(2);
    let (funds, late) = (world.heads[0].funds(0), world.deposit(0, 5000, 0));
    world.run(4);
    assert_eq!(world.ledger.balance(&funds), 5000, "{:?}", world.ledger.deposit(&late));
}

#[test]
fn a_node_outbids_a_crowd_for_no_refund_that_a_strangers_key_can_spend() {
    let is_refunded = |account| {
        let mut world = World::funded(&[2]);
        let mut deposit = world.heads[0].script.deposit(0, 50_000, world.height());
        if let Operation::Deposit(terms) = &mut deposit {
            terms.refund.account = account;
        }
        let deposit = world.post(&testkit::key("stranger", 0), 1, deposit);
        world.ledger.mine();
        world.ledger.set_flood(Flood { fee: 100, blocks: 30 });
        world.run(20);
        state(&world, deposit) == DepositState::Recovered
    };
    let strangers = || is_refunded(Some(testkit::key("stranger", 0).public()));
    assert!(is_refunded(None) && !strangers());
    assert_eq!(headwater_mutants::with_mutant("any-account-is-own", strangers), Some(true));
}
