//! Searches every order of messages and syncs between three real [`Consensus`]es. That puts each
//! departure from the library's contract under a model check.
//!
//! The library cannot be cloned, so a state is the steps that lead to it, and is replayed.

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::mem::take;

use headwater_mutants::with_mutant;
use stateright::{Checker, HasDiscoveries, Model, Property};

use self::Event::*;
use super::*;
use crate::pair::NodeId;
use crate::start::{Standing, terms_of_entry};
use crate::timing::HAND_OVER_US;

const NODES: [usize; 3] = [0, 1, 2];

/// Each entry's term.
type Log = Vec<u64>;

#[derive(Debug, Clone, Copy, PartialEq)]
enum Event {
    TimeOut,
    Propose,
    Confirm,
    HandOver,
    /// Long enough for a leader to give up on its heir.
    Wait,
    StepDown,
    /// The link to the next node is made anew.
    Reconnect,
    PowerLoss,
    DiskLoss,
    /// All three lose power, and this node its disk too. The next node then stands.
    Blackout,
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum Step {
    /// All that one node has sent to another arrives, and so do answers that wait for no disk.
    Deliver(usize, usize),
    Sync(usize),
    At(usize, Event),
}

#[derive(Debug)]
enum Packet {
    Raft(RaftMessage),
    Join { term: u64 },
    Image(Position, Log),
}

/// What a replica keeps around its consensus.
#[derive(Debug, Default)]
struct Shell {
    now_us: u64,
    log: Log,
    disk: (u64, Log),
    unsynced: Option<(u64, Log)>,
    /// By receiver.
    sent: [Vec<Packet>; 3],
    held: [Vec<Packet>; 3],
    joining: Option<u64>,
    /// A confirmation that it waits for, its term, and whether a later term had a leader by then.
    asked: Option<(u64, u64, bool)>,
    has_lost_disk: bool,
}

struct World {
    nodes: [Consensus; 3],
    shells: [Shell; 3],
    /// By term: its leader, and what that has committed.
    terms: BTreeMap<u64, (usize, Log)>,
    broken: Option<&'static str>,
}

fn seat(me: usize, other: usize) -> Seat {
    Seat((other + 2 - me) % 3)
}

fn node_in(me: usize, seat: Seat) -> usize {
    (me + 1 + seat.0) % 3
}

fn end_of(log: &Log) -> Position {
    Position { term: log.last().copied().unwrap_or(0), index: log.len() as u64 }
}

impl World {
    /// Node 0 leads, and both others follow it.
    fn new() -> Self {
        let nodes = NODES.map(|_| Consensus::new(0, Position::default(), Floor::default(), 0));
        let mut world =
            Self { nodes, shells: Default::default(), terms: BTreeMap::new(), broken: None };
        world.take(Step::At(0, TimeOut));
        while let Some(&step) = world.steps(&[]).first() {
            world.take(step);
        }
        world
    }

    fn steps(&self, events: &[Event]) -> Vec<Step> {
        let mut steps = Vec::new();
        for (at, (node, shell)) in self.nodes.iter().zip(&self.shells).enumerate() {
            let receivers = NODES.into_iter().filter(|&to| !shell.sent[to].is_empty());
            steps.extend(receivers.map(|to| Step::Deliver(at, to)));
            steps.extend(shell.unsynced.is_some().then_some(Step::Sync(at)));
            let is_possible = |event: &&Event| match event {
                TimeOut => !node.is_leader(),
                Propose | HandOver => node.may_propose(),
                Confirm | StepDown => node.is_leader(),
                Wait => node.is_handing_over(),
                Reconnect | PowerLoss | DiskLoss | Blackout => true,
            };
            steps.extend(events.iter().filter(is_possible).map(|&event| Step::At(at, event)));
        }
        steps
    }

    fn take(&mut self, step: Step) {
        match step {
            Step::Deliver(from, to) => {
                let waiting = self.shells[to].sent[from].len();
                for packet in take(&mut self.shells[from].sent[to]) {
                    self.receive(from, to, packet);
                    self.poll(to);
                }
                if self.shells[to].sent[from].len() > waiting {
                    self.take(Step::Deliver(to, from));
                }
            }
            Step::Sync(at) => self.sync(at),
            Step::At(at, event) => {
                self.happen(at, event);
                self.poll(at);
            }
        }
    }

