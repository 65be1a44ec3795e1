//! What the `wallet move` of an earlier release has left to do. Only that release can finish it.

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::{Address, Entry, HeadId, PublicKey};
use tokio::time::timeout;

use super::EarlierHeads;
use crate::init::BOOK_PATIENCE;
use crate::{Setup, doubled, keys};

/// It has the debts of the moves that have begun.
const DEBTS_FILE: &str = "debts";

/// What the move that made the journal was to bring for one account.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Due {
    account: Address,
    key: Option<PublicKey>,
    debt: Debt,
    _undecided: Vec<Debt>,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Debt {
    accounts: Vec<Address>,
    old_head: HeadId,
    _inherited: Vec<(HeadId, Address)>,
    _balances: Vec<Entry>,
    _signposts: Vec<Address>,
}

impl Setup {
    /// Call it before the journal is opened, after which that release could not read that.
    pub(crate) async fn require_finished_move(&self) -> Result<()> {
        let EarlierHeads { due, is_marked, .. } = EarlierHeads::read(&self.journal)?;
        if due.is_empty() {
            return Ok(());
        }
        let begun: Vec<Debt> =
            doubled::read_if_there(&self.journal.join(DEBTS_FILE))?.unwrap_or_default();
        // An owner whose move has not begun still has its money on the main ledger.
        let has_begun =
            |due: &&Due| !is_marked || begun.iter().any(|it| it.accounts.contains(&due.account));
        let ((members, _senders), verifier) = (self.members(), &self.verifier);
        for Due { account, debt, .. } in due.iter().filter(has_begun) {
            let old = account.named(debt.old_head);
            let ask = |it| async move { verifier.had_moved(&it, old).await };
            let has_moved = timeout(BOOK_PATIENCE, headwater_inquiry::ask(&members, ask))
                .await
                .map_err(anyhow::Error::from);
            let has_moved = has_moved.flatten().context(
                "this start needs a member, to show that the `wallet move` which made the journal has \
                 finished. The journal is left as it is",
            )?;
            ensure!(
                has_moved,
                "the `wallet move` that made this journal has not finished for {account}. The journal \
                 is left as it is: run that command again with the release that began it, and then upgrade"
            );
        }
        Ok(())
    }

    /// Once the move is known to be over. It keeps which feeds that move has not checked for a replaced
    /// key's spends. A key that changes after the wallet's first start is as in any head.
    pub(super) fn close_move(&self, earlier: &mut EarlierHeads) -> Result<()> {
        let (keys, has_run) = (self.keys(), keys::has_run(&self.journal)?);
        if earlier.due.is_empty() {
            return Ok(());
        }
        for Due { account, key, .. } in std::mem::take(&mut earlier.due) {
            let is_later =
                |it: &PublicKey| ![account.account, Some(account.owner)].contains(&Some(*it));
            if key != account.account || (!has_run && keys.get(&account).is_some_and(is_later)) {
                earlier.held.insert(account);
            }
        }
        earlier.write(&self.journal)
    }
}
