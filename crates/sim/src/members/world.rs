//! Real members, stores and the real ledger, in a shell that knows firms and not places.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use headwater_format::{
    Answer, Certificate, EventKind, Hash, HeadEvent, Manifest, Operation, PublicKey, Rank, Round,
    Transfer, ViewQuery,
};
use headwater_group::{self as group, Core, Replica};
use headwater_head::{
    Config, Effect, Event, FIRST_JOINER, Fetch, Found, Incarnation, Job, Leaver, LinkId, Member,
    Message, NodeKeys, Notice, Now, Reply, StayVote, Ticket, Tuning, left_out_caller,
};
use headwater_ledger::Ledger;
use headwater_ledger::testkit::TestMember;
use headwater_lookout::Sighting;
use headwater_marks::Contact;
use headwater_store::{Backlog, Database, FakeDisk, Horizon, Log, Offer, Record, StoreConfig};

use super::groups::{Call, Grouped};
use super::tower::Tower;
use crate::agenda::Agenda;
use crate::dice::Dice;
use crate::node::EPOCH_MS;

pub const BLOCK_US: u64 = 200_000;
pub(super) const LINK_US: u64 = 400;
const STORE: StoreConfig = StoreConfig { history_bytes: 4 << 20, segment_bytes: 256 << 10 };

pub struct Firm {
    pub keys: TestMember,
    pub next_keys: Option<TestMember>,
    /// The file in its settings.
    pub manifest: Manifest,
    pub disk: FakeDisk,
    pub process: Option<Process>,
    pub tower: Option<Tower>,
    /// The nodes of its group. The first has the keys, the manifest and the watchtower for all.
    pub group: Option<[usize; 3]>,
    /// For its next start only: the first snapshot of a life whose stayers its last process had heard.
    pub has_heard: Option<u64>,
    /// Likewise: how far its last program had got in its group's log.
    legacy: Option<(u64, u64)>,
    /// It starts as a staged program does, so a new folder gets the format of release 0.9.0.
    pub is_staged: bool,
    runs: u64,
}

pub struct Process {
    member: Core,
    pub(super) grouped: Option<Grouped>,
    log: Log,
    pub db: Database,
    /// The highest snapshot that it may show.
    pub saved: u64,
    contact: Arc<Contact>,
    pub(super) seat: Arc<Manifest>,
    known: Arc<Manifest>,
    /// Who it is to peers. None while it follows.
    pub voice: Option<Incarnation>,
    /// With the firm at the far end.
    pub links: BTreeMap<LinkId, usize>,
    query: Option<ViewQuery>,
    unwritten: Vec<Record>,
    written: u64,
    poll_at_us: u64,
}

pub(super) enum Task {
    Event(Event),
    Group(group::Event),
    Poll { at_us: u64 },
    Sync,
    CallTower,
    Run(Job),
}

pub struct World {
    pub ledger: Ledger,
    /// Its views say that it is from before 0.10.0.
    pub has_old_rules: bool,
    pub firms: Vec<Firm>,
    pub dice: Dice,
    pub store: StoreConfig,
    /// These firms get nothing from their peers, though what they send arrives.
    pub deaf: BTreeSet<usize>,
    /// From the next round that such a firm runs, only others of its kind hear it. True from then on.
    pub dumb: BTreeMap<usize, bool>,
    /// It becomes `dumb` at the next round that credits a deposit.
    pub dumb_at_credit: Option<usize>,
    /// A firm that loses its power as soon as another has the old manifest's last certificate.
    pub stranded: Option<usize>,
    /// All that any member has logged.
    pub certificates: BTreeMap<Rank, Arc<Certificate>>,
    /// Likewise, by their headers' hashes.
    pub rounds: BTreeMap<Hash, Arc<Round>>,
    /// As they were sent.
    pub stay_votes: Vec<(usize, StayVote)>,
    pub answers: Vec<(usize, Ticket, Answer)>,
    pub replies: BTreeMap<Ticket, Reply>,
    pub notices: Vec<(usize, Notice)>,
    /// Only this firm's guard reaches the ledger.
    pub sole_guard: Option<usize>,
    /// The ledger gets no `Payout` from these firms.
    pub pays_no_lists: BTreeSet<usize>,
    pub pays_no_pages: bool,
    /// What these nodes append waits until they are taken out of here.
    pub stuck_logs: BTreeSet<usize>,
    /// The highest snapshot of which each firm has been given something in a call.
    pub given_in_calls: BTreeMap<usize, u64>,
    /// These nodes see each block after all others.
    pub late_viewers: BTreeSet<usize>,
    /// These firms have said that they may show clients no snapshot.
    pub exposed: BTreeSet<usize>,
    /// It has run rounds before the turn.
    pub has_joiner_followed: bool,
    agenda: Agenda<(usize, u64, Task)>,
    offers: Vec<Transfer>,
    tip_made_us: u64,
    links_made: LinkId,
    /// By the leaver's link: the firm that calls, and the link on which that expects the reply.
    calls: BTreeMap<LinkId, (usize, LinkId)>,
    pub(super) followers_calls: BTreeMap<LinkId, Call>,
}

