//! An owner ends the key in an account's address.

use headwater_format::limits::FINALITY_BLOCKS;
use headwater_format::{
    Address, Body, Entry, Flaw, Invalid, LedgerId, Operation, Output, Rekey, SecretKey, Transfer,
};
use headwater_ledger::testkit::{self, LEDGER_ID};
use headwater_ledger::{
    Config, Erased, FREE_REVOCATIONS_PER_BLOCK, Flood, OfferError, Offered, Rollback,
};

use crate::world::{DISPUTE_FEE, World, contest, stranger};

struct Desk {
    owner: SecretKey,
    key: SecretKey,
    address: Address,
}

impl Desk {
    fn new(index: u64) -> Self {
        let (owner, key) = (testkit::key("owner", index), testkit::key("desk", index));
        Self { address: Address::new(owner.public(), Some(key.public())), owner, key }
    }

    fn revocation(&self) -> Transfer {
        Rekey::revocation(LEDGER_ID, self.address).sign([&self.owner])
    }

    fn paid_revocation(&self, world: &mut World, fee: u64) -> Transfer {
        let mut body = Body { fee, ..Rekey::revocation(LEDGER_ID, self.address) };
        body.inputs.extend(world.ledger.faucet(&[Entry::new(fee, self.address)]).unwrap());
        body.sign([&self.owner])
    }

    /// Spends money that has just reached the address.
    fn spend(&self, world: &mut World, key: &SecretKey) -> Transfer {
        let inputs = world.ledger.faucet(&[Entry::new(500, self.address)]).unwrap();
        Body { fee: 1, ..Body::new(inputs, vec![Output::new(499, stranger(0))]) }.sign([key])
    }

    fn key_spends(&self, world: &mut World) -> bool {
        let spend = self.spend(world, &self.key);
        match world.ledger.clone().offer(spend) {
            Err(OfferError::Invalid(Invalid::BadWitness)) => false,
            other => other.map(|_| true).unwrap(),
        }
    }
}

#[test]
fn a_revoked_key_spends_nothing_and_the_owner_spends_all() {
    let (mut world, desk, other) = (World::new(), Desk::new(0), Desk::new(1));
    world.ledger.offer(desk.revocation()).unwrap();
    assert!(desk.key_spends(&mut world));
    world.mine(1);
    assert!(!desk.key_spends(&mut world) && other.key_spends(&mut world));
    let rescue = desk.spend(&mut world, &desk.owner);
    world.ledger.offer(rescue.clone()).unwrap();
    assert!(!world.ledger.revocation(&desk.address).unwrap().is_final);
    world.mine(FINALITY_BLOCKS);
    assert!(world.is_included(&rescue) && world.ledger.revocation(&desk.address).unwrap().is_final);
    assert!(matches!(world.ledger.offer(desk.revocation()), Ok(Offered::AlreadyIncluded { .. })));
    let again = desk.paid_revocation(&mut world, 5);
    assert_eq!(world.ledger.offer(again), Err(Invalid::InputMissing.into()));
}

#[test]
fn only_the_owner_revokes_and_only_on_the_ledger_that_it_signed_for() {
    let (mut world, desk) = (World::new(), Desk::new(0));
    let by_the_key = desk.revocation().body.sign([&desk.key]);
    assert_eq!(world.ledger.offer(by_the_key), Err(Invalid::BadWitness.into()));
    let no_key = Rekey { account: desk.address, key: None, book: None };
    for mut body in
        [Rekey::revocation(LedgerId([99; 32]), desk.address), no_key.into_body(world.head.id, 0)]
    {
        body.inputs.push(world.coin(1));
        let elsewhere = Body { fee: 1, ..body }.sign([&desk.owner, &world.payer]);
        assert_eq!(world.ledger.offer(elsewhere), Err(Invalid::InputMissing.into()));
    }
    for change in [
        Rekey { key: Some(stranger(1).owner), ..no_key },
        Rekey { book: Some(stranger(1)), ..no_key },
        Rekey { account: desk.address.sub_account(1), ..no_key },
        Rekey { account: testkit::address(&desk.owner), ..no_key },
    ] {
        let operation = Some(Operation::Rekey(change).into());
        let odd = Body { operation, ..desk.revocation().body }.sign([&desk.owner]);
        assert_eq!(world.ledger.offer(odd), Err(Invalid::from(Flaw::NotForMainLedger).into()));
    }
}

