//! What a watchtower remembers for its member, and how the two compare it, with no I/O.
//!
//! A member that has lost its disk does not know what it had signed. Peers could hide a header
//! that it signed before, let it save another chain, and then close on the hidden one. So each
//! header's number and hash, its *mark*, is on the watchtower's disk before the signature leaves.
//!
//! Each side sends all that it remembers at every contact, so nothing needs to be resent or
//! ordered, and whichever has an old disk gets it all back.

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::limits::MAX_OPEN_ROUNDS;
use headwater_format::{Certificate, Hash, Manifest};
use headwater_guard::{Unwanted, supersedes};
use headwater_mutants::mutant;

/// No member signs further than this past its best certificate.
pub const MAX_MARKS: u64 = MAX_OPEN_ROUNDS;

/// Numbers for which the member may have signed two headers. It holds none from `from` on until a
/// header at or above `through` is final on the ledger, which then refuses all the earlier ones.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Doubt {
    pub from: u64,
    pub through: u64,
}

/// Invariant: all marks are above the certificate. No mark or doubt is over [`MAX_MARKS`] past it.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Memory {
    certificate: Option<Arc<Certificate>>,
    marks: BTreeMap<u64, Hash>,
    doubt: Option<Doubt>,
}

/// From a member to its watchtower.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Contact {
    pub memory: Memory,
    /// The highest header number that the member has seen as final on the ledger.
    pub final_number: u64,
    /// When a read last asked what the watchtower has, by the member's clock.
    pub asked_us: Option<u64>,
}

/// From a watchtower to its member.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Reply {
    /// All of it is on the watchtower's disk.
    pub memory: Memory,
    /// Why the member must hold nothing new on the strength of it.
    pub obstacle: Option<String>,
    /// The contact's.
    pub asked_us: Option<u64>,
    /// A release before 0.11.0 has started the watchtower. The connection says so, as that release takes no
    /// longer reply.
    #[borsh(skip)]
    pub predates_stays: bool,
}

/// For a watchtower that a release before 0.11.0 has started, and that knows this manifest. If its staged
/// program fails, that release runs, and sees only the head's first life.
pub fn obstacle_after_a_stay(known: &Manifest) -> Option<&'static str> {
    (!known.is_of_first_life() && !mutant("a-staged-tower-vouches-after-a-stay")).then_some(
        "a release before 0.11.0 has started it, which cannot guard after a stay: install the new release \
         there, and restart it",
    )
}

impl Contact {
    /// From whoever keeps no marks at the watchtower.
    pub fn of(certificate: Arc<Certificate>) -> Self {
        Self { memory: Memory::of(certificate), ..Self::default() }
    }
}

impl Memory {
    pub fn of(certificate: Arc<Certificate>) -> Self {
        Self { certificate: Some(certificate), ..Self::default() }
    }

    pub fn certificate(&self) -> Option<&Arc<Certificate>> {
        self.certificate.as_ref()
    }

    /// The certificate's.
    pub fn number(&self) -> Option<u64> {
        self.certificate.as_ref().map(|certificate| certificate.number())
    }

    pub fn has_mark(&self, number: u64, hash: Hash) -> bool {
        self.marks.get(&number) == Some(&hash)
    }

    pub fn highest_mark(&self) -> Option<u64> {
        self.marks.last_key_value().map(|(number, _)| *number)
    }

    /// The highest number that the member's key may have signed.
    pub fn highest(&self) -> u64 {
        self.highest_mark().or(self.number()).unwrap_or(0)
    }

    pub fn doubt(&self) -> Option<Doubt> {
        self.doubt
    }

    /// Whether it keeps the invariant. A member runs rounds up to its marks and its doubt, so it must
    /// not take just any number from a watchtower.
    pub fn is_possible(&self) -> bool {
        let last = self.number().unwrap_or(0).saturating_add(MAX_MARKS);
        self.marks.keys().all(|&number| self.has_room_for(number))
            && self.doubt.is_none_or(|doubt| (doubt.from..=last).contains(&doubt.through))
    }