    fn receive(&mut self, from: usize, to: usize, packet: Packet) {
        let (node, shell, seat) = (&mut self.nodes[to], &mut self.shells[to], seat(to, from));
        match packet {
            Packet::Raft(message) => {
                let entries = node.step(seat, message, shell.now_us);
                shell.log.extend(entries.iter().map(|_| node.term()));
            }
            Packet::Join { term } if node.is_leader() && node.term() == term => {
                node.forget_follower(seat);
                shell.sent[from].push(Packet::Image(node.open_stream(seat), shell.log.clone()));
            }
            Packet::Image(end, log)
                if [shell.joining, Some(node.term())] == [Some(end.term); 2] =>
            {
                (shell.log, shell.joining) = (log, None);
                node.take_image(seat, end, shell.now_us);
            }
            Packet::Join { .. } | Packet::Image(..) => {}
        }
    }

    fn happen(&mut self, at: usize, event: Event) {
        let (node, shell) = (&mut self.nodes[at], &mut self.shells[at]);
        match event {
            TimeOut => {
                node.timers.on_leader_gone(shell.now_us);
                node.stand_if_due(shell.now_us);
            }
            Propose => _ = node.propose(vec![1]),
            Confirm => {
                let is_deposed = self.terms.keys().any(|&term| term > node.term());
                shell.asked = Some((node.confirm(), node.term(), is_deposed));
            }
            HandOver => {
                node.hand_over(Seat(0));
                node.tell_heir(shell.now_us);
            }
            Wait => shell.now_us += HAND_OVER_US,
            StepDown => node.step_down(node.term() + 1, shell.now_us),
            Reconnect => self.reconnect(at, (at + 1) % 3),
            PowerLoss => self.restart(at),
            DiskLoss => {
                (shell.disk, shell.has_lost_disk) = (Default::default(), true);
                self.restart(at);
            }
            Blackout => {
                self.shells[at].has_lost_disk = true;
                self.shells[at].disk = Default::default();
                NODES.into_iter().for_each(|node| self.boot(node, &[]));
                NODES.into_iter().for_each(|node| self.restart(node));
                self.take(Step::At((at + 1) % 3, TimeOut));
            }
        }
    }

    fn reconnect(&mut self, one: usize, other: usize) {
        for (at, far) in [(one, other), (other, one)] {
            let shell = &mut self.shells[at];
            (shell.sent[far], shell.held[far], shell.joining) = Default::default();
            self.nodes[at].on_link_lost(seat(at, far), shell.now_us);
        }
    }

    fn restart(&mut self, at: usize) {
        let others = Seat::BOTH.map(|seat| {
            let far = node_in(at, seat);
            self.reconnect(at, far);
            // A greeting waits for the disk.
            self.sync(far);
            let (term, position) = (self.nodes[far].term(), self.nodes[far].position());
            (NodeId(far as u64), Some(Standing { term, position, pair: None }))
        });
        self.boot(at, &others);
    }

    /// It keeps only its disk, and what the others have told it.
    fn boot(&mut self, at: usize, others: &[(NodeId, Option<Standing>)]) {
        let Shell { disk, has_lost_disk, now_us, .. } = take(&mut self.shells[at]);
        let own = Standing { term: disk.0, position: end_of(&disk.1), pair: None };
        let (term, floor) = terms_of_entry((NodeId(at as u64), own), others).unwrap();
        self.nodes[at] = Consensus::new(term, own.position, floor, now_us);
        self.shells[at] =
            Shell { log: disk.1.clone(), disk, has_lost_disk, now_us, ..Shell::default() };
    }

    fn sync(&mut self, at: usize) {
        let (node, shell) = (&mut self.nodes[at], &mut self.shells[at]);
        shell.unsynced.take().into_iter().for_each(|disk| shell.disk = disk);
        shell.sent.iter_mut().zip(&mut shell.held).for_each(|(sent, held)| sent.append(held));
        node.on_written(node.last_write);
        self.poll(at);
    }

