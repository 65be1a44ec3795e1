//! A head of lone nodes and groups that goes on without some members, for up to three stays.
//!
//! Firms vanish, fall silent with a certificate that nobody else has, or are left out while they run.
//! Stayers lie, crash and lose their disks, the ledger rolls back and is flooded, and amendments come in between.

mod amending;
mod clients;
mod faults;
mod judge;
mod running;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

use headwater_format::limits::{
    FINALITY_BLOCKS, MAX_DEPOSIT_ENTRIES, MIN_WINDOW_BLOCKS, PAGE_OWNERS,
};
use headwater_format::{
    Address, Asset, Deposit, DepositId, Entry, EntryId, Hash, HeadOnLedger, HeaderRef, Manifest,
    Operation, Phase, SecretKey, Stayers, Terms,
};
use headwater_head::{Event, Request, StayOrder, Ticket};
use headwater_ledger::testkit::{self, LEDGER_ID, TestHead, TestMember, address};
use headwater_ledger::{Config, DepositState};
use headwater_store::{FakeDisk, StoreConfig};

use self::clients::{COIN, Clients, Coin};
use crate::dice::Dice;
use crate::findings::Fingerprint;
use crate::members::fuel;
use crate::members::tower::Tower;
use crate::members::world::{BLOCK_US, Firm, World};
use crate::{Outcome, Paths, Verdict};

const OUTSIDE_OWNERS: u64 = 2;
const COINS: usize = 12;
/// For any one thing that a story waits for.
const PATIENCE_BLOCKS: u64 = 200 + MIN_WINDOW_BLOCKS;
/// A stay must succeed if all is well for so many blocks before the window ends.
const CALM_BLOCKS: u64 = 2 * FINALITY_BLOCKS;
const FIRST_ORDER: Ticket = 1 << 50;

pub fn simulate_stays(seed: u64) -> Outcome {
    let mut dice = Dice::new(seed);
    let plan = Plan {
        firms: dice.one_of(&[2, 3, 3, 3, 4, 5]),
        group_percent: dice.one_of(&[0, 0, 0, 30, 70]),
        has_asset: dice.percent(50),
        has_crowd: dice.percent(10),
        tower_percent: dice.one_of(&[0, 50, 100]),
        stall_limit_blocks: dice.one_of(&[60, 10_000, 10_000]),
        checkpoint_transfers: dice.one_of(&[1, 30, 100_000]),
        history_bytes: dice.one_of(&[96 << 10, 4 << 20]),
    };
    let mut story = Story::new(plan, dice);
    let (verdict, mut fingerprint) = (story.live(), Fingerprint::default());
    fingerprint.mix((story.world.ledger.tip().hash, &story.clients.answered_for));
    Outcome { verdict, paths: story.paths, fingerprint: fingerprint.value() }
}

fn depositor() -> SecretKey {
    testkit::key("depositor", 0)
}

fn refund_address() -> Address {
    address(&testkit::key("refunds", 0))
}

struct Plan {
    firms: usize,
    group_percent: u64,
    /// Besides the coin.
    has_asset: bool,
    /// So many outside owners that they take two pages.
    has_crowd: bool,
    tower_percent: u64,
    stall_limit_blocks: u64,
    checkpoint_transfers: u64,
    history_bytes: u64,
}

struct Story {
    world: World,
    clients: Clients,
    paths: Paths,
    /// That of the highest certificate, or of a later life that is final, and the firms in it.
    manifest: Manifest,
    members: Vec<usize>,
    proposed: Option<Manifest>,
    has_called_joiner: bool,
    /// Nobody starts these firms again.
    away: BTreeSet<usize>,
    /// Nor these nodes.
    down: BTreeSet<usize>,
    is_paying: bool,
    /// Each operator gives its order until its node has accepted it.
    orders: BTreeMap<usize, StayOrder>,
    accepted: BTreeSet<usize>,
    /// The requests that carry the present orders, with their firms.
    ordering: BTreeMap<Ticket, usize>,
    requests: Ticket,
    has_crowd: bool,
    /// The headers that stayers have signed.
    votes: BTreeSet<Hash>,
    /// These nodes have asked to be started again.
    restarting: BTreeSet<usize>,
    /// The firms that an amendment was to remove.
    leavers: BTreeSet<usize>,
    /// Only one firm loses data between two snapshots that all have saved.
    may_lose_data: bool,
    /// Each with its firm and edition.
    backups: Vec<(usize, u32, FakeDisk)>,
    /// With their values.
    deposits: BTreeMap<DepositId, (Asset, u64)>,
    /// Snapshots that these firms have let their clients see.
    shown: Vec<(usize, HeaderRef)>,
}

