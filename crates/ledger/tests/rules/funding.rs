//! Deposits and withdrawals: each coin ends up in exactly one place.

use headwater_format::limits::{MAX_DEPOSIT_ENTRIES, MAX_UNCREDITED};
use headwater_format::{Address, Asset, Deposit, EntryId, Flaw, Invalid, Operation, PublicKey};
use headwater_ledger::{DepositState, Violation};

use crate::world::*;

#[test]
fn a_malformed_or_oversized_deposit_is_refused_and_loses_nothing() {
    let mut world = World::new();
    let Operation::Deposit(good) = world.head.deposit(1, 50, FAR_DEADLINE) else { unreachable!() };
    const WEAK: PublicKey = PublicKey([0; 32]);
    let flaws: [fn(&mut Deposit); 6] = [
        |deposit| deposit.entries.clear(),
        |deposit| deposit.entries = vec![to_stranger(0, 1); MAX_DEPOSIT_ENTRIES + 1],
        |deposit| deposit.entries.push(to_stranger(0, 0)),
        |deposit| deposit.entries[0].address.owner = WEAK,
        |deposit| deposit.entries[0].address.account = Some(WEAK),
        |deposit| deposit.refund = Address::owner_only(WEAK),
    ];
    let coin = world.coin(1_000);
    for flaw in flaws {
        let mut bad = good.clone();
        flaw(&mut bad);
        let transfer = world.spend(&[coin], 1, Some(Operation::Deposit(bad)));
        assert_eq!(world.ledger.offer(transfer), Err(Violation::MalformedDeposit.into()));
    }
    let valid = world.spend(&[coin], 1, Some(Operation::Deposit(good.clone())));
    let mut wrapping = valid.body.clone();
    let entries = vec![to_stranger(0, u64::MAX), to_stranger(0, 51)];
    wrapping.operation = Some(Box::new(Operation::Deposit(Deposit { entries, ..good })));
    let refusal = world.ledger.offer(wrapping.sign([&world.payer]));
    assert_eq!(refusal, Err(Invalid::Malformed(Flaw::Overflow).into()));

    world.ledger.offer(valid.clone()).unwrap();
    world.mine(1);
    let sync = world.head.absorb(&[valid.id()]);
    world.run(sync);
    assert_eq!(world.on_ledger().balance.of(Asset::COIN), 50);
}

#[test]
fn at_every_height_a_deposit_is_either_absorbable_or_recoverable() {
    let mut world = World::new();
    let deadline = world.ledger.tip().height + 4;
    let deposit = world.run(world.head.deposit(1, 50, deadline)).id();
    let (sync, recover) = (world.head.absorb(&[deposit]), Operation::Recover { deposit });
    for _ in 0..6 {
        let mut fork = world.clone();
        if world.ledger.tip().height < deadline {
            fork.refuses(recover.clone(), Violation::DeadlineNotPassed { deadline });
            fork.run(sync.clone());
            fork.mine(5);
            assert_eq!((fork.on_ledger().balance.of(Asset::COIN), fork.funds_of(1)), (50, 0));
        } else {
            fork.refuses(sync.clone(), Violation::DepositExpired(deposit));
            fork.run(recover.clone());
            assert_eq!((fork.on_ledger().balance.of(Asset::COIN), fork.funds_of(1)), (0, 50));
        }
        fork.refuses(sync.clone(), Violation::DepositUnavailable(deposit));
        fork.refuses(recover.clone(), Violation::DepositUnavailable(deposit));
        world.mine(1);
    }
}

#[test]
fn a_deposit_to_a_head_that_never_opens_is_recovered() {
    let mut world = World::unopened(Default::default(), 3);
    let deposit = world.run(world.head.deposit(1, 50, 2)).id();
    world.mine(1);
    world.run(Operation::Recover { deposit });
    assert_eq!(world.ledger.entry(&EntryId::of_refund(deposit)).unwrap().entry.amount, 50);
}

#[test]
fn a_close_leaves_each_deposit_credited_refunded_or_recoverable() {
    let mut world = World::new();
    let [skipped, credited] = [world.deposit(0, 100), world.deposit(1, 20)];
    let Operation::Sync { certificate, approved, .. } = world.head.absorb(&[skipped, credited])
    else {
        unreachable!()
    };
    let absorb_skipped = Operation::Sync {
        certificate: certificate.clone(),
        approved: approved.clone(),
        absorb: vec![0],
    };
    world.run(Operation::Sync { certificate, approved, absorb: vec![1] });
    world.head.credit(1, 20);
    let uncredited = world.absorbed(2, 3);

    let certificate = world.head.certify();
    world.close(certificate);
    world.refuses(absorb_skipped, Violation::NotOpen);
    world.run(Operation::Recover { deposit: skipped });
    world.mine(WINDOW);
    world.run(world.settle());
    assert_eq!([0, 1, 2].map(|member| world.funds_of(member)), [100, 20, 3]);
    assert_eq!(world.state_of(skipped), Some(DepositState::Recovered));
    assert_eq!(world.state_of(credited), Some(DepositState::Absorbed { number: 0 }));
    assert_eq!(world.state_of(uncredited), Some(DepositState::Refunded { number: 1 }));
    assert_eq!(world.on_ledger().balance.of(Asset::COIN), 0);
}

