//! A head's lives. A stay ends one and begins the next. See `journal/decisions/the-stay.md`.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_mutants::mutant;
use serde::{Deserialize, Serialize};

use crate::limits::MAX_OPEN_ROUNDS;
use crate::{
    Amounts, Certificate, HeadId, HeadOnLedger, HeadView, Header, HeaderRef, Manifest, MemberKeys,
};

/// The hash of a life's first manifest, so the first life has its head's id. The main ledger keeps
/// a record for each life, and is asked for it by this.
pub type LifeId = HeadId;

/// The life that a manifest belongs to.
#[derive(
    Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Life {
    #[default]
    First,
    Begins(Beginning),
    /// It is amended from one that begins a life.
    Continues(LifeId),
}

/// All that the rounds which begin a life depend on, besides the manifests and the header before them.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Beginning {
    /// The header on which the life before was settled.
    pub after: HeaderRef,
    /// How many deposits the ledger had absorbed beyond those that this header credits.
    pub refunds: u64,
    /// Their value.
    pub refunded: Amounts,
}

impl Beginning {
    /// The number of the life's first signed header. No honest stayer has signed or marked one as
    /// high, so no vote of the life before passes for one of this.
    pub fn first_signed(&self) -> u64 {
        let derived = MAX_OPEN_ROUNDS + u64::from(!mutant("new-life-among-open-rounds"));
        self.after.number.saturating_add(derived)
    }
}

impl Manifest {
    pub fn life(&self) -> LifeId {
        match self.amends.as_ref().map(|amends| &amends.life) {
            None | Some(Life::First) => self.head_id(),
            Some(Life::Begins(_)) => HeadId(self.hash().0),
            Some(Life::Continues(life)) => *life,
        }
    }

    /// None unless a stay made this manifest.
    pub fn beginning(&self) -> Option<&Beginning> {
        match &self.amends.as_ref()?.life {
            Life::Begins(beginning) => Some(beginning),
            Life::First | Life::Continues(_) => None,
        }
    }

    pub fn is_of_first_life(&self) -> bool {
        self.amends.as_ref().is_none_or(|amends| amends.life == Life::First)
    }

    /// The editions up to this one that stays have made, oldest first.
    pub fn stays(&self) -> impl DoubleEndedIterator<Item = (&Self, &Beginning)> {
        self.editions().filter_map(|it| Some((it, it.beginning()?)))
    }

    /// The edition whose life begins with derived rounds, of which this number is one.
    pub fn deriving(&self, number: u64) -> Option<(&Self, &Beginning)> {
        self.stays().find(|(_, it)| it.after.number < number && number <= it.first_signed())
    }

    /// Whether a stay has ended the life of `edition` below this header, or on another. All members
    /// may have signed it even so, and its number is used again.
    pub fn has_undone(&self, edition: u32, header: impl FnOnce() -> HeaderRef) -> bool {
        let ending = self.stays().find(|(next, _)| next.edition() > edition);
        ending.filter(|_| !mutant("undone-certificates-count")).is_some_and(|(_, it)| {
            let header = header();
            header.number >= it.after.number && header != it.after
        })
    }

    /// The members that stays have paid out. None of their keys has any use in this head again.
    pub fn paid_out(&self) -> impl Iterator<Item = &MemberKeys> {
        self.stays().flat_map(|(next, _)| {
            let before = self.at(next.edition().saturating_sub(1)).members.iter();
            before.filter(|card| !next.members.contains(card)).map(|card| &card.keys)
        })
    }
}

/// What the main ledger says of all the stays of a head. The newest may not be final.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Lives {
    /// The first of the newest life, with all before it.
    #[borsh(serialize_with = "write_editions", deserialize_with = "read_editions")]
    pub manifest: Manifest,
    /// From the first.
    pub ended: Vec<EndedLife>,
}

fn write_editions(manifest: &Manifest, writer: &mut impl std::io::Write) -> std::io::Result<()> {
    BorshSerialize::serialize(&Vec::from_iter(manifest.editions()), writer)
}

fn read_editions(reader: &mut impl std::io::Read) -> std::io::Result<Manifest> {
    Manifest::of_editions(Vec::deserialize_reader(reader)?)
        .ok_or_else(|| std::io::Error::new(std::io::ErrorKind::InvalidData, "no manifest"))
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct EndedLife {
    pub life: LifeId,
    /// The header that it was settled on.
    pub last: Header,
    /// The first of the life after it.
    pub next: Certificate,
    /// Of the block with the stay.
    pub height: u64,
    pub time_ms: u64,
    pub pages: PagesPaid,
}

/// How far the other owners of an ended life have been paid.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PagesPaid {
    These(BTreeSet<u64>),
    /// Since the block at `height`.
    All {
        height: u64,
    },
}

impl Lives {
    pub fn ending_of(&self, life: LifeId) -> Option<&EndedLife> {
        self.ended.iter().find(|it| it.life == life)
    }

    /// The first manifest of the life after `ended`, with all before it.
    pub fn manifest_after(&self, ended: &EndedLife) -> Manifest {
        self.manifest.through(ended.next.header.edition())
    }
}

impl HeadOnLedger {
    pub fn life(&self) -> LifeId {
        self.amended.as_ref().map_or(self.certificate.header.head, |it| it.manifest.life())
    }
}

impl HeadView {
    /// How a stay has ended the life that this shows, at the tip.
    pub fn ending(&self) -> Option<&EndedLife> {
        self.lives.as_ref()?.ending_of(self.head.as_ref()?.life())
    }

    /// The first manifest of the newest life that is final, if that is later than the one it shows.
    pub fn later_life(&self) -> Option<Manifest> {
        Some(self.lives.as_ref()?.manifest_after(self.final_stays().next_back()?))
    }

    /// The stays from that one on, as far as they are final.
    pub fn final_stays(&self) -> impl DoubleEndedIterator<Item = &EndedLife> {
        let (from, all) = (self.ending().map(|it| it.height), self.lives.iter());
        let is_wanted =
            move |height| from.is_some_and(|it| (it..=self.last_final.height).contains(height));
        all.flat_map(|it| &it.ended).filter(move |it| is_wanted(&it.height))
    }
}
