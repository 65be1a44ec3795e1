//! A wallet's cache of release 0.6.0 is taken as it is, as reading a busy head again could take weeks.

use anyhow::{Context, Result};
use headwater_wallet::Store;
use headwater_wallet::engine::{Cache, Place};
use serde_json::json;

use super::fixture::{Release, Upgraded};
use super::open::Wallet;

#[tokio::test]
async fn it_answers_with_no_member_and_keeps_its_bookmarks_and_records() -> Result<()> {
    let old = Upgraded::start(Release::V0_6, "open").await?;
    let contents = || {
        let cache = Cache::open(Store::open(&old.files.path("wallet/journal/cache"), "cache")?)?;
        let memory = cache.memory()?.context("it has no memory")?;
        let records = cache.list(Place::FIRST, u64::MAX, usize::MAX)?;
        anyhow::Ok((memory.bookmarks, memory.lineages, records))
    };
    let (before, wallet) = (contents()?, Wallet::start(&old, "journal").await?);
    let saved = old.facts().payments.iter().filter_map(|it| it.order.as_ref().zip(it.id));
    let saved: Vec<_> = saved.collect();
    assert!(!saved.is_empty() && before.2.len() >= saved.len());
    for (order, transfer) in saved {
        assert_eq!(wallet.order(order).await?["transfer"], json!(transfer));
    }
    wallet.process.stop().await?;
    assert_eq!(contents()?, before);
    Ok(())
}
