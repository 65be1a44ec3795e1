//! Accounts' records, and a book's links.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Result, anyhow, bail, ensure};
use headwater_book::{IdHash, Links, Note, Proven, SavedLink};
use headwater_client::Client;
use headwater_client::api::LinksQuery;
use headwater_format::{Account, Address, AppliedRound, BadReceipt, HeaderLink, TransferId};

use super::{Lie, Round, Verifier, lie, stretches};

const NAMED_LINKS: usize = 1000;
const UNNAMED_STRETCHES: usize = 10;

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
        let verify = |manifest: &_| {
            receipt.verify(manifest, &account, self.settled.get().map(|it| &it.header))
        };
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

    /// Some of the links that follow `after`, which is in `snapshot`.
    pub(crate) async fn links_after(
        self: &Arc<Self>,
        client: &Client,
        book: Address,
        (after, snapshot): (TransferId, u64),
    ) -> Result<Links> {
        let proven = self.proven_saved();
        let end = self.record_to_sign_on(client, book).await;
        match &end {
            // An old record could hide that a token has been taken away.
            Ok(end) if end.snapshot < proven => {
                bail!("it is behind snapshot {proven}, which is saved")
            }
            Ok(end) if end.record.last == after => {
                return Ok(Links { end: Some(*end), ..Links::default() });
            }
            // `after` need not be the last link of its snapshot.
            Ok(end) => ensure!(end.snapshot >= snapshot, "it is behind the journal"),
            Err(error) if error.is::<Lie>() => return end.map(|_| Links::default()),
            // In a stall there is no record, and the links that are saved are still news.
            Err(_) => {}
        }
        let query = LinksQuery {
            after: (after != TransferId::default()).then_some(after),
            ..<_>::default()
        };
        let mut links = self.named_links(client, book, &query, end.as_ref().ok()).await?;
        links.links.drain(..place_after(&links.links, after));
        if links.links.is_empty() {
            return end.and(Err(anyhow!("it does not give the links that {book} has")));
        }
        Ok(links)
    }

    /// The same from the snapshot `first` on, where the member's history begins.
    pub(crate) async fn links_kept(
        self: &Arc<Self>,
        (client, is_own): (&Client, bool),
        book: Address,
        first: u64,
    ) -> Result<Links> {
        let end = self.record(client, book).await?;
        let query = LinksQuery { from: Some(first), ..<_>::default() };
        let mut links = self.named_links(client, book, &query, Some(&end)).await?;
        links.end = links.end.or(links.links.is_empty().then_some(end));
        // Another firm's may have left out the first few that it has.
        let unseen_ms = links.links.first().map_or(end.time_ms, |link| link.time_ms);
        let gone_ms = self.time_before(client, first).await?;
        links.gone_until_ms = Some(if is_own { gone_ms } else { gone_ms.max(unseen_ms) });
        Ok(links)
    }

    /// The ids that these saved transfers paid, by transfer and output. Each is in the snapshot beside it.
    pub(crate) async fn ids_paid_by(
        &self,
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
        self.visit(client, transfers.iter().map(|it| it.0).collect(), collect).await?;
        Ok(paid)
    }

    /// The member only names the rounds. The links are taken from those, once they are checked.
    async fn named_links(
        self: &Arc<Self>,
        client: &Client,
        book: Address,
        query: &LinksQuery,
        end: Option<&Proven>,
    ) -> Result<Links> {
        let query = LinksQuery { limit: Some(NAMED_LINKS), ..*query };
        let page = client.links(&book, &query).await?.links;
        let named = page.iter().map(|it| it.snapshot);
        let named: BTreeSet<_> =
            named.filter(|it| end.is_none_or(|end| *it <= end.snapshot)).collect();
        let mut wanted = stretches(named.into_iter().collect());
        // A book that is in nearly every round is likely to go on so, and its links are not read twice.
        if let (Some(end), [only], NAMED_LINKS) = (end, &wanted[..], page.len()) {
            let (size, next) = (only.end() - only.start() + 1, only.end() + 1);
            let starts = (next..=end.snapshot).step_by(size as usize).take(UNNAMED_STRETCHES);
            wanted.extend(starts.map(|first| first..=end.snapshot.min(first + size - 1)));
        }
        let (links, _) = self.sift(client, wanted, move |it| links_in(&it.applied, book)).await?;
        let last = links.last().map(|link| (link.snapshot, link.body.id()));
        if let Some((snapshot, id)) = last {
            self.require_saved(client, snapshot, id).await?;
        }
        let end = end.copied().filter(|end| last.is_some_and(|it| it.1 == end.record.last));
        Ok(Links { gone_until_ms: None, links, end })
    }
}

/// Rounds are read whole, so the first may have `after`, and links before it.
pub(crate) fn place_after(links: &[SavedLink], after: TransferId) -> usize {
    let mut first_round = links.iter().take_while(|it| it.snapshot == links[0].snapshot);
    first_round.position(|link| link.body.id() == after).map_or(0, |at| at + 1)
}

pub(crate) fn links_in(round: &AppliedRound, book: Address) -> Vec<SavedLink> {
    let (header, mut links) = (&round.header, Vec::new());
    // The header counts withdrawals up to the round's end.
    let mut number = header.withdrawals.count;
    for body in round.transfers.iter().rev().map(|it| &it.transfer.body) {
        let withdrawals = body.view().withdrawal_numbers();
        number = number.saturating_sub(withdrawals);
        if body.link().is_some_and(|link| link.book == book) {
            links.push(SavedLink {
                snapshot: header.number,
                time_ms: header.highest_time_ms(),
                first_withdrawal: (withdrawals > 0).then_some(number),
                body: body.clone(),
            });
        }
    }
    links.reverse();
    links
}
