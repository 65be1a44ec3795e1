//! The rounds that this member has executed and has no certificate for, and the signatures on them.
//!
//! Invariant: their numbers rise by one. None is signed before it is on disk, and marked.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use headwater_format::{
    Certificate, Claim, DepositId, Entry, Hash, Header, HeaderRef, HeaderSignature, Round,
};
use headwater_mutants::mutant;
use headwater_state::State;

use super::ballot::{Ballot, Vote};
use crate::message::Message;
use crate::ports::{Effect, LogPosition, Out, Peers};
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
    mark: Hash,
    unpaid: Vec<Entry>,
    approved: Vec<DepositId>,
    logged_at: LogPosition,
    own_signature: Option<HeaderSignature>,
}

/// A peer's signature on the header with this hash.
#[derive(Clone, Copy)]
struct Received {
    hash: Hash,
    signature: HeaderSignature,
    /// None once it has proved valid.
    unchecked: Option<Claim>,
}

impl Received {
    fn is_checked(&self) -> bool {
        self.unchecked.is_none()
    }
}

impl Uncertified {
    fn new(header: Header) -> Self {
        let hash = header.hash();
        Self {
            round: None,
            hash,
            mark: hash,
            own_signature: None,
            header,
            unpaid: Vec::new(),
            approved: Vec::new(),
            logged_at: LogPosition::default(),
        }
    }

    fn name(&self) -> HeaderRef {
        HeaderRef { number: self.header.number, hash: self.hash }
    }
}

pub struct Signing {
    seat: Arc<Seat>,
    rounds: VecDeque<Uncertified>,
    /// Peers' signatures as they came, by round and member. They may come before the round has run.
    received: BTreeMap<u64, Vec<Option<Received>>>,
}

impl Signing {
    pub(super) fn new(seat: Arc<Seat>) -> Self {
        Self { seat, rounds: VecDeque::new(), received: BTreeMap::new() }
    }

