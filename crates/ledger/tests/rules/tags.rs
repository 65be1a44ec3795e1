//! What a look-up by tag reads, and what a tag keeps out.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use headwater_format::{Address, Body, Entry, Hash, PaymentMark, PublicKey, Transfer};
use headwater_ledger::{
    Archive, Candidate, Erased, Ledger, OfferError, Rollback, Rows, Screened, Shelf, testkit,
};

use crate::world::World;

#[derive(Debug)]
struct Counting {
    rows: Rows,
    block_reads: AtomicUsize,
}

impl Archive for Counting {
    fn get(&self, shelf: Shelf, key: &[u8]) -> Option<Vec<u8>> {
        self.block_reads.fetch_add(usize::from(shelf == Shelf::Blocks), Relaxed);
        self.rows[&shelf].get(key).cloned()
    }

    fn scan(
        &self,
        shelf: Shelf,
        keys: RangeInclusive<&[u8]>,
        visit: &mut dyn FnMut(&[u8]) -> bool,
    ) {
        self.rows[&shelf].range(keys.start().to_vec()..=keys.end().to_vec()).all(|it| visit(it.1));
    }

    fn report_missing(&self) {
        panic!("a row is missing");
    }
}

#[test]
fn an_old_block_is_read_once_for_all_its_deposits_and_without_the_ledger() {
    let mut world = World::new();
    (0..20).for_each(|_| _ = world.bid(1, world.head.deposit(0, 5, 100)).unwrap());
    let tag = world.ledger.mine().transactions[0].transfer.witnesses[0].key;
    world.mine(30);
    let (retirement, rows) = world.ledger.plan_retirement();
    let archive = Arc::new(Counting { rows, block_reads: 0.into() });
    world.ledger.retire(retirement, archive.clone());

    let (old, tag) = (world.ledger.old_blocks(), (Address::owner_only(tag), tag));
    assert_eq!(world.ledger.recent_tagged_deposits(tag), []);
    drop(world);
    assert_eq!(archive.block_reads.load(Relaxed), 0);
    old.tagged_deposits(tag);
    assert_eq!(archive.block_reads.load(Relaxed), 1);
}

/// Its change names no tag, as in release 0.8.0.
#[test]
fn a_deposit_keeps_its_first_tag_in_a_fork_the_queue_and_the_archive() {
    for was_in_a_block in [false, true] {
        let mut world = World::new();
        world.payer = world.head.members[0].funds.clone();
        let body = world.transfer(1, world.head.deposit(0, 5, 100)).body;
        let (payer, tags) =
            (testkit::address(&world.payer), [0, 1].map(|it| testkit::key("tag", it)));
        let [own, copy] = tags.each_ref().map(|tag| body.clone().sign([&world.payer, tag]));
        let counts = |ledger: &Ledger| {
            tags.each_ref().map(|it| (payer, it.public())).map(|tag| {
                ledger.old_blocks().tagged_deposits(tag).len()
                    + ledger.recent_tagged_deposits(tag).len()
            })
        };
        world.mine(1);
        world.ledger.offer(own).unwrap();
        world.mine(was_in_a_block.into());
        let erase = Rollback::new(1, Erased::Requeue);
        let swap = Rollback { fork: vec![vec![copy.clone()]], ..erase.clone() };
        for rollback in [swap, erase] {
            world.ledger.roll_back(&rollback).unwrap();
            assert_eq!(counts(&world.ledger), [1, 0]);
        }
        assert_eq!(*world.ledger.mine().transactions[0].transfer, copy);
        world.mine(30);
        let (retirement, rows) = world.ledger.plan_retirement();
        world.ledger.retire(retirement, Arc::new(Counting { rows, block_reads: 0.into() }));
        assert_eq!(counts(&world.ledger), [1, 0]);
    }
}

/// Each spends another entry, under the same tag.
fn marked_payment(world: &mut World) -> Transfer {
    let mut body = world.payment(1).body;
    body.outputs[0].reference = PaymentMark(Hash([7; 32])).reference();
    body.sign([&world.payer])
}

/// As a server does.
fn offer_checked(ledger: &mut Ledger, transfer: &Transfer) -> Result<(), OfferError> {
    let Screened::New(unverified) = ledger.screen(Candidate::new(transfer.clone())?)? else {
        return Ok(());
    };
    let verified = unverified.verify()?;
    let tags = ledger.tags_of(&verified, &[]);
    ledger.check_tag(&verified, &tags, &ledger.old_blocks().possible_twins(&tags))?;
    ledger.admit(verified).map(drop)
}

#[test]
fn a_payment_bars_its_tag_from_the_queue_to_the_archive_and_only_for_its_payer() {
    let mut world = World::new();
    let [first, second] = [(); 2].map(|()| marked_payment(&mut world));
    let used = Err(OfferError::TagUsed { by: first.id() });
    offer_checked(&mut world.ledger, &first).unwrap();
    for blocks in [0, 1, 30] {
        world.mine(blocks);
        assert_eq!(offer_checked(&mut world.ledger, &second), used);
    }
    let (retirement, rows) = world.ledger.plan_retirement();
    world.ledger.retire(retirement, Arc::new(Counting { rows, block_reads: 0.into() }));
    assert_eq!(offer_checked(&mut world.ledger, &second), used);
    world.payer = testkit::key("stranger", 0);
    let strangers = marked_payment(&mut world);
    assert_eq!(offer_checked(&mut world.ledger, &strangers), Ok(()));
}

