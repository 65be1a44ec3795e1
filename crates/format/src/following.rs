//! How far a reader follows a head through its stays, and what it sees of a life that has ended.
//! See `journal/decisions/the-stay.md`.

use headwater_mutants::mutant;

use crate::{HeadView, Header, Manifest, PagesPaid, Phase, PublicKey};

/// A stay that a reader does not pass.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Stop {
    /// The first of the life that it does not enter.
    pub edition: u32,
    /// Its owner was a member and was left out, so no file takes it further.
    pub is_for_good: bool,
}

impl Manifest {
    /// For a manifest whose stays are final. Lying stayers can sign anything in their life. So a
    /// reader enters it only if one of its `owners` has a seat there, or its operator has `given` it.
    pub fn stop_for(&self, given: &Self, owners: &[PublicKey]) -> Option<Stop> {
        let has_owner = |it: &&Self| owners.iter().any(|key| it.member_funded_by(key).is_some());
        let last_seat = self.editions().rfind(has_owner).map(Self::edition);
        let mut ahead = self.stays().map(|it| it.0).filter(|it| Some(it.edition()) > last_seat);
        ahead.find_map(|next| {
            let is_for_good = last_seat == next.edition().checked_sub(1);
            let passes = !is_for_good && given.includes(next);
            (!passes && !mutant("reader-follows-every-stay"))
                .then_some(Stop { edition: next.edition(), is_for_good })
        })
    }

    /// Without the editions from that stay on.
    pub fn before(&self, stop: Stop) -> Self {
        self.through(stop.edition.saturating_sub(1))
    }

    /// As far as signatures can lead from `known`: up to the first stay that it lacks.
    pub fn within_life_of(&self, known: &Self) -> Self {
        let next = self.stays().find(|(it, _)| it.edition() > known.edition());
        self.through(next.map_or(self.edition(), |(it, _)| it.edition() - 1))
    }

    /// Whether that stay, or an earlier one, has paid this funds key out for good.
    pub fn has_paid_out(&self, owner: &PublicKey) -> bool {
        self.paid_out().any(|keys| keys.funds == *owner)
    }
}

impl HeadView {
    /// That of the block which has ended the life, with a settlement or a stay.
    pub fn end_height(&self) -> Option<u64> {
        match self.phase()? {
            Phase::Settled { height, .. } => Some(*height),
            _ => self.ending().map(|it| it.height),
        }
    }

    /// The header on which the life has ended, once that can no longer change.
    pub fn final_header(&self) -> Option<&Header> {
        let is_final = self.end_height()? <= self.last_final.height;
        self.head.as_ref().filter(|_| is_final).map(|it| &it.certificate.header)
    }

    pub fn has_paid_page(&self, index: u64) -> bool {
        match (self.phase(), self.ending().map(|it| &it.pages)) {
            (Some(Phase::Settled { paid_pages: paid, .. }), _)
            | (_, Some(PagesPaid::These(paid))) => paid.contains(&index),
            (_, pages) => pages.is_some(),
        }
    }

    /// Of `header`, which is the ledger's once the life has ended.
    pub fn pages_unpaid(&self, header: &Header) -> u64 {
        let count = header.other_owners.page_count();
        match (self.phase(), self.ending().map(|it| &it.pages)) {
            (Some(Phase::Settled { paid_pages: paid, .. }), _)
            | (_, Some(PagesPaid::These(paid))) => count.saturating_sub(paid.len() as u64),
            (_, Some(PagesPaid::All { .. })) => 0,
            (_, None) => count,
        }
    }

    /// As [`Self::later_life`], as far as the member with this funds key has stayed.
    pub fn later_life_of(&self, funds: &PublicKey) -> Option<Manifest> {
        let lives = self.lives.as_ref()?;
        let later = self.final_stays().map(|it| lives.manifest_after(it));
        later.take_while(|it| it.member_funded_by(funds).is_some()).last()
    }
}
