//! Random histories of every operation, with rival spends, floods and every kind of rollback.

use std::ops::RangeInclusive;
use std::sync::{Arc, Mutex};

use headwater_format::{
    Asset, Certificate, EntryId, EventKind, HeadEvent, Operation, Page, Phase, Transfer,
};
use headwater_ledger::testkit;
use headwater_ledger::{Archive, Config, Erased, Flood, Ledger, Rollback, Rows, Shelf};
use proptest::prelude::*;

use crate::world::*;

#[derive(Debug, Clone)]
enum Step {
    Offer { kind: u8, pick: usize, fee: u64 },
    Mine(u64),
    Flood(Flood),
    RollBack { depth: u64, erased: Erased, extra_blocks: usize, pick: usize },
}

fn step() -> impl Strategy<Value = Step> {
    let fee = prop_oneof![1..4u64, DISPUTE_FEE..DISPUTE_FEE + 4];
    let kind = prop_oneof![12 => 0..6u8, 2 => 6..10u8];
    let erased = prop_oneof![Just(Erased::Requeue), Just(Erased::Drop)];
    prop_oneof![
        24 => (kind, 0..1_000usize, fee.clone()).prop_map(|(kind, pick, fee)| Step::Offer { kind, pick, fee }),
        10 => prop_oneof![4 => Just(1), 1 => 1..30u64].prop_map(Step::Mine),
        1 => (fee, 0..5u64).prop_map(|(fee, blocks)| Step::Flood(Flood { fee, blocks })),
        3 => (0..11u64, erased, 0..2usize, 0..1_000usize)
            .prop_map(|(depth, erased, extra_blocks, pick)| Step::RollBack { depth, erased, extra_blocks, pick }),
    ]
}

/// An honest head that takes in only final events, and anyone who replays what it signed.
struct History {
    world: World,
    certificates: Vec<Certificate>,
    pages: Vec<Page>,
    transfers: Vec<Transfer>,
    final_events: Vec<HeadEvent>,
}

fn choose<T: Clone>(all: &[T], pick: usize) -> Option<T> {
    all.get(pick.checked_rem(all.len())?).cloned()
}

impl History {
    fn new() -> Self {
        let config = Config { tx_per_block: 3, queue_tx: 5, ..Config::default() };
        let mut world = World::with(config, 3);
        world.absorbed(0, 1_000);
        world.mine(10);
        (0..6).for_each(|_| _ = world.coin(100 * DISPUTE_FEE));
        let (certificates, pages, transfers, final_events) = Default::default();
        let mut history = Self { world, certificates, pages, transfers, final_events };
        history.take_in_final_events();
        history.pages = history.world.head.set_owners(0, &owners(3));
        history
    }

    fn take_in_final_events(&mut self) {
        let events = self.world.view().events;
        assert!(events.starts_with(&self.final_events), "a final event changed");
        let head = &mut self.world.head;
        for event in &events[self.final_events.len()..] {
            match &event.kind {
                EventKind::Announced { .. } | EventKind::Turned { .. } => {}
                EventKind::Absorbed { entries, .. } => head.credit(0, entries[0].amount),
                EventKind::WithdrawalsPaid { count } => {
                    let unpaid = (head.header.withdrawals.count - count) as usize;
                    head.unpaid.drain(..head.unpaid.len() - unpaid);
                }
            }
        }
        self.final_events = events;
    }

    fn operation(&mut self, kind: u8, pick: usize) -> Option<Operation> {
        let world = &mut self.world;
        let deposit = choose(&world.view().deposits, pick).map(|(id, _)| id);
        let old = choose(&self.certificates, pick);
        Some(match kind {
            1 => world.head.deposit(pick % 3, 50, world.ledger.tip().height + pick as u64 % 20),
            2 => world.head.absorb(&[deposit?]),
            3 => Operation::Recover { deposit: deposit? },
            4 => {
                world.head.withdraw(0, to_stranger(10, 1));
                self.certificates.push(world.head.certify());
                show(self.certificates.last()?.clone())
            }
            5 if world.on_ledger().phase == Phase::Open => show(old?),
            5 => world.fanout(&self.pages[0]),
            6 => world.head.close(0, old),
            7 => contest(old?),
            8 => world.settle(),
            9 => world.clone().settle_last(),
            _ => return None,
        })
    }

    fn take(&mut self, step: Step) {
        match step {
            Step::Offer { kind, pick, fee } => {
                let operation = self.operation(kind, pick);
                let coins = self.world.view().fuel;
                let coin = choose(&coins[..6], pick).unwrap().id;
                let transfer = self.world.spend(&[coin], fee, operation);
                let _ = self.world.ledger.offer(transfer.clone());
                self.transfers.push(transfer);
            }
            Step::Mine(blocks) => self.world.mine(blocks),
            Step::Flood(flood) => self.world.ledger.set_flood(flood),
            Step::RollBack { depth, erased, extra_blocks, pick } => {
                let block =
                    |at| (0..4).filter_map(|i| choose(&self.transfers, pick * at + i)).collect();
                let fork = (0..depth as usize + extra_blocks).map(block).collect();
                self.world.ledger.roll_back(&Rollback { depth, erased, fork }).unwrap();
            }
        }
        self.take_in_final_events();
    }

