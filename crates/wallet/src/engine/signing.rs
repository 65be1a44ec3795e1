//! Turns an account's queue into transfers, and keeps its purse up to date.

use std::time::{Duration, Instant};

use headwater_client::api::{Condition, Status, Unspent};
use headwater_client::wallet::{lacks_nonce, payment_body};
use headwater_format::{EntryId, Invalid, Output, Rejection, Transfer, Venue, check_shape};

use super::{Account, Engine, Listing};
use crate::payment::Ending;

/// Incoming money is seen within this time, or at once when a payment needs it.
const LISTING_INTERVAL: Duration = Duration::from_secs(1);

impl Account {
    fn sign(
        &self,
        coins: &[Unspent],
        outputs: Vec<Output>,
        status: &Status,
    ) -> Result<Transfer, Invalid> {
        let body = payment_body(coins, outputs, self.signer.address, status)?;
        let transfer = body.sign([&self.signer.key]);
        check_shape(&transfer, Venue::Head).map(|()| transfer)
    }
}

impl Engine {
    /// Strictly in order, so that a large payment is not starved by small ones.
    pub(super) fn sign_for(&mut self, index: usize) {
        let Some(status) = self.status.take() else { return };
        while self.serve_first(index, &status) {}
        while status.condition == Condition::Saving
            && let Some(coins) = self.accounts[index].purse.surplus()
            && self.merge(index, &coins, &status)
        {}
        self.status = Some(status);
    }

    /// False if the queue is empty or has to wait.
    fn serve_first(&mut self, index: usize, status: &Status) -> bool {
        let account = &mut self.accounts[index];
        let Some(id) = account.queue.front().cloned() else { return false };
        let open = &self.open[&id];
        let (output, amount) = (&open.record.order.output, open.record.order.output.amount);
        if let Some(coins) = account.purse.select(amount) {
            // Another holder of the key could sign the very same transfer, and both be told `saved`.
            if lacks_nonce(&coins, std::slice::from_ref(output))
                && Some(coins[0].id) != account.merged
                && status.condition != Condition::Settled
            {
                return self.merge(index, &coins, status);
            }
            let pieces = account.purse.pieces(&coins, amount);
            let pieces = pieces.map(|piece| Output::new(piece, account.signer.address));
            let signed =
                account.sign(&coins, [output.clone()].into_iter().chain(pieces).collect(), status);
            account.queue.pop_front();
            match signed {
                Ok(transfer) => {
                    account.purse.take(&coins);
                    let tag = self.launch(index, &transfer, Some(id.clone()));
                    self.update(&id, |open| {
                        (open.record.transfer, open.flight) = (Some(transfer), Some(tag))
                    });
                }
                Err(Invalid::Malformed(flaw)) => {
                    self.end(&id, Ending::Rejected(Rejection::Malformed(flaw)))
                }
                Err(_) => self.end(&id, Ending::Rejected(Rejection::Unbalanced)),
            }
            true
        } else if let Some(coins) = account.purse.merge_for(amount) {
            if status.condition == Condition::Settled {
                account.queue.pop_front();
                self.end(&id, Ending::Rejected(Rejection::Settled));
                return true;
            }
            self.merge(index, &coins, status)
        } else if account.purse.worth() >= amount.into() {
            false
        } else if account.purse.is_sure(open.first_listing) {
            account.queue.pop_front();
            self.end(&id, Ending::TooLittle);
            true
        } else {
            self.list(index);
            false
        }
    }

    /// A merge pays only its own account, so it is not journaled: forgetting one costs nothing.
    fn merge(&mut self, index: usize, coins: &[Unspent], status: &Status) -> bool {
        let Ok(transfer) = self.accounts[index].sign(coins, Vec::new(), status) else {
            return false;
        };
        self.accounts[index].purse.take(coins);
        self.accounts[index].merged = Some(EntryId::of_output(transfer.id(), 0));
        self.launch(index, &transfer, None);
        self.counts.merges += 1;
        true
    }

    pub(super) fn list_stale_accounts(&mut self) {
        for index in 0..self.accounts.len() {
            if self.accounts[index].listed_at.is_none_or(|at| at.elapsed() >= LISTING_INTERVAL) {
                self.list(index);
            }
        }
    }

    fn list(&mut self, index: usize) {
        let account = &mut self.accounts[index];
        if let Some(link) = &self.link
            && account.purse.begin_listing()
        {
            account.listed_at = Some(Instant::now());
            let _ = link.listings.send((index, account.signer.address));
        }
    }

    pub(super) fn on_listing(&mut self, index: usize, listing: Option<Listing>) {
        let account = &mut self.accounts[index];
        let Some(listing) = listing else { return account.purse.abandon_listing() };
        if !listing.is_complete {
            account.listed_at = None;
        }
        for tag in account.purse.finish_listing(listing) {
            self.on_change_listed(tag);
        }
    }
}
