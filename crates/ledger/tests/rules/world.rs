//! A ledger with one open head, and short ways to act on it.

use headwater_format::{
    Address, Asset, Body, Certificate, Deposit, DepositId, Entry, EntryId, HeadOnLedger, HeadView,
    Operation, Output, OwnerTotal, Page, Phase, PublicKey, SecretKey, Transfer, ViewQuery, hash_of,
};
use headwater_ledger::testkit::{self, LEDGER_ID, TestHead};
use headwater_ledger::{
    Config, DepositState, Ledger, OfferError, Offered, TransferStatus, Violation,
};

pub const WINDOW: u64 = headwater_format::limits::MIN_WINDOW_BLOCKS;
pub const DISPUTE_FEE: u64 = 10_000;
pub const FAR_DEADLINE: u64 = 1_000_000;

#[derive(Clone)]
pub struct World {
    pub ledger: Ledger,
    pub head: TestHead,
    /// Member 0's head key, so that it can close as well as pay.
    pub payer: SecretKey,
}

impl World {
    pub fn new() -> Self {
        Self::with(Config::default(), 3)
    }

    pub fn with(config: Config, members: usize) -> Self {
        let mut world = Self::unopened(config, members);
        world.run(world.head.open());
        world
    }

    pub fn unopened(config: Config, members: usize) -> Self {
        let head = TestHead::new(LEDGER_ID, 0, members, testkit::terms());
        Self { ledger: testkit::ledger(config), payer: head.members[0].head.clone(), head }
    }

    /// For a head that is not opened yet: so many besides the coin, numbered from 1.
    pub fn with_assets(mut self, count: usize) -> Self {
        Self { head: self.head.with_assets(&mut self.ledger, count), ..self }
    }

    pub fn deposit_in(&mut self, member: usize, (asset, amount): (Asset, u64)) -> DepositId {
        let refund = testkit::address(&self.head.members[member].funds);
        let (head, entries) = (self.head.id, vec![Entry { amount, address: refund, asset }]);
        self.run(Operation::Deposit(Deposit { head, entries, refund, deadline: FAR_DEADLINE })).id()
    }

    pub fn fund_in(&mut self, member: usize, value: (Asset, u64)) {
        let deposit = self.deposit_in(member, value);
        let sync = self.head.absorb(&[deposit]);
        self.run(sync);
        self.head.credit_in(member, value);
    }

    /// Member 0 has 1,000,000 in the head.
    pub fn funded() -> Self {
        let mut world = Self::new();
        world.fund(0, 1_000_000);
        world
    }

    /// Deposits, absorbs and credits.
    pub fn fund(&mut self, member: usize, amount: u64) {
        self.absorbed(member, amount);
        self.head.credit(member, amount);
    }

    pub fn absorbed(&mut self, member: usize, amount: u64) -> DepositId {
        let deposit = self.deposit(member, amount);
        let sync = self.head.absorb(&[deposit]);
        self.run(sync);
        deposit
    }

    pub fn deposit(&mut self, member: usize, amount: u64) -> DepositId {
        self.run(self.head.deposit(member, amount, FAR_DEADLINE)).id()
    }

    pub fn transfer(&mut self, fee: u64, operation: Operation) -> Transfer {
        testkit::funded(&mut self.ledger, &self.payer, fee, operation)
    }

    pub fn bid(&mut self, fee: u64, operation: Operation) -> Result<Transfer, OfferError> {
        let transfer = self.transfer(fee, operation);
        assert_eq!(self.ledger.offer(transfer.clone())?, Offered::Queued);
        Ok(transfer)
    }

    /// Gets `operation` into the next block.
    #[track_caller]
    pub fn run(&mut self, operation: Operation) -> Transfer {
        let transfer = self.bid(DISPUTE_FEE, operation).unwrap();
        self.mine(1);
        assert!(self.is_included(&transfer));
        transfer
    }

    #[track_caller]
    pub fn refuses(&mut self, operation: Operation, why: impl Into<Violation>) {
        assert_eq!(self.bid(DISPUTE_FEE, operation).err(), Some(why.into().into()));
    }