    /// All that can be read of the chain's state.
    fn observe(&self, ledger: &Ledger) -> impl PartialEq + std::fmt::Debug + use<> {
        let ids = self.transfers.iter().map(Transfer::id);
        let by_id = ids.map(|id| (ledger.deposit(&id), ledger.entry(&EntryId::of_output(id, 0))));
        let members = self.world.head.members.iter().map(|keys| testkit::address(&keys.funds));
        let addresses = members.chain([0, 1, 2, 10].map(stranger));
        let by_address =
            addresses.map(|address| ledger.entries(&address, Asset::COIN, None, usize::MAX));
        let (view, supply) = (ledger.view(&self.world.query()), ledger.counted_supply(Asset::COIN));
        (view, supply, by_id.collect::<Vec<_>>(), by_address.collect::<Vec<_>>())
    }
}

#[derive(Debug, Default)]
pub struct Shelves(Mutex<Rows>);

impl Shelves {
    pub fn store(&self, rows: Rows) {
        let mut all = self.0.lock().unwrap();
        rows.into_iter().for_each(|(shelf, rows)| all.entry(shelf).or_default().extend(rows));
    }
}

impl Archive for Shelves {
    fn get(&self, shelf: Shelf, key: &[u8]) -> Option<Vec<u8>> {
        self.0.lock().unwrap().get(&shelf)?.get(key).cloned()
    }

    fn scan(
        &self,
        shelf: Shelf,
        keys: RangeInclusive<&[u8]>,
        visit: &mut dyn FnMut(&[u8]) -> bool,
    ) {
        let keys = keys.start().to_vec()..=keys.end().to_vec();
        self.0.lock().unwrap().entry(shelf).or_default().range(keys).all(|(_, it)| visit(it));
    }

    fn report_missing(&self) {
        panic!("the ledger misses a row that it never stored");
    }
}

proptest! {
    #![proptest_config(ProptestConfig {
        rng_seed: prop::test_runner::RngSeed::Fixed(1),
        ..ProptestConfig::default()
    })]

    #[test]
    fn a_ledger_that_retires_blocks_and_restarts_from_snapshots_answers_as_one_that_keeps_all(
        steps in prop::collection::vec((step(), 0..4u8), 1..100),
    ) {
        let (mut whole, mut lean) = (History::new(), History::new());
        let shelves = Arc::new(Shelves::default());
        for (step, luck) in steps {
            // The ledger goes on while rows are stored, and a crash may come before it lets go of them.
            let (retirement, rows) = lean.world.ledger.plan_retirement();
            shelves.store(rows);
            whole.take(step.clone());
            lean.take(step);
            let ledger = &mut lean.world.ledger;
            if luck & 1 == 0 {
                ledger.retire(retirement, shelves.clone());
            }
            if luck & 2 == 0 {
                *ledger = Ledger::from_snapshot(&ledger.snapshot(), shelves.clone()).unwrap();
            }
            prop_assert_eq!(whole.observe(ledger), whole.observe(&whole.world.ledger));
        }
        let (kept, lean) = (&mut whole.world.ledger, &mut lean.world.ledger);
        prop_assert!(kept.blocks_from(0).eq(lean.blocks_from(0)));
        for transfer in whole.transfers {
            let (id, tag) = (transfer.id(), transfer.witnesses.last().unwrap().key);
            if let Some(Operation::Deposit(terms)) = transfer.body.operation.as_deref() {
                let tagged = |ledger: &Ledger| {
let tag = (terms.refund, tag);
let mut all = [ledger.old_blocks().tagged_deposits(tag), ledger.recent_tagged_deposits(tag)].concat();
all.sort_by_key(|deposit| deposit.id());
all
};
                prop_assert_eq!(tagged(kept), tagged(lean));
            }
            prop_assert_eq!(kept.transfer(&id), lean.transfer(&id));
            prop_assert_eq!(kept.offer(transfer.clone()), lean.offer(transfer));
        }
    }

    #[test]
    fn value_is_conserved_and_a_rollback_equals_a_replay(
        steps in prop::collection::vec(step(), 1..100),
    ) {
        let mut history = History::new();
        for step in steps {
            let (last_final, is_rollback) =
                (history.world.ledger.last_final(), matches!(step, Step::RollBack { .. }));
            history.take(step);
            let ledger = &history.world.ledger;
            prop_assert!(ledger.counted_supply(Asset::COIN).adds_up());
            prop_assert!(ledger.queued() <= 5 + 1, "besides the head's dispute");
            prop_assert!(ledger.last_final().height >= last_final.height);
            prop_assert_eq!(ledger.block(last_final.height).unwrap().hash, last_final.hash);
            if is_rollback {
                let replayed = ledger.replayed(ledger.tip().height);
                prop_assert_eq!(history.observe(ledger), history.observe(&replayed));
                prop_assert!(ledger.blocks_from(0).eq(replayed.blocks_from(0)));
                prop_assert!(ledger.blocks_from(0).all(|block| block.tx_count() <= 3));
            }
        }
    }
}

#[test]
fn a_snapshot_keeps_its_layout() {
    let mut history = History::new();
    for kind in [1, 2, 4, 6, 0] {
        history.take(Step::Mine(1));
        history.take(Step::Offer { kind, pick: 19, fee: DISPUTE_FEE });
    }
    let ledger = &history.world.ledger;
    let rows = ledger.plan_retirement().1.into_values().flatten();
    let lengths = (ledger.snapshot().len(), rows.map(|(key, row)| key.len() + row.len()).sum());
    assert_eq!(
        lengths,
        (21_089, 4_765usize),
        "after a release, change LAYOUT in ledger-net's cache.rs too"
    );
}
