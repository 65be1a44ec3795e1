//! For a new journal of accounts that a release up to 0.10.0 has brought over from an earlier head.
//!
//! A key that was replaced there could spend here until its owner replaced it again. Its holder could
//! pay in and take back the same money again and again, and the feed would have each payment credited.

use std::collections::BTreeSet;

use anyhow::{Context, Result, bail, ensure};
use headwater_format::{Address, HeadId};
use headwater_store::{Cursor, Lens, Movement, MovementKind, Party};

use crate::cursors::write_incoming;
use crate::incoming::first_kept;
use crate::verifier::Depth;
use crate::{Node, Setup};

impl Setup {
    /// The book has adopted the ids of these `heads`.
    pub(super) async fn require_no_revived_key(&self, heads: &BTreeSet<HeadId>) -> Result<()> {
        let ((members, _senders), verifier) = (self.members(), &self.verifier);
        for (name, signer) in &self.signers {
            let (account, first) = (signer.address, signer.address.account);
            if heads.is_empty() || first.is_none() {
                continue;
            }
            let ask = |it: Node| async move { verifier.record(&it.client, account).await };
            let asked = members.ask(ask).await;
            let asked =
                asked.with_context(|| format!("no member shows the key of `accounts.{name}`"));
            if asked?.record.key == first {
                ensure!(
                    first == Some(signer.key.public()),
                    "the first key of `accounts.{name}`, which was replaced, can spend again in this \
                     head: run `headwater rekey {account} --new-key KEY` here, and then this command"
                );
            } else if !self.feed_starts.contains_key(name) {
                let mut has_moved = false;
                for head in heads {
                    let ask = |it: Node| async move {
                        verifier.has_moved(&it.client, account.named(*head)).await
                    };
                    has_moved |= members.ask(ask).await?;
                }
                self.require_no_early_spend((name, account), has_moved).await?;
            }
        }
        Ok(())
    }

    /// If the account `has_moved`, its wallet may have spent since, so only what came before its
    /// balances counts.
    async fn require_no_early_spend(
        &self,
        (name, account): (&str, Address),
        has_moved: bool,
    ) -> Result<()> {
        let last = self.last_spend(account, has_moved).await;
        let last = last.with_context(|| {
            format!("no member shows what `accounts.{name}` has spent in this head")
        })?;
        let Some(last) = last else { return Ok(()) };
        let [after, all] = [last + 1, 1].map(|it| write_incoming(Cursor::start_of(it), self.head));
        bail!(
            "`accounts.{name}` has spent in this head already, or may have in history that is gone, up \
             to snapshot {last}. Its replaced key \
             may have paid money in and taken it back, to have that credited. Put `feed_from = \"{after}\"` \
             into its table in each wallet's file, and credit from a statement only what it still had \
             after that snapshot. If every spend was your own, put `feed_from = \"{all}\"`"
        )
    }

    async fn last_spend(&self, account: Address, has_moved: bool) -> Result<Option<u64>> {
        let ((members, _senders), verifier) = (self.members(), &self.verifier);
        let depth = Depth { since: 0, can_check: false, follows: false, limit: None };
        let (end, mut next, mut last) = (members.newest_saved().await?, 1, None);
        while next <= end {
            let (what, from) = ((Party::Account(account), Lens::ALL), Cursor::start_of(next));
            let read = |node: Node| async move { verifier.feed(&node, what, from, depth).await };
            next = match members.ask(read).await {
                Ok(page) if page.through < next => bail!("the member is behind"),
                Ok(page) => {
                    for Movement { cursor, kind, .. } in &page.movements {
                        match kind {
                            MovementKind::Spent { .. } => last = Some(cursor.snapshot),
                            MovementKind::Received { from, .. } if account.is_carried_by(from) => {
                                return Ok(last);
                            }
                            _ => {}
                        }
                    }
                    page.through + 1
                }
                Err(error) => {
                    let kept = first_kept(&error).filter(|it| *it > from).ok_or(error)?.snapshot;
                    // A gap may hide a spend, and a member may show those rounds to the feed later.
                    last = Some(end.min(kept - 1));
                    kept
                }
            };
        }
        Ok(last.filter(|_| !has_moved))
    }
}
