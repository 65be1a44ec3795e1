//! Random histories in which all members but one lie, and try every stay that they can sign.
//!
//! The honest firm never consents, and the liars have stolen its head key for the lives that they
//! begin. It, the other owners and their payees must get exactly what the first life's header says,
//! each in the very block in which they would without stays.

use std::collections::BTreeSet;
use std::sync::Arc;

use headwater_format::limits::FINALITY_BLOCKS;
use headwater_format::{
    Address, Asset, Certificate, Deposit, DepositId, Entry, EntryId, HeadEvent, HeadId,
    HeadOnLedger, List, Operation, OwnerTotal, Page, Phase, Transfer, ViewQuery, hash_of,
};
use headwater_ledger::testkit::{self, TestHead};
use headwater_ledger::{Config, DepositState, Erased, Flood, Ledger, Rollback};
use headwater_mutants::{ignoring, with_mutant};

use crate::histories::Shelves;
use crate::world::*;

const ASSETS: [Asset; 2] = [Asset::COIN, Asset(1)];
/// The honest firm's place. Member 0 pays the fees.
const HONEST: usize = 1;
/// Above any flood, and any bid of the liars.
const HONEST_FEE: u64 = 4 * DISPUTE_FEE;

struct Dice(u64, u64);

impl Dice {
    fn below(&mut self, end: usize) -> usize {
        self.1 += 1;
        let hash = hash_of("dice", &(self.0, self.1));
        u32::from_le_bytes(*hash.0.first_chunk().unwrap()) as usize % end
    }

    fn one_in(&mut self, times: usize) -> bool {
        self.below(times) == 0
    }

    fn pick<T: Clone>(&mut self, all: &[T]) -> T {
        all[self.below(all.len())].clone()
    }
}

struct History {
    dice: Dice,
    world: World,
    /// What the honest firm has signed, each with its pages.
    signed: Vec<(Certificate, Vec<Page>)>,
    list: List,
    /// The honest firm's, which no header credits.
    deposits: Vec<(DepositId, u64)>,
    /// The first, and each that the liars have tried to begin, with the pages of its header.
    lives: Vec<(TestHead, Vec<Page>)>,
    transfers: Vec<Transfer>,
    final_events: Vec<HeadEvent>,
    seen: BTreeSet<&'static str>,
}

impl History {
    fn new(seed: u64) -> Self {
        let mut dice = Dice(seed, 0);
        let mut world = World::unopened(Config::default(), 5 + dice.below(2)).with_assets(1);
        world.run(world.head.open());
        ASSETS.into_iter().for_each(|asset| world.fund_in(0, (asset, 100_000)));
        let list = List(vec![to_stranger(500, 3), to_stranger(501, 4)]);
        world.head.pay(0, HONEST, 1000);
        world.head.withdraw(HONEST, list.reference(|_| false).entry());
        let deposits = [70, 80, 90].map(|amount| (world.deposit(HONEST, amount), amount));
        let absorb = world.head.absorb(&[deposits[0].0]);
        world.run(absorb);
        world.mine(FINALITY_BLOCKS);
        let mut signed = vec![(world.on_ledger().certificate, Vec::new())];
        for round in 1..4 {
            for asset in ASSETS {
                let (gift, to) = (dice.below(50) as u64, dice.below(5));
                world.head.edit(asset, |it| {
                    it.member_totals[0] -= gift + round;
                    it.member_totals[to] += gift;
                    it.member_totals[HONEST] += round;
                });
            }
            let owner = |at| OwnerTotal {
                asset: ASSETS[at as usize % 2],
                ..OwnerTotal::new(stranger(at).owner, round)
            };
            let owners = Vec::from_iter((0..dice.pick(&[0, 3, 260])).map(owner));
            let pages = world.head.set_owners(0, &owners);
            world.head.withdraw(HONEST, to_stranger(502, round));
            signed.push((world.head.certify(), pages));
        }
        let lives = vec![(world.head.clone(), Vec::new())];
        let (transfers, final_events, seen) = Default::default();
        Self {
            dice,
            world,
            signed,
            list,
            deposits: deposits.into(),
            lives,
            transfers,
            final_events,
            seen,
        }
    }

    fn first(&self) -> HeadId {
        self.world.head.id
    }

    fn honest_address(&self) -> Address {
        testkit::address(&self.world.head.members[HONEST].funds)
    }

    fn has_ended(&self, life: HeadId) -> bool {
        let ledger = &self.world.ledger;
        ledger.head_status(life).is_some_and(|it| it.settled_height.is_some())
            || ledger.lives(life).is_some_and(|it| it.ending_of(life).is_some())
    }