    fn poll(&mut self, at: usize) {
        let (node, shell) = (&mut self.nodes[at], &mut self.shells[at]);
        // No node stands unless the search says so, none is loyal, and each leader hears echoes.
        node.timers = Timers::new(0, shell.now_us);
        node.set_beats([Some(Beat::Echo); 2], shell.now_us);
        let (progress, term) = (node.poll(shell.now_us), node.term());
        node.timers = Timers::new(0, shell.now_us);
        if node.is_leader() {
            shell.log.resize(node.position().index as usize, term);
        }
        if progress.write.is_some() {
            shell.unsynced = Some((term, shell.log.clone()));
        }
        for (seat, message, waits) in progress.messages {
            let is_held = waits && shell.unsynced.is_some();
            let queues = if is_held { &mut shell.held } else { &mut shell.sent };
            queues[node_in(at, seat)].push(Packet::Raft(message));
        }
        if let Some(leader) = node.leader().filter(|_| !node.is_joined())
            && shell.joining.replace(term) != Some(term)
        {
            shell.sent[node_in(at, leader)].push(Packet::Join { term });
        }
        self.broken = self.broken.or(self.check(at).err());
    }

    fn check(&mut self, at: usize) -> Result<(), &'static str> {
        let require = |holds: bool, rule| holds.then_some(()).ok_or(rule);
        let (node, shell) = (&self.nodes[at], &self.shells[at]);
        require(end_of(&shell.log) == node.position(), "the library's log is the node's")?;
        if node.is_leader() {
            let (leader, committed) = self.terms.entry(node.term()).or_insert((at, Log::new()));
            require(*leader == at, "a term has one leader")?;
            *committed = shell.log[..node.committed().unwrap_or(0) as usize].to_vec();
            let is_fooled = |(wanted, term, is_deposed)| {
                is_deposed && term == node.term() && wanted <= node.confirmed()
            };
            require(!shell.asked.is_some_and(is_fooled), "a deposed leader is not confirmed")?;
        }
        for (&term, (_, committed)) in &self.terms {
            let has_it = |it: &&Shell| it.has_lost_disk || it.disk.1.starts_with(committed);
            require(self.shells.iter().filter(has_it).count() >= 2, "two disks have a commit")?;
            let mut all = self.nodes.iter().zip(&self.shells);
            let lacks_it = |(node, shell): (&Consensus, &Shell)| {
                node.is_leader() && node.term() >= term && !shell.log.starts_with(committed)
            };
            require(!all.any(lacks_it), "a later leader has all that is committed")?;
        }
        Ok(())
    }

    /// Of all that bears on what happens next.
    fn digest(&self, events: &[Event]) -> u64 {
        let mut hasher = DefaultHasher::new();
        for Consensus { raft, floor, leading, joined, writes, must_write, undecided, .. } in
            &self.nodes
        {
            let (log, tracker) = (&raft.raft_log, raft.prs());
            let voters = VOTERS.map(|id| {
                (
                    tracker.votes().get(&id),
                    tracker.get(id).map(|it| (it.matched, it.next_idx, it.state, it.paused)),
                )
            });
            let role = (raft.term, raft.vote, raft.state, raft.leader_id, raft.lead_transferee);
            let library =
                (role, log.committed, log.persisted, voters, &raft.read_only.read_index_queue);
            let undecided = *undecided == Some(raft.term);
            let last_write = writes.back().map(|(_, ready)| ready.is_some());
            format!("{:?}", (library, floor, leading, joined, last_write, must_write, undecided))
                .hash(&mut hasher);
        }
        format!("{:?}", (&self.shells, &self.terms, self.broken, events)).hash(&mut hasher);
        hasher.finish()
    }
}

/// Each of the events happens at most once, at any node and any time.
#[derive(Clone, Copy)]
struct Search {
    events: &'static [Event],
    without: &'static str,
}