impl Firm {
    pub fn is_full(&self) -> bool {
        self.process.as_ref().is_some_and(|it| !it.db.has_room())
    }

    pub fn new(keys: TestMember, manifest: &Manifest, seed: u64) -> Self {
        let (manifest, disk) = (manifest.clone(), FakeDisk::new(seed));
        Self {
            keys,
            next_keys: None,
            manifest,
            disk,
            process: None,
            tower: None,
            group: None,
            has_heard: None,
            legacy: None,
            is_staged: false,
            runs: 0,
        }
    }
}

impl World {
    pub fn new(ledger: Ledger, firms: Vec<Firm>, dice: Dice) -> Self {
        let (deaf, stranded, certificates, answers, replies, notices) = Default::default();
        let (sole_guard, offers, tip_made_us, links_made) = Default::default();
        let agenda = Agenda::new();
        Self {
            ledger,
            firms,
            dice,
            store: STORE,
            deaf,
            dumb: BTreeMap::new(),
            dumb_at_credit: None,
            rounds: BTreeMap::new(),
            stay_votes: Vec::new(),
            pays_no_pages: false,
            stuck_logs: BTreeSet::new(),
            given_in_calls: BTreeMap::new(),
            late_viewers: BTreeSet::new(),
            stranded,
            certificates,
            answers,
            replies,
            has_old_rules: false,
            notices,
            sole_guard,
            pays_no_lists: BTreeSet::new(),
            exposed: BTreeSet::new(),
            has_joiner_followed: false,
            calls: BTreeMap::new(),
            followers_calls: BTreeMap::new(),
            agenda,
            offers,
            tip_made_us,
            links_made,
        }
    }

    pub fn now(&self) -> Now {
        let mono_us = self.agenda.now_us();
        Now { mono_us, wall_ms: EPOCH_MS as u64 + mono_us / 1000 }
    }

    pub fn trace(&self, firm: usize, what: impl std::fmt::Display) {
        if std::env::var_os("HEADWATER_SIM_TRACE").is_some() {
            let (now_us, height) = (self.agenda.now_us(), self.ledger.tip().height);
            println!("{now_us:9} block {height:3} firm {firm}: {what}");
        }
    }