impl Story {
    fn new(plan: Plan, mut dice: Dice) -> Self {
        let mut ledger = testkit::ledger(Config { block_ms: BLOCK_US / 1000, ..Config::default() });
        let Plan { stall_limit_blocks, checkpoint_transfers, history_bytes, .. } = plan;
        let terms = Terms { stall_limit_blocks, checkpoint_transfers, ..testkit::terms() };
        let head = TestHead::new(LEDGER_ID, 0, plan.firms, terms);
        let TestHead { manifest, mut members, .. } =
            if plan.has_asset { head.with_assets(&mut ledger, 1) } else { head };
        members.push(TestMember::new(plan.firms, 0));
        let mut firms = Vec::new();
        for (number, keys) in (0..).zip(&members) {
            let (mut firm, tower_key) =
                (Firm::new(keys.clone(), &manifest, dice.any()), testkit::key("tower", number));
            firm.tower =
                dice.percent(plan.tower_percent).then(|| Tower::new(&manifest, &tower_key));
            // Enough for three stays.
            (0..6).for_each(|_| {
                [&keys.fuel, &tower_key].into_iter().for_each(|it| fuel(&mut ledger, it, &terms))
            });
            firms.push(firm);
        }
        let outside = (0..OUTSIDE_OWNERS).map(|it| testkit::key("outside owner", it));
        let clients = Clients::new(
            manifest.head_id(),
            members.iter().map(|it| it.funds.clone()).chain(outside).collect(),
        );
        let mut world = World::new(ledger, firms, dice);
        for firm in 0..members.len() {
            if world.dice.percent(plan.group_percent) {
                world.make_group(firm);
            }
        }
        world.store = StoreConfig { history_bytes, segment_bytes: history_bytes / 12 };
        let (paths, away, is_paying, orders, accepted, restarting) = <_>::default();
        let (may_lose_data, backups, deposits, shown, votes) = <_>::default();
        let members = (0..plan.firms).collect();
        Self {
            world,
            clients,
            paths,
            manifest,
            members,
            proposed: None,
            has_called_joiner: false,
            away,
            down: BTreeSet::new(),
            is_paying,
            orders,
            accepted,
            ordering: BTreeMap::new(),
            requests: 0,
            has_crowd: plan.has_crowd,
            restarting,
            leavers: BTreeSet::new(),
            may_lose_data,
            backups,
            deposits,
            shown,
            votes,
        }
    }

    fn live(&mut self) -> Verdict {
        self.open()?;
        for _ in 0..self.world.dice.one_of(&[1, 1, 2, 3]) {
            if self.world.dice.percent(30) {
                self.world.pays_no_lists.extend(0..self.world.firm_count());
            }
            self.pay_for_a_while()?;
            match self.world.dice.index(6) {
                0 => self.amend()?,
                1 | 2 => self.begin_amending()?,
                _ => {}
            }
            if !self.lose_members()? {
                return self.judge();
            }
            self.go_on()?;
        }
        self.pay_for_a_while()?;
        if self.world.dice.percent(25) {
            self.amend()?;
        }
        if self.world.dice.percent(50) { self.betray() } else { self.end() }
    }

    fn open(&mut self) -> Verdict {
        self.run_until("the head to open", |it| {
            it.world.ledger.head(it.manifest.life()).is_some()
        })?;
        let crowd = (0..if self.has_crowd { PAGE_OWNERS as u64 } else { 0 })
            .map(|it| Entry::new(COIN, address(&testkit::key("crowd", it))));
        for some in Vec::from_iter(crowd).chunks(MAX_DEPOSIT_ENTRIES) {
            self.deposit_entries(some.into());
        }
        self.fund()
    }

    fn deposit(&mut self, owners: &[usize], asset: Asset) -> DepositId {
        let entry = |&it: &usize| Entry { amount: COIN, address: self.clients.address(it), asset };
        self.deposit_entries(owners.iter().map(entry).collect())
    }

