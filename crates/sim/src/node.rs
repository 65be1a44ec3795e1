//! One member's machine: the real core and store, in a shell that runs on virtual time.

use std::collections::BTreeMap;
use std::sync::Arc;

use headwater_format::{BlockRef, Chunk, Hash, HeadView, ViewQuery};
use headwater_group::{self as group, Core, Replica};
use headwater_head::{Config, Event, Incarnation, Job, JobKind, LinkId, Member, Now};
use headwater_marks::Contact;
use headwater_store::{Database, FakeDisk, Log, Record, Summary};

use crate::dice::Dice;
use crate::group::Beats;
use crate::network::{Packet, Socket};
use crate::world::World;
use crate::{Fault, Lie, Processor, Verdict};

pub(crate) const EPOCH_MS: i64 = 1_800_000_000_000;
pub(crate) const JOB_US: u64 = 200;
/// A core that asks to be woken at once this often in a row is spinning.
const MAX_IDLE_WAKES: u32 = 10_000;
/// After a failed append.
const RETRY_US: u64 = 1_000_000;

pub(crate) enum Task {
    Event(Event),
    Group(group::Event),
    Receive(Socket, Packet),
    Poll,
    Wake { at_us: u64 },
    Sync,
    Run(Job),
    Step(headwater_state::Steps),
    KeepHistory,
    Dial,
    CallTower,
    Beat,
}

pub(crate) struct Process {
    pub(crate) core: Core,
    log: Log,
    pub db: Database,
    /// None while a group's node does not lead.
    pub incarnation: Option<Incarnation>,
    /// The member and the node at the far end of each.
    pub links: BTreeMap<LinkId, (usize, usize)>,
    pub will_dial: bool,
    pub beats: Beats,
    /// The long poll that waits at the ledger, and when it was sent.
    pub poll: Option<(ViewQuery, Now)>,
    pub last_tip: Option<BlockRef>,
    pub gateways: headwater_lookout::Roster<u8>,
    pub for_tower: Arc<Contact>,
    pub unwritten: Vec<Record>,
    /// The log keeps these since an append failed.
    failed: Vec<Record>,
    pub is_log_failing: bool,
    written: u64,
    pub will_keep_history: bool,
    will_poll: bool,
    wake_at_us: u64,
    idle_wakes: u32,
    pub announced: Option<u64>,
    pub started_us: u64,
    /// The highest certificate that it has handed to its log.
    pub best_logged: u64,
    pub has_held: bool,
    /// The ledger's height at its last answer, and when that last rose by more than a lease.
    pub shown_height: Option<u64>,
    pub outage_ended_us: Option<u64>,
    /// The last height that a stuck or lagging URL has shown it.
    pub stale_height: Option<u64>,
    /// What fell due during a pause.
    backlog: Vec<Task>,
}

pub struct Node {
    pub head: usize,
    pub member: usize,
    pub lies: bool,
    pub disk: FakeDisk,
    /// In a group: the nodes that its own file lists.
    pub(crate) listed: Option<[usize; 3]>,
    pub(crate) process: Option<Process>,
    /// Counts the starts.
    pub(crate) run: u64,
    pub(crate) clock_skew_ms: i64,
    /// The time that its boot clock has missed.
    pub(crate) frozen_us: u64,
    pub(crate) frozen_since_us: Option<u64>,
    pub(crate) has_clock_jumped: bool,
    pub(crate) backup: Option<FakeDisk>,
    pub(crate) listed_state: Option<crate::partings::Listed>,