#[derive(Debug, Clone)]
struct State {
    past: Vec<Step>,
    next: Vec<Step>,
    digest: u64,
    broken: Option<&'static str>,
    has_later_leader_committed: bool,
}

impl PartialEq for State {
    fn eq(&self, other: &Self) -> bool {
        self.digest == other.digest
    }
}

impl Hash for State {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.digest.hash(hasher);
    }
}

impl Search {
    fn replay(self, past: Vec<Step>) -> State {
        let (mut world, mut left) = (World::new(), self.events.to_vec());
        let run = || past.iter().for_each(|&step| world.take(step));
        if with_mutant(self.without, run).is_none() {
            world.broken = Some("the library does not panic");
        }
        for step in &past {
            let place =
                left.iter().position(|it| matches!(step, Step::At(_, event) if event == it));
            place.into_iter().for_each(|place| _ = left.remove(place));
        }
        let mut next = world.steps(&left);
        // Both followers are alike at the start.
        next.retain(|step| !(past.is_empty() && matches!(step, Step::At(2, _))));
        State {
            next,
            digest: world.digest(&left),
            broken: world.broken,
            has_later_leader_committed: world.terms.values().skip(1).any(|it| !it.1.is_empty()),
            past,
        }
    }

    /// The rule that some order of steps breaks.
    fn broken(self) -> Option<&'static str> {
        let builder = self.checker().threads(2).finish_when(HasDiscoveries::AnyFailures);
        let checker = builder.spawn_bfs().join();
        let found = checker.discovery("safe").map(|path| path.last_state().clone());
        println!("{:?}: {} states, {found:?}", self.events, checker.unique_state_count());
        if found.is_none() {
            checker.assert_any_discovery("a later leader commits");
        }
        found?.broken
    }
}

impl Model for Search {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![self.replay(Vec::new())]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        steps.extend(&state.next);
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        Some(self.replay([&state.past[..], &[step]].concat()))
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("safe", |_, state: &State| state.broken.is_none()),
            Property::sometimes("a later leader commits", |_, state: &State| {
                state.has_later_leader_committed
            }),
        ]
    }
}

fn assert_safe(events: &'static [Event]) {
    assert_eq!(Search { events, without: "" }.broken(), None);
}

#[test]
fn an_election_at_any_step_of_an_entry_or_a_confirmation() {
    assert_safe(&[TimeOut, Propose]);
    assert_safe(&[TimeOut, Confirm]);
}

#[test]
fn two_candidates_at_once() {
    assert_safe(&[TimeOut, TimeOut]);
}

#[test]
fn a_leader_that_hands_over_or_steps_down() {
    assert_safe(&[HandOver, Wait, Propose]);
    assert_safe(&[StepDown, TimeOut]);
}

#[test]
fn a_lost_link_or_machine_at_any_step_of_an_election() {
    assert_safe(&[TimeOut, Reconnect]);
    assert_safe(&[TimeOut, PowerLoss]);
    assert_safe(&[TimeOut, DiskLoss]);
    assert_safe(&[TimeOut, Blackout]);
}

#[test]
#[ignore = "it searches for some minutes"]
fn an_entry_an_election_and_a_fault_at_once() {
    assert_safe(&[TimeOut, Propose, Reconnect]);
    assert_safe(&[TimeOut, Propose, PowerLoss]);
    assert_safe(&[TimeOut, Propose, DiskLoss]);
}

#[test]
fn what_makes_the_departures_safe_is_needed() {
    let cases: [(_, &[_], _); 5] = [
        ("stand-before-sync", &[TimeOut, Blackout], "a term has one leader"),
        ("elect-before-sync", &[TimeOut, Blackout], "a term has one leader"),
        ("acknowledge-before-sync", &[TimeOut, Propose], "two disks have a commit"),
        ("commit-before-own-entry", &[TimeOut, Propose], "two disks have a commit"),
        ("echoes-confirm-the-term", &[TimeOut, Confirm], "a deposed leader is not confirmed"),
    ];
    for (without, events, rule) in cases {
        assert_eq!(Search { events, without }.broken(), Some(rule), "{without}");
    }
}
