//! Which ledger a reply is from, and how recent it is.

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::{Certificate, HeadView, LedgerId, Manifest};
use headwater_mutants::mutant;

/// A rollback can lower the tip, but never the final height. So that is what tells a reply's age.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Stamp {
    pub ledger: LedgerId,
    pub final_height: u64,
}

/// Why a reply proves nothing.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum Unusable {
    #[error("it serves another main ledger, {found}, and the head is on {wanted}: check the URL")]
    OtherLedger { found: LedgerId, wanted: LedgerId },
    #[error("it is behind what the main ledger has shown already")]
    Behind,
    #[error("another reply came first, and this one says nothing of its final block")]
    Overtaken,
    #[error("it does not show that its last block is a recent one")]
    OldTip,
}

impl Stamp {
    pub fn of(view: &HeadView) -> Self {
        Self { ledger: view.ledger, final_height: view.last_final.height }
    }

    /// What a head's papers prove: every member had seen a certificate's ledger height as final.
    /// Former keys could name any height, and so make every reply too old.
    pub fn known_from(manifest: &Manifest, best: Option<&Certificate>) -> Self {
        let best = best.filter(|it| manifest.at(it.header.edition()).speaks_for(manifest));
        Self { ledger: manifest.ledger, final_height: best.map_or(0, |it| it.header.ledger_height) }
    }

    /// Whether a reply with this stamp is of the ledger of `least`, and no older.
    pub fn check(self, least: Self) -> Result<(), Unusable> {
        if self.ledger != least.ledger && !mutant("trust-any-ledger") {
            return Err(Unusable::OtherLedger { found: self.ledger, wanted: least.ledger });
        }
        if self.final_height < least.final_height && !mutant("trust-lagging-ledger") {
            return Err(Unusable::Behind);
        }
        Ok(())
    }
}
