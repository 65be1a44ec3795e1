//! Beginning after a head whose ids the new book never gets. It pays only orders that are made later.
//! See `journal/decisions/the-stay.md`.

use anyhow::{Context, Result, ensure};
use headwater_book::Scope;
use headwater_files::fingerprint;
use headwater_format::limits::FINALITY_BLOCKS;
use headwater_format::{HeadId, PublicKey};

use super::BookStart;
use crate::Setup;

#[derive(Clone, Copy)]
pub(super) struct EndedHead {
    id: HeadId,
    /// Its adoption puts every earlier order in doubt.
    scope: Scope,
    /// Its adoption does so only for those from before the payout was final. None if the main ledger
    /// does not show when that was.
    dated_scope: Option<Scope>,
    /// From this time on, it can neither pay nor fail an id.
    pub over_ms: u64,
}

impl EndedHead {
    /// What the book is to adopt, if anything. One that has begun may have a date in links that this
    /// run has not read, and the ids that it has ended since must not come into doubt.
    pub fn scope_for(&self, book: &BookStart) -> Option<Scope> {
        match book {
            BookStart::Empty => Some(self.scope),
            BookStart::After { heads, ended }
                if heads.contains(&self.id) || ended.contains(&self.scope.head) =>
            {
                None
            }
            _ => self.dated_scope.or(Some(self.scope)),
        }
    }
}

impl Setup {
    pub(super) async fn end_of(
        &self,
        head: HeadId,
        old_owner: Option<PublicKey>,
    ) -> Result<EndedHead> {
        let (ledger, name, owners) = (self.verifier.ledger()?, fingerprint(head), self.owners());
        let first = ledger.head(head).await?.map(|it| it.manifest.first().clone());
        let first = first.filter(|it| it.head_id() == head);
        let first = first.with_context(|| format!("the main ledger has no head {name}"))?;
        let (last, time_ms, height) = match self.verifier.settlement_of(head).await? {
            Some(settled) => {
                let height = ledger.newest_life(head).await?.and_then(|it| it.settled_height);
                (settled.header, settled.time_ms.unwrap_or(0), height)
            }
            None => {
                let old_owners = old_owner.map_or(owners.clone(), |it| vec![it]);
                let stop = ledger.reached(&first, &old_owners).await?.and_then(|it| it.stop);
                let (_, ended) = stop.filter(|it| it.0.is_for_good).with_context(|| {
                    format!(
                        "the main ledger shows no final payout of this firm from head {name}, so an \
                         order could be paid in both: wait for that. If a stay has left the firm \
                         out, and it has a new funds key, give the old one with --old-owner"
                    )
                })?;
                (ended.last, ended.time_ms, Some(ended.height))
            }
        };
        // The old wallet fails orders up to the last block in which the payout was not final.
        let time_of = async |height| {
            let block = ledger.blocks(height).await?.first().map(|it| it.time_ms);
            block.context("the main ledger has rolled back: run it again")
        };
        let (tip, ended_ms) = (ledger.info().await?.height, time_ms.max(last.highest_time_ms()));
        let final_ms = match height.filter(|_| time_ms > 0) {
            Some(height) => Some(time_of(height + FINALITY_BLOCKS).await?),
            None => None,
        };
        Ok(EndedHead {
            id: head,
            scope: Scope::of_ended_head(last.hash(), owners[0]),
            dated_scope: final_ms.map(|it| Scope::of_head_ended_by(ended_ms.max(it), owners[0])),
            over_ms: ended_ms.max(time_of(tip).await?),
        })
    }

    /// The key in an address spends again in a new head, even if the old head had replaced it.
    pub(super) async fn require_fresh_accounts(&self) -> Result<()> {
        let manifest = self.verifier.manifest();
        for (name, signer) in &self.signers {
            let (account, key) = (signer.address, signer.key.public());
            let is_revoked = match account.account {
                Some(_) => self.verifier.ledger()?.revocation(&account).await?.is_some(),
                None => false,
            };
            ensure!(
                account.is_spendable_by(&key) && !is_revoked && signer.formers.is_empty(),
                "`accounts.{name}` has had another key or address, which would work again in this \
                 head: give it a new key, and leave out its `address` and `former`"
            );
            ensure!(
                !manifest.has_paid_out(&account.owner),
                "a stay has paid out the owner of `accounts.{name}`: give the firm's new funds key"
            );
        }
        Ok(())
    }
}
