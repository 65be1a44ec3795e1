//! The least shell that runs members: steady delays, no faults, and a meter around all their work.
//! The simulator's own checks would cost more than the members do.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use headwater_format::{
    Answer, Deposit, Entry, EntryId, Hash, Header, Operation, Terms, ViewQuery, encode,
};
use headwater_head::{
    Config, Effect, Event, Incarnation, Job, JobKind, LinkId, Member, Message, Now, Sender, Tuning,
};
use headwater_ledger::Ledger;
use headwater_ledger::testkit::{self, LEDGER_ID, TestHead};
use headwater_lookout::Sighting;
use headwater_store::{Database, FakeDisk, Log, Record, StoreConfig};

use crate::meter::Meter;

/// These make a step about as long as on one quiet machine, and so give it as many transfers.
const LINK_US: u64 = 300;
const SYNC_US: u64 = 1500;
const JOB_US: u64 = 100;
/// A member's thread takes all the events that have come in this time at once.
const POLL_US: u64 = 100;
const BLOCK_US: u64 = 1_000_000;
const PATIENCE_US: u64 = 100 * BLOCK_US;
const EPOCH_MS: u64 = 1_800_000_000_000;

enum Task {
    Tell(Event),
    Receive(LinkId, Bytes),
    Poll,
    Run(Job),
    Sync,
    /// For all members.
    Mine,
}

struct Node {
    member: Member,
    log: Log,
    db: Database,
    unwritten: Vec<Record>,
    written: u64,
    poll_at_us: u64,
    /// What it waits to hear from the ledger, and since when.
    query: Option<(ViewQuery, Now)>,
    seen_height: Option<u64>,
}

pub struct Shell {
    pub head: TestHead,
    pub meter: Meter,
    /// The final ones, in the order submitted.
    pub answers: Vec<Option<Answer>>,
    unanswered: usize,
    ledger: Ledger,
    nodes: Vec<Node>,
    now_us: u64,
    /// By time, and then in the order planned.
    agenda: BTreeMap<(u64, u64), (usize, Task)>,
    planned: u64,
    /// Of each snapshot, as the first member executed it.
    hashes: BTreeMap<u64, Hash>,
    newest: Header,
}

impl Shell {
    /// The link to each peer has that peer's number.
    pub fn new(members: usize) -> Result<Self> {
        let head = TestHead::new(LEDGER_ID, 0, members, Terms::default());
        let config = headwater_ledger::Config { block_ms: BLOCK_US / 1000, ..<_>::default() };
        let mut shell = Self {
            newest: Header::first(&head.manifest),
            head,
            meter: Meter::default(),
            answers: Vec::new(),
            unanswered: 0,
            ledger: testkit::ledger(config),
            nodes: Vec::new(),
            now_us: 0,
            agenda: BTreeMap::new(),
            planned: 0,
            hashes: BTreeMap::new(),
        };
        (0..members).try_for_each(|member| shell.start(member))?;
        shell.plan(BLOCK_US, 0, Task::Mine);
        Ok(shell)
    }

    fn start(&mut self, me: usize) -> Result<()> {
        let (TestHead { id, manifest, members, .. }, keys) = (&self.head, &self.head.members[me]);
        let fuel = headwater_guard::fuel_plan(&manifest.terms).into_iter();
        self.ledger
            .faucet(&Vec::from_iter(fuel.map(|it| Entry::new(it, testkit::address(&keys.fuel)))))?;
        let incarnation = Incarnation::new(*id, EPOCH_MS, 0, &keys.head);
        let config = Config {
            manifest: manifest.clone(),
            head_key: keys.head.clone(),
            fuel_key: keys.fuel.clone(),
            incarnation,
            has_tower: false,
            tuning: Tuning::default(),
        };
        let disk = Arc::new(FakeDisk::new(me as u64));
        let (log, db, summary) = headwater_store::open(disk, *id, StoreConfig::default())?;
        self.nodes.push(Node {
            member: Member::new(config, summary, self.now()),
            log,
            db,
            unwritten: Vec::new(),
            written: 0,
            poll_at_us: u64::MAX,
            query: None,
            seen_height: None,
        });
        for peer in (0..members.len()).filter(|peer| *peer != me) {
            self.plan(
                0,
                peer,
                Task::Tell(Event::LinkUp { link: me as LinkId, peer: me, incarnation }),
            );
        }
        Ok(())
    }

