//! The proofs that come with a member's answers, true and false. They have real signatures.

use headwater_format::{Hash, Header, HeldRounds, Hold, RoundIds, TransferId};
use headwater_inquiry::Shown;

use super::head::{Head, LANES};
use crate::cast::Firm;

/// The first member lies. It has its own key, and the other's holds on what is saved.
#[derive(Clone, Copy)]
enum Forgery {
    /// It adds the id to the newest round.
    AddsId,
    /// It makes up a round before that one.
    AddsEarlierRound,
    /// It makes up the next round, and gives the holds of the last.
    ReusesHolds,
    /// The same, and signs both holds itself.
    HoldsAlone,
}

impl Head {
    /// What an honest member sends for the rounds from `first` on.
    pub fn held_rounds(&self, first: u64) -> HeldRounds {
        let rounds = self.rounds[first as usize..].iter();
        let rounds =
            rounds.map(|it| RoundIds { header: it.applied.header.clone(), ids: it.ids.clone() });
        HeldRounds::new(rounds.collect(), &[], self.holds_on(self.header(), |member| member))
    }

    /// The snapshot in which a forged proof makes a wallet believe the transfer saved. The id
    /// chooses the forgery, so that a seed's dice fall as they would with no proofs.
    pub fn forge_proof(&self, id: TransferId) -> Option<u64> {
        use Forgery::*;
        let (saved, all) = (self.saved(), [AddsId, AddsEarlierRound, ReusesHolds, HoldsAlone]);
        let made_up = |number| {
            let mut header = Header { number, transfer_count: 1, ..self.header().clone() };
            header.transfers_root = header.root_over(vec![Hash(id.0)]);
            RoundIds { header, ids: vec![id] }
        };
        let mut proof = self.held_rounds(saved);
        match all[usize::from(id.0[0]) % all.len()] {
            AddsId => proof.rounds[0].ids.push(id),
            AddsEarlierRound => proof.rounds.insert(0, made_up(saved.checked_sub(1)?)),
            ReusesHolds => proof.rounds = vec![made_up(saved + 1)],
            HoldsAlone => {
                proof.rounds = vec![made_up(saved + 1)];
                proof.holds = self.holds_on(&proof.rounds[0].header, |_| 0);
            }
        }
        let snapshot = proof.rounds[0].header.number;
        Shown::by(&proof, &self.manifest).has(snapshot, id).then_some(snapshot)
    }

    fn holds_on(&self, header: &Header, signer_for: impl Fn(usize) -> usize) -> Vec<Hold> {
        thread_local!(static FIRMS: Vec<Firm> = (0..LANES).map(Firm::new).collect());
        let (hash, signers) = (header.hash(), (0..LANES).map(signer_for));
        FIRMS.with(|firms| {
            signers.map(|it| Hold::new(self.id, header.number, hash, &firms[it].head)).collect()
        })
    }
}