    pub(super) fn reseat(&mut self, seat: Arc<Seat>) {
        self.rounds.iter_mut().for_each(|it| it.own_signature = None);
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

    /// Those whose lanes are the present members'. Any earlier or derived one is certified already.
    pub fn rounds(&self) -> impl Iterator<Item = &Arc<Round>> {
        let all = self.rounds.iter().filter_map(|it| it.round.as_ref());
        let has_lanes = |round: &&Arc<Round>| !round.inputs.parcels.is_empty();
        all.filter(has_lanes).filter(|round| round.header.edition() >= self.seat.manifest.edition())
    }

    /// Rising.
    pub fn own_signatures(&self) -> impl DoubleEndedIterator<Item = (HeaderRef, HeaderSignature)> {
        self.rounds.iter().filter_map(|it| Some((it.name(), it.own_signature?)))
    }

    pub(super) fn newest_signed(&self) -> Option<u64> {
        self.own_signatures().next_back().map(|(header, _)| header.number)
    }

    pub fn has_signature(&self, number: u64, peer: usize) -> bool {
        self.received.get(&number).is_some_and(|all| all[peer].is_some())
    }

    pub(super) fn add_first(&mut self, header: Header) {
        self.rounds.push_back(Uncertified::new(header));
    }

    pub(super) fn add(&mut self, executed: Executed, logged_at: LogPosition) {
        let Executed { round, unpaid, approved } = executed;
        let header = round.header.clone();
        let follows = self.rounds.back().is_none_or(|it| it.header.number + 1 == header.number);
        assert!(follows, "rounds run in order");
        let (mark, round) = (round.mark(), Some(round));
        self.rounds.push_back(Uncertified {
            round,
            mark,
            unpaid,
            approved,
            logged_at,
            ..Uncertified::new(header)
        });
    }

    pub fn forget_first(&mut self) {
        self.rounds.pop_front_if(|it| it.round.is_none());
    }

    pub(super) fn forget_rounds(&mut self) {
        self.rounds.clear();
    }

    pub(super) fn on_signature(
        &mut self,
        peer: usize,
        HeaderRef { number, hash }: HeaderRef,
        signature: HeaderSignature,
        claim: Claim,
    ) {
        let all = self.received.entry(number).or_insert_with(|| vec![None; self.seat.members()]);
        all[peer] = Some(Received { hash, signature, unchecked: Some(claim) });
    }

    pub(super) fn on_own_signature(&mut self, number: u64, signature: HeaderSignature) {
        let round = self.rounds.iter_mut().rfind(|it| it.header.number == number);
        round.expect("only an uncertified round is signed").own_signature = Some(signature);
    }

    /// Drops the signatures that could be in no certificate of this member's headers.
    pub(super) fn drop_other_versions(&mut self, out: &mut impl Out) {
        for Uncertified { header, hash, .. } in &self.rounds {
            let fits = |it: &Received| {
                it.signature.fits(header.version_number()) || mutant("take-any-kind-of-signature")
            };
            let all = self.received.get_mut(&header.number).into_iter().flatten();
            for (peer, place) in all.enumerate() {
                if place.take_if(|it| it.hash != *hash || !fits(it)).is_some() {
                    out.push(Effect::OtherVersionSigned { peer, number: header.number });
                }
            }
        }
    }

    pub(super) fn forget_signatures_of(&mut self, peer: usize) {
        self.received.values_mut().for_each(|all| all[peer] = None);
    }

    /// Each one's number and mark, rising.
    pub fn marks(&self) -> impl Iterator<Item = (u64, Hash)> {
        self.rounds.iter().map(|it| (it.header.number, it.mark))
    }

    /// Returns those that are to be signed in beats. Header 0, and the rounds that an earlier
    /// release left open, are signed at once and by themselves.
    pub(super) fn sign_logged<O: Out>(
        &mut self,
        is_marked: impl Fn(u64, Hash, &O) -> bool,
        links: &impl Peers,
        out: &mut O,
    ) -> VecDeque<HeaderRef> {
        let mut for_beats = VecDeque::new();
        for round in self.rounds.iter_mut().filter(|it| it.own_signature.is_none()) {
            if !out.is_durable(round.logged_at) && !mutant("sign-before-sync") {
                break;
            }
            if !is_marked(round.header.number, round.mark, out) {
                break;
            }
            if round.header.is_signed_in_beats() {
                for_beats.push_back(round.name());
            } else {
                let signature = *round.own_signature.insert(round.header.signed_by(&self.seat.key));
                links.broadcast(Message::Signature { header: round.name(), signature }, out);
            }
        }
        for_beats
    }

    /// The certificate of the oldest round, once all have signed it.
    pub(super) fn assemble(&self) -> Option<Arc<Certificate>> {
        let round = self.rounds.front()?;
        let (own, all) = (round.own_signature?, self.received.get(&round.header.number)?);
        if !self.seat.peers().all(|peer| all[peer].as_ref().is_some_and(Received::is_checked)) {
            return None;
        }
        let signatures = all.iter().map(|it| it.as_ref().map_or(own, |it| it.signature)).collect();
        let (header, unpaid) = (round.header.clone(), round.unpaid.clone());
        Some(Arc::new(Certificate { header, signatures, unpaid }))
    }

    /// Drops all up to `number`. Returns whether this process signed that one, and its approved list.
    pub(super) fn on_certified(&mut self, number: u64) -> (bool, Option<Vec<DepositId>>) {
        self.received.retain(|&signed, _| signed > number);
        let dropped =
            std::iter::from_fn(|| self.rounds.pop_front_if(|it| it.header.number <= number));
        match dropped.last().filter(|it| it.header.number == number) {
            Some(round) => (round.own_signature.is_some(), Some(round.approved)),
            None => (false, None),
        }
    }

    /// Whether every peer has signed some round, and a check is all that it lacks.
    pub(super) fn has_full_set(&self) -> bool {
        self.received.values().any(|all| {
            self.seat.peers().all(|peer| all[peer].is_some())
                && all.iter().flatten().any(|it| it.unchecked.is_some())
        })
    }

    pub(super) fn unchecked(&self) -> usize {
        self.received.values().flatten().flatten().filter(|it| !it.is_checked()).count()
    }

    pub(super) fn ballots(&self) -> impl Iterator<Item = Ballot> {
        self.received.iter().flat_map(|(&number, all)| {
            let claims =
                (0..).zip(all).filter_map(|(peer, it)| Some((peer, it.as_ref()?.unchecked?)));
            claims.map(move |(peer, claim)| Ballot { peer, vote: Vote::Header { number }, claim })
        })
    }

    /// Returns false if that signature has been voided or replaced in the meantime.
    pub(super) fn on_checked(
        &mut self,
        peer: usize,
        number: u64,
        claim: &Claim,
        is_valid: bool,
    ) -> bool {
        let Some(all) = self.received.get_mut(&number) else { return false };
        let Some(checked) = all[peer].take_if(|it| it.unchecked == Some(*claim)) else {
            return false;
        };
        all[peer] = is_valid.then_some(Received { unchecked: None, ..checked });
        true
    }
}
