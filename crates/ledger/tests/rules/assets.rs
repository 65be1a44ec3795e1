//! Each asset is issued, locked, paid out and conserved by itself.

use headwater_format::limits::MAX_OUTPUTS;
use headwater_format::*;
use headwater_ledger::{Config, ControlError, Violation, testkit};

use crate::world::*;

const CASH: Asset = Asset(1);
const BOND: Asset = Asset(2);

/// Member 0 has 100 of each asset in the head.
fn trading() -> World {
    let mut world = World::unopened(Config::default(), 3).with_assets(2);
    world.run(world.head.open());
    [Asset::COIN, CASH, BOND].into_iter().for_each(|asset| world.fund_in(0, (asset, 100)));
    world
}

fn holdings(world: &World, address: Address) -> [u64; 3] {
    [Asset::COIN, CASH, BOND].map(|asset| world.ledger.balance_in(&address, asset))
}

#[test]
fn a_code_is_issued_once_and_each_supply_fits_64_bits() {
    let mut ledger = testkit::ledger(Config::default());
    let euro = ledger.issue("EUR", 2).unwrap();
    assert_eq!(ledger.issue("EUR", 2), Ok(euro.clone()));
    for (code, decimals) in [("EUR", 3), ("eur", 2), ("COIN", 2), ("USD", 19), ("", 0)] {
        assert_eq!(ledger.issue(code, decimals), Err(BadUnit.into()), "{code}");
    }
    let all = |asset| Entry { asset, ..to_stranger(0, u64::MAX) };
    ledger.faucet(&[all(Asset::COIN), all(euro.asset)]).unwrap();
    assert_eq!(ledger.faucet(&[all(euro.asset)]), Err(ControlError::SupplyExhausted));
    assert_eq!(ledger.units(), [Unit::coin(), euro]);
}

#[test]
fn a_manifest_must_describe_its_assets_as_the_ledger_does() {
    type Change = fn(&mut Unit);
    let changes: [Change; 3] =
        [|it| it.decimals += 1, |it| it.asset = BOND, |it| it.code = "GOLD".into()];
    for change in changes {
        let mut world = World::unopened(Config::default(), 2).with_assets(1);
        change(&mut world.head.manifest.assets[0].unit);
        let code = world.head.manifest.assets[0].unit.code.clone();
        world.refuses(world.head.open(), Violation::UnknownAsset(code));
    }
}

#[test]
fn one_settle_pays_members_and_refunds_in_every_asset_and_pages_pay_the_rest() {
    let mut world = trading();
    world.head.edit(BOND, |totals| totals.member_totals = vec![70, 30, 0]);
    world.head.withdraw(0, Entry { asset: CASH, ..to_stranger(1, 8) });
    let leaf = |(asset, total)| OwnerTotal { owner: stranger(0).owner, total, asset };
    let pages = world.head.set_owners(0, &[(Asset::COIN, 1), (CASH, 2), (BOND, 3)].map(leaf));
    let uncredited = world.deposit_in(2, (BOND, 9));
    let sync = world.head.absorb(&[uncredited]);
    world.run(sync);
    let sent = encode(&(world.view(), world.view().own_traces));
    let (view, own_traces): (HeadView, _) = decode(&sent).unwrap();
    assert_eq!(HeadView { own_traces, ..view }, world.view());

    let last = world.head.certify();
    assert!(world.on_ledger().accepts(&last));
    world.close(last);
    world.mine(WINDOW);
    world.run(world.settle());
    world.run(world.fanout(&pages[0]));
    let members = [0, 1, 2].map(|at| testkit::address(&world.head.members[at].funds));
    assert_eq!(members.map(|it| holdings(&world, it)), [[99, 90, 67], [0, 0, 30], [0, 0, 9]]);
    assert_eq!([0, 1].map(|at| holdings(&world, stranger(at))), [[1, 2, 3], [0, 8, 0]]);
    assert!(world.on_ledger().balance.is_empty());
}

#[test]
fn no_header_turns_one_asset_into_another() {
    let mut world = trading();
    let deposit = world.deposit_in(0, (CASH, 5));
    let sync = world.head.absorb(&[deposit]);
    world.run(sync);
    let honest = world.head.clone();
    let refuses = |world: &mut World, why: Violation| {
        let certificate = std::mem::replace(&mut world.head, honest.clone()).certify();
        assert!(!world.on_ledger().accepts(&certificate));
        world.refuses(show(certificate), why);
    };
    world.head.credit_in(0, (BOND, 5));
    refuses(&mut world, Violation::CreditMismatch);
    world.head.withdraw(0, to_stranger(0, 5));
    world.head.unpaid[0].asset = BOND;
    refuses(&mut world, Violation::WithdrawalMismatch);
}

#[test]
fn a_deposit_has_one_asset_and_is_refunded_if_the_head_does_not_name_it() {
    let mut world = trading();
    let other = world.ledger.issue("GOLD", 0).unwrap().asset;
    let entries = [CASH, BOND].map(|asset| Entry { asset, ..to_stranger(0, 1) }).into();
    let mixed = Deposit { head: world.head.id, entries, refund: stranger(0), deadline: 99 };
    world.refuses(Operation::Deposit(mixed), Violation::MalformedDeposit);

    let deposit = world.deposit_in(1, (other, 5));
    let sync = world.head.absorb(&[deposit]);
    world.refuses(sync, Violation::OtherAsset(deposit));
    world.end();
    world.run(Operation::Recover { deposit });
    assert_eq!(world.ledger.balance_in(&testkit::address(&world.head.members[1].funds), other), 5);
}

#[test]
fn no_other_asset_is_fuel_or_pays_a_fee() {
    let mut world = trading();
    let (fuel, address) = (world.view().fuel, testkit::address(&world.payer));
    let cash = world.ledger.faucet(&[Entry { amount: 500, address, asset: CASH }]).unwrap();
    assert_eq!(world.view().fuel, fuel);
    assert_eq!(world.ledger.offer(world.spend(&cash, 5, None)), Err(Invalid::Unbalanced.into()));
}

#[test]
fn a_settle_leaves_room_for_the_most_payouts() {
    let mut world = trading();
    let (coin, settle) = (world.coin(DISPUTE_FEE + 100), world.settle_last());
    let with_outputs = |count: usize| {
        let body = Body::new(vec![coin], vec![Output::new(1, stranger(0)); count]);
        let (fee, operation) = (DISPUTE_FEE + 100 - count as u64, Some(settle.clone().into()));
        Body { fee, operation, ..body }.sign([&world.payer])
    };
    let [over, full] = [287, 288].map(|payouts| with_outputs(MAX_OUTPUTS - payouts));
    assert_eq!(world.ledger.offer(over), Err(Violation::TooManyOutputs.into()));
    world.ledger.offer(full).unwrap();
}