    pub fn mine(&mut self, blocks: u64) {
        for _ in 0..blocks {
            assert!(self.ledger.mine().tx_count() <= self.ledger.config().tx_per_block);
        }
        assert!(
            self.ledger.units().iter().all(|it| self.ledger.counted_supply(it.asset).adds_up())
        );
    }

    pub fn coin(&mut self, amount: u64) -> EntryId {
        self.ledger.faucet(&[Entry::new(amount, testkit::address(&self.payer))]).unwrap()[0]
    }

    /// Spends `inputs` on `fee` and `operation`, with the rest as change.
    pub fn spend(&self, inputs: &[EntryId], fee: u64, operation: Option<Operation>) -> Transfer {
        let value: u64 = inputs.iter().map(|id| self.ledger.entry(id).unwrap().entry.amount).sum();
        let locked = operation.as_ref().map_or(0, |it| it.locked_value().of(Asset::COIN)) as u64;
        let change = Output::new(value - fee - locked, testkit::address(&self.payer));
        let body = Body::new(inputs.to_vec(), vec![change]);
        Body { fee, operation: operation.map(Box::new), ..body }.sign([&self.payer])
    }

    pub fn payment(&mut self, fee: u64) -> Transfer {
        let coin = self.coin(fee + 1);
        self.spend(&[coin], fee, None)
    }

    pub fn close(&mut self, certificate: Certificate) {
        self.run(self.head.close(0, Some(certificate)));
    }

    /// Ends the head cooperatively, on the header as it stands.
    pub fn end(&mut self) {
        let settle = self.settle_last();
        self.run(settle);
    }

    pub fn settle_last(&mut self) -> Operation {
        self.head.header.last = true;
        Operation::Settle { head: self.head.id, last: Some(self.head.certify()) }
    }

    pub fn settle(&self) -> Operation {
        Operation::Settle { head: self.head.id, last: None }
    }

    pub fn fanout(&self, page: &Page) -> Operation {
        Operation::Fanout { head: self.head.id, page: page.clone() }
    }

    pub fn on_ledger(&self) -> HeadOnLedger {
        self.ledger.head(self.head.id).unwrap()
    }

    #[track_caller]
    pub fn blocks_left(&self) -> u64 {
        let Phase::Closed { blocks_left, .. } = self.on_ledger().phase else {
            panic!("not closed")
        };
        blocks_left
    }

    pub fn query(&self) -> ViewQuery {
        let (head, fuel) = (self.head.id, self.payer.public());
        ViewQuery { head, fuel, events_after: 0, known_final: None }
    }

    pub fn view(&self) -> HeadView {
        self.ledger.view(&self.query())
    }

    pub fn funds_of(&self, member: usize) -> u64 {
        self.ledger.balance(&testkit::address(&self.head.members[member].funds))
    }

    pub fn state_of(&self, deposit: DepositId) -> Option<DepositState> {
        self.ledger.deposit(&deposit).map(|status| status.state)
    }

    pub fn is_included(&self, transfer: &Transfer) -> bool {
        matches!(self.ledger.transfer(&transfer.id()), TransferStatus::Included { .. })
    }

    pub fn is_queued(&self, transfer: &Transfer) -> bool {
        self.ledger.transfer(&transfer.id()) == TransferStatus::Queued
    }
}

/// A `Sync` that only shows the ledger a header.
pub fn show(certificate: Certificate) -> Operation {
    Operation::Sync { certificate, approved: Vec::new(), absorb: Vec::new() }
}

pub fn contest(certificate: Certificate) -> Operation {
    Operation::Contest { certificate }
}

/// An address that nobody in the test signs for.
pub fn stranger(index: u64) -> Address {
    Address::owner_only(PublicKey(hash_of("stranger", &index).0))
}

pub fn to_stranger(index: u64, amount: u64) -> Entry {
    Entry::new(amount, stranger(index))
}

/// Stranger `i` owns `i + 1`.
pub fn owners(count: u64) -> Vec<OwnerTotal> {
    (0..count).map(|index| OwnerTotal::new(stranger(index).owner, index + 1)).collect()
}