    fn stay(&mut self, life: &TestHead, on_ledger: &HeadOnLedger) -> Option<Operation> {
        let (dice, members) = (&mut self.dice, life.members.len());
        let honest =
            life.manifest.member_funded_by(&self.world.head.members[HONEST].funds.public());
        let keeps_honest = dice.one_in(4);
        let gone = (0..members)
            .filter(|it| if Some(*it) == honest { !keeps_honest } else { dice.one_in(6) });
        let (gone, mut on_ledger) = (Vec::from_iter(gone), on_ledger.clone());
        if life.id == self.first() && self.dice.one_in(4) {
            on_ledger.certificate = self.dice.pick(&self.signed).0;
        }
        let stayers = headwater_format::Stayers::without(&life.manifest, &gone);
        let try_it = || {
            on_ledger.next_life(&life.manifest, &stayers).ok().map(|_| life.stay(&on_ledger, &gone))
        };
        let (mut stay, mut next) =
            ignoring("a-minority-stays", try_it).filter(|_| gone.len() < members)?;
        if let Some(at) = stayers.places().position(|it| Some(it) == honest) {
            stay.consents[at] = stayers.consent(&life.manifest, &next.members[at].head);
        }
        if self.dice.one_in(5) && next.header.withdrawals.total > 0 {
            next.header.withdrawals.total -= 1;
            next.header.member_totals[0] += 1;
            stay.certificate = next.sign(next.header.clone(), next.unpaid.clone());
        }
        if self.lives.iter().all(|it| it.0.id != next.id) {
            self.lives.push((next, Vec::new()));
        }
        Some(Operation::Stay(Box::new(stay)))
    }

    /// In a later life the liars have all keys, and sign whatever adds up.
    fn forge(&mut self, at: usize, on_ledger: &HeadOnLedger) -> Operation {
        let (head, pages) = &mut self.lives[at];
        (head.header, head.unpaid) =
            (on_ledger.certificate.header.clone(), on_ledger.certificate.unpaid.clone());
        head.unpaid.drain(..if self.dice.one_in(4) { head.unpaid.len() } else { 0 });
        let (asset, has) = (self.dice.pick(&ASSETS), head.header.member_amounts(0));
        match self.dice.below(6) {
            0 => return head.absorb(&[self.dice.pick(&self.deposits).0]),
            1 => head.credit(0, self.dice.pick(&self.deposits).1),
            2 if head.header.totals(asset).withdrawn > 0 => head.edit(asset, |it| {
                it.withdrawn -= 1;
                it.member_totals[0] += 1;
            }),
            3 if has.of(asset) > 0 && head.unpaid.len() < 60 => {
                head.withdraw(0, Entry { asset, ..to_stranger(900, 1) });
            }
            4 if has.of(Asset::COIN) > 9 => {
                *pages = head.set_owners(0, &[OwnerTotal::new(stranger(901).owner, 9)]);
            }
            _ => head.header.last = self.dice.one_in(4),
        }
        match (head.certify(), self.dice.below(3)) {
            (last, _) if last.header.last => Operation::Settle { head: head.id, last: Some(last) },
            (certificate, 0) => head.close(0, Some(certificate)),
            (certificate, 1) => contest(certificate),
            (certificate, _) => show(certificate),
        }
    }

    fn lie(&mut self) -> Option<()> {
        let ledger = &self.world.ledger;
        let shown = (0..self.lives.len()).filter(|&at| ledger.head(self.lives[at].0.id).is_some());
        let shown = Vec::from_iter(shown);
        let at = if self.dice.one_in(4) { self.dice.pick(&shown) } else { *shown.last()? };
        let (life, pages) = self.lives[at].clone();
        let on_ledger = ledger.head(life.id)?;
        let (certificate, first_pages) = self.dice.pick(&self.signed);
        let operation = match self.dice.below(12) {
            0..5 => self.stay(&life, &on_ledger)?,
            5 => life.close(0, (at == 0).then_some(certificate)),
            6 if self.dice.one_in(4) => Operation::Settle { head: life.id, last: None },
            6 | 7 => {
                let page = [pages, first_pages].concat().into_iter().nth(self.dice.below(2))?;
                Operation::Fanout { head: self.dice.pick(&self.lives).0.id, page }
            }
            _ if at == 0 => contest(certificate),
            _ => self.forge(at, &on_ledger),
        };
        let fee = DISPUTE_FEE * self.dice.pick(&[1, 1, 2, 3]);
        self.world.payer = life.members[0].head.clone();
        let transfer = self.world.transfer(fee, operation);
        let _ = self.world.ledger.offer(transfer.clone());
        self.transfers.push(transfer);
        Some(())
    }