    fn deposit_entries(&mut self, entries: Vec<Entry>) -> DepositId {
        let (head, ledger) = (self.manifest.life(), &mut self.world.ledger);
        let deadline = ledger.tip().height + PATIENCE_BLOCKS;
        let value = (entries[0].asset, COIN * entries.len() as u64);
        let deposit = Deposit { head, entries, refund: refund_address(), deadline };
        let transfer = testkit::funded(ledger, &depositor(), 1, Operation::Deposit(deposit));
        let id = transfer.id();
        ledger.offer(transfer).expect("the deposit is sound");
        self.deposits.insert(id, value);
        id
    }

    /// Gives the members and the outside owners new coins, in each asset.
    fn fund(&mut self) -> Verdict {
        let all =
            self.members.iter().copied().chain(self.world.firm_count()..self.clients.owners.len());
        let owners = Vec::from_iter(all.cycle().take(COINS));
        let units = self.manifest.units();
        let made =
            Vec::from_iter(units.iter().map(|it| (self.deposit(&owners, it.asset), it.asset)));
        self.run_until("the deposits", |it| {
            let credited = it.highest().header.deposits.count;
            made.iter().all(|(id, _)| {
                let state = it.world.ledger.deposit(id).map(|it| it.state);
                matches!(state, Some(DepositState::Absorbed { number }) if number < credited)
            })
        })?;
        let made_in = self.highest().number();
        for (id, asset) in made {
            let entry = |at| EntryId::of_deposit(id, at);
            let coin = |(at, &owner)| Coin { entry: entry(at), owner, made_in, asset, taker: None };
            self.clients.coins.extend(owners.iter().enumerate().map(coin));
        }
        Ok(())
    }

    fn pay_for_a_while(&mut self) -> Verdict {
        self.is_paying = true;
        for _ in 0..2 {
            let pause_us = self.world.dice.up_to(10 * BLOCK_US);
            self.run_us(pause_us)?;
            let firm = self.world.dice.one_of(&self.members);
            let node = self.world.any_node(firm);
            self.back_up(node);
        }
        self.may_lose_data = true;
        Ok(())
    }

    fn on_ledger(&self) -> HeadOnLedger {
        self.world.ledger.head(self.manifest.life()).expect("the head has opened")
    }

    /// Nothing while the life is open, and 0 once its window is over.
    fn blocks_left(&self) -> Option<u64> {
        match self.on_ledger().phase {
            Phase::Open => None,
            Phase::Closed { blocks_left, .. } => Some(blocks_left),
            Phase::Settled { .. } => Some(0),
        }
    }

    fn is_settled(&self) -> bool {
        matches!(self.on_ledger().phase, Phase::Settled { height, .. } if height <= self.world.ledger.last_final().height)
    }

    /// At the tip.
    fn has_ended(&self) -> bool {
        let lives = self.world.ledger.lives(self.manifest.life());
        lives.is_some_and(|it| it.ending_of(self.manifest.life()).is_some())
            || matches!(self.on_ledger().phase, Phase::Settled { .. })
    }

    fn order_for(&self, firm: usize, stayers: &[usize]) -> StayOrder {
        let places = (0..).zip(&self.members).filter(|it| stayers.contains(it.1));
        let stayers = Stayers(places.map(|it| it.0).collect());
        StayOrder::new(&self.manifest, stayers, &self.world.firms[firm].keys.funds)
    }

    fn order(&mut self, stayers: &[usize]) {
        self.orders = stayers.iter().map(|&it| (it, self.order_for(it, stayers))).collect();
        (self.accepted, self.ordering) = Default::default();
    }

    /// Nobody waits for its reply.
    fn request(&mut self, node: usize, request: Request) -> Ticket {
        self.requests += 1;
        let ticket = FIRST_ORDER + self.requests;
        self.world.tell(node, Event::Request { ticket, request });
        ticket
    }

    fn vanish(&mut self, firm: usize) {
        self.world.trace(firm, "vanishes");
        self.away.insert(firm);
        self.world.nodes_of(firm).into_iter().for_each(|it| self.world.lose_power(it));
        self.world.dumb.remove(&firm);
    }

