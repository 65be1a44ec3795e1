//! A head whose members and keys change, with a fault or a betrayal at any step of that.
//!
//! Firms 0 to 2 found the head. Firm 0 may leave, firm 1 may replace its keys, firm 2 always stays,
//! and firm 3 may join.

mod clients;
mod groups;
mod liars;
#[cfg(test)]
mod tests;
pub(crate) mod tower;
pub(crate) mod world;

use headwater_format::limits::{FINALITY_BLOCKS, MIN_WINDOW_BLOCKS};
use headwater_format::{
    Amounts, Answer, Asset, Changing, Deposit, DepositId, Entry, EntryId, Header, Operation,
    SecretKey, Terms,
};
use headwater_guard::fuel_plan;
use headwater_head::{Approval, Event, Halt, Notice, Reply, Request};
use headwater_ledger::testkit::{self, LEDGER_ID, TestHead, TestMember, address};
use headwater_ledger::{Config, DepositState, Erased, Ledger, Rollback};

use self::clients::{COIN, Clients, list_payee};
use self::liars::Liars;
use self::world::{BLOCK_US, Firm, World};
use crate::dice::Dice;
use crate::findings::Fingerprint;
use crate::{Outcome, Paths, Verdict};

const LEAVER: usize = 0;
const STAYER: usize = 2;
const JOINER: usize = 3;
const COINS: usize = 12;
/// More than a leaver allows itself at first.
const LARGE_DEPOSIT: u64 = 100 * COIN;
const TICK_US: u64 = 5_000;
/// For any one thing that a story waits for.
const PATIENCE_BLOCKS: u64 = 100 + MIN_WINDOW_BLOCKS;
/// Of [`step_of`].
const RETIRED: usize = 5;

pub fn simulate_members(seed: u64) -> Outcome {
    let mut dice = Dice::new(seed);
    let mut story = Story::new(Plan::draw(&mut dice), dice);
    let (verdict, mut fingerprint) = (story.live(), Fingerprint::default());
    fingerprint.mix((story.world.ledger.tip().hash, &story.clients.saved_in));
    Outcome { verdict, paths: story.paths, fingerprint: fingerprint.value() }
}

fn step_of(header: &Header) -> usize {
    match header.changing() {
        None if header.edition() == 0 => 0,
        Some(Changing::Agreed { .. }) => 1,
        Some(Changing::Announcing { .. }) => 2,
        Some(Changing::Turning { .. }) => 3,
        Some(Changing::Retiring) => 4,
        None => RETIRED,
    }
}

pub(crate) fn fuel(ledger: &mut Ledger, key: &SecretKey, terms: &Terms) {
    let entries = fuel_plan(terms).into_iter().map(|amount| Entry::new(amount, address(key)));
    ledger.faucet(&entries.collect::<Vec<_>>()).expect("the grants are small");
}

/// What the amendment changes.
#[derive(Clone, Copy)]
struct Plan {
    new_head_key: bool,
    /// Only together with a new head key.
    new_fuel_key: bool,
    joins: bool,
    leaves: bool,
    dispute_fee: u64,
    stall_limit_blocks: u64,
}

impl Plan {
    fn draw(dice: &mut Dice) -> Self {
        let (changes, fee) = (dice.within(1..=7), testkit::terms().dispute_fee);
        Self {
            new_head_key: changes & 1 > 0,
            new_fuel_key: dice.percent(50),
            joins: changes & 2 > 0,
            leaves: changes & 4 > 0,
            dispute_fee: dice.one_of(&[fee, fee, 20 * fee, fee / 20]),
            stall_limit_blocks: 10_000,
        }
    }
}

struct Story {
    world: World,
    clients: Clients,
    liars: Liars,
    paths: Paths,
    is_paying: bool,
    is_approving: bool,
    has_had_faults: bool,
    has_lost_data: bool,
    /// What a leaver's approval allows it to keep.
    most_owned: u64,
    /// One that pays the first firm.
    large_deposit: Option<DepositId>,
    /// Nobody starts these firms again.
    away: Vec<usize>,
}