    pub(crate) paused: bool,
    pub(crate) ledger_cut: bool,
    /// What its ledger endpoint answers in place of the truth.
    pub(crate) false_view: Option<HeadView>,
    pub(crate) outage: Option<crate::endpoint::Outage>,
    pub(crate) has_slow_disk: bool,
    /// How long its syncs take, if a script says.
    pub sync_us: Option<u64>,
    /// Each takes just that long, so no lucky one ends a livelock.
    pub has_steady_syncs: bool,
    /// With none, a round takes as long as any other job.
    pub processor: Option<Processor>,
    /// A link to a peer breaks at any message of its own that is longer.
    pub breaks_links_above: Option<usize>,
    /// It takes no longer message from a peer, as if its limits were wrong.
    pub refuses_above: Option<usize>,
    /// `bandwidth_to_peers` holds only on the way to this node.
    pub thin_only_to: Option<usize>,
    /// The bytes of the longest message that it has sent within its group.
    pub longest_to_mate: usize,
    pub longest_to_peer: usize,
    /// Only what it has sent its mates counts, and only the time in which it was stuck.
    pub usage: group::Usage,
    /// Takes the place of its group's, if a script sets it.
    pub bandwidth: Option<u64>,
    /// Bytes a second toward other members, and until when that link is taken.
    pub bandwidth_to_peers: Option<u64>,
    pub(crate) sending_until_us: u64,
    /// Likewise from them.
    pub bandwidth_from_peers: Option<u64>,
    pub(crate) receiving_until_us: u64,
    /// Sends and appends until it crashes, and whether it then loses power.
    pub(crate) fuse: Option<(u64, bool)>,
    /// It loses power once its disk has tried more writes than this.
    pub(crate) last_write: Option<u64>,
    pub(crate) troubled_until_us: u64,
    pub(crate) has_lost_data: bool,
    /// Its disk was damaged since it last started.
    pub(crate) has_rot: bool,
    /// Some of the damage may not have been found yet.
    pub(crate) had_rot: bool,
    /// Exempt from faults from now on.
    pub(crate) is_spared: bool,
    /// Never to return.
    pub(crate) is_gone: bool,

    /// What it is known to have signed, and to have on disk.
    pub(crate) signed: BTreeMap<u64, Hash>,
    pub(crate) logged: BTreeMap<u64, Hash>,
    pub executed: u64,
    pub(crate) promised: Vec<Chunk>,
    pub(crate) durable_best: u64,
    pub facts: Summary,
    /// It must start no close below this height.
    pub(crate) postponed_to: u64,
    pub(crate) has_postponed: bool,
    /// A second process with its key has been started.
    pub(crate) is_replaced: bool,
    pub(crate) has_hung_disk: bool,
    /// Its start waits for read errors to end.
    pub(crate) awaits_disk: bool,
    /// Clients' questions to history wait too, if a script says.
    pub has_hung_history: bool,
    /// What each of those takes the one thread that reads history, and until when that is taken.
    pub question_us: Option<u64>,
    reading_until_us: u64,
    /// What waits for that disk.
    pub(crate) hung: Vec<Task>,
}

impl Node {
    pub(crate) fn new(head: usize, member: usize, lies: bool, dice: &mut Dice) -> Self {
        Self {
            head,
            member,
            lies,
            disk: FakeDisk::new(dice.any()),
            listed: None,
            process: None,
            run: 0,
            clock_skew_ms: dice.within(0..=200) as i64 - 100,
            frozen_us: 0,
            frozen_since_us: None,
            has_clock_jumped: false,
            backup: None,
            listed_state: None,
            paused: false,
            ledger_cut: false,
            false_view: None,
            outage: None,
            has_slow_disk: false,
            sync_us: None,
            processor: None,
            has_steady_syncs: false,
            breaks_links_above: None,
            refuses_above: None,
            thin_only_to: None,
            longest_to_mate: 0,
            longest_to_peer: 0,
            usage: group::Usage::default(),
            bandwidth: None,
            bandwidth_to_peers: None,
            sending_until_us: 0,
            bandwidth_from_peers: None,
            receiving_until_us: 0,
            fuse: None,
            last_write: None,
            troubled_until_us: 0,
            has_lost_data: false,
            has_rot: false,
            had_rot: false,
            is_spared: false,
            is_gone: false,
            signed: BTreeMap::new(),
            logged: BTreeMap::new(),
            executed: 0,
            promised: Vec::new(),
            durable_best: 0,
            facts: Summary::default(),
            postponed_to: 0,
            has_postponed: false,
            is_replaced: false,
            has_hung_disk: false,
            awaits_disk: false,
            has_hung_history: false,
            question_us: None,
            reading_until_us: 0,
            hung: Vec::new(),
        }
    }

    pub fn is_up(&self) -> bool {
        self.process.is_some()
    }

    /// Only a script does that to it.
    pub(crate) fn may_miss_historys_time(&self) -> bool {
        self.has_hung_history || self.question_us.is_some()
    }

    pub fn is_intact(&self) -> bool {
        !self.lies && !self.has_lost_data
    }

