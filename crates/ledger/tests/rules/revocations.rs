//! An owner ends the key in an account's address.

use headwater_format::limits::FINALITY_BLOCKS;
use headwater_format::{
    Address, Body, Deposit, Entry, Flaw, Invalid, LedgerId, Operation, Output, Rekey, SecretKey,
    Transfer,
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

    /// Another key adds the fee to what the owner has signed.
    fn paid_revocation(&self, world: &mut World, fee: u64) -> Transfer {
        let coin = world.coin(fee);
        with_fee(self.revocation(), Body { fee, ..Body::new(vec![coin], Vec::new()) }, &world.payer)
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

fn with_fee(Transfer { body, witnesses }: Transfer, fee: Body, payer: &SecretKey) -> Transfer {
    let inputs = [body.inputs, fee.inputs.clone()].concat();
    let mut paid = Body { inputs, operation: body.operation, ..fee }.sign([payer]);
    paid.witnesses.splice(..0, witnesses);
    paid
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
    for body in
        [Rekey::revocation(LedgerId([99; 32]), desk.address), no_key.into_body(world.head.id, 0)]
    {
        let fee = Body { fee: 1, ..Body::new(vec![world.coin(1)], Vec::new()) };
        let elsewhere = with_fee(body.sign([&desk.owner]), fee, &world.payer);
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

#[test]
fn the_owners_signature_on_a_revocation_is_good_for_nothing_else() {
    let (mut world, desk) = (World::new(), Desk::new(0));
    let owners = world.ledger.faucet(&[Entry::new(9, testkit::address(&desk.owner))]).unwrap();
    let loot = Output::new(8, stranger(0));
    let mark = Output { reference: vec![1; 35], ..loot.clone() };
    for (inputs, output) in [(owners, loot.clone()), (vec![world.coin(9)], mark)] {
        let fee = Body { fee: 1, ..Body::new(inputs, vec![output]) };
        let forged = with_fee(desk.revocation(), fee, &world.payer);
        assert_eq!(world.ledger.offer(forged), Err(Invalid::BadWitness.into()));
    }
    let from_nothing = Body { fee: 1, ..Body::new(Vec::new(), vec![loot]) };
    let minted = with_fee(desk.revocation(), from_nothing, &world.payer);
    assert_eq!(world.ledger.offer(minted), Err(Invalid::Unbalanced.into()));
}

#[test]
fn a_bid_that_is_taken_back_takes_no_other_revocation_with_it() {
    let (mut world, desk) = (World::new(), Desk::new(0));
    world.ledger.offer(desk.revocation()).unwrap();
    let coin = world.coin(100);
    let paid = with_fee(desk.revocation(), world.spend(&[coin], 1, None).body, &world.payer);
    world.ledger.offer(paid).unwrap();
    world.ledger.offer(world.spend(&[coin], 3, None)).unwrap();
    world.mine(1);
    assert!(!desk.key_spends(&mut world));
}

#[test]
fn a_revoked_key_puts_no_deposit_under_the_accounts_ids() {
    let (mut world, desk) = (World::new(), Desk::new(0));
    let (head, entries) = (world.head.id, vec![Entry::new(5, stranger(0))]);
    let terms = Deposit { head, entries, refund: testkit::address(&desk.owner), deadline: 99 };
    let coins = [world.coin(5), world.coin(5)];
    let body = world.spend(&coins, 1, Some(Operation::Deposit(terms))).body;
    let tagged = body.sign([&world.payer, &desk.key, &testkit::key("tag", 0)]);
    assert_eq!(world.ledger.clone().offer(tagged.clone()), Ok(Offered::Queued));
    world.ledger.offer(desk.revocation()).unwrap();
    world.mine(1);
    assert_eq!(world.ledger.offer(tagged), Err(Invalid::BadWitness.into()));
}

#[test]
fn copies_of_a_revocation_that_fill_the_queue_all_pay() {
    let (mut world, desk) =
        (World::with(Config { queue_tx: 30, ..Config::default() }, 3), Desk::new(0));
    let copies = Vec::from_iter((0..30).map(|_| desk.paid_revocation(&mut world, 5)));
    copies.iter().for_each(|it| _ = world.ledger.offer(it.clone()).unwrap());
    let payment = world.payment(2);
    assert_eq!(world.ledger.offer(payment), Err(OfferError::QueueFull { least_fee: 6 }));
    let block = world.ledger.mine();
    assert_eq!(block.transactions.len(), copies.len());
    assert_eq!(block.transactions.iter().filter(|it| !it.is_void).count(), 1);
    assert!(!desk.key_spends(&mut world));
    world.ledger.roll_back(&Rollback::new(1, Erased::Drop)).unwrap();
    assert!(desk.key_spends(&mut world));
}
