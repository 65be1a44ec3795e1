//! Raft on three nodes whose disks go back in time, with the product's own rules for starting and
//! for pairs.

use headwater_group::{Floor, NodeId, Pair, Position, Standing, Step, terms_of_entry};
use headwater_mutants::with_mutant;
use stateright::{Model, Property};

use crate::counter_example;

const NODES: [usize; 3] = [0, 1, 2];
const MOST_TERMS: usize = 3;
const MOST_ENTRIES: usize = 10;

fn id(node: usize) -> NodeId {
    NodeId(node as u64)
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Entry {
    term: u8,
    /// With the node that is not in it.
    pair: Option<(Step, u8)>,
}

/// A leader makes one entry to start its term, and one for each step of a pair.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Log {
    entries: [Entry; MOST_ENTRIES],
    len: u8,
}

impl Log {
    fn last(&self) -> Entry {
        self.len.checked_sub(1).map_or_else(Entry::default, |at| self.entries[usize::from(at)])
    }

    fn push(&mut self, entry: Entry) {
        self.entries[usize::from(self.len)] = entry;
        self.len += 1;
    }

    fn up_to(mut self, len: u8) -> Self {
        self.len = self.len.min(len);
        self.entries[self.len.into()..].fill(Entry::default());
        self
    }

    fn has(&self, other: &Self) -> bool {
        self.up_to(other.len) == *other
    }
}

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
    /// Its own entries are in memory, and on its disk only once it has synced.
    Leader {
        log: Log,
        acknowledged: [u8; 3],
    },
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Node {
    role: Role,
    disk: Disk,
    /// Its disk before a leader last replaced entries there. An old copy may still have them.
    replaced: Option<Disk>,
    has_voted: bool,
    heard: [Option<Standing>; 3],
    floor: Floor,
}

impl Node {
    fn log(&self) -> Log {
        match self.role {
            Role::Leader { log, .. } => log,
            _ => self.disk.log,
        }
    }

    fn standing(&self) -> Standing {
        let (log, last) = (self.log(), self.log().last());
        let position = Position { term: last.term.into(), index: log.len.into() };
        let two = |third: u8| [1, 2].map(|step| id(usize::from(third + step) % 3));
        let pair = last.pair.map(|(step, third)| Pair { nodes: two(third), step });
        Standing { term: self.disk.term.into(), position, pair }
    }

    fn shuts_out(&self, me: usize, other: usize) -> bool {
        self.floor.pair(self.standing()).is_some_and(|pair| pair.shuts_out(id(me), id(other)))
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
    /// How many steps of pairs have been taken.
    steps: u8,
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
    /// Whether the third is away or not.
    StepPair {
        leader: usize,
        partner: usize,
    },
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
    /// Four form a pair and end it.
    steps: u8,
    /// The name of a rule of the product's that is removed.
    without: &'static str,
}

const SMALL: Group = Group { terms: 2, starts: 1, steps: 0, without: "" };
const PAIRED: Group = Group { steps: 4, ..SMALL };

impl Model for Group {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        if self.steps == 0 {
            return vec![State::default()];
        }
        // No pair forms before the first election, and all nodes are alike.
        let elect = [Action::Stand(0), Action::Vote { voter: 1, candidate: 0 }];
        elect.into_iter().try_fold(State::default(), step).into_iter().collect()
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for one in NODES {
            actions.extend((state.nodes[one].disk.term < self.terms).then_some(Action::Stand(one)));
            actions.push(Action::SyncAndCommit(one));
            for other in NODES.into_iter().filter(|&other| other != one) {
                actions.push(Action::Vote { voter: one, candidate: other });
                actions.push(Action::Copy { leader: one, follower: other });
                actions.push(Action::Hear { starter: one, other });
                if state.steps < self.steps {
                    actions.push(Action::StepPair { leader: one, partner: other });
                }
            }
            if state.starts == self.starts {
                continue;
            }
            actions.push(Action::Restart(one));
            if state.lost.is_none_or(|lost| lost == one) {
                let Node { disk, replaced, .. } = state.nodes[one];
                let earlier = [disk].into_iter().chain(replaced).flat_map(earlier_disks);
                actions.extend(earlier.map(|it| Action::LoseData(one, it)));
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
                leaders.into_iter().all(|it| earlier(it).iter().all(|log| it.log().has(log)))
            }),
            Property::sometimes(
                "it commits in every term, through losses",
                |group: &Self, state: &State| {
                    !state.committed[1..=group.terms.into()].contains(&Log::default())
                        && (state.starts, state.steps) == (group.starts, group.steps)
                        && state.lost.is_some()
                },
            ),
            Property::sometimes(
                "a node that lost data starts on one answer",
                |group: &Self, state: &State| {
                    let has = |it: Node| {
                        it.role != Role::Starting && it.heard.iter().flatten().count() == 1
                    };
                    group.steps == 0 || state.lost.is_some_and(|lost| has(state.nodes[lost]))
                },
            ),
        ]
    }
}