/// The first try is erased and forgotten, and a second is made. Whoever has kept the bytes then puts
/// some of the two in a fork. Returns how many are paid.
fn paid_after_fork(second_blocks: u64, depth: u64, in_fork: &[usize]) -> usize {
    let mut world = World::new();
    let tries = [(); 2].map(|()| marked_payment(&mut world));
    offer_checked(&mut world.ledger, &tries[0]).unwrap();
    world.mine(1);
    world.ledger.roll_back(&Rollback::new(1, Erased::Drop)).unwrap();
    offer_checked(&mut world.ledger, &tries[1]).unwrap();
    world.mine(second_blocks);
    let fork = vec![in_fork.iter().map(|it| tries[*it].clone()).collect()];
    world.ledger.roll_back(&Rollback { fork, ..Rollback::new(depth, Erased::Requeue) }).unwrap();
    world.mine(3);
    tries.iter().filter(|it| world.is_included(it)).count()
}

#[test]
fn no_fork_brings_a_payment_back_beside_another_with_its_tag() {
    for (second_blocks, depth) in [(0, 1), (1, 1), (2, 1), (2, 2)] {
        for in_fork in [&[0][..], &[0, 1], &[1, 0]] {
            assert_eq!(paid_after_fork(second_blocks, depth, in_fork), 1);
        }
        let unchecked = || paid_after_fork(second_blocks, depth, &[0]);
        assert_eq!(headwater_mutants::ignoring("rollback-repeats-payment", unchecked), 2);
    }
}

#[test]
fn a_strangers_coin_in_front_does_not_free_a_payers_tag() {
    let paid = |by_fork: bool| {
        let (mut world, thief) = (World::new(), testkit::key("thief", 0));
        let [first, second] = [(); 2].map(|()| marked_payment(&mut world));
        let (mut body, coin) = (second.body, Entry::new(1, testkit::address(&thief)));
        body.inputs.insert(0, world.ledger.faucet(&[coin]).unwrap()[0]);
        body.fee += 1;
        let second = body.sign([&thief, &world.payer]);
        if by_fork {
            let fork = vec![vec![first.clone(), second.clone()]];
            world.ledger.roll_back(&Rollback { fork, ..Rollback::new(0, Erased::Drop) }).unwrap();
        } else {
            for it in [&first, &second] {
                let _refusal = offer_checked(&mut world.ledger, it);
                world.mine(1);
            }
        }
        [first, second].iter().filter(|it| world.is_included(it)).count()
    };
    for by_fork in [false, true] {
        assert_eq!(paid(by_fork), 1);
        assert_eq!(headwater_mutants::ignoring("only-the-first-input-pays", || paid(by_fork)), 2);
    }
}

/// With one more input: a thief's coin, in the account whose key is the tag.
fn with_a_coin_at(world: &mut World, mut body: Body, tag: PublicKey) -> Transfer {
    let thief = testkit::key("thief", 0);
    let coin = Entry::new(1, Address { account: Some(tag), ..testkit::address(&thief) });
    body.inputs.extend(world.ledger.faucet(&[coin]).unwrap());
    body.fee += 1;
    body.sign([&world.payer, &thief])
}

#[test]
fn a_coin_that_a_payments_tag_could_spend_does_not_free_it() {
    let paid = |by_fork: bool| {
        let mut world = World::new();
        let [first, second] = [(); 2].map(|()| marked_payment(&mut world));
        let second = with_a_coin_at(&mut world, second.body, first.payment_tag().unwrap());
        offer_checked(&mut world.ledger, &first).unwrap();
        world.mine(1);
        if by_fork {
            let fork = vec![vec![second.clone()]];
            world.ledger.roll_back(&Rollback { fork, ..Rollback::new(0, Erased::Drop) }).unwrap();
        } else {
            let _refusal = offer_checked(&mut world.ledger, &second);
            world.mine(1);
        }
        [first, second].iter().filter(|it| world.is_included(it)).count()
    };
    for by_fork in [false, true] {
        assert_eq!(paid(by_fork), 1);
        assert_eq!(headwater_mutants::ignoring("a-coin-hides-a-tag", || paid(by_fork)), 2);
    }
}

#[test]
fn a_coin_that_a_deposits_named_tag_could_spend_does_not_free_it() {
    let second_offer = || {
        let (mut world, tag) = (World::new(), testkit::key("tag", 0).public());
        world.payer = world.head.members[0].funds.clone();
        let [first, second] = [(); 2].map(|()| {
            let mut body = world.transfer(1, world.head.deposit(0, 5, 100)).body;
            let change = Entry::new(1, testkit::address(&world.payer));
            body.inputs.extend(world.ledger.faucet(&[change]).unwrap());
            body.outputs.push(change.into());
            body.outputs.last_mut().unwrap().name_tag(tag);
            body
        });
        offer_checked(&mut world.ledger, &first.sign([&world.payer])).unwrap();
        let second = with_a_coin_at(&mut world, second, tag);
        offer_checked(&mut world.ledger, &second)
    };
    assert!(matches!(second_offer(), Err(OfferError::TagUsed { .. })));
    assert_eq!(headwater_mutants::ignoring("a-coin-hides-a-tag", second_offer), Ok(()));
}
