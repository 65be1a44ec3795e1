//! Which withdrawals the main ledger has paid for good.
//!
//! A number alone shows nothing, as another signed chain may have given it to another withdrawal. It
//! takes a header of the withdrawal's own chain, or the very entry on the ledger's certificate.

use std::time::Duration;

use anyhow::{Result, ensure};
use headwater_book::Payable;
use headwater_client::Client;
use headwater_client::api::{Condition, MAX_LIMIT, SnapshotsQuery};
use headwater_format::{Address, Entry, EntryId, Header, ListRef, TransferId};
use tokio::time::timeout;
use tracing::debug;

use super::{Verifier, lie};

const LEDGER_PATIENCE: Duration = Duration::from_secs(10);

/// One that a command follows.
pub struct Withdrawal {
    pub number: u64,
    entry: Entry,
    /// The newest that is known to descend from its round.
    header: Header,
}

impl Verifier {
    /// See [`headwater_inquiry::Proofs::header_with_paid`].
    pub(super) async fn header_with_paid(
        &self,
        client: &Client,
        snapshot: u64,
    ) -> Result<(Header, u64)> {
        let certificate = client.snapshot(snapshot).await?;
        let header = self.certified(client, certificate.clone()).await?;
        let first = header.withdrawals.first_unpaid;
        // What the header shows must not wait for a ledger that is down.
        let paid = timeout(LEDGER_PATIENCE, self.count_paid(first, &certificate.unpaid)).await;
        let paid = paid.unwrap_or(Ok(0)).inspect_err(|error| {
            debug!("the main ledger does not say which withdrawals it has paid: {error:#}")
        });
        Ok((header, paid.unwrap_or(0)))
    }

    /// See [`headwater_book::Question::PaidOut`].
    pub(crate) async fn paid_out(&self, ids: &[EntryId]) -> Result<Vec<Option<Entry>>> {
        Ok(timeout(LEDGER_PATIENCE, self.ledger()?.paid_withdrawals(ids)).await??)
    }

    /// How many of these, numbered from `first` on, the ledger has paid for good. A head that has
    /// stopped takes in no news, so no header may show that.
    async fn count_paid(&self, first: u64, entries: &[Entry]) -> Result<u64> {
        if entries.is_empty() || !self.has_ledger() {
            return Ok(0);
        }
        let Some(head) = self.life_on_ledger().await? else { return Ok(0) };
        let is_paid = |&(number, entry): &(u64, &Entry)| {
            // A list's entry also says which of its payees' keys have been replaced.
            let keyless =
                |it: &Entry| Entry { address: Address { account: None, ..it.address }, ..*it };
            let is_it = |it: &Entry| match ListRef::in_entry(it) {
                Some(_) => keyless(it) == keyless(entry),
                None => it.pays_out(entry),
            };
            head.has_paid_for_good(number)
                && head.certificate.listed_withdrawal(number).is_some_and(is_it)
        };
        Ok((first..).zip(entries).take_while(is_paid).count() as u64)
    }

    /// The first that this transfer made, which is proven saved.
    pub async fn withdrawal(
        &self,
        client: &Client,
        snapshot: u64,
        id: TransferId,
    ) -> Result<Withdrawal> {
        let round = &self.rounds(client, snapshot..=snapshot).await?[0].applied;
        // The header counts withdrawals up to the round's end.
        let mut number = round.header.withdrawals.count;
        for body in round.transfers.iter().rev().map(|it| &it.transfer.body) {
            number = number.saturating_sub(body.view().withdrawal_numbers());
            if let Some(first) =
                body.outputs.iter().find(|it| it.to_main_ledger).filter(|_| body.id() == id)
            {
                let entry =
                    body.view().list().map_or(first.entry(), |it| it.reference(|_| false).entry());
                return Ok(Withdrawal { number, entry, header: round.header.clone() });
            }
        }
        Err(lie(format!("{id} withdrew nothing")))?
    }

    /// For withdrawals whose history is gone, so that no header is known to be of their chain.
    pub async fn are_paid(&self, payables: &[Payable]) -> Result<bool> {
        let paid = self.paid_out(&Vec::from_iter(payables.iter().map(|it| it.0))).await?;
        let is_paid =
            |(paid, it): &(Option<Entry>, &Payable)| paid.is_some_and(|paid| paid.pays_out(&it.1));
        Ok(paid.into_iter().zip(payables).filter(is_paid).count() == payables.len())
    }

    /// For a withdrawal that the member calls final. False if a later header may still show that.
    pub async fn shows_paid(&self, client: &Client, withdrawal: &mut Withdrawal) -> Result<bool> {
        // Asked first, so that the headers end with a stopped head's last.
        let condition = client.status().await?.member.condition;
        let (number, entry) = (withdrawal.number, [withdrawal.entry]);
        let newest = self.newest_header(client).await?;
        let is_dropped = number < newest.withdrawals.first_unpaid;
        if (is_dropped && self.leaves_list(client, withdrawal, newest.number).await?)
            || self.count_paid(number, &entry).await? == 1
        {
            return Ok(true);
        }
        ensure!(!self.has_ledger(), "the member calls it final, and the main ledger does not");
        ensure!(
            condition != Condition::Closing && !condition.has_ended(),
            "the head has stopped, so only the main ledger can show that it is paid: add --ledger"
        );
        Ok(false)
    }

    /// Whether a header of its own chain, up to the snapshot `last`, lists it no more.
    async fn leaves_list(
        &self,
        client: &Client,
        withdrawal: &mut Withdrawal,
        last: u64,
    ) -> Result<bool> {
        let Withdrawal { number, header, .. } = withdrawal;
        while header.withdrawals.first_unpaid <= *number && header.number < last {
            for next in self.headers_after(client, header.number).await? {
                if next.previous != header.hash() {
                    Err(lie("its later snapshots are of another chain than the withdrawal"))?;
                }
                *header = next;
            }
        }
        Ok(*number < header.withdrawals.first_unpaid)
    }

    /// At least one. The last is certified, which vouches for those that it follows.
    async fn headers_after(&self, client: &Client, after: u64) -> Result<Vec<Header>> {
        let query = SnapshotsQuery { after: Some(after), limit: Some(MAX_LIMIT), wait_ms: None };
        let page = client.snapshots(query).await?.certificates.into_iter().zip(after + 1..);
        // A member may lack a snapshot's certificate, and lists none that is not saved.
        let run: Vec<_> =
            page.map_while(|(it, number)| (it.number() == number).then_some(it)).collect();
        let Some(last) = run.last() else {
            let round = &self.rounds(client, after + 1..=after + 1).await?[0];
            return Ok(vec![round.applied.header.clone()]);
        };
        self.certified(client, last.clone()).await?;
        Ok(run.into_iter().map(|it| it.header).collect())
    }
}
