//! Proposals that this member makes and a peer does not. None takes effect without everyone's.

use std::collections::BTreeMap;

use headwater_api::Owed;
use headwater_format::limits::FINALITY_BLOCKS;
use headwater_format::{CheckpointRef, DepositId};

use crate::config::Identity;
use crate::executor::Executor;
use crate::lanes::Lanes;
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
    fn is_withheld_by(self, peer: usize, lanes: &Lanes) -> bool {
        let said = &lanes.said_by(peer).proposals;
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
    /// What each peer lacked at the last block, with the time when it is overdue. The time is the
    /// peer's own: it may drop a proposal on a block that this member has yet to see.
    lacking: BTreeMap<usize, Vec<(Proposal, u64)>>,
}

impl OwedProposals {
    /// Looking once a block is enough.
    pub fn on_view(
        &mut self,
        identity: &Identity,
        (lanes, duties, executor): (&Lanes, &Duties, &Executor),
        block_us: u64,
        now_us: u64,
    ) {
        let deposits = duties.approvable().iter().map(|&id| Proposal::Deposit(id));
        let own = deposits.chain(executor.checkpoint_to_propose().map(Proposal::Checkpoint));
        let with_deadline = |proposal: Proposal, known: &[(Proposal, u64)]| {
            let writing_us = match proposal {
                Proposal::Deposit(_) => 0,
                Proposal::Checkpoint(_) => executor.entry_count() * GRACE_US_PER_ENTRY,
            };
            let due_us = block_us.saturating_mul(GRACE_BLOCKS).saturating_add(now_us + writing_us);
            let known = known.iter().find(|(known, _)| *known == proposal);
            known.copied().unwrap_or((proposal, due_us))
        };
        for peer in identity.peers() {
            let known = self.lacking.entry(peer).or_default();
            let lacking = own.clone().filter(|it| it.is_withheld_by(peer, lanes));
            *known = lacking.map(|it| with_deadline(it, known)).collect();
        }
    }

    /// The proposal that `peer` has owed the longest, and since when.
    pub fn owed_by(
        &self,
        peer: usize,
        (lanes, duties, executor): (&Lanes, &Duties, &Executor),
        now_us: u64,
    ) -> Option<(Owed, u64)> {
        let owed = self.lacking.get(&peer)?.iter().filter(|(proposal, due_us)| {
            *due_us <= now_us
                && proposal.is_withheld_by(peer, lanes)
                && proposal.is_still_made(duties, executor)
        });
        owed.min_by_key(|(_, due_us)| due_us).map(|&(proposal, due_us)| match proposal {
            Proposal::Deposit(_) => (Owed::DepositProposal, due_us),
            Proposal::Checkpoint(_) => (Owed::CheckpointProposal, due_us),
        })
    }
}
