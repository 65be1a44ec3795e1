//! How a service shows in the history of each of its accounts, which is all that a command reads.
//!
//! Only a transfer that spends from an account can say so. So an empty one is lent a unit, and
//! gives it straight back. See `journal/an-ids-scope.md`.

use headwater_format::{Address, EntryId, Output};
use headwater_mutants::mutant;

use super::{Account, Engine};
use crate::memo::LOAN;
use crate::*;

/// A service pays only this soon after it has left a memo in every account. So what it paid stays in
/// history at most this much longer than its memos.
const MEMO_LASTS_MS: u64 = 3_600_000;
/// So that their split fits one transfer.
const MAX_LOANS: u64 = 128;

impl<R: Rows> Engine<R> {
    /// How long after history that is gone a service may have paid, with no memo left to show it.
    pub(super) fn unseen_service_ms(&self) -> u64 {
        match self.role == Role::Command && !mutant("wallet-command-trusts-the-edge") {
            true => MEMO_LASTS_MS,
            false => 0,
        }
    }

    fn is_due_a_memo(&self, account: &Account, for_ms: u64) -> bool {
        self.role != Role::Command && account.memo_ms.is_none_or(|it| self.now_ms >= it + for_ms)
    }

    pub(super) fn needs_new_memos(&self) -> bool {
        !self.open.is_empty()
            && self.paying_accounts().iter().any(|it| self.is_due_a_memo(it, MEMO_LASTS_MS))
            && self.has_own_entry()
    }

    /// Lends to each empty account that is due a memo, and repays what a crash has left unpaid.
    /// It needs a sweep and a read just before, as a payment does. Returns who was lent to.
    pub(super) fn move_loans(&mut self) -> Vec<usize> {
        let mut due = Vec::new();
        for index in 0..self.signers.len() {
            let account = &self.accounts[index];
            if !account.purse.own().is_empty() {
                self.repay_debts(index);
            } else if self.is_due_a_memo(account, MEMO_LASTS_MS / 2) {
                due.push(index);
            }
        }
        if mutant("wallet-lends-nothing") {
            due.drain(..).for_each(|index| self.accounts[index].memo_ms = Some(self.now_ms));
        }
        let worth =
            |index: &usize| self.accounts[*index].purse.largest().next().map(|it| it.amount);
        let lender = (0..self.signers.len()).max_by_key(worth).expect("a wallet has an account");
        let units = self.split_units(lender, due.len());
        due.truncate(units.len());
        for (&index, unit) in due.iter().zip(units) {
            let lent = self.pass(lender, unit, self.accounts[index].address, Memo::Lent);
            self.pass(index, lent, self.accounts[lender].address, Memo::Repaid);
        }
        due
    }

    /// Only to the wallet's own accounts, as anyone can call a unit a loan.
    fn repay_debts(&mut self, index: usize) {
        let mut lenders = self.memory.lineages[&self.accounts[index].address].lenders.clone();
        lenders.retain(|lender| self.signers.iter().any(|it| it.address == *lender));
        if self.role != Role::Command && !mutant("wallet-keeps-loans") {
            for (unit, lender) in self.split_units(index, lenders.len()).into_iter().zip(lenders) {
                self.pass(index, unit, lender, Memo::Repaid);
            }
        }
    }

    /// As many as it can, up to `count`. The other account's receipt then shows no change.
    fn split_units(&mut self, index: usize, count: usize) -> Vec<Coin> {
        let Account { address, ref purse, .. } = self.accounts[index];
        let Some(coin) = purse.largest().next().filter(|_| count > 0) else { return Vec::new() };
        let count = (coin.amount / LOAN).min(MAX_LOANS).min(count as u64);
        let mut outputs = vec![Output::new(LOAN, address); count as usize];
        let change = coin.amount - count * LOAN;
        outputs.extend((change > 0).then(|| Output::new(change, address)));
        let (_, split) = self.launch(index, &[coin], outputs, None);
        let unit = |at| Coin { id: EntryId::of_output(split, at), amount: LOAN };
        (0..count as usize).map(unit).collect()
    }

    /// Returns the entry that `to` gets.
    fn pass(&mut self, index: usize, unit: Coin, to: Address, memo: Memo) -> Coin {
        let output = Output { reference: memo.reference(self.draw()), ..Output::new(LOAN, to) };
        let (_, transfer) = self.launch(index, &[unit], vec![output], None);
        Coin { id: EntryId::of_output(transfer, 0), ..unit }
    }
}