#[test]
fn an_older_certificate_still_absorbs_what_it_approved() {
    let mut world = World::new();
    let deposit = world.deposit(0, 100);
    let old = world.head.absorb(&[deposit]);
    world.head.approved.clear();
    let newer = world.head.certify();
    world.run(show(newer.clone()));
    world.run(old);
    assert_eq!(
        (world.on_ledger().certificate, world.on_ledger().balance.of(Asset::COIN)),
        (newer, 100)
    );
}

#[test]
fn absorbing_stops_at_the_uncredited_limit_until_a_header_credits_some() {
    let mut world = World::new();
    let deposits: Vec<_> = (0..=MAX_UNCREDITED).map(|_| world.deposit(0, 5)).collect();
    let (first, last) = deposits.split_at(MAX_UNCREDITED);
    let (fill, overflow) = (world.head.absorb(first), world.head.absorb(last));
    world.bid(1, fill).unwrap();
    world.bid(1, overflow.clone()).unwrap();
    world.mine(1);
    assert_eq!(world.on_ledger().absorbed, MAX_UNCREDITED as u64);
    world.refuses(overflow, Violation::TooManyUncredited);
    world.head.credit(0, 5);
    let sync = world.head.absorb(last);
    world.run(sync);
    assert_eq!(world.on_ledger().absorbed, MAX_UNCREDITED as u64 + 1);
}

#[test]
fn each_withdrawal_is_paid_once_by_whichever_operation_raises_the_header() {
    let mut world = World::funded();
    let withdraw = |world: &mut World, number| {
        world.head.withdraw(0, to_stranger(number, 10 + number));
        world.head.certify()
    };
    let (skipped, synced) = (withdraw(&mut world, 0), withdraw(&mut world, 1));
    world.run(show(synced.clone()));
    world.refuses(show(skipped), Violation::NotHigher { number: synced.number() });
    world.head.unpaid.remove(0);
    let closed = withdraw(&mut world, 2);
    world.close(closed);
    let contested = withdraw(&mut world, 3);
    world.run(contest(contested));
    withdraw(&mut world, 4);
    world.end();

    for number in 0..5 {
        assert_eq!(world.ledger.balance(&stranger(number)), 10 + number);
        assert!(world.ledger.entry(&EntryId::of_withdrawal(world.head.id, number)).is_some());
    }
    assert_eq!(world.funds_of(0), 1_000_000 - 60);
}

#[test]
fn a_tag_is_used_once_until_its_deposit_is_refunded_for_good() {
    use headwater_format::{Transfer, Witness};
    use headwater_ledger::{Candidate, Erased, OfferError, Rollback, testkit};

    let mut world = World::new();
    world.payer = world.head.members[1].funds.clone();
    let draft = |world: &mut World, tag: Option<u64>| {
        let deadline = world.ledger.tip().height + 4;
        let mut transfer = world.transfer(10, world.head.deposit(1, 50, deadline));
        let tag = tag.map(|tag| Witness::new(&testkit::key("tag", tag), transfer.id()));
        transfer.witnesses.extend(tag);
        transfer
    };
    let check = |world: &World, transfer: &Transfer| {
        let verified = Candidate::new(transfer.clone()).unwrap().verified_before();
        world.ledger.check_tag(&verified, &world.ledger.tags_of(&verified, &[]), &[])
    };
    let [first, twin, other, plain, like_plain] =
        [Some(0), Some(0), Some(1), None, None].map(|tag| draft(&mut world, tag));
    let (deposit, used) = (first.id(), Err(OfferError::TagUsed { by: first.id() }));
    world.ledger.offer(first.clone()).unwrap();
    world.ledger.offer(plain).unwrap();
    assert_eq!(check(&world, &twin), used);
    assert!([first, other, like_plain].iter().all(|it| check(&world, it).is_ok()));
    world.mine(1);
    world.ledger.roll_back(&Rollback::new(1, Erased::Requeue)).unwrap();
    assert_eq!(check(&world, &twin), used);
    world.mine(5);
    world.run(Operation::Recover { deposit });
    assert_eq!(check(&world, &twin), used);
    world.mine(10);
    assert_eq!(check(&world, &twin), Ok(()));
}
