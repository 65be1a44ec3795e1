//! Getting an owner's pages from a member that may lie.

use std::collections::BTreeSet;

use anyhow::{Context, Result};
use headwater_client::Client;
use headwater_format::{Amounts, Header, Page, PublicKey};
use tokio::time::Instant;

use crate::commands::client::{HEAD_TIMEOUT, patiently};

fn pays(page: &Page, owner: &PublicKey) -> bool {
    page.owners.iter().any(|leaf| leaf.owner == *owner)
}

/// Those that the member names, in order.
pub async fn named(client: &Client, last: &Header, owner: &PublicKey) -> Result<Vec<Page>> {
    let mut found = Vec::new();
    for totals in last.all_totals() {
        found.extend(client.in_asset(totals.asset).fanout_page(owner).await?.page);
    }
    found.retain(|page| page.belongs_to(&last.other_owners) && pays(page, owner));
    Ok(super::in_order(found))
}

/// Those that it has left out of the `named` ones. Leaves are in no order, so an owner is known to
/// have none of an asset only once others' leaves add up to its total.
pub async fn hidden(
    client: &Client,
    last: &Header,
    owner: &PublicKey,
    named: &[Page],
) -> Result<Vec<Page>> {
    let mut unseen: Amounts = last.all_totals().map(|it| (it.asset, it.other_total)).collect();
    let mut owned = BTreeSet::new();
    let mut is_certain_after = |pages: &[Page]| {
        for leaf in pages.iter().flat_map(|page| &page.owners) {
            unseen.take(leaf.asset, leaf.total);
            owned.extend((leaf.owner == *owner).then_some(leaf.asset));
        }
        unseen.iter().all(|(asset, amount)| amount == 0 || owned.contains(&asset))
    };
    let (mut is_certain, mut found) = (is_certain_after(named), Vec::new());
    let is_unread = |index: &u64| named.iter().all(|page| page.index != *index);
    let mut unread = (0..last.other_owners.page_count()).filter(is_unread);
    while !is_certain && let Some(index) = unread.next() {
        let ask = async || Ok(client.fanout_page_at(index).await?.page);
        let page = patiently(Instant::now() + HEAD_TIMEOUT, ask).await?;
        let page = page.filter(|it| it.index == index && it.belongs_to(&last.other_owners));
        let page = page.with_context(|| format!("it does not give the final page {index}"))?;
        is_certain = is_certain_after(std::slice::from_ref(&page));
        found.extend(pays(&page, owner).then_some(page));
    }
    Ok(found)
}
