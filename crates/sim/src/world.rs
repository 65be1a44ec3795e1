//! Everything that exists in one run, and the loop that moves it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use headwater_format::{
    DepositId, Entry, Hash, HeadAsset, HeadId, Operation, Round, SecretKey, Transfer,
};
use headwater_guard::fuel_plan;
use headwater_head::{LinkId, Message, Ticket};
use headwater_ledger::Ledger;

use crate::agenda::Agenda;
use crate::audit::Books;
use crate::cast::{self, Cast, Firm};
use crate::chain::Depositor;
use crate::dice::Dice;
use crate::faults::Fault;
use crate::findings::Fingerprint;
use crate::group::{Calls, Group};
use crate::history::History;
use crate::liar::Plot;
use crate::model::Model;
use crate::network::{Network, Socket};
use crate::node::{Node, Task};
use crate::outsiders::Outsiders;
use crate::tower::Tower;
use crate::{Fuel, Paths, Setup, Verdict};

pub(crate) enum Action {
    /// Dropped if that run of the node's process has ended.
    Task {
        node: usize,
        run: u64,
        task: Task,
    },
    Arrive(Socket),
    ArriveBulk(Socket, Vec<u8>),
    /// What a liar has kept back for a while.
    Send(LinkId, Box<Message>),
    /// What has waited for a narrow link.
    SendBytes(LinkId, Vec<u8>),
    Block,
    Offer(Transfer),
    Heal(Fault),
}

pub struct Head {
    pub id: HeadId,
    pub cast: Cast,
    /// The node that peers reach for each member. For a group, its first.
    pub seats: Vec<usize>,
    /// By member.
    pub groups: BTreeMap<usize, Group>,
    pub model: Model,
    pub history: History,
    pub books: Books,
    pub plot: Plot,
    pub(crate) towers: Vec<Tower>,
    pub(crate) deposits: BTreeMap<DepositId, Depositor>,
    /// Since when the ledger's tip has shown a close without a break.
    pub(crate) closed_since_us: Option<u64>,
    /// The members that have logged a loss of data, or their watchtower's marks.
    pub(crate) owed_a_header: BTreeSet<usize>,
    /// Someone asked for a close, or did what the head cannot survive.
    pub(crate) may_close: bool,
    /// One loss of data is always survived. After two, or a second process, a member's seal may
    /// exist in two versions, and such a head closes.
    pub(crate) data_losses: u32,
    /// The headers that any member, honest or not, has executed.
    pub(crate) versions: BTreeMap<u64, BTreeSet<Hash>>,
    /// Those that honest members have, by their hashes.
    pub(crate) rounds: BTreeMap<Hash, Arc<Round>>,
    /// By each member's key, in any process.
    pub highest_signed: Vec<u64>,
}

pub struct World {
    pub setup: Setup,
    pub ledger: Ledger,
    pub heads: Vec<Head>,
    /// Head by head, in the manifests' order. Second processes for a key come last.
    pub nodes: Vec<Node>,
    pub paths: Paths,
    pub dice: Dice,
    /// Operations for which this is true never reach the ledger.
    pub censor: fn(&Operation) -> bool,
    /// Every gateway passes views, and no offer.
    pub takes_no_offers: bool,
    pub has_partings: bool,
    pub(crate) agenda: Agenda<Action>,
    pub(crate) network: Network,
    pub(crate) calls: Calls,
    pub(crate) faults: Vec<Fault>,
    pub(crate) fingerprint: Fingerprint,
    pub(crate) stranger: SecretKey,
    pub(crate) tickets: Ticket,
    pub(crate) depositors_made: usize,
    pub(crate) audited_height: u64,
    pub blocks_mined: u64,
    pub(crate) tip_made_us: u64,
    /// How far the ledger's clock has been put forward.
    pub ledger_leap_ms: u64,
    pub(crate) outsiders: Outsiders,
    pub(crate) orders: crate::orders::Orders,
    pub(crate) rollbacks: u64,
    pub(crate) extremes: Option<crate::extremes::Extremes>,
}

impl World {
    /// Every member is starting, and no head is open yet.
    pub fn new(setup: Setup, seed: u64) -> Verdict<Self> {
        let mut world = Self {
            ledger: Ledger::new(cast::LEDGER, setup.ledger)
                .expect("the ledger's settings are sound"),
            setup,
            heads: Vec::new(),
            nodes: Vec::new(),
            paths: Paths::default(),
            dice: Dice::new(seed),
            censor: |_| false,
            takes_no_offers: false,
            has_partings: false,
            agenda: Agenda::new(),
            network: Network::default(),
            calls: Calls::default(),
            faults: Vec::new(),
            fingerprint: Fingerprint::default(),
            stranger: cast::key("stranger", 0),
            tickets: 0,
            depositors_made: 0,
            audited_height: 0,
            blocks_mined: 0,
            tip_made_us: 0,
            ledger_leap_ms: 0,
            outsiders: Outsiders::default(),
            orders: Default::default(),
            rollbacks: 0,
            extremes: None,
        };
        (0..world.setup.heads).for_each(|head| world.add_head(head));
        (0..world.nodes.len()).try_for_each(|node| world.start(node))?;
        world.agenda.after(world.setup.block_us(), Action::Block);
        Ok(world)
    }