    pub fn db(&self) -> Option<&Database> {
        self.process.as_ref().map(|process| &process.db)
    }

    /// Who it is to its peers. Without that it neither dials nor accepts them.
    pub(crate) fn incarnation(&self) -> Option<Incarnation> {
        self.process.as_ref().filter(|process| !process.core.is_fenced())?.incarnation
    }

    pub(crate) fn is_running(&self, run: u64) -> bool {
        self.run == run && self.is_up()
    }

    pub(crate) fn link_to(&self, node: usize) -> Option<LinkId> {
        let mut links = self.process.as_ref()?.links.iter();
        links.rfind(|(_, (_, far))| *far == node).map(|(link, _)| *link)
    }

    pub fn clock(&self, now_us: u64) -> Now {
        let wall_ms = EPOCH_MS + self.clock_skew_ms + (now_us / 1000) as i64;
        Now { mono_us: now_us - self.frozen_us, wall_ms: wall_ms as u64 }
    }

    fn note_durable(&mut self, record: &Record) {
        self.facts.apply(record);
        match record {
            Record::Round(round) => {
                self.logged.insert(round.header.number, round.header.hash());
            }
            Record::Certified(certificate) | Record::Best(certificate) => {
                self.durable_best = self.durable_best.max(certificate.number());
            }
            Record::Pending { chunks, .. } => self.promised.extend(chunks.iter().cloned()),
            _ => {}
        }
    }
}

pub(crate) fn uncertified_headers(db: &Database) -> Vec<(u64, Hash)> {
    let rounds = db.certified().map_or(0, |it| it + 1)..db.rounds().end;
    let headers = rounds.filter_map(|number| db.header(number).ok()?);
    headers.map(|header| (header.number, header.hash())).collect()
}

impl World {
    pub fn start(&mut self, node: usize) -> Verdict {
        if self.nodes[node].is_up() || self.nodes[node].is_gone {
            return Ok(());
        }
        trace!(self, "node {node}: starts");
        let errors = [Fault::ReadErrors { node }, Fault::UnreadableFile { node }];
        let has_read_errors = errors.iter().any(|fault| self.faults.contains(fault));
        let this = &mut self.nodes[node];
        let head = &self.heads[this.head];
        let opened = headwater_store::open(Arc::new(this.disk.clone()), head.id, self.setup.store);
        let (mut log, db, summary) = match opened {
            Ok(opened) => opened,
            Err(_) if has_read_errors => {
                this.awaits_disk = true;
                return Ok(());
            }
            Err(error) => {
                broken!(P5, "node {node} cannot open its store, so has no guard: {error}")
            }
        };
        let failure = log.append(&[]).err();
        let (best, had) =
            (summary.best.as_ref().map_or(0, |best| best.number()), this.durable_best);
        require!(
            P1,
            best >= had || this.has_lost_data,
            "node {node} synced {had}, and found {best}"
        );
        (this.durable_best, this.facts) = (best, summary.clone());
        if std::mem::take(&mut this.has_rot) {
            (this.signed, this.logged) = Default::default();
        }
        // They may have rotted, or give errors, by the time that it signs them.
        for (number, hash) in uncertified_headers(&db) {
            this.logged.entry(number).or_insert(hash);
        }
        self.paths.reach_if(!summary.repairs.is_empty(), "log repaired at a start");
        self.paths
            .reach_if(!summary.pending.is_empty(), "pending transfers offered again at a start");

        let now = this.clock(self.agenda.now_us());
        let firm = &head.cast.firms[this.member];
        let incarnation = Incarnation::new(head.id, now.wall_ms, self.dice.any(), &firm.head);
        let config = Config {
            manifest: head.cast.manifest.first().clone(),
            head_key: firm.head.clone(),
            fuel_key: firm.fuel.clone(),
            incarnation,
            has_tower: this.member < self.setup.towers,
            tuning: self.setup.tuning,
        };
        // Its disk may be a copy of another's, or have kept more of a write than it was known to.
        this.promised.extend(summary.pending.iter().cloned());
        let core = match this.listed {
            None => Core::Lone(Box::new(Member::new(config, summary, now))),
            Some(listed) => {
                // A write that was cut short may have kept more than it was known to.
                this.logged.extend(uncertified_headers(&db));
                let group = crate::group::config_of(node, listed);
                Core::Grouped(Box::new(Replica::new(group, config, summary, &db, now)))
            }
        };
        this.run += 1;
        this.process = Some(Process {
            core,
            log,
            db,
            incarnation: this.listed.is_none().then_some(incarnation),
            links: BTreeMap::new(),
            will_dial: true,
            beats: Beats::default(),
            poll: None,
            last_tip: None,
            gateways: Default::default(),
            for_tower: Arc::default(),
            unwritten: Vec::new(),
            failed: Vec::new(),
            is_log_failing: failure.is_some(),
            written: 0,
            will_keep_history: false,
            will_poll: true,
            wake_at_us: u64::MAX,
            idle_wakes: 0,
            announced: None,
            started_us: self.agenda.now_us(),
            best_logged: 0,
            has_held: false,
            shown_height: None,
            outage_ended_us: None,
            stale_height: None,
            backlog: Vec::new(),
        });
        let beat = this.listed.map(|_| Task::Beat);
        self.offer_listed_state(node);
        for task in [Task::Poll, Task::Dial, Task::CallTower].into_iter().chain(beat) {
            let delay_us = self.dice.up_to(self.setup.hiccup_us);
            self.schedule(node, delay_us, task);
        }
        if let Some(error) = failure {
            self.deliver(node, Event::LogFailed(error.to_string()));
            self.schedule(node, RETRY_US, Task::Sync);
        }
        self.scrub_history(node);
        self.crash_if_disk_died(node);
        Ok(())
    }