    /// Until the life has ended for good. Returns whether a stay has ended it.
    fn lose_members(&mut self) -> Verdict<bool> {
        let is_amending = self.proposed.is_some() || self.highest().header.changing().is_some();
        let (mut stayers, mut gone) = (self.members.clone(), Vec::new());
        while 2 * (stayers.len() - 1) > self.members.len() && self.world.dice.percent(75) {
            gone.push(stayers.remove(self.world.dice.index(stayers.len())));
        }
        self.paths.reach_if(gone.is_empty(), "all were to stay");
        if !is_amending && self.world.dice.percent(40) {
            let owner = self.world.dice.one_of(&self.members);
            let asset = Asset(self.world.dice.index(self.manifest.units().len()) as u32);
            self.deposit(&[owner], asset);
            let pause_us = self.world.dice.within(0..=3 * FINALITY_BLOCKS * BLOCK_US);
            self.run_us(pause_us)?;
        }
        // Each of these still hears, and so may get a certificate that nobody else has.
        let lost = Vec::from_iter(gone.iter().copied().filter(|_| self.world.dice.percent(80)));
        self.world.dumb.extend(lost.iter().map(|&it| (it, false)));
        let pause_us = self.world.dice.within(0..=if is_amending { 1 } else { 10 } * BLOCK_US);
        self.run_us(pause_us)?;
        lost.iter().for_each(|&it| self.vanish(it));
        let liar = self.world.dice.one_of(&self.members);
        if self.world.dice.percent(25) {
            self.close_stale(liar);
        } else if !lost.is_empty() && self.manifest.terms.stall_limit_blocks < PATIENCE_BLOCKS {
            self.clients.begin_any(&stayers, &mut self.world);
            // The coins may have run out, and an idle head does not close.
            self.run_until("the stall to close the head", |it| {
                it.blocks_left().is_some() || it.clients.open().next().is_none()
            })?;
        }
        self.order(&stayers);
        self.world.pays_no_pages = self.world.dice.percent(30);

        let dice = &mut self.world.dice;
        let (fault_percent, is_harsh) = (dice.one_of(&[0, 5, 15]), dice.percent(40));
        let moments = [0, 0, 1, 2, dice.within(3..=MIN_WINDOW_BLOCKS), u64::MAX, u64::MAX];
        let (contest_at, show_at) = (dice.one_of(&moments), dice.one_of(&moments));
        let mut must_stay = !is_harsh && contest_at > 2 && !is_amending;
        if dice.percent(8) {
            self.paths.reach("a stayer never signed");
            (_, must_stay) = (self.orders.remove(&dice.one_of(&stayers)), false);
        }
        let mut erases_after = dice.percent(25).then(|| dice.within(0..=FINALITY_BLOCKS - 2));
        let (life, mut overdue) = (self.manifest.life(), 0);
        for block in 0..4 * PATIENCE_BLOCKS {
            // With a joiner, they may be too few.
            if is_amending && block > PATIENCE_BLOCKS && self.manifest.life() == life {
                // The liar may have left meanwhile.
                self.close_stale(if self.members.contains(&liar) { liar } else { self.members[0] });
            }
            let has_stayed = self.manifest.life() != life;
            if has_stayed || self.is_settled() {
                self.paths.reach_if(
                    is_amending && !has_stayed,
                    "an amendment was under way, and a stay failed",
                );
                require!(
                    Progress,
                    has_stayed || !must_stay,
                    "the stay failed, though all was well"
                );
                require!(P5, is_harsh || overdue <= 1, "the settlement was {overdue} blocks late");
                self.paths.reach(if has_stayed { "a stay was final" } else { "a stay failed" });
                let has_lists = has_stayed && !self.on_ledger().lists.is_empty();
                self.paths.reach_if(has_lists, "a list of withdrawals waited through a stay");
                self.world.pays_no_pages &= has_stayed;
                self.world.pays_no_lists.clear();
                return Ok(has_stayed);
            }
            let (left, has_ended) = (self.blocks_left(), self.has_ended());
            overdue += u64::from(left == Some(0) && !has_ended);
            let lives = self.world.ledger.lives(life);
            if let Some(ended) = lives.as_ref().and_then(|it| it.ending_of(life))
                && let depth = self.world.ledger.tip().height + 1 - ended.height
                && erases_after.take_if(|it| depth == *it + 1 && !is_harsh).is_some()
            {
                // Guards must have seen it, and it must then land again.
                self.run_us(BLOCK_US / 2)?;
                self.roll_back_by(self.world.ledger.tip().height + 1 - ended.height);
                overdue = 0;
            }
            if left == Some(contest_at)
                && self.offer_as(liar, Operation::Contest { certificate: self.highest() })
            {
                self.paths.reach("a hidden certificate was offered in a contest");
            }
            if left == Some(show_at) && (has_ended || show_at > CALM_BLOCKS || !must_stay) {
                let firm = self.world.dice.one_of(&stayers);
                self.show_highest(firm);
            }
            if (is_harsh || left > Some(CALM_BLOCKS)) && self.world.dice.percent(fault_percent) {
                self.suffer(&stayers);
            }
            self.run_us(BLOCK_US)?;
        }
        broken!(P5, "the life did not end")
    }

