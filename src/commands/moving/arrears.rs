//! What an earlier move had yet to pay back when its new head, which is now the old one, ended.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use headwater_files::fingerprint;
use headwater_format::{Address, Asset, Entry, PublicKey};
use headwater_ledger_net::LedgerClient;
use headwater_reconcile::{Archive, Chain};
use headwater_wallet::{Debt, Due, EarlierHeads, has_run};

use super::carrier::Load;
use super::estate::Estate;
use crate::commands::deposit;

/// What becomes of balances that a move never brought into a head where the wallet then ran.
#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Arrears {
    /// This move brings them too.
    Bring,
    /// You have paid them in by hand, or will.
    Drop,
}

impl Estate {
    /// Adds that to the balances. Only the `journals` of this head know to whom it is owed.
    pub async fn add_arrears(
        &mut self,
        (journals, archive): (&[PathBuf], Option<&Path>),
        (owner, choice): (PublicKey, Option<Arrears>),
        ledger: &LedgerClient,
    ) -> Result<()> {
        let mut debts = self.debts_in(journals)?;
        for debt in self.undecided.extract_if(.., |it| it.accounts[0].owner == owner) {
            let choice = choice.with_context(|| {
                format!(
                    "an earlier move NEVER brought what {} had in head {}, and a wallet has run since. \
                     Add --arrears bring, or if you have paid that in yourself, --arrears drop",
                    debt.accounts[0],
                    fingerprint(debt.old_head)
                )
            })?;
            debts.extend((choice == Arrears::Bring).then_some(debt));
        }
        for debt in debts {
            // Signposts are set last.
            let has_arrived =
                |it: &Address| self.records.contains_key(&it.signpost(debt.old_head.tag()));
            if !self.owners.contains(&debt.accounts[0].owner)
                || debt.old_head == self.head()
                || debt.accounts.iter().any(has_arrived)
                || self.unfinished.contains(&debt)
            {
                continue;
            }
            for entry in self.unpaid(&debt, archive, ledger).await? {
                *self.sums.entry((entry.address, entry.asset)).or_default() += entry.amount;
            }
            self.unfinished.push(debt);
        }
        Ok(())
    }

    /// A move notes its debts just before its marks. For one that stopped earlier, all is still due.
    fn debts_in(&mut self, journals: &[PathBuf]) -> Result<Vec<Debt>> {
        let (mut debts, mut has_served) = (Vec::new(), false);
        for journal in journals {
            debts.extend(Debt::all_in(journal)?);
            has_served |= has_run(journal)?;
        }
        for journal in journals {
            for Due { account, key, debt, mut undecided } in EarlierHeads::read(journal)?.due {
                self.due_keys.insert(account, key);
                let has_begun = debts.iter().any(|it| it.accounts.contains(&account))
                    || self.records.keys().any(|it| it.is_signpost_of(account));
                if has_begun {
                    continue;
                }
                let is_in_doubt = has_served && !debt.balances.is_empty();
                if is_in_doubt { &mut undecided } else { &mut debts }.push(debt);
                undecided.retain(|it| !self.undecided.contains(it));
                self.undecided.extend(undecided);
            }
        }
        Ok(debts)
    }

    async fn unpaid(
        &mut self,
        debt: &Debt,
        archive: Option<&Path>,
        ledger: &LedgerClient,
    ) -> Result<Vec<Entry>> {
        let owner = debt.accounts[0].owner;
        let (load, mut unpaid) =
            (Load::new(owner, debt.old_head, &debt.balances), debt.balances.clone());
        for (id, Entry { amount, address, asset }) in load.deposits(&self.manifest)? {
            let left = self.sums.remove(&(address, asset)).unwrap_or(0);
            if left == amount || !deposit::stands(ledger, self.head(), owner, &id).await? {
                continue;
            }
            if left == 0 {
                unpaid.retain(|it| it.asset != asset);
                continue;
            }
            let archive = archive.context(
                "the move into the old head had paid back only some balances when that ended: add its \
                 --archive, which shows which",
            )?;
            let paid = self.payees_of(address, &Archive::open(archive)?)?;
            unpaid.retain(|it| !paid.contains(&(it.address, it.asset)));
        }
        Ok(unpaid)
    }

    fn payees_of(&self, carrier: Address, archive: &Archive) -> Result<BTreeSet<(Address, Asset)>> {
        let (mut chain, mut after, mut payees) =
            (Chain::new(&self.manifest, 0), 0, BTreeSet::new());
        while after < self.snapshot {
            let rounds = archive.rounds_after(after)?;
            ensure!(!rounds.is_empty(), "--archive lacks snapshot {}", after + 1);
            chain.extend(&rounds)?;
            after += rounds.len() as u64;
            let saved = rounds.iter().filter(|it| it.header.number <= self.snapshot);
            let bodies = saved.flat_map(|it| &it.transfers).map(|it| &it.transfer.body);
            let own = bodies.filter(|it| it.link().is_some_and(|it| it.from == carrier));
            payees.extend(own.flat_map(|it| &it.outputs).map(|it| (it.address, it.asset)));
        }
        Ok(payees)
    }
}
