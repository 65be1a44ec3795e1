//! Accounts' records, and the ids that links have paid.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::Result;
use headwater_book::{IdHash, Note, Proven};
use headwater_client::Client;
use headwater_format::{Account, Address, BadReceipt, HeaderLink, TransferId};

use super::{Round, Verifier, inquiry, lie};

impl Verifier {
    /// From behind the read barrier.
    pub async fn record(&self, client: &Client, account: Address) -> Result<Proven> {
        self.require_confirmed(client).await?;
        self.record_to_sign_on(client, account).await
    }

    /// The same with no word of the ledger, so that a wallet can sign without one: the
    /// real head refuses a link that follows a forged record.
    pub(crate) async fn record_to_sign_on(
        &self,
        client: &Client,
        account: Address,
    ) -> Result<Proven> {
        let receipt = client.account(&account).await?;
        let is_confirmed = self.is_confirmed_for(client);
        let verify =
            |manifest: &_| receipt.verify(manifest, &account, self.final_header().as_ref());
        let (snapshot, record) = match self.check_proof(client, &receipt.snapshot, verify).await? {
            Err(BadReceipt::NeedsSettlement) => {
                self.require_settled(client).await?;
                self.check_proof(client, &receipt.snapshot, verify).await?
            }
            verdict => verdict,
        }
        .map_err(lie)?;
        if is_confirmed {
            self.saved.fetch_max(snapshot, Relaxed);
        }
        self.first_seen.get_or_init(|| snapshot);
        let record = record.unwrap_or(Account::initial(&account));
        let time_ms =
            receipt.snapshot.header().time_ms().ok_or_else(|| lie("its proof has no time"))?;
        let accounts = match receipt.snapshot.header() {
            HeaderLink::Whole(header) => header.summary().and_then(|it| it.accounts),
            HeaderLink::Public(header) => header.summary.accounts,
            HeaderLink::Digest(_) => None,
        };
        Ok(Proven { record, snapshot, accounts: accounts.unwrap_or_default(), time_ms })
    }

    /// The ids that these saved transfers paid, by transfer and output. Each is in the snapshot beside it.
    pub(crate) async fn ids_paid_by(
        self: &Arc<Self>,
        client: &Client,
        transfers: &BTreeSet<(u64, TransferId)>,
    ) -> Result<Vec<((TransferId, usize), IdHash)>> {
        let mut paid = Vec::new();
        let collect = |Round { applied, ids, .. }: &Round| {
            for (id, it) in ids.iter().zip(&applied.transfers) {
                if transfers.contains(&(applied.header.number, *id))
                    && let Some(link) = it.transfer.body.link()
                {
                    let keys = match Note::read(&link.note) {
                        Some(Note::Paid(key)) => vec![key],
                        _ => Note::listed(&link.note).unwrap_or_default(),
                    };
                    paid.extend((0..).map(|at| (*id, at)).zip(keys));
                }
            }
        };
        inquiry::visit(&self.proofs_of(client), transfers.iter().map(|it| it.0).collect(), collect)
            .await?;
        Ok(paid)
    }
}
