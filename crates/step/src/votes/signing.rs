//! The rounds that this member has executed and has no certificate for, and the signatures on them.
//!
//! Invariant: their numbers rise by one. None is signed before it is on disk, and marked.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use headwater_format::limits::MAX_MEMBERS;
use headwater_format::{
    Certificate, Claim, DepositId, Domain, Entry, Hash, Header, Round, Signature,
};
use headwater_mutants::mutant;
use headwater_state::State;

use super::ballot::{Ballot, Ballots, Vote};
use crate::message::Message;
use crate::ports::{LogPosition, Out, Peers};
use crate::seat::Seat;

/// A round, with the lists that its header names only by their hashes.
pub struct Executed {
    pub round: Arc<Round>,
    pub unpaid: Vec<Entry>,
    pub approved: Vec<DepositId>,
}

impl Executed {
    /// `state` has just run `round`.
    pub fn new(round: Arc<Round>, state: &State) -> Self {
        Self { round, unpaid: state.unpaid(), approved: state.approved() }
    }
}

struct Uncertified {
    /// None for header 0.
    round: Option<Arc<Round>>,
    header: Header,
    hash: Hash,
    unpaid: Vec<Entry>,
    approved: Vec<DepositId>,
    logged_at: LogPosition,
    /// By member: its own, and the peers' that have been checked.
    signatures: Vec<Option<Signature>>,
}

impl Uncertified {
    fn new(header: Header, members: usize) -> Self {
        Self {
            round: None,
            hash: header.hash(),
            signatures: vec![None; members],
            header,
            unpaid: Vec::new(),
            approved: Vec::new(),
            logged_at: LogPosition::default(),
        }
    }
}

pub struct Signing {
    seat: Arc<Seat>,
    rounds: VecDeque<Uncertified>,
    /// Peers' signatures as they came, by round and member. They may come before the round has run.
    received: BTreeMap<u64, [Option<Signature>; MAX_MEMBERS]>,
}

impl Signing {
    pub(super) fn new(seat: Arc<Seat>) -> Self {
        Self { seat, rounds: VecDeque::new(), received: BTreeMap::new() }
    }

    pub(super) fn reseat(&mut self, seat: Arc<Seat>) {
        self.rounds.iter_mut().for_each(|it| it.signatures = vec![None; seat.members()]);
        self.received.clear();
        self.seat = seat;
    }

    pub fn oldest(&self) -> Option<u64> {
        self.rounds.front().map(|it| it.header.number)
    }

    pub fn own_header(&self, number: u64) -> Option<&Header> {
        self.round(number).map(|it| &it.header)
    }

    pub(super) fn own_hash(&self, number: u64) -> Option<Hash> {
        self.round(number).map(|it| it.hash)
    }

    fn round(&self, number: u64) -> Option<&Uncertified> {
        self.rounds.get(usize::try_from(number.checked_sub(self.oldest()?)?).ok()?)
    }

    /// Those whose lanes are the present members'. Any earlier one is certified already.
    pub fn rounds(&self) -> impl Iterator<Item = &Round> {
        let all = self.rounds.iter().filter_map(|it| it.round.as_deref());
        all.filter(|round| round.header.edition() >= self.seat.manifest.edition())
    }

    /// Each with its header's number, rising.
    pub fn own_signatures(&self) -> impl Iterator<Item = (u64, Signature)> {
        let me = self.seat.me;
        self.rounds.iter().filter_map(move |it| Some((it.header.number, it.signatures[me]?)))
    }

    pub fn has_signature(&self, number: u64, peer: usize) -> bool {
        self.received.get(&number).is_some_and(|all| all[peer].is_some())
    }

    pub(super) fn add_first(&mut self, header: Header) {
        self.rounds.push_back(Uncertified::new(header, self.seat.members()));
    }

