//! A wallet's journal of release 0.6.0 is carried over with no member.

use anyhow::Result;
use serde_json::json;

use super::fixture::{Release, Upgraded};
use super::open::Wallet;

#[tokio::test]
async fn it_answers_with_no_member_and_again_after_a_restart() -> Result<()> {
    let old = Upgraded::start(Release::V0_6, "open").await?;
    let saved = old.facts().payments.iter().filter_map(|it| it.order.as_ref().zip(it.id));
    let saved: Vec<_> = saved.collect();
    assert!(!saved.is_empty());
    for _ in 0..2 {
        let wallet = Wallet::start(&old, "journal").await?;
        for (order, transfer) in &saved {
            assert_eq!(wallet.order(order).await?["transfer"], json!(transfer));
        }
        wallet.process.stop().await?;
    }
    Ok(())
}