    pub fn start(&mut self, firm: usize) {
        self.trace(firm, "starts");
        let Firm { keys, manifest, tower, .. } = &self.firms[self.firm_of(firm)];
        let (settings, has_tower) = ((keys.clone(), manifest.clone()), tower.is_some());
        let (now, group, this) = (self.now(), self.group_config(firm), &mut self.firms[firm]);
        (this.keys, this.manifest) = settings;
        let (head, TestMember { head: key, fuel, .. }) =
            (this.manifest.head_id(), this.keys.clone());
        let disk = Arc::new(this.disk.clone());
        let opened = match this.is_staged {
            true => headwater_store::open_as_staged(disk, head, self.store),
            false => headwater_store::open(disk, head, self.store),
        };
        let (log, db, summary) = opened.expect("the disk is sound");
        let incarnation = Incarnation::new(head, now.wall_ms, self.dice.any(), &key);
        let seat = Arc::new(this.manifest.first_with(&key.public()).expect("it is a member"));
        let (manifest, tuning) = (this.manifest.clone(), Tuning::default());
        let tuning = Tuning { inline_transfers: self.dice.one_of(&[0, 256]), ..tuning };
        let config =
            Config { manifest, head_key: key, fuel_key: fuel, incarnation, has_tower, tuning };
        let grouped = group.as_ref().map(|_| Grouped::in_life(summary.life_of(head)));
        let member = match group {
            Some(group) => {
                let replica = Replica::new(group, config, summary, &db, now);
                Core::Grouped(replica.inheriting(this.legacy.take()).into())
            }
            None => Core::Lone(Member::new(config, summary, now).into()),
        };
        let (links, query, unwritten, written) = <_>::default();
        let poll_at_us = u64::MAX;
        this.process = Some(Process {
            member,
            log,
            db,
            saved: 0,
            contact: Arc::default(),
            known: seat.clone(),
            seat,
            voice: grouped.is_none().then_some(incarnation),
            grouped,
            links,
            query,
            unwritten,
            written,
            poll_at_us,
        });
        this.runs += 1;
        if let Some(first) = this.has_heard.take() {
            self.tell(firm, Event::HeardStayers { first });
        }
        self.give_next_keys(firm);
        self.call_tower(firm);
        self.poll_by(firm, 0);
    }

    pub fn give_next_keys(&mut self, firm: usize) {
        if let Some(TestMember { head, fuel, .. }) =
            self.firms[self.firm_of(firm)].next_keys.clone()
        {
            self.tell(firm, Event::Keys(Box::new(NodeKeys { head, fuel })));
        }
    }

    pub fn stop(&mut self, firm: usize) {
        self.cut_links(firm);
        self.exposed.remove(&firm);
        self.firms[firm].process = None;
    }

    /// Another program is to take this one's place in its process.
    pub fn give_way(&mut self, firm: usize) {
        let this = &mut self.firms[firm];
        this.legacy = this.process.as_ref().and_then(|it| it.member.legacy());
        self.stop(firm);
    }

    pub fn lose_power(&mut self, firm: usize) {
        self.stop(firm);
        (self.firms[firm].has_heard, self.firms[firm].legacy) = (None, None);
        self.firms[firm].disk.crash();
    }

    /// One step of the work that a node does in the background.
    pub fn keep_history(&mut self, firm: usize) {
        let Some(Process { db, saved, .. }) = &self.firms[firm].process else { return };
        db.note_saved(Horizon { saved: *saved, settled: false });
        while db.write_history().expect("the disk is sound") != Backlog::None {}
        db.tidy_history().expect("the disk is sound");
    }

    fn call_tower(&mut self, firm: usize) {
        if self.firms[self.firm_of(firm)].tower.is_some() {
            self.after(LINK_US, firm, Task::CallTower);
        }
    }

    pub fn cut_links(&mut self, firm: usize) {
        self.cut_mates(firm);
        let links = self.firms[firm].process.as_ref().map(|it| it.links.clone());
        for link in links.unwrap_or_default().into_keys() {
            self.close(firm, link);
            self.tell(firm, Event::LinkDown { link });
        }
    }

    fn close(&mut self, firm: usize, link: LinkId) {
        if let Some(far) = self.firms[firm].process.as_mut().and_then(|it| it.links.remove(&link)) {
            self.after(LINK_US, far, Task::Event(Event::LinkDown { link }));
        }
    }

    pub(super) fn set_voice(&mut self, firm: usize, voice: Option<Incarnation>) {
        let Some(process) = &mut self.firms[firm].process else { return };
        process.voice = voice;
        process.links.clone().into_keys().for_each(|link| self.close(firm, link));
    }

    pub(super) fn new_link(&mut self) -> LinkId {
        self.links_made += 1;
        self.links_made
    }

    pub(super) fn firm_funded_by(&self, funds: PublicKey) -> usize {
        self.firms.iter().position(|it| it.keys.funds.public() == funds).expect("it is a firm")
    }