    pub fn crash(&mut self, node: usize, loses_power: bool) {
        trace!(self, "node {node}: dies, losing power: {loses_power}");
        let this = &mut self.nodes[node];
        (this.paused, this.fuse, this.last_write) = (false, None, None);
        (this.frozen_since_us, this.awaits_disk) = (None, false);
        this.hung.clear();
        let links = this.process.take().map(|process| process.links);
        if loses_power {
            this.disk.crash()
        } else {
            this.disk.kill()
        }
        self.heads[this.head].history.hang_up(node);
        links.into_iter().flatten().for_each(|(link, _)| self.close_link(link, !loses_power));
    }

    pub(crate) fn crash_if_disk_died(&mut self, node: usize) -> bool {
        let has_died =
            self.nodes[node].last_write.is_some_and(|last| self.nodes[node].disk.writes() > last);
        if has_died {
            self.paths.reach("power lost in the middle of a write");
            self.crash(node, true);
        }
        has_died
    }

    pub(crate) fn resume(&mut self, node: usize) -> Verdict {
        let (now_us, this) = (self.now_us(), &mut self.nodes[node]);
        let frozen_since_us = this.frozen_since_us.take().filter(|_| this.paused);
        this.frozen_us += frozen_since_us.map_or(0, |since_us| now_us - since_us);
        if std::mem::take(&mut this.paused) {
            this.troubled_until_us = this.troubled_until_us.max(self.agenda.now_us());
        }
        let backlog = self.nodes[node].process.as_mut().map(|it| std::mem::take(&mut it.backlog));
        backlog.into_iter().flatten().try_for_each(|task| self.perform(node, task))
    }