    /// Every stayer saves again, and every transfer ends.
    fn go_on(&mut self) -> Verdict {
        let (members, fault_percent) = (self.members.clone(), self.world.dice.one_of(&[0, 30]));
        for _ in 0..10 {
            if self.world.dice.percent(fault_percent) {
                self.suffer(&members);
            }
            let pause_us = self.world.dice.up_to(2 * BLOCK_US);
            self.run_us(pause_us)?;
        }
        for firm in members.into_iter().filter(|_| fault_percent > 0) {
            // As its operator may, at any time.
            if self.world.dice.percent(30) {
                self.world.firms[firm].manifest = self.manifest.clone();
            }
        }
        if let Some(firm) = self.away.first().copied().filter(|_| self.world.dice.percent(50)) {
            self.paths.reach("a lost firm came back");
            self.away.remove(&firm);
            if self.world.firms[firm].group.is_none() && self.world.dice.percent(50) {
                self.paths.reach("a lost firm came back with an old or empty disk");
                self.lose_disk(firm);
                self.save_again()?;
                return self.await_payout(firm);
            }
        }
        self.save_again()
    }

    /// It has the state on which a stay paid it out, and has been given nothing later.
    fn await_payout(&mut self, firm: usize) -> Verdict {
        let has_paid = |it: &(&Manifest, _)| {
            self.is_in(firm, self.manifest.at(it.0.edition() - 1)) && !self.is_in(firm, it.0)
        };
        let Some(last) = self.manifest.stays().find(has_paid).map(|it| it.1.after.number) else {
            return Ok(());
        };
        // A stayer answers its calls with the head key that it had then.
        let then = self.manifest.stays().find(has_paid).expect("it was found").0;
        if self.manifest.members.iter().any(|it| then.members.contains(it)) {
            self.run_until("a lost firm's last state", |it| {
                it.world.firms[firm].process.as_ref().is_some_and(|it| it.saved == last)
            })?;
        }
        let given = self.world.given_in_calls.get(&firm).copied().unwrap_or(0);
        require!(P1, given <= last, "firm {firm} was given snapshot {given} of a later life");
        Ok(())
    }

    fn save_again(&mut self) -> Verdict {
        let edition = self.manifest.edition();
        self.run_until("the new life", |it| it.highest().header.edition() == edition)?;
        self.fund()?;
        let (past, members) = (Some(self.highest().number()), self.members.clone());
        self.is_paying = true;
        self.run_until("every stayer to save", |it| {
            members.iter().all(|firm| it.clients.answered_for.get(firm).copied() > past)
        })?;
        self.is_paying = false;
        self.run_until("the last answers", |it| it.clients.open().next().is_none())?;
        self.world.pays_no_pages &= self.world.dice.percent(30);
        members
            .into_iter()
            .flat_map(|it| self.world.nodes_of(it))
            .try_for_each(|it| self.check_history(it))
    }

    /// The others close with a stale certificate, and only one guard works: a node's, or its watchtower's.
    fn betray(&mut self) -> Verdict {
        let honest = self.world.dice.one_of(&self.members);
        let liar = *self.members.iter().find(|&&it| it != honest).expect("two or more stay");
        // A group's may be a moment behind.
        let Firm { tower, group, .. } = &self.world.firms[honest];
        let leaves_it_to_tower = tower.is_some() && group.is_none() && self.world.dice.percent(60);
        self.paths.reach_if(leaves_it_to_tower, "a watchtower alone guarded a later life");
        for firm in 0..self.world.firm_count() {
            if firm != honest || leaves_it_to_tower {
                self.vanish(firm);
            }
            self.world.firms[firm]
                .tower
                .iter_mut()
                .for_each(|it| it.is_down = firm != honest || !leaves_it_to_tower);
        }
        self.close_stale(liar);
        self.run_until("the settlement", |it| it.is_settled())?;
        // Only they have the pages.
        self.away.clear();
        self.world.pays_no_pages = false;
        self.judge()
    }

    fn end(&mut self) -> Verdict {
        let firm = self.world.dice.one_of(&self.members);
        let node = self.world.any_node(firm);
        self.request(node, Request::Close);
        self.world.pays_no_pages = false;
        self.run_until("the settlement", |it| it.is_settled())?;
        self.judge()
    }
}