impl Story {
    fn new(plan: Plan, mut dice: Dice) -> Self {
        let mut ledger = testkit::ledger(Config { block_ms: BLOCK_US / 1000, ..Config::default() });
        let checkpoint_transfers = dice.one_of(&[1, 1_500, 100_000]);
        let Plan { stall_limit_blocks, .. } = plan;
        let terms = Terms { stall_limit_blocks, checkpoint_transfers, ..testkit::terms() };
        let old = TestHead::new(LEDGER_ID, 0, 3, terms);
        let (mut members, joiner) = (old.members.clone(), TestMember::new(JOINER, 0));
        let next_keys = plan.new_head_key.then(|| {
            let fresh = TestMember { funds: members[1].funds.clone(), ..TestMember::new(1, 1) };
            let fuel = if plan.new_fuel_key { &fresh.fuel } else { &members[1].fuel }.clone();
            members[1] = TestMember { fuel, ..fresh };
            members[1].clone()
        });
        members.extend(plan.joins.then(|| joiner.clone()));
        members.drain(..usize::from(plan.leaves));
        let mut next = old.manifest_with(&members);
        next.terms.dispute_fee = plan.dispute_fee;

        let mut firms: Vec<_> =
            old.members.iter().map(|it| Firm::new(it.clone(), &old.manifest, dice.any())).collect();
        firms.extend(plan.joins.then(|| Firm::new(joiner, &next, dice.any())));
        firms[1].next_keys = next_keys;
        // A new fuel key gets only the new fee's, as an approval by release 0.8.0 asked for no more.
        firms.iter().for_each(|it| fuel(&mut ledger, &it.keys.fuel, &terms));
        let is_stayer = |it: &TestMember| it.funds.public() == old.members[STAYER].funds.public();
        for it in members.iter().chain(&old.members).filter(|it| !is_stayer(it)) {
            fuel(&mut ledger, &it.fuel, &next.terms);
        }
        let liars =
            Liars { honest: dice.index(firms.len()), editions: [old, TestHead::of(next, members)] };
        let (clients, paths, is_paying, is_approving, has_had_faults, has_lost_data) =
            <_>::default();
        let world = World::new(ledger, firms, dice);
        Self {
            world,
            clients,
            liars,
            paths,
            is_paying,
            is_approving,
            has_had_faults,
            has_lost_data,
            most_owned: COIN * COINS as u64,
            large_deposit: None,
            away: Vec::new(),
        }
    }

    fn live(&mut self) -> Verdict {
        self.open()?;
        if self.world.dice.percent(15) {
            self.restore_a_withdrawn_approval()?;
        }
        self.is_paying = true;
        if self.leaves() && self.world.dice.percent(40) {
            self.approve_with_a_deposit_under_way()?;
        }
        self.is_approving = true;
        let dice = &mut self.world.dice;
        let list_step = dice.index(2 * RETIRED);
        let betrayal = dice.percent(50).then(|| dice.one_of(&[0, 1, 2, 3, 4, 4, 4, RETIRED]));
        let fault_percent = dice.one_of(&[0, 30, 60]);
        if dice.percent(fault_percent) {
            (self.world.stranded, self.has_had_faults) = (Some(dice.index(STAYER + 1)), true);
        }
        for step in 0..=RETIRED {
            self.run_until("the next step", |it| it.step() >= step)?;
            if step == 0 {
                self.await_fuel()?;
            }
            if step == list_step {
                self.clients.begin_list(&mut self.world);
            }
            let longest_us = if matches!(step, 1 | 3) || (step == 4 && self.liars.honest == JOINER)
            {
                BLOCK_US
            } else {
                FINALITY_BLOCKS * BLOCK_US
            };
            let pause_us = self.world.dice.within(0..=longest_us);
            self.run_us(pause_us)?;
            if betrayal == Some(step) {
                return self.betray();
            } else if self.world.dice.percent(fault_percent) {
                self.suffer()?;
            }
        }
        self.end()
    }

