//! Tells one run of a member's process from another.
//!
//! A peer that says "another process has your place" must prove it. An incarnation is no such proof,
//! as its process may have died long ago, with its clock ahead. A [`Succession`] is.

use std::collections::VecDeque;

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::{Claim, Domain, Hash, HeadId, PublicKey, SecretKey, Signature, hash_of};
use headwater_mutants::mutant;

/// How many restarts a process can sleep through, and still be refused when it wakes.
const KEPT_PREDECESSORS: usize = 8;

/// The later start wins.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Incarnation {
    pub started_ms: u64,
    /// Random. It also keys the member's hash tables.
    pub nonce: u64,
    /// A group's leader has one. Between two that do, the higher wins. A node that only calls
    /// says 0, and is a guest.
    pub term: Option<u64>,
    signature: Signature,
}

impl Incarnation {
    pub fn new(head: HeadId, started_ms: u64, nonce: u64, key: &SecretKey) -> Self {
        Self { started_ms, nonce, term: None, signature: Signature::default() }.signed(head, key)
    }

    /// For a call that displaces no link.
    pub fn guest(head: HeadId, key: &SecretKey) -> Self {
        Self::new(head, 0, 0, key).in_term(0, head, key)
    }

    pub fn in_term(self, term: u64, head: HeadId, key: &SecretKey) -> Self {
        Self { term: Some(term), ..self }.signed(head, key)
    }

    pub(crate) fn is_signed_by(&self, head: HeadId, key: PublicKey) -> bool {
        let (hash, signature) = (self.digest(head), self.signature);
        Claim { domain: Domain::Link, hash, key, signature }.is_valid()
    }

    /// A group's nodes never replace each other: any of them may lead again.
    pub(crate) fn replaces(&self, other: &Self) -> bool {
        let are_mates = self.term.is_some() && other.term.is_some() && !mutant("replace-a-mate");
        self.process() > other.process() && !are_mates
    }

    /// None unless this process has the better right.
    pub fn supersede(&self, other: &Self, head: HeadId, key: &SecretKey) -> Option<Succession> {
        // A liar could otherwise pass a mate off as a lone node.
        let is_true = || other.is_signed_by(head, key.public()) || mutant("replace-on-hearsay");
        (self.replaces(other) && is_true()).then(|| Succession::new(other, head, key))
    }

    fn process(&self) -> (u64, u64) {
        (self.started_ms, self.nonce)
    }

    fn signed(self, head: HeadId, key: &SecretKey) -> Self {
        Self { signature: key.sign(Domain::Link, &self.digest(head)), ..self }
    }

    fn digest(&self, head: HeadId) -> Hash {
        hash_of("incarnation", &(head, self.started_ms, self.nonce, self.term))
    }
}

/// The word of a later process, that it has taken this one's place. Nobody can know a process's nonce
/// before it starts, so the two were alive at once.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Succession {
    process: (u64, u64),
    signature: Signature,
}

impl Succession {
    pub fn new(ended: &Incarnation, head: HeadId, key: &SecretKey) -> Self {
        let process = ended.process();
        Self { process, signature: key.sign(Domain::Link, &Self::digest(process, head)) }
    }

    pub fn ends(&self, incarnation: &Incarnation) -> bool {
        self.process == incarnation.process()
    }

    pub(crate) fn is_signed_by(&self, head: HeadId, key: PublicKey) -> bool {
        let (hash, signature) = (Self::digest(self.process, head), self.signature);
        Claim { domain: Domain::Link, hash, key, signature }.is_valid()
    }

    fn digest(process: (u64, u64), head: HeadId) -> Hash {
        hash_of("succession", &(head, process))
    }
}

/// Those against the latest processes, so that no replay of an old one pushes them out.
#[derive(Default)]
pub(crate) struct Proofs(Vec<Succession>);

impl Proofs {
    pub fn keep(&mut self, proof: Succession) {
        self.0.retain(|kept| kept.process != proof.process);
        self.0.push(proof);
        self.0.sort_by_key(|kept| std::cmp::Reverse(kept.process));
        self.0.truncate(if mutant("keep-one-predecessor") { 1 } else { KEPT_PREDECESSORS });
    }

    pub fn all(&self) -> &[Succession] {
        &self.0
    }
}

/// The processes of one peer that others have displaced, each with the proof of that once it has come.
#[derive(Default)]
pub(crate) struct Predecessors {
    met: VecDeque<(Incarnation, Option<Succession>)>,
    /// Also against those that this member has never met.
    proofs: Proofs,
}

impl Predecessors {
    pub fn on_displaced(&mut self, old: Incarnation, new: &Incarnation) {
        self.met.retain(|(it, _)| ![old.process(), new.process()].contains(&it.process()));
        self.met.push_front((old, None));
        self.met.truncate(if mutant("keep-one-predecessor") { 1 } else { KEPT_PREDECESSORS });
    }

    pub fn on_proof(&mut self, proof: Succession) {
        let ended = self.met.iter_mut().filter(|(it, _)| proof.ends(it));
        ended.for_each(|(_, kept)| *kept = Some(proof));
        self.proofs.keep(proof);
    }

    pub fn proofs(&self) -> &[Succession] {
        self.proofs.all()
    }

    pub fn proof_against(&self, process: &Incarnation) -> Option<Succession> {
        let all = self.met.iter().filter_map(|(_, proof)| proof.as_ref()).chain(self.proofs.all());
        all.copied().find(|proof| proof.ends(process))
    }

    /// Those that `newest` can end, and has yet to.
    pub fn unended_by(&self, newest: &Incarnation) -> impl Iterator<Item = Incarnation> {
        let unended = self.met.iter().filter(|(_, proof)| proof.is_none()).map(|(it, _)| *it);
        unended.filter(|it| newest.replaces(it))
    }
}