    pub(super) fn add(&mut self, executed: Executed, logged_at: LogPosition) {
        let Executed { round, unpaid, approved } = executed;
        let header = round.header.clone();
        let follows = self.rounds.back().is_none_or(|it| it.header.number + 1 == header.number);
        assert!(follows, "rounds run in order");
        let round = Some(round);
        self.rounds.push_back(Uncertified {
            round,
            unpaid,
            approved,
            logged_at,
            ..Uncertified::new(header, self.seat.members())
        });
    }

    pub fn forget_first(&mut self) {
        self.rounds.pop_front_if(|it| it.round.is_none());
    }

    pub(super) fn forget_rounds(&mut self) {
        self.rounds.clear();
    }

    pub(super) fn on_signature(&mut self, peer: usize, number: u64, signature: Signature) {
        self.received.entry(number).or_default()[peer] = Some(signature);
    }

    pub(super) fn forget_signatures_of(&mut self, peer: usize) {
        self.received.values_mut().for_each(|all| all[peer] = None);
        self.rounds.iter_mut().for_each(|it| it.signatures[peer] = None);
    }

    /// Each one's number and hash, rising.
    pub fn headers(&self) -> impl Iterator<Item = (u64, Hash)> {
        self.rounds.iter().map(|it| (it.header.number, it.hash))
    }

    pub fn sign_logged<O: Out>(
        &mut self,
        is_marked: impl Fn(u64, Hash, &O) -> bool,
        links: &impl Peers,
        out: &mut O,
    ) -> bool {
        let Seat { me, key, .. } = &*self.seat;
        let mut has_signed = false;
        for round in self.rounds.iter_mut().filter(|it| it.signatures[*me].is_none()) {
            if !out.is_durable(round.logged_at) && !mutant("sign-before-sync") {
                break;
            }
            if !is_marked(round.header.number, round.hash, out) {
                break;
            }
            let signature = *round.signatures[*me].insert(key.sign(Domain::Header, &round.hash));
            links.broadcast(Message::Signature { number: round.header.number, signature }, out);
            has_signed = true;
        }
        has_signed
    }

    /// The certificate of the oldest round, once all have signed it.
    pub(super) fn assemble(&self) -> Option<Arc<Certificate>> {
        let round = self.rounds.front().filter(|it| it.signatures.iter().all(Option::is_some))?;
        let signatures = round.signatures.iter().flatten().copied().collect();
        let (header, unpaid) = (round.header.clone(), round.unpaid.clone());
        Some(Arc::new(Certificate { header, signatures, unpaid }))
    }

    /// Drops all up to `number`. Returns whether this process signed that one, and its approved list.
    pub(super) fn on_certified(&mut self, number: u64) -> (bool, Option<Vec<DepositId>>) {
        self.received.retain(|&signed, _| signed > number);
        let dropped =
            std::iter::from_fn(|| self.rounds.pop_front_if(|it| it.header.number <= number));
        match dropped.last().filter(|it| it.header.number == number) {
            Some(round) => (round.signatures[self.seat.me].is_some(), Some(round.approved)),
            None => (false, None),
        }
    }

    /// For each round that lacks a checked signature, rising.
    pub(super) fn ballots(&self) -> impl Iterator<Item = Ballots> {
        let unchecked = |round: &Uncertified| {
            let peers = self.seat.peers().filter(|&peer| round.signatures[peer].is_none());
            let (number, hash) = (round.header.number, round.hash);
            let ballot = |peer: usize| {
                let signature = self.received.get(&number)?[peer]?;
                let key = self.seat.manifest.members[peer].keys.head;
                let claim = Claim { domain: Domain::Header, hash, key, signature };
                Some(Ballot { peer, vote: Vote::Header { number }, claim })
            };
            peers.map(ballot).collect()
        };
        self.rounds.iter().map(unchecked)
    }

    pub(super) fn on_checked(&mut self, peer: usize, number: u64, claim: &Claim, is_valid: bool) {
        if is_valid {
            let own = self.rounds.iter_mut().find(|it| it.hash == claim.hash);
            own.into_iter().for_each(|it| it.signatures[peer] = Some(claim.signature));
        } else if let Some(all) = self.received.get_mut(&number) {
            all[peer].take_if(|signature| *signature == claim.signature);
        }
    }
}