    /// Takes a certificate that has been verified, if it is higher. Returns whether it was.
    pub fn raise(&mut self, certificate: &Arc<Certificate>) -> bool {
        let is_higher = certificate.outranks(self.certificate.as_deref());
        if is_higher {
            self.marks.retain(|&marked, _| marked > certificate.number());
            self.certificate = Some(certificate.clone());
        }
        is_higher
    }

    /// Forgets a doubt that the ledger has ended. Returns whether there was one.
    pub fn end_doubt(&mut self, final_number: u64) -> bool {
        self.doubt.take_if(|doubt| doubt.through <= final_number).is_some()
    }

    /// A member is about to sign this header, which follows on from the certificate. Another mark
    /// for its number gives way, at the price of a doubt. Returns whether anything changed.
    pub fn mark(&mut self, number: u64, hash: Hash) -> bool {
        if self.has_mark(number, hash) || !self.has_room_for(number) {
            return false;
        }
        if let Some(through) = self.highest_mark().filter(|_| self.marks.contains_key(&number)) {
            self.widen_doubt(Some(Doubt { from: number, through }));
            self.marks.split_off(&number);
        }
        self.marks.insert(number, hash);
        true
    }

    /// The member's side of a contact: learns what earlier processes with its key may have signed.
    /// The certificate is the caller's to verify and to [`Self::raise`], first.
    pub fn recall(&mut self, tower: &Self) {
        self.widen_doubt(tower.doubt);
        match self.first_conflict(tower).zip(tower.highest_mark()) {
            Some((from, through)) => self.widen_doubt(Some(Doubt { from, through })),
            None if mutant("forget-marks") => {}
            None => self.add_marks_of(tower),
        }
    }

    /// The watchtower's side of a contact: what it must have on disk before it replies.
    /// The reply shows the member which of its marks were refused.
    pub fn after(&self, contact: &Contact, manifest: &Manifest) -> Result<Self, Unwanted> {
        let (offered, mut next) = (&contact.memory, self.clone());
        if let Some(new) = offered.certificate().filter(|it| Some(*it) != self.certificate())
            && supersedes(new, self.certificate.as_deref(), manifest)?
        {
            next.raise(new);
        }
        next.end_doubt(contact.final_number);
        if !mutant("tower-forgets-doubt") {
            next.widen_doubt(offered.doubt);
        }
        // Marks that were made before the member knew this certificate may not follow on from it.
        if offered.number() < next.number() {
            return Ok(next);
        }
        if let Some((from, through)) = next.first_conflict(offered).zip(next.highest_mark()) {
            if !offered.doubt.is_some_and(|it| it.from <= from && through <= it.through) {
                return Ok(next);
            }
            next.marks.split_off(&from);
        }
        next.add_marks_of(offered);
        Ok(next)
    }

    fn has_room_for(&self, number: u64) -> bool {
        let past = number.checked_sub(self.number().unwrap_or(0));
        past.is_some_and(|past| (1..=MAX_MARKS).contains(&past))
    }

    fn first_conflict(&self, other: &Self) -> Option<u64> {
        let differs = |(number, hash): &(&u64, &Hash)| {
            other.marks.get(number).is_some_and(|theirs| theirs != *hash)
        };
        self.marks.iter().find(differs).map(|(number, _)| *number)
    }

    fn add_marks_of(&mut self, other: &Self) {
        for (&number, &hash) in &other.marks {
            if self.has_room_for(number) {
                self.marks.insert(number, hash);
            }
        }
    }

    fn widen_doubt(&mut self, other: Option<Doubt>) {
        self.doubt = self.doubt.into_iter().chain(other).reduce(|one, other| Doubt {
            from: one.from.min(other.from),
            through: one.through.max(other.through),
        });
    }
}
