//! A head's manifests, one after another, and what one may change of the one before.

use headwater_mutants::mutant;

use crate::limits::MAX_EDITIONS;
use crate::{Amends, Hash, Life, Manifest, MemberKeys, PublicKey};

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum BadAmendment {
    #[error("it was not written to replace the manifest before it")]
    OtherPrevious,
    #[error("a head has at most {MAX_EDITIONS} manifests in its life")]
    TooMany,
    #[error("it changes nothing")]
    Same,
    #[error("an asset can be added at the end, but not removed, moved or renamed")]
    AssetGone,
    #[error("at least one member must stay, with its head key, to vouch for the change")]
    NobodyStays,
    #[error(
        "member {0} has a key that was another member's or had another use, a head key that has been \
         replaced, a key that a stay has paid out, or a new fuel key without a new head key"
    )]
    UsedKey(usize),
}

impl Manifest {
    /// The manifest that would replace this one, with nothing changed yet.
    pub fn amended(&self) -> Self {
        let next = Self { amends: Some(Box::new(self.next_amends())), ..self.clone() };
        Self { version: next.version_needed(), ..next }.after(self)
    }

    pub(crate) fn next_amends(&self) -> Amends {
        let (head, previous, founders) = (self.head_id(), self.hash(), self.founders());
        let life = if self.is_of_first_life() { Life::First } else { Life::Continues(self.life()) };
        Amends { head, previous, edition: self.edition().saturating_add(1), founders, life }
    }

    /// Without [`Self::earlier`], as the main ledger takes it.
    pub fn alone(&self) -> Self {
        Self { earlier: Vec::new(), ..self.clone() }
    }

    /// With `previous`, and all before it, as [`Self::earlier`].
    pub fn after(self, previous: &Self) -> Self {
        Self { earlier: previous.editions().map(Self::alone).collect(), ..self }
    }

    /// The last of `editions`, with the others as [`Self::earlier`].
    pub fn of_editions(mut editions: Vec<Self>) -> Option<Self> {
        editions.pop().map(|last| Self { earlier: editions, ..last })
    }

    /// From the head's first manifest up to this one.
    pub fn editions(&self) -> impl DoubleEndedIterator<Item = &Self> + Clone {
        self.earlier.iter().chain([self])
    }

    pub fn first(&self) -> &Self {
        self.earlier.first().unwrap_or(self)
    }

    /// That edition if it is an earlier one, and otherwise this one.
    pub fn at(&self, edition: u32) -> &Self {
        self.earlier.get(edition as usize).unwrap_or(self)
    }

    /// As [`Self::at`], with the editions before it.
    pub fn through(&self, edition: u32) -> Self {
        let earlier = self.earlier.iter().take(edition as usize).cloned().collect();
        Self { earlier, ..self.at(edition).clone() }
    }

    /// This one or an earlier one.
    pub fn with_hash(&self, hash: Hash) -> Option<&Self> {
        self.editions().rev().find(|it| it.hash() == hash)
    }

    /// Whether `other` is this one or an earlier one.
    pub fn includes(&self, other: &Self) -> bool {
        self.at(other.edition()).hash() == other.hash()
    }

    /// The funds key of the member that has, or once had, this head or funds key.
    pub fn funds_of(&self, key: &PublicKey) -> Option<PublicKey> {
        self.editions().find_map(|it| Some(it.members[it.member_closing_with(key)?].keys.funds))
    }

    /// The edition that brought the members and keys which `edition` has. A stay brings them anew,
    /// so that no link joins two lives.
    pub fn seating(&self, edition: u32) -> u32 {
        let at = self.at(edition);
        let before = self.earlier.iter().take(at.edition() as usize).rev();
        let is_same = |it: &&Self| {
            it.members == at.members && (at.is_of_first_life() || it.life() == at.life())
        };
        before.take_while(is_same).last().unwrap_or(at).edition()
    }

    /// Whether all members of `later` sign under this manifest too, with the same head keys.
    pub fn speaks_for(&self, later: &Self) -> bool {
        later.members.iter().all(|card| self.member_of(&card.keys.head).is_some())
    }

    /// The edition in which this head key came.
    pub fn first_with(&self, head_key: &PublicKey) -> Option<Self> {
        Some(self.through(self.editions().find(|it| it.member_of(head_key).is_some())?.edition()))
    }

    /// The rules between two manifests. Each must pass [`Self::check`] too.
    pub fn may_replace(&self, previous: &Self) -> Result<(), BadAmendment> {
        let require = |holds: bool, bad| if holds { Ok(()) } else { Err(bad) };
        let follows = self.amends.as_deref() == Some(&previous.next_amends())
            && (self.ledger, self.nonce) == (previous.ledger, previous.nonce);
        require(follows, BadAmendment::OtherPrevious)?;
        require(self.edition() < MAX_EDITIONS, BadAmendment::TooMany)?;
        let [new, old] = [self, previous].map(|it| (&it.terms, &it.members, &it.assets));
        require(new != old, BadAmendment::Same)?;
        require(self.units().starts_with(&previous.units()), BadAmendment::AssetGone)?;
        let stays = self.members.iter().any(|it| previous.member_of(&it.keys.head).is_some());
        require(stays, BadAmendment::NobodyStays)?;
        match self.members.iter().position(|card| previous.has_used(&card.keys)) {
            Some(member) => Err(BadAmendment::UsedKey(member)),
            None => Ok(()),
        }
    }

    /// A key names one member and one use for the head's whole life, and a head key that has gone
    /// may have been stolen.
    fn has_used(&self, keys: &MemberKeys) -> bool {
        let was_paid_out = self.paid_out().any(|it| it.funds == keys.funds);
        if was_paid_out && !mutant("paid-out-keys-rejoin") {
            return true;
        }
        self.editions().flat_map(|it| &it.members).any(|card| {
            let (old, new) = (card.keys.all(), keys.all());
            let has_moved = |role: usize| {
                old.contains(&new[role]) && (old[role], card.keys.funds) != (new[role], keys.funds)
            };
            (0..new.len()).any(has_moved)
                || (card.keys.head == keys.head && self.members.iter().all(|it| it.keys != *keys))
        })
    }
}

impl Hash {
    /// What firms read out to each other to be sure of one manifest: 160 bits of its hash, so that
    /// even its author cannot make two manifests that share it.
    pub fn fingerprint(&self) -> String {
        let digits = self.to_string();
        (0..8).map(|group| &digits[group * 5..][..5]).collect::<Vec<_>>().join("-")
    }
}