    /// As in a handshake, both must be under the same manifest, unless the first is about to join.
    fn make_links(&mut self) {
        let voices = Vec::from_iter((0..self.firm_count()).filter_map(|it| self.voice_of(it)));
        for (a, b) in (0..voices.len()).flat_map(|a| (0..a).map(move |b| (a, b))) {
            let (a, b) = (voices[a], voices[b]);
            let (Some(one), Some(other)) = (&self.firms[a].process, &self.firms[b].process) else {
                continue;
            };
            if one.links.values().any(|&it| it == b) {
                continue;
            }
            let is_early = one.seat.hash() != other.seat.hash();
            let card = |firm: usize, seat: &Manifest| {
                Some(
                    seat.members[seat.member_funded_by(&self.firms[firm].keys.funds.public())?]
                        .keys,
                )
            };
            let may_join = is_early
                && card(a, &other.seat).is_none()
                && other.known.hash() == one.seat.hash()
                && card(b, &one.seat) == card(b, &other.seat);
            if is_early && !may_join {
                continue;
            }
            self.links_made += 1;
            let (link, seat) = (self.links_made, one.seat.clone());
            for (near, far, voice) in [(a, b, other.voice), (b, a, one.voice)] {
                let incarnation = voice.expect("it speaks");
                let peer = seat.member_funded_by(&self.firms[far].keys.funds.public());
                let peer = peer.map(|it| if is_early && far == a { FIRST_JOINER + it } else { it });
                self.firms[near].process.iter_mut().for_each(|it| _ = it.links.insert(link, far));
                self.tell(
                    near,
                    Event::LinkUp { link, peer: peer.expect("it is a member"), incarnation },
                );
            }
        }
    }

    pub fn call_leaver(&mut self, caller: usize, leaver: &Leaver, asked: Fetch) {
        let Leaver { manifest, own_key, .. } = leaver;
        // One that is down leaves the call unanswered.
        let firm = self.firm_funded_by(manifest.members[leaver.place].keys.funds);
        if let Some(far) = self.voice_of(firm) {
            let place = manifest.member_of(&own_key.public()).expect("it was a member");
            let seat = &self.firms[far].process.as_ref().expect("it speaks").seat;
            let first = match left_out_caller(seat, manifest.hash(), place) {
                Some((_, first)) => first,
                None if seat.life() == manifest.life() => 0,
                None => return,
            };
            let (link, incarnation) =
                (self.new_link(), Incarnation::guest(manifest.head_id(), own_key));
            self.calls.insert(link, (caller, leaver.link()));
            self.tell(far, Event::LinkUp { link, peer: first + place, incarnation });
            self.tell(far, Event::Message { link, message: Message::Fetch(asked) });
        }
    }

    pub fn tell(&mut self, firm: usize, event: Event) {
        self.tell_group(firm, group::Event::Member(event));
    }

    pub(super) fn tell_group(&mut self, firm: usize, event: group::Event) {
        if let group::Event::LinkDown { link } = &event {
            self.forget_mate(firm, *link);
        }
        let now = self.now();
        let Some(process) = &mut self.firms[firm].process else { return };
        if let group::Event::Member(Event::LinkDown { link }) = &event {
            process.links.remove(link);
        }
        process.member.handle(now, event);
        self.poll_by(firm, now.mono_us);
    }

    fn poll_by(&mut self, firm: usize, at_us: u64) {
        let this = &mut self.firms[firm];
        if let Some(process) = this.process.as_mut().filter(|it| at_us < it.poll_at_us) {
            process.poll_at_us = at_us;
            self.agenda.at(at_us, (firm, this.runs, Task::Poll { at_us }));
        }
    }

    pub(super) fn after(&mut self, delay_us: u64, firm: usize, task: Task) {
        self.agenda.after(delay_us, (firm, self.firms[firm].runs, task));
    }