    /// As [`World::new`], and then with money credited to every address of every head.
    pub fn funded(setup: Setup, seed: u64) -> Verdict<Self> {
        let mut world = Self::new(setup, seed)?;
        world.fund();
        let is_funded = |head: &Head| !head.model.last_saved().entries.is_empty();
        let is_done = world.run_until(40, |world| world.heads.iter().all(is_funded))?;
        require!(Progress, is_done, "the first deposits were not credited");
        Ok(world)
    }

    pub fn fund(&mut self) {
        for head in 0..self.heads.len() {
            for asset in self.heads[head].cast.assets() {
                let addresses = self.heads[head].cast.addresses.clone();
                let entry =
                    |address| Entry { amount: self.dice.within(1_000..=1_000_000), address, asset };
                let entries = addresses.into_iter().map(entry).collect();
                self.deposit(head, entries, 200);
            }
        }
    }

    fn add_head(&mut self, head: usize) {
        let Setup { members, liars, towers, terms, shared_members, .. } = self.setup;
        let first_firm = if shared_members { 0 } else { head * members };
        let firms: Vec<_> = (first_firm..first_firm + members).map(Firm::new).collect();
        let mut cast = Cast::new(head, firms, terms);
        let issue = |at| self.ledger.issue(&format!("A{at}"), 2).expect("a valid code");
        let units = (1..=self.setup.assets).map(issue);
        cast.manifest =
            cast.manifest.with_assets(units.map(|unit| HeadAsset { unit, min_deposit: 1 }));
        let seats: Vec<_> = (self.nodes.len()..self.nodes.len() + members).collect();
        let grouped = seats[..members - liars].iter().rev().take(self.setup.groups);
        let grouped: Vec<_> = grouped.copied().collect();
        for (member, firm) in cast.firms.iter().enumerate() {
            let fuel = if member == 0 { Fuel::AsPlanned } else { self.setup.fuel };
            self.grant(&firm.fuel, &fuel.amounts(&terms));
            if member < towers {
                self.grant(&firm.tower_fuel, &fuel_plan(&terms));
            }
            self.nodes.push(Node::new(head, member, member >= members - liars, &mut self.dice));
        }
        let tower = |firm: &Firm| Tower::new(&cast.manifest, &firm.tower_fuel);
        self.heads.push(Head {
            id: cast.manifest.head_id(),
            seats,
            groups: BTreeMap::new(),
            model: Model::new(&cast.manifest),
            history: History::default(),
            books: Books::default(),
            plot: Plot::default(),
            towers: cast.firms[..towers].iter().map(tower).collect(),
            deposits: BTreeMap::new(),
            closed_since_us: None,
            data_losses: 0,
            versions: BTreeMap::new(),
            rounds: BTreeMap::new(),
            highest_signed: vec![0; members],
            owed_a_header: BTreeSet::new(),
            may_close: false,
            cast,
        });
        grouped.into_iter().for_each(|node| self.add_group(node));
    }

    pub fn now_us(&self) -> u64 {
        self.agenda.now_us()
    }

    pub fn fingerprint(&self) -> u64 {
        self.fingerprint.value()
    }

    pub fn run_us(&mut self, duration_us: u64) -> Verdict {
        let limit_us = self.now_us() + duration_us;
        while let Some(action) = self.agenda.next_by(limit_us) {
            self.act(action)?;
        }
        Ok(())
    }

    pub fn run_blocks(&mut self, blocks: u64) -> Verdict {
        self.run_us(blocks * self.setup.block_us())
    }

    /// Stops at the very step that makes `is_done` true. False if none did within `blocks`.
    pub fn run_until(&mut self, blocks: u64, is_done: impl Fn(&Self) -> bool) -> Verdict<bool> {
        let limit_us = self.now_us() + blocks * self.setup.block_us();
        while !is_done(self) {
            let Some(action) = self.agenda.next_by(limit_us) else { return Ok(false) };
            self.act(action)?;
        }
        Ok(true)
    }

    fn act(&mut self, action: Action) -> Verdict {
        match action {
            Action::Task { node, run, task } if self.nodes[node].is_running(run) => {
                self.perform(node, task)?;
            }
            Action::Task { .. } => {}
            Action::Arrive(socket) => self.arrive(socket),
            Action::ArriveBulk(socket, bytes) => self.arrive_bulk(socket, bytes),
            Action::Send(link, message) => self.send(link, &message),
            Action::SendBytes(link, bytes) => self.send_bytes(link, bytes),
            Action::Block => self.mine()?,
            Action::Offer(transfer) => self.offer(transfer),
            Action::Heal(fault) => self.heal(fault)?,
        }
        Ok(())
    }

    pub(crate) fn schedule(&mut self, node: usize, delay_us: u64, task: Task) {
        self.agenda.after(delay_us, Action::Task { node, run: self.nodes[node].run, task });
    }

    /// `usual_us` or somewhat less, and now and then much more.
    pub(crate) fn latency_us(&mut self, usual_us: u64) -> u64 {
        let hiccup_us =
            if self.dice.percent(3) { self.dice.up_to(self.setup.hiccup_us) } else { 0 };
        self.dice.within(usual_us / 2..=usual_us) + hiccup_us
    }

    /// A node of each member of a head that neither lies nor has lost data.
    pub fn intact(&self, head: usize) -> impl Iterator<Item = usize> + '_ {
        self.heads[head].seats.iter().copied().filter(|node| self.is_member_intact(*node))
    }
}
