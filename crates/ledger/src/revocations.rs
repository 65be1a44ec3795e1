//! An owner's word that the key in an account's address spends nothing here any more.
//!
//! An owner may have all its money in heads, so a revocation may come with no fee. It then takes
//! only room that nobody has paid for. Its first witness signs only that bare body, so that any
//! other key can add a fee while the owner's stays offline.

use headwater_format::{
    Account, Address, Body, HeadId, Invalid, Operation, Rekey, Transfer, check_spend_in_head,
};
use serde::{Deserialize, Serialize};

use crate::error::require;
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

/// A revocation as its owner signed it, and the transfer that pays its fee.
pub(crate) fn split(Transfer { body, witnesses }: &Transfer) -> Option<(Transfer, Transfer)> {
    body.rekey()?;
    let ((key_entry, money), (owners, payers)) = (body.inputs.split_at(1), witnesses.split_at(1));
    let bare =
        Body { operation: body.operation.clone(), ..Body::new(key_entry.into(), Vec::new()) };
    let fee = Body { inputs: money.into(), operation: None, ..body.clone() };
    Some((
        Transfer { body: bare, witnesses: owners.into() },
        Transfer { body: fee, witnesses: payers.into() },
    ))
}

impl State {
    /// Checks the owner's part of a revocation, for the block at `height`.
    pub fn check_revocation(&self, candidate: &Candidate, height: u64) -> Result<(), Invalid> {
        split(&candidate.transfer).map_or(Ok(()), |(bare, _)| self.check_part(&bare, height))
    }

    /// Checks all other inputs and witnesses of a transfer.
    pub fn check_money(&self, candidate: &Candidate, height: u64) -> Result<(), Invalid> {
        if let Some((_, fee)) = split(&candidate.transfer) {
            return self.check_part(&fee, height);
        }
        self.check_part(&candidate.transfer, height)?;
        // A witness that spends nothing would still make a deposit count under the account's ids.
        if let Some(Operation::Deposit(deposit)) = candidate.operation() {
            let signers = candidate.transfer.witnesses.iter();
            let mut accounts = signers.map(|it| Address::new(deposit.refund.owner, Some(it.key)));
            require(
                accounts.all(|it| self.account(&it, height).key.is_some()),
                Invalid::BadWitness,
            )?;
        }
        Ok(())
    }

    fn check_part(&self, part: &Transfer, height: u64) -> Result<(), Invalid> {
        let find = |id: &_| Some(headwater_format::HeadEntry::from(self.entries.get(id)?.entry));
        let (scope, record) = (HeadId::of_ledger(self.ledger), |it: &_| self.account(it, height));
        check_spend_in_head(part, scope, height, find, record)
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