    pub fn run_us(&mut self, duration_us: u64) {
        self.make_links();
        self.link_mates();
        self.beat();
        let limit_us = self.agenda.now_us() + duration_us;
        while let Some((firm, run, task)) = self.agenda.next_by(limit_us) {
            if self.firms[firm].runs == run {
                self.perform(firm, task);
            }
        }
        std::mem::take(&mut self.offers).into_iter().for_each(|it| _ = self.ledger.offer(it));
        if limit_us >= self.tip_made_us + BLOCK_US {
            self.tip_made_us = limit_us;
            self.ledger.mine();
            for firm in 0..self.firms.len() {
                self.show_ledger(firm);
                let tower = self.firms[firm].tower.as_mut();
                let offers = tower.map(|it| it.guard(&self.ledger)).unwrap_or_default();
                self.offers.extend(offers);
                self.call_tower(firm);
            }
        }
    }

    fn show_ledger(&mut self, firm: usize) {
        if let Some(query) = self.firms[firm].process.as_ref().and_then(|it| it.query.clone()) {
            self.show_view(firm, &query);
        }
    }

    pub fn show_view(&mut self, firm: usize, query: &ViewQuery) {
        let (sent, view) = (self.now(), self.ledger.view(query));
        let sighting = Sighting {
            endpoint: 0,
            sent,
            tip_age_ms: Some(0),
            time_ms: Some(sent.wall_ms),
            known_final: query.known_final,
            view,
            inherited: None,
            has_old_rules: self.has_old_rules,
            offer_answered: Some(sent),
        };
        let lag_us = if self.late_viewers.contains(&firm) { BLOCK_US / 2 } else { 0 };
        let delay_us = self.dice.up_to(BLOCK_US / 4) + lag_us;
        self.after(delay_us, firm, Task::Event(Event::Ledger(Box::new(sighting))));
    }

    fn perform(&mut self, firm: usize, task: Task) {
        let (now, owner) = (self.now(), self.firm_of(firm));
        let Some(process) = &mut self.firms[firm].process else { return };
        match task {
            Task::CallTower => {
                let contact = process.contact.clone();
                let reply = self.firms[owner].tower.as_mut().and_then(|it| it.answer(&contact));
                let event = reply.map_or(Event::TowerLost, |it| Event::Tower(it.into()));
                self.after(LINK_US, firm, Task::Event(event));
            }
            Task::Event(Event::Message { .. }) if self.deaf.contains(&firm) => {}
            Task::Event(event) => self.tell(firm, event),
            Task::Group(event) => self.tell_group(firm, event),
            Task::Run(job) => {
                let done = job.run(&process.db);
                self.tell(firm, Event::Done(done));
            }
            Task::Sync if self.stuck_logs.contains(&firm) => self.after(BLOCK_US, firm, Task::Sync),
            Task::Sync => {
                let records = std::mem::take(&mut process.unwritten);
                // The disk is sound, so the log refuses a record, and no story mends that.
                if let Err(refusal) = process.log.append(&records) {
                    assert!(self.firms[firm].is_staged || self.firms[firm].is_full(), "{refusal}");
                    return self.tell(firm, Event::LogFailed(refusal.to_string()));
                }
                process.written += records.len() as u64;
                let records = process.written;
                self.tell(firm, Event::Durable { records });
            }
            Task::Poll { at_us } if at_us == process.poll_at_us => {
                let effects = process.member.poll(now);
                let wake_at_us = process.member.wake_at_us().max(now.mono_us + 1);
                process.poll_at_us = u64::MAX;
                self.poll_by(firm, wake_at_us);
                effects.into_iter().for_each(|effect| self.carry_out_any(firm, effect));
            }
            Task::Poll { .. } => {}
        }
    }