    fn open(&mut self) -> Verdict {
        (0..self.world.firms.len()).for_each(|firm| self.world.start(firm));
        let (firms, payer) = (&self.world.firms, testkit::key("depositor", 0));
        let owners = (0..firms.len()).cycle().take(COINS);
        let entries =
            owners.clone().map(|it| Entry::new(COIN, address(&firms[it].keys.funds))).collect();
        let (head, refund) = (self.liars.editions[0].id, address(&payer));
        let deposit = Operation::Deposit(Deposit { head, entries, refund, deadline: 1000 });
        let transfer = testkit::funded(&mut self.world.ledger, &payer, 1, deposit);
        let coin = |(at, owner)| (EntryId::of_deposit(transfer.id(), at), owner);
        self.clients.coins = owners.enumerate().map(coin).collect();
        self.world.ledger.offer(transfer).expect("the deposit is sound");
        self.run_until("the deposit", |it| it.newest().is_some_and(|it| it.held() > 0))?;
        self.run_us(BLOCK_US)
    }

    fn leaves(&self) -> bool {
        let funds = self.world.firms[LEAVER].keys.funds.public();
        self.liars.editions[1].manifest.member_funded_by(&funds).is_none()
    }

    fn deposit_for(&mut self, firm: usize, amount: u64, blocks: u64) -> DepositId {
        let World { ledger, firms, .. } = &mut self.world;
        let (payer, deadline) = (testkit::key("depositor", 1), ledger.tip().height + blocks);
        let entries = vec![Entry::new(amount, address(&firms[firm].keys.funds))];
        let (head, refund) = (self.liars.editions[0].id, address(&payer));
        let deposit = Operation::Deposit(Deposit { head, entries, refund, deadline });
        let transfer = testkit::funded(ledger, &payer, 1, deposit);
        let id = transfer.id();
        ledger.offer(transfer).expect("the deposit is sound");
        id
    }

    /// The leaver must hold all up, whatever hides the deposit, until its operator allows that much.
    fn approve_with_a_deposit_under_way(&mut self) -> Verdict {
        self.paths.reach("a leaver's deposit was under way");
        self.large_deposit = Some(self.deposit_for(LEAVER, LARGE_DEPOSIT, 1000));
        self.run_us(2 * BLOCK_US)?;
        self.approve(LEAVER);
        (self.is_approving, self.has_had_faults) = (true, true);
        for _ in 0..3 {
            self.run_us(BLOCK_US)?;
            match self.world.dice.percent(70) {
                true => self.roll_back(),
                false => self.world.lose_power(LEAVER),
            }
        }
        self.run_us(2 * FINALITY_BLOCKS * BLOCK_US)?;
        require!(P1, self.step() == 0, "a firm agreed to leave with its deposit under way");
        self.most_owned += LARGE_DEPOSIT;
        Ok(())
    }

    fn approve(&mut self, firm: usize) {
        let request = Request::Approve(Some(Box::new(self.approval())));
        self.world.tell(firm, Event::Request { ticket: u64::MAX, request });
    }

    fn ask(&mut self, firm: usize, request: Request) -> Verdict<Reply> {
        let ticket = 1 << 50;
        self.world.tell(firm, Event::Request { ticket, request });
        self.run_until("the reply", |it| it.world.replies.contains_key(&ticket))?;
        Ok(self.world.replies.remove(&ticket).expect("it has come"))
    }

    /// The firm that stays takes an approval back, and is then restored from a backup that has it.
    fn restore_a_withdrawn_approval(&mut self) -> Verdict {
        self.paths.reach("a backup had an approval that was taken back");
        self.has_had_faults = true;
        self.ask(STAYER, Request::Approve(Some(self.approval().into())))?;
        let backup = self.world.firms[STAYER].disk.copy();
        // A seal that still proposed could rightly bring agreement.
        self.run_us(BLOCK_US)?;
        self.away = Vec::from_iter((0..STAYER).filter(|_| self.world.dice.percent(60)));
        self.away.iter().for_each(|&firm| self.world.lose_power(firm));
        self.ask(STAYER, Request::Approve(None))?;
        let pause_us = self.world.dice.up_to(3 * BLOCK_US);
        self.run_us(pause_us)?;
        self.world.lose_power(STAYER);
        self.world.firms[STAYER].disk = backup;
        self.away.clear();
        self.run_until("all to be up", |it| it.world.firms.iter().all(|it| it.process.is_some()))?;
        self.run_us(5 * BLOCK_US)?;
        let reply = self.ask(STAYER, Request::Status)?;
        let is_gone = matches!(&reply, Reply::Status(it) if it.amendment.is_none());
        require!(P1, is_gone, "an approval came back: {reply:?}");
        Ok(())
    }

