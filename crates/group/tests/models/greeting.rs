//! One round's seal, three leaders in turn who never learn that they are deposed, and two peers
//! that may restart. Two versions of the seal would close the head.

use stateright::{Model, Property};

use crate::counter_example;

const LEADERS: usize = 3;
const PEERS: [usize; 2] = [0, 1];
const PEER_RESTARTS: u8 = 1;

/// Each leader would seal its own, so a version is named by its author.
type Version = usize;

/// A connection, of which each end learns in its own time.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Link {
    is_made: bool,
    is_confirmed: bool,
    /// What the peer handed back on it, once the peer has taken the link.
    handed_back: Option<Option<Version>>,
    is_heard: bool,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Leader {
    links: [Link; 2],
    seal: Option<Version>,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Peer {
    /// The leader whose link it keeps. Leaders are numbered by their terms.
    linked: Option<usize>,
    /// It keeps the first that it gets.
    seal: Option<Version>,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
struct State {
    leaders: [Leader; LEADERS],
    /// The one that a majority stands by.
    current: usize,
    peers: [Peer; 2],
    restarts: u8,
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum Action {
    Elect,
    Connect(usize, usize),
    PeerTakesLink(usize, usize),
    Confirm(usize),
    Hear(usize, usize),
    Seal(usize),
    Deliver(usize, usize),
    RestartPeer(usize),
}

#[derive(Clone, Copy, PartialEq)]
enum Without {
    Nothing,
    Confirming,
    /// One confirmation, at any time in the term, does for every link.
    ConfirmingEachLink,
    HighestTermWinning,
    TakingBack,
}

impl Model for Without {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.extend((state.current + 1 < LEADERS).then_some(Action::Elect));
        actions.push(Action::Confirm(state.current));
        for leader in 0..=state.current {
            actions.push(Action::Seal(leader));
            for step in [Action::Connect, Action::PeerTakesLink, Action::Hear, Action::Deliver] {
                actions.extend(PEERS.map(|peer| step(leader, peer)));
            }
        }
        actions.extend(
            PEERS.map(Action::RestartPeer).into_iter().filter(|_| state.restarts < PEER_RESTARTS),
        );
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = *state;
        let (leaders, peers) = (&mut state.leaders, &mut state.peers);
        match action {
            Action::Elect => state.current += 1,
            Action::Connect(at, peer) => {
                let was_confirmed = leaders[at].links.iter().any(|link| link.is_confirmed);
                let link = &mut leaders[at].links[peer];
                (!link.is_made).then_some(())?;
                link.is_made = true;
                link.is_confirmed = *self == Self::Confirming
                    || (*self == Self::ConfirmingEachLink && was_confirmed);
            }
            Action::PeerTakesLink(at, peer) => {
                let (link, peer) = (&mut leaders[at].links[peer], &mut peers[peer]);
                let wins = peer.linked <= Some(at) || *self == Self::HighestTermWinning;
                (link.is_made && link.handed_back.is_none() && wins).then_some(())?;
                (peer.linked, link.handed_back) = (Some(at), Some(peer.seal));
            }
            Action::Confirm(at) => {
                leaders[at].links.iter_mut().for_each(|link| link.is_confirmed = link.is_made);
            }
            Action::Hear(at, peer) => {
                let Leader { links, seal } = &mut leaders[at];
                let parcel = links[peer].handed_back.filter(|_| links[peer].is_confirmed)?;
                links[peer].is_heard = true;
                *seal = seal.or(parcel.filter(|_| *self != Self::TakingBack));
            }
            Action::Seal(at) => {
                leaders[at].links.iter().all(|link| link.is_heard).then_some(())?;
                leaders[at].seal.get_or_insert(at);
            }
            Action::Deliver(at, peer) => {
                let (leader, link) = (leaders[at], leaders[at].links[peer]);
                let is_open = link.handed_back.is_some() && peers[peer].linked == Some(at);
                (is_open && link.is_confirmed).then_some(())?;
                peers[peer].seal.get_or_insert(leader.seal?);
            }
            Action::RestartPeer(peer) => {
                (peers[peer], state.restarts) = (Peer::default(), state.restarts + 1);
                for link in leaders.iter_mut().map(|leader| &mut leader.links[peer]) {
                    *link = Link { is_heard: link.is_heard, ..Link::default() };
                }
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("no peer has another version than the leader", |_, state: &State| {
                let own = state.leaders[state.current].seal;
                state.peers.iter().all(|peer| peer.seal.zip(own).is_none_or(|(it, own)| it == own))
            }),
            Property::sometimes(
                "the last leader passes on the first's seal",
                |_, state: &State| {
                    state
                        .peers
                        .iter()
                        .all(|it| (it.linked, it.seal) == (Some(LEADERS - 1), Some(0)))
                        && state.restarts == PEER_RESTARTS
                },
            ),
        ]
    }
}

#[test]
fn a_round_has_one_seal_however_many_deposed_leaders_keep_talking() {
    assert_eq!(counter_example(Without::Nothing), None);
}

#[test]
fn each_part_of_the_rule_is_needed() {
    use Without::{Confirming, ConfirmingEachLink, HighestTermWinning, TakingBack};
    for (at, without) in
        [Confirming, ConfirmingEachLink, HighestTermWinning, TakingBack].into_iter().enumerate()
    {
        assert!(counter_example(without).is_some(), "nothing breaks without part {at}");
    }
}
