//! Whatever a head can sign, the ledger can carry.

use headwater_format::limits::*;
use headwater_format::{
    Address, Asset, Body, Deposit, Entry, Hash, HeaderVersion, List, MAX_LANDMARKS, Operation,
    OtherOwners, Output, Transfer, encoded_len,
};
use headwater_ledger::testkit;
use headwater_ledger::{Config, ControlError, OfferError, Violation};

use crate::world::*;

fn long_entry(index: usize) -> Entry {
    let address = Address { account: Some(stranger(0).owner), ..stranger(index as u64) };
    Entry::new(1, address)
}

/// Pays with as many inputs and change outputs as a guard ever uses, and two witnesses.
fn bulky(world: &mut World, operation: Operation) -> Transfer {
    let inputs: Vec<_> = (0..16).map(|_| world.coin(DISPUTE_FEE)).collect();
    let mut body = world.spend(&inputs, DISPUTE_FEE, Some(operation)).body;
    body.outputs[0].amount -= 7;
    body.outputs.extend((0..7).map(|index| Output::new(1, long_entry(index).address)));
    let body = Body { valid_from: Some(0), valid_until: Some(u64::MAX), ..body };
    body.sign([&world.payer, &world.head.members[0].funds])
}

/// Gets `operation` into a block, and returns how many entries it paid out.
#[track_caller]
fn run_bulky(world: &mut World, operation: Operation) -> usize {
    let transfer = bulky(world, operation);
    world.ledger.offer(transfer).unwrap();
    world.ledger.mine().transactions[0].payouts.len()
}

fn longest_list() -> List {
    List((0..MAX_LISTED).map(|index| Entry { asset: Asset(1), ..long_entry(index) }).collect())
}

fn fill_unpaid(world: &mut World, has_lists: bool) {
    world.head.unpaid.clear();
    let list = longest_list();
    let entry =
        |index: usize| if has_lists { list.reference(|_| true).entry() } else { list.0[index] };
    (0..MAX_UNPAID).for_each(|index| world.head.withdraw(0, entry(index)));
}

#[test]
fn the_largest_of_each_operation_fits_one_transaction() {
    [false, true].into_iter().for_each(run_the_largest_operations);
}

fn run_the_largest_operations(has_lists: bool) {
    let mut world = World::unopened(Config::default(), MAX_MEMBERS).with_assets(MAX_ASSETS - 1);
    let HeaderVersion::V3 { landmarks, .. } = &mut world.head.header.version else {
        unreachable!()
    };
    *landmarks = vec![Hash::default(); MAX_LANDMARKS];
    let open = world.head.open();
    run_bulky(&mut world, open);
    for asset in (0..MAX_ASSETS as u32).map(Asset) {
        world.fund_in(0, (asset, 100_000 * MAX_MEMBERS as u64));
        world.head.edit(asset, |totals| totals.member_totals.fill(100_000));
    }
    let mut owners = owners(PAGE_OWNERS as u64);
    owners.iter_mut().for_each(|it| it.asset = Asset(it.total as u32 % MAX_ASSETS as u32));
    let pages = world.head.set_owners(0, &owners);

    let entries: Vec<_> = (0..MAX_DEPOSIT_ENTRIES).map(long_entry).collect();
    let deposit = Deposit { head: world.head.id, refund: entries[0].address, entries, deadline: 0 };
    run_bulky(&mut world, Operation::Deposit(deposit));
    let deposit = world.view().deposits[0].0;
    assert_eq!(run_bulky(&mut world, Operation::Recover { deposit }), 1);

    let deposits: Vec<_> = (0..MAX_APPROVED).map(|_| world.deposit(1, 1)).collect();
    let close = |world: &mut World| {
        let certificate = world.head.certify();
        world.head.close(0, Some(certificate))
    };
    let sync = |world: &mut World| {
        let mut sync = world.head.absorb(&deposits);
        let Operation::Sync { absorb, .. } = &mut sync else { unreachable!() };
        absorb.truncate(MAX_UNCREDITED_WITH_ASSETS);
        sync
    };
    type Step<'a> = &'a dyn Fn(&mut World) -> Operation;
    let steps: [(Step, usize); 4] = [
        (&sync, MAX_UNPAID),
        (&close, MAX_UNPAID),
        (&|world| contest(world.head.certify()), MAX_UNPAID),
        (&World::settle_last, MAX_UNPAID + MAX_MEMBERS * MAX_ASSETS + MAX_UNCREDITED_WITH_ASSETS),
    ];
    for (step, payouts) in steps {
        fill_unpaid(&mut world, has_lists);
        let operation = step(&mut world);
        assert_eq!(run_bulky(&mut world, operation), payouts - MAX_UNPAID * usize::from(has_lists));
        for number in world.on_ledger().lists.into_keys() {
            let payout = Operation::Payout { head: world.head.id, number, list: longest_list() };
            let payout = bulky(&mut world, payout);
            world.ledger.offer(payout).unwrap();
        }
        let paid: usize = world.ledger.mine().transactions.iter().map(|it| it.payouts.len()).sum();
        assert_eq!(paid, MAX_UNPAID * MAX_LISTED * usize::from(has_lists));
    }
    let fanout = world.fanout(&pages[0]);
    assert_eq!(run_bulky(&mut world, fanout), PAGE_OWNERS);
    assert!(world.on_ledger().balance.is_empty());

    let most_pages = OtherOwners { count: u64::MAX, ..OtherOwners::default() }.page_count();
    let mut deepest = pages[0].clone();
    deepest.proof = vec![Hash::default(); most_pages.ilog2() as usize];
    let fanout = world.fanout(&deepest);
    assert!(encoded_len(&bulky(&mut world, fanout)) <= MAX_TRANSFER_BYTES);
}