    pub(super) fn carry_out(&mut self, firm: usize, effect: Effect) {
        let (delay_us, owner) = (self.dice.up_to(2_000), self.firm_of(firm));
        let Some(process) = &mut self.firms[firm].process else { return };
        match effect {
            Effect::AskLeaver { leaver, fetch } => self.call_leaver(firm, &leaver, fetch),
            Effect::Send { links, message: Message::Served { asked, found } } => {
                if let Some((caller, link)) = self.calls.remove(&links[0]) {
                    let given = match (asked, &found) {
                        (_, Found::Rounds(all)) => all.last().map_or(0, |it| it.header.number),
                        (Fetch::History { until, .. }, Found::History(Offer::Part(_))) => until - 1,
                        (Fetch::Index { checkpoint }, Found::Index(_)) => checkpoint,
                        (Fetch::Pieces { checkpoint, .. }, Found::Pieces(_)) => checkpoint,
                        _ => 0,
                    };
                    let highest = self.given_in_calls.entry(self.firm_of(caller)).or_default();
                    *highest = given.max(*highest);
                    self.after(
                        LINK_US,
                        caller,
                        Task::Event(Event::FromLeaver { link, asked, found }),
                    );
                }
            }
            Effect::Executed(round) => {
                let is_deposit = |it: &HeadEvent| matches!(it.kind, EventKind::Absorbed { .. });
                let credits = round.inputs.events.iter().any(is_deposit);
                if self.dumb_at_credit.take_if(|it| *it == owner && credits).is_some()
                    || self.dumb.contains_key(&owner)
                {
                    self.dumb.insert(owner, true);
                }
            }
            Effect::Send { links, message } => {
                if let Message::Stay(vote) = &message {
                    self.stay_votes.push((firm, **vote));
                }
                let open = process.links.clone().into_iter().filter(|it| links.contains(&it.0));
                let is_heard = |far: &usize| {
                    self.dumb.get(&owner) != Some(&true)
                        || self.dumb.contains_key(&self.firm_of(*far))
                };
                for (link, far) in Vec::from_iter(open.filter(|it| is_heard(&it.1))) {
                    self.after(
                        LINK_US,
                        far,
                        Task::Event(Event::Message { link, message: message.clone() }),
                    );
                }
            }
            Effect::Append(record) => {
                process.unwritten.push(record.clone());
                if process.unwritten.len() == 1 {
                    self.after(delay_us, firm, Task::Sync);
                }
                if let Record::Round(round) = &record {
                    self.rounds.insert(round.header.hash(), round.clone());
                }
                let Record::Certified(certificate) = record else { return };
                self.has_joiner_followed |= firm == super::JOINER
                    && self.certificates.values().next_back().is_some_and(|it| {
                        it.header.next().is_some() && it.header.turns_to().is_none()
                    })
                    && certificate.number() > 0;
                let is_last = certificate.header.turns_to().is_some();
                self.certificates.insert(certificate.rank(), certificate);
                self.stranded
                    .take_if(|it| is_last && *it != firm)
                    .inspect(|&it| self.lose_power(it));
            }
            Effect::Reseated { manifest, incarnation, head_key } => {
                let in_term = |term| incarnation.in_term(term, manifest.head_id(), &head_key);
                let voice = process.voice.map(|was| was.term.map_or(incarnation, in_term));
                process.seat = manifest;
                self.set_voice(firm, voice);
            }
            Effect::Manifest { known, .. } | Effect::Agreed(known) => {
                process.known =
                    std::cmp::max_by_key(process.known.clone(), known, |it| it.edition());
            }
            Effect::Disconnect { link, .. } => self.close(firm, link),
            Effect::Run(job) => self.after(delay_us / 4, firm, Task::Run(job)),
            Effect::Answers(all) => {
                self.answers.extend(all.into_iter().map(|it| (firm, it.0, it.1)))
            }
            Effect::Reply { ticket, reply } => _ = self.replies.insert(ticket, reply),
            Effect::Offer(transfer) if self.sole_guard.is_none_or(|it| it == owner) => {
                let is_withheld = match transfer.body.operation.as_deref() {
                    Some(Operation::Payout { .. }) => self.pays_no_lists.contains(&owner),
                    Some(Operation::Fanout { .. }) => self.pays_no_pages,
                    _ => false,
                };
                self.offers
                    .extend((!is_withheld && !self.dumb.contains_key(&owner)).then_some(transfer));
            }
            Effect::Exposed(true) => _ = self.exposed.insert(firm),
            Effect::Exposed(false) => _ = self.exposed.remove(&firm),
            Effect::Saved(saved) => process.saved = saved,
            Effect::ToTower(contact) => {
                process.contact = contact;
                self.call_tower(firm);
            }
            Effect::Follow(query) => process.query = Some(query),
            Effect::Notice(notice) => {
                self.trace(firm, &notice);
                self.notices.push((firm, notice));
            }
            _ => {}
        }
    }
}
