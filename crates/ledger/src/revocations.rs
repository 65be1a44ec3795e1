//! An owner's word that the key in an account's address spends nothing here any more.
//!
//! An owner may have all its money in heads, so a revocation may come with no fee. It then takes
//! only room that nobody has paid for.

use headwater_format::{Account, Address, HeadId, Invalid, Rekey, check_spend_in_head};
use serde::{Deserialize, Serialize};

use crate::state::State;
use crate::{Candidate, Ledger};

/// Bounds how fast the state can grow for nothing.
pub const FREE_REVOCATIONS_PER_BLOCK: usize = 8;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revocation {
    /// The last block in which the key could spend.
    pub height: u64,
    pub is_final: bool,
}

impl Ledger {
    /// None while the key in the address can spend.
    pub fn revocation(&self, account: &Address) -> Option<Revocation> {
        let height = *self.state.revocations.get(account)?;
        Some(Revocation { height, is_final: height <= self.last_final().height })
    }
}

impl State {
    /// The rules of a transfer's inputs and witnesses, for the block at `height`.
    pub fn check_spend(&self, candidate: &Candidate, height: u64) -> Result<(), Invalid> {
        let find = |id: &_| Some(headwater_format::HeadEntry::from(self.entries.get(id)?.entry));
        let (scope, record) = (HeadId::of_ledger(self.ledger), |it: &_| self.account(it, height));
        check_spend_in_head(&*candidate.transfer, scope, height, find, record)
    }

    fn account(&self, address: &Address, height: u64) -> Account {
        let initial = Account::initial(address);
        let Some(&revoked) = self.revocations.get(address) else { return initial };
        // The key lasts out that block. Else it could take a head's one place for a dispute, and
        // then leave it empty.
        let key = initial.key.filter(|_| height <= revoked);
        // No change of key follows the highest count.
        Account { key, rekeys: u32::MAX, ..initial }
    }

    /// Only one body for each account is free. It never expires, so none can refill the queue.
    pub fn needs_no_fee(&self, candidate: &Candidate) -> bool {
        let body = &candidate.transfer.body;
        body.rekey().is_some_and(|it| *body == Rekey::revocation(self.ledger, it.account))
    }
}
