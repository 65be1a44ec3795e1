//! A ledger and its heads, moved on one block at a time.

use std::sync::Arc;

use headwater_format::{
    Address, Asset, Certificate, DepositId, Entry, EventKind, HeadView, Header, Operation,
    OwnerTotal, Page, Phase, PublicKey, SecretKey, Transfer, ViewQuery, hash_of,
};
use headwater_guard::{Guard, Knowledge, fuel_plan};
use headwater_ledger::testkit::{self, LEDGER_ID, TestHead};
use headwater_ledger::{Block, Config, Erased, Ledger, Rollback};

pub const WINDOW: u64 = headwater_format::limits::MIN_WINDOW_BLOCKS;
pub const STAKE: u64 = 1_000_000_000;
pub const EUR: Asset = Asset(1);

pub struct Member {
    pub guard: Guard,
    pub fuel: SecretKey,
    pub is_up: bool,
    pub closing: bool,
    /// Set once higher certificates are only shown to it by others.
    pub own: Option<Certificate>,
    pub publish: Option<u64>,
    pub would_publish: Option<u64>,
}

/// A head whose members agree at once on all that the ledger shows them.
pub struct Head {
    pub script: TestHead,
    pub members: Vec<Member>,
    pub first: Certificate,
    pub best: Certificate,
    pub pages: Vec<Page>,
    /// Whether it takes in final events and approves deposits.
    pub is_saving: bool,
    events_after: u64,
}

impl Head {
    pub fn certify(&mut self) -> Certificate {
        self.best = self.script.certify();
        self.best.clone()
    }

    pub fn funds(&self, member: usize) -> Address {
        testkit::address(&self.script.members[member].funds)
    }

    pub fn withdraw(&mut self, amount: u64) {
        self.script.withdraw(0, Entry::new(amount, self.funds(0)));
        self.certify();
    }

    pub fn give_pages(&mut self, count: usize) {
        let owner = |leaf: usize| OwnerTotal {
            asset: Asset::COIN,
            owner: PublicKey(hash_of("owner", &(self.script.id, leaf as u64)).0),
            total: 1,
        };
        let owners: Vec<_> = (0..count * 256).map(owner).collect();
        self.pages = self.script.set_owners(0, &owners);
        self.certify();
    }

    pub fn leave_only(&mut self, survivor: usize) {
        self.is_saving = false;
        for (index, member) in self.members.iter_mut().enumerate() {
            member.is_up = index == survivor;
        }
    }

    pub fn view(&self, ledger: &Ledger, member: usize) -> HeadView {
        let (head, fuel) = (self.script.id, self.members[member].fuel.public());
        ledger.view(&ViewQuery { head, fuel, events_after: self.events_after, known_final: None })
    }

    pub fn offers(&mut self, ledger: &Ledger, member: usize) -> Vec<Transfer> {
        let view = self.view(ledger, member);
        let (member, pages) = (&mut self.members[member], &self.pages);
        member.closing |= view.shows_close();
        let knows = Knowledge {
            wanted_trace: None,
            trace_payers: &[],
            verified: &[],
            list: &|_| None,
            best: Some(&self.best),
            own: Some(member.own.as_ref().unwrap_or(&self.best)),
            publish: member.publish,
            would_publish: member.would_publish,
            first: Some(&self.first),
            approved: Some((&self.best, &self.script.approved)),
            closing: member.closing,
            page: &|index| pages.get(index as usize).cloned(),
        };
        member.guard.offers(&view, &knows)
    }

    pub fn save(&mut self, ledger: &Ledger) {
        let view = self.view(ledger, 0);
        if !self.is_saving || view.phase() != Some(&Phase::Open) {
            return;
        }
        let approved = self.members[0].guard.approvable(&view, 0);
        let has_news = !view.events.is_empty() || approved != self.script.approved;
        for event in view.events {
            match event.kind {
                EventKind::Announced { .. } | EventKind::Turned { .. } => {}
                EventKind::Absorbed { entries, .. } => {
                    self.script.credit_in(0, (entries[0].asset, entries[0].amount))
                }
                EventKind::WithdrawalsPaid { count } => {
                    let still_unpaid = (self.script.header.withdrawals.count - count) as usize;
                    self.script.unpaid.drain(..self.script.unpaid.len() - still_unpaid);
                }
            }
        }
        (self.events_after, self.script.approved) = (view.events_through, approved);
        if has_news {
            self.certify();
        }
    }
}

pub struct World {
    pub ledger: Ledger,
    pub heads: Vec<Head>,
    /// All that guards have sent, duplicates too.
    pub offers_sent: usize,
}

impl World {
    /// Heads of these sizes, not yet opened, whose members each have `fuel`.
    pub fn unopened(sizes: &[usize], fuel: &[u64]) -> Self {
        Self::of(sizes, fuel, |script, _| script)
    }

    fn of(sizes: &[usize], fuel: &[u64], edit: impl Fn(TestHead, &mut Ledger) -> TestHead) -> Self {
        let ledger = testkit::ledger(Config::default());
        let mut world = Self { ledger, heads: Vec::new(), offers_sent: 0 };
        for (seed, &size) in (0..).zip(sizes) {
            let script = TestHead::new(LEDGER_ID, seed, size, testkit::terms());
            let script = edit(script, &mut world.ledger);
            let members = (script.members.iter())
                .map(|keys| world.member(&script, keys.fuel.clone(), Some(keys.head.clone()), fuel))
                .collect();
            let first = script.sign(Header::first(&script.manifest), Vec::new());
            let (best, pages) = (first.clone(), Vec::new());
            world.heads.push(Head {
                script,
                members,
                first,
                best,
                pages,
                is_saving: true,
                events_after: 0,
            });
        }
        world
    }