    fn approval(&self) -> Approval {
        let manifest = self.liars.editions[1].manifest.clone();
        let most_owned = Amounts::from_iter([(Asset::COIN, self.most_owned)]);
        Approval { manifest, most_owned, despite: Vec::new() }
    }

    /// The firm that stays gets its fuel for a higher fee late, and must hold all up until then.
    fn await_fuel(&mut self) -> Verdict {
        let [old, new] = self.liars.editions.each_ref().map(|it| it.manifest.terms);
        if new.dispute_fee > old.dispute_fee {
            self.run_us(3 * BLOCK_US)?;
            require!(P5, self.step() == 0, "a member agreed to a fee that it cannot pay");
            let key = self.world.firms[STAYER].keys.fuel.clone();
            fuel(&mut self.world.ledger, &key, &new);
        }
        Ok(())
    }

    fn newest(&self) -> Option<&Header> {
        self.world.certificates.values().next_back().map(|it| &it.header)
    }

    fn step(&self) -> usize {
        self.newest().map_or(0, step_of)
    }

    fn tick(&mut self) -> Verdict {
        let (is_approving, world) = (self.is_approving && self.step() == 0, &mut self.world);
        if self.is_paying && world.dice.percent(8) {
            self.clients.begin_payment(world);
        }
        let firm = world.dice.index(world.firms.len());
        if is_approving && firm != JOINER && world.dice.percent(10) {
            self.approve(firm);
        }
        let world = &mut self.world;
        if world.firms[firm].process.is_none()
            && world.sole_guard.is_none()
            && !self.away.contains(&firm)
            && world.dice.percent(5)
        {
            world.start(firm);
        }
        world.run_us(TICK_US);
        for (firm, notice) in world.notices.drain(..).filter(|_| world.sole_guard.is_none()) {
            let has_stopped = matches!(&notice, Notice::Halted(why) if *why != Halt::Left);
            require!(Progress, !has_stopped, "firm {firm} says: {notice}");
            self.paths.reach_if(
                matches!(notice, Notice::FetchingCheckpoint { .. }),
                "checkpoint fetched",
            );
        }
        // That is what becomes of a `saved` that it must not give.
        let has_taken = world.answers.iter().any(|it| (it.0, it.2) == (JOINER, Answer::Unknown));
        self.clients.run(world)?;
        let may_vouch = self.step() == RETIRED || self.is_settled();
        let has_vouched = self.clients.answered_for.contains_key(&JOINER);
        require!(
            P1,
            may_vouch || !has_vouched,
            "the joiner said `saved` while others could undo it"
        );
        require!(P4, may_vouch || !has_taken, "the joiner did not refuse a transfer");
        Ok(())
    }

    fn run_us(&mut self, duration_us: u64) -> Verdict {
        (0..duration_us / TICK_US).try_for_each(|_| self.tick())
    }

    fn run_until(&mut self, what: &str, is_done: impl Fn(&Self) -> bool) -> Verdict {
        for _ in 0..PATIENCE_BLOCKS * BLOCK_US / TICK_US {
            if is_done(self) {
                return Ok(());
            }
            self.tick()?;
        }
        broken!(Progress, "waited in vain for {what}, at step {}", self.step())
    }