#[test]
fn a_rollback_undoes_a_revocation() {
    for erased in [Erased::Drop, Erased::Requeue] {
        let (mut world, desk) = (World::new(), Desk::new(0));
        world.ledger.offer(desk.revocation()).unwrap();
        world.mine(2);
        world.ledger.roll_back(&Rollback::new(2, erased)).unwrap();
        assert!(world.ledger.revocation(&desk.address).is_none() && desk.key_spends(&mut world));
        world.mine(1);
        assert_eq!(desk.key_spends(&mut world), erased == Erased::Drop);
    }
}

#[test]
fn a_spend_that_waits_behind_a_revocation_is_dropped() {
    let (mut world, desk) = (World::new(), Desk::new(0));
    world.ledger.set_flood(Flood { fee: 50, blocks: 2 });
    let theft = desk.spend(&mut world, &desk.key);
    world.ledger.offer(theft.clone()).unwrap();
    world.ledger.offer(desk.revocation()).unwrap();
    world.mine(1);
    assert!(world.ledger.revocation(&desk.address).is_none(), "it took room that was paid for");
    let paid = desk.paid_revocation(&mut world, 51);
    world.ledger.offer(paid.clone()).unwrap();
    world.mine(2);
    assert!(world.is_included(&paid) && !world.is_included(&theft));
    assert_eq!(world.ledger.queued(), 0);
}

#[test]
fn free_revocations_take_little_room_and_none_from_a_paying_bid() {
    let mut world = World::with(Config { queue_tx: 30, ..Config::default() }, 3);
    let free = Vec::from_iter((0..30).map(|index| Desk::new(index).revocation()));
    free.iter().for_each(|it| _ = world.ledger.offer(it.clone()).unwrap());
    let late = Desk::new(30);
    assert_eq!(world.ledger.offer(late.revocation()), Err(OfferError::QueueFull { least_fee: 1 }));
    let expiring = Body { valid_until: Some(99), ..late.revocation().body }.sign([&late.owner]);
    assert_eq!(world.ledger.offer(expiring), Err(OfferError::FeeTooLow { least: 1 }));
    let payment = world.payment(1);
    world.ledger.offer(payment.clone()).unwrap();
    let block = world.ledger.mine();
    assert!(world.is_included(&payment));
    assert_eq!(block.transactions.len(), 1 + FREE_REVOCATIONS_PER_BLOCK);
    assert_eq!((block.clearing_fee, block.crowded_out_fee), (0, 0));
}

/// It would have kept every other contest out of the queue, for nothing.
#[test]
fn a_revocation_cannot_take_back_a_queued_contest() {
    let (mut world, liar) = (World::funded(), Desk::new(0));
    let (stale, newest) = (world.head.certify(), world.head.certify());
    world.close(stale);
    let inputs = world.ledger.faucet(&[Entry::new(DISPUTE_FEE, liar.address)]).unwrap();
    let operation = Some(contest(newest).into());
    let body = Body { fee: DISPUTE_FEE, operation, ..Body::new(inputs, Vec::new()) };
    let (held, revocation) =
        (body.sign([&liar.key]), liar.paid_revocation(&mut world, DISPUTE_FEE + 1));
    world.ledger.offer(held.clone()).unwrap();
    world.ledger.offer(revocation.clone()).unwrap();
    world.mine(1);
    assert!(world.is_included(&revocation) && world.is_included(&held));
}