/// Each start of its log, in each term in which the log can have ended there.
fn earlier_disks(now: Disk) -> impl Iterator<Item = Disk> {
    (0..=now.log.len).flat_map(move |len| {
        let (log, next) = (now.log.up_to(len), now.log.up_to(len + 1));
        let last_term = if len == now.log.len { now.term } else { next.last().term };
        (log.last().term..=last_term).map(move |term| Disk { term, log })
    })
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
            (!node.shuts_out(voter, candidate)).then_some(())?;
            node.enter(term);
            let is_free = node.disk.term == term && !node.has_voted;
            if is_free && position >= node.standing().position && node.floor.admits(position) {
                node.has_voted = true;
                if !asker.shuts_out(candidate, voter) {
                    let mut log = asker.log();
                    log.push(Entry { term, ..log.last() });
                    nodes[candidate].role = Role::Leader { log, acknowledged: [0; 3] };
                    nodes[candidate].lift_floor();
                    state.has_two_leaders |= state.led & 1 << term != 0;
                    state.led |= 1 << term;
                }
            }
        }
        Action::Copy { leader, follower } => {
            let (source, node) = (nodes[leader], &mut nodes[follower]);
            let Role::Leader { log, mut acknowledged } = source.role else { return None };
            (node.role != Role::Starting && node.disk.term <= source.disk.term).then_some(())?;
            (!source.shuts_out(leader, follower)).then_some(())?;
            node.enter(source.disk.term);
            if !log.has(&node.disk.log) && node.disk.log.last().pair.is_some() {
                node.replaced = Some(node.disk);
            }
            (node.role, node.disk.log) = (Role::Follower, log);
            node.lift_floor();
            acknowledged[follower] = log.len;
            nodes[leader].role = Role::Leader { log, acknowledged };
            state.lost.take_if(|lost| *lost == follower);
        }
        Action::SyncAndCommit(at) => {
            let Role::Leader { log, acknowledged } = nodes[at].role else { return None };
            nodes[at].disk.log = log;
            let committed = &mut state.committed[usize::from(nodes[at].disk.term)];
            let len = acknowledged.into_iter().fold(committed.len, u8::max);
            *committed = log.up_to(len);
        }
        Action::StepPair { leader, partner } => {
            let node = &mut nodes[leader];
            let Role::Leader { mut log, mut acknowledged } = node.role else { return None };
            let (committed, now) =
                (state.committed[usize::from(node.disk.term)], node.standing().pair);
            (committed.len > 0 && acknowledged[partner] > 0).then_some(())?;
            let two = Some([leader, partner].map(id));
            let next = Pair::next(now, committed == log, now.is_none(), two);
            (next != now).then_some(())?;
            let third = |pair: Pair| NODES.into_iter().find(|&it| !pair.nodes.contains(&id(it)));
            let pair = next.and_then(|pair| Some((pair.step, third(pair)? as u8)));
            pair.into_iter().for_each(|(_, third)| acknowledged[usize::from(third)] = 0);
            log.push(Entry { term: node.disk.term, pair });
            (node.role, state.steps) = (Role::Leader { log, acknowledged }, state.steps + 1);
        }
        Action::Restart(at) => {
            let Node { disk, replaced, .. } = nodes[at];
            nodes[at] = Node { role: Role::Starting, disk, replaced, ..Node::default() };
            state.starts += 1;
        }
        Action::LoseData(at, disk) => {
            nodes[at] = Node { role: Role::Starting, disk, ..Node::default() };
            (state.starts, state.lost) = (state.starts + 1, Some(at));
        }
        Action::Hear { starter, other } => {
            if let Role::Leader { acknowledged, .. } = &mut nodes[other].role {
                acknowledged[starter] = 0;
            }
            // A link carries an answer each way, and one end has yet to have a leader's log.
            (nodes[starter].role == Role::Starting || nodes[starter].heard != [None; 3])
                .then_some(())?;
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
    let others: Vec<_> =
        NODES.into_iter().filter(|&it| it != me).map(|it| (id(it), node.heard[it])).collect();
    let Some((term, floor)) = terms_of_entry((id(me), node.standing()), &others) else { return };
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
fn nor_while_pairs_form_and_end() {
    assert_eq!(counter_example(PAIRED), None);
}

#[test]
#[ignore = "it searches for some minutes"]
fn nor_in_larger_models() {
    assert_eq!(counter_example(Group { terms: 3, ..PAIRED }), None);
    assert_eq!(counter_example(Group { starts: 2, ..PAIRED }), None);
    assert!(
        counter_example(Group { starts: 2, without: "start-in-an-old-pair", ..PAIRED }).is_some()
    );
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

#[test]
fn so_is_each_part_of_the_rule_for_pairs() {
    for rule in
        ["pair-on-one-sync", "end-pair-on-one-sync", "count-the-third", "start-in-an-unformed-pair"]
    {
        assert!(
            counter_example(Group { without: rule, ..PAIRED }).is_some(),
            "nothing breaks without {rule}"
        );
    }
}
