//! The certificates that a member has: those of rounds in its log, and those ahead of it.
//!
//! Invariant: each has been verified. The unsaved ones rise, up to the certified round at most.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use headwater_format::{Certificate, DepositId, Hash, Header};
use headwater_mutants::mutant;

use crate::message::MAX_LISTED_CERTIFICATES;
use crate::ports::{LogPosition, Out, Record};

pub struct Certificates {
    /// The newest round in this member's log that is known to be certified.
    certified: u64,
    /// The log's certificates above the saved snapshot, each with its place there, and its hash.
    unsaved: VecDeque<(Arc<Certificate>, LogPosition, Hash)>,
    /// From elsewhere, above `certified`.
    ahead: BTreeMap<u64, Arc<Certificate>>,
    best: Option<Arc<Certificate>>,
    /// The highest that came from this disk or the watchtower, or before the close.
    own: Option<Arc<Certificate>>,
    /// The place of the last one that came from elsewhere and became the best.
    learned_at: LogPosition,
    first: Option<Arc<Certificate>>,
    /// The newest one whose approved list is known.
    approved: Option<(Arc<Certificate>, Vec<DepositId>)>,
}

impl Certificates {
    /// With the highest in the log, and number 0.
    pub fn new(best: Option<Arc<Certificate>>, first: Option<Arc<Certificate>>) -> Self {
        Self {
            certified: 0,
            unsaved: VecDeque::new(),
            ahead: best.iter().map(|best| (best.number(), best.clone())).collect(),
            best: best.clone(),
            own: best,
            learned_at: LogPosition::default(),
            first,
            approved: None,
        }
    }

    pub fn best(&self) -> Option<&Arc<Certificate>> {
        self.best.as_ref()
    }

    /// The best, but for those that peers first showed after the close. Liars can show such ones
    /// one by one, to have a contest paid for each.
    pub fn own(&self, is_closing: bool) -> Option<&Arc<Certificate>> {
        if is_closing { self.own.as_ref() } else { self.best() }
    }

    pub fn count_as_own(&mut self, certificate: Option<Arc<Certificate>>) {
        self.own = certificate.filter(|it| it.outranks(self.own.as_deref())).or(self.own.take());
    }

    pub fn is_above_best(&self, certificate: &Certificate) -> bool {
        match mutant("best-by-number") {
            true => self.best.as_ref().is_none_or(|best| best.number() < certificate.number()),
            false => certificate.outranks(self.best.as_deref()),
        }
    }

    pub fn best_number(&self) -> u64 {
        self.best.as_ref().map_or(0, |best| best.number())
    }

    pub fn first(&self) -> Option<&Certificate> {
        self.first.as_deref()
    }

    pub fn approved(&self) -> Option<(&Certificate, &[DepositId])> {
        self.approved.as_ref().map(|(certificate, list)| (certificate.as_ref(), list.as_slice()))
    }

    pub fn certified(&self) -> u64 {
        self.certified
    }

    pub fn is_certified(&self, number: u64) -> bool {
        number <= self.certified && self.best.is_some()
    }

    /// Whether a certificate for round `number`, or a later one of the log, is on disk.
    pub fn is_durably_certified(&self, number: u64, out: &impl Out) -> bool {
        let mut unsynced = self.unsaved.iter().filter(|(_, at, _)| !out.is_durable(*at));
        self.certified >= number && unsynced.next().is_none_or(|(it, ..)| it.number() > number)
    }

    /// The newest unsaved one on this member's disk, up to `limit`.
    pub fn newest_durable(&self, limit: u64, out: &impl Out) -> Option<u64> {
        let is_durable = |at: LogPosition| out.is_durable(at) || mutant("hold-before-sync");
        let durable = self.unsaved.iter().filter(|(_, at, _)| is_durable(*at));
        durable.map(|(certificate, ..)| certificate.number()).rfind(|&number| number <= limit)
    }

    /// All that a peer may lack, rising, and ending with the best.
    pub fn recent(&self) -> Vec<Arc<Certificate>> {
        let unsaved = self.unsaved.iter().map(|(certificate, ..)| certificate);
        let below_best = unsaved.filter(|it| it.number() < self.best_number());
        let mut recent: Vec<_> = below_best.chain(&self.best).cloned().collect();
        recent.drain(..recent.len().saturating_sub(MAX_LISTED_CERTIFICATES));
        recent
    }

    /// Of an unsaved certificate's header.
    pub(super) fn unsaved_hash(&self, number: u64) -> Option<Hash> {
        self.unsaved.iter().find(|(it, ..)| it.number() == number).map(|(.., hash)| *hash)
    }