    pub(crate) fn perform(&mut self, node: usize, task: Task) -> Verdict {
        let Some(task) = self.shirk(node, task) else { return Ok(()) };
        let Some(task) = self.stick(node, task) else { return Ok(()) };
        let this = &mut self.nodes[node];
        let Some(process) = &mut this.process else { return Ok(()) };
        match task {
            task if this.paused => process.backlog.push(task),
            Task::Sync if this.has_hung_disk => this.hung.push(task),
            Task::Run(ref job) if this.has_hung_history && job.kind() == JobKind::ClientDisk => {
                this.hung.push(task);
            }
            Task::Run(job)
                if job.kind() == JobKind::ClientDisk
                    && let Some(each_us) = this.question_us =>
            {
                let now_us = self.agenda.now_us();
                if let wait_us @ 1.. = this.reading_until_us.saturating_sub(now_us) {
                    self.schedule(node, wait_us, Task::Run(job));
                    return Ok(());
                }
                let takes_us = each_us * job.questions() as u64;
                this.reading_until_us = now_us + takes_us;
                let done = Event::Done(job.run(&process.db));
                self.schedule(node, takes_us, Task::Event(done));
            }
            Task::Event(event) => self.deliver(node, event),
            Task::Group(event) => self.deliver_any(node, event),
            Task::Receive(socket, packet) => {
                self.receive(socket, packet)
                    .into_iter()
                    .for_each(|event| self.deliver_any(node, event));
            }
            Task::Poll => return self.poll(node),
            Task::Wake { at_us } if at_us == process.wake_at_us => {
                (process.wake_at_us, process.idle_wakes) = (u64::MAX, process.idle_wakes + 1);
                require!(Progress, process.idle_wakes < MAX_IDLE_WAKES, "node {node} spins");
                return self.poll(node);
            }
            Task::Wake { .. } => {}
            Task::Sync => self.sync(node),
            Task::KeepHistory => self.keep_history(node),
            Task::Run(job) => {
                let done = Event::Done(job.run(&process.db));
                if !self.crash_if_disk_died(node) {
                    let delay_us = self.latency_us(JOB_US);
                    self.schedule(node, delay_us, Task::Event(done));
                    self.plan_history(node);
                }
            }
            Task::Step(steps) => steps.take_one(),
            Task::Dial => self.dial(node),
            Task::CallTower => self.call_tower(node),
            Task::Beat => self.beat(node),
        }
        Ok(())
    }

    pub(crate) fn deliver(&mut self, node: usize, event: Event) {
        self.deliver_any(node, group::Event::Member(event));
    }

    fn deliver_any(&mut self, node: usize, event: group::Event) {
        let now = self.nodes[node].clock(self.agenda.now_us());
        if let group::Event::Member(event) = &event {
            self.answer_as_liar(node, event);
        }
        let Some(process) = &mut self.nodes[node].process else { return };
        process.core.handle(now, event);
        process.idle_wakes = 0;
        if !std::mem::replace(&mut process.will_poll, true) {
            // A busy thread takes several events at once.
            let delay_us = if self.dice.percent(30) { self.dice.up_to(JOB_US) } else { 0 };
            self.schedule(node, delay_us, Task::Poll);
        }
    }

    fn poll(&mut self, node: usize) -> Verdict {
        let now = self.nodes[node].clock(self.agenda.now_us());
        let (lies, races) = (self.nodes[node].lies, self.is_telling(node, Lie::RaceAhead));
        self.paths.reach_if(races, Lie::RaceAhead.path());
        let Some(process) = &mut self.nodes[node].process else { return Ok(()) };
        process.will_poll = false;
        let effects = match lies {
            _ if races => {
                headwater_mutants::ignoring("seal-without-pause", || process.core.poll(now))
            }
            // Its low heights come from views that it keeps from itself.
            true => headwater_mutants::ignoring("seal-on-an-old-view", || process.core.poll(now)),
            false => process.core.poll(now),
        };
        let at_us = process.core.wake_at_us().max(now.mono_us + 1);
        if at_us < process.wake_at_us {
            process.wake_at_us = at_us;
            self.schedule(node, at_us - now.mono_us, Task::Wake { at_us });
        }
        effects.into_iter().try_for_each(|effect| self.carry_out_any(node, effect))
    }

    fn sync(&mut self, node: usize) {
        let Some(process) = &mut self.nodes[node].process else { return };
        let records = std::mem::take(&mut process.unwritten);
        process.written += records.len() as u64;
        let appended = process.log.append(&records);
        let had_failed = std::mem::replace(&mut process.is_log_failing, appended.is_err());
        process.failed.extend(records);
        let mut events = Vec::new();
        match appended {
            Ok(()) => {
                // An error shows at the next append.
                let _ = process.log.write_closing_frame();
                events.push(Event::Durable { records: process.written });
                events.extend(had_failed.then_some(Event::LogMended));
                let records = std::mem::take(&mut process.failed);
                records.iter().for_each(|record| self.nodes[node].note_durable(record));
            }
            Err(error) => {
                events.extend((!had_failed).then(|| Event::LogFailed(error.to_string())));
                self.schedule(node, RETRY_US, Task::Sync);
            }
        }
        if !self.crash_if_disk_died(node) {
            events.into_iter().for_each(|it| self.schedule(node, JOB_US / 4, Task::Event(it)));
        }
    }
}
