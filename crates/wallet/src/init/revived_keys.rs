//! In a new head, the key in an address spends again until its owner replaces it there too.

use anyhow::{Context, Result, ensure};
use tokio::sync::watch;

use super::Legacy;
use crate::last_keys::{self, LastKeys};
use crate::questions::Members;
use crate::{Due, EarlierHeads, Node, Setup};

impl Setup {
    /// It lacks each account of which neither an archive nor a journal that saw the settlement tells.
    fn last_keys(&self, legacy: &Legacy) -> Result<LastKeys> {
        let mut keys = LastKeys::new();
        for journal in &legacy.journals {
            keys.extend(last_keys::read(&journal.folder)?);
        }
        for archive in &legacy.archived {
            let records = archive.open()?.records()?;
            for account in self.listed() {
                let last = records.get(&account).map_or(account.account, |it| it.key);
                // No head undoes what another shows to be replaced.
                if keys.get(&account).is_none_or(|it| *it == account.account) {
                    keys.insert(account, last);
                }
            }
        }
        // A move into that head may have stopped before it set the key.
        for journal in &legacy.journals {
            for Due { account, key, .. } in EarlierHeads::read(&journal.folder)?.due {
                if key != account.account
                    && keys.get(&account).is_none_or(|last| *last == account.account)
                {
                    keys.insert(account, key);
                }
            }
        }
        Ok(keys)
    }

    pub(super) async fn require_no_revived_key(&self, legacy: &Legacy) -> Result<()> {
        let is_bare = legacy.settled.is_none() && legacy.archived.is_empty();
        if is_bare && legacy.adopted_heads.is_empty() {
            return Ok(());
        }
        let last_keys = self.last_keys(legacy)?;
        let (remotes, link) =
            (watch::channel(self.remotes.clone()), watch::channel(<_>::default()));
        let (members, verifier) =
            (Members::new(remotes.1, self.verifier.clone(), link.1), &self.verifier);
        for (name, signer) in &self.signers {
            let (account, first) = (signer.address, signer.address.account);
            let uses_first = first == Some(signer.key.public());
            let last = last_keys.get(&account);
            let is_kept = uses_first && last == Some(&first);
            // A key that was stolen after its head had stopped is revoked only on the main ledger.
            if first.is_none()
                || (is_kept && verifier.ledger()?.revocation(&account).await?.is_none())
            {
                continue;
            }
            let ask = |it: Node| async move { verifier.record(&it.client, account).await };
            let asked = members.ask(ask).await;
            let record = asked
                .with_context(|| format!("no member shows the key of `accounts.{name}`"))?
                .record;
            if is_bare && uses_first && record.key == first {
                continue;
            }
            let is_chosen = record.key != first || (uses_first && record.rekeys > 0);
            ensure!(
                is_chosen || last.is_some() || !uses_first,
                "nothing that is given shows whether the first key of `accounts.{name}` was replaced, and \
                 it can spend in this head: give the old head's archive too, or a journal that has seen \
                 the settlement. Or run `headwater rekey {account} --new-key KEY` here, with the key \
                 that is to be good"
            );
            ensure!(
                is_chosen,
                "the first key of `accounts.{name}`, which was replaced, can spend again in this head: \
                 run `headwater rekey {account} --new-key KEY` here, and then this command"
            );
            let mut has_moved = false;
            for head in &legacy.heads() | &legacy.adopted_heads {
                let ask = |it: Node| async move {
                    verifier.has_moved(&it.client, account.named(head)).await
                };
                has_moved |= members.ask(ask).await?;
            }
            if record.key != first {
                self.require_no_early_spend(account, has_moved).await?;
            }
        }
        Ok(())
    }
}
