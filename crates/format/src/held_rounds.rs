//! The cheapest proof that some transfers have just been saved, for one who may read whole rounds.
//!
//! It has no certificate. An honest member holds only what it can enforce, and that is what saving means.

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_mutants::mutant;

use crate::header_proof::Place;
use crate::receipt::{are_held_by, follow, is_on};
use crate::{BadCertificate, BadReceipt, Hash, Header, HeaderLink, Hold, Manifest, TransferId};

/// A header, and the ids of all that its round applied.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RoundIds {
    pub header: Header,
    pub ids: Vec<TransferId>,
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HeldRounds {
    /// With no gaps.
    pub rounds: Vec<RoundIds>,
    /// The headers after the last of those, up to the highest hold.
    pub later: Vec<HeaderLink>,
    /// One from each member, on the last round or a later one.
    pub holds: Vec<Hold>,
}

impl HeldRounds {
    /// `later` are the headers after the last round, up to the highest hold.
    pub fn new(rounds: Vec<RoundIds>, later: &[&Header], holds: Vec<Hold>) -> Self {
        Self { rounds, later: later.iter().map(|it| HeaderLink::digest(it)).collect(), holds }
    }

    /// Returns the number of the last round, if the members of `manifest` have all held it. What
    /// fails may still be saved, as around an amendment: a [`crate::Receipt`] can show that.
    pub fn verify(&self, manifest: &Manifest) -> Result<u64, BadReceipt> {
        let mut last: Option<(&Header, Place)> = None;
        for RoundIds { header, ids } in &self.rounds {
            let root = header.root_over(ids.iter().map(|id| Hash(id.0)).collect());
            let is_whole =
                (ids.len(), root) == (header.transfer_count as usize, header.transfers_root);
            if !is_whole && !mutant("held-rounds-have-any-ids") {
                return Err(BadReceipt::Proof);
            }
            let is_apart = last.is_some_and(|(_, place)| place.hash != header.previous);
            if is_apart && !mutant("held-rounds-need-no-chain") {
                return Err(BadReceipt::Links);
            }
            last = Some((header, Place::of(header)));
        }
        let (header, place) = last.ok_or(BadReceipt::Links)?;
        // A stay keeps the members' keys, and its manifest is another.
        if (header.head, header.manifest_hash()) != (manifest.head_id(), manifest.hash()) {
            return Err(BadCertificate::OtherHead.into());
        }
        let chain = follow(place, &self.later).ok_or(BadReceipt::Links)?;
        let covers = |hold: &Hold| {
            is_on(&chain, hold.number, hold.header) || mutant("held-rounds-take-any-holds")
        };
        let is_held = self.holds.iter().all(covers)
            && (are_held_by(manifest, place.head, &self.holds)
                || mutant("held-rounds-are-unsigned"));
        if is_held { Ok(place.number) } else { Err(BadReceipt::Holds) }
    }

    /// Each transfer, with its snapshot.
    pub fn transfers(&self) -> impl Iterator<Item = (u64, TransferId)> {
        self.rounds.iter().flat_map(|it| it.ids.iter().map(|id| (it.header.number, *id)))
    }
}