    /// If it is an unsaved certificate's.
    pub(super) fn hash_of(&self, header: &Header) -> Option<Hash> {
        self.unsaved.iter().rfind(|(it, ..)| it.header == *header).map(|(.., hash)| *hash)
    }

    pub(super) fn is_best_durable(&self, out: &impl Out) -> bool {
        out.is_durable(self.learned_at)
    }

    pub(super) fn oldest_unsaved(&self) -> Option<u64> {
        self.unsaved.front().map(|(certificate, ..)| certificate.number())
    }

    pub(super) fn next_ahead(&self, from: u64) -> Option<&Arc<Certificate>> {
        self.ahead.range(from..).next().map(|(_, certificate)| certificate)
    }

    /// Whether one of the same number that is at hand has another header.
    pub fn contradicts(&self, certificate: &Certificate) -> bool {
        let (number, unsaved) = (certificate.number(), self.unsaved.iter().map(|(it, ..)| it));
        let mut known = unsaved.chain(&self.best).chain(self.ahead.get(&number));
        // Former keys can sign under any number, so theirs says nothing against a later edition's.
        known.any(|it| {
            it.number() == number
                && it.header != certificate.header
                && !certificate.outranks(Some(it))
        })
    }

    pub fn is_known(&self, certificate: &Certificate) -> bool {
        let number = certificate.number();
        // Damage may have taken the newest certificate, and left a checkpoint of its round.
        (self.is_certified(number) || self.ahead.contains_key(&number))
            && !self.is_above_best(certificate)
    }

    pub(super) fn on_loaded(
        &mut self,
        certified: u64,
        newest: Vec<Arc<Certificate>>,
        approved: Option<Vec<DepositId>>,
    ) {
        self.certified = certified;
        // Whatever was learned while loading may be all that shows this member to be behind.
        self.ahead.extend(self.best.iter().map(|best| (best.number(), best.clone())));
        self.ahead.retain(|&known, _| known > certified);
        self.approved = newest.last().cloned().zip(approved);
        self.unsaved = newest
            .iter()
            .map(|it| (it.clone(), LogPosition::default(), it.header.hash()))
            .collect();
    }

    /// Returns whether it is the new best, which is then logged.
    pub fn add_ahead(&mut self, certificate: Arc<Certificate>, out: &mut impl Out) -> bool {
        let is_best = self.raise_best(&certificate);
        if is_best {
            self.learned_at = out.append(Record::Best(certificate.clone()));
        } else if certificate.number() >= self.best_number() {
            return false;
        }
        self.ahead.insert(certificate.number(), certificate);
        if self.ahead.len() > MAX_LISTED_CERTIFICATES {
            self.ahead.pop_first();
        }
        is_best
    }

    /// Returns whether it is the new best.
    pub(super) fn add_certified(
        &mut self,
        certificate: &Arc<Certificate>,
        hash: Hash,
        approved: Option<Vec<DepositId>>,
        logged_at: LogPosition,
    ) -> bool {
        let number = certificate.number();
        assert!(number >= self.certified, "certificates are logged in rising order");
        self.certified = number;
        self.ahead.retain(|&known, _| known > number);
        if let Some(approved) = approved {
            self.approved = Some((certificate.clone(), approved));
        }
        match number {
            0 => self.first = Some(certificate.clone()),
            _ => self.unsaved.push_back((certificate.clone(), logged_at, hash)),
        }
        // Only while catching up do this many wait, and those were saved long ago.
        if self.unsaved.len() > MAX_LISTED_CERTIFICATES {
            self.unsaved.pop_front();
        }
        self.raise_best(certificate)
    }

    pub fn copy_first(&mut self, first: &Option<Arc<Certificate>>) {
        self.first = self.first.take().or_else(|| first.clone());
    }

    pub(super) fn on_saved(&mut self, saved: u64) {
        self.unsaved.retain(|(certificate, ..)| certificate.number() > saved);
    }

    fn raise_best(&mut self, certificate: &Arc<Certificate>) -> bool {
        let is_better = self.is_above_best(certificate);
        if is_better {
            // Any with a higher number is of former keys, and no rounds lead to it.
            self.ahead.retain(|&number, _| number <= certificate.number());
            self.best = Some(certificate.clone());
        }
        is_better
    }

    pub(super) fn check_invariants(&self) {
        let newest = self.unsaved.back().map_or(0, |(certificate, ..)| certificate.number());
        assert!(newest <= self.certified, "an unsaved certificate is of a logged round");
        let highest = self.ahead.last_key_value().map_or(0, |(number, _)| *number);
        assert!(highest <= self.best_number(), "none is better than the best");
    }
}
