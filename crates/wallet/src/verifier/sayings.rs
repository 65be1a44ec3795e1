//! The calls to a member whose answers have no proof.

use std::time::{Duration, Instant};

use anyhow::Result;
use headwater_book::{Coin, Pocket};
use headwater_client::api::{
    LinksQuery, MAX_LIMIT, OpenOffer, PageQuery, PaymentsQuery, SubEntries, Unspent,
};
use headwater_format::{Address, Asset, EntryId, Offered};
use headwater_inquiry::{LinksFrom, NamedRounds, Sayings, SubLists, address_of};
use headwater_store::{Lens, Party};
use tokio::time::sleep;

use super::{Contact, lie};
use crate::cursors::{read_through, stopped_in};

/// Past this and the way to the member, the head is stalled.
pub const BARRIER_TIMEOUT: Duration = Duration::from_secs(1);
const NAMED_LINKS: usize = 1000;

impl Contact {
    /// At a stay that the wallet does not pass. An outside owner may have more, so it sees a stall.
    async fn end_at_stop(&self) -> Option<(u64, bool)> {
        let (last, is_all) = (self.verifier.stop_snapshot()?, self.verifier.settled().is_some());
        if !is_all {
            sleep(BARRIER_TIMEOUT).await;
        }
        Some((last, is_all))
    }
}

impl Sayings for Contact {
    type Cursor = u128;

    async fn end(&self) -> Result<(u64, bool)> {
        if let Some(end) = self.end_at_stop().await {
            return Ok(end);
        }
        let saved = async || anyhow::Ok((self.client.status().await?.member.saved, false));
        let late = async {
            sleep(BARRIER_TIMEOUT).await;
            let (began, saved) = (Instant::now(), saved().await);
            sleep(began.elapsed()).await;
            saved
        };
        tokio::select! {
            biased;
            barrier = self.client.barrier() => match barrier {
                Ok(end) => Ok((end, true)),
                Err(_) => saved().await,
            },
            saved = late => saved,
        }
    }

    async fn named_links(&self, book: Address, from: LinksFrom) -> Result<(Vec<u64>, bool)> {
        let mut query = LinksQuery { limit: Some(NAMED_LINKS), ..<_>::default() };
        match from {
            LinksFrom::Start => {}
            LinksFrom::After(link) => query.after = Some(link),
            LinksFrom::Snapshot(first) => query.from = Some(first),
        }
        let page = self.client.links(&book, &query).await?.links;
        Ok((page.iter().map(|it| it.snapshot).collect(), page.len() == NAMED_LINKS))
    }

    async fn named_rounds(&self, party: Party, lens: Lens, first: u64) -> Result<NamedRounds> {
        let (from, limit) = (Some(first.to_string()), Some(MAX_LIMIT));
        let query = PaymentsQuery { from, limit, ..feed_query(party, lens) };
        let page = self.client.payments(&address_of(party), &query).await?;
        // Movements that the lens hides can fill a page.
        let snapshots = page.payments.iter().map(|it| it.snapshot).chain(stopped_in(&page.next));
        let read_through =
            read_through(&page.next).ok_or_else(|| lie("its cursor has no snapshot"))?;
        if self.verifier.stop_snapshot().is_some_and(|last| last <= read_through)
            && let Some((last, is_last)) = self.end_at_stop().await
        {
            let snapshots = snapshots.filter(|it| *it <= last).collect();
            return Ok(NamedRounds { snapshots, read_through: last, is_last });
        }
        Ok(NamedRounds { snapshots: snapshots.collect(), read_through, is_last: page.caught_up })
    }

    async fn named_offers(&self, address: Address, entries: &[EntryId]) -> Result<Vec<Offered>> {
        let open = self.client.named_offers(&address, entries).await?.offers;
        Ok(open.iter().map(OpenOffer::offered).collect())
    }

    async fn balance(&self, Pocket { address, asset }: Pocket) -> Result<u64> {
        Ok(self.client.in_asset(asset).balance(&address).await?.amount)
    }

    async fn entries(
        &self,
        Pocket { address, asset }: Pocket,
        after: Option<u128>,
    ) -> Result<(Vec<Coin>, Option<u128>)> {
        let query = PageQuery { after, limit: Some(MAX_LIMIT) };
        let page = self.client.in_asset(asset).entries(&address, query).await?;
        Ok((coins(page.entries), page.next))
    }

    async fn sub_entries(&self, account: Pocket, subs: &[u32]) -> Result<SubLists> {
        let client = self.client.in_asset(account.asset);
        Ok(sub_lists(client.sub_entries(&account.address, subs).await?))
    }

    async fn saved_sub_entries(&self, account: Pocket, subs: &[u32]) -> Result<(u64, SubLists)> {
        let client = self.client.in_asset(account.asset);
        let said = client.saved_sub_entries(&account.address, subs).await?;
        Ok((said.snapshot, sub_lists(said)))
    }
}

fn sub_lists(said: SubEntries) -> SubLists {
    said.lists.into_iter().map(|it| it.map(coins)).collect()
}

fn coins(entries: Vec<Unspent>) -> Vec<Coin> {
    entries.into_iter().map(|it| Coin { id: it.id, amount: it.amount }).collect()
}

/// Has a member list at least what the lens shows.
pub fn feed_query(party: Party, Lens { asset, offers }: Lens) -> PaymentsQuery {
    let (sub_accounts, all_assets) =
        (matches!(party, Party::Account(_)), asset != Some(Asset::COIN));
    PaymentsQuery { sub_accounts, all_assets, offers, ..Default::default() }
}