    pub fn header(&self) -> &Header {
        &self.newest
    }

    /// Returns once the head has opened, and has the entry.
    pub fn deposit(&mut self, entry: Entry) -> Result<EntryId> {
        self.run_until("the head to open", |it| it.ledger.head(it.head.id).is_some())?;
        let (head, deadline) = (self.head.id, self.ledger.tip().height + 200);
        let deposit = Deposit { head, entries: vec![entry], refund: entry.address, deadline };
        let payer = testkit::key("depositor", 0);
        let transfer = testkit::funded(&mut self.ledger, &payer, 50, Operation::Deposit(deposit));
        let id = EntryId::of_deposit(transfer.id(), 0);
        self.ledger.offer(transfer)?;
        self.run_until("the deposit", |it| it.newest.other_owners.total > 0)?;
        Ok(id)
    }

    pub fn submit(&mut self, after_us: u64, member: usize, transfers: Vec<Bytes>) {
        let transfers: Vec<_> = (self.answers.len() as u64..).zip(transfers).collect();
        self.answers.extend(transfers.iter().map(|_| None));
        self.unanswered += transfers.len();
        let sender = Sender { is_within_share: true, ..Sender::default() };
        self.plan(after_us, member, Task::Tell(Event::Submit { transfers, sender }));
    }

    pub fn run_until_answered(&mut self) -> Result<()> {
        self.run_until("answers", |it| it.unanswered == 0)
    }

    fn run_until(&mut self, what: &str, is_done: impl Fn(&Self) -> bool) -> Result<()> {
        let deadline_us = self.agenda.last_key_value().map_or(0, |it| it.0.0) + PATIENCE_US;
        while !is_done(self) {
            let ((at_us, _), (node, task)) =
                self.agenda.pop_first().expect("a block is always due");
            ensure!(at_us < deadline_us, "waited in vain for {what}");
            self.now_us = at_us;
            self.perform(node, task).with_context(|| format!("at member {node}"))?;
        }
        Ok(())
    }

    fn now(&self) -> Now {
        Now { mono_us: self.now_us, wall_ms: EPOCH_MS + self.now_us / 1000 }
    }

    fn plan(&mut self, after_us: u64, node: usize, task: Task) {
        self.planned += 1;
        self.agenda.insert((self.now_us + after_us, self.planned), (node, task));
    }

    fn poll_by(&mut self, at: usize, at_us: u64) {
        if at_us < self.nodes[at].poll_at_us {
            self.nodes[at].poll_at_us = at_us;
            self.plan(at_us - self.now_us, at, Task::Poll);
        }
    }

    fn perform(&mut self, at: usize, task: Task) -> Result<()> {
        let (now, meter, node) = (self.now(), &mut self.meter, &mut self.nodes[at]);
        let event = match task {
            Task::Tell(event) => event,
            Task::Receive(link, bytes) => {
                let message = meter.time("decode", || Message::decode_shared(&bytes))?;
                Event::Message { link, message }
            }
            Task::Run(job) => {
                let part = match job.kind() {
                    JobKind::Quick => "quick jobs",
                    JobKind::Check | JobKind::Compute => "check jobs",
                    JobKind::Execute => "execute jobs",
                    JobKind::Intake => "intake jobs",
                    JobKind::Disk | JobKind::ClientDisk | JobKind::PeerDisk => "disk jobs",
                };
                Event::Done(meter.time(part, || job.run(&node.db)))
            }
            Task::Sync => {
                let records = std::mem::take(&mut node.unwritten);
                node.written += records.len() as u64;
                meter.time("log", || node.log.append(&records))?;
                Event::Durable { records: node.written }
            }
            Task::Poll if node.poll_at_us == now.mono_us => return self.poll(at),
            Task::Poll => return Ok(()),
            Task::Mine => {
                self.ledger.mine();
                (0..self.nodes.len()).for_each(|node| self.show_ledger(node));
                self.plan(BLOCK_US, 0, Task::Mine);
                return Ok(());
            }
        };
        meter.time("handle", || node.member.handle(now, event));
        self.poll_by(at, now.mono_us + POLL_US);
        Ok(())
    }

