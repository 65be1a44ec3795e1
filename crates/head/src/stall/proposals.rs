//! Proposals that this member makes and a peer does not. None takes effect without everyone's.

use std::collections::BTreeMap;

use headwater_api::Owed;
use headwater_format::limits::FINALITY_BLOCKS;
use headwater_format::{CheckpointRef, DepositId};
use headwater_mutants::mutant;

use crate::config::Identity;
use crate::executor::Executor;
use crate::ledger::Duties;

/// Honest members see different tips for a while, and a rollback starts that anew.
const GRACE_BLOCKS: u64 = FINALITY_BLOCKS;
/// On top of that, for a peer that must begin its checkpoint again, on a slow disk.
const GRACE_US_PER_ENTRY: u64 = 20;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Proposal {
    Deposit(DepositId),
    Checkpoint(CheckpointRef),
}

impl Proposal {
    fn is_withheld_by(self, peer: usize, executor: &Executor) -> bool {
        let Some(said) = executor.said().by(peer) else { return true };
        match self {
            Self::Deposit(id) => !said.deposits.contains(&id),
            Self::Checkpoint(checkpoint) => said.checkpoint != Some(checkpoint),
        }
    }

    fn is_still_made(self, duties: &Duties, executor: &Executor) -> bool {
        match self {
            Self::Deposit(id) => duties.approvable().contains(&id),
            Self::Checkpoint(checkpoint) => executor.checkpoint_to_propose() == Some(checkpoint),
        }
    }
}

#[derive(Default)]
pub(crate) struct OwedProposals {
    /// What each peer has lacked since all last proposed it, with the time when it is overdue. The
    /// time is the peer's own: it may drop a proposal on a block that this member has yet to see.
    lacking: BTreeMap<usize, Vec<(Proposal, u64)>>,
    looked_us: u64,
}

impl OwedProposals {
    /// Looking once a block is enough.
    pub fn on_view(
        &mut self,
        identity: &Identity,
        (duties, executor): (&Duties, &Executor),
        block_us: u64,
        now_us: u64,
    ) {
        let deposits = duties.approvable().iter().map(|&id| Proposal::Deposit(id));
        let own = deposits.chain(executor.checkpoint_to_propose().map(Proposal::Checkpoint));
        let is_withheld =
            |it: &Proposal| identity.peers().any(|peer| it.is_withheld_by(peer, executor));
        let withheld: Vec<_> = own.filter(is_withheld).collect();
        let passed_us = now_us.saturating_sub(std::mem::replace(&mut self.looked_us, now_us));
        let deadline = |proposal: Proposal| {
            let writing_us = match proposal {
                Proposal::Deposit(_) => 0,
                Proposal::Checkpoint(_) => executor.entry_count() * GRACE_US_PER_ENTRY,
            };
            block_us.saturating_mul(GRACE_BLOCKS).saturating_add(now_us + writing_us)
        };
        for peer in identity.peers() {
            let known = self.lacking.entry(peer).or_default();
            let with_deadline = |&proposal: &Proposal| {
                let due_us = known.iter().find(|it| it.0 == proposal).map(|it| it.1);
                let due_us = match proposal.is_withheld_by(peer, executor)
                    || mutant("one-grace-for-all-peers")
                {
                    true => due_us.unwrap_or_else(|| deadline(proposal)),
                    // Its grace stands still, and does not begin anew: liars could take turns.
                    false => due_us
                        .map(|it| if it > now_us { it.saturating_add(passed_us) } else { it })?,
                };
                Some((proposal, due_us))
            };
            *known = withheld.iter().filter_map(with_deadline).collect();
        }
    }

    /// The proposal that `peer` has owed the longest, and since when.
    pub fn owed_by(
        &self,
        peer: usize,
        (duties, executor): (&Duties, &Executor),
        now_us: u64,
    ) -> Option<(Owed, u64)> {
        let owed = self.lacking.get(&peer)?.iter().filter(|(proposal, due_us)| {
            *due_us <= now_us
                && proposal.is_withheld_by(peer, executor)
                && proposal.is_still_made(duties, executor)
        });
        owed.min_by_key(|(_, due_us)| due_us).map(|&(proposal, due_us)| match proposal {
            Proposal::Deposit(_) => (Owed::DepositProposal, due_us),
            Proposal::Checkpoint(_) => (Owed::CheckpointProposal, due_us),
        })
    }
}