#[test]
fn payouts_count_toward_a_transactions_outputs() {
    let mut world = World::funded();
    let pages = world.head.set_owners(0, &owners(PAGE_OWNERS as u64));
    world.end();
    let coin = world.coin(1_000);
    let with_outputs = |count: usize| {
        let outputs = vec![Output::new(1, stranger(0)); count];
        let operation = Some(Box::new(world.fanout(&pages[0])));
        Body { fee: 1_000 - count as u64, operation, ..Body::new(vec![coin], outputs) }
            .sign([&world.payer])
    };
    let room = MAX_OUTPUTS - PAGE_OWNERS;
    let (over, full) = (with_outputs(room + 1), with_outputs(room));
    assert_eq!(world.ledger.offer(over), Err(Violation::TooManyOutputs.into()));
    world.ledger.offer(full).unwrap();
}

#[test]
fn the_ledgers_own_size_and_fee_limits_hold() {
    let mut world = World::new();
    let limit_bytes = encoded_len(&world.payment(1)) as u32;
    let config = Config { max_tx_bytes: limit_bytes, min_fee: 3, ..Config::default() };
    world.ledger.configure(config).unwrap();
    let deposit = world.head.deposit(0, 1, 0);
    assert_eq!(world.bid(3, deposit), Err(OfferError::TooLarge { limit_bytes }));
    let [cheap, enough] = [2, 3].map(|fee| world.payment(fee));
    assert_eq!(world.ledger.offer(cheap), Err(OfferError::FeeTooLow { least: 3 }));
    world.ledger.offer(enough).unwrap();

    let refusal = world.ledger.configure(Config { background_tx: 301, ..config });
    assert_eq!(refusal, Err(ControlError::Setting { name: "background_tx", least: 0, most: 300 }));
    assert_eq!(world.ledger.config(), config);
}

#[test]
fn the_faucet_grants_all_or_nothing_and_keeps_the_supply_within_64_bits() {
    let mut ledger = testkit::ledger(Config::default());
    let good = to_stranger(0, 5);
    let other_asset = Entry { asset: Asset(1), ..good };
    for bad in [to_stranger(0, 0), other_asset, Entry::new(5, good.address.sub_account(1))] {
        assert_eq!(ledger.faucet(&[good, bad]), Err(ControlError::MalformedGrant));
    }
    assert_eq!(
        ledger.faucet(&[good, to_stranger(0, u64::MAX)]),
        Err(ControlError::SupplyExhausted)
    );
    assert_eq!(ledger.counted_supply(Asset::COIN).granted, 0);
    ledger.faucet(&[good, to_stranger(0, u64::MAX - 5)]).unwrap();
    assert_eq!(ledger.balance(&stranger(0)), u64::MAX);
}