    fn suffer(&mut self) -> Verdict {
        self.has_had_faults = true;
        let (firms, is_retiring) = (self.world.firms.len(), self.step() == RETIRED - 1);
        let dice = &mut self.world.dice;
        let firm = if is_retiring && dice.percent(50) { firms - 1 } else { dice.index(firms) };
        match self.world.dice.index(5) {
            0 => self.roll_back(),
            1 => {
                self.world.deaf.insert(firm);
                self.run_us(BLOCK_US)?;
                self.world.cut_links(firm);
                self.world.deaf.clear();
            }
            2 | 3 if !std::mem::replace(&mut self.has_lost_data, true) => {
                self.paths.reach("a disk was lost, or put back from a copy");
                let copy = self.world.firms[firm].disk.copy();
                if self.world.dice.percent(50) {
                    copy.wipe();
                } else {
                    let age_us = self.world.dice.up_to(15 * BLOCK_US);
                    self.run_us(age_us)?;
                }
                // With a peer down as well, a seal may exist in two versions, and that ends any head.
                self.run_until("all to be up", |it| {
                    it.world.firms.iter().all(|it| it.process.is_some())
                })?;
                self.world.lose_power(firm);
                self.world.firms[firm].disk = copy;
                if firm == JOINER {
                    // It cannot know yet how far the amendment is.
                    self.world.start(firm);
                    self.clients.pay_at(firm, &mut self.world);
                }
            }
            _ => self.world.lose_power(firm),
        }
        Ok(())
    }

    fn roll_back(&mut self) {
        let World { ledger, dice, .. } = &mut self.world;
        let depth = dice.within(0..=ledger.tip().height - ledger.last_final().height);
        let rollback = Rollback::new(depth, dice.one_of(&[Erased::Drop, Erased::Requeue]));
        let erased = ledger.roll_back(&rollback).expect("the depth is within the open blocks");
        let mut all = erased.iter().flat_map(|block| &block.transactions);
        let had_amend = all.any(|it| {
            matches!(it.transfer.body.operation.as_deref(), Some(Operation::Amend { .. }))
        });
        self.paths.reach_if(had_amend, "a rollback erased the Amend");
    }

    fn is_settled(&self) -> bool {
        let head = self.world.ledger.head_status(self.liars.editions[0].id);
        head.and_then(|it| it.settled_height)
            .is_some_and(|at| at <= self.world.ledger.last_final().height)
    }

    /// The others close with whatever suits them, and only the honest member's guard works.
    fn betray(&mut self) -> Verdict {
        let (honest, is_retired) = (self.liars.honest, self.step() == RETIRED);
        if self.has_lost_data {
            // A lone node that has lost data needs an honest peer, until it has signed again.
            let had = self.world.certificates.len();
            self.run_until("the head to go on", |it| it.world.certificates.len() > had + 1)?;
        }
        if self.world.firms[honest].process.is_none() {
            self.world.start(honest);
        }
        (self.world.sole_guard, self.world.stranded, self.is_paying) = (Some(honest), None, false);
        if self.world.dice.percent(50) {
            (0..self.world.firms.len())
                .filter(|&it| it != honest)
                .for_each(|it| self.world.lose_power(it));
        }
        let rollback_at = self.world.dice.within(0..=2 * MIN_WINDOW_BLOCKS);
        for block in 0..PATIENCE_BLOCKS {
            if self.is_settled() {
                return self.judge_betrayal(is_retired);
            } else if block == rollback_at {
                self.roll_back();
            }
            let head = self.world.ledger.head(self.liars.editions[0].id);
            if head.is_some_and(|it| it.phase == headwater_format::Phase::Open) {
                self.liars.close(is_retired, &mut self.world);
            }
            self.run_us(BLOCK_US)?;
        }
        broken!(P5, "the head did not settle for firm {honest}")
    }