    fn poll(&mut self, at: usize) -> Result<()> {
        let (now, node) = (self.now(), &mut self.nodes[at]);
        let effects = self.meter.time("poll", || node.member.poll(now));
        node.poll_at_us = u64::MAX;
        let wake_at_us = node.member.wake_at_us().max(now.mono_us + 1);
        self.poll_by(at, wake_at_us);
        effects.into_iter().try_for_each(|effect| self.carry_out(at, effect))
    }

    fn carry_out(&mut self, at: usize, effect: Effect) -> Result<()> {
        match effect {
            Effect::Send { links, message } => {
                let bytes = Bytes::from(self.meter.time("encode", || encode(&message)));
                for peer in links {
                    self.plan(LINK_US, peer as usize, Task::Receive(at as LinkId, bytes.clone()));
                }
            }
            Effect::Append(record) => {
                if self.nodes[at].unwritten.is_empty() {
                    self.plan(SYNC_US, at, Task::Sync);
                }
                self.nodes[at].unwritten.push(record);
            }
            Effect::Run(job) if job.kind() == JobKind::Quick => {
                self.perform(at, Task::Run(job))?;
                self.poll_by(at, self.now_us);
            }
            Effect::Run(job) => self.plan(JOB_US, at, Task::Run(job)),
            Effect::Executed(round) => {
                let (number, hash) = (round.header.number, round.header.hash());
                let first = *self.hashes.entry(number).or_insert(hash);
                ensure!(first == hash, "members differ on snapshot {number}");
                if number > self.newest.number {
                    self.newest = round.header.clone();
                }
            }
            Effect::Answers(answers) => {
                for (ticket, answer) in answers.into_iter().filter(|it| it.1 != Answer::Pending) {
                    let earlier = self.answers[ticket as usize].replace(answer);
                    ensure!(earlier.is_none(), "transfer {ticket} was answered twice");
                    self.unanswered -= 1;
                }
            }
            // The ledger refuses what another member has offered already.
            Effect::Offer(transfer) => drop(self.ledger.offer(transfer)),
            Effect::Follow(query) => {
                self.nodes[at].query = Some((query, self.now()));
                self.show_ledger(at);
            }
            Effect::Disconnect { why, .. } => bail!("it dropped a link: {why}"),
            _ => {}
        }
        Ok(())
    }

    /// Answers the member's query, unless it has seen the tip.
    fn show_ledger(&mut self, at: usize) {
        let (now, height, node) = (self.now(), Some(self.ledger.tip().height), &mut self.nodes[at]);
        let Some((query, sent)) = node.query.take_if(|_| node.seen_height != height) else {
            return;
        };
        node.seen_height = height;
        let sighting = Sighting {
            endpoint: 0,
            sent,
            tip_age_ms: Some(now.mono_us % BLOCK_US / 1000),
            time_ms: Some(now.wall_ms),
            known_final: query.known_final,
            view: self.ledger.view(&query),
            inherited: None,
            has_old_rules: false,
            offer_answered: Some(sent),
        };
        self.plan(LINK_US, at, Task::Tell(Event::Ledger(Box::new(sighting))));
    }
}
