//! In a new head, a replaced key can spend until the owner replaces it there too. Its holder could pay
//! in and take back the same money again and again, and the feed would have each payment credited.

use anyhow::{Context, Result, bail};
use headwater_format::Address;
use headwater_store::{Cursor, Lens, Movement, MovementKind, Party};
use tokio::sync::watch;

use crate::cursors::write_incoming;
use crate::incoming::first_kept;
use crate::questions::Members;
use crate::verifier::Depth;
use crate::{Node, Setup};

impl Setup {
    /// For an account whose first key was replaced, once it has its key in this head. If it
    /// `has_moved`, its wallet may have spent since, so only what came before its balances counts.
    pub async fn require_no_early_spend(&self, account: Address, has_moved: bool) -> Result<()> {
        let name = self.signers.iter().find(|it| it.1.address == account).map(|it| it.0);
        let Some(name) = name.filter(|it| !self.feed_starts.contains_key(*it)) else {
            return Ok(());
        };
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
        let (remotes, link) =
            (watch::channel(self.remotes.clone()), watch::channel(<_>::default()));
        let (members, verifier) =
            (Members::new(remotes.1, self.verifier.clone(), link.1), &self.verifier);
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
