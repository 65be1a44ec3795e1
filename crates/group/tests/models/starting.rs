//! Raft on three nodes whose disks go back in time, with the product's own rule for starting.

use headwater_group::{Floor, Position, Standing, terms_of_entry};
use headwater_mutants::with_mutant;
use stateright::{Model, Property};

use crate::counter_example;

const NODES: [usize; 3] = [0, 1, 2];
const MOST_TERMS: usize = 3;

/// A bit for each term that has an entry. A leader makes one, and later terms sort higher.
type Log = u8;

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Disk {
    term: u8,
    log: Log,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
enum Role {
    Starting,
    #[default]
    Follower,
    Candidate,
    /// Its own entry is in memory, and on its disk only once it has synced.
    Leader {
        is_acknowledged_by: [bool; 3],
    },
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Node {
    role: Role,
    disk: Disk,
    has_voted: bool,
    heard: [Option<Standing>; 3],
    floor: Floor,
}

impl Node {
    fn log(&self) -> Log {
        self.disk.log | u8::from(matches!(self.role, Role::Leader { .. })) << self.disk.term
    }

    fn standing(&self) -> Standing {
        let log = self.log();
        let term = log.checked_ilog2().unwrap_or(0).into();
        let position = Position { term, index: log.count_ones().into() };
        Standing { term: self.disk.term.into(), position }
    }

    /// Its log is now a leader's, and so has all that it can have forgotten.
    fn lift_floor(&mut self) {
        (self.heard, self.floor) = Default::default();
    }

    fn enter(&mut self, term: u8) {
        if term > self.disk.term {
            (self.disk.log, self.disk.term) = (self.log(), term);
            (self.role, self.has_voted) = (Role::Follower, false);
        }
    }
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
struct State {
    nodes: [Node; 3],
    starts: u8,
    /// It has lost data, and no leader has made up for that yet.
    lost: Option<usize>,
    /// By bit, the terms that have had a leader.
    led: u8,
    /// What each term's leader has committed.
    committed: [Log; MOST_TERMS + 1],
    has_two_leaders: bool,
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum Action {
    Stand(usize),
    Vote {
        voter: usize,
        candidate: usize,
    },
    Copy {
        leader: usize,
        follower: usize,
    },
    SyncAndCommit(usize),
    Restart(usize),
    /// On any disk that it could have had, down to an empty one.
    LoseData(usize, Disk),
    Hear {
        starter: usize,
        other: usize,
    },
}

#[derive(Clone, Copy)]
struct Group {
    terms: u8,
    starts: u8,
    /// The name of a rule of the product's that is removed.
    without: &'static str,
}

const SMALL: Group = Group { terms: 2, starts: 1, without: "" };

impl Model for Group {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for one in NODES {
            actions.extend((state.nodes[one].disk.term < self.terms).then_some(Action::Stand(one)));
            actions.push(Action::SyncAndCommit(one));
            for other in NODES.into_iter().filter(|&other| other != one) {
                actions.push(Action::Vote { voter: one, candidate: other });
                actions.push(Action::Copy { leader: one, follower: other });
                actions.push(Action::Hear { starter: one, other });
            }
            if state.starts == self.starts {
                continue;
            }
            actions.push(Action::Restart(one));
            let now = state.nodes[one].disk;
            let earlier = (0..now.term).map(|term| Disk { term, log: now.log & ((2 << term) - 1) });
            let unappended = Disk { log: now.log & !(1 << now.term), ..now };
            if state.lost.is_none_or(|lost| lost == one) {
                actions.extend(earlier.chain([unappended]).map(|it| Action::LoseData(one, it)));
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        with_mutant(self.without, || step(*state, action)).expect("a step does not panic")
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("a term has one leader", |_, state: &State| !state.has_two_leaders),
            Property::always("a later leader has all that is committed", |_, state: &State| {
                let leaders =
                    state.nodes.iter().filter(|it| matches!(it.role, Role::Leader { .. }));
                let earlier = |it: &Node| &state.committed[..=it.disk.term.into()];
                leaders.into_iter().all(|it| earlier(it).iter().all(|log| log & !it.log() == 0))
            }),
            Property::sometimes(
                "it commits in every term, through losses",
                |group: &Self, state: &State| {
                    !state.committed[1..=group.terms.into()].contains(&0)
                        && state.starts == group.starts
                        && state.lost.is_some()
                },
            ),
        ]
    }
}

fn step(mut state: State, action: Action) -> Option<State> {
    let nodes = &mut state.nodes;
    match action {
        Action::Stand(at) => {
            let node = &mut nodes[at];
            let may = matches!(node.role, Role::Follower | Role::Candidate);
            (may && node.floor.admits(node.standing().position)).then_some(())?;
            node.enter(node.disk.term + 1);
            (node.role, node.has_voted) = (Role::Candidate, true);
        }
        Action::Vote { voter, candidate } => {
            let (asker, node) = (nodes[candidate], &mut nodes[voter]);
            let (term, position) = (asker.disk.term, asker.standing().position);
            (asker.role == Role::Candidate && node.role != Role::Starting).then_some(())?;
            node.enter(term);
            let is_free = node.disk.term == term && !node.has_voted;
            if is_free && position >= node.standing().position && node.floor.admits(position) {
                node.has_voted = true;
                nodes[candidate].role = Role::Leader { is_acknowledged_by: [false; 3] };
                nodes[candidate].lift_floor();
                state.has_two_leaders |= state.led & 1 << term != 0;
                state.led |= 1 << term;
            }
        }
        Action::Copy { leader, follower } => {
            let (source, node) = (nodes[leader], &mut nodes[follower]);
            let Role::Leader { mut is_acknowledged_by } = source.role else { return None };
            (node.role != Role::Starting && node.disk.term <= source.disk.term).then_some(())?;
            node.enter(source.disk.term);
            (node.role, node.disk.log) = (Role::Follower, source.log());
            node.lift_floor();
            is_acknowledged_by[follower] = true;
            nodes[leader].role = Role::Leader { is_acknowledged_by };
            state.lost.take_if(|lost| *lost == follower);
        }
        Action::SyncAndCommit(at) => {
            let Role::Leader { is_acknowledged_by } = nodes[at].role else { return None };
            nodes[at].disk.log = nodes[at].log();
            if is_acknowledged_by.contains(&true) {
                state.committed[usize::from(nodes[at].disk.term)] = nodes[at].log();
            }
        }
        Action::Restart(at) => {
            nodes[at] = Node { role: Role::Starting, disk: nodes[at].disk, ..Node::default() };
            state.starts += 1;
        }
        Action::LoseData(at, disk) => {
            nodes[at] = Node { role: Role::Starting, disk, ..Node::default() };
            (state.starts, state.lost) = (state.starts + 1, Some(at));
        }
        Action::Hear { starter, other } => {
            if let Role::Leader { is_acknowledged_by } = &mut nodes[other].role {
                is_acknowledged_by[starter] = false;
            }
            // A link carries an answer each way, and one end has just started.
            (nodes[starter].role == Role::Starting).then_some(())?;
            (nodes[starter].heard[other].is_none()).then_some(())?;
            let answers = [nodes[other].standing(), nodes[starter].standing()];
            hear(&mut nodes[starter], starter, other, answers[0]);
            hear(&mut nodes[other], other, starter, answers[1]);
        }
    }
    Some(state)
}

fn hear(node: &mut Node, me: usize, from: usize, standing: Standing) {
    if node.role != Role::Starting && node.heard == [None; 3] {
        return;
    }
    node.heard[from] = Some(standing);
    let others: Vec<_> = NODES.iter().filter(|&&it| it != me).map(|&it| node.heard[it]).collect();
    let Some((term, floor)) = terms_of_entry(node.standing(), &others) else { return };
    node.floor = floor;
    if node.role == Role::Starting {
        (node.role, node.disk.term, node.has_voted) = (Role::Follower, term as u8, true);
    }
}

#[test]
fn nothing_committed_is_lost_while_one_node_at_a_time_loses_data() {
    assert_eq!(counter_example(Group { terms: 3, ..SMALL }), None);
    assert_eq!(counter_example(Group { starts: 2, ..SMALL }), None);
}

#[test]
#[ignore = "it searches for a minute or two"]
fn nor_in_a_larger_model() {
    assert_eq!(counter_example(Group { terms: 3, starts: 2, ..SMALL }), None);
}

#[test]
fn each_part_of_the_rule_is_needed() {
    for rule in ["start-on-one-answer", "start-in-own-term", "vote-for-a-shorter-log"] {
        assert!(
            counter_example(Group { without: rule, ..SMALL }).is_some(),
            "nothing breaks without {rule}"
        );
    }
}