    /// All that the honest firm and the other owners could do in the next block if there were no stays.
    fn due(&self) -> Vec<Operation> {
        let (head, ledger, on_ledger) = (self.first(), &self.world.ledger, self.world.on_ledger());
        let mut due = Vec::new();
        if ledger.balance(&stranger(500)) == 0 {
            due.push(Operation::Payout { head, number: 0, list: self.list.clone() });
        }
        let open =
            self.deposits.iter().filter(|it| self.world.state_of(it.0) == Some(DepositState::Open));
        let recovered = open.filter(|_| on_ledger.phase != Phase::Open);
        due.extend(recovered.map(|it| Operation::Recover { deposit: it.0 }));
        if self.has_ended(head) {
            let is_unpaid = |it: &&Page| {
                ledger.entry(&EntryId::of_owner_payout(head, it.index * 256)).is_none()
            };
            let pages = self.settled_on().1.iter().filter(is_unpaid);
            due.extend(pages.map(|page| Operation::Fanout { head, page: page.clone() }));
        } else if matches!(on_ledger.phase, Phase::Closed { blocks_left: 0, .. }) {
            due.push(self.world.settle());
        }
        due
    }

    fn settled_on(&self) -> &(Certificate, Vec<Page>) {
        let header = self.world.on_ledger().certificate.header;
        self.signed.iter().find(|it| it.0.header == header).expect("the firm has signed it")
    }

    /// Whatever is queued or flooded, one block does it.
    fn claim(&mut self, one_in: usize) {
        let due = self.due();
        let chosen = Vec::from_iter(due.into_iter().filter(|_| self.dice.one_in(one_in)));
        for operation in &chosen {
            let refusal = self.world.bid(HONEST_FEE, operation.clone()).err();
            // One of its own may be back in the queue after a rollback.
            assert!(refusal.as_ref().is_none_or(|it| it.is_competition()), "{refusal:?}");
        }
        self.world.mine(1);
        assert!(self.due().iter().all(|it| !chosen.contains(it)), "an exit was delayed");
    }

    fn step(&mut self) {
        match self.dice.below(20) {
            0..11 => _ = self.lie(),
            11..15 => self.claim(4),
            15..17 => self.world.mine(self.dice.pick(&[1, FINALITY_BLOCKS, WINDOW])),
            17 => {
                let fee = DISPUTE_FEE * self.dice.pick(&[1, 3]);
                self.world.ledger.set_flood(Flood { fee, blocks: self.dice.below(6) as u64 });
            }
            _ => self.roll_back(),
        }
    }

    fn roll_back(&mut self) {
        let (ledger, dice) = (&mut self.world.ledger, &mut self.dice);
        let depth = dice.below(1 + (ledger.tip().height - ledger.last_final().height) as usize);
        let erased = dice.pick(&[Erased::Requeue, Erased::Drop]);
        let blocks = if erased == Erased::Drop { depth } else { dice.below(depth + 2) };
        let recent = &self.transfers[self.transfers.len().saturating_sub(12)..];
        let mut block = || Vec::from_iter(recent.iter().filter(|_| dice.one_in(8)).cloned());
        let fork = (0..blocks).map(|_| block()).collect();
        let had_stayed = ledger.lives(self.world.head.id).is_some();
        ledger.roll_back(&Rollback { depth: depth as u64, erased, fork }).unwrap();
        if had_stayed && ledger.lives(self.world.head.id).is_none() {
            self.seen.insert("an erased stay");
        }
    }