    /// Open heads, in each of which member 0 owns [`STAKE`].
    pub fn funded(sizes: &[usize]) -> Self {
        let mut world = Self::unopened(sizes, &fuel_plan(&testkit::terms()));
        for head in 0..sizes.len() {
            world.deposit(head, STAKE, 60);
        }
        world.run_until(30, |world| world.heads.iter().all(|head| head.best.header.held() > 0));
        world
    }

    /// Open heads of two with this window, and no money.
    pub fn with_window(heads: usize, window_blocks: u64) -> Self {
        let with_window = |script: TestHead, _: &mut Ledger| {
            let mut manifest = script.manifest;
            manifest.terms.window_blocks = window_blocks;
            TestHead::of(manifest, script.members)
        };
        let mut world = Self::of(&vec![2; heads], &fuel_plan(&testkit::terms()), with_window);
        world.run_until(30, |world| (0..heads).all(|head| world.phase(head).is_some()));
        world
    }

    /// An open head of two, in which member 0 owns [`STAKE`] of [`EUR`].
    pub fn with_euros() -> Self {
        let fuel = fuel_plan(&testkit::terms());
        let mut world = Self::of(&[2], &fuel, |script, ledger| script.with_assets(ledger, 1));
        let mut operation = world.heads[0].script.deposit(0, STAKE, 60);
        if let Operation::Deposit(deposit) = &mut operation {
            deposit.entries[0].asset = EUR;
        }
        world.post(&testkit::key("depositor", 0), 1, operation);
        world.run_until(30, |world| world.heads[0].best.header.deposits.count > 0);
        world
    }

    pub fn member(
        &mut self,
        script: &TestHead,
        fuel: SecretKey,
        closer: Option<SecretKey>,
        amounts: &[u64],
    ) -> Member {
        self.grant(&fuel, amounts);
        let guard = Guard::new(script.manifest.clone(), fuel.clone(), closer);
        Member {
            guard,
            fuel,
            is_up: true,
            closing: false,
            own: None,
            publish: None,
            would_publish: None,
        }
    }

    pub fn grant(&mut self, key: &SecretKey, amounts: &[u64]) {
        let address = testkit::address(key);
        let entries: Vec<_> = amounts.iter().map(|&amount| Entry::new(amount, address)).collect();
        self.ledger.faucet(&entries).unwrap();
    }

    /// Offers an operation that somebody other than a guard pays for.
    pub fn post(&mut self, payer: &SecretKey, fee: u64, operation: Operation) -> DepositId {
        let transfer = testkit::funded(&mut self.ledger, payer, fee, operation);
        let id = transfer.id();
        self.ledger.offer(transfer).unwrap();
        id
    }

    pub fn deposit(&mut self, head: usize, amount: u64, deadline_blocks: u64) -> DepositId {
        let operation = self.heads[head].script.deposit(0, amount, self.height() + deadline_blocks);
        self.post(&testkit::key("depositor", 0), 1, operation)
    }

    /// Member 0 closes with an old certificate, and is gone.
    pub fn close_stale(&mut self, head: usize, stale: Certificate) {
        self.heads[head].members[0].is_up = false;
        let script = &self.heads[head].script;
        let (key, close) = (script.members[0].head.clone(), script.close(0, Some(stale)));
        self.post(&key, testkit::terms().dispute_fee, close);
    }

    pub fn height(&self) -> u64 {
        self.ledger.tip().height
    }

    pub fn phase(&self, head: usize) -> Option<Phase> {
        self.ledger.head(self.heads[head].script.id).map(|head| head.phase)
    }

    pub fn are_all_settled(&self) -> bool {
        (0..self.heads.len()).all(|head| matches!(self.phase(head), Some(Phase::Settled { .. })))
    }

    pub fn assert_all_paid_by_best(&self) {
        for head in &self.heads {
            assert_eq!(self.ledger.head(head.script.id).unwrap().certificate, head.best);
            for (member, &total) in head.best.header.member_totals.iter().enumerate().skip(1) {
                assert_eq!(self.ledger.balance(&head.funds(member)), total);
            }
        }
        assert!(self.ledger.counted_supply(Asset::COIN).adds_up());
    }

    /// Lets every guard act on the tip. Duplicates lose in the queue, as they should.
    pub fn act(&mut self) {
        for head in &mut self.heads {
            head.save(&self.ledger);
            for member in 0..head.members.len() {
                if head.members[member].is_up {
                    for transfer in head.offers(&self.ledger, member) {
                        self.offers_sent += 1;
                        let _ = self.ledger.offer(transfer);
                    }
                }
            }
        }
    }

    pub fn step(&mut self) -> Arc<Block> {
        self.act();
        self.ledger.mine()
    }

    pub fn run(&mut self, blocks: u64) {
        (0..blocks).for_each(|_| drop(self.step()));
    }

    /// The blocks that it took.
    #[track_caller]
    pub fn run_until(&mut self, most_blocks: u64, is_done: impl Fn(&Self) -> bool) -> u64 {
        for blocks in 0..=most_blocks {
            self.heads.iter_mut().for_each(|head| head.save(&self.ledger));
            if is_done(self) {
                return blocks;
            }
            self.step();
        }
        panic!("not done within {most_blocks} blocks");
    }

    pub fn roll_back(&mut self, depth: u64, erased: Erased) {
        self.ledger.roll_back(&Rollback::new(depth, erased)).unwrap();
    }
}