    fn judge_betrayal(&mut self, is_retired: bool) -> Verdict {
        let (honest, [old, new]) = (self.liars.honest, &self.liars.editions);
        let last = self.world.ledger.head(old.id).expect("it has settled").certificate;
        let funds = self.world.firms[honest].keys.funds.public();
        let [was, is] = [old, new].map(|it| it.manifest.member_funded_by(&funds).is_some());
        self.paths.reach(match (was, is) {
            (true, true) => "betrayed: a member that stays",
            (true, false) => "betrayed: a member that leaves",
            _ => "betrayed: a member that joins",
        });
        let is_true =
            self.world.certificates.get(&last.rank()).is_some_and(|it| it.header == last.header);
        self.paths.reach_if(!is_true, "a forgery won, before a joiner had answered for anything");
        // A firm that has left, and has lost its disk too, has nobody left to ask.
        let promised = self.clients.answered_for.get(&honest).filter(|_| is || !self.has_lost_data);
        require!(
            P1,
            is_true || (!is_retired && promised.is_none()),
            "a forgery won against firm {honest}"
        );
        let number = last.number();
        require!(
            P1,
            Some(&number) >= promised,
            "it settled on {number}, and firm {honest} saved {promised:?}"
        );
        Ok(())
    }

    /// Every member saves again, every receipt holds, and the ledger pays each firm its coins.
    fn end(&mut self) -> Verdict {
        let new = self.liars.editions[1].manifest.clone();
        let is_member =
            |it: &usize| new.member_funded_by(&self.world.firms[*it].keys.funds.public()).is_some();
        let members: Vec<_> = (0..self.world.firms.len()).filter(is_member).collect();
        for is_misled in [false, members.contains(&self.liars.honest)] {
            self.paths.reach_if(
                is_misled && self.liars.mislead(&mut self.world),
                "old keys showed a forgery",
            );
            let past = self.newest().map(|it| it.number);
            self.run_until("every member to save", |it| {
                members.iter().all(|firm| it.clients.answered_for.get(firm).copied() > past)
            })?;
        }
        self.is_paying = false;
        self.run_until("the last answers", |it| it.clients.are_done())?;
        let is_late = self.world.firms.len() > JOINER && !self.world.has_joiner_followed;
        require!(
            Progress,
            self.has_had_faults || !is_late,
            "the joiner caught up only at the turn"
        );
        let is_smooth = self.has_had_faults || !self.clients.unhelpful.contains(&STAYER);
        require!(Progress, is_smooth, "the firm that stays refused a transfer, or kept it waiting");

        self.run_us(BLOCK_US)?;
        let saved: Vec<_> = self.clients.saved_in.clone().into_iter().step_by(8).collect();
        // The API's server adds the descent that the new manifest would ask of an earlier receipt.
        let verify = |receipt: &headwater_format::Receipt| {
            receipt.verify(new.first(), None).or_else(|_| receipt.verify(&new, None))
        };
        for (ticket, (id, snapshot)) in (1 << 40..).zip(saved) {
            self.world.tell(STAYER, Event::Request { ticket, request: Request::Receipt { id } });
            self.run_until("a receipt", |it| it.world.replies.contains_key(&ticket))?;
            match self.world.replies.remove(&ticket) {
                Some(Reply::Receipt(Ok(receipt))) if verify(&receipt) == Ok(snapshot) => {}
                Some(Reply::Receipt(Err(_))) if self.has_lost_data => {}
                other => broken!(P4, "the receipt for snapshot {snapshot} is {other:?}"),
            }
        }

        let reply = self.ask(STAYER, Request::Close)?;
        require!(
            P5,
            reply == Reply::Accepted,
            "a member that has just saved answers a close with {reply:?}"
        );
        self.run_until("the list's payout", |it| {
            it.world.ledger.balance(&list_payee()) == it.clients.listed
        })?;
        self.paths.reach_if(self.clients.listed > 0, "a list was paid");
        self.run_until("each firm's money", |it| {
            let deposit = it.large_deposit.and_then(|id| it.world.ledger.deposit(&id));
            let is_credited =
                deposit.is_some_and(|it| matches!(it.state, DepositState::Absorbed { .. }));
            it.world.firms.iter().enumerate().all(|(number, firm)| {
                let coins = it.clients.coins.iter().filter(|coin| coin.1 == number).count() as u64;
                let deposited = if is_credited && number == LEAVER { LARGE_DEPOSIT } else { 0 };
                it.world.ledger.balance(&address(&firm.keys.funds)) == coins * COIN + deposited
            })
        })
    }
}