    fn check(&mut self) {
        let (view, ledger) = (self.world.view(), &self.world.ledger);
        assert!(view.events.starts_with(&self.final_events), "a final event changed");
        let header = &self.settled_on().0.header;
        let has_ended = self.has_ended(self.first());
        for asset in ASSETS {
            let is_back = |id| {
                !matches!(
                    self.world.state_of(id),
                    Some(DepositState::Open | DepositState::Absorbed { .. })
                )
            };
            let back = self.deposits.iter().filter(|it| asset.is_coin() && is_back(it.0));
            let total = header.totals(asset).member_totals[HONEST] * u64::from(has_ended);
            let owed = total + back.map(|it| it.1).sum::<u64>();
            assert_eq!(ledger.balance_in(&self.honest_address(), asset), owed);
        }
        let status = ledger.head_status(self.first()).unwrap();
        assert_eq!(status.withdrawal_is_final(header.withdrawals.count, None), None);
        assert_eq!((status.absorbed, status.manifest.edition()), (3, 0));
        if let Some(lives) = &view.lives {
            assert!(matches!(view.phase(), Some(Phase::Closed { blocks_left: 0, .. })));
            assert!(view.events.iter().all(|it| it.height <= lives.ended[0].height));
            assert!(
                2 * lives.manifest_after(&lives.ended[0]).members.len()
                    > header.member_totals.len()
            );
            self.seen.insert(if lives.ended.len() > 1 { "a second stay" } else { "a stay" });
            if self.has_ended(lives.manifest.life()) {
                self.seen.insert("a later life's settlement");
            }
        }
        self.final_events = view.events;
    }

    fn end(&mut self) {
        self.world.ledger.set_flood(Flood::default());
        self.world.payer = self.world.head.members[HONEST].head.clone();
        let _ = self.world.bid(HONEST_FEE, self.world.head.close(HONEST, None));
        self.world.mine(2 + WINDOW);
        (0..2).for_each(|_| self.claim(1));
        self.check();
        assert!(self.has_ended(self.first()) && self.due().is_empty());
        let ((certificate, pages), ledger) = (self.settled_on(), &self.world.ledger);
        let owners = Vec::from_iter(pages.iter().flat_map(|page| &page.owners));
        for at in 0..260 {
            let owed = owners.get(at as usize).map_or(0, |it| it.total);
            assert_eq!(ledger.balance_in(&stranger(at), ASSETS[at as usize % 2]), owed);
        }
        let withdrawn = (1..certificate.header.withdrawals.count).sum();
        assert_eq!([500, 501, 502].map(|it| ledger.balance(&stranger(it))), [3, 4, withdrawn]);
        let coins = certificate.header.member_totals[HONEST];
        assert_eq!(ledger.balance(&self.honest_address()), coins + 240);
    }

    fn observe(&self, ledger: &Ledger) -> impl PartialEq + std::fmt::Debug + use<> {
        let of = |(life, _): &(TestHead, _)| {
            let query = ViewQuery { head: life.id, ..self.world.query() };
            (ledger.view(&query), ledger.head_status(life.id))
        };
        (Vec::from_iter(self.lives.iter().map(of)), ledger.queued())
    }

    /// Retires what is final, and starts again from a snapshot.
    fn restart(&mut self, shelves: &Arc<Shelves>) {
        let before = self.observe(&self.world.ledger);
        let ledger = &mut self.world.ledger;
        let (retirement, rows) = ledger.plan_retirement();
        shelves.store(rows);
        ledger.retire(retirement, shelves.clone());
        *ledger = Ledger::from_snapshot(&ledger.snapshot(), shelves.clone()).unwrap();
        assert_eq!(self.observe(&self.world.ledger), before);
    }
}

fn run(seeds: std::ops::Range<u64>) -> BTreeSet<&'static str> {
    let mut seen = BTreeSet::new();
    for seed in seeds {
        let (mut history, shelves) = (History::new(seed), Arc::default());
        // A deposit that was signed for the first life, and lands late.
        let refund = stranger(600);
        let late = Deposit {
            head: history.first(),
            entries: vec![Entry::new(5, refund)],
            refund,
            deadline: FAR_DEADLINE,
        };
        for _ in 0..250 {
            history.step();
            history.check();
            if history.dice.one_in(25) {
                history.restart(&shelves);
            }
        }
        history.end();
        let deposit = history.world.run(Operation::Deposit(late)).id();
        history.world.run(Operation::Recover { deposit });
        seen.append(&mut history.seen);
    }
    seen
}

#[test]
fn no_stay_takes_from_forges_income_for_or_delays_one_who_did_not_consent() {
    let seeds = std::env::var("STAY_SEEDS").map_or(40, |it| it.parse().unwrap());
    let all = ["a later life's settlement", "a second stay", "a stay", "an erased stay"];
    assert_eq!(run(0..seeds), all.into());
}

#[test]
fn these_histories_show_the_harm_without_each_rule() {
    for rule in [
        "stay-by-head-keys",
        "a-minority-stays",
        "pages-not-set-aside",
        "deposit-names-no-life",
        "payouts-name-no-life",
        "lists-wait-for-the-new-life",
        "stay-keeps-a-settle-out",
    ] {
        assert_eq!(with_mutant(rule, || run(0..200)), None, "{rule}");
    }
}
