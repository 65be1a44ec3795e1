//! Turns an account's queue into transfers, and keeps its purse up to date.

use std::time::{Duration, Instant};

use anyhow::Result;
use headwater_client::api::{Condition, Status, Unspent};
use headwater_client::wallet::{payment_body, total};
use headwater_format::{EntryId, Invalid, Output, Rejection, Transfer, Venue, check_shape};

use super::{Account, Engine, Listing};
use crate::mark::{IdHash, Mark};
use crate::payment::Ending;

/// Incoming money is seen within this time, or at once when a payment needs it.
const LISTING_INTERVAL: Duration = Duration::from_secs(1);

impl Account {
    /// `mark` goes on the last output, which must then be change.
    fn sign(
        &self,
        coins: &[Unspent],
        outputs: Vec<Output>,
        mark: Option<Mark>,
        status: &Status,
    ) -> Result<Transfer, Invalid> {
        let ordered = outputs.first().map(|output| output.reference.clone());
        let mut body = payment_body(coins, outputs, self.signer.address, status)?;
        // With no change, its earmark keeps it apart from a like payment, and it needs no nonce.
        if let Some((last, reference)) =
            body.outputs.last_mut().zip(mark.map(Mark::reference).or(ordered))
        {
            last.reference = reference;
        }
        let transfer = body.sign([&self.signer.key]);
        check_shape(&transfer, Venue::Head).map(|()| transfer)
    }
}

impl Engine {
    /// Strictly in order, so that a large payment is not starved by small ones.
    pub(super) fn sign_for(&mut self, index: usize) {
        let Some(status) = self.status.take_if(|_| self.accounts[index].is_current()) else {
            return;
        };
        let (account, is_saving) = (&self.accounts[index], status.condition == Condition::Saving);
        if is_saving
            && account.purse.has_arrivals()
            && account.merges.is_empty()
            && let Some(coin) = account.purse.smallest()
        {
            self.merge(index, &[coin], None, &status);
        }
        while !self.accounts[index].queue.is_empty()
            && self.knows_every_id()
            && self.serve_first(index, &status)
        {}
        if self.accounts[index].queue.is_empty() {
            self.accounts[index].earmark = None;
            while is_saving && self.write_note(index, &status).is_some() {}
        }
        while is_saving
            && let Some(coins) = self.accounts[index].purse.surplus()
            && self.merge(index, &coins, None, &status).is_some()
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
            let mark = (total(&coins) > amount.into()).then(|| Mark::Paid(IdHash::of(&id)));
            let is_earmarked = matches!((&account.earmark, &coins[..]),
                (Some((payment, entry)), [coin]) if *payment == id && *entry == coin.id);
            if mark.is_none() && !is_earmarked && status.condition != Condition::Settled {
                let earmark = Mark::earmark(&id, output);
                let made = self.merge(index, &coins, Some(earmark), status);
                self.accounts[index].earmark = made.map(|(_, entry)| (id, entry));
                return made.is_some();
            }
            let pieces = account.purse.pieces(&coins, amount);
            let pieces = pieces.map(|piece| Output::new(piece, account.signer.address));
            let signed = account.sign(
                &coins,
                [output.clone()].into_iter().chain(pieces).collect(),
                mark,
                status,
            );
            account.queue.pop_front();
            account.earmark = None;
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
        } else if status.condition == Condition::Settled && account.purse.worth() >= amount.into() {
            account.queue.pop_front();
            self.end(&id, Ending::Rejected(Rejection::Settled));
            true
        } else if let Some(coins) = account.purse.merge_for(amount) {
            self.merge(index, &coins, None, status).is_some()
        } else if account.purse.worth() >= amount.into() {
            false
        } else if account.purse.is_sure(open.first_listing) {
            account.queue.pop_front();
            self.end_with_note(&id, Ending::TooLittle);
            true
        } else {
            self.list(index);
            false
        }
    }

    /// None if there is none to write, or no free entry to write it with.
    fn write_note(&mut self, index: usize, status: &Status) -> Option<()> {
        let account = &self.accounts[index];
        let (mark, coin) = (*account.owed_notes.front()?, account.purse.smallest()?);
        let (tag, _) = self.merge(index, &[coin], Some(mark), status)?;
        self.flights.get_mut(&tag)?.note = self.accounts[index].owed_notes.pop_front();
        Some(())
    }

    /// Gives its tag and the entry that it makes. It pays only its own account, so it may be forgotten.
    pub(super) fn merge(
        &mut self,
        index: usize,
        coins: &[Unspent],
        mark: Option<Mark>,
        status: &Status,
    ) -> Option<(u64, EntryId)> {
        let transfer = self.accounts[index].sign(coins, Vec::new(), mark, status).ok()?;
        let (tag, made) =
            (self.launch(index, &transfer, None), EntryId::of_output(transfer.id(), 0));
        let account = &mut self.accounts[index];
        account.purse.take(coins);
        account.purse.held.name_heir(&transfer.body.inputs, made);
        account.merges.insert(tag);
        self.counts.merges += 1;
        Some((tag, made))
    }

    pub(super) fn list_stale_accounts(&mut self) {
        for index in 0..self.accounts.len() {
            if self.accounts[index].listed_at.is_none_or(|at| at.elapsed() >= LISTING_INTERVAL) {
                self.list(index);
            }
        }
    }

    pub(super) fn list(&mut self, index: usize) {
        let account = &mut self.accounts[index];
        if let Some(link) = &self.link
            && account.purse.begin_listing()
        {
            account.listed_at = Some(Instant::now());
            let _ = link.listings.send((index, account.signer.address));
        }
    }

    pub(super) fn on_listing(&mut self, index: usize, listing: Option<Listing>) -> Result<()> {
        let account = &mut self.accounts[index];
        let Some(listing) = listing else {
            account.purse.abandon_listing();
            return Ok(());
        };
        if !listing.is_complete {
            account.listed_at = None;
        }
        for tag in account.purse.finish_listing(&listing, self.last_number) {
            self.on_change_listed(tag);
        }
        self.catch_up(index, &listing)
    }
}
