//! A head of lone nodes that goes on without some members, for up to three stays.
//!
//! Firms vanish, fall silent with a certificate that nobody else has, or are left out while they run.
//! Stayers lie, crash and lose their disks, the ledger rolls back, and amendments come in between.

mod amending;
mod clients;
mod faults;
mod judge;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

use headwater_format::limits::{FINALITY_BLOCKS, MIN_WINDOW_BLOCKS};
use headwater_format::{
    Address, Certificate, Changing, Deposit, DepositId, Entry, EntryId, Hash, HeadOnLedger,
    HeaderRef, Manifest, Operation, Phase, Stayers, Terms,
};
use headwater_head::{Event, Halt, Notice, Reply, Request, StayOrder, Ticket};
use headwater_ledger::Config;
use headwater_ledger::testkit::{self, LEDGER_ID, TestHead, TestMember, address};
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
const TICK_US: u64 = 10_000;
/// For any one thing that a story waits for.
const PATIENCE_BLOCKS: u64 = 200 + MIN_WINDOW_BLOCKS;
/// A stay must succeed if all is well for so many blocks before the window ends.
const CALM_BLOCKS: u64 = 2 * FINALITY_BLOCKS;
const FIRST_ORDER: Ticket = 1 << 50;

pub fn simulate_stays(seed: u64) -> Outcome {
    let mut dice = Dice::new(seed);
    let plan = Plan {
        firms: dice.one_of(&[2, 3, 3, 3, 4, 5]),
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

fn refund_address() -> Address {
    address(&testkit::key("refunds", 0))
}

struct Plan {
    firms: usize,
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
    is_paying: bool,
    /// Each operator gives its order until its node has accepted it.
    orders: BTreeMap<usize, StayOrder>,
    accepted: BTreeSet<usize>,
    /// The headers that stayers have signed.
    votes: BTreeSet<Hash>,
    /// These nodes have asked to be started again.
    restarting: BTreeSet<usize>,
    /// Only one firm loses data between two snapshots that all have saved.
    may_lose_data: bool,
    /// Each with its firm and edition.
    backups: Vec<(usize, u32, FakeDisk)>,
    /// With their values.
    deposits: BTreeMap<DepositId, u64>,
    /// Snapshots that these firms have let their clients see.
    shown: Vec<(usize, HeaderRef)>,
}

impl Story {
    fn new(plan: Plan, mut dice: Dice) -> Self {
        let mut ledger = testkit::ledger(Config { block_ms: BLOCK_US / 1000, ..Config::default() });
        let Plan { stall_limit_blocks, checkpoint_transfers, history_bytes, .. } = plan;
        let terms = Terms { stall_limit_blocks, checkpoint_transfers, ..testkit::terms() };
        let TestHead { manifest, mut members, .. } = TestHead::new(LEDGER_ID, 0, plan.firms, terms);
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
        let clients =
            Clients::new(members.iter().map(|it| it.funds.clone()).chain(outside).collect());
        let mut world = World::new(ledger, firms, dice);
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
            is_paying,
            orders,
            accepted,
            restarting,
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
        self.fund()
    }

    fn deposit(&mut self, owners: &[usize]) -> DepositId {
        let entries = owners.iter().map(|&it| Entry::new(COIN, self.clients.address(it))).collect();
        let (head, ledger) = (self.manifest.life(), &mut self.world.ledger);
        let deposit = Deposit {
            head,
            entries,
            refund: refund_address(),
            deadline: ledger.tip().height + PATIENCE_BLOCKS,
        };
        let transfer =
            testkit::funded(ledger, &testkit::key("depositor", 0), 1, Operation::Deposit(deposit));
        let id = transfer.id();
        ledger.offer(transfer).expect("the deposit is sound");
        self.deposits.insert(id, COIN * owners.len() as u64);
        id
    }

    /// Gives the members and the outside owners new coins.
    fn fund(&mut self) -> Verdict {
        let all =
            self.members.iter().copied().chain(self.world.firms.len()..self.clients.owners.len());
        let (owners, had) =
            (Vec::from_iter(all.cycle().take(COINS)), self.highest().header.deposits.count);
        let id = self.deposit(&owners);
        self.run_until("a deposit", |it| it.highest().header.deposits.count > had)?;
        let made_in = self.highest().number();
        let coin = |(at, owner)| Coin { entry: EntryId::of_deposit(id, at), owner, made_in };
        self.clients.coins.extend(owners.into_iter().enumerate().map(coin));
        Ok(())
    }

    fn pay_for_a_while(&mut self) -> Verdict {
        self.is_paying = true;
        for _ in 0..2 {
            let pause_us = self.world.dice.up_to(10 * BLOCK_US);
            self.run_us(pause_us)?;
            let firm = self.world.dice.one_of(&self.members);
            self.back_up(firm);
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
        let consent = stayers.consent(&self.manifest, &self.world.firms[firm].keys.funds);
        StayOrder { manifest: self.manifest.hash(), stayers, consent }
    }

    fn order(&mut self, stayers: &[usize]) {
        self.orders = stayers.iter().map(|&it| (it, self.order_for(it, stayers))).collect();
        self.accepted.clear();
    }

    fn vanish(&mut self, firm: usize) {
        self.world.trace(firm, "vanishes");
        self.away.insert(firm);
        self.world.lose_power(firm);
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
            self.deposit(&[owner]);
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
            self.run_until("the stall to close the head", |it| it.blocks_left().is_some())?;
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
        let (life, mut overdue) = (self.manifest.life(), 0);
        for block in 0..4 * PATIENCE_BLOCKS {
            // With a joiner, they may be too few.
            if is_amending && block > PATIENCE_BLOCKS && self.manifest.life() == life {
                self.close_stale(liar);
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
                self.world.pays_no_pages &= has_stayed;
                return Ok(has_stayed);
            }
            let (left, has_ended) = (self.blocks_left(), self.has_ended());
            overdue += u64::from(left == Some(0) && !has_ended);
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
        }
        self.save_again()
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
        members.into_iter().try_for_each(|it| self.check_history(it))
    }

    /// The others close with a stale certificate, and only one guard works: a node's, or its watchtower's.
    fn betray(&mut self) -> Verdict {
        let honest = self.world.dice.one_of(&self.members);
        let liar = *self.members.iter().find(|&&it| it != honest).expect("two or more stay");
        let leaves_it_to_tower =
            self.world.firms[honest].tower.is_some() && self.world.dice.percent(60);
        self.paths.reach_if(leaves_it_to_tower, "a watchtower alone guarded a later life");
        for firm in 0..self.world.firms.len() {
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
        let (firm, request) = (self.world.dice.one_of(&self.members), Request::Close);
        self.world.tell(firm, Event::Request { ticket: u64::MAX, request });
        self.world.pays_no_pages = false;
        self.run_until("the settlement", |it| it.is_settled())?;
        self.judge()
    }

    fn tick(&mut self) -> Verdict {
        if self.is_paying && self.world.dice.percent(20) {
            self.clients.begin_any(&self.members, &mut self.world);
        }
        let firm = self.world.dice.index(self.world.firms.len());
        if firm != self.joiner() || self.has_called_joiner {
            self.tend(firm);
        }
        if self.world.dice.percent(10) {
            self.approve(firm);
        }
        self.world.run_us(TICK_US);
        self.check_votes()?;
        self.follow_turn();
        self.follow_ledger()?;
        self.hear_nodes()?;
        self.clients.run((&self.manifest, &self.members), &mut self.world, &mut self.paths)
    }

    /// As its operator and its shell do.
    fn tend(&mut self, firm: usize) {
        let world = &mut self.world;
        if self.restarting.remove(&firm) {
            world.stop(firm);
        }
        if world.firms[firm].process.is_none()
            && !self.away.contains(&firm)
            && world.dice.percent(30)
        {
            world.start(firm);
        }
        if let Some(order) = self.orders.get(&firm).filter(|_| !self.accepted.contains(&firm)) {
            let least_snapshot = Some(self.clients.answered_for.get(&firm).copied().unwrap_or(0));
            let request = Request::Stay { order: order.clone().into(), least_snapshot };
            world.tell(firm, Event::Request { ticket: FIRST_ORDER + firm as Ticket, request });
        }
        if world.dice.percent(20) {
            world.keep_history(firm);
        }
        if let Some(process) = &world.firms[firm].process
            && let Ok(header) = process.db.saved_header(process.saved)
            && process.saved > 0
            && !self.shown.iter().rev().take(20).any(|it| *it == (firm, header.reference()))
        {
            self.shown.push((firm, header.reference()));
        }
    }

    fn check_votes(&mut self) -> Verdict {
        for (firm, vote) in std::mem::take(&mut self.world.stay_votes) {
            // A node that is behind may still send its vote on a stay before.
            if !self.votes.insert(vote.first) {
                continue;
            }
            let last_final = self.world.ledger.last_final().height;
            let is_final = match self.on_ledger().phase {
                Phase::Closed { height, .. } => height <= last_final,
                phase => phase != Phase::Open,
            };
            require!(P1, is_final, "firm {firm} signed a stay before the close was final");
        }
        Ok(())
    }

    fn follow_ledger(&mut self) -> Verdict {
        let Some(lives) = self.world.ledger.lives(self.manifest.life()) else { return Ok(()) };
        let ended = lives.ending_of(self.manifest.life());
        let Some(ended) = ended.filter(|it| it.height <= self.world.ledger.last_final().height)
        else {
            return Ok(());
        };
        let saved = self.clients.answered_for.values().max();
        require!(
            P1,
            saved <= Some(&ended.last.number),
            "the head went on from {}, and had saved {saved:?}",
            ended.last.number
        );
        let is_undone = |it: &Certificate| {
            it.number() > ended.last.number && it.header.edition() == ended.last.edition()
        };
        self.paths.reach_if(is_undone(&self.highest()), "a stay undid a certified round");
        let next = lives.manifest_after(ended);
        self.paths.reach_if(next.stays().count() > 1, "a second stay was final");
        self.paths.reach_if(
            next.beginning().is_some_and(|it| it.refunds > 0),
            "a stay refunded a deposit",
        );
        self.paths.reach(match ended.last.changing() {
            Some(Changing::Retiring) => "a stay came while old keys were retiring",
            Some(_) => "a stay cut an amendment short",
            None => "a stay came with no amendment under way",
        });
        let joiner = self.joiner();
        if self.has_called_joiner && !next.includes(&self.world.firms[joiner].manifest) {
            self.vanish(joiner);
        }
        self.take_manifest(next);
        self.order(&[]);
        Ok(())
    }

    fn hear_nodes(&mut self) -> Verdict {
        for (ticket, reply) in self.world.replies.split_off(&FIRST_ORDER) {
            let firm = (ticket - FIRST_ORDER) as usize;
            self.accepted.extend(
                (reply == Reply::Accepted && self.orders.contains_key(&firm)).then_some(firm),
            );
        }
        for (firm, notice) in std::mem::take(&mut self.world.notices) {
            match notice {
                Notice::NextLife { first } => {
                    let begun = self.manifest.stays().find(|it| it.1.first_signed() == first);
                    let is_in = begun.is_some_and(|it| {
                        self.is_in(firm, it.0) || self.world.firms[firm].manifest.includes(it.0)
                    });
                    require!(
                        P1,
                        is_in,
                        "firm {firm} went on in a life that is not its own for good"
                    );
                    self.restarting.insert(firm);
                }
                Notice::Halted(Halt::NextLife) => {}
                Notice::Halted(_) | Notice::CannotLoad(_) => {
                    broken!(Progress, "firm {firm} says: {notice}")
                }
                Notice::ProtocolBroken { .. }
                | Notice::FalseReply { .. }
                | Notice::FalseTowerReply
                | Notice::HistoryDisputed { .. } => {
                    broken!(Blame, "firm {firm} says: {notice}")
                }
                Notice::FetchingCheckpoint { .. } => self.paths.reach("checkpoint fetched"),
                _ => {}
            }
        }
        Ok(())
    }

    fn run_us(&mut self, duration_us: u64) -> Verdict {
        (0..duration_us / TICK_US).try_for_each(|_| self.tick())
    }

    fn run_until(&mut self, what: &str, mut is_done: impl FnMut(&mut Self) -> bool) -> Verdict {
        for _ in 0..2 * PATIENCE_BLOCKS {
            if is_done(self) {
                return Ok(());
            }
            self.run_us(BLOCK_US / 2)?;
        }
        broken!(Progress, "waited in vain for {what}, under edition {}", self.manifest.edition())
    }
}
