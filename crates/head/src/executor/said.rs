//! What each member proposed in the newest executed round. A seal that has not run binds nobody.

use headwater_format::Proposals;
use headwater_step::Executed;

#[derive(Default)]
pub(crate) struct Said {
    /// In the manifest's order. Empty until a round has run.
    proposals: Vec<Proposals>,
    has_passed_over_deposit: bool,
}

impl Said {
    pub(super) fn in_round(Executed { round, approved, .. }: &Executed) -> Self {
        let seals = round.inputs.parcels.iter().map(|parcel| &parcel.seal);
        let proposals: Vec<_> = seals.map(|seal| seal.proposals.clone()).collect();
        let is_passed_over =
            |id| !approved.contains(id) && proposals.iter().all(|it| it.deposits.contains(id));
        let has_passed_over_deposit =
            proposals.first().is_some_and(|it| it.deposits.iter().any(is_passed_over));
        Self { proposals, has_passed_over_deposit }
    }

    pub fn by(&self, member: usize) -> Option<&Proposals> {
        self.proposals.get(member)
    }

    /// All proposed a deposit, and the approved list had no room for it.
    pub fn has_passed_over_deposit(&self) -> bool {
        self.has_passed_over_deposit
    }
}
